//! The rule recomputed from nothing. Slow and plain on purpose: it is what [`Lattice`] is checked against.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Address, Amount, Block, BlockId, BlockStatus, BlockStore, Body, Checkpoint, Lattice, Verdict};

type Blocks = BTreeMap<BlockId, Block>;
type Anchors = BTreeMap<(Address, u32), BlockId>;

/// All that the rule says of one set of blocks and checkpoints.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// How many checkpoints count.
    pub counted: u64,
    /// Each block's verdict.
    pub statuses: BTreeMap<BlockId, BlockStatus>,
    /// The balance and final balance of each account that has a winner.
    pub balances: BTreeMap<Address, (u64, u64)>,
}

/// What a lattice says, and what it should say of the blocks and checkpoints that it holds.
pub fn said_and_due<S: BlockStore>(lattice: &Lattice<S>) -> (Outcome, Outcome) {
    let held = || lattice.refs(0..lattice.len());
    let accounts = lattice.accounts_in(0..=u64::MAX).map(|(_, account)| account);
    let said = Outcome {
        counted: lattice.last_checkpoint().0,
        statuses: held().map(|at| (lattice.id(at), lattice.status(at))).collect(),
        balances: accounts
            .filter(|account| !lattice.winners(*account).is_empty())
            .map(|account| (lattice.address(account), (lattice.balance(account), lattice.final_balance(account))))
            .collect(),
    };
    let blocks = held().map(|at| lattice.block(at)).map(|block| (lattice.network().id(&block), block)).collect();
    let checkpoints: Vec<_> = (1..).map_while(|number| lattice.checkpoints_numbered(number).next()).collect();
    (said, decide(&blocks, &checkpoints))
}

/// Applies the rule. `checkpoints` are those of an honest ledger, from number 1 on with no gap.
pub fn decide(blocks: &Blocks, checkpoints: &[Checkpoint]) -> Outcome {
    let (mut outcome, mut anchors) = (Outcome::default(), Anchors::new());
    for checkpoint in checkpoints {
        let Some(more) = anchored_after(blocks, &anchors, checkpoint) else { break };
        (anchors, outcome.counted) = (more, outcome.counted + 1);
    }

    let order = connected(blocks, &anchors);
    let is_dead = |id: &BlockId| is_dead(&anchors, id);
    let (mut claimed, mut minted) = (BTreeSet::new(), 0);
    outcome.statuses =
        blocks.keys().map(|id| (*id, BlockStatus { verdict: Verdict::Waiting, is_final: false })).collect();
    let mut heirs = BTreeMap::new();
    for id in order.iter().filter(|id| !is_dead(id)) {
        let heir = heirs.entry((id.account, blocks[id].prev_id())).or_insert(id);
        *heir = id.min(heir);
    }
    for id in &order {
        let block = &blocks[id];
        let before = block.prev_id().and_then(|prev| outcome.statuses.get(&prev).copied());
        let status = if is_dead(id) || block.prev_id().is_some_and(|prev| is_dead(&prev)) {
            BlockStatus { verdict: Verdict::Lost, is_final: true }
        } else if let Some(lost) = before.filter(|before| before.verdict == Verdict::Lost) {
            lost
        } else if heirs[&(id.account, block.prev_id())] != id {
            BlockStatus { verdict: Verdict::Lost, is_final: false }
        } else {
            let (balance, final_balance) = outcome.balances.entry(id.account).or_default();
            let verdict = match &block.body {
                Body::Open(_) => Verdict::Applied,
                Body::Mint { amount } if minted + amount.cents() <= Amount::MOST => {
                    minted += amount.cents();
                    *balance += amount.cents();
                    Verdict::Applied
                }
                Body::Send { amount, .. } if amount.cents() <= *balance => {
                    *balance -= amount.cents();
                    Verdict::Applied
                }
                Body::Mint { .. } | Body::Send { .. } => Verdict::Unfunded,
                Body::Receive { source } => match blocks.get(source).map(|send| &send.body) {
                    Some(Body::Send { to, amount, .. })
                        if *to == id.account
                            && outcome.statuses[source].verdict == Verdict::Applied
                            && claimed.insert(*source) =>
                    {
                        *balance += amount.cents();
                        Verdict::Applied
                    }
                    _ => Verdict::BadSource,
                },
            };
            let is_final = anchors.contains_key(&(id.account, id.seq));
            if is_final {
                *final_balance = *balance;
            }
            BlockStatus { verdict, is_final }
        };
        outcome.statuses.insert(*id, status);
    }
    outcome
}

fn is_dead(anchors: &Anchors, id: &BlockId) -> bool {
    anchors.get(&(id.account, id.seq)).is_some_and(|anchor| anchor != id)
}

/// The anchors once this checkpoint counts, unless it cannot.
fn anchored_after(blocks: &Blocks, anchors: &Anchors, checkpoint: &Checkpoint) -> Option<Anchors> {
    let mut anchors = anchors.clone();
    for head in &checkpoint.heads {
        let mut next = Some(*head);
        while let Some(id) = next.filter(|id| !anchors.contains_key(&(id.account, id.seq))) {
            anchors.insert((id.account, id.seq), id);
            next = blocks.get(&id)?.prev_id();
        }
    }
    let connected: BTreeSet<BlockId> = connected(blocks, &anchors).into_iter().collect();
    anchors.values().all(|id| connected.contains(id)).then_some(anchors)
}

/// The connected blocks, each after all that it needs.
fn connected(blocks: &Blocks, anchors: &Anchors) -> Vec<BlockId> {
    let (mut order, mut missing, mut waiters) = (Vec::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (id, block) in blocks {
        let named = [block.prev_id(), block.source_id()].into_iter().flatten();
        let needs: BTreeSet<_> = named.filter(|need| !is_dead(anchors, id) && !is_dead(anchors, need)).collect();
        if needs.is_empty() {
            order.push(*id);
        }
        for need in &needs {
            waiters.entry(*need).or_default().push(*id);
        }
        missing.insert(*id, needs);
    }
    let mut done = 0;
    while let Some(id) = order.get(done).copied() {
        for waiter in waiters.remove(&id).unwrap_or_default() {
            if missing.get_mut(&waiter).is_some_and(|needs| needs.remove(&id) && needs.is_empty()) {
                order.push(waiter);
            }
        }
        done += 1;
    }
    order
}
