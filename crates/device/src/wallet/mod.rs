//! What the owner does and is shown, whatever the role.

pub(crate) mod advising;
pub(crate) mod balance_age;
pub(crate) mod batching;
pub(crate) mod codes;
pub(crate) mod declaring;
pub(crate) mod finality;
pub(crate) mod guard;
pub(crate) mod head_query;
pub(crate) mod head_shortcut;
pub(crate) mod issuing;
pub(crate) mod lost_phones;
pub(crate) mod notes;
pub(crate) mod order_tags;
pub(crate) mod own_chain;
pub(crate) mod paying;
pub(crate) mod requests;
pub(crate) mod role_change;
pub(crate) mod sales;
pub(crate) mod settled_blocks;
pub(crate) mod unpaid_sales;
pub(crate) mod waits;
pub(crate) mod wallet_log;
pub(crate) mod witness;
