//! The cents of each rejected send that an earlier version cannot have made good, and that a write-off therefore spares.
//!
//! That version paid a loss only to whoever held the bad money last. It charged each short send to its payer's latest losses,
//! and if the payee had not claimed that send, it set those cents aside and paid nobody. This follows the money in the same way.
//! It then goes back along the trail, since every hand that the cents passed must owe them for a repayment to reach the payee.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Debts;
use super::excuses::Claim;
use super::sends::Send;
use crate::{Acct, Amount, BlockId, BlockStore, Lattice, Ref, Verdict};

/// The cents of a send that is not held.
const UNKNOWN_AMOUNT: u64 = u64::MAX;

/// See the module. A send that is not listed has no such cents.
pub(super) fn unpaid_cents(lattice: &Lattice<impl BlockStore>) -> BTreeMap<BlockId, u64> {
    let mut trail = Trail { debts: Debts::new(lattice), parts: Vec::new(), parts_of: BTreeMap::new() };
    let mut payers = trail.read_payers();
    let mut unread = Vec::from_iter(payers.keys().copied());
    while let Some(account) = unread.pop() {
        if let Some(payer) = payers.get_mut(&account) {
            unread.extend(trail.follow(payer));
        }
    }
    payers.values_mut().for_each(|payer| trail.spare_missing_sends(payer));
    trail.go_back()
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// A double spend, which was paid for once the last payee had claimed the money.
    Loss,
    /// A forfeit, which was paid to the last payee with or without a claim.
    Forfeit,
    /// Anything else, which no export listed.
    Other,
}

/// The part of one send's shortfall that has one cause.
struct Part {
    /// None if the payer has made the send good by hand.
    send: Option<BlockId>,
    cause: Cause,
    cents: u64,
    unpaid: u64,
    /// The earlier parts that it came from, with the cents of each that the agency had not paid to its payer.
    sources: Vec<(usize, u64)>,
}

/// What an account has not sent on of a part.
struct Holding {
    part: usize,
    /// The later of its send and its claim.
    since: Ref,
    cents: u64,
    unpaid: u64,
}

/// An account with a send that is not applied, or with a claim of one that is not held.
#[derive(Default)]
struct Payer {
    /// Its winners that are not applied, and are still to be followed.
    blocks: VecDeque<(Ref, Claim)>,
    /// The latest is last.
    holdings: Vec<Holding>,
    /// The agency's sends to it, with their cents.
    from_agency: BTreeMap<Ref, u64>,
    /// The payee, cents and sequence number of each applied send.
    applied: BTreeSet<(Acct, u64, u32)>,
}

struct Trail<'a, S> {
    debts: Debts<'a, S>,
    /// Each comes after its sources.
    parts: Vec<Part>,
    /// The parts of each short send that has been followed.
    parts_of: BTreeMap<Ref, std::ops::Range<usize>>,
}

impl<S: BlockStore> Trail<'_, S> {
    fn read_payers(&self) -> BTreeMap<Acct, Payer> {
        let lattice = self.debts.lattice;
        let (mut payers, mut incomes) = (BTreeMap::<Acct, Payer>::new(), Vec::from_iter(lattice.unclaimed_sends()));
        let short = lattice.accounts_that_may_be_short().filter(|account| lattice.first_short_send(*account).is_some());
        for account in BTreeSet::from_iter(short.chain(lattice.settled_claims_of_unheld().map(|(_, payee)| payee))) {
            let (payer, mut claimed) = (payers.entry(account).or_default(), BTreeSet::new());
            let is_applied = |at: &Ref| lattice.status(*at).verdict == Verdict::Applied;
            for at in self.debts.winners_from(account, 0).skip_while(is_applied) {
                match (self.debts.claim(at, &mut claimed), self.debts.send(at)) {
                    (claim, _) if !is_applied(&at) => payer.blocks.push_back((at, claim)),
                    (Claim::First(income), _) => incomes.push(income.at),
                    (_, send) => payer.applied.extend(send.map(|send| (send.to, send.amount.cents(), send.seq))),
                }
            }
        }
        for send in incomes.into_iter().filter_map(|at| self.debts.send(at)) {
            if lattice.address(send.account) == lattice.network().agency_address()
                && let Some(payer) = payers.get_mut(&send.to)
            {
                payer.from_agency.insert(send.at, lattice.moved(send.at));
            }
        }
        payers
    }

    /// Goes on until a claim of a send that has not been followed yet. Returns the payees of the sends that it has passed.
    fn follow(&mut self, payer: &mut Payer) -> Vec<Acct> {
        let (lattice, mut payees) = (self.debts.lattice, Vec::new());
        let is_short_for_good = |at| lattice.is_anchored(at) && lattice.status(at).verdict == Verdict::Unfunded;
        while let Some(&(at, claim)) = payer.blocks.front() {
            match (claim, self.debts.send(at)) {
                (Claim::First(send), _) if is_short_for_good(send.at) => {
                    let Some(parts) = self.parts_of.get(&send.at) else { break };
                    parts.clone().for_each(|part| payer.hold(part, at.max(send.at), self.parts[part].cents));
                }
                (Claim::First(send), _) if self.debts.is_rejected(send.at) => {
                    let cents = send.amount.cents() - lattice.moved(send.at);
                    self.add_loss(payer, Some(lattice.id(send.at)), at.max(send.at), cents);
                }
                // A ledger that comes from a backup lacks the losers.
                (Claim::Unheld, _) => self.add_loss(payer, lattice.block(at).source_id(), at, UNKNOWN_AMOUNT),
                (_, Some(send)) if is_short_for_good(at) || lattice.status(at).verdict == Verdict::Waiting => {
                    self.add_short_send(payer, &send);
                    payees.push(send.to);
                }
                _ => {}
            }
            payer.blocks.pop_front();
        }
        payees
    }

    fn add_loss(&mut self, payee: &mut Payer, send: Option<BlockId>, since: Ref, cents: u64) {
        payee.hold(self.parts.len(), since, cents);
        self.parts.push(Part { send, cause: Cause::Loss, cents, unpaid: 0, sources: Vec::new() });
    }

    fn add_short_send(&mut self, payer: &mut Payer, send: &Send) {
        let lattice = self.debts.lattice;
        let missing = send.amount.cents() - lattice.moved(send.at);
        let id = if payer.take_top_up(send, missing) { None } else { Some(lattice.id(send.at)) };
        let mut parts = [Cause::Loss, Cause::Forfeit, Cause::Other].map(|cause| Part {
            send: id,
            cause,
            cents: 0,
            unpaid: 0,
            sources: Vec::new(),
        });
        let forfeited = lattice.forfeited_for_good(send.at);
        parts[Cause::Forfeit as usize].cents = forfeited;

        payer.count_compensation_before(send.at);
        let mut lacks = missing - forfeited;
        while lacks > 0
            && let Some(holding) = payer.holdings.last_mut()
        {
            let (cents, unpaid) = (lacks.min(holding.cents), lacks.min(holding.unpaid));
            let part = &mut parts[self.parts[holding.part].cause as usize];
            part.cents += cents;
            part.sources.push((holding.part, unpaid));
            (lacks, holding.cents, holding.unpaid) = (lacks - cents, holding.cents - cents, holding.unpaid - unpaid);
            payer.holdings.pop_if(|holding| holding.cents == 0);
        }
        parts[Cause::Other as usize].cents += lacks;

        let is_claimed =
            lattice.is_anchored(send.at) && lattice.claim(send.at).is_some_and(|at| lattice.is_anchored(at));
        let first = self.parts.len();
        for part in parts.into_iter().filter(|part| part.cents > 0) {
            let is_unpaid = part.cause == Cause::Other || part.cause == Cause::Loss && !is_claimed;
            self.parts.push(Part { unpaid: if is_unpaid { part.cents } else { 0 }, ..part });
        }
        self.parts_of.insert(send.at, first..self.parts.len());
    }

    /// A missing send may be late, or a loser that a backup lacks. Either way it is unpaid, if its payee has spent none of it and has
    /// had nothing from the agency since.
    fn spare_missing_sends(&mut self, payee: &mut Payer) {
        payee.count_compensation_before(Ref(u32::MAX));
        for holding in &payee.holdings {
            if holding.unpaid == UNKNOWN_AMOUNT && !self.debts.lattice.status(holding.since).is_final {
                self.parts[holding.part].unpaid = UNKNOWN_AMOUNT;
            }
        }
    }

    fn go_back(mut self) -> BTreeMap<BlockId, u64> {
        let mut by_send = BTreeMap::<BlockId, u64>::new();
        while let Some(Part { send, mut unpaid, sources, .. }) = self.parts.pop() {
            if let Some(send) = send {
                let total = by_send.entry(send).or_default();
                *total = total.saturating_add(unpaid);
            }
            for (source, most) in sources {
                let (source, cents) = (&mut self.parts[source], most.min(unpaid));
                source.unpaid = source.unpaid.saturating_add(cents).min(source.cents);
                unpaid -= cents;
            }
        }
        by_send
    }
}

impl Payer {
    fn hold(&mut self, part: usize, since: Ref, cents: u64) {
        self.holdings.push(Holding { part, since, cents, unpaid: cents });
    }

    /// Until a short send had arrived, the export listed its payer's whole loss. What the agency sent meanwhile counts as paying that.
    fn count_compensation_before(&mut self, send: Ref) {
        let later = self.from_agency.split_off(&send);
        for (payment, mut cents) in std::mem::replace(&mut self.from_agency, later) {
            let listed = self.holdings.iter().filter(|holding| holding.since < payment);
            // No row of an export was larger than its victim's losses, so this is an ordinary grant.
            if cents > listed.map(|holding| holding.cents).fold(0, u64::saturating_add) {
                continue;
            }
            for holding in self.holdings.iter_mut().filter(|holding| holding.since < payment) {
                // Nothing tells the amount of a loser that is not held, so any payment may have been all of it.
                let paid = if holding.cents > Amount::MOST { holding.unpaid } else { cents.min(holding.unpaid) };
                (cents, holding.unpaid) = (cents.saturating_sub(paid), holding.unpaid - paid);
            }
        }
    }

    /// Whether the owner has tapped that version's "Pay the missing", which signed an ordinary send. Each counts once.
    fn take_top_up(&mut self, short: &Send, missing: u64) -> bool {
        let top_up = self.applied.range((short.to, missing, short.seq)..=(short.to, missing, u32::MAX)).next().copied();
        top_up.is_some_and(|top_up| self.applied.remove(&top_up))
    }
}
