//! The rule recomputed from nothing. Slow and plain on purpose: it is what [`Lattice`] is checked against.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Address, Amount, Block, BlockId, BlockStatus, BlockStore, Body, Checkpoint, Lattice, Verdict};

type Blocks = BTreeMap<BlockId, Block>;
/// For each anchored place: its block, and the number of the checkpoint that anchored it.
type Anchors = BTreeMap<(Address, u32), (BlockId, u64)>;

const WAITING: BlockStatus = BlockStatus { verdict: Verdict::Waiting, is_final: false };
const DEAD: BlockStatus = BlockStatus { verdict: Verdict::Lost, is_final: true };
/// The checkpoint number of a block that is not anchored.
const NEVER: u64 = u64::MAX;

/// All that the rule says of one set of blocks and checkpoints.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// How many checkpoints count.
    pub counted: u64,
    /// Each block's verdict.
    pub statuses: BTreeMap<BlockId, BlockStatus>,
    /// The cents that each block took or gave, unless that is zero.
    pub moved: BTreeMap<BlockId, u64>,
    /// The cents that each send took from its payer beyond that, unless that is zero.
    pub forfeited: BTreeMap<BlockId, u64>,
    /// The balance and settled balance of each account that has a winner.
    pub balances: BTreeMap<Address, (u64, u64)>,
}

/// What a lattice says, and what it should say of the blocks and checkpoints that it holds.
pub fn said_and_due<S: BlockStore>(lattice: &Lattice<S>) -> (Outcome, Outcome) {
    let held = || lattice.refs(0..lattice.len()).filter(|at| !lattice.is_void(*at));
    let accounts = lattice.accounts_in(0..=u64::MAX).map(|(_, account)| account);
    let said = Outcome {
        counted: lattice.last_checkpoint().0,
        statuses: held().map(|at| (lattice.id(at), lattice.status(at))).collect(),
        moved: held().map(|at| (lattice.id(at), lattice.moved(at))).filter(|(_, moved)| *moved > 0).collect(),
        forfeited: held().map(|at| (lattice.id(at), lattice.forfeited(at))).filter(|(_, cents)| *cents > 0).collect(),
        balances: accounts
            .filter(|account| lattice.height(*account) > 0)
            .map(|account| (lattice.address(account), (lattice.balance(account), lattice.final_balance(account))))
            .collect(),
    };
    let blocks = held().map(|at| lattice.block(at)).map(|block| (lattice.network().id(&block), block)).collect();
    let checkpoints: Vec<_> = (1..).map_while(|number| checkpoint_or_gap(lattice, number)).collect();
    (said, decide(&blocks, &checkpoints, &Vec::from_iter(lattice.enforced_winners())))
}

/// A roll-up anchors as one checkpoint would. The other numbers of its gap anchor nothing.
fn checkpoint_or_gap<S: BlockStore>(lattice: &Lattice<S>, number: u64) -> Option<Checkpoint> {
    if !lattice.is_in_gap(number) {
        return lattice.checkpoints_numbered(number).next();
    }
    let heads = lattice.heads_anchored_by(number).into_iter().map(|at| lattice.id(at));
    Some(Checkpoint { number, ..Checkpoint::for_roll_up(&Vec::from_iter(heads)) })
}

/// One account, as its winners take effect.
#[derive(Default)]
struct Account {
    balance: u64,
    /// Each winner's change to the balance, with the checkpoint from which that counts towards the settled balance.
    /// A send counts at its full amount, and no balance goes below zero. That is the lien.
    changes: Vec<(u64, i128)>,
    claimed: BTreeSet<BlockId>,
    has_waiting_receive: bool,
    has_waiting_send: bool,
}

impl Account {
    fn settled_at(&self, checkpoint: u64) -> u64 {
        let settled = self.changes.iter().filter(|(since, _)| *since <= checkpoint).map(|(_, change)| change);
        let balance = settled.fold(0, |balance: i128, change| (balance + change).max(0));
        u64::try_from(balance).expect("no balance is more than all the money there is")
    }

    fn send(&mut self, amount: u64, anchored_by: u64) -> (Verdict, u64) {
        if anchored_by == NEVER && (self.has_waiting_send || self.has_waiting_receive && amount > self.balance) {
            self.has_waiting_send = true;
            return (Verdict::Waiting, 0);
        }
        let funds = if anchored_by == NEVER { self.balance } else { self.settled_at(anchored_by) };
        (if amount <= funds { Verdict::Applied } else { Verdict::Unfunded }, amount.min(funds))
    }
}

/// Applies the rule. `checkpoints` are those of an honest ledger, from number 1 on with no gap, and it has `named` those winners.
pub fn decide(blocks: &Blocks, checkpoints: &[Checkpoint], named: &[BlockId]) -> Outcome {
    let (mut outcome, mut anchors) = (Outcome::default(), Anchors::new());
    for checkpoint in checkpoints {
        let Some(more) = newly_anchored(blocks, &anchors, checkpoint) else { break };
        anchors.extend(more);
        outcome.counted += 1;
    }
    // A named winner takes its place as an anchor does, and is itself not anchored.
    for winner in named {
        anchors.entry((winner.account, winner.seq)).or_insert((*winner, NEVER));
    }
    let anchored_by =
        |id: &BlockId| anchors.get(&(id.account, id.seq)).filter(|(anchor, _)| anchor == id).map_or(NEVER, |it| it.1);

    let winners = compete(blocks, &anchors, &mut outcome.statuses);
    let (mut accounts, mut minted) = (BTreeMap::<Address, Account>::new(), 0);
    for id in causal_order(blocks, &winners) {
        let account = accounts.entry(id.account).or_default();
        let (mut settled_by, mut is_final) = (anchored_by(&id), anchored_by(&id) != NEVER);
        let (verdict, moved) = match &blocks[&id].body {
            Body::Open(_) | Body::Close(_) => (Verdict::Applied, 0),
            Body::Mint { amount, .. } if minted + amount.cents() > Amount::MOST => (Verdict::Unfunded, 0),
            Body::Mint { amount, .. } => {
                minted += amount.cents();
                (Verdict::Applied, amount.cents())
            }
            Body::Send { amount, .. } => account.send(amount.cents(), settled_by),
            Body::Receive { source } if !account.claimed.insert(*source) => (Verdict::BadSource, 0),
            Body::Receive { source } => {
                let unheld = if is_dead(&anchors, source) { DEAD } else { WAITING };
                let sent = outcome.statuses.get(source).copied().unwrap_or(unheld);
                let body = blocks.get(source).map(|send| &send.body);
                let is_ours = matches!(body, Some(Body::Send { to, .. }) if *to == id.account);
                let moved = outcome.moved.get(source).copied().filter(|_| is_ours).unwrap_or(0);
                (settled_by, is_final) = (settled_by.max(anchored_by(source)), is_final && sent.is_final);
                account.has_waiting_receive |= sent.verdict == Verdict::Waiting;
                match sent.verdict {
                    Verdict::Waiting => (Verdict::Waiting, 0),
                    Verdict::Applied if is_ours => (Verdict::Applied, moved),
                    _ => (Verdict::BadSource, moved),
                }
            }
        };
        let change = match &blocks[&id].body {
            Body::Send { amount, .. } if verdict != Verdict::Waiting => {
                let taken = amount.cents().min(account.balance);
                account.balance -= taken;
                if taken > moved {
                    outcome.forfeited.insert(id, taken - moved);
                }
                -i128::from(amount.cents())
            }
            _ => {
                account.balance += moved;
                i128::from(moved)
            }
        };
        account.changes.push((settled_by, change));
        outcome.statuses.insert(id, BlockStatus { verdict, is_final });
        outcome.moved.extend((moved > 0).then_some((id, moved)));
    }
    let balances = accounts.iter().map(|(address, it)| (*address, (it.balance, it.settled_at(outcome.counted))));
    Outcome { balances: balances.collect(), ..outcome }
}

fn is_dead(anchors: &Anchors, id: &BlockId) -> bool {
    anchors.get(&(id.account, id.seq)).is_some_and(|(anchor, _)| anchor != id)
}

/// What this checkpoint adds to the anchors, unless some of it is not held. A head that conflicts with them adds nothing:
/// only a new ledger key's repeat of an old checkpoint has one.
fn newly_anchored(blocks: &Blocks, anchors: &Anchors, checkpoint: &Checkpoint) -> Option<Anchors> {
    let mut more = Anchors::new();
    for head in &checkpoint.heads {
        blocks.get(head)?;
        let (mut next, mut branch) = (Some(*head), Anchors::new());
        while let Some(id) = next.filter(|id| !anchors.contains_key(&(id.account, id.seq))) {
            branch.insert((id.account, id.seq), (id, checkpoint.number));
            next = blocks.get(&id)?.prev_id();
        }
        if next.is_none_or(|id| !is_dead(anchors, &id)) {
            more.extend(branch);
        }
    }
    Some(more)
}

/// Step 1. Returns the winners, and gives every block the status of a loser, or else `waiting`.
fn compete(blocks: &Blocks, anchors: &Anchors, statuses: &mut BTreeMap<BlockId, BlockStatus>) -> BTreeSet<BlockId> {
    let (mut winners, mut taken) = (BTreeSet::new(), BTreeSet::new());
    // Ids sort by account, sequence number and hash: parents before children, and the lowest rival first.
    for (id, block) in blocks {
        let prev = block.prev_id();
        let lost_prev = prev.and_then(|prev| statuses.get(&prev).copied()).filter(|it| it.verdict == Verdict::Lost);
        let status = if is_dead(anchors, id) || prev.is_some_and(|prev| is_dead(anchors, &prev)) {
            DEAD
        } else if let Some(lost) = lost_prev {
            lost
        } else if prev.is_some_and(|prev| !winners.contains(&prev)) {
            WAITING
        } else if taken.insert((id.account, id.seq)) {
            winners.insert(*id);
            WAITING
        } else {
            BlockStatus { verdict: Verdict::Lost, is_final: false }
        };
        statuses.insert(*id, status);
    }
    winners
}

/// Each winner after the one before it, and after its source if that is a winner too.
fn causal_order(blocks: &Blocks, winners: &BTreeSet<BlockId>) -> Vec<BlockId> {
    let (mut order, mut missing, mut needed_by) = (Vec::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for id in winners {
        let named = [blocks[id].prev_id(), blocks[id].source_id()].into_iter().flatten();
        let needs: BTreeSet<_> = named.filter(|need| winners.contains(need)).collect();
        order.extend(needs.is_empty().then_some(*id));
        needs.iter().for_each(|need| needed_by.entry(*need).or_default().push(*id));
        missing.insert(*id, needs);
    }
    let mut done = 0;
    while let Some(id) = order.get(done).copied() {
        for later in needed_by.remove(&id).unwrap_or_default() {
            if missing.get_mut(&later).is_some_and(|needs| needs.remove(&id) && needs.is_empty()) {
                order.push(later);
            }
        }
        done += 1;
    }
    order
}
