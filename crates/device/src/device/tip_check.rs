//! A ledger that has just started shows its checkpoints to nobody before it has compared them with its gateways'.
//!
//! Its whole folder may be from before a restore, with checkpoints that no living node has, and whose numbers have been
//! signed again since. To show one would raise the alarm of an equivocation, and nothing more would become final. So each
//! new link or circuit is *unchecked* at first: the ledger keeps what it hears there, and only asks for checkpoints.
//!
//! It does say on a link that the ledger is there. An owner who has just started must wait for it, and not take it to be out of reach.
//!
//! | The other end has | The ledger |
//! |---|---|
//! | the ledger's last checkpoint | opens every link, since that checkpoint is public |
//! | only earlier ones, or none | opens this link once every gateway in reach has had time to link |
//! | a rival of one, whether or not it counts there | stops, and records that, so that it stops at every later start too |

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Chain, Checkpoint, Hash, Lattice, PublicKey};
use kestrel_light::Distances;
use kestrel_store::{Disk, Stored, ValueFile};
use kestrel_sync::{Peer, Timer, gossip};

use crate::GatewayAnswer;
use crate::{Device, GatewayMessage, Message, SettlementState};

/// The file in which a ledger records the rival that has stopped it.
const RIVAL_FILE: &str = "rival-checkpoint.log";
/// An unchecked link that brings more bytes than this is closed.
const MOST_KEPT_BYTES: usize = 1 << 20;

/// The ledger's address, and the number and hash of a checkpoint.
type Rival = (Address, u64, Hash);

#[derive(Default)]
pub(crate) struct TipCheck {
    stage: Stage,
    links: BTreeMap<Peer, UncheckedLink>,
}

#[derive(Default, Clone, Copy)]
enum Stage {
    #[default]
    BeforeFirstLink,
    /// No gateway has shown that it holds checkpoint number `tip`, which was the last when the first link came up.
    Comparing {
        tip: u64,
        since: Duration,
    },
    Over,
}

struct UncheckedLink {
    key: PublicKey,
    answer: Answer,
    has_had_unanchored: bool,
    /// Each message, with the world's name for the link.
    kept: Vec<(Peer, Vec<u8>)>,
    kept_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Silent,
    /// It has been asked for the checkpoint with this number, or else the last before it that it holds.
    Asked(u64),
    NoRival,
}

impl TipCheck {
    pub fn links(&self) -> impl Iterator<Item = (Peer, &PublicKey)> {
        self.links.iter().map(|(peer, link)| (*peer, &link.key))
    }

    /// The unchecked links whose other ends act as nodes. The far end of a circuit is no gateway.
    pub fn gateways(&self) -> impl Iterator<Item = Address> {
        let nodes = self.links.iter().filter(|(peer, link)| !peer.is_circuit() && link.answer != Answer::Silent);
        nodes.map(|(_, link)| link.key.address())
    }

    pub fn is_unchecked(&self, peer: Peer) -> bool {
        self.links.contains_key(&peer)
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }
}

impl<D: Disk> Device<D> {
    /// Takes a new link as unchecked, and says whether it has.
    pub(crate) fn begin_tip_check(&mut self, peer: Peer, key: PublicKey) -> bool {
        if !self.has_tip_to_check() {
            self.tip_check.stage = Stage::Over;
        }
        if let Stage::BeforeFirstLink = self.tip_check.stage {
            let (tip, since) = (self.lattice().last_checkpoint().0, self.cx.clock.now());
            self.tip_check.stage = Stage::Comparing { tip, since };
            self.stop_at_recorded_rival();
        }
        if let Stage::Over = self.tip_check.stage {
            return false;
        }
        let link =
            UncheckedLink { key, answer: Answer::Silent, has_had_unanchored: false, kept: Vec::new(), kept_bytes: 0 };
        self.tip_check.links.insert(peer, link);
        if !peer.is_circuit() {
            self.cx.send(peer, kestrel_light::Message::Distances(Distances::AT_LEDGER));
        }
        true
    }

    /// A ledger that signs has heard all its gateways, or has been overruled.
    pub(crate) fn has_tip_to_check(&self) -> bool {
        let Some(report) = self.settlement() else { return false };
        report.state != SettlementState::Signing
            && self.lattice().last_checkpoint().0 > 0
            && self.equivocation().is_none()
    }

    pub(crate) fn hear_unchecked(&mut self, link: Peer, bytes: &[u8]) {
        self.cx.has_news = true;
        let peer = self.restarts.peer_of(link);
        let UncheckedLink { key, mut answer, .. } = self.tip_check.links[&peer];
        let mut is_kept = true;
        match (Message::decode(bytes), self.tip_check.stage) {
            (Some(message), _) if peer.is_circuit() && !message.is_between_full_nodes() => return,
            (Some(Message::Restart { epoch, lane }), _) => return self.hear_restart(link, key, epoch, lane),
            (Some(message), _) if self.restarts.is_stale(link, message.lane()) => return,
            (Some(Message::Light(kestrel_light::Message::Hello(hello))), _) if hello.is_light => {
                answer = Answer::NoRival;
            }
            (Some(Message::Gateway(GatewayMessage::WantUnanchored)), _) if !self.tip_check.links[&peer].has_had_unanchored => {
                self.tip_check.links.entry(peer).and_modify(|link| link.has_had_unanchored = true);
                self.node.hear_want_unanchored(&mut self.cx, peer);
            }
            // It shows that the ledger has lost checkpoints, and this link may not last.
            (Some(Message::Light(kestrel_light::Message::Root(root))), Stage::Comparing { tip, .. })
                if root.number > tip =>
            {
                self.node.role.hear_root(peer, root);
            }
            (Some(Message::Gossip(gossip::Message::Tip { number, hash })), Stage::Comparing { tip, .. })
                // It may have had that checkpoint from another process of the ledger since it answered.
                if answer == Answer::Silent || number >= tip && is_own(self.lattice(), number, hash) =>
            {
                answer = self.compare_tip(peer, tip, number, hash);
            }
            (Some(Message::Gossip(gossip::Message::Checkpoints(checkpoints))), Stage::Comparing { tip, .. }) => {
                self.compare_checkpoints(tip, &checkpoints);
                // Every link begins with the checkpoint that names the ledger's key, and that is no answer.
                if let Answer::Asked(number) = answer
                    && checkpoints.last().is_none_or(|last| last.handover.is_none() || last.number >= number)
                {
                    // It may be large, and the gossip fetches whatever of it is new.
                    (answer, is_kept) = (Answer::NoRival, false);
                }
            }
            _ => {}
        }
        let unchecked = self.tip_check.links.get_mut(&peer).expect("only an unchecked link is heard here");
        unchecked.answer = answer;
        if is_kept {
            unchecked.kept_bytes += bytes.len() + size_of::<(Peer, Vec<u8>)>();
            unchecked.kept.push((link, bytes.to_vec()));
        }
        if unchecked.kept_bytes > MOST_KEPT_BYTES {
            self.hang_up(peer);
        }
    }

    /// Opens the links that have passed.
    pub(crate) fn poll_tip_check(&mut self) {
        if self.tip_check.links.is_empty() || self.cx.failure.is_some() {
            return;
        }
        if !self.has_tip_to_check() {
            self.tip_check.stage = Stage::Over;
        }
        let passed = match self.tip_check.stage {
            Stage::Comparing { since, .. } if !self.cx.clock.expired(Timer::TipCheck, since) => return,
            Stage::Comparing { .. } => {
                self.tip_check.links.extract_if(.., |_, link| link.answer == Answer::NoRival).collect()
            }
            Stage::BeforeFirstLink | Stage::Over => std::mem::take(&mut self.tip_check.links),
        };
        for (peer, unchecked) in passed {
            self.add_neighbour(peer, unchecked.key);
            self.cx.transport.floor.note_announced(peer, Distances::AT_LEDGER);
            for (link, bytes) in unchecked.kept {
                self.receive(link, &bytes, self.cx.clock.now());
            }
        }
    }

    /// Takes a gateway's word for its last checkpoint. Only the checkpoint itself proves that it is a rival.
    fn compare_tip(&mut self, peer: Peer, tip: u64, number: u64, hash: [u8; 4]) -> Answer {
        let is_ours = is_own(self.lattice(), number, hash);
        if is_ours && number >= tip {
            self.tip_check.stage = Stage::Over;
            return Answer::NoRival;
        }
        // One that is behind may hold a rival that it does not count yet, or the checkpoint after one.
        let from = if is_ours || number == 0 { tip + 1 } else { number.min(tip) };
        self.cx.send(peer, gossip::Message::WantCheckpoints { from, most_heads: gossip::MOST_HEADS as u32 });
        Answer::Asked(from)
    }

    fn compare_checkpoints(&mut self, tip: u64, checkpoints: &[Checkpoint]) {
        if checkpoints.iter().any(|checkpoint| self.node.role.follow_key_rotation(&mut self.cx, checkpoint)) {
            self.tip_check.stage = Stage::Over;
            return;
        }
        let (lattice, network) = (self.lattice(), self.network());
        // A gateway that has yet to hear of a new ledger key has the old key's checkpoints, and those prove nothing.
        let is_sound = |it: &Checkpoint| it.is_well_formed() && !it.is_forged(network);
        if !checkpoints.iter().all(is_sound) || Chain::uncovered(network, checkpoints).is_some() {
            return;
        }
        let named = checkpoints.iter().flat_map(|it| [(it.number - 1, it.prev), (it.number, it.hash(network))]);
        let theirs = Vec::from_iter(named.filter(|(number, _)| !network.is_before_handover(*number)));
        if let Some(&(number, hash)) = theirs.iter().find(|(number, hash)| is_rival(lattice, *number, hash)) {
            self.record_rival((network.ledger().address(), number, hash));
            self.stop_at_rival(number);
        } else if theirs.iter().any(|(number, _)| *number == tip) {
            self.tip_check.stage = Stage::Over;
        }
    }

    /// The gateway that has the rival may be out of reach at the next start.
    fn record_rival(&mut self, rival: Rival) {
        let written = ValueFile::named(RIVAL_FILE).write(&mut self.cx.disk, &rival);
        if !self.cx.note_written(written) {
            tracing::error!("cannot record the rival checkpoint, so do not start this ledger again");
        }
    }

    fn stop_at_recorded_rival(&mut self) {
        match ValueFile::<Rival>::named(RIVAL_FILE).read(&mut self.cx.disk) {
            Stored::Absent => {}
            Stored::Value((ledger, number, hash)) => {
                if ledger == self.network().ledger().address() && is_rival(self.lattice(), number, &hash) {
                    self.stop_at_rival(number);
                }
            }
            Stored::Damaged(_) => {
                let advice = format!(
                    "{RIVAL_FILE} is damaged. It said that a gateway holds another checkpoint than this ledger, so this \
                     folder may be from before a restore. Start the current one, or restore its backup. If the agency \
                     has named a new ledger key since, delete that file"
                );
                self.cx.failure.get_or_insert(io::Error::other(advice));
            }
        }
    }

    fn stop_at_rival(&mut self, number: u64) {
        let advice = format!(
            "a gateway holds another checkpoint {number} than this ledger, so this folder or database is from before a \
             restore. Move it aside, and start the current one or restore its backup. If this is the current one, \
             the agency must name a new ledger key"
        );
        self.cx.failure.get_or_insert(io::Error::other(advice));
    }

    /// On a ledger, the gateways that are linked, each with its answer if it has given one since the ledger began to listen.
    ///
    /// Any neighbour that acts as a node is one. The far end of a circuit is not: it has no uplink of its own, and may
    /// never reach the ledger again. The light wallet at the near end answers for it. A gateway that has left still counts
    /// until a [report](Device::set_settlement) lists it.
    pub fn linked_gateways(&self) -> impl Iterator<Item = (Address, Option<GatewayAnswer>)> {
        let me = self.cx.identity.address();
        let linked = self.cx.neighbours.keys().filter_map(|peer| self.node.gateway_at(&self.cx, *peer));
        let unchecked = self.tip_check.gateways().filter(move |gateway| *gateway != me).map(|gateway| (gateway, None));
        let departed = self.node.full().and_then(|full| full.departed_gateways());
        linked.chain(unchecked).chain(departed.into_iter().flat_map(|departed| departed.0.clone()))
    }
}

fn own_hash(lattice: &Lattice<impl BlockStore>, number: u64) -> Option<Hash> {
    Some(lattice.checkpoints_numbered(number).next()?.hash(lattice.network()))
}

fn is_own(lattice: &Lattice<impl BlockStore>, number: u64, prefix: [u8; 4]) -> bool {
    own_hash(lattice, number).is_some_and(|ours| ours.0.starts_with(&prefix))
}

fn is_rival(lattice: &Lattice<impl BlockStore>, number: u64, hash: &Hash) -> bool {
    own_hash(lattice, number).is_some_and(|ours| ours != *hash)
}
