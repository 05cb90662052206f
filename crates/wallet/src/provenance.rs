//! Where a payment's money comes from.
//!
//! The question is what a send would still move if the known cheats' sends moved nothing. Money that merely lay in
//! one account with a cheat's does not count against it: after three days of trade that is nearly all money.
//!
//! The search goes backwards. It replays the payer's chain, and follows a receive to its source only when a send needs
//! that money, oldest first. Each block is replayed once, however many payments rest on it.

use std::collections::{BTreeMap, VecDeque};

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
}

/// One account, as far as it has been replayed.
struct Replay {
    next_seq: u32,
    settled: u64,
    clean: u64,
    /// The sources of receives that no send has needed yet.
    spare: VecDeque<Ref>,
    /// What to say of a send that `clean` does not cover.
    shortfall: Origin,
}

impl<'a, S: BlockStore> Provenance<'a, S> {
    /// A search that may take `budget` steps, each of which reads one block.
    pub fn new(lattice: &'a Lattice<S>, horizon: Horizon, budget: u32) -> Self {
        let agency = lattice.account(&lattice.network().agency().address());
        Self { lattice, horizon, agency, budget, replays: BTreeMap::new(), sends: BTreeMap::new() }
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
        self.known(send).unwrap_or(Funds::none(Origin::Untraced))
    }

    fn known(&self, send: Ref) -> Option<Funds> {
        let (lattice, payer, moved) = (self.lattice, self.lattice.fields(send).account, self.lattice.moved(send));
        let is_final = lattice.status(send).is_final;
        // Should the agency ever fork by accident, its final grants are still where all money starts.
        if moved == 0 || is_final && (self.horizon == Horizon::Checkpoint || Some(payer) == self.agency) {
            Some(Funds { settled: moved, clean: moved, origin: Origin::Clean })
        } else if lattice.is_cheat(payer) {
            Some(Funds::none(Origin::Cheat))
        } else if !is_final && !self.can_pass_on(payer) {
            Some(Funds::none(Origin::Untraced))
        } else if Some(payer) == self.agency {
            // It is trusted to mint, and its chain has a send for every resident.
            Some(Funds { settled: 0, clean: moved, origin: Origin::Clean })
        } else {
            self.sends.get(&send).copied()
        }
    }

    /// The proof of an account's last winner covers all before it. It is missing only while a bundle is admitted.
    fn can_pass_on(&self, account: Acct) -> bool {
        let head = self.lattice.winner(account, self.lattice.height(account) - 1);
        head.is_some_and(|head| self.lattice.is_provable(head))
    }

    /// Takes one step in an account. Returns a send that must be traced first, if there is one.
    fn advance(&mut self, account: Acct) -> Option<Ref> {
        let (lattice, horizon, budget) = (self.lattice, self.horizon, &mut self.budget);
        let replay = self.replays.entry(account).or_insert_with(|| Replay::start(lattice, account, horizon, budget));
        let at = lattice.winner(account, replay.next_seq).expect("a send that moved money is a winner");
        let (record, moved) = (lattice.record(at), lattice.moved(at));
        if let LocalBody::Send { .. } = record.body {
            if let Some(&source) = replay.spare.front().filter(|_| replay.clean < moved) {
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
                (Horizon::Checkpoint, false) | (Horizon::Agency, true) => replay.spare.push_back(source),
                (Horizon::Agency, false) => {}
            }
        }
        replay.next_seq += 1;
        None
    }
}

impl Funds {
    fn none(origin: Origin) -> Self {
        Self { settled: 0, clean: 0, origin }
    }
}

impl Replay {
    fn start(lattice: &Lattice<impl BlockStore>, account: Acct, horizon: Horizon, budget: &mut u32) -> Self {
        let mut replay =
            Self { next_seq: 0, settled: 0, clean: 0, spare: VecDeque::new(), shortfall: Origin::Untraced };
        if horizon == Horizon::Checkpoint {
            let settled = lattice.final_balance(account);
            (replay.next_seq, replay.settled, replay.clean) = (lattice.anchored(account), settled, settled);
            // A receive can be anchored before its source is, and then its money is provisional too.
            for at in lattice.unsettled_receives(account).take(*budget as usize) {
                *budget -= 1;
                replay.spare.extend(lattice.source(at, &lattice.record(at)).filter(|_| lattice.moved(at) > 0));
            }
        }
        replay
    }

    /// Takes in what the oldest spare receive turned out to be worth.
    fn draw_on(&mut self, funds: Funds) {
        self.spare.pop_front();
        self.clean += funds.clean;
        self.shortfall = self.shortfall.max(funds.origin);
    }

    fn pay(&mut self, cents: u64) -> Funds {
        let (settled, clean) = (cents.min(self.settled), cents.min(self.clean));
        (self.settled, self.clean) = (self.settled - settled, self.clean - clean);
        Funds { settled, clean, origin: if clean == cents { Origin::Clean } else { self.shortfall } }
    }
}
