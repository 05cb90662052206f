//! Any account's balance.

use kestrel_device::Device;
use kestrel_lattice::{Address, Lattice};
use kestrel_proof::Flag;
use kestrel_store::{File, Folder, Log};
use kestrel_wallet::View;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Error, Phone};

/// An account's balance and standing.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Account {
    /// In cents, after all its winners.
    pub balance: u64,
    /// What its owner is shown and can spend. On a light wallet that includes what a certified node has confirmed.
    pub shown: u64,
    /// In cents, after its anchored blocks, and without the money of a receive whose send is not anchored yet.
    pub final_balance: u64,
    /// Whether it has signed two blocks with one sequence number.
    pub forked: bool,
    /// Whether it has signed two receives of one send on one branch. A fork alone makes no cheat.
    pub cheat: bool,
    /// `good`, or why its provisional money is risky: `conflict`, `arrears`, `cheat` or `closed`.
    pub standing: &'static str,
}

impl Phone {
    /// An account, as far as this device knows. None if no such account is known here.
    pub async fn account(&self, address: Address) -> Result<Option<Account>, Error> {
        let account = self.handle.with(move |device| {
            let is_owners = address == device.identity().address();
            let is_known = device.lattice_if_full().is_some_and(|lattice| lattice.enrolled(&address).is_some());
            let may_answer =
                if is_known && !is_owners { device.may_tell_others_balances() } else { device.has_compared() };
            // A stand-in knows only its owner, and a full node that started empty tells no balance until it has caught up.
            let is_beyond_stand_in = !is_owners && !is_known
                || device.lattice_if_full().is_some_and(|lattice| !lattice.store().is_caught_up());
            let may_lack_it = !is_known && device.is_behind();
            if !may_answer
                || may_lack_it
                || device.lacks_lost_checkpoints()
                || device.has_gone_back_in_time()
                || device.has_stand_in() && is_beyond_stand_in
            {
                return Err(Error::NotCaughtUp);
            }
            if !is_owners && lacks_blocks_of(device, &address) {
                return Err(Error::LacksBlocks);
            }
            if !device.keep_final() {
                return Err(Error::NotDurable);
            }
            let account = match device.owners_wallet() {
                Some(light) if is_owners || !device.has_stand_in() => own_account(&light.view(), is_owners),
                _ => any_account(device.lattice(), &address, device.flag(&address)),
            }?;
            // The heir has the money of a closed account, even if this device lacks the blocks that say so.
            if device.is_closed(&address) && !device.lattice_if_full().is_some_and(|it| it.is_closed(&address)) {
                return Ok(account.map(|account| Account { balance: 0, shown: 0, final_balance: 0, ..account }));
            }
            let batched = if is_owners { device.batched_cents() } else { 0 };
            Ok(account.map(|account| Account { shown: account.shown.saturating_add(batched), ..account }))
        });
        account.await?
    }
}

/// A closed account has nothing, whatever blocks are lacking.
fn lacks_blocks_of(device: &Device<Folder>, address: &Address) -> bool {
    let Some(lattice) = device.lattice_if_full() else { return false };
    let has_gap = lattice.enrolled(address).is_some_and(|account| lattice.has_gap_in_balance(account));
    (has_gap || device.refuses_blocks_of(address)) && !device.is_closed(address)
}

fn own_account(view: &dyn View, is_owners: bool) -> Result<Option<Account>, Error> {
    if !view.is_proved_balance_known() {
        return Err(Error::NotCaughtUp);
    }
    if !is_owners {
        return Err(Error::NotOwnAccount);
    }
    let (balance, forked, flag) = (view.balance(), view.is_forked(), view.own_flag());
    let (cheat, standing) = (flag == Some(Flag::Cheat), Flag::name_or_good(flag));
    Ok(Some(Account {
        balance: balance.proved,
        shown: balance.cents,
        final_balance: balance.settled,
        forked,
        cheat,
        standing,
    }))
}

fn any_account(
    lattice: &Lattice<Log<impl File>>,
    address: &Address,
    flag: Option<Flag>,
) -> Result<Option<Account>, Error> {
    if !lattice.store().is_caught_up() {
        return Err(Error::NotCaughtUp);
    }
    let Some(account) = lattice.enrolled(address) else { return Ok(None) };
    Ok(Some(Account {
        balance: lattice.balance(account),
        shown: lattice.balance(account),
        final_balance: lattice.final_balance(account),
        forked: lattice.is_forked(account),
        cheat: lattice.has_claimed_twice(account),
        standing: Flag::name_or_good(flag),
    }))
}
