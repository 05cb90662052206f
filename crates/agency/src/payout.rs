//! How much of a row of losses, decisions or forfeits is still to be paid.
//!
//! A row is a total, and a later export can give the same loss another victim or another cause. So these hold over all
//! files, and not only in each:
//!
//! 1. A victim is paid no more for one cause than her row says, and no more for all causes than she has lost.
//! 2. Without a decision, no more is paid for one cause than its cap, and no loss is paid twice: what an account has been
//!    paid above what it now bears counts as paid to those to whom it passed the loss on, and to nobody else.
//! 3. Nobody is paid for a loss that the paying node knows her to have passed on, however old the file is.
//! 4. Without a decision, the caps and the losses are those that the paying node finds itself, whatever the file says.
//! 5. An ordinary grant whose reference is a send is signed only for what its payee bears of a shortfall that nothing
//!    explains. It counts against that part first, and the rest of it as paid for whatever made the send fall short.
//! 6. A decision is reduced only by what its own victim has been paid.
//!
//! The idempotency keys are laid out so that the agency's wallet log gives the sums, with no other store: 12 bytes for
//! the cause, 1 for whether the cap applies, 11 for the victim, and 8 for what she had been paid for it before.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, Amount, BlockId, BlockStore, Hash, Lattice, LocalBody};

use crate::grants::{Fault, Grant, Purpose};
use crate::trail::{Holder, Tracer, Trail};
use crate::{Fate, Flow, Losses};

const CAPPED_BYTE: usize = 12;
const VICTIM_BYTES: std::ops::Range<usize> = 13..24;
/// How often [`Payouts::trace`] follows the payments. Two accounts could displace each other's for ever, a cent at a time.
const MAX_ROUNDS: usize = 16;

/// What a loss is due to: a cheat, or a forced send whose money was forfeited.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cause([u8; 12]);

impl Cause {
    pub(crate) const FIRST: Self = Self([0; 12]);

    /// All the double spends of this account.
    pub fn cheat(account: &Address) -> Self {
        Self::of(&blake3::derive_key("kestrel 2027 compensation", &account.0))
    }

    /// The forfeit of this send.
    pub fn forfeit(send: &BlockId) -> Self {
        Self::of(&blake3::derive_key("kestrel 2027 forfeit", &send.hash.0))
    }

    /// The money that this forced send still lacks. It is in no file, and in no idempotency key.
    fn unexplained(send: &BlockId) -> Self {
        Self::of(&blake3::derive_key("kestrel 2027 unexplained shortfall", &send.hash.0))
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

/// The losses that the paying node finds, in cents.
#[derive(Debug, Default)]
pub struct Totals {
    by_victim: Sums<Address>,
    /// The rows that ask for a loss which their victim has passed on.
    moved: BTreeSet<(Cause, Address)>,
    /// What an export from this node would pay.
    payable: Sums<(Cause, Address)>,
    /// The caps that it would give.
    caps: BTreeMap<Cause, u64>,
    trail: Trail,
    /// Why each send fell short, by the key of a grant that would make that send good.
    shortfalls: BTreeMap<Hash, Shortfall>,
    /// Each forced send that still lacks money, with its payer. It comes after those whose money it can have spent.
    forced: Vec<(Cause, Address)>,
    /// The keys of grants for the sends that a forced send still awaits. Their payees have passed that loss on.
    awaited: BTreeSet<Hash>,
}

/// The parts of what one send failed to move.
#[derive(Debug, Default)]
struct Shortfall {
    cents: u64,
    /// Those that are due to a forfeit or a cheat.
    explained: Vec<(Cause, Flow)>,
    /// Those that are due to a forced send whose money is still missing.
    unexplained: Vec<(Cause, Flow)>,
}

impl Shortfall {
    fn explained_cents(&self) -> u64 {
        self.explained.iter().fold(0, |sum, (_, flow)| sum.saturating_add(flow.exposed))
    }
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
            known.by_victim.add(loss.victim, loss.lost);
            known.payable.add((cause, loss.victim), loss.payable);
            known.caps.insert(cause, loss.cap);
        }
        for forfeit in &losses.forfeits {
            let cause = Cause::forfeit(&forfeit.send);
            for (account, cents) in forfeit.owed() {
                known.by_victim.add(account, cents);
                if forfeit.is_final {
                    known.payable.add((cause, account), cents);
                }
            }
            known.caps.insert(cause, forfeit.cents);
        }
        for flows in &losses.forfeit_flows {
            let cause = Cause::forfeit(&flows[0].id);
            known.trail.add(cause, flows, false);
            flows.iter().for_each(|flow| known.shortfall(flow).explained.push((cause, *flow)));
        }
        for spend in &losses.double_spends {
            let cause = Cause::cheat(&spend.account);
            known.trail.add(cause, &spend.flows, true);
            spend.flows.iter().for_each(|flow| known.shortfall(flow).explained.push((cause, *flow)));
        }
        for flows in &losses.unexplained_flows {
            let cause = Cause::unexplained(&flows[0].id);
            known.forced.push((cause, flows[0].id.account));
            known.trail.add(cause, flows, false);
            flows.iter().for_each(|flow| known.shortfall(flow).unexplained.push((cause, *flow)));
        }
        known.awaited = losses.awaited.iter().map(|(send, payee)| grant_for_send(send, payee)).collect();
        known.by_victim.raise_to(decided);
        known.moved = moved_rows(rows, losses);
        known
    }

    /// Whether a grant with this idempotency key was for a send that is now known to have fallen short, or that a forced send awaits.
    pub fn is_made_good_by(&self, request: &Hash) -> bool {
        self.shortfalls.contains_key(request) || self.awaited.contains(request)
    }

    fn shortfall(&mut self, flow: &Flow) -> &mut Shortfall {
        let shortfall = self.shortfalls.entry(grant_for_send(&flow.id, &flow.to)).or_default();
        shortfall.cents = flow.cents - flow.recovered;
        shortfall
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
    by_victim: Sums<Address>,
    from_cap: Sums<Cause>,
    by_loss: Sums<(Cause, Address)>,
    /// What ordinary grants have paid. It is not in `by_loss`, which goes into the keys.
    granted: Sums<(Cause, Address)>,
    /// What they have paid for missing sends, to payees who have spent that money in a forced send.
    granted_for_awaited: Sums<Address>,
    /// What was paid to an earlier holder of a loss, or under another cause. See [`Payouts::trace`].
    inherited: Sums<Holder>,
    /// The part of that which ordinary grants paid.
    inherited_grants: Sums<Holder>,
    /// How much of each forced send's unexplained shortfall may turn out to be a loss that has been paid.
    perhaps_paid: Sums<Cause>,
    /// The part of `by_loss` that never reached the victim.
    rejected: Sums<(Cause, Address)>,
    /// Why it did not.
    rejections: BTreeMap<(Cause, Address), Fault>,
}

/// What was paid under one cause and counts under another cause of the same account's losses.
#[derive(Default)]
struct CauseChanges {
    given: Sums<Holder>,
    gained: Sums<Holder>,
}

impl Payouts {
    /// Whether a payment with this idempotency key was compensation.
    pub fn is_compensation(request: &Hash, to: &Address) -> bool {
        request.0[VICTIM_BYTES] == to.0[..VICTIM_BYTES.len()]
    }

    /// Counts a payment of compensation, with the reason if it was rejected.
    pub fn add(&mut self, request: &Hash, to: Address, amount: Amount, rejection: Option<Fault>) {
        let (cause, cents) = (Cause::of(&request.0), amount.cents());
        self.by_victim.add(to, cents);
        self.by_loss.add((cause, to), cents);
        if request.0[CAPPED_BYTE] == 1 {
            self.from_cap.add(cause, cents);
        }
        if let Some(fault) = rejection {
            self.rejections.insert((cause, to), fault);
            self.rejected.add((cause, to), cents);
        }
    }

    /// Counts an ordinary grant for a send. Only what the unexplained part of the shortfall cannot hold counts against rows.
    pub fn add_grant(&mut self, request: &Hash, to: Address, amount: Amount, lost: &Totals) {
        if lost.awaited.contains(request) {
            self.granted_for_awaited.add(to, amount.cents());
        }
        let Some(shortfall) = lost.shortfalls.get(request) else { return };
        let mut left = amount.cents().min(shortfall.cents.saturating_sub(shortfall.explained_cents()));
        let mut excess = amount.cents() - left;
        for (cause, flow) in &shortfall.unexplained {
            let part = left.min(flow.exposed);
            self.granted.add((*cause, to), part);
            left -= part;
        }
        for (cause, flow) in &shortfall.explained {
            let part = excess.min(flow.exposed);
            self.granted.add((*cause, to), part);
            self.by_victim.add(to, part);
            excess -= part;
        }
    }

    /// Works out who bears the paid losses now. Call it once all that is signed has been added, and before any row.
    pub fn trace(&mut self, lost: &Totals) {
        (self.inherited, self.perhaps_paid) = Default::default();
        let paid = BTreeSet::from_iter(self.by_loss.0.keys().chain(self.granted.0.keys()).map(|at| (at.1, at.0)));
        let mut changes = CauseChanges::default();

        // More than an account has ever taken of a cause's money was paid for a loss that has another cause now.
        for &holder in &paid {
            let excess = self.paid_to(&holder).saturating_sub(lost.trail.taken(&holder));
            self.change_cause(holder, excess, &mut changes, lost);
        }

        // So was what finds no unpaid loss along its own cause's trail, unless a decision has paid that loss again.
        // Counting it under the other cause can displace a payment there, so this is repeated.
        for _ in 0..MAX_ROUNDS {
            let (mut decided, mut has_changed) = (self.decided(&changes), false);
            for (holder, left) in self.pass_on_surpluses(&paid, &changes, lost) {
                let left = left - decided.take(&holder.1, left);
                has_changed |= self.change_cause(holder, left, &mut changes, lost);
            }
            if !has_changed {
                break;
            }
        }

        for &(cause, payer) in &lost.forced {
            self.perhaps_paid.add(cause, self.paid_and_set_aside(payer, lost));
        }
    }

    /// Counts up to `cents` of what a holder was paid under the other causes whose money she has taken. False if they have no room.
    fn change_cause(&self, holder: Holder, cents: u64, changes: &mut CauseChanges, lost: &Totals) -> bool {
        let mut left = cents;
        for other in lost.trail.holders(holder.0).filter(|other| *other != holder) {
            if left == 0 {
                break;
            }
            if changes.given.of(&other) > 0 {
                continue;
            }
            let room = lost.trail.taken(&other).saturating_sub(self.paid_to(&other));
            let part = left.min(room.saturating_sub(changes.gained.of(&other)));
            changes.gained.add(other, part);
            changes.given.add(holder, part);
            left -= part;
        }
        left < cents
    }

    /// How much decisions may have paid a second time for each cause. A change of cause is the likelier reason for a surplus.
    fn decided(&self, changes: &CauseChanges) -> Sums<Cause> {
        let mut decided = Sums::default();
        self.by_loss.0.iter().for_each(|((cause, _), cents)| decided.add(*cause, *cents));
        self.from_cap.0.iter().for_each(|(cause, cents)| _ = decided.take(cause, *cents));
        changes.gained.0.iter().for_each(|((_, cause), cents)| _ = decided.take(cause, *cents));
        decided
    }

    /// Works out what each holder inherits. Returns the parts of the surpluses that found no unpaid loss.
    fn pass_on_surpluses(
        &mut self,
        paid: &BTreeSet<Holder>,
        changes: &CauseChanges,
        lost: &Totals,
    ) -> Vec<(Holder, u64)> {
        (self.inherited, self.inherited_grants) = (Sums(changes.gained.0.clone()), Sums::default());
        let holders = BTreeSet::from_iter(paid.iter().chain(changes.gained.0.keys()));
        let surplus = |at: &Holder| {
            (*at, self.covered(at).saturating_sub(changes.given.of(at)).saturating_sub(lost.trail.borne(at)))
        };
        let mut surpluses = Vec::from_iter(holders.into_iter().map(surplus).filter(|(_, cents)| *cents > 0));
        let mut tracer = Tracer::new(&lost.trail);
        for (holder, surplus) in &mut surpluses {
            let mut granted = self.granted.of(&(holder.1, holder.0));
            *surplus = tracer.pass_on(*holder, *surplus, |bearer, offer| {
                let part = offer.min(self.unpaid(&bearer, lost));
                self.inherited.add(bearer, part);
                if part.min(granted) > 0 {
                    self.inherited_grants.add(bearer, part.min(granted));
                }
                granted = granted.saturating_sub(part);
                part
            });
        }
        surpluses
    }

    /// What has reached this account itself for this cause.
    fn paid_to(&self, &(account, cause): &Holder) -> u64 {
        let loss = (cause, account);
        (self.by_loss.of(&loss) - self.rejected.of(&loss)).saturating_add(self.granted.of(&loss))
    }

    fn covered(&self, holder: &Holder) -> u64 {
        self.paid_to(holder).saturating_add(self.inherited.of(holder))
    }

    /// What this account bears of a cause's losses, and nobody has been paid for.
    fn unpaid(&self, holder: &Holder, lost: &Totals) -> u64 {
        lost.trail.borne(holder).saturating_sub(self.covered(holder))
    }

    /// How much of this account's losses has been paid, and may turn out to have left in a forced send.
    fn paid_and_set_aside(&self, account: Address, lost: &Totals) -> u64 {
        let part = |at: Holder| {
            let paid = self.covered(&at).saturating_add(self.perhaps_paid.of(&at.1));
            paid.min(lost.trail.borne(&at)).saturating_sub(lost.trail.kept(&at))
        };
        lost.trail.holders(account).map(part).fold(self.granted_for_awaited.of(&account), u64::saturating_add)
    }

    /// How much of a cap is used. A grant takes no more than its bearer's share, so that the others keep theirs.
    fn cap_used(&self, cause: Cause, lost: &Totals) -> u64 {
        let mut grants = Sums::default();
        for (&(_, account), cents) in self.granted.0.iter().filter(|(loss, _)| loss.0 == cause) {
            grants.add((cause, account), *cents);
        }
        for (&(account, _), cents) in self.inherited_grants.0.iter().filter(|(holder, _)| holder.1 == cause) {
            grants.add((cause, account), *cents);
        }
        let shares = grants
            .0
            .iter()
            .map(|(loss, cents)| lost.payable.of(loss).saturating_sub(self.by_loss.of(loss)).min(*cents));
        shares.fold(self.from_cap.of(&cause), u64::saturating_add)
    }

    /// Refuses a new grant for a send, unless its payee bears that much of a shortfall that no export explains and that
    /// nobody has been paid for. The amount of a missing send is unknown, so any is allowed if no forced send awaits it.
    pub fn check_grant(
        &self,
        send: &BlockId,
        to: Address,
        amount: Amount,
        lost: &Totals,
        lattice: &Lattice<impl BlockStore>,
    ) -> Result<(), Fault> {
        let request = grant_for_send(send, &to);
        let Some(at) = lattice.find(send) else {
            return if lost.awaited.contains(&request) { Err(Fault::PassedOn) } else { Ok(()) };
        };
        let sent = match lattice.record(at).body {
            LocalBody::Send { to: payee, amount, .. } if lattice.address(payee) == to => amount.cents(),
            _ => return Err(Fault::NotPayee),
        };
        // How much of the shortfall is not asked for. Each part that a grant may not pay has to fit into that.
        let spare = sent.saturating_sub(lattice.moved(at)).checked_sub(amount.cents());
        let (true, Some(mut spare)) = (lattice.status(at).is_final, spare) else { return Err(Fault::NotShort) };
        let Some(shortfall) = lost.shortfalls.get(&request) else { return Ok(()) };
        spare = spare.checked_sub(shortfall.explained_cents()).ok_or(Fault::InExport)?;
        for (cause, flow) in &shortfall.unexplained {
            spare = spare.checked_sub(flow.exposed - flow.kept()).ok_or(Fault::PassedOn)?;
            let unpaid = self.unpaid(&(to, *cause), lost);
            let sure = unpaid.min(flow.kept()).saturating_sub(self.perhaps_paid.of(cause));
            spare = spare.checked_sub(flow.kept() - sure).ok_or(Fault::OverLoss)?;
        }
        Ok(())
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
        let still_short = lost.by_victim.of(&victim).saturating_sub(self.by_victim.of(&victim));
        let holder = (victim, row.cause);
        let unpaid = total.cents().saturating_sub(match row.cap {
            Some(_) => self.covered(&holder),
            None => self.paid_to(&holder),
        });
        let amount = Amount::try_from(still_short.min(unpaid)).map_err(|_| Fault::OverLoss)?;
        if let Some(cap) = row.cap {
            let cap = cap.min(lost.caps.get(&row.cause).copied().unwrap_or(0));
            if amount.cents() > cap.saturating_sub(self.cap_used(row.cause, lost)) {
                return Err(Fault::OverCap);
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

    /// Subtracts as much of `cents` as there is, and returns that.
    fn take(&mut self, key: &K, cents: u64) -> u64 {
        let Some(sum) = self.0.get_mut(key) else { return 0 };
        let part = cents.min(*sum);
        *sum -= part;
        part
    }

    fn raise_to(&mut self, other: Self) {
        for (key, cents) in other.0 {
            let sum = self.0.entry(key).or_default();
            *sum = cents.max(*sum);
        }
    }
}
