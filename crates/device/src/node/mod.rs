//! What a device stores, and how it replicates that.

pub(crate) mod any_role;
pub(crate) mod closing_orders;
pub(crate) mod full;
pub(crate) mod gateways;
pub(crate) mod light;
pub(crate) mod other_role;
pub(crate) mod progress;
pub(crate) mod rivals;
pub(crate) mod role;
pub(crate) mod role_files;
pub(crate) mod room;
pub(crate) mod standings;
pub(crate) mod uplink;
pub(crate) mod vouchers;
pub(crate) mod warnings;
pub(crate) mod write_offs;
