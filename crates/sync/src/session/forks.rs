//! Proving the double spends to a peer at once, when the rest will take a while.
//!
//! They go as small bundles of their own, which fill the link while the large one is being packed. A gateway passes on to the ledger
//! those that rival anchored blocks, so that the ledger can name the winners long before the large bundle has crossed.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockStore, Body, Lattice, Ref};

use super::{Context, Message, Output, Sessions};
use crate::bundle::{self, Draft, MOST_SIGNED};
use crate::transfer::PieceStore;
use crate::{MissingSet, Peer, Role};

const FORKS_A_MESSAGE: usize = 64;
/// How far beyond a fork point a signature is looked for.
const NEAREST_SIGNATURE: usize = 16;
/// And among how many rivals at each place. With all of them, the search would take the square of a cheat's branches.
const MOST_RIVALS: usize = 64;

/// The bundles to send ahead of one with more than `large` blocks. Whatever they leave out comes with that.
pub(super) fn pack<S: BlockStore>(
    lattice: &Lattice<S>,
    missing: &MissingSet,
    points: &[Ref],
    large: usize,
) -> Vec<Vec<u8>> {
    // After an equivocation every bundle carries checkpoints, and so none is small.
    if missing.blocks.len() <= large || lattice.equivocation().is_some() {
        return Vec::new();
    }
    // One branch shows that an account has forked, and only the winner can take a place from one of the peer's blocks.
    let mut by_account = BTreeMap::new();
    for &point in points {
        let chosen = by_account.entry(lattice.fields(point).account).or_insert(point);
        if lattice.is_winner(point) {
            *chosen = point;
        }
    }
    let branches = by_account.into_values().filter_map(|at| signed_branch(lattice, missing, at));
    pack_branches(lattice, missing, |at| missing.blocks.binary_search(at).is_ok(), branches)
}

/// Takes out of some new heads those that have lost to an anchored block, and packs their branches for the ledger.
fn pack_for_ledger<S: BlockStore>(lattice: &Lattice<S>, heads: &mut Vec<Ref>) -> Vec<Vec<u8>> {
    if lattice.is_disputed() {
        return Vec::new();
    }
    let mut branches = Vec::new();
    heads.retain(|head| {
        let Some(branch) = dead_branch(lattice, *head) else { return true };
        branches.push(branch);
        false
    });
    let held = MissingSet { mark: lattice.len(), ..MissingSet::default() };
    pack_branches(lattice, &held, |at| !lattice.is_anchored(*at), branches.into_iter())
}

/// The blocks that lead to this one, if they are few and the first has an anchored rival.
fn dead_branch<S: BlockStore>(lattice: &Lattice<S>, head: Ref) -> Option<Vec<Ref>> {
    let branch = Vec::from_iter(lattice.lineage(head).take_while(|at| !lattice.is_winner(*at)).take(NEAREST_SIGNATURE));
    let first = lattice.fields(*branch.last()?);
    let has_anchored_rival = lattice.is_anchored(first.prev?) && first.seq < lattice.anchored(first.account);
    if has_anchored_rival { Some(branch) } else { None }
}

fn pack_branches<S: BlockStore>(
    lattice: &Lattice<S>,
    missing: &MissingSet,
    is_missing: impl Fn(&Ref) -> bool,
    branches: impl Iterator<Item = Vec<Ref>>,
) -> Vec<Vec<u8>> {
    let (mut branches, mut bundles) = (branches.peekable(), Vec::new());
    while branches.peek().is_some() {
        // Each block may bring the `open` of an account that it names, and a reader checks only so many vouchers.
        let mut blocks = Vec::new();
        for _ in 0..FORKS_A_MESSAGE {
            blocks.extend(branches.next_if(|branch| blocks.len() + branch.len() <= MOST_SIGNED).unwrap_or_default());
        }
        bundles.push(Draft::extract(lattice, &part(lattice, missing, &is_missing, blocks)).encode());
    }
    bundles
}

impl<D: PieceStore> Sessions<D> {
    /// A bundle that fails is no offence: the large one has these blocks too.
    pub(super) fn hear_forks<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, bytes: &[u8]) {
        let known = cx.lattice.len();
        _ = bundle::admit_small(cx.lattice, bytes, FORKS_A_MESSAGE);
        let new = (known..cx.lattice.len()).map(Ref);
        let mut heads = Vec::from_iter(new.filter(|at| cx.lattice.stored_proof(*at).is_some()));
        let is_ledger = |address| Role::of(cx.lattice.network(), address).anchors();
        if let Some((&ledger, _)) =
            self.links.iter().rfind(|(it, link)| **it != peer && is_ledger(&link.session.address))
        {
            for bundle in pack_for_ledger(cx.lattice, &mut heads) {
                cx.send(ledger, Message::Forks(bundle));
            }
        }
        cx.out.extend(heads.into_iter().map(|at| Output::Announce(peer, at)));
    }
}

/// A block, and as few of those after it as will bring a signature.
fn signed_branch<S: BlockStore>(lattice: &Lattice<S>, missing: &MissingSet, point: Ref) -> Option<Vec<Ref>> {
    let next = |at: &Ref| {
        let record = lattice.record(*at);
        let mut after = lattice.at_seq(record.account, record.seq + 1).take(MOST_RIVALS);
        after.find(|next| next.0 < missing.mark && lattice.record(*next).prev == Some(*at))
    };
    let branch = || std::iter::successors(Some(point), next).take(NEAREST_SIGNATURE);
    Some(branch().take(1 + branch().position(|at| lattice.signed(at).is_some())?).collect())
}

/// The part of a missing set that is `blocks`. What they name of the rest is named in full, or if it is an `open`, brought.
fn part<S: BlockStore>(
    lattice: &Lattice<S>,
    whole: &MissingSet,
    is_missing: &impl Fn(&Ref) -> bool,
    blocks: Vec<Ref>,
) -> MissingSet {
    let mut part = MissingSet { checkpoint: u64::MAX, ..whole.with(Vec::new()) };
    for at in blocks {
        let named = match lattice.block(at).body {
            Body::Send { to, .. } => Some(to),
            Body::Receive { source } => {
                part.deferred.extend(lattice.find(&source).filter(is_missing));
                Some(source.account)
            }
            Body::Open(_) | Body::Close(_) | Body::Mint { .. } => None,
        };
        let open = named.and_then(|address| lattice.winner(lattice.account(&address)?, 0));
        part.blocks.extend(open.filter(is_missing).into_iter().chain([at]));
        let record = lattice.record(at);
        part.forked.entry(record.account).or_insert(record.seq);
    }
    part.blocks.sort_unstable();
    part.blocks.dedup();
    part
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::{Fixture, send};
    use kestrel_lattice::{Block, BlockId, MemoryStore, StoredProof};

    use super::*;

    /// Each end's lattice, with the `open`s of so many people.
    fn lattices(fixture: &Fixture, people: [u64; 2]) -> [Lattice<MemoryStore>; 2] {
        people.map(|people| {
            let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
            (0..people)
                .map(|who| fixture.open(who))
                .for_each(|open| _ = lattice.insert(&fixture.network.id(&open), &open, None));
            lattice
        })
    }

    /// Adds blocks after somebody's `open`, and signs the last. Returns the first, and the id of the last.
    fn branch(fixture: &Fixture, lattice: &mut Lattice<MemoryStore>, who: u64, bodies: &[Body]) -> (Ref, BlockId) {
        let (first, mut id) = (Ref(lattice.len()), fixture.network.id(&fixture.open(who)));
        for (count, body) in (1..).zip(bodies) {
            let block = Block::after(&id, body.clone());
            id = fixture.network.id(&block);
            let proof = (count == bodies.len()).then(|| StoredProof::Signed(fixture.key(who).sign_block(&id)));
            lattice.insert(&id, &block, proof.as_ref());
        }
        (first, id)
    }

    /// Sends the fork points of all that follows the first `shared` blocks, checks that they arrive, and gives the bytes.
    fn cross([ours, mut theirs]: [Lattice<MemoryStore>; 2], shared: u32, branches: &[(Ref, BlockId)]) -> usize {
        let blocks = (shared..ours.len()).map(Ref).collect();
        let missing = MissingSet { mark: ours.len(), blocks, ..MissingSet::default() };
        let bundles = pack(&ours, &missing, &branches.iter().map(|(point, _)| *point).collect::<Vec<_>>(), 0);
        bundles.iter().for_each(|bytes| _ = bundle::admit_small(&mut theirs, bytes, FORKS_A_MESSAGE).unwrap());
        assert!(branches.iter().all(|(_, id)| theirs.find(id).is_some()));
        bundles.iter().map(Vec::len).sum()
    }

    #[test]
    fn fork_points_are_small_and_need_nothing_else_that_the_peer_lacks() {
        let fixture = Fixture::new(1);
        let [mut ours, mut theirs] = lattices(&fixture, [102, 100]);
        let (_, source) = branch(&fixture, &mut ours, 100, &[send(fixture.address(1), 1)]);
        let body = |who| match who {
            1 => Body::Receive { source },
            2 => send(fixture.address(101), 1),
            _ => send(fixture.address(0), 1),
        };
        let branches: Vec<_> = (1..100).map(|who| branch(&fixture, &mut ours, who, &[body(who)])).collect();
        (1..100).for_each(|who| _ = branch(&fixture, &mut theirs, who, &[send(fixture.address(0), 2)]));
        let size = cross([ours, theirs], 100, &branches);
        assert!(size < 80 * branches.len(), "{size} bytes");
    }

    #[test]
    fn forks_that_pay_hundreds_of_new_accounts_fit_what_a_reader_will_check() {
        let fixture = Fixture::new(1);
        let [mut ours, mut theirs] = lattices(&fixture, [340, 20]);
        let payments = |who: u64| (0..16).map(|i| send(fixture.address(20 + 16 * who + i), 1)).collect::<Vec<_>>();
        let branches: Vec<_> = (0..20).map(|who| branch(&fixture, &mut ours, who, &payments(who))).collect();
        (0..20).for_each(|who| _ = branch(&fixture, &mut theirs, who, &[send(fixture.address(0), 2)]));
        cross([ours, theirs], 20, &branches);
    }
}
