//! An enrolled key that signs whatever a test tells it to, and sends that to real processes over real links.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kestrel_lattice::{Address, Block, BlockId, Body, Proof, PublicKey, StoredProof};
use kestrel_light::{Hello, conflicts_digest};
use kestrel_link::{Event, Events, LinkId, Links};
use kestrel_node::{Action, Device, Message};
use kestrel_proof::{Base, Evidence, FullProver, State};
use kestrel_store::{Disk, File, MemoryDisk};
use kestrel_sync::gossip::{self, Answer};
use kestrel_sync::transfer::Sketch;
use kestrel_sync::{Peer, Run};
use kestrel_wallet::Keep;

use crate::cluster::{Cluster, Member, PATIENCE, Process};
use crate::wire::Wire;

/// The owner of one account of a [`Cluster`].
pub struct Cheat {
    /// Its last block in the history that all nodes start with. Its grant has been claimed by then.
    pub head: BlockId,
    member: Member,
    device: Device<MemoryDisk>,
}

/// A send at this minute. Sends that differ only in the minute are rivals with different hashes.
pub fn send(to: Address, cents: u64, minute: u32) -> Body {
    Body::send(to, cents.try_into().unwrap(), minute)
}

/// The minute that an honest wallet would put in a send now.
pub fn minute() -> u32 {
    (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 60) as u32
}

/// What a light wallet that knows of no cheats says first.
pub fn hello() -> Message {
    kestrel_light::Message::Hello(Hello { is_light: true, conflicts: conflicts_digest([]) }).into()
}

/// A request to witness a block, with this evidence.
pub fn keep(id: BlockId, evidence: Evidence) -> Message {
    kestrel_wallet::Message::Keep(Keep { id, evidence }).into()
}

impl Cheat {
    /// Takes over an account whose node is not running.
    pub fn new(cluster: &Cluster, account: usize) -> Self {
        Self::of(cluster, cluster.member(account))
    }

    /// Takes over the agency's account, which has no budget and no caps.
    pub fn agency(cluster: &Cluster) -> Self {
        Self::of(cluster, cluster.member_named("0"))
    }

    fn of(cluster: &Cluster, member: Member) -> Self {
        let mut disk = MemoryDisk::default();
        disk.open("blocks.log").unwrap().append(&cluster.log()).unwrap();
        let device = Device::open(disk, &member.network, member.identity.clone(), rand::random()).unwrap();
        let lattice = device.lattice();
        let account = lattice.account(&member.identity.address()).unwrap();
        let head = lattice.id(lattice.winner(account, lattice.height(account) - 1).unwrap());
        Self { head, member, device }
    }

    /// The id of its `open`.
    pub fn open(&self) -> BlockId {
        self.member.network.open_id(self.head.account)
    }

    /// The id of the block that says `body` after `prev`.
    pub fn id(&self, prev: &BlockId, body: &Body) -> BlockId {
        self.member.network.id(&Block::after(prev, body.clone()))
    }

    /// Signs blocks that follow `prev`, and returns them with the id of the last.
    pub fn sign(&self, prev: &BlockId, bodies: Vec<Body>) -> (BlockId, Run) {
        let last = bodies.iter().fold(*prev, |at, body| self.id(&at, body));
        let proof = Some(Proof::Signed(self.member.identity.key.sign_block(&last)));
        (last, Run { account: prev.account, seq: prev.seq + 1, prev: prev.hash, bodies, proof })
    }

    /// The same, with a signature at the end of each [`Run::PAGE`] and no other.
    pub fn sign_pages(&self, prev: &BlockId, bodies: Vec<Body>) -> (BlockId, Vec<Run>) {
        let (mut last, mut runs) = (*prev, Vec::new());
        for page in bodies.chunks(Run::PAGE as usize) {
            let run;
            (last, run) = self.sign(&last, page.to_vec());
            runs.push(run);
        }
        (last, runs)
    }

    /// Its `open` and some of its runs, with no word of where its money came from.
    pub fn bare(&self, runs: impl IntoIterator<Item = Run>) -> Evidence {
        let open = Base::Open(self.member.identity.enrolment.clone().unwrap().into());
        Evidence { roots: Vec::new(), bases: vec![open], runs: runs.into_iter().collect() }
    }

    /// Two rival blocks after `prev` whose hashes start with the same four bytes, the lower hash first. `body` is given
    /// a number to vary. It takes about 80,000 hashes.
    pub fn colliding(&self, prev: &BlockId, body: impl Fn(u32) -> Body) -> [(BlockId, Run); 2] {
        let mut seen = BTreeMap::new();
        let collides = |n| Some([seen.insert(*self.id(prev, &body(n)).hash.0.first_chunk::<4>()?, n)?, n]);
        let mut pair = (0..).find_map(collides).unwrap().map(|n| self.sign(prev, vec![body(n)]));
        pair.sort_by_key(|(id, _)| id.hash);
        pair
    }

    /// Gives a node runs of this account, each of at most [`Run::PAGE`] blocks, and waits for its receipt for each.
    /// The node must hold the block before each run. Whatever else it asks for is withheld.
    pub fn give(&self, node: &Process, runs: impl IntoIterator<Item = Run>) {
        on_link(&self.member, node, async |links, link, _, events| {
            for run in runs {
                let id = run.last_id(&self.member.network).unwrap();
                transmit(links, link, &keep(id, Evidence::of_run(run)));
                loop {
                    let event = events.recv().await.unwrap();
                    let Event::Message { bytes, .. } = event else { panic!("the node hung up:\n{}", node.log()) };
                    match Message::decode(&bytes) {
                        Some(Message::Owner(kestrel_wallet::Message::Receipt(receipt))) if receipt.id == id => break,
                        Some(Message::Gossip(gossip::Message::Want(wants))) => {
                            let withheld = wants.iter().map(|want| (want.name, Answer::Nothing)).collect();
                            transmit(links, link, &Message::Gossip(gossip::Message::Runs(withheld)));
                        }
                        _ => {}
                    }
                }
            }
        });
    }

    /// Sends a node any messages, and hangs up once `is_done`.
    pub fn say(&self, node: &Process, messages: &[Message], mut is_done: impl FnMut() -> bool) {
        on_link(&self.member, node, async |links, link, _, events| {
            messages.iter().for_each(|message| transmit(links, link, message));
            while !is_done() {
                while events.try_recv().is_ok() {}
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }

    /// Links to a node as a light wallet.
    pub fn wire(&self, node: &Process) -> Wire {
        Wire::as_light_wallet(&self.member, node)
    }

    /// Sends a node one message, and waits until it has read as many bytes of that kind.
    pub fn tell(&self, node: &Process, message: &Message) {
        let heard = || node.status()["heard_bytes"][message.purpose()].as_u64().unwrap_or(0);
        let due = heard() + message.encode().len() as u64;
        self.say(node, std::slice::from_ref(message), || heard() >= due);
    }

    /// Puts a run of any length into its own device, for [`Cheat::synchronise`].
    pub fn hold(&mut self, run: &Run) {
        let Some(Proof::Signed(signed)) = run.proof else { panic!("the run is not signed") };
        let (mut prev, proof) =
            (BlockId { account: run.account, seq: run.seq - 1, hash: run.prev }, StoredProof::Signed(signed));
        self.device.admit(|lattice| {
            for (count, body) in (1..).zip(&run.bodies) {
                let block = Block::after(&prev, body.clone());
                prev = lattice.network().id(&block);
                lattice.insert(&prev, &block, (count == run.bodies.len()).then_some(&proof));
            }
        });
    }

    /// The proof of funds of a send that it has put there, as of its last checkpoint if it has that root.
    pub fn prove(&self, send: &BlockId) -> Evidence {
        let (lattice, mut state) = (self.device.lattice(), State::new(self.device.lattice()));
        state.update(lattice, 1 << 20);
        let tree = self.device.state_root().filter(|root| root.number == state.number()).map(|root| (&state, root));
        kestrel_proof::prove(&FullProver::new(lattice, tree), send, usize::MAX).unwrap()
    }

    /// The send that gave it its grant.
    pub fn grant(&self) -> BlockId {
        let lattice = self.device.lattice();
        lattice.block(lattice.find(&self.head).unwrap()).source_id().unwrap()
    }

    /// The sketch of a bundle of all that it has put there.
    pub fn sketch(&self) -> Sketch {
        let lattice = self.device.lattice();
        let first = lattice
            .refs(0..lattice.len())
            .find(|at| lattice.id(*at).account == self.head.account && lattice.id(*at).seq > self.head.seq);
        Sketch::of(lattice, &Vec::from_iter(lattice.refs(first.unwrap().0..lattice.len())), None)
    }

    /// Runs its own device on a link to a node until `is_done`, and sends what `tamper` makes of each message.
    pub fn synchronise(
        &mut self,
        node: &Process,
        tamper: fn(Message) -> Option<Message>,
        is_done: impl FnMut() -> bool,
    ) {
        self.converse(node, |messages| messages.into_iter().filter_map(tamper).collect(), is_done);
    }

    /// The same, but `tamper` is called a hundred times a second with all that is due, and can add to it.
    pub fn converse(
        &mut self,
        node: &Process,
        mut tamper: impl FnMut(Vec<Message>) -> Vec<Message>,
        mut is_done: impl FnMut() -> bool,
    ) {
        let (device, began) = (&mut self.device, Instant::now());
        on_link(&self.member, node, async |links, link, key, events| {
            // The highest numbers stand for circuits.
            let peer = Peer(rand::random::<u32>().into());
            device.link_up(peer, key);
            while !is_done() {
                while let Ok(Event::Message { bytes, .. }) = events.try_recv() {
                    device.receive(peer, &bytes, began.elapsed());
                }
                let actions = device.flush(began.elapsed()).unwrap().into_iter();
                let due = actions.filter_map(|it| if let Action::Send(_, message) = it { Some(message) } else { None });
                tamper(due.collect()).iter().for_each(|message| transmit(links, link, message));
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            device.link_down(peer);
        });
    }
}

/// Dials a node, does `work` on the link, and hangs up.
fn on_link(member: &Member, node: &Process, work: impl AsyncFnOnce(&Links, LinkId, PublicKey, &mut Events<PublicKey>)) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (links, mut events) = Links::start(([127, 0, 0, 1], 0).into(), member.clone()).unwrap();
        links.dial(node.address.clone());
        let linked = async {
            let Some(Event::Up { link, peer, .. }) = events.recv().await else { panic!("the link never came up") };
            work(&links, link, peer, &mut events).await;
        };
        tokio::time::timeout(PATIENCE, linked).await.expect("the node never did what the cheat waited for");
        links.shutdown().await;
    });
}

fn transmit(links: &Links, link: LinkId, message: &Message) {
    links.send(link, kestrel_node::lane(message), message.encode());
}
