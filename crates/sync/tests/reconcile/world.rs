//! Random forests of blocks, devices that hold parts of them, and the naive answer.

use std::collections::{BTreeSet, VecDeque};

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Hash, Lattice, MemoryStore, Ref};
use kestrel_sync::reconcile::{Asker, Error, Message, Outcome, Reconciliation};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub type Device = Lattice<MemoryStore>;

/// Every block that anyone signed, each after its prev.
pub struct World {
    pub rng: StdRng,
    pub blocks: Vec<(BlockId, Block)>,
    /// Each account's blocks, as indices.
    pub accounts: Vec<Vec<usize>>,
    fixture: Fixture,
    open: Body,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let fixture = Fixture::new(1);
        let open = fixture.open(0).body;
        Self { rng: StdRng::seed_from_u64(seed), blocks: Vec::new(), accounts: Vec::new(), fixture, open }
    }

    /// A lattice checks no voucher, so an address can be anything: a twin has the last one's prefix.
    pub fn enrol(&mut self, twin: bool) {
        let mut account = Address(self.rng.random());
        if twin && let Some(last) = self.accounts.last() {
            account.0[..8].copy_from_slice(&self.blocks[last[0]].0.account.0[..8]);
        }
        self.enrol_as(account);
    }

    pub fn enrol_as(&mut self, account: Address) {
        self.accounts.push(Vec::new());
        self.push(self.accounts.len() - 1, Block { account, seq: 0, prev: Hash::default(), body: self.open.clone() });
    }

    /// Follows an account's latest block, or with `fork` any of its blocks. Some payees and sources exist nowhere.
    pub fn sign(&mut self, account: usize, fork: bool) {
        let own = &self.accounts[account];
        let prev = self.blocks[own[if fork { self.rng.random_range(0..own.len()) } else { own.len() - 1 }]].0;
        let other = self.blocks[self.rng.random_range(0..self.blocks.len())].0;
        let body = match self.rng.random_range(0..40) {
            0 => send(Address(self.rng.random()), 1),
            1 => Body::Receive { source: BlockId { hash: Hash(self.rng.random()), ..other } },
            2..10 => Body::Receive { source: other },
            _ => send(other.account, self.rng.random_range(1..1 << 40)),
        };
        self.push(account, Block::after(&prev, body));
    }

    /// Signs `count` blocks among some accounts, and returns their indices.
    pub fn trade(&mut self, accounts: std::ops::Range<usize>, count: usize, forks: f64) -> Vec<usize> {
        let start = self.blocks.len();
        for _ in 0..count {
            let (account, fork) = (self.rng.random_range(accounts.clone()), self.rng.random_bool(forks));
            self.sign(account, fork);
        }
        (start..self.blocks.len()).collect()
    }

    pub fn device(&self, offered: impl IntoIterator<Item = usize>) -> Device {
        let mut device = Lattice::new(self.fixture.network.clone(), MemoryStore::default());
        self.offer(&mut device, offered);
        device
    }

    /// As a node does, it takes only the blocks whose prev it holds.
    pub fn offer(&self, device: &mut Device, offered: impl IntoIterator<Item = usize>) {
        for (id, block) in offered.into_iter().map(|index| &self.blocks[index]) {
            if block.prev_id().is_none_or(|prev| device.find(&prev).is_some()) {
                device.insert(id, block, None);
            }
        }
        device.update();
    }

    fn push(&mut self, account: usize, block: Block) {
        self.accounts[account].push(self.blocks.len());
        self.blocks.push((self.fixture.network.id(&block), block));
    }
}

/// A reconciliation between a leader, end 0, and a follower, with the messages on their way to each.
pub struct Wire {
    pub sides: [Reconciliation; 2],
    pub queues: [VecDeque<Message>; 2],
    pub bytes: [usize; 2],
    pub messages: usize,
}

impl Wire {
    pub fn new(ends: &[Device; 2], key: [u8; 16], cut: Option<u32>) -> Self {
        let (leader, first) = cut.map_or_else(
            || Reconciliation::lead(&ends[0], ends[0].len(), key, Asker::Both),
            |cut| Reconciliation::lead_at(&ends[0], key, cut),
        );
        Self::begun(ends, leader, first)
    }

    pub fn asked_by(ends: &[Device; 2], key: [u8; 16], asker: Asker) -> Self {
        let (leader, first) = Reconciliation::lead(&ends[0], ends[0].len(), key, asker);
        Self::begun(ends, leader, first)
    }

    fn begun(ends: &[Device; 2], leader: Reconciliation, first: Vec<Message>) -> Self {
        let sides = [leader, Reconciliation::follow(ends[1].len())];
        Self { sides, queues: [VecDeque::new(), first.into()], bytes: [0; 2], messages: 0 }
    }

    /// An end that has a message waiting.
    pub fn ready(&self, rng: &mut StdRng) -> Option<usize> {
        let first = rng.random_range(0..2);
        [first, 1 - first].into_iter().find(|end| !self.queues[*end].is_empty())
    }

    pub fn deliver(&mut self, ends: &[Device; 2], to: usize) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(&self.queues[to].pop_front().expect("ready")).expect("written");
        assert!(bytes.len() <= 16_384);
        self.bytes[1 - to] += bytes.len();
        self.messages += 1;
        let replies = self.sides[to].receive(&ends[to], postcard::from_bytes(&bytes).expect("read"))?;
        self.queues[1 - to].extend(replies);
        Ok(())
    }
}

/// Compares an end's outcome with a plain difference of the sets that were held below `marks`.
pub fn check(ends: &[Device; 2], marks: [u32; 2], end: usize, outcome: &Outcome) {
    let held = |end: usize| (0..marks[end]).map(|at| ends[end].id(Ref(at))).collect::<BTreeSet<_>>();
    let places = |ids: &BTreeSet<BlockId>| ids.iter().map(|id| (id.account, id.seq)).collect::<BTreeSet<_>>();
    let (device, ours, theirs) = (&ends[end], held(end), held(1 - end));
    let (our_places, their_places) = (places(&ours), places(&theirs));
    let missing = &outcome.missing;

    let lacked: Vec<Ref> = (0..marks[end]).map(Ref).filter(|at| !theirs.contains(&device.id(*at))).collect();
    assert_eq!((missing.mark, &missing.blocks), (marks[end], &lacked));
    assert!(missing.deferred.is_empty());
    assert_eq!(outcome.wanted as usize, theirs.difference(&ours).count());

    // Twins count as one account, so they may be called forked when they are not.
    let opens: Vec<Address> = ours.union(&theirs).filter(|id| id.seq == 0).map(|id| id.account).collect();
    let twins: BTreeSet<u64> =
        opens.windows(2).filter(|two| two[0].prefix() == two[1].prefix()).map(|two| two[0].prefix()).collect();
    let is_twin = |account: &Address| twins.contains(&account.prefix());

    let touched: BTreeSet<Address> = theirs.difference(&ours).map(|id| id.account).collect();
    for open in ours.iter().filter(|id| id.seq == 0 && !is_twin(&id.account) && !outcome.is_untouched.is_empty()) {
        let is_untouched = outcome.is_untouched[device.account(&open.account).expect("it is held").0 as usize];
        assert_eq!(is_untouched, !touched.contains(&open.account));
    }

    let rivals = theirs.difference(&ours).filter(|id| our_places.contains(&(id.account, id.seq)));
    let lowest = |id: &BlockId| missing.forked.get(&device.account(&id.account)?);
    assert!(rivals.clone().all(|id| lowest(id).is_some_and(|lowest| id.seq >= *lowest)), "a rival is lower than said");
    let forked: BTreeSet<Address> = rivals.map(|id| id.account).collect();
    for (account, lowest) in missing.forked.iter().filter(|(account, _)| !is_twin(&device.address(**account))) {
        let is_there = |id: &BlockId| (id.account, id.seq) == (device.address(*account), *lowest);
        assert!(theirs.difference(&ours).any(is_there), "the bytes of a bundle would depend on the cut");
    }
    let said: BTreeSet<Address> = missing.forked.keys().map(|account| device.address(*account)).collect();
    assert!(said.is_superset(&forked) && said.difference(&forked).all(is_twin), "{said:?} are not {forked:?}");

    let is_point = |at: &Ref| {
        let block = device.block(*at);
        their_places.contains(&(block.account, block.seq)) && block.prev_id().is_some_and(|prev| theirs.contains(&prev))
    };
    let points = outcome.fork_points.iter().filter(|at| is_point(at) || !is_twin(&device.id(**at).account));
    assert_eq!(points.collect::<Vec<_>>(), lacked.iter().filter(|at| is_point(at)).collect::<Vec<_>>());

    let strangers: BTreeSet<u64> =
        theirs.difference(&ours).filter(|id| id.seq == 0).map(|id| id.account.prefix()).collect();
    assert!(
        missing.peer_only.is_sorted_by(|a, b| a < b) && missing.peer_only.iter().all(|one| strangers.contains(one))
    );
    for prefix in ours.iter().filter(|id| id.seq == 0).map(|id| id.account.prefix()).filter(|one| !twins.contains(one))
    {
        let (before, after) = (strangers.range(..prefix).next_back(), strangers.range(prefix..).next());
        let mut next = before.into_iter().chain(after).filter(|one| !twins.contains(one));
        assert!(next.all(|one| missing.peer_only.binary_search(one).is_ok()), "a neighbour is missing");
    }
    for twin in ours.iter().filter(|id| id.seq == 0 && strangers.contains(&id.account.prefix())) {
        assert!(missing.peer_only.contains(&twin.account.prefix()), "a twin is missing");
    }
}

/// Runs an undisturbed reconciliation and checks both outcomes.
pub fn reconcile(ends: &[Device; 2], rng: &mut StdRng, cut: Option<u32>) -> Wire {
    finish(Wire::new(ends, rng.random(), cut), ends, rng)
}

/// The same, for a reconciliation that has begun.
pub fn finish(mut wire: Wire, ends: &[Device; 2], rng: &mut StdRng) -> Wire {
    while let Some(end) = wire.ready(rng) {
        wire.deliver(ends, end).expect("an honest reconciliation succeeds");
    }
    for end in 0..2 {
        check(ends, [ends[0].len(), ends[1].len()], end, &wire.sides[end].take_outcome().expect("it is done"));
    }
    wire
}
