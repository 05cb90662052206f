//! Any bodies come back as they were, likely ones are small, and hostile bytes do no harm.

use kestrel_coder::{Bodies, Entry, Error, Number, Segment, Writer, decode, encode, stream_sizes};
use proptest::prelude::*;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MOST_AMOUNT: u64 = i64::MAX as u64;

/// Entries as they happen, each in some segment. A receive's source is an index into these.
#[derive(Default)]
struct History(Vec<((u32, u32), Entry)>);

impl History {
    fn pay(&mut self, from: u32, to: u32, amount: u64, minute: u32) {
        let source = self.0.len() as u32;
        self.0.extend([((from, 0), Entry::Send { to, amount, minute }), ((to, 0), Entry::Receive { source })]);
    }

    fn bodies(&self, accounts: u32) -> Bodies {
        let mut order: Vec<usize> = (0..self.0.len()).collect();
        order.sort_by_key(|&event| self.0[event].0);
        let mut places = vec![0; order.len()];
        (0..).zip(&order).for_each(|(place, &event)| places[event] = place);
        let segments = order.chunk_by(|&a, &b| self.0[a].0 == self.0[b].0);
        let entry = |&event: &usize| match self.0[event].1 {
            Entry::Receive { source } => Entry::Receive { source: places[source as usize] },
            entry => entry,
        };
        Bodies {
            accounts,
            segments: segments
                .map(|segment| Segment { account: self.0[segment[0]].0.0, len: segment.len() as u32 })
                .collect(),
            entries: order.iter().map(entry).collect(),
        }
    }
}

/// An economy in which the seed decides how common each oddity is, from never to always.
fn odd_economy(seed: u64, most_events: u32) -> Bodies {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let [forks, wrong_clocks, ticks, late, unclaimed, extras, wild_amounts, travel] =
        [(); 8].map(|()| [0.0, 0.0, 0.02, 0.3, 1.0][rng.random_range(0..5)]);
    let events = rng.random_range(0..=most_events) >> rng.random_range(0..4);
    let accounts = 1 + (rng.random_range(0..=events) >> rng.random_range(0..8));
    let skew = [0, 0, 7, rng.random()][rng.random_range(0..4)];
    let (mut history, mut pending, mut now) = (History::default(), Vec::new(), rng.random::<u32>());
    for _ in 0..events {
        let [fork, other_fork] = [(); 2].map(|()| if rng.random_bool(forks) { rng.random_range(0..4) } else { 0 });
        let account = rng.random_range(0..accounts);
        let amount = match rng.random_bool(wild_amounts) {
            true => {
                [1, MOST_AMOUNT, rng.random_range(1..=MOST_AMOUNT)][rng.random_range(0..3)] >> rng.random_range(0..3)
            }
            false => rng.random_range(1..30) * [1, 5, 100][rng.random_range(0..3)],
        };
        let (amount, past) = (amount.max(1), history.0.len() as u32);
        let entry = if rng.random_bool(extras / 2.0) {
            let source = rng.random_range(0..past.max(1));
            [Entry::Mint { amount }, Entry::ReceiveOutside, Entry::Receive { source }]
                [rng.random_range(0..2 + usize::from(past > 0))]
        } else {
            now = now.wrapping_add(rng.random_bool(ticks).into());
            let wrong = [0, u32::MAX, rng.random(), now.wrapping_sub(3)][rng.random_range(0..4)];
            let near = (account / 40 * 40 + rng.random_range(0..40)).min(accounts - 1);
            let to = if rng.random_bool(travel) { rng.random_range(0..accounts) } else { near };
            pending.extend((!rng.random_bool(unclaimed)).then_some((to, past)));
            let clock = now.wrapping_add(account.wrapping_mul(skew));
            Entry::Send { to, amount, minute: if rng.random_bool(wrong_clocks) { wrong } else { clock } }
        };
        history.0.push(((account, fork), entry));
        if rng.random_bool(late / 20.0) {
            pending.shuffle(&mut rng);
        }
        if !rng.random_bool(late * 0.98) {
            history.0.extend(pending.drain(..).map(|(to, source)| ((to, other_fork), Entry::Receive { source })));
        }
    }
    history.bodies(accounts + rng.random_range(0..3) * rng.random_range(0..1000))
}

/// How many bytes the bodies take, once they are seen to come back.
fn round_trip(bodies: &Bodies) -> usize {
    let bytes = encode(bodies);
    assert!(decode(&bytes, bodies.entries.len()).as_ref() == Ok(bodies), "other bodies came back");
    let heap = kestrel_coder::heap(bodies);
    let within = |most_heap| kestrel_coder::decode_within(&bytes, usize::MAX, most_heap).is_ok();
    assert!(within(heap) && (heap == 0 || !within(heap - 1)), "a reader estimates otherwise");
    bytes.len()
}

/// Whatever decodes must be fit to use.
fn decode_hostile(bytes: &[u8], most_entries: usize) {
    let Ok(bodies) = decode(bytes, most_entries) else { return };
    assert!(bodies.entries.len() <= most_entries.min(32 * bytes.len()));
    assert!(bodies.segments.is_sorted_by_key(|segment| segment.account));
    assert!(bodies.segments.iter().all(|segment| segment.len > 0 && segment.account < bodies.accounts));
    assert_eq!(bodies.segments.iter().map(|segment| segment.len as usize).sum::<usize>(), bodies.entries.len());
    assert!(bodies.entries.iter().all(|entry| match *entry {
        Entry::Send { to, amount, .. } => to < bodies.accounts && (1..=MOST_AMOUNT).contains(&amount),
        Entry::Mint { amount } => (1..=MOST_AMOUNT).contains(&amount),
        Entry::Receive { source } => (source as usize) < bodies.entries.len(),
        Entry::ReceiveOutside => true,
    }));
}

proptest! {
    #[test]
    fn small_bodies_come_back(seed: u64) {
        (0..10).for_each(|nth| _ = round_trip(&odd_economy(seed ^ nth, 40)));
    }

    #[test]
    fn larger_bodies_come_back(seed: u64) {
        round_trip(&odd_economy(seed, 15_000));
    }

    #[test]
    fn damaged_bytes_do_no_harm(seed: u64, events in prop::sample::select(&[10, 100, 3000][..])) {
        let bytes = encode(&odd_economy(seed, events));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..40 {
            let (mut bytes, at) = (bytes.clone(), rng.random_range(0..bytes.len()));
            match rng.random_range(0..4) {
                0 => bytes.truncate(at),
                1 => bytes[at..].iter_mut().take(12).for_each(|byte| *byte = [0, 255][at % 2]),
                _ => bytes[at] ^= 1 << rng.random_range(0..8),
            }
            decode_hostile(&bytes, 10_000);
        }
    }

    /// With long streams of noise, a reader gets far before it runs off the end.
    #[test]
    fn noise_after_true_streams_does_no_harm(seed: u64, spoilt in 0..5usize) {
        let bytes = encode(&odd_economy(seed, 200));
        let sizes = stream_sizes(&bytes).unwrap();
        let mut rest = &bytes[bytes.len() - sizes.iter().sum::<usize>()..];
        let mut streams = sizes.map(|size| rest.split_off(..size).unwrap().to_vec());
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..20 {
            streams[spoilt] = (0..2000).map(|_| rng.random()).collect();
            let lens = streams[..4].iter().flat_map(|stream| [stream.len() as u8 | 0x80, (stream.len() >> 7) as u8]);
            decode_hostile(&lens.chain(streams.concat()).collect::<Vec<_>>(), usize::MAX);
        }
    }
}

#[test]
fn a_few_bytes_cannot_claim_many_entries() {
    let mut writer = Writer::new();
    Number::default().code(&mut writer, 1_000_000);
    let shape = writer.finish();
    assert_eq!(
        decode(&[&[shape.len() as u8, 0, 0, 0], &shape[..], &[0; 1000]].concat(), usize::MAX),
        Err(Error::TooLarge)
    );
}

#[test]
fn entries_that_say_nothing_still_cost_a_quarter_of_a_bit() {
    let mut history = History::default();
    (0..160_000).for_each(|_| history.pay(0, 1, 5, 7));
    let bodies = history.bodies(2);
    assert_eq!(round_trip(&bodies), 10_000);
    assert_eq!(decode(&encode(&bodies), 319_999), Err(Error::TooLarge));
}

#[test]
fn a_few_payments_take_a_few_bytes_each() {
    assert!(round_trip(&Bodies::default()) <= 6);
    let mut history = History::default();
    history.pay(0, 1, 250, 30_000_000);
    assert!(round_trip(&history.bodies(2)) <= 24);
    (1..10).for_each(|nth| history.pay(2 * nth, 2 * nth + 1, 35 * u64::from(nth), 30_000_000 + nth));
    assert!(round_trip(&history.bodies(20)) <= 70);
}

/// 6,400 people, who pay anyone in their own village.
fn villagers(villages: u32) -> Bodies {
    let (mut history, mut rng) = (History::default(), ChaCha8Rng::seed_from_u64(1));
    for nth in 0..60_000 {
        let (from, to) = (rng.random_range(0..6400), rng.random_range(0..6400));
        history.pay(from, to / villages * villages + from % villages, 10, nth / 100);
    }
    history.bodies(6400)
}

#[test]
fn villages_are_found() {
    let one = round_trip(&villagers(1));
    for villages in [2, 4, 16, 128] {
        let saved = one - round_trip(&villagers(villages));
        assert!(saved * 8 > 50_000 * villages.ilog2() as usize, "{villages} villages saved only {saved} bytes");
    }
}

#[test]
fn clocks_that_are_days_apart_are_set() {
    let order_bytes = |skew: u32| {
        let (mut history, mut rng) = (History::default(), ChaCha8Rng::seed_from_u64(1));
        for nth in 0..20_000 {
            let from = rng.random_range(10..500);
            history.pay(from, rng.random_range(0..10), 10, nth / 4 + from * from % 97 * skew);
        }
        let bodies = history.bodies(500);
        round_trip(&bodies);
        stream_sizes(&encode(&bodies)).unwrap()[4]
    };
    let (right, wrong) = (order_bytes(0), order_bytes(100));
    assert!(wrong < right + 20_000 / 4, "{wrong} bytes against {right}");
}

/// Two phones must pack the same blocks to the same bytes, so a change to any model is a change of format.
#[test]
fn golden_bodies() {
    let mut hasher = blake3::Hasher::new();
    (0..30)
        .map(|seed| odd_economy(seed, 5000))
        .chain([villagers(16)])
        .for_each(|bodies| _ = hasher.update(&encode(&bodies)));
    expect_test::expect!["b68cc5046eb31fb1"].assert_eq(&hasher.finalize().to_hex()[..16]);
}
