//! Which time counts towards the deadline of a send whose money has not come.

use std::time::Duration;

use crate::rig::*;
use kestrel_lattice::fixture::send;
use kestrel_lattice::*;
use kestrel_ledger::*;

const SHORT: Settings = Settings { cheat_deadline: Duration::from_secs(100), ..SETTINGS };

/// A ledger with one waiting send. A cheat has claimed its source twice.
struct Waiting {
    process: Process,
    database: Sqlite,
    send: BlockId,
}

impl Waiting {
    fn new(settings: Settings, is_cheat: bool, notes: impl FnOnce(Address) -> NoteChanges) -> Self {
        let economy = Economy::new(0);
        let fixture = &economy.fixture;
        let (mut process, mut database) = (Process::new(fixture), in_memory(&fixture.network));
        database.write_notes(&notes(fixture.address(3))).unwrap();
        process.restart(fixture, settings);
        economy.show(&mut process.lattice);
        let source =
            fixture.network.id(&Block::after(&economy.blocks[ACCOUNTS as usize].0, send(fixture.address(1), 70)));
        let mut head = economy.blocks[1].0;
        for _ in 0..=u8::from(is_cheat) {
            head = add(&mut process, fixture, 1, head, Body::Receive { source });
        }
        let send = add(&mut process, fixture, 1, head, send(fixture.address(2), 70));
        Self { process, database, send }
    }

    /// Takes so many steps, each `gap` after the last, and tells whether the send has been forced.
    fn is_forced_after(&mut self, steps: u32, gap: Duration) -> bool {
        for _ in 0..steps {
            self.process.now += gap - SETTINGS.interval;
            self.process.step(&mut self.database).unwrap();
        }
        let lattice = &self.process.lattice;
        lattice.is_anchored(lattice.find(&self.send).unwrap())
    }
}

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);

#[test]
fn by_default_only_the_agency_forces_the_send_of_an_account_that_has_not_cheated() {
    let mut case = Waiting::new(SETTINGS, false, |_| NoteChanges::new());
    let waited = (1000 * DAY).as_millis() as u64;
    case.database.write_notes(&[(Note::Waiting(case.send), Some(waited))].into()).unwrap();
    assert!(!case.is_forced_after(100, DAY));
    assert!(case.process.settlement.force(&case.process.lattice, case.send));
    assert!(case.is_forced_after(3, SECOND));
}

#[test]
fn a_send_that_is_forced_at_another_process_is_anchored() {
    let mut case = Waiting::new(SETTINGS, false, |_| NoteChanges::new());
    assert!(!case.is_forced_after(30, SECOND));
    case.database.write_notes(&[(Note::Forced(case.send), Some(0))].into()).unwrap();
    assert!(case.is_forced_after(3, SECOND));
    case.is_forced_after(3, SECOND);
    assert!(!case.database.notes().unwrap().contains_key(&Note::Forced(case.send)));
}

#[test]
fn a_pause_does_not_count() {
    let mut case = Waiting::new(SHORT, true, |_| NoteChanges::new());
    assert!(!case.is_forced_after(10, DAY));
    assert!(case.is_forced_after(100, SECOND));
}

/// The ledger looks at so many only now and then.
#[test]
fn among_very_many_waits_time_counts_in_full_and_a_pause_does_not() {
    let (mut case, fixture) = (Waiting::new(SHORT, true, |_| NoteChanges::new()), Economy::new(0).fixture);
    let mut head = case.send;
    for _ in 0..20_000 {
        head = add(&mut case.process, &fixture, 1, head, send(fixture.address(2), 70));
    }
    assert!(!case.is_forced_after(10, DAY));
    assert!(!case.is_forced_after(70, SECOND));
    assert!(case.is_forced_after(10, SECOND));
}

#[test]
fn time_with_a_full_disk_does_not_count() {
    let mut case = Waiting::new(SHORT, true, |_| NoteChanges::new());
    case.process.settlement.set_storage_full(true);
    assert!(!case.is_forced_after(200, SECOND));
    case.process.settlement.set_storage_full(false);
    assert!(!case.is_forced_after(90, SECOND));
    assert!(case.is_forced_after(20, SECOND));
}

#[test]
fn time_in_which_it_waits_for_a_gateway_does_not_count() {
    let mut case = Waiting::new(SHORT, true, |gateway| [(Note::Gateway(gateway), Some(0))].into());
    assert!(!case.is_forced_after(200, SECOND));
    case.process.settlement.overrule().unwrap();
    assert!(!case.is_forced_after(90, SECOND));
    assert!(case.is_forced_after(20, SECOND));
}

#[test]
fn time_with_no_gateway_linked_does_not_count() {
    let mut case = Waiting::new(SHORT, true, |_| NoteChanges::new());
    let linked = || [holding(Address::default(), 0)];
    case.process.settlement.hear(linked());
    assert!(!case.is_forced_after(45, SECOND));
    case.process.settlement.hear([]);
    assert!(!case.is_forced_after(200, SECOND));
    case.process.settlement.hear(linked());
    assert!(!case.is_forced_after(45, SECOND));
    assert!(case.is_forced_after(20, SECOND));
}

/// A ledger at which account 1 claims a cheat's send that loses, and spends that money.
struct Victim {
    economy: Economy,
    process: Process,
    database: Sqlite,
}

impl Victim {
    const CHEAT: u64 = 2;

    fn new() -> Self {
        let economy = Economy::new(0);
        let (mut process, database) = (Process::new(&economy.fixture), in_memory(&economy.fixture.network));
        process.restart(&economy.fixture, SHORT);
        economy.show(&mut process.lattice);
        Self { economy, process, database }
    }

    fn open(&self, account: u64) -> BlockId {
        self.economy.blocks[account as usize].0
    }

    fn id(&self, after: BlockId, body: &Body) -> BlockId {
        self.economy.fixture.network.id(&Block::after(&after, body.clone()))
    }

    fn add(&mut self, account: u64, after: BlockId, body: Body) -> BlockId {
        add(&mut self.process, &self.economy.fixture, account, after, body)
    }

    fn pay(&self, payee: u64, cents: u64) -> Body {
        send(self.economy.fixture.address(payee), cents)
    }

    fn invented_claim(&self) -> Body {
        Body::Receive { source: BlockId { seq: 99, ..self.open(0) } }
    }

    /// So many sends after one block, each of which beats those before it.
    fn rivals(&self, after: BlockId, payee: u64, count: u64) -> Vec<Body> {
        let mut rivals = Vec::from_iter((1..=count).map(|cents| self.pay(payee, cents)));
        rivals.sort_by_key(|body| std::cmp::Reverse(self.id(after, body)));
        rivals
    }

    /// Account 1 claims this send, and spends it.
    fn spend(&mut self, source: BlockId) -> BlockId {
        let claim = self.add(1, self.open(1), Body::Receive { source });
        self.add(1, claim, self.pay(5, 1))
    }

    /// As the driver does, it goes on at once after a checkpoint that was full. Those of the rig hold only five blocks.
    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.process.step(&mut self.database).unwrap();
            while self.process.settlement.due() <= self.process.now {
                self.process.now -= SETTINGS.interval;
                self.process.step(&mut self.database).unwrap();
            }
        }
    }

    fn is_final(&self, id: &BlockId) -> bool {
        self.process.lattice.status(self.process.lattice.find(id).unwrap()).is_final
    }

    fn is_finally_applied(&self, id: &BlockId) -> bool {
        let lattice = &self.process.lattice;
        self.is_final(id) && lattice.status(lattice.find(id).unwrap()).verdict == Verdict::Applied
    }

    fn restart(&mut self) {
        self.process.restart(&self.economy.fixture, SHORT);
    }
}

#[test]
fn a_lower_rival_does_not_start_the_cheat_s_hour_again() {
    for restarts in [false, true] {
        let mut case = Victim::new();
        let fork = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
        let mut rivals = case.rivals(fork, 1, 7).into_iter();
        let loser = case.add(Victim::CHEAT, fork, rivals.next().unwrap());
        let bounced = case.spend(loser);
        for (turn, rival) in rivals.enumerate() {
            assert!(turn > 4 || !case.is_final(&bounced), "the hour is not cut short either");
            case.add(Victim::CHEAT, fork, rival);
            if restarts {
                case.restart();
            }
            case.wait(23);
        }
        assert!(case.is_final(&bounced));
        audit(&mut case.database, &case.process.lattice);
    }
}

/// The rival's place had a receive, which has no wait of its own.
#[test]
fn a_rival_further_back_does_not_start_the_cheat_s_hour_again() {
    let mut case = Victim::new();
    let claim = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
    let first = case.add(Victim::CHEAT, claim, case.pay(3, 1));
    let fork = case.add(Victim::CHEAT, first, Body::Receive { source: BlockId { seq: 98, ..case.open(0) } });
    let rivals = case.rivals(fork, 1, 2).into_iter();
    let loser = rivals.map(|rival| case.add(Victim::CHEAT, fork, rival)).max().unwrap();
    let bounced = case.spend(loser);
    case.wait(90);
    let lowest = case.rivals(first, 3, 1000).pop().unwrap();
    assert!(case.add(Victim::CHEAT, first, lowest) < fork);
    case.wait(30);
    assert!(case.is_final(&bounced));
}

#[test]
fn a_cheat_s_later_send_has_an_hour_of_its_own() {
    let mut case = Victim::new();
    let fork = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
    let rivals = case.rivals(fork, 1, 2).into_iter();
    let winner = rivals.map(|rival| case.add(Victim::CHEAT, fork, rival)).last().unwrap();
    case.wait(90);
    let later = case.add(Victim::CHEAT, winner, case.pay(1, 1));
    case.wait(90);
    assert!(case.is_final(&winner) && !case.is_final(&later));
}

/// The cheat's rival follows claims of many sends of account 3's. Each of those is postponed in its turn, by a new fork of
/// account 4's, which is shown just before the hour of the last one ends.
#[test]
fn a_cheat_s_hour_does_not_wait_for_postponed_money() {
    let mut case = Victim::new();
    let mut heads = [Victim::CHEAT, 3, 4].map(|account| case.open(account));
    heads[2] = case.add(4, heads[2], case.invented_claim());
    let mut turns = Vec::new();
    for _ in 0..5 {
        let [loser, winner] = case.rivals(heads[2], 3, 2).try_into().unwrap();
        let claim = Body::Receive { source: case.id(heads[2], &loser) };
        let (claimed, payment) = (case.id(heads[1], &claim), case.pay(Victim::CHEAT, 1));
        let (paid, won) = (case.id(claimed, &payment), case.id(heads[2], &winner));
        turns.push([(4, heads[2], loser), (4, heads[2], winner), (3, heads[1], claim), (3, claimed, payment)]);
        heads = [case.add(Victim::CHEAT, heads[0], Body::Receive { source: paid }), paid, won];
    }
    let rivals = case.rivals(heads[0], 1, 2).into_iter();
    let loser = rivals.map(|rival| case.add(Victim::CHEAT, heads[0], rival)).max().unwrap();
    let bounced = case.spend(loser);
    for turn in turns.into_iter().take(3) {
        turn.into_iter().for_each(|(account, after, body)| _ = case.add(account, after, body));
        case.wait(50);
    }
    assert!(case.is_final(&bounced));
    audit(&mut case.database, &case.process.lattice);
}

/// His fork follows so many waiting sends. Says whether his victim's send is final some seconds after his hour.
fn is_final_behind_waiting_sends(sends: u32) -> bool {
    let mut case = Victim::new();
    let mut fork = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
    for _ in 0..sends {
        fork = case.add(Victim::CHEAT, fork, case.pay(3, 1));
    }
    let rivals = case.rivals(fork, 1, 2).into_iter();
    let loser = rivals.map(|rival| case.add(Victim::CHEAT, fork, rival)).max().unwrap();
    let bounced = case.spend(loser);
    case.wait(120);
    case.is_final(&bounced)
}

#[test]
fn a_cheat_s_hour_is_no_longer_for_many_waiting_sends() {
    assert!(is_final_behind_waiting_sends(1));
    assert!(is_final_behind_waiting_sends(200), "the victim still waits");
}

/// Each cheat's rival waits for a send of the next one's, which turns out to be a loser just before the hour ends. The
/// rival is then postponed in its turn, and so does not wait. Says whether the victim's send is final soon after one hour.
fn is_final_behind_a_ring(cheats: &[u64]) -> bool {
    let mut case = Victim::new();
    let (mut claim, mut turns) = (case.invented_claim(), Vec::new());
    let mut loser = case.open(0);
    for (place, &cheat) in cheats.iter().enumerate().rev() {
        let fork = case.id(case.open(cheat), &claim);
        let payee = if place == 0 { 1 } else { cheats[place - 1] };
        let [losing, winning] = case.rivals(fork, payee, 2).try_into().unwrap();
        loser = case.id(fork, &losing);
        turns.insert(0, [(cheat, case.open(cheat), claim), (cheat, fork, losing), (cheat, fork, winning)]);
        claim = Body::Receive { source: loser };
    }
    let bounced = case.spend(loser);
    for turn in turns {
        turn.into_iter().for_each(|(account, after, body)| _ = case.add(account, after, body));
        case.wait(60);
    }
    case.wait(120_u64.saturating_sub(60 * cheats.len() as u64));
    case.is_final(&bounced)
}

#[test]
fn a_ring_of_cheats_has_only_one_hour() {
    assert!(is_final_behind_a_ring(&[2]));
    assert!(is_final_behind_a_ring(&[2, 3, 4]), "the victim still waits");
}

/// Each of the cheat's sends follows a claim of one of account 3's, which does not cheat, and waits for his last.
#[test]
fn a_cheat_s_hour_is_no_longer_for_an_accomplice_with_whom_he_takes_turns() {
    let mut case = Victim::new();
    // Each turn would fill one of the rig's checkpoints, and the next would follow at once.
    let settings = Settings { most: Settings::DEFAULT.most, ..SHORT };
    case.process.restart(&case.economy.fixture, settings);
    let mut fork = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
    let mut accomplice = case.open(3);
    for _ in 0..100 {
        let paid = case.add(Victim::CHEAT, fork, case.pay(3, 1));
        let claim = case.add(3, accomplice, Body::Receive { source: paid });
        accomplice = case.add(3, claim, case.pay(Victim::CHEAT, 1));
        fork = case.add(Victim::CHEAT, paid, Body::Receive { source: accomplice });
    }
    let rivals = case.rivals(fork, 1, 2).into_iter();
    let loser = rivals.map(|rival| case.add(Victim::CHEAT, fork, rival)).max().unwrap();
    let bounced = case.spend(loser);
    case.wait(95);
    assert!(!case.is_final(&bounced), "the hour is not cut short either");
    case.wait(25);
    assert!(case.is_final(&bounced));
    audit(&mut case.database, &case.process.lattice);
}

/// The victim's money comes from a send of account 3's, which is applied, but needs money that is postponed. Just before the
/// cheat's hour ends, that send gets a rival which is not covered, and so waits.
#[test]
fn the_rival_of_a_postponed_send_has_no_hour_of_its_own() {
    let mut case = Victim::new();
    let fork = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
    let rivals = case.rivals(fork, 4, 2).into_iter();
    let loser = rivals.map(|rival| case.add(Victim::CHEAT, fork, rival)).max().unwrap();

    let minted = case.economy.blocks[ACCOUNTS as usize].0;
    let grant = case.add(0, minted, case.pay(4, 1));
    let mut head = case.open(4);
    for source in [grant, loser] {
        head = case.add(4, head, Body::Receive { source });
    }
    let postponed = case.add(4, head, case.pay(3, 2));
    let claim = case.add(3, case.open(3), Body::Receive { source: postponed });
    let claim = case.add(3, claim, case.invented_claim());
    let applied = case.add(3, claim, case.pay(1, 1));
    let bounced = case.spend(applied);
    case.wait(90);
    assert!(!case.is_final(&bounced) && case.process.settlement.waiting_sends().len() == 1);

    let rival = (2..).map(|cents| case.pay(5, cents)).find(|body| case.id(claim, body) < applied).unwrap();
    case.add(3, claim, rival);
    case.wait(40);
    assert!(case.is_final(&bounced));
    audit(&mut case.database, &case.process.lattice);
}

/// The rival that beats the victim's money is a receive behind a waiting send. Just before the hour ends, a send beats both.
#[test]
fn a_rival_that_beats_a_receive_does_not_start_the_cheat_s_hour_again() {
    for restarts in [false, true] {
        let mut case = Victim::new();
        let claim = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
        let fork = case.add(Victim::CHEAT, claim, case.pay(3, 1));
        let rivals = case.rivals(fork, 1, 1000);
        let receive = Body::Receive { source: BlockId { seq: 98, ..case.open(0) } };
        let receive = case.add(Victim::CHEAT, fork, receive);
        let loser = case.add(Victim::CHEAT, fork, rivals[0].clone());
        let bounced = case.spend(loser);
        case.wait(90);
        let lowest = case.add(Victim::CHEAT, fork, rivals[999].clone());
        assert!(lowest < receive && receive < loser);
        if restarts {
            case.restart();
        }
        case.wait(5);
        assert!(!case.is_final(&bounced), "the hour is not cut short either");
        case.wait(25);
        assert!(case.is_final(&bounced), "the victim still waits");
        audit(&mut case.database, &case.process.lattice);
    }
}

/// The payer's first send waits for an invented source, and its second for money that account 3 pays back out of the first.
/// Returns that second send.
fn send_money_round() -> (Victim, BlockId) {
    let mut case = Victim::new();
    let grant = case.add(0, case.economy.blocks[ACCOUNTS as usize].0, case.pay(Victim::CHEAT, 5));
    let head = case.add(Victim::CHEAT, case.open(Victim::CHEAT), Body::Receive { source: grant });
    let head = case.add(Victim::CHEAT, head, case.invented_claim());
    let first = case.add(Victim::CHEAT, head, case.pay(3, 10));
    let claim = case.add(3, case.open(3), Body::Receive { source: first });
    let back = case.add(3, claim, case.pay(Victim::CHEAT, 1));
    let head = case.add(Victim::CHEAT, first, Body::Receive { source: back });
    let second = case.add(Victim::CHEAT, head, case.pay(1, 1));
    (case, second)
}

#[test]
fn a_cheat_who_claims_twice_after_his_hour_still_has_the_grace() {
    for exposed_after in [10, 200] {
        let (mut case, second) = send_money_round();
        case.wait(exposed_after);
        case.add(Victim::CHEAT, second, case.invented_claim());
        case.wait(120);
        assert!(case.is_finally_applied(&second), "it has had no grace");
    }
}

#[test]
fn a_cheat_whose_fork_is_decided_waits_until_his_account_is_forced_and_then_has_the_grace() {
    for exposed_after in [10, 200] {
        let (mut case, second) = send_money_round();
        case.wait(exposed_after);
        case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.pay(4, 1));
        case.wait(120);
        assert!(!case.is_final(&second), "arrears alone have ended the wait");
        let overdue = case.process.settlement.report().overdue_payers;
        let payer = overdue.iter().find(|payer| payer.address == second.account).expect("the console warns of him");
        assert_eq!((payer.sends, payer.cents), (2, 11));

        assert_eq!(case.process.settlement.force_account(&case.process.lattice, second.account), Some(second));
        case.wait(20);
        assert!(case.is_finally_applied(&second), "it has had no grace");
        assert_eq!(*case.process.settlement.report().overdue_payers, []);
        audit(&mut case.database, &case.process.lattice);
    }
}

/// So many losers are not read, and may hide a second receive.
#[test]
fn an_account_with_more_losers_than_are_read_has_the_cheat_s_hour() {
    for losers in [debts::MOST_LOSERS, debts::MOST_LOSERS + 1] {
        let (mut case, second) = send_money_round();
        case.wait(10);
        let mut head = case.open(Victim::CHEAT);
        for _ in 0..losers {
            head = case.add(Victim::CHEAT, head, case.pay(4, 1));
        }
        case.wait(120);
        assert_eq!(case.is_final(&second), losers > debts::MOST_LOSERS, "{losers} losers");
    }
}

#[test]
fn an_order_for_an_account_outlasts_a_restart_takes_no_longer_for_many_sends_and_spares_later_ones() {
    let mut case = Victim::new();
    let mut last = case.add(Victim::CHEAT, case.open(Victim::CHEAT), case.invented_claim());
    for _ in 0..200 {
        last = case.add(Victim::CHEAT, last, case.pay(3, 1));
    }
    case.wait(5);
    assert_eq!(*case.process.settlement.report().overdue_payers, []);
    assert_eq!(case.process.settlement.force_account(&case.process.lattice, case.open(3).account), None);
    assert_eq!(case.process.settlement.force_account(&case.process.lattice, last.account), Some(last));
    let later = case.add(Victim::CHEAT, last, case.pay(3, 1));
    case.wait(2);
    case.restart();
    case.wait(20);
    assert!(case.is_final(&last));
    case.wait(300);
    assert!(!case.is_final(&later));
}

impl Victim {
    /// Account 1 spends an honest grant that the ledger gets only after three hours. Says whether that send ends as applied.
    fn waits_for_honest_money(&mut self, agencys_head: BlockId, head: BlockId) -> bool {
        self.wait(5);
        let lattice = &self.process.lattice;
        assert!(debts::Debts::new(lattice).is_in_arrears(lattice.account(&head.account).unwrap()));
        let claim = self.add(1, head, Body::Receive { source: self.id(agencys_head, &self.pay(1, 20)) });
        let purchase = self.add(1, claim, self.pay(4, 20));
        self.wait(300);
        self.add(0, agencys_head, self.pay(1, 20));
        self.wait(5);
        self.is_finally_applied(&purchase)
    }

    /// Orders the account closed, and returns its heir's address.
    fn close(&mut self, account: Address, heir: u64) -> Address {
        let (fixture, heir) = (&self.economy.fixture, self.economy.fixture.address(heir));
        let order = ClosingOrder::sign(&fixture.network, &fixture.key(0), account, heir, 1000);
        let terms = ClosingTerms { given: 1, uncollected: None };
        let order = ClosingInstruction::sign(&fixture.network, &fixture.key(0), account, order, terms);
        self.process.settlement.hear_closing_orders([order], 30_000_000);
        heir
    }

    /// The payer spends a grant of one cent twice. Returns the grant, the anchored winner, and the loser to this payee.
    fn spend_twice(&mut self, payer: u64, payee: u64) -> [BlockId; 3] {
        let grant = self.add(0, self.economy.blocks[ACCOUNTS as usize].0, self.pay(payer, 1));
        let fork = self.add(payer, self.open(payer), Body::Receive { source: grant });
        let winner = self.add(payer, fork, self.pay(3, 1));
        self.wait(5);
        [grant, winner, self.add(payer, fork, self.pay(payee, 1))]
    }
}

/// Account 1 has spent a cheat's money, and the cheat has repaid her. Returns the agency's head, her short send and his repayment.
fn repay_a_victim(case: &mut Victim) -> [BlockId; 3] {
    let [grant, winner, loser] = case.spend_twice(Victim::CHEAT, 1);
    let bounced = case.spend(loser);
    case.wait(5);
    let lattice = &case.process.lattice;
    let debt = debts::Debts::new(lattice).lost(lattice.account(&loser.account).unwrap()).pop().unwrap();
    let repayment = debt.repayment(lattice, debt.cents.try_into().unwrap(), 0);
    let grant = case.add(0, grant, case.pay(Victim::CHEAT, 1));
    let claim = case.add(Victim::CHEAT, winner, Body::Receive { source: grant });
    [grant, bounced, case.add(Victim::CHEAT, claim, repayment)]
}

#[test]
fn a_victim_who_has_not_heard_that_she_is_repaid_has_no_cheat_s_hour() {
    let mut case = Victim::new();
    let [grant, bounced, _] = repay_a_victim(&mut case);
    assert!(case.waits_for_honest_money(grant, bounced));
}

#[test]
fn a_top_up_that_waits_behind_a_purchase_gives_no_cheat_s_hour() {
    let mut case = Victim::new();
    let [grant, bounced, repayment] = repay_a_victim(&mut case);
    let claim = case.add(1, bounced, Body::Receive { source: case.id(grant, &case.pay(1, 20)) });
    let purchase = case.add(1, claim, case.pay(4, 20));
    case.wait(300);
    let lattice = &case.process.lattice;
    let debt = debts::Debts::new(lattice).due_short(lattice.account(&bounced.account).unwrap()).pop().unwrap();
    let top_up = debt.repayment(lattice, debt.cents.try_into().unwrap(), 0);
    let claim = case.add(1, purchase, Body::Receive { source: repayment });
    let top_up = case.add(1, claim, top_up);
    case.wait(300);
    assert!(!case.is_final(&purchase), "an honest send is forced");

    case.add(0, grant, case.pay(1, 20));
    case.wait(5);
    let lattice = &case.process.lattice;
    for send in [purchase, top_up] {
        assert!(case.is_final(&send) && lattice.status(lattice.find(&send).unwrap()).verdict == Verdict::Applied);
    }
}

#[test]
fn an_heir_who_tops_up_what_she_has_inherited_has_no_cheat_s_hour() {
    const HEIR: u64 = 3;
    let mut case = Victim::new();
    let [grant, bounced, _] = repay_a_victim(&mut case);
    let heir = case.close(bounced.account, HEIR);
    let claim = case.add(HEIR, case.open(HEIR), Body::Receive { source: case.id(grant, &case.pay(HEIR, 20)) });
    let purchase = case.add(HEIR, claim, case.pay(4, 20));
    case.wait(300);
    assert!(!case.is_final(&purchase));
    let lattice = &case.process.lattice;
    let debt = debts::Debts::new(lattice).inherited(lattice.account(&heir).unwrap()).pop().unwrap();
    let top_up = debt.repayment(lattice, debt.cents.try_into().unwrap(), 0);
    case.add(HEIR, purchase, top_up);
    case.wait(300);
    assert!(!case.is_final(&purchase), "an honest send is forced");

    case.add(0, grant, case.pay(HEIR, 20));
    case.wait(5);
    let lattice = &case.process.lattice;
    assert!(case.is_final(&purchase) && lattice.status(lattice.find(&purchase).unwrap()).verdict == Verdict::Applied);
}

#[test]
fn a_short_send_does_not_spare_a_cheat_whose_second_receive_has_lost() {
    let mut case = Victim::new();
    let open = case.open(Victim::CHEAT);
    let short = case.add(Victim::CHEAT, open, case.pay(1, 5));
    case.wait(5);
    let first = case.add(Victim::CHEAT, open, case.invented_claim());
    case.add(Victim::CHEAT, first, case.invented_claim());
    let claim = case.add(Victim::CHEAT, short, case.invented_claim());
    let send = case.add(Victim::CHEAT, claim, case.pay(1, 1));
    case.wait(90);
    assert!(case.is_final(&short) && !case.is_final(&send));
    case.wait(90);
    assert!(case.is_final(&send), "his send waits for ever");
}

/// She has forked on an old disk, and the loser has come to town while she is cut off. A cheat has the same blocks.
#[test]
fn an_owner_who_has_not_heard_that_she_has_forked_has_no_cheat_s_hour() {
    let mut case = Victim::new();
    let [grant, winner, _] = case.spend_twice(1, 5);
    assert!(case.waits_for_honest_money(grant, winner), "an honest send is forced");
}

#[test]
fn an_heir_who_confirms_a_purchase_that_the_closing_rejected_has_no_cheat_s_hour() {
    const HEIR: u64 = 3;
    let mut case = Victim::new();
    let (minted, closed) = (case.economy.blocks[ACCOUNTS as usize].0, case.open(1));
    case.wait(5);
    case.close(closed.account, HEIR);
    case.wait(5);
    let rejected = case.add(1, closed, case.pay(5, 7));
    let claim = case.add(HEIR, case.open(HEIR), Body::Receive { source: case.id(minted, &case.pay(HEIR, 30)) });
    let purchase = case.add(HEIR, claim, case.pay(4, 20));
    let lattice = &case.process.lattice;
    let debt = debts::Debts::new(lattice).lost(lattice.account(&rejected.account).unwrap()).pop().unwrap();
    let repayment = debt.repayment(lattice, debt.cents.try_into().unwrap(), 0);
    let repayment = case.add(HEIR, purchase, repayment);
    case.wait(300);
    assert!(!case.is_final(&purchase), "an honest send is forced");

    case.add(0, minted, case.pay(HEIR, 30));
    case.wait(5);
    assert!(case.is_finally_applied(&purchase) && case.is_finally_applied(&repayment));
}

/// An account has some waiting sends, and a double spend at any place among them, or before them.
#[test]
fn a_cheat_s_hour_forces_the_sends_that_keep_a_double_spend_undecided_and_no_others() {
    for (sends, fork_at) in [1, 2, 5, 30].into_iter().flat_map(|sends| (0..=sends).map(move |at| (sends, at))) {
        let mut case = Victim::new();
        case.process.restart(&case.economy.fixture, Settings { most: Settings::DEFAULT.most, ..SHORT });
        let mut chain = vec![case.add(1, case.open(1), case.invented_claim())];
        for _ in 0..sends {
            chain.push(case.add(1, *chain.last().unwrap(), case.pay(3, 1)));
        }
        let parent = if fork_at == 0 { case.open(1) } else { chain[fork_at - 1] };
        let loser = (1..).map(|cents| case.pay(4, cents)).find(|body| case.id(parent, body) > chain[fork_at]).unwrap();
        let loser = case.add(1, parent, loser);
        case.wait(150);
        let forced = chain[1..].iter().filter(|send| case.is_final(send)).count();
        assert!(case.is_final(&loser) && forced == fork_at, "{forced} of {sends} are forced for a fork at {fork_at}");
    }
}
