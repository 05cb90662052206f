//! Spreads the proof of every known cheat to every light wallet.
//!
//! Full nodes only give these. They take a cheat's blocks as they take any others.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::BlockId;
use kestrel_proof::{Builder, Prover};
use kestrel_sync::Peer;

use crate::{CheatTag, Message, Request};

/// The bytes of a usual proof, for each of its two blocks.
const CHEAT_BYTES: usize = 2 << 10;
/// A cheat can make his proof as long as he likes, by signing only the far ends of his branches. Such proofs share this
/// many bytes, in an answer and in a wallet.
const LONG_PROOF_BYTES: usize = 512 << 10;
/// So many proofs are asked for at a time: about a second of a radio link.
const PAGE: usize = 32;
/// A wallet keeps the proofs of so many cheats.
pub(crate) const MOST_CHEATS: usize = 4096;

#[derive(Default)]
pub(super) struct Cheats {
    known: BTreeMap<CheatTag, [BlockId; 2]>,
    /// Grows when `known` changes.
    version: u64,
    links: BTreeMap<Peer, Link>,
}

#[derive(Default)]
struct Link {
    /// The tags that either end has offered the other, as of this version.
    shared: BTreeSet<CheatTag>,
    version: Option<u64>,
    /// Those that it has offered, and has not been asked for.
    offered: BTreeSet<CheatTag>,
    is_asking: bool,
}

fn tag(bytes: &[u8]) -> CheatTag {
    std::array::from_fn({
        let hash = blake3::derive_key("kestrel 2027 cheat tag", bytes);
        move |i| hash[i]
    })
}

/// Adds all the short proofs among these, and then the shortest of the rest.
pub(crate) fn add_cheats<'a>(builder: &mut Builder<impl Prover>, proofs: impl Iterator<Item = &'a [BlockId; 2]>) {
    let add = |builder: &mut Builder<_>, id: &BlockId, most| builder.add_alone(id, most).is_ok();
    let mut long: Vec<&BlockId> = proofs.flatten().filter(|id| !add(builder, id, CHEAT_BYTES)).collect();
    let end = builder.bytes() + LONG_PROOF_BYTES;
    for most in [LONG_PROOF_BYTES / 16, LONG_PROOF_BYTES] {
        long.retain(|id| !add(builder, id, most.min(end.saturating_sub(builder.bytes()))));
    }
}

impl Cheats {
    pub fn update(&mut self, prover: &impl Prover) {
        let named = |proof: [BlockId; 2]| (tag(&postcard::to_stdvec(&proof[0]).expect("an id serialises")), proof);
        let known: BTreeMap<_, _> = prover.cheats().into_iter().take(MOST_CHEATS).map(named).collect();
        self.version += u64::from(!known.keys().eq(self.known.keys()));
        self.known = known;
    }

    pub fn digest(&self) -> CheatTag {
        tag(Vec::from_iter(self.known.keys().copied()).as_flattened())
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    pub fn hear(&mut self, peer: Peer, tags: Vec<CheatTag>) {
        let link = self.links.entry(peer).or_default();
        for tag in tags.into_iter().take((2 * MOST_CHEATS).saturating_sub(link.shared.len())) {
            link.shared.insert(tag);
            link.offered.insert(tag);
        }
    }

    pub fn answered(&mut self, peer: Peer) {
        self.links.entry(peer).or_default().is_asking = false;
    }

    pub fn prove(&self, builder: &mut Builder<impl Prover>, tags: &[CheatTag]) {
        add_cheats(builder, tags.iter().take(PAGE).filter_map(|tag| self.known.get(tag)));
    }

    /// Offers what is new, and if this end `takes` proofs, asks for a page of them. `agreed` is the version at which
    /// both ends had the same digest, if they had.
    pub fn poll(&mut self, peer: Peer, agreed: Option<u64>, gives: bool, takes: bool, send: &mut impl FnMut(Message)) {
        let link = self.links.entry(peer).or_default();
        if gives && link.version.replace(self.version) != Some(self.version) {
            let cheats: Vec<_> = self.known.keys().copied().filter(|tag| link.shared.insert(*tag)).collect();
            if !cheats.is_empty() && agreed != Some(self.version) {
                send(Message::Offer { payments: Vec::new(), cheats });
            }
        }
        if takes && !link.is_asking {
            let offered = std::iter::from_fn(|| link.offered.pop_first());
            let page: Vec<_> = offered.filter(|tag| !self.known.contains_key(tag)).take(PAGE).collect();
            link.is_asking = !page.is_empty();
            if link.is_asking {
                send(Message::Want(Request::Cheats(page)));
            }
        }
    }

    pub fn version(&self) -> u64 {
        self.version
    }
}
