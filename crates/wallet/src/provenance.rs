//! Where a payment's money comes from.
//!
//! The question is what a send would still move if the known cheats' sends moved nothing. Money that merely lay in
//! one account with a cheat's does not count against it: after three days of trade that is nearly all money.
//!
//! The search goes backwards. It replays the payer's chain, and follows a receive to its source only when a send needs
//! that money. It takes the largest first, so that a cent with an endless past, sent to everybody, misleads no search
//! that can do without it. Each block is replayed once, however many payments rest on it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref};

/// How far back money is followed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Horizon {
    /// To the last checkpoint. A final send cannot flip, whoever signed it. This is the payee's question.
    Checkpoint,
    /// To the agency, through final blocks only. This is the question when losses are made good.
    Agency,
}

/// What is known of the money of one send.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Funds {
    /// The cents that the payer's settled money covers, after all her earlier sends.
    pub settled: u64,
    /// The cents that are shown not to depend on a known cheat.
    pub clean: u64,
    /// What holds for the rest.
    pub origin: Origin,
}

/// Where the money of a send comes from. The worst comes last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// All of it is clean, and this device could prove every block that it rests on to a peer.
    Clean,
    /// Some of it could not be followed within the budget, or rests on blocks whose signature is not held yet.
    Untraced,
    /// Some of it has passed through a known cheat.
    Cheat,
}

/// A search in one state of a lattice. Its budget is shared by all the sends that it is asked about.
pub struct Provenance<'a, S> {
    lattice: &'a Lattice<S>,
    horizon: Horizon,
    agency: Option<Acct>,
    budget: u32,
    replays: BTreeMap<Acct, Replay>,
    sends: BTreeMap<Ref, Funds>,
    all_is_clean: Option<bool>,
}

/// One account, as far as it has been replayed.
struct Replay {
    next_seq: u32,
    settled: u64,
    clean: u64,
    /// The receives that no send has needed yet: each one's cents, its sequence number and its source.
    spare: BinaryHeap<(u64, Reverse<u32>, Ref)>,
    /// What to say of a send that `clean` does not cover.
    shortfall: Origin,
}

impl<'a, S: BlockStore> Provenance<'a, S> {
    /// A search that may take `budget` steps, each of which reads one block.
    pub fn new(lattice: &'a Lattice<S>, horizon: Horizon, budget: u32) -> Self {
        let agency = lattice.account(&lattice.network().agency().address());
        Self { lattice, horizon, agency, budget, replays: BTreeMap::new(), sends: BTreeMap::new(), all_is_clean: None }
    }

    /// The steps that are left.
    pub fn budget(&self) -> u32 {
        self.budget
    }

    /// Follows the money that a send moved.
    pub fn of(&mut self, send: Ref) -> Funds {
        // A block's sources were signed before it, so no account is ever needed beyond the send at which it waits.
        let mut needed = vec![send];
        while let Some(&top) = needed.last() {
            if self.known(top).is_some() {
                needed.pop();
            } else if self.budget == 0 {
                break;
            } else {
                self.budget -= 1;
                needed.extend(self.advance(self.lattice.fields(top).account));
            }
        }
        self.known(send).unwrap_or_else(|| self.give_up(send))
    }

    /// What can still be said of a send when the budget has run out.
    fn give_up(&mut self, send: Ref) -> Funds {
        let (fields, moved) = (self.lattice.fields(send), self.lattice.moved(send));
        let replay = self.replays.get(&fields.account).filter(|replay| replay.next_seq == fields.seq);
        let settled = replay.map_or(0, |replay| replay.settled.min(moved));
        match self.horizon == Horizon::Checkpoint && self.has_nothing_to_find() {
            true => Funds { settled, clean: moved, origin: Origin::Clean },
            false => Funds { settled, clean: settled, origin: Origin::Untraced },
        }
    }

    /// Whether all provisional money is clean, wherever it comes from. This reads a block for each busy account.
    fn has_nothing_to_find(&mut self) -> bool {
        let lattice = self.lattice;
        *self.all_is_clean.get_or_insert_with(|| {
            let is_busy = |account: &Acct| lattice.height(*account) > lattice.anchored(*account);
            let mut busy = (0..lattice.store().addresses()).map(Acct).filter(is_busy);
            !lattice.cheats().any(|cheat| is_busy(&cheat)) && busy.all(|account| can_pass_on(lattice, account))
        })
    }

    fn known(&self, send: Ref) -> Option<Funds> {
        let (lattice, payer, moved) = (self.lattice, self.lattice.fields(send).account, self.lattice.moved(send));
        let is_final = lattice.status(send).is_final;
        // Should the agency ever fork by accident, its final grants are still where all money starts.
        if moved == 0 || is_final && (self.horizon == Horizon::Checkpoint || Some(payer) == self.agency) {
            Some(Funds { settled: moved, clean: moved, origin: Origin::Clean })
        } else if lattice.is_cheat(payer) {
            Some(Funds::none(Origin::Cheat))
        } else if !is_final && !can_pass_on(lattice, payer) {
            Some(Funds::none(Origin::Untraced))
        } else if Some(payer) == self.agency {
            // It is trusted to mint, and its chain has a send for every resident.
            Some(Funds { settled: 0, clean: moved, origin: Origin::Clean })
        } else {
            self.sends.get(&send).copied()
        }
    }

    /// Takes one step in an account. Returns a send that must be traced first, if there is one.
    fn advance(&mut self, account: Acct) -> Option<Ref> {
        let (lattice, horizon, budget) = (self.lattice, self.horizon, &mut self.budget);
        let replay = self.replays.entry(account).or_insert_with(|| Replay::start(lattice, account, horizon, budget));
        let at = lattice.winner(account, replay.next_seq).expect("a send that moved money is a winner");
        let (record, moved) = (lattice.record(at), lattice.moved(at));
        if let LocalBody::Send { .. } = record.body {
            if let Some(&(.., source)) = replay.spare.peek().filter(|_| replay.clean < moved) {
                let Some(funds) = self.known(source) else { return Some(source) };
                self.replays.entry(account).and_modify(|replay| replay.draw_on(funds));
                return None;
            }
            self.sends.insert(at, replay.pay(moved));
        } else if let Some(source) = lattice.source(at, &record).filter(|_| moved > 0) {
            match (horizon, lattice.status(source).is_final) {
                (Horizon::Checkpoint, true) => {
                    (replay.settled, replay.clean) = (replay.settled + moved, replay.clean + moved)
                }
                (Horizon::Checkpoint, false) | (Horizon::Agency, true) => {
                    replay.spare.push((moved, Reverse(record.seq), source))
                }
                (Horizon::Agency, false) => {}
            }
        }
        replay.next_seq += 1;
        None
    }
}

/// The proof of an account's last winner covers all before it. It is missing only while a bundle is admitted.
fn can_pass_on(lattice: &Lattice<impl BlockStore>, account: Acct) -> bool {
    lattice.winners(account).last().is_some_and(|head| lattice.is_provable(head))
}

impl Funds {
    fn none(origin: Origin) -> Self {
        Self { settled: 0, clean: 0, origin }
    }
}

impl Replay {
    fn start(lattice: &Lattice<impl BlockStore>, account: Acct, horizon: Horizon, budget: &mut u32) -> Self {
        let mut replay =
            Self { next_seq: 0, settled: 0, clean: 0, spare: BinaryHeap::new(), shortfall: Origin::Untraced };
        if horizon == Horizon::Checkpoint {
            let settled = lattice.final_balance(account);
            (replay.next_seq, replay.settled, replay.clean) = (lattice.anchored(account), settled, settled);
            // A receive can be anchored before its source is, and then its money is provisional too.
            for at in lattice.unsettled_receives(account).take(*budget as usize) {
                *budget -= 1;
                let (record, moved) = (lattice.record(at), lattice.moved(at));
                let source = lattice.source(at, &record).filter(|_| moved > 0);
                replay.spare.extend(source.map(|source| (moved, Reverse(record.seq), source)));
            }
        }
        replay
    }

    /// Takes in what the largest spare receive turned out to be worth.
    fn draw_on(&mut self, funds: Funds) {
        self.spare.pop();
        self.clean += funds.clean;
        self.shortfall = self.shortfall.max(funds.origin);
    }

    fn pay(&mut self, cents: u64) -> Funds {
        let (settled, clean) = (cents.min(self.settled), cents.min(self.clean));
        (self.settled, self.clean) = (self.settled - settled, self.clean - clean);
        Funds { settled, clean, origin: if clean == cents { Origin::Clean } else { self.shortfall } }
    }
}
