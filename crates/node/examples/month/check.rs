//! What the node can do at the end of its month.

use std::collections::VecDeque;
use std::hint::black_box;
use std::path::Path;
use std::time::{Duration, Instant};

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Acct, Block, BlockStore, Body, Lattice, LocalBody, Ref, Verdict};
use kestrel_store::{Folder, Log};
use kestrel_sync::bundle::{Checked, Decoded, Extraction};
use kestrel_sync::reconcile::{Asker, Reconciliation};
use kestrel_sync::transfer::Sketcher;
use kestrel_sync::{Config, MissingSet};

use crate::gauges::{self, MOST_HEAP, take};
use crate::valley::{self, Expected};

/// How many blocks are read as for a dump.
const DUMPED: u32 = 4_000_000;
/// How many bundles the peer that is a month behind is sent.
const BUNDLES: u8 = 4;

pub fn check(folder: &Path) {
    let (fixture, node) = (Fixture::new(1), folder.join("node"));
    let start = |cache: &str| {
        let began = Instant::now();
        let mut device = crate::open(&node, &fixture);
        // This finds the owner's unclaimed payments. It is too early for compaction.
        device.flush(Duration::ZERO).unwrap();
        let (took, replayed) = (began.elapsed(), device.lattice().visits());
        println!("start, {cache}: {took:.2?}, with {replayed} steps of the rule and {} MB of heap", take(&MOST_HEAP));
        device
    };
    gauges::drop_cache(&node);
    drop(start("after a crash, files not cached"));
    let (mut device, began) = (start("after a crash, files cached"), Instant::now());
    device.close().unwrap();
    println!("a clean stop: {:.2?}", began.elapsed());
    drop(device);
    gauges::drop_cache(&node);
    drop(start("after a clean stop, files not cached"));
    let mut device = start("after a clean stop, files cached");
    let expected: Expected = postcard::from_bytes(&std::fs::read(folder.join("expected")).unwrap()).unwrap();
    check_accounts(device.lattice(), &expected);
    look_up(device.lattice(), &expected);
    dump(device.lattice());
    serve(device.lattice(), &fixture, expected.accounts.len() as u32, &folder.join("peer"));
    device.admit(|lattice| cheat_on_old_blocks(lattice, &expected));
}

pub fn check_accounts(lattice: &Lattice<impl BlockStore>, expected: &Expected) {
    for (account, expected) in (0..).map(Acct).zip(&expected.accounts) {
        assert_eq!((lattice.height(account), lattice.balance(account)), *expected);
    }
}

fn look_up(lattice: &Lattice<impl BlockStore>, expected: &Expected) {
    let began = Instant::now();
    for (id, verdict, moved) in &expected.blocks {
        let at = lattice.find(id).unwrap();
        assert_eq!((lattice.status(at).verdict.name(), lattice.moved(at)), (verdict.as_str(), *moved));
        assert_eq!(lattice.network().id(&lattice.block(at)), *id);
        assert!(lattice.claim(at).is_none_or(|claim| lattice.block(claim).source_id() == Some(*id)));
    }
    let count = expected.blocks.len() as u32;
    println!("{count} payments found, rebuilt and hashed, with their claims: {:.1?} each", began.elapsed() / count);
}

fn dump(lattice: &Lattice<impl BlockStore>) {
    let (began, first) = (Instant::now(), lattice.store().archived() / 2);
    let blocks = lattice.refs(first..first + DUMPED);
    let count =
        blocks.inspect(|at| _ = black_box((lattice.id(*at), lattice.block(*at), lattice.moved(*at)))).count() as u32;
    println!("{count} blocks read in order, as for a dump: {:.1?} each", began.elapsed() / count);
}

fn cheat_on_old_blocks(lattice: &mut Lattice<impl BlockStore>, expected: &Expected) {
    let (began, mut count) = (Instant::now(), 0);
    for (id, ..) in expected.blocks.iter().step_by(20) {
        let at = lattice.find(id).unwrap();
        let Some(LocalBody::Send { to, .. }) = lattice.is_anchored(at).then(|| lattice.fields(at).body) else {
            continue;
        };
        let rival = valley::insert(lattice, &Block { body: send(id.account, 1), ..lattice.block(at) });
        let status = lattice.status(lattice.find(&rival).unwrap());
        assert!(status.verdict == Verdict::Lost && status.is_final);
        if lattice.claim(at).is_some() {
            let head = lattice.id(lattice.winners(to).last().unwrap());
            let again = valley::insert(lattice, &Block::after(&head, Body::Receive { source: *id }));
            lattice.update();
            assert!(
                lattice.status(lattice.find(&again).unwrap()).verdict == Verdict::BadSource
                    && lattice.has_claimed_twice(to)
            );
        }
        count += 1;
    }
    println!("{count} old forks and second claims judged: {:.1?} each", began.elapsed() / count.max(1));
}

/// The peer has only the enrolment and the grants. It verifies each bundle, as any node does.
fn serve(lattice: &Lattice<impl BlockStore>, fixture: &Fixture, accounts: u32, folder: &Path) {
    _ = std::fs::remove_dir_all(folder);
    let mut disk = Folder::create(folder).unwrap();
    let mut peer = Lattice::new(fixture.network.clone(), Log::open(&mut disk, &fixture.network).unwrap());
    valley::enrol(&mut peer, fixture, accounts, |peer, step| step(peer));
    for round in 0..BUNDLES {
        let mut steps = Steps::default();
        let (missing, talked) = reconcile(lattice, &peer, [round; 16], &mut steps);
        let reconciling = std::mem::take(&mut steps.longest);
        let mut extraction = steps.time(|| Extraction::new(lattice, missing));
        let slice = 8 * Config::DEFAULT.slice_blocks;
        let draft = std::iter::repeat_with(|| steps.time(|| extraction.advance(lattice, slice))).flatten().next();
        let copying = std::mem::take(&mut steps.longest);
        let (mut sketcher, slice) =
            (Sketcher::new(extraction.blocks()), kestrel_sync::bundle::blocks_in(lattice, extraction.blocks(), slice));
        while steps.time(|| sketcher.advance(lattice, extraction.blocks(), None, slice)).is_none() {}
        let bytes = draft.unwrap().encode();
        let checked = Decoded::decode(&bytes).unwrap().resolve(&peer).unwrap().verify().unwrap();
        let Checked::Verified(verified) = checked else { panic!("the bundle is not proved") };
        let new = verified.admit(&mut peer).expect("there is no handover");
        peer.update();
        assert!(new.blocks > 0 && peer.provisional() == 0);
        println!(
            "served {} blocks and {} checkpoints in {} bytes, after {talked} to reconcile; the node was busy for \
             {:.1?}, at most {reconciling:.1?}, {copying:.1?} and {:.1?} at once to reconcile, copy and sketch; both had {} MB of heap",
            new.blocks,
            new.checkpoints,
            bytes.len(),
            steps.total,
            steps.longest,
            take(&MOST_HEAP)
        );
    }
    let last = peer.id(Ref(peer.len() - 1));
    assert!(lattice.find(&last).is_some_and(|at| lattice.is_anchored(at)));
    std::fs::remove_dir_all(folder).unwrap();
}

/// The node's work.
#[derive(Default)]
struct Steps {
    total: Duration,
    longest: Duration,
}

impl Steps {
    fn time<T>(&mut self, step: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), step());
        (self.total, self.longest) = (self.total + began.elapsed(), self.longest.max(began.elapsed()));
        result
    }
}

/// What the peer is missing, and how many bytes it took to find out.
fn reconcile(
    lattice: &Lattice<impl BlockStore>,
    peer: &Lattice<impl BlockStore>,
    key: [u8; 16],
    steps: &mut Steps,
) -> (MissingSet, usize) {
    let lead =
        || Reconciliation::lead_in_slices(lattice, lattice.len(), key, Asker::Both, Config::DEFAULT.slice_blocks);
    let (mut ours, mut first) = steps.time(lead);
    while ours.is_reading() {
        first.extend(steps.time(|| ours.advance(lattice)).unwrap());
    }
    let (mut theirs, mut bytes) = (Reconciliation::follow(peer.len()), 0);
    let mut messages: VecDeque<_> = first.into_iter().map(|message| (false, message)).collect();
    while let Some((is_for_us, message)) = messages.pop_front() {
        bytes += postcard::to_stdvec(&message).unwrap().len();
        let answers =
            if is_for_us { steps.time(|| ours.receive(lattice, message)) } else { theirs.receive(peer, message) };
        messages.extend(answers.unwrap().into_iter().map(|answer| (!is_for_us, answer)));
        while ours.is_reading() {
            messages.extend(steps.time(|| ours.advance(lattice)).unwrap().into_iter().map(|answer| (false, answer)));
        }
    }
    (ours.take_outcome().unwrap().missing, bytes)
}
