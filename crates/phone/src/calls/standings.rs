//! Which accounts' provisional money is risky. Light wallets answer too, since every device hears the ledger's standings.

use std::ops::Bound;

use kestrel_device::Device;
use kestrel_lattice::Address;
use kestrel_proof::Flag;
use kestrel_store::Folder;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Error, Phone};

const PAGE: usize = 50;

/// What a device knows against one account.
#[derive(Debug, Serialize, ToSchema)]
pub struct Standing {
    /// The account.
    pub address: String,
    /// `good`, or why its provisional money is risky here. `conflict`: it was used on two phones, and is not cleared yet.
    /// `arrears`: it owes money for a rejected payment. `cheat`: it has claimed one payment twice. `closed`: by the agency.
    pub standing: &'static str,
    /// Whether it is known to have signed two blocks with one sequence number, even if that has been cleared.
    pub forked: bool,
    /// The checkpoint at which the ledger last signed its standing, if that has been heard here.
    pub signed_at: Option<u64>,
}

/// One page of the flagged accounts.
#[derive(Debug, Serialize, ToSchema)]
pub struct FlaggedAccounts {
    /// How many accounts have a bad standing, or a conflict that the ledger has not cleared.
    pub flagged: usize,
    /// How many the ledger has cleared.
    pub cleared: usize,
    /// Up to 50 of the flagged accounts.
    pub accounts: Vec<Standing>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

impl Standing {
    fn of(device: &Device<Folder>, address: &Address) -> Self {
        Self {
            address: address.to_string(),
            standing: Flag::name_or_good(device.flag(address)),
            forked: device.is_known_to_have_forked(address),
            signed_at: device.standings().finding(address).map(|finding| finding.checkpoint),
        }
    }
}

impl Phone {
    /// Any account's standing, as far as this device knows. One that it has never heard of is `good`.
    pub async fn standing(&self, address: Address) -> Result<Standing, Error> {
        let standing = self.handle.with(move |device| {
            // An old disk may have forgotten a flag.
            let may_lack_flag = !device.is_caught_up() || !device.may_answer_look_ups();
            if may_lack_flag && device.flag(&address).is_none() {
                return Err(Error::NotCaughtUp);
            }
            Ok(Standing::of(device, &address))
        });
        standing.await?
    }

    /// The flagged accounts that it knows of, in order of address.
    pub async fn flagged_accounts(&self, after: Option<Address>) -> Result<FlaggedAccounts, Error> {
        let page = self.handle.with(move |device| {
            // An old disk may have forgotten some.
            if !device.may_answer_look_ups() {
                return Err(Error::NotCaughtUp);
            }
            let all = device.flagged_accounts();
            let cleared = device.standings().iter().filter(|standing| !all.contains(&standing.account())).count();
            let mut rest = all.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            let accounts = Vec::from_iter(rest.by_ref().take(PAGE).map(|address| Standing::of(device, address)));
            let next = rest.next().and(accounts.last()).map(|last| last.address.clone());
            Ok(FlaggedAccounts { flagged: all.len(), cleared, accounts, next })
        });
        page.await?
    }
}
