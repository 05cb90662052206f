//! How much of a row of losses, decisions or forfeits is still to be paid.
//!
//! A row is a total, and a later export can give the same loss another victim or another cause. So these hold over all
//! files, and not only in each:
//!
//! 1. A victim is paid no more for one cause than her row says, and no more for all causes than she has lost.
//! 2. Without a decision, no more is paid for one cause than its cap, or than was lost to it.
//! 3. Nobody is paid for a loss that the paying node knows her to have passed on, however old the file is.
//! 4. Without a decision, the caps and the losses are those that the paying node finds itself, whatever the file says.
//! 5. An ordinary grant whose reference is a send counts as paid for whatever made that send fall short, against the
//!    rows of those who now bear that loss and their shares of the cap. Once the cause is known, no such grant is signed.
//!
//! The idempotency keys are laid out so that the agency's wallet log gives the sums, with no other store: 12 bytes for
//! the cause, 1 for whether the cap applies, 11 for the victim, and 8 for what she had been paid for it before.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, Amount, BlockId, Hash};

use crate::grants::{Fault, Grant, Purpose};
use crate::{Fate, Flow, Losses};

const CAPPED_BYTE: usize = 12;
const VICTIM_BYTES: std::ops::Range<usize> = 13..24;

/// What a loss is due to: a cheat, or a forced send whose money was forfeited.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cause([u8; 12]);

impl Cause {
    /// All the double spends of this account.
    pub fn cheat(account: &Address) -> Self {
        Self::of(&blake3::derive_key("kestrel 2027 compensation", &account.0))
    }

    /// The forfeit of this send.
    pub fn forfeit(send: &BlockId) -> Self {
        Self::of(&blake3::derive_key("kestrel 2027 forfeit", &send.hash.0))
    }

    fn of(bytes: &[u8; 32]) -> Self {
        Self(std::array::from_fn(|i| bytes[i]))
    }
}

/// What a row makes good.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Compensation {
    /// What the victim lost the money to.
    pub cause: Cause,
    /// The most that the row says is payable for that cause. A signed decision has none.
    pub cap: Option<u64>,
}

impl Compensation {
    /// The idempotency key of the payment to a victim who has had `paid` cents for this cause.
    pub(crate) fn request(&self, victim: &Address, paid: u64) -> Hash {
        let is_capped = [u8::from(self.cap.is_some())];
        let key = [&self.cause.0[..], &is_capped, &victim.0[..VICTIM_BYTES.len()], &paid.to_be_bytes()].concat();
        Hash(key.try_into().expect("the parts add up to 32 bytes"))
    }
}

/// The idempotency key of an ordinary grant that makes this send good. It has no programme, so that it can be found again.
pub(crate) fn grant_for_send(send: &BlockId, to: &Address) -> Hash {
    Hash(blake3::derive_key("kestrel 2027 grant for a send", &[send.hash.0, to.0].concat()))
}

/// Cents, added up by victim and by cause.
#[derive(Debug, Default)]
pub struct Totals {
    by_victim: Sums<Address>,
    by_cause: Sums<Cause>,
    /// The rows that ask for a loss which their victim has passed on.
    moved: BTreeSet<(Cause, Address)>,
    /// What an export from this node would pay.
    payable: Sums<(Cause, Address)>,
    /// The caps that it would give.
    caps: BTreeMap<Cause, u64>,
    /// The payments that each cause made fall short.
    flows: Vec<(Cause, Vec<Flow>)>,
    /// Where each send is in `flows`, by the key of a grant that would make that send good.
    shortfalls: BTreeMap<Hash, Vec<(usize, usize)>>,
}

impl Totals {
    /// What the paying node finds to have been lost. Of the rows only decisions can add to that, since they are signed.
    pub fn lost(rows: &[Grant], losses: &Losses) -> Self {
        let (mut decided, mut known) = (Sums::default(), Self::default());
        for row in rows {
            if matches!(row.purpose, Purpose::Compensation(Compensation { cap: None, .. })) {
                decided.add(row.to, row.amount.cents());
            }
        }
        for loss in &losses.claims {
            let cause = Cause::cheat(&loss.cheat);
            known.add(loss.victim, cause, loss.lost);
            known.payable.add((cause, loss.victim), loss.payable);
            known.caps.insert(cause, loss.cap);
        }
        for forfeit in &losses.forfeits {
            let cause = Cause::forfeit(&forfeit.send);
            for (account, cents) in forfeit.owed() {
                known.add(account, cause, cents);
                if forfeit.is_final {
                    known.payable.add((cause, account), cents);
                }
            }
            known.caps.insert(cause, forfeit.cents);
        }
        let cheats = losses.double_spends.iter().map(|spend| (Cause::cheat(&spend.account), &spend.flows));
        let forfeits = losses.forfeit_flows.iter().map(|flows| (Cause::forfeit(&flows[0].id), flows));
        for (cause, flows) in forfeits.chain(cheats) {
            for (index, flow) in flows.iter().enumerate().filter(|(_, flow)| flow.exposed > 0) {
                let places = known.shortfalls.entry(grant_for_send(&flow.id, &flow.to)).or_default();
                places.push((known.flows.len(), index));
            }
            known.flows.push((cause, flows.clone()));
        }
        known.by_victim.raise_to(decided);
        known.moved = moved_rows(rows, losses);
        known
    }

    /// Whether a grant with this idempotency key was for a send that is now known to have fallen short.
    pub fn is_made_good_by(&self, request: &Hash) -> bool {
        self.shortfalls.contains_key(request)
    }

    /// Refuses a new grant for a send whose loss an export pays, or has paid already.
    pub fn check_grant(&self, request: &Hash) -> Result<(), Fault> {
        if self.is_made_good_by(request) { Err(Fault::InExport) } else { Ok(()) }
    }

    fn add(&mut self, victim: Address, cause: Cause, cents: u64) {
        self.by_victim.add(victim, cents);
        self.by_cause.add(cause, cents);
    }
}

/// A row that asks for more than the paying node finds may be older than the node's blocks, or newer. It is taken for older
/// if the node has seen its victim spend that cheat's money, or knows of all that the send had forfeited.
fn moved_rows(rows: &[Grant], losses: &Losses) -> BTreeSet<(Cause, Address)> {
    let (mut lost, mut kept, mut spenders) = (Sums::default(), Sums::default(), BTreeSet::new());
    for spend in &losses.double_spends {
        let cause = Cause::cheat(&spend.account);
        for flow in spend.flows.iter().filter(|flow| flow.fate == Fate::Taken) {
            lost.add((cause, flow.to), flow.lost);
            kept.add((cause, flow.to), flow.lost - flow.sent_on);
            if flow.lost - flow.sent_on < flow.exposed {
                spenders.insert((cause, flow.to));
            }
        }
    }
    let mut forfeited = Sums::default();
    for forfeit in &losses.forfeits {
        let cause = Cause::forfeit(&forfeit.send);
        forfeited.add(cause, forfeit.cents);
        for (account, cents) in forfeit.owed() {
            kept.add((cause, account), cents);
        }
    }

    let mut moved = BTreeSet::new();
    for row in rows {
        let Purpose::Compensation(Compensation { cause, cap, .. }) = row.purpose else { continue };
        let loss = (cause, row.to);
        let is_older = spenders.contains(&loss) || cap.is_some_and(|cap| (1..=forfeited.of(&cause)).contains(&cap));
        // A person may decide to pay for money that was sent on and is not claimed.
        let most = if cap.is_some() { kept.of(&loss) } else { lost.of(&loss) };
        if is_older && row.amount.cents() > most {
            moved.insert(loss);
        }
    }
    moved
}

/// All the compensation that the agency has signed.
#[derive(Debug, Default)]
pub struct Payouts {
    all: Totals,
    from_cap: Sums<Cause>,
    by_loss: Sums<(Cause, Address)>,
    /// What ordinary grants have paid, by who bears the loss now. It is not in `by_loss`, which goes into the keys.
    granted: Sums<(Cause, Address)>,
    /// The part of `by_loss` that never reached the victim.
    rejected: Sums<(Cause, Address)>,
    /// Why it did not.
    rejections: BTreeMap<(Cause, Address), Fault>,
}

impl Payouts {
    /// Whether a payment with this idempotency key was compensation.
    pub fn is_compensation(request: &Hash, to: &Address) -> bool {
        request.0[VICTIM_BYTES] == to.0[..VICTIM_BYTES.len()]
    }

    /// Counts a payment of compensation, with the reason if it was rejected.
    pub fn add(&mut self, request: &Hash, to: Address, amount: Amount, rejection: Option<Fault>) {
        let (cause, cents) = (Cause::of(&request.0), amount.cents());
        self.all.add(to, cause, cents);
        self.by_loss.add((cause, to), cents);
        if request.0[CAPPED_BYTE] == 1 {
            self.from_cap.add(cause, cents);
        }
        if let Some(fault) = rejection {
            self.rejections.insert((cause, to), fault);
            self.rejected.add((cause, to), cents);
        }
    }

    /// Counts an ordinary grant, as far as a cheat or a forfeit explains the send that it was for.
    pub fn add_grant(&mut self, request: &Hash, to: Address, amount: Amount, lost: &Totals) {
        let mut left = amount.cents();
        for &(list, first) in lost.shortfalls.get(request).into_iter().flatten() {
            let (cause, flows) = &lost.flows[list];
            let mut cents = left.min(flows[first].exposed);
            self.all.add(to, *cause, cents);
            left -= cents;
            // The loss may have moved on with the money, and is not paid again to whoever holds that.
            let mut reached = BTreeSet::new();
            for (index, flow) in flows.iter().enumerate().skip(first) {
                if index == first || flow.parent.is_some_and(|parent| reached.contains(&parent)) {
                    reached.insert(index);
                    let part = cents.min(flow.lost);
                    self.granted.add((*cause, flow.to), part);
                    cents -= part;
                }
            }
        }
    }

    /// How much of a cap is used. A grant takes no more than its bearer's share, so that the others keep theirs.
    fn cap_used(&self, cause: Cause, lost: &Totals) -> u64 {
        let grants = self.granted.0.iter().filter(|(loss, _)| loss.0 == cause);
        let shares =
            grants.map(|(loss, cents)| lost.payable.of(loss).saturating_sub(self.by_loss.of(loss)).min(*cents));
        shares.fold(self.from_cap.of(&cause), u64::saturating_add)
    }

    /// The key and the amount of the payment that brings a victim up to `total`. None if she has had that.
    pub fn due(
        &self,
        row: &Compensation,
        victim: Address,
        total: Amount,
        lost: &Totals,
    ) -> Result<Option<(Hash, Amount)>, Fault> {
        let (signed, rejected) = (self.by_loss.of(&(row.cause, victim)), self.rejected.of(&(row.cause, victim)));
        if signed - rejected >= total.cents() {
            return Ok(None);
        }
        if let Some(fault) = self.rejections.get(&(row.cause, victim)) {
            return Err(*fault);
        }
        if lost.moved.contains(&(row.cause, victim)) {
            return Err(Fault::Moved);
        }
        if row.cap.is_some() && total.cents() > lost.payable.of(&(row.cause, victim)) {
            return Err(Fault::Unconfirmed);
        }
        let still_short = lost.by_victim.of(&victim).saturating_sub(self.all.by_victim.of(&victim));
        let unpaid = (total.cents() - signed).saturating_sub(self.granted.of(&(row.cause, victim)));
        let amount = Amount::try_from(still_short.min(unpaid)).map_err(|_| Fault::OverLoss)?;
        if let Some(cap) = row.cap {
            let cap = cap.min(lost.caps.get(&row.cause).copied().unwrap_or(0));
            if amount.cents() > cap.saturating_sub(self.cap_used(row.cause, lost)) {
                return Err(Fault::OverCap);
            }
            if amount.cents() > lost.by_cause.of(&row.cause).saturating_sub(self.all.by_cause.of(&row.cause)) {
                return Err(Fault::OverLoss);
            }
        }
        Ok(Some((row.request(&victim, signed), amount)))
    }
}

#[derive(Debug)]
struct Sums<K>(BTreeMap<K, u64>);

impl<K> Default for Sums<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> Sums<K> {
    fn of(&self, key: &K) -> u64 {
        self.0.get(key).copied().unwrap_or(0)
    }

    fn add(&mut self, key: K, cents: u64) {
        let sum = self.0.entry(key).or_default();
        *sum = sum.saturating_add(cents);
    }

    fn raise_to(&mut self, other: Self) {
        for (key, cents) in other.0 {
            let sum = self.0.entry(key).or_default();
            *sum = cents.max(*sum);
        }
    }
}
