//! What the agency needs to know and to prove. No sockets, files or clocks.
//!
//! | Module | Idea |
//! |---|---|
//! | [`enrolment`] | the three texts that people carry in order to enrol |
//! | [`grants`] | reading a file of grants, and finding which are due |
//! | [`catalogue`] | the names of programmes and mints |
//! | [`Money`] | where all the money is |
//! | [`LossSearch`], [`DoubleSpend`] | what each double spend did, and who lost how much |
//! | [`compensation`] | how much of that the agency pays |
//! | [`payout`] | paying each loss once, over all files |
//! | [`Forfeit`] | what the lien took, and who went short of it |
//! | [`Postings`], [`Evidence`] | the parts of an export |
//! | [`audit`] | checking one against the network's public keys |
//!
//! Whatever grows with the number of blocks is read in steps, so that a device can do its other work in between.

pub mod audit;
pub mod catalogue;
pub mod compensation;
pub mod enrolment;
mod evidence;
mod forfeits;
pub mod grants;
mod losses;
mod money;
pub mod payout;
mod postings;
mod search;
mod trail;

pub use evidence::Evidence;
pub use forfeits::{Forfeit, forfeits_csv};
pub use losses::{DoubleSpend, Fate, Flow, Losses};
pub use money::{Money, sure_reserve};
pub use postings::Postings;
pub use search::LossSearch;
