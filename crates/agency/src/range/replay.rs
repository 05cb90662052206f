//! The rule for anchored blocks, applied to a [`SettledState`] one checkpoint at a time. It reads no earlier block.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use kestrel_lattice::debts::is_return;
use kestrel_lattice::{
    Address, Amount, Block, BlockId, Body, Checkpoint, Hash, LateCredit, Network, Outcome, Posting, Purpose,
};
use kestrel_wallet::names::PaymentName;
use rayon::prelude::*;

use super::SettledState;
use super::state::Account;
use crate::audit::{Finding, ROWS_A_THREAD};
use crate::cash_out::{self, retirement_address};

/// Applies one checkpoint's blocks, which must come in a causal order. Returns them with their postings.
pub(super) fn apply(
    state: &mut SettledState,
    network: &Network,
    checkpoint: &Checkpoint,
    blocks: Vec<Block>,
    skipped: &BTreeMap<BlockId, Block>,
) -> Result<Vec<(Block, Posting)>, Finding> {
    let checks = blocks.par_iter().with_min_len(ROWS_A_THREAD);
    let checks: Vec<_> = checks.map(|block| (network.id(block), network.admits(block))).collect();
    let (posted, heads, late, withheld, closes, retirements) = Default::default();
    let number = checkpoint.number;
    let mut replay = Replay { state, network, number, posted, heads, late, withheld, closes, retirements };
    for ((id, admitted), block) in checks.into_iter().zip(blocks) {
        admitted.map_err(|why| Finding::Inadmissible(id, why))?;
        replay.add(id, block)?;
    }
    replay.check_heads(checkpoint, skipped)?;
    replay.check_heirs()?;
    replay.retire()?;
    replay.post_late_money();
    Ok(replay.posted)
}

/// One checkpoint on its way.
struct Replay<'a> {
    state: &'a mut SettledState,
    network: &'a Network,
    number: u64,
    posted: Vec<(Block, Posting)>,
    /// The last block so far of each account that has one.
    heads: BTreeMap<Address, BlockId>,
    /// By waiting receive, the cents that have come for it, and which posting brought them.
    late: BTreeMap<BlockId, (u64, usize)>,
    /// What the lien has kept of that money, by payee.
    withheld: BTreeMap<Address, u64>,
    /// Each with its heir.
    closes: Vec<(BlockId, Address)>,
    /// Each with its key in [`SettledState::handed_in`], and its amount.
    retirements: Vec<(BlockId, (Address, u32), u64)>,
}

impl Replay<'_> {
    fn add(&mut self, id: BlockId, block: Block) -> Result<(), Finding> {
        self.check_closed_account(id, &block.body)?;
        let account = self.state.accounts.entry(id.account).or_default();
        let height = id.seq.checked_add(1).filter(|_| (id.seq, block.prev) == (account.height, account.head));
        (account.height, account.head) = (height.ok_or(Finding::OutOfOrder(id))?, id.hash);
        self.heads.insert(id.account, id);

        let change = match &block.body {
            Body::Open(_) => 0,
            Body::Close(order) => {
                if order.last_checkpoint < self.number && !self.network.is_repeat(self.number) {
                    return Err(Finding::Closing(id, "its order had lapsed"));
                }
                self.state.heirs.insert(id.account, order.heir);
                self.closes.push((id, order.heir));
                0
            }
            Body::Mint { amount, .. } => self.mint(id, *amount) as i64,
            Body::Send { to, amount, .. } => {
                let moved = self.debit(id.account, *amount);
                match block.body.purpose().and_then(retired_ordinal) {
                    Some(ordinal) => {
                        self.retirements.push((id, (*to, ordinal), amount.cents()));
                        self.state.redeemed += moved;
                        if moved < amount.cents() {
                            let unmoved = self.state.unmoved.entry(*to).or_default();
                            *unmoved = unmoved.saturating_add(amount.cents() - moved);
                        }
                    }
                    None => self.deliver(id, *to, moved, block.body.purpose())?,
                }
                -(moved as i64)
            }
            Body::Receive { source } => self.receive(id, *source) as i64,
        };
        self.end_waits_for(id);
        self.posted.push((block, Posting { checkpoint: self.number, id, change, late: None }));
        Ok(())
    }

    fn check_closed_account(&self, id: BlockId, body: &Body) -> Result<(), Finding> {
        match (self.state.heirs.get(&id.account), body) {
            (None, _) | (_, Body::Receive { .. }) => Ok(()),
            (Some(heir), Body::Send { to, .. }) if to == heir => Ok(()),
            _ => Err(Finding::Closing(id, "a closed account pays only its heir")),
        }
    }

    /// The account of a block that has been applied.
    fn account(&mut self, address: Address) -> &mut Account {
        self.state.accounts.entry(address).or_default()
    }

    fn mint(&mut self, id: BlockId, amount: Amount) -> u64 {
        let minted = if self.state.issued + amount.cents() <= Amount::MOST { amount.cents() } else { 0 };
        self.state.issued += minted;
        self.account(id.account).balance += minted;
        minted
    }

    /// Returns the cents that a send moves.
    fn debit(&mut self, payer: Address, amount: Amount) -> u64 {
        let account = self.account(payer);
        let moved = Outcome::of_send(amount, account.balance.into()).moved;
        let missing = amount.cents() - moved;
        account.balance -= moved;
        account.shortfall += u128::from(missing);
        if missing > 0 {
            let shortfall = account.shortfall;
            self.state.missing.insert((payer, shortfall), missing);
        }
        moved
    }

    /// Gives them to a payee who has claimed them already, or else leaves them unclaimed.
    fn deliver(&mut self, send: BlockId, to: Address, moved: u64, purpose: Option<Purpose>) -> Result<(), Finding> {
        if moved == 0 {
            return Ok(());
        }
        let is_cash_out = to == self.network.agency_address() && !is_return(self.network, &send.account, &to, purpose);
        if is_cash_out && send.account != to && !self.state.heirs.contains_key(&send.account) {
            let key = (retirement_address(self.network, &send.account), send.seq);
            self.state.handed_in.insert(key, (send, moved));
        }
        let Some((receive, shortfall_before)) = self.state.waiting.remove(&(send, to)) else {
            self.state.unclaimed.insert((to, send), moved);
            return Ok(());
        };
        // Or else an exporter could choose the order, and so make one of the payee's sends fall short.
        if self.heads.contains_key(&to) {
            return Err(Finding::OutOfOrder(send));
        }
        let credit = self.pass_through_lien(to, shortfall_before, moved);
        self.account(to).balance += credit;
        self.state.forfeited += moved - credit;
        *self.withheld.entry(to).or_default() += moved - credit;
        self.late.insert(receive, (moved, self.posted.len()));
        Ok(())
    }

    /// Late money first covers the short sends that followed its receive. Returns the rest.
    fn pass_through_lien(&mut self, payee: Address, shortfall_before: u128, mut cents: u64) -> u64 {
        let later = (Bound::Excluded((payee, shortfall_before)), Bound::Included((payee, u128::MAX)));
        while cents > 0
            && let Some((&key, missing)) = self.state.missing.range_mut(later).next()
        {
            let taken = cents.min(*missing);
            (cents, *missing) = (cents - taken, *missing - taken);
            if *missing == 0 {
                self.state.missing.remove(&key);
            }
        }
        cents
    }

    /// Returns the cents that it brings now.
    fn receive(&mut self, id: BlockId, source: BlockId) -> u64 {
        if let Some(moved) = self.state.unclaimed.remove(&(id.account, source)) {
            self.account(id.account).balance += moved;
            return moved;
        }
        if self.state.accounts.get(&source.account).is_none_or(|payer| source.seq >= payer.height) {
            let shortfall = self.account(id.account).shortfall;
            self.state.waiting.entry((source, id.account)).or_insert((id, shortfall));
        }
        0
    }

    /// Forgets the receives that still wait for the place which this block has taken, since no money can come for them.
    fn end_waits_for(&mut self, block: BlockId) {
        let first = (BlockId { hash: Hash::default(), ..block }, Address([0; 32]));
        while let Some((&key, _)) = self.state.waiting.range(first..).next()
            && (key.0.account, key.0.seq) == (block.account, block.seq)
        {
            self.state.waiting.remove(&key);
        }
    }

    /// The checkpoint proves the blocks only if each account ends at the head that it names.
    fn check_heads(&self, checkpoint: &Checkpoint, skipped: &BTreeMap<BlockId, Block>) -> Result<(), Finding> {
        let named = BTreeSet::from_iter(&checkpoint.heads);
        if let Some(head) = self.heads.values().find(|head| !named.contains(head)) {
            return Err(Finding::Unproved(*head));
        }
        let mut others = checkpoint.heads.iter().filter(|head| self.heads.get(&head.account) != Some(head));
        others.find(|head| !self.anchors_nothing(**head, skipped)).map_or(Ok(()), |head| Err(Finding::LeftOut(*head)))
    }

    /// Whether a head is its account's already. A repeat may also name an earlier one, or one on a branch that has lost.
    fn anchors_nothing(&self, mut head: BlockId, skipped: &BTreeMap<BlockId, Block>) -> bool {
        let Some(account) = self.state.accounts.get(&head.account) else { return false };
        let anchored = BlockId { account: head.account, seq: account.height - 1, hash: account.head };
        if head == anchored {
            return true;
        }
        while head.seq > anchored.seq {
            let Some(prev) = skipped.get(&head).and_then(Block::prev_id) else { return false };
            head = prev;
        }
        head != anchored && self.network.is_repeat(self.number)
    }

    fn check_heirs(&self) -> Result<(), Finding> {
        match self.closes.iter().find(|(_, heir)| self.state.heirs.contains_key(heir)) {
            Some((id, _)) if !self.network.is_repeat(self.number) => Err(Finding::Closing(*id, "its heir was closed")),
            _ => Ok(()),
        }
    }

    fn retire(&mut self) -> Result<(), Finding> {
        let may_be_voided = cash_out::last_before_any_handover(self.network).is_some_and(|last| last < self.number);
        let SettledState { handed_in, voided, .. } = self.state;
        for (send, key, cents) in &self.retirements {
            if handed_in.get(key).is_some_and(|(_, moved)| moved == cents) {
                handed_in.remove(key);
            } else if may_be_voided {
                let total = voided.entry(key.0).or_default();
                *total = total.saturating_add(*cents);
            } else {
                return Err(Finding::Retirement(send.seq));
            }
        }
        // A stall's other payments make up for a voided one.
        for (stall, lacking) in voided.iter_mut() {
            while *lacking > 0
                && let Some((&key, (_, owed))) = handed_in.range_mut(cash_out::keys_of(*stall)).next()
            {
                let taken = (*lacking).min(*owed);
                (*lacking, *owed) = (*lacking - taken, *owed - taken);
                if *owed == 0 {
                    handed_in.remove(&key);
                }
            }
        }
        voided.retain(|_, lacking| *lacking > 0);
        Ok(())
    }

    /// The earliest receive pays the lien first, so no posting depends on the order of the others.
    fn post_late_money(&mut self) {
        for (receive, &(cents, index)) in &self.late {
            let withheld = self.withheld.entry(receive.account).or_default();
            let forfeited = cents.min(*withheld);
            *withheld -= forfeited;
            self.posted[index].1.late =
                Some(LateCredit { payee: receive.account, cents: cents - forfeited, forfeited });
        }
    }
}

/// For a send that retires money, the sequence number of the stall's payment.
fn retired_ordinal(purpose: Purpose) -> Option<u32> {
    let Purpose::Name(name) = purpose else { return None };
    let name = PaymentName::from(name);
    if name.series == cash_out::SERIES { Some(name.ordinal) } else { None }
}
