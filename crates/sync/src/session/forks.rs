//! Showing a peer the double spends at once, when the rest will take a while.
//!
//! They go as small bundles of their own, which fill the link while the large one is being packed.

use kestrel_lattice::{BlockStore, Body, Lattice, Ref};

use super::message::Message;
use super::talk::Offer;
use crate::bundle::{self, Draft, Error};
use crate::gossip::{Gossip, Item};
use crate::{BadRun, MissingSet, Peer};

/// A fork point takes 50 times the bytes of a block in a large bundle. With one for so many blocks, that adds 5% at most.
const BLOCKS_A_FORK: usize = 1000;
const FORKS_A_MESSAGE: usize = 64;
/// How far beyond a fork point a signature is looked for.
const NEAREST_SIGNATURE: usize = 16;

pub(super) fn show<S: BlockStore>(lattice: &Lattice<S>, offer: &Offer, heavy: usize) -> impl Iterator<Item = Message> {
    let blocks = offer.missing.blocks.len();
    // After an equivocation every bundle carries checkpoints, and so none is small.
    let is_worth_it = blocks > heavy && lattice.equivocation().is_none();
    let most = if is_worth_it { 4 * FORKS_A_MESSAGE + blocks / BLOCKS_A_FORK } else { 0 };
    let mut branches = offer.fork_points.iter().filter_map(|at| signed_branch(lattice, &offer.missing, *at)).take(most);
    std::iter::from_fn(move || {
        let blocks: Vec<Ref> = branches.by_ref().take(FORKS_A_MESSAGE).flatten().collect();
        (!blocks.is_empty())
            .then(|| Message::Forks(Draft::extract(lattice, &part(lattice, &offer.missing, blocks)).encode()))
    })
}

pub(super) fn take<S: BlockStore>(
    lattice: &mut Lattice<S>,
    gossip: &mut Gossip,
    peer: Peer,
    bytes: &[u8],
) -> Result<(), BadRun> {
    let known = lattice.len();
    match bundle::admit_small(lattice, bytes, FORKS_A_MESSAGE) {
        // A short name may have been read wrongly. The large bundle has these blocks too.
        Ok(_) | Err(Error::PastMissing | Error::Unproved) => {}
        Err(_) => return Err(BadRun::Length),
    }
    let heads = (known..lattice.len()).map(Ref).filter(|at| lattice.stored_proof(*at).is_some());
    heads.for_each(|at| gossip.announce(Item::head(lattice, at), Some(peer)));
    Ok(())
}

/// A block, and as few of those after it as will bring a signature.
fn signed_branch<S: BlockStore>(lattice: &Lattice<S>, missing: &MissingSet, point: Ref) -> Option<Vec<Ref>> {
    let next = |at: &Ref| {
        let record = lattice.record(*at);
        let mut after = lattice.at_seq(record.account, record.seq + 1);
        after.find(|next| next.0 < missing.mark && lattice.record(*next).prev == Some(*at))
    };
    let branch = || std::iter::successors(Some(point), next).take(NEAREST_SIGNATURE);
    Some(branch().take(1 + branch().position(|at| lattice.signed(at).is_some())?).collect())
}

/// The part of a lack that is `blocks`. What they name of the rest is named in full, or if it is an `open`, brought.
fn part<S: BlockStore>(lattice: &Lattice<S>, whole: &MissingSet, blocks: Vec<Ref>) -> MissingSet {
    let (mut part, is_lacked) = (MissingSet { checkpoint: u64::MAX, ..whole.with(Vec::new()) }, |at: &Ref| {
        whole.blocks.binary_search(at).is_ok()
    });
    for at in blocks {
        let named = match lattice.block(at).body {
            Body::Send { to, .. } => Some(to),
            Body::Receive { source } => {
                part.deferred.extend(lattice.find(&source).filter(is_lacked));
                Some(source.account)
            }
            Body::Open(_) | Body::Mint { .. } => None,
        };
        let open = named.and_then(|address| lattice.winner(lattice.account(&address)?, 0));
        part.blocks.extend(open.filter(is_lacked).into_iter().chain([at]));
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

    #[test]
    fn fork_points_are_small_and_need_nothing_else_that_the_peer_lacks() {
        let fixture = Fixture::new(1);
        let sign = |lattice: &mut Lattice<MemoryStore>, who: u64, body| {
            let block = Block::after(&fixture.network.id(&fixture.open(who)), body);
            let id = fixture.network.id(&block);
            (lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(who).sign_block(&id)))), id)
        };
        let [mut ours, mut theirs] = [102, 100].map(|people| {
            let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
            (0..people)
                .map(|who| fixture.open(who))
                .for_each(|open| _ = lattice.insert(&fixture.network.id(&open), &open, None));
            lattice
        });
        let address = |who| fixture.open(who).account;
        let (_, source) = sign(&mut ours, 100, send(address(1), 1));
        let body = |who| match who {
            1 => Body::Receive { source },
            2 => send(address(101), 1),
            _ => send(address(0), 1),
        };
        let (fork_points, ids): (Vec<Ref>, Vec<BlockId>) = (1..100).map(|who| sign(&mut ours, who, body(who))).unzip();
        (1..100).for_each(|who| _ = sign(&mut theirs, who, send(address(0), 2)));

        let missing =
            MissingSet { mark: ours.len(), blocks: (100..ours.len()).map(Ref).collect(), ..MissingSet::default() };
        let mut size = 0;
        for message in show(&ours, &Offer { missing, fork_points, is_heavy: true, question: None }, 0) {
            let Message::Forks(bytes) = message else { unreachable!() };
            bundle::admit_small(&mut theirs, &bytes, FORKS_A_MESSAGE).unwrap();
            size += bytes.len();
        }
        assert!(ids.iter().all(|id| theirs.find(id).is_some()) && size < 80 * ids.len(), "{size} bytes");
    }
}
