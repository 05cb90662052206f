//! Ranges of checkpoints give what a whole export gives, and their audit refuses all that its audit does.

use std::fs;

use kestrel_agency::audit::files::{EVIDENCE, PAYMENTS, POSTINGS};
use kestrel_agency::audit::{Audit, Failure, Finding, TableWriter};
use kestrel_agency::cash_out::{CashBook, Payout, Redemption, Withheld};
use kestrel_agency::range::{self, CLOSING, NoRange, OPENING, RangeEvidence, RangeSummary};
use kestrel_agency::{Evidence, Labels};
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, Body, Checkpoint, ClosingOrder, Handover, Purpose, SecretKey, Successor};
use kestrel_wallet::names::NamedOrder;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

pub struct Range {
    dir: TempDir,
    pub summary: RangeSummary,
}

fn export(town: &Town, after: Option<&Range>, last: Option<u64>) -> Result<Range, Finding> {
    let (dir, after) = (TempDir::new().unwrap(), after.map(|range| range.dir.path()));
    let mut evidence = RangeEvidence::start(&town.lattice, range::request(after, last).unwrap()).unwrap();
    let bytes = Vec::from_iter(std::iter::from_fn(|| evidence.step(&town.lattice, 100)).flatten());
    fs::write(dir.path().join(EVIDENCE), bytes).unwrap();
    let summary = range::export(dir.path(), after, &town.fixture.network, &Labels::default(), &|_, _| {});
    Ok(Range { dir, summary: summary.map_err(finding)? })
}

fn audit(town: &Town, range: &Range, after: Option<&Range>) -> Result<RangeSummary, Finding> {
    let after = after.map(|range| range.summary.closing);
    range::audit(range.dir.path(), after, &town.fixture.network, &|_, _| {}).map_err(finding)
}

fn finding(failure: Failure) -> Finding {
    let Failure::Finding(finding) = failure else { panic!("{failure}") };
    finding
}

fn retire(town: &mut Town, redemption: &Redemption) {
    let NamedOrder { name, order, .. } = redemption.retirement(&town.fixture.network, 1, 0);
    let purpose = Some(Box::new(Purpose::Name(name.into())));
    town.sign(0, Body::Send { to: order.to, amount: order.amount, minute: 0, purpose, tag: None, due: None });
}

/// Overdrafts, forks, false and repeated claims, and accounts that are anchored before their payers. At the end all is anchored.
fn hostile_town(seed: u64) -> Town {
    let (mut rng, mut town) = (ChaCha8Rng::seed_from_u64(seed), Town::new(&[100, 50, 20, 0, 0]));
    let mut sends = Vec::new();
    for _ in 0..120 {
        let (one, other) = (rng.random_range(1..6), rng.random_range(0..6));
        match rng.random_range(0..12) {
            0..5 => sends.push((one, other, town.pay(one, other, rng.random_range(1..40)))),
            5 => sends.push((one, other, town.send(one, other, rng.random_range(1..40)))),
            6 | 7 if !sends.is_empty() => {
                let (_, payee, source) = sends[rng.random_range(0..sends.len())];
                town.sign(if rng.random_bool(0.8) { payee } else { one }, Body::Receive { source });
            }
            8 if let Some(&(payer, _, last)) = sends.last()
                && !town.lattice.is_anchored(town.at(&last))
                && town.lattice.is_winner(town.at(&last)) =>
            {
                town.fork(payer, &last, true);
            }
            9 => _ = town.pay(0, one, 30),
            _ => town.anchor_only(Vec::from_iter((0..6).filter(|_| rng.random_bool(0.4)))),
        }
    }
    town.anchor();
    town.close(5, 0);
    for redemption in CashBook::whole(&town.lattice).owed(&Withheld::new()).iter().step_by(2) {
        retire(&mut town, redemption);
    }
    town.anchor();
    town
}

/// Exports and audits ranges that end at these checkpoints, and compares them with a whole export.
pub fn assert_agreement(town: &Town, ends: impl IntoIterator<Item = u64>) -> Vec<Range> {
    let network = &town.fixture.network;
    let whole =
        Audit::of(network, &Evidence::start(&town.lattice).step(&town.lattice, usize::MAX).unwrap()[..]).unwrap();
    let dir = TempDir::new().unwrap();
    whole.fill(&mut TableWriter::create(dir.path(), network, &Labels::default()).unwrap(), &|_, _| {}).unwrap();

    let mut ranges = Vec::new();
    for last in ends {
        let range = export(town, ranges.last(), Some(last)).unwrap();
        assert_eq!(audit(town, &range, ranges.last()), Ok(range.summary));
        ranges.push(range);
    }
    for (name, titles) in [(POSTINGS, 1), (PAYMENTS, 2)] {
        let rows = |dir: &TempDir| {
            Vec::from_iter(fs::read_to_string(dir.path().join(name)).unwrap().lines().skip(titles).map(String::from))
        };
        assert_eq!(Vec::from_iter(ranges.iter().flat_map(|range| rows(&range.dir))), rows(&dir));
    }
    assert_eq!(ranges.last().unwrap().summary.money, whole.summary().money);
    ranges
}

#[test]
fn ranges_give_the_tables_and_the_totals_of_a_whole_export() {
    let (mut forfeited, mut redeemed) = (0, 0);
    for seed in 0..30 {
        println!("seed {seed}");
        let town = hostile_town(seed);
        let last = town.lattice.last_checkpoint().0;
        let ranges = assert_agreement(&town, (1..last).step_by(4 + seed as usize % 9).chain([last]));
        let money = ranges.last().unwrap().summary.money;
        (forfeited, redeemed) = (forfeited + money.forfeited, redeemed + money.redeemed);
    }
    assert!(forfeited > 0 && redeemed > 0);
}

#[test]
fn a_range_passes_only_after_the_one_before_it_and_with_no_byte_changed() {
    let mut town = Town::new(&[100, 0]);
    let first = export(&town, None, None).unwrap();
    town.pay(1, 2, 30);
    town.anchor();
    let second = export(&town, Some(&first), None).unwrap();
    for after in [None, Some(&second)] {
        assert_eq!(audit(&town, &second, after), Err(Finding::Opening));
    }
    let foreign = range::audit(first.dir.path(), None, &Fixture::new(2).network, &|_, _| {});
    assert_eq!(foreign.map_err(finding), Err(Finding::Forged(1)));
    for path in [EVIDENCE, OPENING, CLOSING, POSTINGS, PAYMENTS].map(|name| second.dir.path().join(name)) {
        let honest = fs::read(&path).unwrap();
        let flipped = |at: usize| [&honest[..at], &[honest[at] ^ 1], &honest[at + 1..]].concat();
        for doctored in (0..honest.len()).map(flipped).chain([honest[..honest.len() - 2].into(), honest.repeat(2)]) {
            fs::write(&path, doctored).unwrap();
            assert!(audit(&town, &second, Some(&first)).is_err(), "{path:?}");
        }
        fs::write(&path, honest).unwrap();
    }
    assert_eq!(audit(&town, &second, Some(&first)), Ok(second.summary));

    let refusal = |town: &Town, last| {
        RangeEvidence::start(&town.lattice, range::request(Some(second.dir.path()), last).unwrap()).err()
    };
    assert_eq!([None, Some(3)].map(|last| refusal(&town, last)), [NoRange::Empty(2), NoRange::TooFar(2)].map(Some));
    assert_eq!(refusal(&hostile_town(0), None), Some(NoRange::NotContinued(2)));
}

#[test]
fn a_range_holds_the_ledger_and_the_agency_to_what_earlier_ranges_have_shown() {
    let finding = |misdeed: fn(&mut Town, &Redemption)| {
        let mut town = Town::new(&[100, 0, 50]);
        town.pay(3, 0, 10);
        town.anchor();
        let retired = CashBook::whole(&town.lattice).owed(&Withheld::new())[0];
        retire(&mut town, &retired);
        town.anchor();
        town.close(1, 2);
        let first = export(&town, None, None).unwrap();
        misdeed(&mut town, &retired);
        town.anchor();
        match export(&town, Some(&first), None) {
            Err(Finding::Closing(_, why)) => why,
            Err(Finding::Retirement(_)) => "retired twice",
            other => other.map(|_| "none").unwrap(),
        }
    };
    assert_eq!(finding(|town, _| _ = town.close(2, 3)), "none");
    assert_eq!(finding(retire), "retired twice");
    assert_eq!(finding(|town, _| _ = town.send(1, 3, 1)), "a closed account pays only its heir");
    assert_eq!(finding(|town, _| _ = town.close(3, 1)), "its heir was closed");
    let late = |town: &mut Town, _: &Redemption| {
        let order =
            ClosingOrder::sign(&town.fixture.network, &town.keys[0], town.heads[3].account, town.heads[2].account, 2);
        town.sign(3, Body::Close(order.into()));
    };
    assert_eq!(finding(late), "its order had lapsed");
}

/// The tables are written anew each time, as a crooked exporter would.
fn assert_no_piece_can_be_left_out(town: &Town, range: &Range, after: &Range) {
    let (path, network) = (range.dir.path().join(EVIDENCE), &town.fixture.network);
    let honest = fs::read(&path).unwrap();
    let mut start = honest.iter().position(|byte| *byte == b'\n').unwrap() + 1;
    while let Some(length) = honest[start..].first_chunk() {
        let end = start + 4 + u32::from_le_bytes(*length) as usize;
        fs::write(&path, [&honest[..start], &honest[end..]].concat()).unwrap();
        let exported = range::export(range.dir.path(), Some(after.dir.path()), network, &Labels::default(), &|_, _| {});
        assert!(exported.is_err(), "the piece at byte {start}");
        start = end;
    }
}

#[test]
fn a_range_follows_a_new_ledger_key_and_never_goes_back_to_the_old() {
    let mut town = Town::new(&[100, 50]);
    let network = town.fixture.network.clone();
    let anchored = town.pay(1, 2, 5);
    town.anchor();
    town.fork(1, &anchored, false);
    let mut repeated = vec![town.send(1, 2, 6), town.send(2, 1, 7)];
    repeated.sort();
    let ((after, prev), key) = (town.lattice.last_checkpoint(), SecretKey::from_seed([1; 32]));
    let successor = Successor { key: key.public(), after, repeats_to: after + 2 };
    let handover = Some(Handover::sign(&network, &town.keys[0], 1, successor).into());
    let carrier = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) };
    let repeat = Checkpoint::sign(&network, &key, after + 2, carrier.hash(&network), repeated);
    for checkpoint in [&carrier, &repeat] {
        town.lattice.insert_checkpoint(checkpoint);
        town.lattice.update();
    }
    let mut ranges = assert_agreement(&town, [after + 1, after + 2]);
    assert_no_piece_can_be_left_out(&town, &ranges[1], &ranges[0]);

    let forged = Block::after(&town.heads[2], send(town.heads[1].account, 9));
    let by_thief =
        Checkpoint::sign(&network, &town.fixture.ledger, after + 3, repeat.hash(&network), vec![network.id(&forged)]);
    let pieces = [
        vec![0],
        postcard::to_stdvec(&(1_u8, forged)).unwrap(),
        postcard::to_stdvec(&(0_u8, by_thief)).unwrap(),
        vec![4],
    ];
    let pieces = pieces.map(|bytes| [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()).concat();
    let (dir, previous) = (TempDir::new().unwrap(), ranges.remove(1).dir);
    fs::write(dir.path().join(EVIDENCE), [&b"kestrel evidence of a range 1\n"[..], &pieces].concat()).unwrap();
    let exported = range::export(dir.path(), Some(previous.path()), &network, &Labels::default(), &|_, _| {});
    assert_eq!(exported.map_err(finding), Err(Finding::Forged(after + 3)));
}

#[test]
fn a_hand_in_that_a_new_ledger_key_has_voided_is_reported_and_is_not_paid() {
    let mut town = Town::new(&[100, 50]);
    let network = town.fixture.network.clone();
    let ((after, prev), key) = (town.lattice.last_checkpoint(), SecretKey::from_seed([1; 32]));
    let sends = [(1, 30_u64), (2, 20)].map(|(stall, cents)| (town.pay(stall, 0, cents), cents));
    for (send, cents) in sends {
        retire(&mut town, &Redemption { send, amount: cents.try_into().unwrap(), ordinal: send.seq, received: 0 });
    }
    town.fork(1, &sends[0].0, true);
    let successor = Successor { key: key.public(), after, repeats_to: after + 2 };
    let handover = Some(Handover::sign(&network, &town.keys[0], 1, successor).into());
    let carrier = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) };
    let mut heads = town.heads.clone();
    heads.sort();
    let repeat = Checkpoint::sign(&network, &key, after + 2, carrier.hash(&network), heads);
    for checkpoint in [&carrier, &repeat] {
        town.lattice.insert_checkpoint(checkpoint);
        town.lattice.update();
    }
    let book = CashBook::whole(&town.lattice);
    let payouts =
        [(1, 30, 30), (2, 20, 0)].map(|(at, retired, voided)| (town.heads[at].account, Payout { retired, voided }));
    assert_eq!(book.payouts(&town.lattice, &book.batches()[0], &Withheld::new()), Some(payouts.into()));
    let whole = Audit::of(&network, &Evidence::start(&town.lattice).step(&town.lattice, usize::MAX).unwrap()[..]);
    assert_eq!(whole.unwrap().summary().voided, 30);
    // The rival hands in one cent, which a range counts though the agency has not claimed it.
    assert_eq!(export(&town, None, None).unwrap().summary.voided, 29);
}

#[test]
fn a_whole_audit_calls_provisional_all_that_its_last_checkpoint_lacks() {
    let mut town = Town::new(&[100, 0]);
    let at_checkpoint = export(&town, None, None).unwrap().summary.money;
    let to = town.heads[2].account;
    town.sign(1, send(to, 30));
    town.lattice.update();
    let evidence = Evidence::start(&town.lattice).step(&town.lattice, usize::MAX).unwrap();
    let money = Audit::of(&town.fixture.network, &evidence[..]).unwrap().summary().money;
    assert_eq!(money, kestrel_agency::Money { settled: 70, provisional: 30, ..at_checkpoint });
}
