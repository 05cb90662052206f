//! Doubtful branches, whole and with their proofs, as many as one question covers.

use std::collections::BTreeSet;

use kestrel_lattice::{
    Address, Block, BlockId, Body, Hash, Lattice, Network, Proof, Ref, Seal, Shelf, Snapshot, Warrant,
};
use serde::{Deserialize, Serialize};

use super::ruling::MOST_TOKENS;
use super::{Question, Ruling};
use crate::Run;

/// A long branch is cut at the first proof after so many blocks, so that each part can travel as a run.
const PROOF_EVERY: usize = 128;
/// A question names every block of a docket that has no more than this, and otherwise only the heads.
const FEW_BLOCKS: usize = 256;
/// A docket is read into memory whole.
const MOST_BLOCKS: usize = 1 << 15;

/// Blocks that were anchored or have lost, and that are known to be their owners'.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Docket {
    /// The number and hash of a checkpoint by which all their places were settled.
    settled_by: (u64, Hash),
    branches: Vec<Branch>,
    seals: Vec<Seal>,
}

/// Consecutive blocks of one account, known to be its owner's.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Branch {
    account: Address,
    seq: u32,
    prev: Hash,
    bodies: Vec<Body>,
    /// That of the last block. Without one, a later block has it.
    proof: Option<Proof>,
    /// Its account was known to have forked, which the lattice alone may no longer show.
    is_forked: bool,
}

type Warranted = (Branch, Option<Warrant>);

impl Docket {
    /// All that a lattice could not judge once it had adopted this snapshot.
    pub fn below<S: Shelf>(lattice: &Lattice<S>, snapshot: &Snapshot) -> impl Iterator<Item = Self> {
        let stamp = snapshot.stamp();
        let mut parts: Vec<(Ref, usize)> = snapshot.heads().flat_map(|head| doubtful(lattice, &head)).collect();
        // A seal is far larger than a branch, so those that share one go together.
        parts.sort_by_cached_key(|(last, _)| match lattice.proof(*last) {
            Some(Proof::Sealed(seal)) => Some(seal),
            _ => None,
        });
        let branch = move |(last, len): (Ref, usize)| {
            let mut blocks: Vec<Block> = lattice.lineage(last).take(len).map(|at| lattice.block(at)).collect();
            blocks.reverse();
            let is_forked = lattice.is_forked(lattice.record(last).account);
            (Branch { is_forked, ..Branch::of(&blocks) }, lattice.warrant(last))
        };
        Self::pack((stamp.number, stamp.checkpoint), parts.into_iter().map(branch), MOST_BLOCKS)
    }

    /// The blocks of these sound runs that lie below the lattice's roots.
    pub fn of_runs<S: Shelf>(lattice: &Lattice<S>, runs: &[Run]) -> Vec<Self> {
        let Some(stamp) = lattice.stamp() else { return Vec::new() };
        let mut branches = Vec::new();
        for run in runs {
            let root = lattice.account(&run.account).map_or(0, |account| lattice.root(account));
            let blocks = run.blocks(lattice).unwrap_or_default().into_iter().map(|(_, block)| block);
            let blocks: Vec<Block> = blocks.filter(|block| (1..root).contains(&block.seq)).collect();
            for part in blocks.chunks(MOST_TOKENS) {
                let is_last = part[0].seq + part.len() as u32 == run.seq + run.bodies.len() as u32;
                branches.push((Branch::of(part), run.warrant.clone().filter(|_| is_last)));
            }
        }
        Self::pack((stamp.number, stamp.checkpoint), branches.into_iter(), FEW_BLOCKS).collect()
    }

    /// What to ask the ledger.
    pub fn question(&self, network: &Network) -> Question {
        let is_by_block = self.is_by_block();
        let named = self.branches.iter().flat_map(|branch| {
            branch.blocks(network).skip(if is_by_block { 0 } else { branch.bodies.len() - 1 }).map(|(id, _)| id)
        });
        Question::new(self.settled_by, named)
    }

    /// Inserts the blocks that the ruling on its question shows to have lost, and says whether there are any. The
    /// lattice must count the question's checkpoint.
    pub fn insert_losers<S: Shelf>(&self, lattice: &mut Lattice<S>, ruling: &Ruling) -> bool {
        if !self.is_by_block() {
            return false;
        }
        let (network, mut answers, mut has_losers) = (lattice.network().clone(), ruling.answers(), false);
        for branch in &self.branches {
            let last = branch.seq + branch.bodies.len() as u32 - 1;
            for (id, block) in branch.blocks(&network).filter(|_| answers.next() != Some(true)) {
                lattice.insert_dead(&id, &block, self.warrant(branch).filter(|_| id.seq == last).as_ref());
                has_losers = true;
            }
        }
        lattice.update();
        has_losers
    }

    /// The branches of which that ruling shows only that the head has lost. They must be asked about block by block.
    pub fn suspects(&self, ruling: &Ruling) -> impl Iterator<Item = Self> {
        let (is_by_block, mut answers) = (self.is_by_block(), ruling.answers());
        let suspects = self.branches.iter().filter(move |_| !is_by_block && answers.next() != Some(true));
        Self::pack(self.settled_by, suspects.map(|branch| (branch.clone(), self.warrant(branch))), FEW_BLOCKS)
    }

    /// The blocks that the ruling shows to be anchored.
    pub fn anchored(&self, network: &Network, ruling: &Ruling) -> Vec<(BlockId, Block)> {
        let mut answers = ruling.answers();
        if self.is_by_block() {
            return self.contents(network).filter(|_| answers.next() == Some(true)).collect();
        }
        self.branches.iter().filter(|_| answers.next() == Some(true)).flat_map(|it| it.blocks(network)).collect()
    }

    /// Its blocks.
    pub fn contents(&self, network: &Network) -> impl Iterator<Item = (BlockId, Block)> {
        self.branches.iter().flat_map(|branch| branch.blocks(network))
    }

    /// Those that are payments by or to this account.
    pub fn payments(&self, network: &Network, owner: Address) -> impl Iterator<Item = (BlockId, Block)> {
        let is_hers = move |payer, body: &Body| matches!(body, Body::Send { to, .. } if [payer, *to].contains(&owner));
        let branches = self.branches.iter().filter(move |it| it.bodies.iter().any(|body| is_hers(it.account, body)));
        branches.flat_map(|branch| branch.blocks(network)).filter(move |(id, block)| is_hers(id.account, &block.body))
    }

    /// The accounts of its blocks that were known to have forked.
    pub fn forked(&self) -> BTreeSet<Address> {
        self.branches.iter().filter(|branch| branch.is_forked).map(|branch| branch.account).collect()
    }

    /// How many blocks it has.
    pub fn blocks(&self) -> usize {
        self.branches.iter().map(|branch| branch.bodies.len()).sum()
    }

    fn is_by_block(&self) -> bool {
        self.branches.len() == 1 || self.blocks() <= FEW_BLOCKS
    }

    fn warrant(&self, branch: &Branch) -> Option<Warrant> {
        Some(match branch.proof? {
            Proof::Signed(signed) => Warrant::Signed(signed),
            Proof::Sealed(seal) => Warrant::Sealed(self.seals[seal as usize].clone()),
        })
    }

    /// Each docket has at most `most` blocks, or else one branch.
    fn pack(settled_by: (u64, Hash), all: impl Iterator<Item = Warranted>, most: usize) -> impl Iterator<Item = Self> {
        let mut all = all.peekable();
        std::iter::from_fn(move || {
            let (mut branches, mut seals, mut blocks) = (Vec::new(), Vec::new(), 0);
            while branches.len() < MOST_TOKENS
                && let Some((branch, warrant)) =
                    all.next_if(|(branch, _)| blocks == 0 || blocks + branch.bodies.len() <= most)
            {
                let proof = warrant.map(|warrant| match warrant {
                    Warrant::Signed(signed) => Proof::Signed(signed),
                    Warrant::Sealed(seal) => {
                        if seals.last() != Some(&seal) {
                            seals.push(seal);
                        }
                        Proof::Sealed(seals.len() as u32 - 1)
                    }
                });
                blocks += branch.bodies.len();
                branches.push(Branch { proof, ..branch });
            }
            (blocks > 0).then_some(Self { settled_by, branches, seals })
        })
    }
}

impl Branch {
    fn of(blocks: &[Block]) -> Self {
        let Block { account, seq, prev, .. } = blocks[0];
        Self {
            account,
            seq,
            prev,
            bodies: blocks.iter().map(|block| block.body.clone()).collect(),
            proof: None,
            is_forked: false,
        }
    }

    fn blocks(&self, network: &Network) -> impl Iterator<Item = (BlockId, Block)> {
        self.bodies.iter().zip(self.seq..).scan(self.prev, |prev, (body, seq)| {
            let block = Block { account: self.account, seq, prev: *prev, body: body.clone() };
            let id = network.id(&block);
            *prev = id.hash;
            Some((id, block))
        })
    }
}

/// The provisional blocks below an account's anchored head that do not lead to it, as the last block and the length
/// of each branch.
fn doubtful<S: Shelf>(lattice: &Lattice<S>, head: &BlockId) -> Vec<(Ref, usize)> {
    let Some(account) = lattice.account(&head.account) else { return Vec::new() };
    let is_open = |at: &Ref| !lattice.standing(*at).is_final;
    let held = lattice.winners_from(account, lattice.anchored(account)).iter().copied().chain(lattice.others(account));
    let place = |at: Ref| (lattice.record(at).seq, at);
    let mut left: BTreeSet<_> =
        held.filter(is_open).map(place).filter(|(seq, _)| (1..head.seq).contains(seq)).collect();
    for anchored in lattice.find(head).into_iter().flat_map(|head| lattice.lineage(head)).take_while(is_open) {
        left.remove(&place(anchored));
    }

    let mut parts = Vec::new();
    while let Some((_, last)) = left.pop_last() {
        let (mut part, mut is_proved) = ((last, 1), lattice.proof(last).is_some());
        for at in lattice.lineage(last).skip(1).take_while(|at| left.remove(&place(*at))) {
            let has_proof = lattice.proof(at).is_some();
            if has_proof && (!is_proved || part.1 >= PROOF_EVERY) || part.1 == MOST_TOKENS {
                parts.push(std::mem::replace(&mut part, (at, 0)));
            }
            (part.1, is_proved) = (part.1 + 1, is_proved || has_proof);
        }
        parts.push(part);
    }
    // Each block then goes back into the lattice after the one before it.
    parts.sort_by_key(|(last, len)| lattice.record(*last).seq + 1 - *len as u32);
    parts
}
