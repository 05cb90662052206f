//! Transfers on simulated links. The bundles are noise, with the sketches of real blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Block, Lattice, MemoryStore, Ref};
use kestrel_sync::transfer::{BundleId, Fate, Forwardable, Message, PIECE, SignedBundle, Sketch, Transfers};
use kestrel_sync::{Clock, Peer, Role};

const SLOW: (f64, f64) = (20_000.0, 0.15);
const FAST: (f64, f64) = (20_000_000.0, 0.001);
const PIECES: usize = 200;
/// How long a slow link takes to carry one bundle.
const ALONE: f64 = (PIECES * PIECE) as f64 / SLOW.0;

struct Phone {
    lattice: Lattice<MemoryStore>,
    transfers: Transfers<BTreeMap<BundleId, Vec<u8>>>,
    unpacked: Vec<BundleId>,
}

struct Wire {
    ends: [usize; 2],
    profile: (f64, f64),
    busy_until: [f64; 2],
    bytes: usize,
    up: bool,
}

type Meddler = Box<dyn FnMut(usize, &mut Message) -> bool>;

struct Mesh {
    fixture: Fixture,
    phones: Vec<Phone>,
    wires: Vec<Wire>,
    /// By time of arrival in microseconds, and order of sending.
    flying: BTreeMap<(u64, usize), (Peer, usize, Message)>,
    sent: usize,
    now: Duration,
    /// How many payments each sound bundle brings.
    contents: BTreeMap<BundleId, u64>,
    /// Sees who sends what, may change it, and says whether it goes.
    meddler: Meddler,
}

impl Mesh {
    fn new(phones: usize) -> Self {
        let fixture = Fixture::new(1);
        let phone = |seed| {
            let lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
            Phone {
                transfers: Transfers::open(&Clock::default(), &lattice, BTreeMap::new(), seed, Role::Mesh),
                lattice,
                unpacked: Vec::new(),
            }
        };
        let phones = (0..phones as u64).map(phone).collect();
        let (flying, contents, meddler) = (BTreeMap::new(), BTreeMap::new(), Box::new(|_, _: &mut Message| true));
        let mut mesh = Self { fixture, phones, wires: vec![], flying, sent: 0, now: Duration::ZERO, contents, meddler };
        (0..mesh.phones.len()).for_each(|phone| mesh.give(phone, 0));
        mesh
    }

    fn give(&mut self, phone: usize, payments: u64) {
        let (mut block, payee) = (self.fixture.open(1), self.fixture.address(2));
        for _ in 0..=payments {
            let id = self.fixture.network.id(&block);
            self.phones[phone].lattice.insert(&id, &block, None);
            block = Block::after(&id, send(payee, 1));
        }
        self.phones[phone].lattice.update();
    }

    fn join(&mut self, a: usize, b: usize, profile: (f64, f64)) -> Peer {
        let link = Peer(self.wires.len() as u64);
        self.wires.push(Wire { ends: [a, b], profile, busy_until: [0.0; 2], bytes: 0, up: true });
        for (near, far) in [(a, b), (b, a)] {
            self.phones[near].transfers.link_up(&Clock::at(self.now), link, self.fixture.address(10 + far as u64));
        }
        link
    }

    fn cut(&mut self, link: Peer) {
        self.wires[link.0 as usize].up = false;
        self.wires[link.0 as usize]
            .ends
            .iter()
            .for_each(|end| self.phones[*end].transfers.link_down(&Clock::at(self.now), link));
    }

    /// Packs the first `payments`. Only a bundle of `noise` 0 unpacks.
    fn pack(&mut self, phone: usize, link: Peer, payments: u64, noise: u64) -> BundleId {
        self.give(phone, payments);
        let mut bytes = vec![0; PIECES * PIECE - 7];
        blake3::Hasher::new().update(&(payments << 32 | noise).to_le_bytes()).finalize_xof().fill(&mut bytes);
        let sketch = Sketch::of(&self.phones[phone].lattice, &(1..=payments as u32).map(Ref).collect::<Vec<_>>(), None);
        let (fixture, key) = (&self.fixture, 10 + phone as u64);
        let bundle =
            SignedBundle::new(&fixture.network, &fixture.key(key), Some(fixture.enrolment(key)), sketch, bytes, PIECE);
        let bundle = bundle.expect("it is not too large");
        self.phones[phone].transfers.add(&Clock::at(self.now), &bundle, payments as usize);
        assert!(self.phones[phone].transfers.offer(&Clock::at(self.now), link, bundle.id()).is_some());
        self.contents.extend((noise == 0).then_some((bundle.id(), payments)));
        bundle.id()
    }

    /// Packs a bundle of one block and one piece. Phone 0 must hold that block.
    fn tiny(&self, packer: u64, block: u32) -> SignedBundle {
        let (fixture, sketch) = (&self.fixture, Sketch::of(&self.phones[0].lattice, &[Ref(block)], None));
        let (key, enrolment) = (fixture.key(packer), Some(fixture.enrolment(packer)));
        SignedBundle::new(&fixture.network, &key, enrolment, sketch, vec![0; 10], PIECE).expect("it is small")
    }

    fn restart(&mut self, index: usize, damage: impl Fn(&mut Vec<u8>)) {
        let Phone { lattice, transfers, unpacked } = self.phones.remove(index);
        let mut store = transfers.close();
        store.values_mut().for_each(damage);
        self.phones.insert(
            index,
            Phone {
                transfers: Transfers::open(&Clock::at(self.now), &lattice, store, 99, Role::Mesh),
                lattice,
                unpacked,
            },
        );
    }

    /// Runs until every phone has the news, or for `seconds`. Returns how long it ran.
    fn run(&mut self, seconds: f64) -> f64 {
        let began = self.now;
        while (self.now - began).as_secs_f64() < seconds && self.phones.iter().any(|phone| phone.lattice.len() < 900) {
            (0..self.phones.len()).for_each(|phone| self.flush(phone));
            let tick = Duration::from_secs(self.now.as_secs() + 1);
            if let Some(next) = self.flying.first_entry().filter(|next| next.key().0 < tick.as_micros() as u64) {
                let ((at, _), (link, to, message)) = next.remove_entry();
                self.now = self.now.max(Duration::from_micros(at));
                let phone = &mut self.phones[to];
                if self.wires[link.0 as usize].up {
                    phone.transfers.receive(&Clock::at(self.now), &phone.lattice, link, message);
                }
            } else {
                self.now = tick;
            }
        }
        (self.now - began).as_secs_f64()
    }

    fn flush(&mut self, from: usize) {
        if let Some((name, ..)) = self.phones[from].transfers.next_complete(&Clock::at(self.now), |_| true) {
            let payments = self.contents.get(&name).copied();
            self.give(from, payments.unwrap_or(0));
            let Phone { lattice, transfers, unpacked } = &mut self.phones[from];
            unpacked.push(name);
            match payments {
                Some(blocks) => transfers.admitted(&Clock::at(self.now), lattice, name, blocks as usize),
                None => transfers.failed(&Clock::at(self.now), lattice, name),
            }
        }
        let Phone { lattice, transfers, .. } = &mut self.phones[from];
        for (link, mut message) in transfers.poll(&Clock::at(self.now), lattice) {
            if !(self.meddler)(from, &mut message) {
                continue;
            }
            let size = postcard::to_stdvec(&message).expect("it is plain data").len();
            let (wire, now) = (&mut self.wires[link.0 as usize], self.now.as_secs_f64());
            let way = usize::from(wire.ends[0] == from);
            wire.busy_until[way] = wire.busy_until[way].max(now) + size as f64 / wire.profile.0;
            let leaves = if matches!(message, Message::Piece(..)) { wire.busy_until[way] } else { now };
            (wire.bytes, self.sent) = (wire.bytes + size, self.sent + 1);
            self.flying.insert((((leaves + wire.profile.1) * 1e6) as u64, self.sent), (link, wire.ends[way], message));
        }
    }

    /// How many bundles' worth of bytes the slow links carried.
    fn carried(&self) -> f64 {
        let slow = self.wires.iter().filter(|wire| wire.profile == SLOW);
        slow.map(|wire| wire.bytes).sum::<usize>() as f64 / (PIECES * PIECE) as f64
    }

    /// Phones 0 to 3 are one valley and 4 to 7 another. Returns the slow links between them.
    fn valleys() -> (Self, Vec<Peer>) {
        let mut mesh = Self::new(8);
        for phone in [0, 1, 2, 4, 5, 6] {
            mesh.join(phone, phone + 1, FAST);
        }
        (0..4).for_each(|phone| mesh.give(phone, 1010));
        let slow = (0..4).map(|phone| mesh.join(phone, phone + 4, SLOW)).collect();
        (mesh, slow)
    }
}

#[track_caller]
fn at_most(measured: f64, bound: f64) {
    println!("{measured:.3} of at most {bound:.3}");
    assert!(measured <= bound);
}

#[test]
fn a_line_of_slow_links_takes_little_longer_than_one() {
    let mut mesh = Mesh::new(5);
    let links: Vec<_> = (0..4).map(|phone| mesh.join(phone, phone + 1, SLOW)).collect();
    mesh.pack(0, links[0], 1000, 0);
    at_most(mesh.run(999.0) / ALONE, 1.07);
    at_most(mesh.carried(), 4.05);
}

#[test]
fn four_links_carry_different_pieces_of_the_bundle_that_four_phones_packed() {
    let (mut mesh, slow) = Mesh::valleys();
    let names: BTreeSet<_> = (0..4).map(|phone| mesh.pack(phone, slow[phone], 1000, 0)).collect();
    assert_eq!(names.len(), 1);
    at_most(mesh.run(999.0) / ALONE, 0.30);
    at_most(mesh.carried(), 1.17);
}

#[test]
fn a_valley_settles_on_one_of_four_near_duplicates_and_uses_every_link_for_it() {
    let (mut mesh, slow) = Mesh::valleys();
    let mut took = 0.0;
    for (phone, link) in slow.into_iter().enumerate() {
        mesh.pack(phone, link, 1000 + phone as u64, 0);
        took += mesh.run(1.0);
    }
    at_most((took + mesh.run(999.0)) / ALONE, 0.33);
    at_most(mesh.carried(), 1.25);
    assert!(mesh.phones[4..].iter().all(|phone| phone.unpacked == mesh.phones[4].unpacked[..1]));
}

#[test]
fn a_transfer_resumes_after_cuts_and_restarts_and_refetches_what_the_disk_spoilt() {
    let mut mesh = Mesh::new(2);
    let mut link = mesh.join(0, 1, SLOW);
    mesh.pack(0, link, 1000, 0);
    for round in 0..4 {
        mesh.run(30.0);
        mesh.cut(link);
        mesh.run(40.0);
        mesh.restart(round % 2, |file| *file.last_mut().unwrap() ^= (round % 2) as u8);
        link = mesh.join(0, 1, SLOW);
    }
    at_most(mesh.run(999.0), 1.05 * ALONE - 110.0);
}

#[test]
fn requests_that_are_lost_after_a_long_sleep_are_soon_made_again() {
    let mut mesh = Mesh::new(2);
    let link = mesh.join(0, 1, SLOW);
    mesh.pack(0, link, 1000, 0);
    mesh.run(30.0);
    // The pieces on their way now seem to have taken an hour.
    mesh.now += Duration::from_secs(3600);
    mesh.meddler = Box::new(|_, message| !matches!(message, Message::Want(..)));
    mesh.run(5.0);
    mesh.meddler = Box::new(|_, _| true);
    at_most(mesh.run(999.0), ALONE + 120.0);
}

#[test]
fn the_packers_neighbour_takes_over() {
    let mut mesh = Mesh::new(3);
    mesh.give(1, 1010);
    let (near, far) = (mesh.join(0, 1, FAST), mesh.join(0, 2, SLOW));
    mesh.pack(0, far, 1000, 0);
    mesh.run(ALONE / 2.0);
    mesh.cut(near);
    mesh.cut(far);
    mesh.run(400.0);
    mesh.join(1, 2, SLOW);
    at_most(mesh.run(999.0) / ALONE, 0.53);
}

#[test]
fn a_spare_copy_does_not_take_up_a_slow_link() {
    let mut mesh = Mesh::new(3);
    mesh.give(1, 1010);
    let (_, far) = (mesh.join(0, 1, SLOW), mesh.join(0, 2, SLOW));
    mesh.pack(0, far, 1000, 0);
    mesh.run(999.0);
    at_most(mesh.carried(), 1.05);
}

#[test]
fn links_that_lose_messages_and_then_end_cost_only_time() {
    let (mut mesh, slow) = Mesh::valleys();
    let mut count = 0u32;
    mesh.meddler = Box::new(move |_, _| {
        count += 1;
        blake3::hash(&count.to_le_bytes()).as_bytes()[0] > 25
    });
    mesh.pack(0, slow[0], 1000, 0);
    let mut took = 0.0;
    while mesh.phones.iter().any(|phone| phone.lattice.len() < 900) {
        took += mesh.run(60.0);
        at_most(took, 9000.0);
        for link in (0..mesh.wires.len()).filter(|link| mesh.wires[*link].up).collect::<Vec<_>>() {
            mesh.cut(Peer(link as u64));
            mesh.join(mesh.wires[link].ends[0], mesh.wires[link].ends[1], mesh.wires[link].profile);
        }
    }
}

/// Phone 0 is hostile and gets a head start; phone 1 is honest; phone 2 needs the news.
fn despite(noise: u64, mut meddle: impl FnMut(&mut Message) -> bool + 'static) -> f64 {
    let mut mesh = Mesh::new(3);
    let hostile = mesh.join(0, 2, (2.0 * SLOW.0, SLOW.1));
    mesh.meddler = Box::new(move |from, message| from != 0 || meddle(message));
    mesh.pack(0, hostile, 1000, noise);
    mesh.run(10.0);
    let honest = mesh.join(1, 2, SLOW);
    mesh.pack(1, honest, 1000, 0);
    mesh.run(9999.0) / ALONE
}

#[test]
fn a_peer_that_stalls_forges_or_packs_rubbish_does_not_stop_an_honest_one() {
    for noise in [0, 1] {
        at_most(despite(noise, |message| !matches!(message, Message::Piece(_, piece, _) if *piece % 16 > 12)), 1.3);
        let forge = |message: &mut Message| {
            if let Message::Piece(_, 1.., bytes) = message {
                bytes[0] ^= 1;
            }
            true
        };
        at_most(despite(noise, forge), 1.1);
    }
    at_most(despite(1, |_| true), 1.5);
}

#[test]
fn a_flood_of_manifests_is_bounded_and_displaces_nobody_elses() {
    let mut mesh = Mesh::new(3);
    let (hostile, honest) = (mesh.join(0, 2, FAST), mesh.join(1, 2, SLOW));
    mesh.meddler = Box::new(|from, message| from != 0 || !matches!(message, Message::Piece(_, 1.., _)));
    mesh.pack(1, honest, 1000, 0);
    let mut took = mesh.run(5.0);
    for noise in 1..50 {
        mesh.pack(0, hostile, 1000, noise);
        took += mesh.run(1.0);
    }
    at_most((took + mesh.run(999.0)) / ALONE, 1.1);
    assert!(mesh.phones.remove(2).transfers.close().len() <= 32);
}

#[test]
fn the_ledger_takes_each_piece_once_over_sixty_links() {
    let mut mesh = Mesh::new(61);
    mesh.phones[0].transfers =
        Transfers::open(&Clock::default(), &mesh.phones[0].lattice, BTreeMap::new(), 0, Role::Ledger);
    for gateway in 1..=60 {
        let link = mesh.join(gateway, 0, (10_000.0, 0.7));
        let id = mesh.pack(gateway, link, 1010, 0);
        // One session is answered with it, since the ledger fetches nothing unasked.
        if gateway == 1 {
            let manifest = mesh.phones[gateway].transfers.offer(&Clock::default(), link, id).unwrap();
            let Phone { lattice, transfers, .. } = &mut mesh.phones[0];
            transfers.fetch(&Clock::default(), lattice, link, &manifest, None);
        }
    }
    let pieces = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = pieces.clone();
    mesh.meddler = Box::new(move |_, message| {
        counter.set(counter.get() + usize::from(matches!(message, Message::Piece(..))));
        true
    });
    assert!(mesh.run(ALONE) < 30.0);
    assert_eq!(pieces.get(), PIECES + 1);
}

#[test]
fn a_piece_that_was_coming_to_a_relay_is_asked_of_it_as_soon_as_it_has_all() {
    let mut mesh = Mesh::new(3);
    let (first, _) = (mesh.join(0, 1, (1e8, 0.001)), mesh.join(1, 2, (1e7, 0.001)));
    mesh.pack(0, first, 1000, 0);
    at_most(mesh.run(99.0), 1.0);
}

#[test]
fn an_answer_is_pushed_out_at_neither_end_by_other_bundles_of_its_packer() {
    let mut mesh = Mesh::new(2);
    let (link, clock) = (mesh.join(0, 1, FAST), Clock::default());
    mesh.give(0, 50);
    let bundles: Vec<SignedBundle> = (1..=50).map(|block| mesh.tiny(10, block)).collect();
    let [giver, getter] = &mut mesh.phones[..] else { unreachable!() };
    giver.transfers.add(&clock, &bundles[0], 1);
    let manifest = giver.transfers.offer(&clock, link, bundles[0].id()).expect("it is all here");
    getter.transfers.fetch(&clock, &getter.lattice, link, &manifest, Some(1));
    for (moment, bundle) in (1..).zip(&bundles[1..]) {
        let clock = Clock::at(Duration::from_millis(moment));
        giver.transfers.add(&clock, bundle, 1);
        giver.transfers.receive(&clock, &giver.lattice, link, Message::WantManifest(bundle.id()));
        let said = giver.transfers.poll(&clock, &giver.lattice).into_iter().map(|(_, said)| said);
        let manifests = said.filter(|said| matches!(said, Message::Manifest(..)));
        manifests.for_each(|said| getter.transfers.receive(&clock, &getter.lattice, link, said));
    }
    let fates = |phone: &Phone| [0, 1].map(|index| phone.transfers.fate(link, bundles[index].id()));
    assert_eq!([fates(giver), fates(getter)], [[Fate::Admitted(1), Fate::Dropped], [Fate::Pending, Fate::Dropped]]);
}

#[test]
fn only_a_large_bundle_is_announced_on_a_circuit() {
    let (mut mesh, clock) = (Mesh::new(2), Clock::default());
    let link = mesh.join(0, 1, (10_000.0, 0.1));
    let large = mesh.pack(0, link, 1000, 0);
    let (small, address) = (mesh.tiny(10, 1), mesh.fixture.address(12));
    let Phone { transfers, lattice, .. } = &mut mesh.phones[0];
    transfers.add(&clock, &small, 1);
    transfers.link_up(&clock, Peer::FIRST_CIRCUIT, address);
    let messages = transfers.poll(&clock, lattice);
    let is_announced = |id: BundleId| {
        messages
            .iter()
            .any(|(peer, message)| peer.is_circuit() && matches!(message, Message::State(it, ..) if *it == id))
    };
    assert!(is_announced(large) && !is_announced(small.id()));
}

#[test]
fn two_neighbours_whose_states_cross_do_not_flip_each_other_for_ever() {
    let mut mesh = Mesh::new(3);
    mesh.meddler = Box::new(|_, message| !matches!(message, Message::Piece(..)));
    let (first, _) = (mesh.join(0, 1, FAST), mesh.join(1, 2, SLOW));
    mesh.pack(0, first, 1000, 0);
    mesh.run(5.0);
    // Both know the bundle, and have no piece of it. They lose the copy and each other, and then have both for less
    // than a round trip.
    (0..2).for_each(|link| mesh.cut(Peer(link)));
    mesh.run(5.0);
    mesh.join(1, 2, (SLOW.0, 3.0));
    let brief = mesh.join(0, 1, FAST);
    mesh.run(1.0);
    mesh.cut(brief);
    mesh.run(30.0);
    let sent = mesh.sent;
    mesh.run(60.0);
    assert_eq!(mesh.sent, sent);
}

#[test]
fn once_a_packers_bundle_has_failed_its_others_do_not_hold_up_its_answer() {
    let mut mesh = Mesh::new(2);
    let link = mesh.join(0, 1, FAST);
    // As if packed for other devices: their sketches look usable, and they do not unpack here.
    (1..=8).for_each(|noise| _ = mesh.pack(0, link, 1000, noise));
    mesh.run(5.0);
    assert_eq!(mesh.phones[1].unpacked.len(), 1);
    let clock = Clock::at(mesh.now);
    assert!(!mesh.phones[1].transfers.is_bringing(&clock, link), "no session could start");

    let answer = mesh.pack(0, link, 1000, 0);
    let [giver, getter] = &mut mesh.phones[..] else { unreachable!() };
    let manifest = giver.transfers.offer(&clock, link, answer).expect("it is all here");
    getter.transfers.fetch(&clock, &getter.lattice, link, &manifest, None);
    mesh.run(999.0);
    assert_eq!(mesh.phones[1].unpacked[1..], [answer]);
}

#[test]
fn gateway_that_packs_an_endorsed_bundle_too_still_endorses_its_slice() {
    let mut mesh = Mesh::new(3);
    let (bridge, uplink) = (mesh.join(0, 1, SLOW), mesh.join(1, 2, FAST));
    let id = mesh.pack(0, bridge, 1000, 0);
    mesh.run(ALONE / 4.0);
    let Phone { lattice, transfers, .. } = &mut mesh.phones[1];
    let [arriving] = transfers.forwardable_to(lattice, uplink)[..] else { panic!("one bundle is arriving") };
    assert_eq!(arriving, Forwardable { id, slices: 0 });
    assert!(transfers.endorse(uplink, arriving, true));

    mesh.cut(bridge);
    mesh.give(1, 1000);
    let Phone { lattice, transfers, .. } = &mut mesh.phones[1];
    transfers.note_mark(id, lattice.len());
    assert!(transfers.forwardable_to(lattice, uplink).iter().any(|bundle| bundle.id == id));
}
