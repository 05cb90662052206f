//! The formats that travel, each by itself, so that a fuzzer gets thousands of tries a second at it.

use std::collections::VecDeque;
use std::time::Instant;

use kestrel_coder::{Bodies, Entry, Segment};
use kestrel_lattice::fixture::{named_send, repayment};
use kestrel_lattice::{Block, Body, Day, Hash, Lattice, MemoryStore, PublicKey, StoredProof};
use kestrel_link::{Hub, Route};
use kestrel_sync::bundle::slices::{self, Slicer, Slicing};
use kestrel_sync::bundle::{self, Checked, Decoded, Draft};
use kestrel_sync::reconcile::{Asker, Reconciliation};
use kestrel_sync::{Config, MissingSet};
use kestrel_wallet::Credential;

use crate::cluster::Member;
use crate::input::Input;
use crate::world::{CHEAT, VICTIM, WORLD};

const ROUTE: Route =
    Route { remote: std::net::SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1), local: None };

fn hub(who: usize) -> (Hub, Member) {
    let member = Member { network: WORLD.fixture.network.clone(), identity: WORLD.people[who].clone() };
    (Hub::new(&member).unwrap(), member)
}

/// What a stranger can send: a datagram, and the proof inside a handshake.
pub fn link(bytes: &[u8]) {
    let key: Option<PublicKey> =
        postcard::from_bytes::<Credential>(bytes).ok().and_then(|proof| proof.check(&WORLD.fixture.network, &[0; 32]));
    assert!(key.is_none_or(|key| key == WORLD.people[CHEAT].key.public()), "a proof was forged");

    let ((mut hub, member), now) = (hub(VICTIM), Instant::now());
    hub.receive(now, ROUTE, bytes);
    hub.tick(now);
    assert!(hub.event(now, &member).is_none());
    let (mut reply, mut sent) = (Vec::new(), 0);
    while hub.transmit(now, &mut reply).is_some() {
        sent += reply.len();
    }
    assert!(sent <= 3 * bytes.len(), "a forged address would turn the node on a third party");
}

pub fn link_seeds() -> Vec<Vec<u8>> {
    let mut seeds =
        vec![postcard::to_stdvec(&WORLD.people[CHEAT].credential(&WORLD.fixture.network, &[0; 32])).unwrap()];
    let (mut hubs, now, mut datagram) = ([hub(CHEAT).0, hub(VICTIM).0], Instant::now(), Vec::new());
    let dial = hubs[0].dial(now);
    hubs[0].resolved(dial, vec![ROUTE.remote]);
    for from in [0, 1, 0, 1] {
        while hubs[from].transmit(now, &mut datagram).is_some() {
            hubs[1 - from].receive(now, ROUTE, &datagram);
            seeds.push(datagram.clone());
        }
    }
    seeds
}

/// A reconciliation between two real ends, with some frames mutated on the way. Whatever it concludes is then packed.
pub fn reconcile(bytes: &[u8]) {
    let mut input = Input(bytes);
    let lattices = [0; 2].map(|_| WORLD.lattice(WORLD.blocks.len() - input.below(WORLD.blocks.len())));
    let (leader, first) = match input.byte() {
        cut @ 0..100 => Reconciliation::lead_at(&lattices[0], [1; 16], cut.into()),
        key => Reconciliation::lead(&lattices[0], lattices[0].len(), [key; 16], Asker::Both),
    };
    let mut sides = [leader, Reconciliation::follow(lattices[1].len())];
    let mut flying: VecDeque<_> = first.into_iter().map(|message| (1, message)).collect();
    while let Some((to, message)) = flying.pop_front() {
        let (ends, mut frame): (bool, Vec<u8>) = postcard::from_bytes(&postcard::to_stdvec(&message).unwrap()).unwrap();
        (4..input.below(8)).for_each(|_| input.mutate(&mut frame));
        let message = postcard::from_bytes(&postcard::to_stdvec(&(ends, frame)).unwrap()).unwrap();
        flying.extend(sides[to].receive(&lattices[to], message).into_iter().flatten().map(|reply| (1 - to, reply)));
        if let Some(outcome) = sides[to].take_outcome() {
            Draft::extract(&lattices[to], &outcome.missing);
        }
    }
}

/// A bundle, as a merge takes it and as the feed does.
pub fn bundle(bytes: &[u8]) {
    admit(&mut WORLD.lattice(WORLD.shared), bytes, &[]);
}

/// The same for one with a named grant, a repayment, and a batch of sends that are dated by the day.
pub fn purposes(bytes: &[u8]) {
    admit(&mut WORLD.lattice(WORLD.shared), bytes, &[0, CHEAT, VICTIM]);
}

pub fn purpose_seeds() -> Vec<Vec<u8>> {
    let (mut lattice, victim) = (WORLD.lattice(WORLD.shared), WORLD.people[VICTIM].address());
    let (mut heads, mut seeds) = (Vec::from_iter((0..=CHEAT).map(|who| WORLD.head(who))), Vec::new());
    let mut sign = |who: usize, body| {
        let block = Block::after(&heads[who], body);
        heads[who] = WORLD.fixture.network.id(&block);
        lattice.insert(&heads[who], &block, Some(&StoredProof::Signed(WORLD.people[who].key.sign_block(&heads[who]))));
        lattice.update();
        seeds.push(Draft::extract(&lattice, &WORLD.missing(lattice.len() as usize)).encode());
        heads[who]
    };
    let grant = sign(0, named_send(victim, 5, Hash([7; 32])));
    let by_day = |cents: u64| Body::send(victim, cents.try_into().unwrap(), Day(20_000).minute_in_send());
    let batch = [1, 2, 3].map(|cents| sign(CHEAT, by_day(cents)));
    sign(CHEAT, repayment(victim, 1, batch[0]));
    for source in batch.into_iter().chain([grant]) {
        sign(VICTIM, Body::Receive { source });
    }
    seeds
}

/// A bundle in slices, each of which is admitted before the next is read.
pub fn sliced(bytes: &[u8]) {
    let Some(places) = slices::places(bytes, bytes.len()) else { return };
    let mut lattice = WORLD.lattice(WORLD.checkpoints[1].0);
    for place in places {
        admit(&mut lattice, &bytes[place], &[]);
    }
}

pub fn sliced_seeds() -> Vec<Vec<u8>> {
    let lattice = WORLD.lattice(usize::MAX);
    let pack = |bundle_slice_blocks| {
        let blocks = lattice.refs(WORLD.checkpoints[1].0 as u32..lattice.len()).collect();
        let missing = MissingSet { mark: lattice.len(), blocks, checkpoint: 2, ..MissingSet::default() };
        let config = Config { bundle_slice_blocks, blocks_a_slicing_byte: 0, ..Config::DEFAULT };
        let mut slicer = Slicer::new(&lattice, missing, config);
        loop {
            match slicer.copy(&lattice, 1000) {
                Slicing::Unfinished => slicer.work(),
                Slicing::Packed(bytes) => return bytes,
                Slicing::Unprofitable => panic!("the world makes only one slice"),
            }
        }
    };
    [8, 16, 24].map(pack).into()
}

fn admit(lattice: &mut Lattice<MemoryStore>, bytes: &[u8], signers: &[usize]) {
    let Ok(decoded) = Decoded::decode(bytes) else { return };
    let before = lattice.len();
    match decoded.resolve(lattice).and_then(|resolved| resolved.verify()) {
        Ok(Checked::Verified(verified)) => _ = verified.admit(lattice),
        Ok(Checked::Unrepaired(doubted)) => _ = doubted.request(7),
        Err(_) => {}
    }
    _ = bundle::admit_small(lattice, bytes, 64);
    if lattice.len() > before {
        WORLD.check(lattice, signers);
    }
}

pub fn bundle_seeds() -> Vec<Vec<u8>> {
    let ends = [WORLD.shared + 1, WORLD.shared + 3, WORLD.checkpoints[1].0, WORLD.blocks.len()];
    ends.map(|end| Draft::extract(&WORLD.lattice(end), &WORLD.missing(end)).encode()).into()
}

/// Whatever the coder reads, it can write again.
pub fn coder(bytes: &[u8]) {
    let most = 8 * bytes.len();
    if let Ok(bodies) = kestrel_coder::decode(bytes, most)
        && bodies.accounts as usize <= most
    {
        assert!(bodies.entries.len() <= most);
        assert_eq!(kestrel_coder::decode(&kestrel_coder::encode(&bodies), most), Ok(bodies));
    }
}

pub fn coder_seeds() -> Vec<Vec<u8>> {
    let bodies = |accounts: u32| {
        let entry = |n: u32| match n % 5 {
            0 | 1 => Entry::Send { to: n % accounts, amount: 1 + u64::from(n).pow(3), minute: n / 3 },
            2 => Entry::Receive { source: n * 7 % (4 * accounts) },
            3 => Entry::ReceiveOutside,
            _ => Entry::Mint { amount: 500 },
        };
        let segments = (0..accounts).map(|account| Segment { account: account / 3 * 3, len: 4 }).collect();
        Bodies { accounts, segments, entries: (0..4 * accounts).map(entry).collect() }
    };
    [1, 4, 30].map(|accounts| kestrel_coder::encode(&bodies(accounts))).into()
}
