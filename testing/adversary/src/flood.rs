//! A cheat with one enrolled key, who sends as fast as its links will carry.
//!
//! It runs a real device, which learns the cluster's blocks and takes part in sessions, and sends its flood beside that.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use kestrel_lattice::fixture::send;
use kestrel_lattice::{
    Address, Aggregate, Block, BlockId, BlsSignature, Body, Domain, Hash, Proof, Signed, StoredProof,
};
use kestrel_link::{Event, LinkId, Links};
use kestrel_node::{Action, Device, Message};
use kestrel_proof::{Base, Evidence};
use kestrel_store::{Disk, File, MemoryDisk};
use kestrel_sync::gossip::{self, Answer, Form, Name, Want};
use kestrel_sync::{Peer, Run};
use kestrel_wallet::{HeadReply, Identity};

use crate::cheat::keep;
use crate::cluster::Member;

/// What the cheat sends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flood {
    /// Nothing, for comparison.
    Nothing,
    /// Payments of one cent to one honest phone, as witness requests.
    Dust,
    /// Rivals of one block, as live news.
    Forks,
    /// Claims of sends that do not exist, as witness requests.
    Orphans,
    /// Blocks under false signatures.
    Forgeries,
    /// Blocks with no proof, which are dropped and do not end the link.
    Unproved,
    /// The largest aggregates, false, as evidence of what a wallet has signed.
    Aggregates,
    /// The largest aggregates, true, on payments of its own.
    TrueAggregates,
    /// Questions with long answers, and news that is dear to look up.
    Requests,
    /// Dozens of links at once, each dropped as soon as it is up.
    Reconnects,
    /// Messages of the largest size, which take far more memory once read.
    Bloat,
    /// Rivals of one block, by sessions and bundles.
    BundledForks,
    /// Claims of sends that do not exist, by sessions and bundles.
    BundledOrphans,
    /// Payments of one cent, a million at a time, by sessions and bundles.
    BundledDust,
    /// [`Flood::Dust`] of an accomplice's, as live news.
    RelayedDust,
    /// [`Flood::Orphans`] of an accomplice's, as live news.
    RelayedOrphans,
}

impl Flood {
    /// Those that take two keys. Nothing holds them back.
    pub const RELAYED: [Self; 2] = [Self::RelayedDust, Self::RelayedOrphans];
    /// All that one key can do.
    pub const ALL: [Self; 13] = {
        use Flood::*;
        [
            Forks,
            Forgeries,
            Unproved,
            Aggregates,
            TrueAggregates,
            Requests,
            Reconnects,
            Bloat,
            BundledForks,
            BundledDust,
            BundledOrphans,
            Orphans,
            Dust,
        ]
    };
}

/// The cheat's own lattice takes no more blocks than this, to spare the machine that runs the test.
const MOST_BLOCKS: u32 = 2 << 20;

/// The name of no block.
const NOBODY: Name = Name::Short { account: [0; 8], seq: 0, salt: 0, check: [0; 3] };

struct Cheat {
    device: Device<MemoryDisk>,
    flood: Flood,
    /// Whose blocks it floods with.
    signer: Identity,
    payee: Address,
    /// Its last block, once it has learned of it.
    head: Option<BlockId>,
    serial: u32,
    stockpile_at: Duration,
    /// A new link is the quickest way to a session.
    relinks: bool,
}

/// Floods the nodes at `victims` until `stop` is set. Returns how many messages, blocks or links it came up with.
pub fn run(
    [member, accomplice]: [Member; 2],
    log: &[u8],
    flood: Flood,
    victims: &[String],
    payee: Address,
    stop: &AtomicBool,
) -> u32 {
    let mut disk = MemoryDisk::default();
    if flood == Flood::TrueAggregates {
        // A bundle would bring it aggregates, and it needs the shares.
        disk.open("blocks.log").unwrap().append(log).unwrap();
    }
    let device = Device::open(disk, &member.network, member.identity.clone(), rand::random()).unwrap();
    let signer = if Flood::RELAYED.contains(&flood) { accomplice.identity } else { member.identity.clone() };
    let mut cheat =
        Cheat { device, flood, signer, payee, head: None, serial: 0, stockpile_at: Duration::ZERO, relinks: false };
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (links, mut events) = Links::start(([127, 0, 0, 1], 0).into(), member).unwrap();
        let dials = if flood == Flood::Reconnects { 40 } else { 1 };
        victims.iter().cycle().take(dials * victims.len()).for_each(|victim| _ = links.dial(victim.clone()));
        let (began, mut up) = (Instant::now(), BTreeSet::new());
        while !stop.load(Ordering::Relaxed) {
            while let Ok(event) = events.try_recv() {
                match event {
                    Event::Up { link, .. } if flood == Flood::Reconnects => {
                        cheat.serial += 1;
                        links.close(link);
                    }
                    Event::Up { link, peer, .. } => {
                        cheat.device.link_up(Peer(link.0), peer);
                        up.insert(link);
                    }
                    // It has no use for the answers to its flood.
                    Event::Message { .. } if flood == Flood::Requests && cheat.head.is_some() => {}
                    Event::Message { link, bytes } => cheat.device.receive(Peer(link.0), &bytes, began.elapsed()),
                    Event::Incompatible { .. } => unreachable!("every node is of this build"),
                    Event::Down { link } => {
                        cheat.device.link_down(Peer(link.0));
                        up.remove(&link);
                    }
                }
            }
            for action in cheat.device.flush(began.elapsed()).unwrap() {
                if let Action::Send(peer, message) = action {
                    links.send(LinkId(peer.0), kestrel_node::lane(&message), message.encode());
                }
            }
            let has_room =
                |link: &LinkId| links.stats(*link).is_some_and(|stats| stats.queued.iter().sum::<usize>() < 1 << 18);
            if !up.is_empty() && up.iter().all(has_room) {
                for message in cheat.next(began.elapsed()) {
                    up.iter().for_each(|link| links.send(*link, kestrel_node::lane(&message), message.encode()));
                }
            }
            if std::mem::take(&mut cheat.relinks) {
                up.iter().for_each(|link| links.close(*link));
                // Ever longer, so that however slow the machine is, a bundle gets across in the end.
                cheat.stockpile_at = 2 * began.elapsed() + Duration::from_secs(2);
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        links.shutdown().await;
    });
    cheat.serial
}

impl Cheat {
    fn next(&mut self, now: Duration) -> Vec<Message> {
        let lattice = self.device.lattice();
        if self.head.is_none() && lattice.store().is_caught_up() {
            let account = lattice.account(&self.signer.address()).unwrap();
            self.head = lattice.winners(account).last().map(|head| lattice.id(head));
        }
        let Some(head) = self.head else { return Vec::new() };
        match self.flood {
            Flood::Nothing | Flood::Reconnects => Vec::new(),
            Flood::Dust | Flood::Orphans => {
                let runs = [1, 1, 1, 1, 200].map(|length| self.run(length));
                runs.map(|run| self.keep(run, Vec::new())).into()
            }
            Flood::Forks | Flood::RelayedDust | Flood::RelayedOrphans => {
                let length = if self.flood == Flood::Forks { 1 } else { 64 };
                let news = NOBODY;
                let runs = (0..64).map(|_| (news, Answer::Full(self.run(length)))).collect();
                vec![Message::Gossip(gossip::Message::Runs(runs))]
            }
            Flood::Forgeries => {
                let run = Run { proof: Some(Proof::Signed(Signed::default())), ..self.run(Run::PAGE as usize) };
                vec![self.keep(run, Vec::new())]
            }
            Flood::Unproved => {
                let run = Run { proof: None, ..self.run(Run::PAGE as usize) };
                vec![self.keep(run, Vec::new())]
            }
            Flood::Aggregates => vec![self.aggregate(head)],
            Flood::TrueAggregates => vec![self.true_aggregate()],
            Flood::Requests => self.requests(),
            Flood::Bloat => {
                let run =
                    Run { bodies: vec![kestrel_lattice::fixture::mint(1); 4096], seq: u32::MAX / 2, ..self.run(1) };
                let runs = vec![(NOBODY, Answer::Full(run)); 128];
                let each = postcard::to_stdvec(&(NOBODY, 0u8)).unwrap().len();
                let news = vec![NOBODY; (kestrel_link::MAX_MESSAGE - 16) / each];
                [gossip::Message::Runs(runs), have(news)].map(Message::Gossip).into()
            }
            Flood::BundledForks => self.stockpile(now, 500, 1),
            Flood::BundledOrphans => self.stockpile(now, 40_000, 1000),
            Flood::BundledDust => self.stockpile(now, 120_000, 1000),
        }
    }

    fn blocks(&mut self, length: usize) -> (Vec<(BlockId, Block)>, Signed) {
        let (mut head, mut blocks) = (self.head.unwrap(), Vec::new());
        for _ in 0..length {
            self.serial += 1;
            let body = match (self.flood, send(self.payee, 1)) {
                (Flood::Orphans | Flood::BundledOrphans | Flood::RelayedOrphans, _) => {
                    Body::Receive { source: BlockId { hash: Hash::MAX, ..head } }
                }
                (Flood::Forks | Flood::BundledForks, _) => send(self.payee, self.serial.into()),
                (_, dust) => dust,
            };
            let block = Block::after(&head, body);
            head = self.device.lattice().network().id(&block);
            blocks.push((head, block));
        }
        if !matches!(self.flood, Flood::Forks | Flood::BundledForks | Flood::Forgeries | Flood::Unproved) {
            self.head = Some(head);
        }
        (blocks, Signed { signature: self.signer.key.sign(Domain::Block, &head.hash), bls: None })
    }

    fn run(&mut self, length: usize) -> Run {
        let (blocks, signed) = self.blocks(length);
        let Block { account, seq, prev, .. } = blocks[0].1;
        let bodies = blocks.into_iter().map(|(_, block)| block.body).collect();
        Run { account, seq, prev, bodies, proof: Some(Proof::Signed(signed)) }
    }

    fn keep(&self, run: Run, bases: Vec<Base>) -> Message {
        keep(run.last_id(self.device.network()).unwrap(), Evidence { bases, ..Evidence::of_run(run) })
    }

    /// The `open` blocks of the accounts under an aggregate, without which a reader does not check it.
    fn opens(&self, heads: &[BlockId]) -> Vec<Base> {
        let lattice = self.device.lattice();
        let enrolment = |id: &BlockId| lattice.enrolment(lattice.account(&id.account).unwrap()).unwrap();
        heads.iter().map(|id| Base::Open(enrolment(id).clone().into())).collect()
    }

    /// Adds to its own lattice now and then, and leaves the rest to its device. The first stockpile is within its budget.
    fn stockpile(&mut self, now: Duration, blocks: u32, run: usize) -> Vec<Message> {
        if now < self.stockpile_at || self.serial > MOST_BLOCKS {
            return Vec::new();
        }
        let due = self.serial + if self.serial == 0 { blocks } else { 8 * blocks };
        while self.serial < due {
            let (blocks, signed) = self.blocks(run);
            self.device.admit(|lattice| {
                for (count, (id, block)) in (1..).zip(&blocks) {
                    lattice.insert(id, block, (count == run).then_some(&StoredProof::Signed(signed)));
                }
            });
        }
        self.relinks = true;
        Vec::new()
    }

    /// "You once signed this", under an aggregate of 128 real accounts. Only 128 pairings show that it is false.
    fn aggregate(&mut self, head: BlockId) -> Message {
        self.serial += 1;
        let (lattice, body) = (self.device.lattice(), send(self.payee, 1));
        let victim = self.device.peers().nth(self.serial as usize % self.device.peers().len()).unwrap().address();
        let claimed = lattice.network().id(&Block::after(&BlockId { account: victim, ..head }, body.clone()));
        let others =
            lattice.accounts_in(0..=u64::MAX).map(|(_, account)| BlockId { account: lattice.address(account), ..head });
        let mut heads: Vec<_> =
            others.filter(|id| id.account != victim).take(Aggregate::MOST_HEADS - 1).chain([claimed]).collect();
        heads.sort();
        let bases = self.opens(&heads);
        let proof = Some(Proof::Aggregated(Aggregate {
            heads,
            sum: self.device.identity().key.sign_block(&head).bls.unwrap(),
        }));
        let run = Run { account: victim, seq: claimed.seq, prev: head.hash, bodies: vec![body], proof };
        let evidence = Evidence { bases, ..Evidence::of_run(run) };
        let reply = HeadReply { is_caught_up: true, head: None, evidence, checkpoints: Vec::new() };
        kestrel_wallet::Message::HeadReply(reply).into()
    }

    /// Other people's shares are public, so anybody can aggregate a block of its own together with 127 of theirs.
    fn true_aggregate(&mut self) -> Message {
        let run = self.run(1);
        let (lattice, own) = (self.device.lattice(), self.head.unwrap());
        let shared = |(_, account)| {
            let head = lattice.winners(account).last()?;
            Some((lattice.id(head), lattice.signed(head)?.bls?)).filter(|(id, _)| id.account != own.account)
        };
        let mut shares: Vec<_> =
            lattice.accounts_in(0..=u64::MAX).filter_map(shared).take(Aggregate::MOST_HEADS - 1).collect();
        shares.push((own, self.signer.key.sign_block(&own).bls.unwrap()));
        shares.sort_by_key(|(id, _)| *id);
        let (heads, shares): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
        assert_eq!(shares.len(), Aggregate::MOST_HEADS, "it must know that many shares");
        let bases = self.opens(&heads);
        let proof = Some(Proof::Aggregated(Aggregate { heads, sum: BlsSignature::sum(shares).unwrap() }));
        self.keep(Run { proof, ..run }, bases)
    }

    fn requests(&mut self) -> Vec<Message> {
        self.serial += 5;
        let lattice = self.device.lattice();
        let agency = lattice.winners(lattice.account(&lattice.network().agency().address()).unwrap());
        let longest = Want { name: Name::Whole(lattice.id(agency.last().unwrap())), from: 0, form: Form::Full };
        let rumours = (0..8192).map(|seq| Name::Short {
            account: self.payee.prefix().to_be_bytes(),
            seq,
            salt: 0,
            check: rand::random(),
        });
        vec![
            Message::Gossip(gossip::Message::Want(vec![longest; 16])),
            Message::Gossip(have(rumours.collect())),
            Message::Gossip(gossip::Message::Tip { number: u64::MAX, hash: [0; 4] }),
            kestrel_wallet::Message::HeadRequest(0).into(),
            Message::Gossip(gossip::Message::WantCheckpoints { from: 1, most_heads: u32::MAX }),
        ]
    }
}

/// News that claims to be from next door, so that it is never deferred.
fn have(items: Vec<Name>) -> gossip::Message {
    gossip::Message::Have(items.into_iter().map(|item| (item, 0)).collect())
}
