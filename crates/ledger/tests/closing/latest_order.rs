//! The ledger carries out only the agency's latest order, only while its condition holds, and only within the quota.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::*;

const DAY: u32 = 24 * 60;

impl Office {
    /// Loses the database and the process. Only the entries come back, as they would from the notaries.
    fn refill(&mut self, daily_closings: usize, minute: u32) {
        let mut refilled = in_memory(&self.fixture.network);
        for number in 1..=self.database.tip().unwrap().number {
            refilled.append(&self.database.entry(number).unwrap()).unwrap();
        }
        self.database = refilled;
        self.restart(daily_closings, minute);
    }

    fn open_with_grant(&mut self, account: u64) -> BlockId {
        let open = self.fixture.open(account);
        self.ledger.lattice.insert(&self.fixture.network.id(&open), &open, None);
        self.pay(0, account, 10)
    }

    fn recall(&self, account: u64, cents: u64, given: u64) -> ClosingInstruction {
        let terms = ClosingTerms { given, uncollected: Some(cents) };
        with_terms(&self.fixture, order(&self.fixture, account, 0, 1000), terms)
    }

    fn give(&mut self, instruction: ClosingInstruction, minute: u32) {
        self.ledger.settlement.hear_closing_orders([instruction], minute);
        self.finish();
    }
}

#[test]
fn a_recall_that_has_waited_closes_only_an_account_that_is_as_the_agency_saw_it() {
    let mut office = Office::new();
    let [idle, collected, paid, granted_again] = [10, 11, 12, 13];
    let grants = [idle, collected, paid, granted_again].map(|account| office.open_with_grant(account));
    office.finish();
    office.restart(0, MINUTE);
    for account in idle..=granted_again {
        office.give(office.recall(account, 10, 1), MINUTE);
    }
    office.sign(collected, Body::Receive { source: grants[1] });
    office.pay(OWNER, paid, 1);
    office.pay(0, granted_again, 1);
    office.finish();
    office.refill(200, MINUTE);
    assert_eq!(Vec::from_iter(office.ledger.lattice.closed_accounts()), [office.account(idle)]);
}

#[test]
fn a_recall_is_carried_out_only_if_it_was_given_after_cashing_out_had_ended() {
    for (ends, given, now, is_closed) in [
        (None, MINUTE, MINUTE, false),
        (Some(MINUTE + 1), MINUTE, MINUTE + DAY, false),
        (Some(MINUTE + 1), MINUTE + DAY, MINUTE, false),
        (Some(MINUTE), MINUTE, MINUTE, true),
    ] {
        let mut office = Office::new();
        office.open_with_grant(10);
        office.finish();
        office.cashing_out_ends = ends;
        office.restart(200, now);
        office.give(office.recall(10, 10, u64::from(given) * 60_000), now);
        assert_eq!(office.heir_of(10).is_some(), is_closed, "{ends:?} {given} {now}");
    }
}

#[test]
fn no_balance_is_forwarded_to_a_stolen_phone_that_the_quota_leaves_open() {
    for (first, second) in [(OWNER, HEIR), (HEIR, OWNER)] {
        for quota in [1, 2] {
            let mut office = Office::new();
            office.restart(quota, MINUTE);
            office.order(first, second);
            office.order(second, STALL);
            office.finish();
            assert_eq!([first, second].map(|it| office.heir_of(it).is_some()), [quota == 2, true]);
        }
    }
}

#[test]
fn a_calendar_that_is_reset_and_corrected_frees_no_quota() {
    let mut office = Office::new();
    office.restart(1, MINUTE);
    (1..4).for_each(|account| office.order(account, 0));
    office.finish();
    office.restart(1, 10);
    office.ledger.settlement.hear_closing_orders(None::<ClosingInstruction>, MINUTE + 5);
    office.finish();
    assert_eq!(office.ledger.lattice.closed_accounts().count(), 1);
}

#[test]
fn a_closing_by_a_fast_calendar_counts_for_one_day_from_its_correction() {
    let mut office = Office::new();
    office.restart(1, MINUTE + 365 * DAY);
    office.give(order(&office.fixture, 1, 0, 1000), MINUTE + 365 * DAY);
    office.give(order(&office.fixture, 2, 0, 1000), MINUTE);
    office.restart(1, MINUTE + DAY - 5);
    assert_eq!(office.ledger.lattice.closed_accounts().count(), 1);
    office.restart(1, MINUTE + DAY + 5);
    assert_eq!(office.ledger.lattice.closed_accounts().count(), 2);
}

#[test]
fn a_recall_waits_for_the_end_of_a_bundle() {
    let mut office = Office::new();
    office.open_with_grant(10);
    office.finish();
    office.ledger.is_admitting = true;
    office.give(office.recall(10, 10, 1), MINUTE);
    assert_eq!(office.heir_of(10), None);
    office.ledger.is_admitting = false;
    office.finish();
    assert_eq!(office.forwarded(10), 10);
}

#[test]
fn the_orders_and_the_quota_of_a_database_of_format_4_move_into_its_entries() {
    let mut office = Office::new();
    let ClosingInstruction { account, order, .. } = order(&office.fixture, OWNER, HEIR, 1000);
    let used_quota = (Note::Closed(office.fixture.address(4)), Some(MINUTE.into()));
    office.database.write_notes(&[(Note::Closing(account, order), Some(0)), used_quota].into()).unwrap();
    office.restart(1, MINUTE);
    assert!(!office.database.notes().unwrap().keys().any(|it| matches!(it, Note::Closing(..) | Note::Closed(_))));
    office.refill(1, MINUTE + 1);
    assert_eq!(office.heir_of(OWNER), None);
    office.refill(1, MINUTE + DAY);
    assert_eq!(office.heir_of(OWNER), Some(office.account(HEIR)));
}

#[test]
fn an_order_of_format_4_that_may_be_a_recall_is_not_carried_out_unasked() {
    let mut office = Office::new();
    let ClosingInstruction { account, order, .. } = order(&office.fixture, OWNER, 0, 1000);
    office.database.write_notes(&[(Note::Closing(account, order), Some(0))].into()).unwrap();
    office.restart(1, MINUTE);
    assert_eq!(office.heir_of(OWNER), None);
}

/// What the agency has ordered and what has been closed, kept naively.
#[derive(Default)]
struct Model {
    given: Vec<ClosingInstruction>,
    latest: BTreeMap<u64, ClosingInstruction>,
    used: BTreeSet<u64>,
    closed_at: BTreeMap<u64, u32>,
}

impl Model {
    const QUOTA: usize = 2;

    fn check(&mut self, office: &Office, minute: u32, seed: u64) {
        let (mut is_any_due, mut is_recall_due, mut has_recalled) = (false, false, false);
        for (account, latest) in &self.latest {
            let holds = !(latest.is_recall() && self.used.contains(account));
            match office.heir_of(*account) {
                Some(heir) if !self.closed_at.contains_key(account) => {
                    assert!(holds, "seed {seed}: a recall has closed an account in use");
                    assert_eq!(office.ledger.lattice.address(heir), latest.order.heir, "seed {seed}");
                    self.closed_at.insert(*account, minute);
                    has_recalled |= latest.is_recall();
                }
                Some(_) => {}
                None if latest.is_recall() => is_recall_due |= holds,
                None => is_any_due = true,
            }
        }
        let today = self.closed_at.values().filter(|closed| minute - **closed < DAY).count();
        assert!(today <= Self::QUOTA, "seed {seed}: {today} closings in a day");
        assert!(today == Self::QUOTA || !is_any_due, "seed {seed}: an order has been forgotten");
        assert!(today >= Self::QUOTA / 2 || !is_recall_due, "seed {seed}: a recall has been forgotten");
        assert!(today <= Self::QUOTA / 2 || !has_recalled, "seed {seed}: a recall has taken over half of the quota");
    }
}

#[test]
fn no_refill_second_process_or_replayed_order_changes_what_is_closed() {
    for seed in 0..8 {
        let (mut office, mut model, mut minute) = (Office::new(), Model::default(), MINUTE);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let grants = BTreeMap::from_iter((10..26).map(|account| (account, office.open_with_grant(account))));
        office.finish();
        office.restart(Model::QUOTA, minute);
        let mut other = std::mem::replace(&mut office.ledger, Process::new(&office.fixture));
        office.restart(Model::QUOTA, minute);
        for given in 1..60 {
            let account = rng.random_range(10..26);
            let mut delivered = None;
            match rng.random_range(0..12) {
                0..5 => {
                    let may_recall = model.latest.get(&account).is_none_or(ClosingInstruction::is_recall);
                    // An agency on an old disk gives a later order an earlier last checkpoint.
                    let order = order(&office.fixture, account, rng.random_range(1..5), rng.random_range(900..1100));
                    let instruction = if may_recall && rng.random_bool(0.4) {
                        office.recall(account, 10, given)
                    } else {
                        with_terms(&office.fixture, order, ClosingTerms { given, uncollected: None })
                    };
                    model.given.push(instruction);
                    model.latest.insert(account, instruction);
                    delivered = Some(instruction);
                }
                5 | 6 => delivered = model.given.choose(&mut rng).copied(),
                7 if office.heir_of(account).is_none() => {
                    model.used.insert(account);
                    office.sign(account, Body::Receive { source: grants[&account] });
                }
                8 => office.refill(Model::QUOTA, minute),
                9 | 10 => std::mem::swap(&mut office.ledger, &mut other),
                _ => minute += rng.random_range(0..2 * DAY),
            }
            office.ledger.settlement.hear_closing_orders(delivered, minute);
            office.ledger.finish(&mut office.database);
            model.check(&office, minute, seed);
        }
        assert!(model.closed_at.len() >= Model::QUOTA, "seed {seed}");
    }
}
