//! Cashing out: stalls hand money back to the agency, which retires it and pays them through its bank.
//!
//! The agency's chain is the only record. A final payment to the agency is *owed* until the agency has sent the same sum to an
//! address that has no key. That send is named by the stall and its payment's sequence number, so it is signed once whatever is lost,
//! restored or forked. A *batch* is a run of such sends, and its file goes to the bank only when they are all final.
//!
//! A new ledger key can void a payment that has been retired. So a stall is owed all that it has handed in, less all that it has been
//! paid in cash, whichever payments the retirements name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use kestrel_lattice::debts::is_return;
use kestrel_lattice::{Address, Amount, BlockId, BlockStore, Hash, Lattice, LocalBody, Network, Ref};

use crate::Order;
use crate::names::{AgencyPayment, NamedOrder, PaymentName, Series};

/// Its first byte is that of no programme or mint.
pub const SERIES: Series = Series(*b"\x03kestrel retires money..");

/// The tag of a batch that was settled in some other way, and has no file.
pub const SETTLED: u32 = 0;

/// No sequence number gets this high. A retirement that cannot take its payment's number takes a spare one, from the top down.
const FIRST_SPARE_ORDINAL: u32 = 1 << 31;

/// A stall's [retirement address](retirement_address), and a [`Redemption::ordinal`].
type Key = (Address, u32);

/// By a batch's number, its tag and a stall, the cents that it has retired and that its file has left out.
pub type Withheld = BTreeMap<(u32, u32, Address), u64>;

/// What only the office's books know of the files for the bank. Without it, every voided sum counts as one that may be owed.
#[derive(Debug, Clone, Default)]
pub struct BankFiles {
    /// What they have left out.
    pub withheld: Withheld,
    /// The tags of the batches for which that is known to be complete.
    pub originals: BTreeSet<u32>,
}

/// What a batch has for one stall, in cents.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Payout {
    /// What it retires.
    pub retired: u64,
    /// The part of that which the stall's final payments no longer cover. A file that is made now leaves it out.
    pub voided: u64,
}

/// A final payment to the agency, or what is owed of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Redemption {
    /// The stall's send.
    pub send: BlockId,
    /// How much.
    pub amount: Amount,
    /// It names the retirement. It is the send's sequence number, unless a retirement has that already.
    pub ordinal: u32,
    /// The sequence number of the agency's receive.
    pub received: u32,
}

/// A voided sum that a batch has retired, where the books cannot say whether its file left it out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DoubtfulSum {
    /// Its place in [`Withheld`].
    pub row: (u32, u32, Address),
    /// In cents.
    pub voided: u64,
    /// What the stall may be owed of it by now. It has no receive of its own, so `received` is the batch's number.
    pub held: Redemption,
}

/// Retirements that were signed together.
#[derive(Debug, Clone)]
pub struct Batch {
    /// The sequence number of its first block, by which people know it.
    pub number: u32,
    /// [`SETTLED`], or drawn at random when it was signed.
    pub tag: u32,
    /// In seconds since 1970.
    pub time: u64,
    /// Its sum.
    pub cents: u64,
    last: Ref,
    retired: Vec<(Key, Amount)>,
}

/// An index of the agency's winning chain.
#[derive(Clone, Default)]
pub struct CashBook {
    /// The last block that has been read.
    head: Option<BlockId>,
    /// The hash of the latest handover then. A new ledger key can void what was final.
    handover: Option<Hash>,
    /// The agency's receives whose sends were not final then.
    unsettled: Vec<Ref>,
    redemptions: BTreeMap<Key, Redemption>,
    /// By retirement address, each account that the agency has claimed a payment of.
    stalls: BTreeMap<Address, Address>,
    /// In cents.
    retired: BTreeMap<Key, u64>,
    /// Where `redemptions` and `retired` differ.
    unbalanced: BTreeSet<Key>,
    batches: Vec<Batch>,
}

/// The address with no key at which one stall's money is retired. One for each payment would cost every full node a leaf.
pub fn retirement_address(network: &Network, stall: &Address) -> Address {
    Address(blake3::derive_key("kestrel 2027 retired money", &[network.name().0, stall.0].concat()))
}

impl Redemption {
    /// Whether it was final before the upgrade. Earlier versions had no cashing out, so the agency may have paid it by hand.
    pub fn may_be_settled(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        lattice.write_off().predates(&self.send, self.received)
    }

    /// The order that retires it, in the batch with this tag.
    pub fn retirement(&self, network: &Network, tag: u32, minute: u32) -> NamedOrder {
        let subject = [&self.send.hash.0[..], &tag.to_le_bytes(), &self.ordinal.to_le_bytes()].concat();
        let request = Hash(blake3::derive_key("kestrel 2027 retirement", &subject));
        let order = Order { request, to: retirement_address(network, &self.send.account), amount: self.amount, minute };
        NamedOrder::new(PaymentName { series: SERIES, ordinal: self.ordinal, approved: tag }, order)
    }
}

impl Batch {
    /// Whether no fork can take any of it back.
    pub fn is_final(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        lattice.status(self.last).is_final
    }

    /// The cents that have left the reserve. They are fewer than its sum if a new ledger key has voided what funded it.
    fn moved(&self, lattice: &Lattice<impl BlockStore>) -> u64 {
        let (agency, end) = (lattice.fields(self.last).account, self.number + self.retired.len() as u32);
        if lattice.first_short_send(agency).is_none_or(|short| short >= end) {
            return self.cents;
        }
        sum(lattice.winners(agency).iter_from(self.number).take(self.retired.len()).map(|at| lattice.moved(at)))
    }
}

impl CashBook {
    /// All of it at one go.
    pub fn whole(lattice: &Lattice<impl BlockStore>) -> Self {
        let mut book = Self::default();
        book.update(lattice, usize::MAX);
        book
    }

    /// Reads up to so many new blocks, and returns whether it is up to date. Only then may it be read, in the same turn.
    pub fn update(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> bool {
        let handover = lattice.network().handover().map(|carrier| carrier.hash(lattice.network()));
        let has_lost = |head| !lattice.find(&head).is_some_and(|at| lattice.is_winner(at));
        if handover != self.handover || self.head.is_some_and(has_lost) {
            *self = Self { handover, ..Self::default() };
        }
        let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return true };
        let (winners, mut last) = (lattice.winners(agency), None);
        for at in winners.iter_from(self.head.map_or(0, |head| head.seq + 1)).take(most) {
            match lattice.fields(at).body {
                LocalBody::Receive { .. } => self.read_claim(lattice, at),
                LocalBody::Send { to, .. } if lattice.height(to) == 0 => self.read_retirement(lattice, at),
                _ => {}
            }
            last = Some(at);
        }
        self.head = last.map(|at| lattice.id(at)).or(self.head);
        for receive in std::mem::take(&mut self.unsettled) {
            match lattice.source(receive, &lattice.record(receive)) {
                Some(send) if lattice.status(send).is_final => self.read_redemption(lattice, receive, send),
                _ => self.unsettled.push(receive),
            }
        }
        self.head.map_or(0, |head| head.seq + 1) == winners.len()
    }

    /// What is owed, in the order in which the agency has claimed it.
    pub fn owed(&self, withheld: &Withheld) -> Vec<Redemption> {
        let mut owed = Vec::new();
        for (stall, balance) in self.balances(withheld) {
            let mut left = u64::try_from(balance).unwrap_or(0);
            for key in self.unbalanced.range(keys_of(stall)).rev().filter(|key| !self.retired.contains_key(key)) {
                let Ok(amount) = Amount::try_from(left.min(self.handed_in(key))) else { break };
                left -= amount.cents();
                owed.push(Redemption { amount, ..self.redemptions[key] });
            }
            // The rest has come in the place of a voided payment, whose retirement has taken the name.
            let is_retired = |key: &Key| self.retired.contains_key(key);
            if let Ok(amount) = Amount::try_from(left)
                && let Some((_, rival)) = self.redemptions.range(keys_of(stall)).rfind(|(key, _)| is_retired(key))
                && let Some(ordinal) = (FIRST_SPARE_ORDINAL..=u32::MAX).rfind(|ordinal| !is_retired(&(stall, *ordinal)))
            {
                owed.push(Redemption { amount, ordinal, ..*rival });
            }
        }
        owed.sort_unstable_by_key(|redemption| redemption.received);
        owed
    }

    /// For each stall that would be owed more if files had left its voided sums out, the earliest of those sums.
    /// `originals` are the tags of the batches for which `withheld` is known to be complete.
    pub fn doubtful_sums(&self, withheld: &Withheld, originals: &BTreeSet<u32>) -> Vec<DoubtfulSum> {
        let (balances, mut doubtful) = (self.balances(withheld), Vec::new());
        for (address, mut rows) in self.voided_rows() {
            rows.retain(|row @ (_, tag, _), _| !originals.contains(tag) && !withheld.contains_key(row));
            let shortfall = balances.get(&address).map_or(0, overpaid);
            let made_good = sum(rows.values().copied()).saturating_sub(shortfall);
            if let Some((&row, &voided)) = rows.first_key_value()
                && let Ok(amount) = Amount::try_from(voided.min(made_good))
                && let Some((_, latest)) = self.redemptions.range(keys_of(address)).next_back()
            {
                doubtful.push(DoubtfulSum { row, voided, held: Redemption { amount, received: row.0, ..*latest } });
            }
        }
        doubtful
    }

    /// By retirement address, what each batch for the bank has retired of payments that a new ledger key has voided.
    fn voided_rows(&self) -> BTreeMap<Address, Withheld> {
        let mut rows = BTreeMap::<Address, Withheld>::new();
        if self.handover.is_none() {
            return rows;
        }
        for batch in self.batches.iter().filter(|batch| batch.tag != SETTLED) {
            for (key @ (address, ordinal), amount) in batch.retired.iter().filter(|it| self.unbalanced.contains(&it.0))
            {
                let voided = amount.cents().saturating_sub(self.handed_in(key));
                if voided > 0
                    && *ordinal < FIRST_SPARE_ORDINAL
                    && let Some(stall) = self.stalls.get(address)
                {
                    let cents = rows.entry(*address).or_default().entry((batch.number, batch.tag, *stall)).or_default();
                    *cents = cents.saturating_add(voided);
                }
            }
        }
        rows
    }

    /// By retirement address, the cents that a stall has handed in beyond its cash. Those that are left out are even.
    fn balances(&self, withheld: &Withheld) -> BTreeMap<Address, i128> {
        let mut balances = BTreeMap::<Address, i128>::new();
        for key in &self.unbalanced {
            let retired = self.retired.get(key).copied().unwrap_or(0);
            *balances.entry(key.0).or_default() += i128::from(self.handed_in(key)) - i128::from(retired);
        }
        for (&(number, tag, stall), cents) in withheld {
            let batch = self.batches.iter().filter(|batch| (batch.number, batch.tag) == (number, tag));
            let mut addresses = batch.flat_map(|batch| &batch.retired).map(|(key, _)| key.0);
            if let Some(address) = addresses.find(|address| self.stalls.get(address) == Some(&stall)) {
                *balances.entry(address).or_default() += i128::from(*cents);
            }
        }
        balances
    }

    /// Whether this is the [`retirement_address`] of an account that the agency has claimed a payment of.
    pub fn is_retirement_address(&self, address: &Address) -> bool {
        self.stalls.contains_key(address)
    }

    /// The earliest first.
    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    /// What a batch has for each stall. None while any payment that it retires may yet become final.
    pub fn payouts(
        &self,
        lattice: &Lattice<impl BlockStore>,
        batch: &Batch,
        withheld: &Withheld,
    ) -> Option<BTreeMap<Address, Payout>> {
        let pending = self.unsettled.iter().filter(|claim| !lattice.status(**claim).is_final);
        let pending = BTreeSet::from_iter(pending.filter_map(|claim| Some(claimed_by(lattice, *claim)?.0)));
        let (balances, mut payouts) = (self.balances(withheld), BTreeMap::<Address, Payout>::new());
        for (key, amount) in &batch.retired {
            if pending.contains(key) && !self.redemptions.contains_key(key) {
                return None;
            }
            let payout = payouts.entry(*self.stalls.get(&key.0)?).or_default();
            payout.retired = payout.retired.saturating_add(amount.cents());
            payout.voided = payout.retired.min(balances.get(&key.0).map_or(0, overpaid));
        }
        Some(payouts)
    }

    /// The number of the first final batch that retires money again, or retires what no stall has handed in.
    ///
    /// After a new ledger key, a payment that the agency has claimed counts in full, even if it is rejected now.
    pub fn first_unfounded(&self, lattice: &Lattice<impl BlockStore>) -> Option<u32> {
        let (mut seen, unvoided) = (BTreeSet::new(), blocks_before_any_handover(lattice));
        let mut claimed = claimed_cents(lattice);
        for batch in self.batches.iter().filter(|batch| batch.is_final(lattice)) {
            for ((key, amount), seq) in batch.retired.iter().zip(batch.number..) {
                let left = claimed.entry(key.0).or_default();
                let is_wrong = seq < unvoided && self.handed_in(key) != amount.cents();
                if !seen.insert(key) || is_wrong || *left < amount.cents() {
                    return Some(batch.number);
                }
                *left -= amount.cents();
            }
        }
        None
    }

    /// The cents that retirements have moved for stalls beyond what their final payments have handed in.
    pub fn voided(&self, lattice: &Lattice<impl BlockStore>) -> u64 {
        let mut balances = self.balances(&Withheld::new());
        for batch in self.batches.iter().filter(|batch| batch.moved(lattice) < batch.cents) {
            let sends = lattice.winners(lattice.fields(batch.last).account);
            for (((stall, _), amount), at) in batch.retired.iter().zip(sends.iter_from(batch.number)) {
                *balances.entry(*stall).or_default() += i128::from(amount.cents() - lattice.moved(at));
            }
        }
        sum(balances.values().map(overpaid))
    }

    fn handed_in(&self, key: &Key) -> u64 {
        self.redemptions.get(key).map_or(0, |redemption| redemption.amount.cents())
    }

    /// The cents that the batches have taken out of the reserve.
    pub fn redeemed(&self, lattice: &Lattice<impl BlockStore>) -> u64 {
        sum(self.batches.iter().map(|batch| batch.moved(lattice)))
    }

    /// The cents that must stay in the reserve for stalls, whether or not a person has yet to decide about them.
    /// What was handed in before an upgrade is left out, since it may have been paid by hand.
    pub fn kept_for_stalls(&self, lattice: &Lattice<impl BlockStore>, files: &BankFiles) -> u64 {
        let mut owed = self.owed(&files.withheld);
        owed.retain(|redemption| !redemption.may_be_settled(lattice));
        owed.extend(self.doubtful_sums(&files.withheld, &files.originals).iter().map(|sum| sum.held));
        sum(owed.iter().map(|redemption| redemption.amount.cents()))
    }

    fn read_claim(&mut self, lattice: &Lattice<impl BlockStore>, receive: Ref) {
        self.stalls.extend(claimed_by(lattice, receive).map(|(key, send)| (key.0, send.account)));
        self.unsettled.push(receive);
    }

    /// What the ledger forwards from a closed account is inherited, and is owed to nobody. Nor is a return.
    fn read_redemption(&mut self, lattice: &Lattice<impl BlockStore>, receive: Ref, source: Ref) {
        let (send, Ok(amount)) = (lattice.id(source), Amount::try_from(lattice.moved(receive))) else { return };
        let agency = lattice.network().agency_address();
        if lattice.is_past_close(source)
            || send.account == agency
            || is_return(lattice.network(), &send.account, &agency, lattice.purpose(source))
        {
            return;
        }
        let (key, received) =
            ((retirement_address(lattice.network(), &send.account), send.seq), lattice.fields(receive).seq);
        self.redemptions.insert(key, Redemption { send, amount, ordinal: send.seq, received });
        self.compare(key);
    }

    fn compare(&mut self, key: Key) {
        if self.retired.get(&key) == Some(&self.handed_in(&key)) {
            self.unbalanced.remove(&key);
        } else {
            self.unbalanced.insert(key);
        }
    }

    fn read_retirement(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) {
        let Some(AgencyPayment { seq, to, amount, minute, name: Some(name), .. }) = AgencyPayment::at(lattice, at)
        else {
            return;
        };
        if name.series != SERIES {
            return;
        }
        let (key, tag) = ((lattice.address(to), name.ordinal), name.approved);
        let retired = self.retired.entry(key).or_default();
        *retired = retired.saturating_add(amount.cents());
        self.compare(key);
        // What is signed again after a fork keeps its tag, but must not join a batch whose file may have gone to the bank.
        if !self
            .batches
            .last()
            .is_some_and(|batch| batch.tag == tag && batch.number + batch.retired.len() as u32 == seq)
        {
            let time = u64::from(minute.unwrap_or(0)) * 60;
            self.batches.push(Batch { number: seq, tag, time, cents: 0, last: at, retired: Vec::new() });
        }
        let batch = self.batches.last_mut().expect("there is one now");
        (batch.cents, batch.last) = (batch.cents.saturating_add(amount.cents()), at);
        batch.retired.push((key, amount));
    }
}

/// All the keys of one retirement address.
pub fn keys_of(stall: Address) -> RangeInclusive<Key> {
    (stall, 0)..=(stall, u32::MAX)
}

fn sum(cents: impl IntoIterator<Item = u64>) -> u64 {
    cents.into_iter().fold(0, u64::saturating_add)
}

fn overpaid(balance: &i128) -> u64 {
    (-balance).clamp(0, u64::MAX.into()) as u64
}

/// The send that a receive names, with its key.
fn claimed_by(lattice: &Lattice<impl BlockStore>, receive: Ref) -> Option<(Key, BlockId)> {
    let send = lattice.block(receive).source_id()?;
    Some(((retirement_address(lattice.network(), &send.account), send.seq), send))
}

/// By retirement address, the most that the payments which the agency has claimed on any branch can have handed in.
fn claimed_cents(lattice: &Lattice<impl BlockStore>) -> BTreeMap<Address, u64> {
    let mut claimed = BTreeMap::<Address, u64>::new();
    let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return claimed };
    let blocks = lattice.winners(agency).iter_from(0).chain(lattice.others(agency));
    let receives = blocks.filter(|at| matches!(lattice.fields(*at).body, LocalBody::Receive { .. }));
    for (key, send) in BTreeSet::from_iter(receives.filter_map(|at| claimed_by(lattice, at))) {
        let cents = match lattice.find(&send).map(|at| (lattice.fields(at).body, lattice.is_past_close(at))) {
            Some((LocalBody::Send { to, amount, .. }, false)) if to == agency => amount.cents(),
            Some(_) => 0,
            // A node drops a voided block that it has no signature for, and only that block has the amount.
            None => Amount::MOST,
        };
        let total = claimed.entry(key.0).or_default();
        *total = total.saturating_add(cents);
    }
    claimed
}

/// How many of the agency's blocks were anchored by checkpoints that no new ledger key has touched.
fn blocks_before_any_handover(lattice: &Lattice<impl BlockStore>) -> u32 {
    let Some(last) = last_before_any_handover(lattice.network()) else { return u32::MAX };
    let agency = lattice.account(&lattice.network().agency_address());
    agency.map_or(0, |agency| lattice.anchored_as_of(agency, last))
}

/// The last such checkpoint, if there has been a handover. An honest retirement after it may be of a hand-in that is now void.
pub fn last_before_any_handover(network: &Network) -> Option<u64> {
    network.successors().iter().map(|successor| successor.after).min()
}
