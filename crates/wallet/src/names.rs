//! The agency's chain as the record of what it has paid.
//!
//! Each grant and mint carries a [`PaymentName`], and is signed only if the winning chain lacks that name for that payee.
//! Peers give the chain back after a lost disk, so nothing else is needed to pay everything once. If the agency forks,
//! as it may after a restore, it signs the payments of the losing branch again under the same rule.
//! The index has every name in the clear: see [`crate::name_key`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_lattice::debts::GrantForSend;
use kestrel_lattice::{
    Acct, Address, Amount, BlockId, BlockStore, Body, Hash, Lattice, LocalBody, Purpose, Ref, Verdict,
};

use crate::name_key::{EXCLUSION, LOST_PHONE, NameKey, PROGRAMME};
use crate::succession::{OrderedClosings, Succession};
use crate::{Order, Owner};

/// The first byte of the series that stands for a [`GrantForSend`], which has no name on the chain.
const FOR_SEND: u8 = 5;
/// The first byte of the series that gives one recalled account's balance back. Its ordinals count the returns to all payees.
pub const RETURN: u8 = 7;
/// The first bytes of the series that pay nobody, and only keep a change to the books on the chain.
const RECORDS: [u8; 2] = [LOST_PHONE, EXCLUSION];

/// The payments that belong together, such as the grants of one programme.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Series(pub [u8; 24]);

/// The 32 bytes of a [`Purpose::Name`]. They leave out the payee, so that a whole round shares them, and a bundle codes them once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PaymentName {
    /// What it is a part of.
    pub series: Series,
    /// Which of its payee's payments in that series it is, from 0. With the series and the payee, this identifies it.
    pub ordinal: u32,
    /// How many payments in all a person had approved for that payee. An interrupted run may go on up to that number.
    pub approved: u32,
}

impl PaymentName {
    /// What the index calls a grant for this send. So a payee gets one such grant, and a fork has it signed again.
    pub fn for_send(send: &BlockId) -> Self {
        let mut series = Series([FOR_SEND; _]);
        series.0[1..].copy_from_slice(&send.hash.0[..23]);
        Self { series, ordinal: 0, approved: 1 }
    }
}

impl From<PaymentName> for Hash {
    fn from(name: PaymentName) -> Self {
        let bytes = [&name.series.0[..], &name.ordinal.to_le_bytes(), &name.approved.to_le_bytes()].concat();
        Self(bytes.try_into().expect("the parts add up to 32 bytes"))
    }
}

impl From<Hash> for PaymentName {
    fn from(Hash(bytes): Hash) -> Self {
        let number = |start: usize| u32::from_le_bytes(std::array::from_fn(|at| bytes[start + at]));
        Self { series: Series(std::array::from_fn(|at| bytes[at])), ordinal: number(24), approved: number(28) }
    }
}

/// A named payment to sign. One to the agency itself is a mint, or the record of a change to the books.
#[derive(Debug, Clone, Copy)]
pub struct NamedOrder {
    /// Its name.
    pub name: PaymentName,
    /// The rest of it.
    pub order: Order,
    /// What it makes good, if it is a grant for a send. Its name is then [`PaymentName::for_send`].
    pub for_send: Option<GrantForSend>,
    /// For a grant that is paid ahead, the minute in which its day begins. That is no part of its name.
    pub due: Option<u32>,
}

impl NamedOrder {
    /// One that carries its name.
    pub fn new(name: PaymentName, order: Order) -> Self {
        Self { name, order, for_send: None, due: None }
    }

    /// A grant for a send.
    pub fn for_send(grant: GrantForSend, order: Order) -> Self {
        Self { name: PaymentName::for_send(&grant.send), order, for_send: Some(grant), due: None }
    }
}

/// What the winning chain has of one series.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SeriesTotal {
    /// How many payments.
    pub payments: usize,
    /// Their sum.
    pub cents: u64,
    /// The sequence number of the last.
    pub last_seq: u32,
    /// Its minute. A mint has none.
    pub last_minute: Option<u32>,
    /// The latest due date.
    pub last_due: Option<u32>,
    /// The highest [`PaymentName::approved`].
    pub most_approved: u32,
}

/// An index of the agency's chain. It is built when it is first needed, and again if the winning branch changes.
pub struct NameIndex {
    key: NameKey,
    /// The last winner that has been read.
    head: Option<BlockId>,
    series: BTreeMap<Series, SeriesIndex>,
    /// The payments before the first named one, by payee. Earlier versions paid grants and mints without names.
    unnamed: BTreeSet<(Acct, Ref)>,
    /// How many losers the agency had when `lost` was worked out.
    losers: u32,
    /// The named losers that may have to be signed again, mints first. Each has the sequence number at which its branch forked.
    lost: VecDeque<(Ref, u32)>,
    /// What those and the ones already signed again were to pay, by series and payee, and then by ordinal.
    lost_amounts: BTreeMap<(Series, Acct), BTreeMap<u32, Amount>>,
    /// The series and payee of each lost grant that an earlier version signed in the clear.
    lost_in_clear: BTreeSet<(Series, Acct)>,
    /// By account, the others that the agency's register takes for the same household.
    twins: BTreeMap<Address, Vec<Address>>,
}

#[derive(Default)]
struct SeriesIndex {
    /// By payee and ordinal.
    payments: BTreeMap<(Acct, u32), Ref>,
    total: SeriesTotal,
}

/// One of the agency's sends or mints.
#[derive(Debug, Clone, Copy)]
pub struct AgencyPayment {
    /// Where it is held.
    pub at: Ref,
    /// Its place in the agency's chain.
    pub seq: u32,
    /// For a mint, the agency.
    pub to: Acct,
    /// How much.
    pub amount: Amount,
    /// A mint has none.
    pub minute: Option<u32>,
    /// An ordinary payment has none.
    pub name: Option<PaymentName>,
    /// See [`NamedOrder::for_send`].
    pub for_send: Option<GrantForSend>,
    /// See [`NamedOrder::due`].
    pub due: Option<u32>,
}

impl AgencyPayment {
    /// The same with a grant's name in the clear.
    pub fn decrypted(self, key: &NameKey) -> Self {
        Self { name: self.name.map(|name| PaymentName { series: key.decrypt(name.series), ..name }), ..self }
    }

    /// The payment that a block makes, if it makes one. Its name is as the chain has it.
    pub fn at(lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<Self> {
        let fields = lattice.fields(at);
        let (to, amount, minute) = match fields.body {
            LocalBody::Send { to, amount, minute, .. } => (to, amount, Some(minute)),
            LocalBody::Mint { amount, .. } => (fields.account, amount, None),
            _ => return None,
        };
        let whole = lattice.store().whole(at).map(|block| block.body);
        let (purpose, due) = (whole.as_ref().and_then(Body::purpose), whole.as_ref().and_then(Body::due));
        let for_send = GrantForSend::of(minute.unwrap_or(0), purpose);
        let name = match purpose {
            Some(Purpose::Name(name)) => Some(name.into()),
            _ => for_send.map(|grant| PaymentName::for_send(&grant.send)),
        };
        Some(Self { at, seq: fields.seq, to, amount, minute, name, for_send, due })
    }
}

impl NameIndex {
    /// An empty one, for the agency that has this key.
    pub fn new(key: NameKey) -> Self {
        let (head, series, unnamed, losers, lost, lost_amounts, lost_in_clear, twins) = Default::default();
        Self { key, head, series, unnamed, losers, lost, lost_amounts, lost_in_clear, twins }
    }

    /// An order's send, or its mint, which is remembered and saved as a payment from the agency to itself would be.
    pub fn body(&self, lattice: &Lattice<impl BlockStore>, named: &NamedOrder) -> Body {
        let Order { to, amount, minute, .. } = named.order;
        if let Some(grant) = named.for_send {
            return grant.body(to, amount, minute);
        }
        let is_mint = to == lattice.network().agency_address() && !RECORDS.contains(&named.name.series.0[0]);
        let body = if is_mint { Body::mint(amount) } else { Body::send(to, amount, minute).with_due(named.due) };
        body.with_purpose(Purpose::Name(self.name_on_chain(lattice, named)))
    }

    /// A grant that stands for a lost one keeps that one's name, by which its payee's wallet sees that the loss is made good.
    fn name_on_chain(&self, lattice: &Lattice<impl BlockStore>, named: &NamedOrder) -> Hash {
        let (name, payee) = (named.name, lattice.account(&named.order.to));
        if payee.is_some_and(|payee| self.lost_in_clear.contains(&(name.series, payee))) {
            return name.into();
        }
        PaymentName { series: self.key.encrypt(name.series), ..name }.into()
    }

    fn payment(&self, lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<AgencyPayment> {
        Some(AgencyPayment::at(lattice, at)?.decrypted(&self.key))
    }

    /// Reads what is new in the agency's chain.
    pub fn update(&mut self, lattice: &Lattice<impl BlockStore>, agency: Acct) {
        if self.head.is_some_and(|head| !lattice.find(&head).is_some_and(|at| lattice.is_winner(at))) {
            *self = Self { twins: std::mem::take(&mut self.twins), ..Self::new(self.key.clone()) };
        }
        let winners = lattice.winners(agency);
        for at in winners.iter_from(self.head.map_or(0, |head| head.seq + 1)) {
            if let Some(payment) = self.payment(lattice, at) {
                self.add(payment);
            }
        }
        self.head = winners.last().map(|at| lattice.id(at));
        if self.losers != lattice.losers_of(agency) {
            self.losers = lattice.losers_of(agency);
            let mut lost = self.find_lost(lattice, agency);
            self.lost_in_clear.clear();
            for (payment, _) in &mut lost {
                let in_clear = payment.name.filter(|name| name.series.0[0] == PROGRAMME);
                self.lost_in_clear.extend(in_clear.map(|name| (name.series, payment.to)));
                *payment = payment.decrypted(&self.key);
            }
            self.lost = lost.iter().map(|(payment, fork_seq)| (payment.at, *fork_seq)).collect();
            // Of two losers with one name, the one from the fuller file counts.
            lost.sort_by_key(|(payment, _)| Reverse(payment.name.map(|name| name.approved)));
            self.lost_amounts.clear();
            for (AgencyPayment { to, amount, name, .. }, _) in lost {
                let Some(name) = name else { continue };
                self.lost_amounts.entry((name.series, to)).or_default().entry(name.ordinal).or_insert(amount);
            }
        }
    }

    /// Takes note of each household's duplicates, so that a grant to one stands for a lost grant to another.
    pub fn set_twins(&mut self, duplicates: BTreeMap<Address, Vec<Address>>) {
        self.twins = duplicates.clone();
        for (original, duplicates) in duplicates {
            for duplicate in duplicates {
                self.twins.entry(duplicate).or_default().push(original);
            }
        }
    }

    /// The order that signs the next lost payment again.
    pub fn next_lost(&mut self, lattice: &Lattice<impl BlockStore>, closings: &OrderedClosings) -> Option<NamedOrder> {
        while let Some(&(at, fork_seq)) = self.lost.front() {
            if let Some(AgencyPayment { to, amount, minute, name: Some(name), for_send, due, .. }) =
                self.payment(lattice, at)
                && self.find(to, &name).is_none()
                && !self.has_returned_elsewhere(&name)
                && !self.has_paid_succession(lattice, closings, (name.series, to), fork_seq)
            {
                let unpaid = self.unpaid_amounts(lattice, name.series, to);
                let amount = unpaid.first().copied().filter(|_| !unpaid.contains(&amount)).unwrap_or(amount);
                let (to, minute) = (lattice.address(to), minute.unwrap_or(0));
                return Some(NamedOrder {
                    name,
                    order: Order { request: repeat_key(&name, &to), to, amount, minute },
                    for_send,
                    due,
                });
            }
            self.lost.pop_front();
        }
        None
    }

    /// Each series that starts with this byte, with the highest ordinal of its last payee.
    pub(crate) fn last_ordinals(&self, kind: u8) -> impl Iterator<Item = (Series, u32)> {
        self.of_kind(kind).filter_map(|(series, index)| Some((*series, index.payments.last_key_value()?.0.1)))
    }

    /// The sequence number of the last record of a change to the books.
    pub fn last_record(&self) -> Option<u32> {
        RECORDS.into_iter().flat_map(|kind| self.of_kind(kind)).map(|(_, index)| index.total.last_seq).max()
    }

    fn of_kind(&self, kind: u8) -> impl Iterator<Item = (&Series, &SeriesIndex)> {
        let first = Series(std::array::from_fn(|at| if at == 0 { kind } else { 0 }));
        self.series.range(first..).take_while(move |(series, _)| series.0[0] == kind)
    }

    /// How many payments may have to be signed again.
    pub fn lost_count(&self) -> usize {
        self.lost.len()
    }

    /// Puts the payment that [`Self::next_lost`] has just given behind the others.
    pub fn defer_lost(&mut self) {
        self.lost.rotate_left(self.lost.len().min(1));
    }

    /// Whether the winning branch has given the same balance back to another key.
    fn has_returned_elsewhere(&self, name: &PaymentName) -> bool {
        let Some(index) = self.series.get(&name.series) else { return false };
        name.series.0[0] == RETURN && index.payments.keys().any(|(_, ordinal)| *ordinal == name.ordinal)
    }

    /// Whether the winning branch has, since the fork, made as many payments to a payee's succession and its twins as have been lost.
    fn has_paid_succession(
        &self,
        lattice: &Lattice<impl BlockStore>,
        closings: &OrderedClosings,
        (series, to): (Series, Acct),
        fork_seq: u32,
    ) -> bool {
        let Some(index) = self.series.get(&series) else { return false };
        let address = lattice.address(to);
        let mut others = Succession::of(lattice, closings, &address).others;
        let twins = others.iter().chain([&address]).filter_map(|account| self.twins.get(account));
        others.extend(Vec::from_iter(twins.flatten().copied()));
        others.remove(&address);
        let (mut lost, mut paid) = (0, 0);
        for payee in others.iter().filter_map(|other| lattice.account(other)).chain([to]) {
            let winners = index.payments.range((payee, 0)..=(payee, u32::MAX));
            paid += winners.filter(|(_, at)| lattice.fields(**at).seq >= fork_seq).count();
            lost += self.lost_amounts.get(&(series, payee)).map_or(0, BTreeMap::len);
        }
        !others.is_empty() && paid >= lost
    }

    /// The amounts of a payee's lost payments, less those of the winners that have taken over their names. Two branches may
    /// number the same rows differently, so the ordinals say only how many payments are missing, and this says which.
    fn unpaid_amounts(&self, lattice: &Lattice<impl BlockStore>, series: Series, to: Acct) -> Vec<Amount> {
        let Some(lost) = self.lost_amounts.get(&(series, to)) else { return Vec::new() };
        let mut missing = BTreeMap::<Amount, i64>::new();
        for (ordinal, amount) in lost {
            *missing.entry(*amount).or_default() += 1;
            let winner = self.series.get(&series).and_then(|index| index.payments.get(&(to, *ordinal)));
            if let Some(winner) = winner.and_then(|at| self.payment(lattice, *at)) {
                *missing.entry(winner.amount).or_default() -= 1;
            }
        }
        missing.into_iter().filter(|(_, count)| *count > 0).map(|(amount, _)| amount).collect()
    }

    fn add(&mut self, payment: AgencyPayment) {
        let Some(name) = payment.name else {
            if self.series.is_empty() {
                self.unnamed.insert((payment.to, payment.at));
            }
            return;
        };
        let series = self.series.entry(name.series).or_default();
        series.payments.insert((payment.to, name.ordinal), payment.at);
        series.total = SeriesTotal {
            payments: series.total.payments + 1,
            cents: series.total.cents.saturating_add(payment.amount.cents()),
            last_seq: payment.seq,
            last_minute: series.total.last_minute.max(payment.minute),
            last_due: payment.due.max(series.total.last_due),
            most_approved: series.total.most_approved.max(name.approved),
        };
    }

    fn find(&self, to: Acct, name: &PaymentName) -> Option<Ref> {
        self.series.get(&name.series)?.payments.get(&(to, name.ordinal)).copied()
    }

    fn unnamed_to(&self, to: Acct) -> impl Iterator<Item = Ref> {
        self.unnamed.range((to, Ref(0))..=(to, Ref(u32::MAX))).map(|(_, at)| *at)
    }

    fn find_lost(&self, lattice: &Lattice<impl BlockStore>, agency: Acct) -> Vec<(AgencyPayment, u32)> {
        let parent = |at: Ref| lattice.prev(at, &lattice.record(at));
        let signed = kestrel_lattice::debts::signed_losers_of(lattice, agency);
        let (mut fork_seqs, mut lost) = (BTreeMap::new(), Vec::new());
        for at in lattice.others(agency) {
            let inherited = parent(at).and_then(|parent| fork_seqs.get(&parent).copied());
            let fork_seq = inherited.unwrap_or(lattice.fields(at).seq);
            fork_seqs.insert(at, fork_seq);
            let Some(payment) = AgencyPayment::at(lattice, at) else { continue };
            // An earlier version may have made the same payment on the winning branch, without a name.
            let may_be_paid = self.unnamed_to(payment.to).any(|winner| lattice.fields(winner).seq >= fork_seq);
            let is_lost = lattice.status(at).verdict == Verdict::Lost;
            if payment.name.is_some() && is_lost && signed.contains(&at) && !may_be_paid {
                lost.push((payment, fork_seq));
            }
        }
        // A retirement's address has no account. It comes before the grants, since it spends what those must leave for stalls.
        lost.sort_by_key(|(payment, _)| (payment.to != agency, lattice.height(payment.to) > 0));
        lost
    }
}

/// What the agency knows of its own payments: its chain, and whatever its wallet log adds to that.
pub struct AgencyRecord<'a, S> {
    /// Its blocks, and everybody else's.
    pub lattice: &'a Lattice<S>,
    /// It must be up to date with the lattice.
    pub index: &'a NameIndex,
    /// The agency's owner, who has the wallet log.
    pub owner: &'a Owner,
}

impl<S: BlockStore> AgencyRecord<'_, S> {
    /// The winning payment with this name and payee.
    pub fn find(&self, name: &PaymentName, to: &Address) -> Option<AgencyPayment> {
        self.index.payment(self.lattice, self.index.find(self.lattice.account(to)?, name)?)
    }

    /// The order that records a change to the books under this name, unless the chain has it. It is a cent to the agency itself.
    pub(crate) fn record_order(&self, series: Series, ordinal: u32, minute: u32) -> Option<NamedOrder> {
        let (name, to) = (PaymentName { series, ordinal, approved: 1 }, self.owner.address());
        if self.find(&name, &to).is_some() {
            return None;
        }
        let request = Hash(blake3::derive_key("kestrel 2027 step of a report", &Hash::from(name).0));
        Some(NamedOrder::new(name, Order { request, to, amount: Amount::try_from(1).ok()?, minute }))
    }

    /// The winning payments of a series to one payee, by ordinal.
    pub fn payments(&self, series: &Series, to: &Address) -> BTreeMap<u32, AgencyPayment> {
        let (Some(series), Some(to)) = (self.index.series.get(series), self.lattice.account(to)) else {
            return BTreeMap::new();
        };
        let payments = series.payments.range((to, 0)..=(to, u32::MAX));
        payments.filter_map(|((_, ordinal), at)| Some((*ordinal, self.index.payment(self.lattice, *at)?))).collect()
    }

    /// The winning payments of a series to one payee that an earlier version signed, with their name in the clear.
    pub fn payments_in_clear(&self, series: &Series, to: &Address) -> Vec<AgencyPayment> {
        let mut payments = Vec::from_iter(self.payments(series, to).into_values());
        payments.retain(
            |payment| matches!(self.lattice.purpose(payment.at), Some(Purpose::Name(name)) if name.0[0] == PROGRAMME),
        );
        payments
    }

    /// The payees of a series' winning payments.
    pub fn payees(&self, series: &Series) -> impl Iterator<Item = Address> {
        let payments = self.index.series.get(series).into_iter().flat_map(|series| series.payments.keys());
        payments.map(|(payee, _)| self.lattice.address(*payee))
    }

    /// What the winning chain has of one series.
    pub fn total(&self, series: &Series) -> Option<SeriesTotal> {
        self.index.series.get(series).map(|index| index.total)
    }

    /// Every series on the winning chain. Grants for sends and records of changes to the books are in none.
    pub fn totals(&self) -> BTreeMap<Series, SeriesTotal> {
        self.index
            .series
            .iter()
            .filter(|(series, _)| series.0[0] != FOR_SEND && !RECORDS.contains(&series.0[0]))
            .map(|(series, index)| (*series, index.total))
            .collect()
    }

    /// The payments to a payee from before the agency first named one.
    pub fn unnamed_payments(&self, to: &Address) -> impl Iterator<Item = AgencyPayment> {
        let blocks = self.lattice.account(to).into_iter().flat_map(|to| self.index.unnamed_to(to));
        blocks.filter_map(|at| self.index.payment(self.lattice, at))
    }

    /// How many such payments there are to all payees.
    pub fn unnamed_count(&self) -> usize {
        self.index.unnamed.len()
    }

    /// The payment that the wallet log has for an idempotency key. It may have lost.
    pub fn signed_for(&self, request: &Hash) -> Option<AgencyPayment> {
        self.index.payment(self.lattice, self.lattice.find(&self.owner.signed_for(request)?)?)
    }

    /// Whether the wallet log says which request a named payment was first signed for.
    pub fn knows_request(&self, payment: &AgencyPayment) -> bool {
        let (id, to) = (self.lattice.id(payment.at), self.lattice.address(payment.to));
        let is_repeat = payment.name.is_some_and(|name| self.owner.signed_for(&repeat_key(&name, &to)) == Some(id));
        self.owner.is_saved(&id).is_some() && !is_repeat
    }
}

/// The idempotency key under which a lost payment is signed again.
fn repeat_key(name: &PaymentName, to: &Address) -> Hash {
    Hash(blake3::derive_key("kestrel 2027 named payment signed again", &[Hash::from(*name).0, to.0].concat()))
}

/// An account's balance, less what it has received from sends that are not final. A send that this covers cannot end unfunded.
pub fn sure_balance(lattice: &Lattice<impl BlockStore>, account: Acct) -> u64 {
    let mut balance = lattice.balance(account);
    for at in lattice.unanchored(account).iter().copied().chain(lattice.unsettled_receives(account)) {
        if balance == 0 {
            break;
        }
        if !matches!(lattice.fields(at).body, LocalBody::Receive { .. }) {
            continue;
        }
        if lattice.source(at, &lattice.record(at)).is_some_and(|send| !lattice.status(send).is_final) {
            balance = balance.saturating_sub(lattice.moved(at));
        }
    }
    balance
}
