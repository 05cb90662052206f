//! Cashing out: stalls hand money back to the agency, which retires it and pays them through its bank.
//!
//! The agency's chain is the only record. A final payment to the agency is *owed* until the agency has sent the same sum to an
//! address that has no key. That send is named by the stall and its payment's sequence number, so it is signed once whatever is lost,
//! restored or forked. A *batch* is a run of such sends, and its file goes to the bank only when they are all final.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, Amount, BlockId, BlockStore, Hash, Lattice, LocalBody, Network, Ref};
use kestrel_wallet::Order;
use kestrel_wallet::names::{AgencyPayment, NamedOrder, PaymentName, Series};

use crate::money::unanchored_mints;
use crate::{Money, sum, sure_reserve};

/// Its first byte is that of no [`crate::grants::Kind`].
pub(crate) const SERIES: Series = Series(*b"\x03kestrel retires money..");

/// The tag of a batch that was settled in some other way, and has no file.
pub const SETTLED: u32 = 0;

/// A stall's [retirement address](retirement_address), and the sequence number of its payment.
type Key = (Address, u32);

/// A final payment to the agency.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Redemption {
    /// The stall's send.
    pub send: BlockId,
    /// What it moved.
    pub amount: Amount,
    /// The sequence number of the agency's receive.
    pub received: u32,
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
#[derive(Default)]
pub struct CashBook {
    /// The last block that has been read.
    head: Option<BlockId>,
    /// The hash of the latest handover then. A new ledger key can void what was final.
    handover: Option<Hash>,
    /// The agency's receives whose sends were not final then.
    unsettled: Vec<Ref>,
    redemptions: BTreeMap<Key, Redemption>,
    /// The payments that the agency has claimed, and that have finally moved nothing.
    rejected: BTreeSet<Key>,
    owed: BTreeSet<Key>,
    retired: BTreeSet<Key>,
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
        let request =
            Hash(blake3::derive_key("kestrel 2027 retirement", &[&self.send.hash.0[..], &tag.to_le_bytes()].concat()));
        let order = Order { request, to: retirement_address(network, &self.send.account), amount: self.amount, minute };
        NamedOrder { name: PaymentName { series: SERIES, ordinal: self.send.seq, approved: tag }, order }
    }
}

impl Batch {
    /// Whether no fork can take any of it back.
    pub fn is_final(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        lattice.status(self.last).is_final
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
                LocalBody::Receive { .. } => self.unsettled.push(at),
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

    /// The redemptions that are not retired.
    pub fn owed(&self) -> impl Iterator<Item = &Redemption> {
        self.owed.iter().map(|key| &self.redemptions[key])
    }

    /// The earliest first.
    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    /// The cents that a batch pays each stall, less any that a new ledger key has voided. None until all its hand-ins are final.
    pub fn payouts(&self, batch: &Batch) -> Option<BTreeMap<Address, u64>> {
        let mut payouts = BTreeMap::<Address, u64>::new();
        for (key, amount) in &batch.retired {
            match self.redemptions.get(key) {
                Some(redemption) => {
                    let payout = payouts.entry(redemption.send.account).or_default();
                    *payout = payout.saturating_add(redemption.amount.min(*amount).cents());
                }
                None if self.rejected.contains(key) => {}
                None => return None,
            }
        }
        Some(payouts)
    }

    /// The number of the first final batch that retires money again, or retires what no stall has handed in and no new ledger key
    /// can have voided.
    pub fn first_unfounded(&self, lattice: &Lattice<impl BlockStore>) -> Option<u32> {
        let (mut seen, unvoided) = (BTreeSet::new(), blocks_before_any_handover(lattice));
        for batch in self.batches.iter().filter(|batch| batch.is_final(lattice)) {
            for (retired, seq) in batch.retired.iter().zip(batch.number..) {
                if !seen.insert(retired.0) || (seq < unvoided && self.handed_in(&retired.0) != retired.1.cents()) {
                    return Some(batch.number);
                }
            }
        }
        None
    }

    /// The cents that final batches retire beyond what has been handed in.
    pub fn voided(&self, lattice: &Lattice<impl BlockStore>) -> u64 {
        let retired = self.batches.iter().filter(|batch| batch.is_final(lattice)).flat_map(|batch| &batch.retired);
        sum(retired.map(|(key, amount)| amount.cents().saturating_sub(self.handed_in(key))))
    }

    fn handed_in(&self, key: &Key) -> u64 {
        self.redemptions.get(key).map_or(0, |redemption| redemption.amount.cents())
    }

    /// The same as [`Self::money`], but all that a block which is not final has brought to the reserve, sent or retired is provisional.
    pub fn audited_money(&self, lattice: &Lattice<impl BlockStore>) -> Money {
        let mut money = self.money(lattice);
        let reserve = sure_reserve(lattice).saturating_sub(unanchored_mints(lattice));
        money.provisional += money.reserve - reserve;
        money.reserve = reserve;
        for at in lattice.unclaimed_sends().filter(|at| !lattice.status(*at).is_final) {
            let name = AgencyPayment::at(lattice, at).and_then(|payment| payment.name);
            let is_retirement = name.is_some_and(|name| name.series == SERIES);
            let part = if is_retirement { &mut money.redeemed } else { &mut money.unclaimed };
            let moved = lattice.moved(at).min(*part);
            *part -= moved;
            money.provisional += moved;
        }
        money
    }

    /// Where all the money is.
    pub fn money(&self, lattice: &Lattice<impl BlockStore>) -> Money {
        let (money, redeemed) = (Money::of(lattice), sum(self.batches.iter().map(|batch| batch.cents)));
        let owed = sum(self.owed().map(|redemption| redemption.amount.cents()));
        Money { unclaimed: money.unclaimed.saturating_sub(redeemed), redeemed, owed, ..money }
    }

    /// What the ledger forwards from a closed account is inherited, and is owed to nobody.
    fn read_redemption(&mut self, lattice: &Lattice<impl BlockStore>, receive: Ref, send: Ref) {
        let id = lattice.id(send);
        let key = (retirement_address(lattice.network(), &id.account), id.seq);
        let Ok(amount) = Amount::try_from(lattice.moved(receive)) else {
            self.rejected.insert(key);
            return;
        };
        if lattice.is_past_close(send) || id.account == lattice.network().agency_address() {
            return;
        }
        self.redemptions.insert(key, Redemption { send: id, amount, received: lattice.fields(receive).seq });
        if !self.retired.contains(&key) {
            self.owed.insert(key);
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
        self.owed.remove(&key);
        self.retired.insert(key);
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

/// How many of the agency's blocks were anchored by checkpoints that no new ledger key has touched.
fn blocks_before_any_handover(lattice: &Lattice<impl BlockStore>) -> u32 {
    let Some(last) = last_before_any_handover(lattice.network()) else { return u32::MAX };
    let agency = lattice.account(&lattice.network().agency_address());
    let heads = (1..=last.min(lattice.last_checkpoint().0)).rev().flat_map(|number| lattice.heads_anchored_by(number));
    heads.map(|at| lattice.fields(at)).find(|head| Some(head.account) == agency).map_or(0, |head| head.seq + 1)
}

/// The last such checkpoint, if there has been a handover. An honest retirement after it may be of a hand-in that is now void.
pub(crate) fn last_before_any_handover(network: &Network) -> Option<u64> {
    network.successors().iter().map(|successor| successor.after).min()
}
