//! A light wallet's store: the evidence that it holds, and what it has concluded from that for its owner.
//!
//! | Module | Is |
//! |---|---|
//! | `holdings` | the evidence, and which of it must be kept |
//! | `payments`, `memory` | the owner's payments, and how much of her own chain she remembers |
//! | `cheats`, `checks` | who has cheated, and what certified nodes have said of her payments |
//! | `view`, `provenance` | all that, as her [`kestrel_wallet::Owner`] reads it |
//! | `watching`, `watches` | the blocks whose future it must know, and what it does next about each |
//! | `asking`, `queries`, `payees` | what it asks full nodes, and when |
//! | `reports`, `own_head` | what it makes of their answers, and how it is restored after a lost disk |
//! | `spreading` | what it offers its neighbours, and takes from them |
//! | `record`, `ledger_key` | its log, and what it knows of the ledger's key |

mod asking;
mod cheats;
mod checks;
mod holdings;
mod ledger_key;
mod memory;
mod own_head;
mod payees;
mod payments;
mod provenance;
mod queries;
mod record;
mod reports;
mod spreading;
mod view;
mod watches;
mod watching;

use std::collections::BTreeSet;
use std::time::Duration;

pub use holdings::Usage;
use kestrel_lattice::{Address, BlockId, Body, Checkpoint, Enrolment, Keyring, Network, Run, SecretKey};
use kestrel_proof::{
    Base, Builder, Changes, Evidence, Forged, Judgement, PartialLattice, Prover, StateRoot, Terms, Verified,
};
use kestrel_sync::{Clock, Config, Meter};
use kestrel_wallet::{Keeping, Listing, RunSource};
pub use payments::Entry;
pub use record::Record;
pub use reports::Received;
pub use view::LightView;

use self::cheats::Cheats;
use self::checks::Checks;
use self::holdings::{Holdings, Owned};
use self::own_head::OwnHead;
use self::payees::Payees;
use self::payments::Payments;
use self::queries::Queries;
use self::reports::ReportedLeaf;
use self::spreading::Spreading;
use self::watches::Watches;
use crate::Reach;
use crate::relay::kilobytes;

/// The kilobytes of evidence that are checked for one neighbour: at once, and then in a second.
const HEARD_KB: (u32, u32) = (8 << 10, 16);
/// The blocks of its own account that one neighbour may bring: at once, and then in a second.
const OWN_BLOCKS: (u32, u32) = (32 << 10, 4);
/// The kilobytes that may be fetched in vain for one payer's payments: at once, and then in a day.
const WASTED_KB: (u32, u32) = (1 << 10, 1 << 10);

/// One light wallet's store.
pub struct LightWallet {
    key: SecretKey,
    me: Address,
    config: Config,
    holdings: Holdings,
    payments: Payments,
    cheats: Cheats,
    checks: Checks,
    payees: Payees,
    queries: Queries,
    watches: Watches,
    own_head: OwnHead,
    reported_leaf: Option<ReportedLeaf>,
    /// What the router last said.
    reach: Reach,
    spreading: Spreading,
    heard: Meter,
    own_blocks: Meter,
    wasted: Meter,
    /// The newest that it has seen.
    root: Option<StateRoot>,
    /// See [`Record::Restored`].
    is_restored: bool,
    equivocation: Option<(u64, Vec<Checkpoint>)>,
    /// The last blocks in the owner's wallet log of branches that a leaf has shown to be dead.
    dead_tips: BTreeSet<BlockId>,
    /// See [`LightWallet::take_claimable`].
    claimable: BTreeSet<BlockId>,
    /// See [`kestrel_wallet::View::revision`].
    revision: u64,
    /// Those that its log lacks.
    records: Vec<Record>,
}

/// Starting, and the log.
impl LightWallet {
    /// The wallet that a log describes. `seed` is secret, and fresh at each start.
    pub fn open(network: &Network, key: SecretKey, enrolment: Enrolment, log: Vec<Record>, seed: [u8; 32]) -> Self {
        let me = enrolment.key.address();
        let mut wallet = Self {
            key,
            me,
            config: Config::DEFAULT,
            holdings: Holdings::new(network.clone()),
            payments: Payments::new(network.open_id(me)),
            cheats: Cheats::default(),
            checks: Checks::default(),
            payees: Payees::default(),
            queries: Queries::new(seed),
            watches: Watches::default(),
            own_head: OwnHead::default(),
            reported_leaf: None,
            reach: Reach::default(),
            spreading: Spreading::new(),
            heard: Meter::new(HEARD_KB.0, Duration::from_secs(1) / HEARD_KB.1),
            own_blocks: Meter::new(OWN_BLOCKS.0, Duration::from_secs(1) / OWN_BLOCKS.1),
            wasted: Meter::new(WASTED_KB.0, Duration::from_hours(24) / WASTED_KB.1),
            root: None,
            is_restored: false,
            equivocation: None,
            dead_tips: BTreeSet::new(),
            claimable: BTreeSet::new(),
            revision: 0,
            records: if log.is_empty() { vec![Record::of_network(network)] } else { Vec::new() },
        };
        let open = Evidence { bases: vec![Base::Open(Box::new(enrolment))], ..Evidence::default() };
        wallet.holdings.insert(&open.trusted(network));
        let mut evidence = Evidence::default();
        for record in log {
            wallet.replay(record, &mut evidence);
        }
        wallet.review_all(&Clock::default(), true);
        wallet
    }

    /// For tests, which want its limits to be reached.
    pub fn set_config(&mut self, config: Config) {
        self.config = config;
    }

    /// The records to append to its log. Those of the owner's blocks must not get there before her wallet log is synced.
    pub fn take_records(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.records)
    }

    /// Whether there are any.
    pub fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    /// If it has grown enough, or `written` bytes are enough, forgets what it need not keep. Returns its whole log.
    pub fn compact(&mut self, clock: &Clock, written: usize) -> Option<Vec<Record>> {
        if !self.holdings.is_overgrown(written, &self.config) {
            return None;
        }
        let mut owned = Owned {
            owner: self.me,
            decided: Vec::new(),
            open: Vec::new(),
            linked: BTreeSet::from([self.payments.memory.read_to]),
            is_called_final: &|id| self.watches.is_called_final(id),
        };
        for (send, entry) in self.payments.open_entries() {
            owned.open.push(*send);
            owned.linked.extend([*send].into_iter().chain(entry.claim).filter(|id| id.account == self.me));
            if entry.judgement != Judgement::WAITING {
                owned.decided.push((entry.terms.map_or(self.me, |terms| terms.to), *send));
            }
        }
        let held = self.holdings.compact(&owned, &self.config);
        self.spreading.retain(&self.holdings.held);
        self.forget_watches();
        self.review_all(clock, false);

        let (network, memory) = (self.holdings.held.network(), &self.payments.memory);
        let mut log = vec![Record::of_network(network)];
        log.extend(network.handover().cloned().map(Record::Handover));
        log.extend(held);
        log.extend(self.cheats.records());
        log.extend(self.payments.entries().map(|(send, entry)| Record::Entry(*send, *entry)));
        log.push(Record::Memory(memory.read_to, memory.since));
        log.extend(self.checks.compact(|send| self.payments.get(send).is_some_and(Entry::is_disputable)));
        log.extend(self.root.map(Record::Root));
        log.extend(self.equivocation.clone().map(|(number, proof)| Record::Equivocation(number, proof)));
        if self.is_restored {
            log.push(Record::Restored);
        }
        self.records.clear();
        Some(log)
    }

    /// `evidence` gathers the parts of one piece of evidence.
    fn replay(&mut self, record: Record, evidence: &mut Evidence) {
        match record {
            Record::Network(_) => {}
            Record::EvidencePart(part) => evidence.append(part),
            Record::Evidence(last) => {
                evidence.append(last);
                self.holdings.insert(&std::mem::take(evidence).trusted(self.held().network()));
            }
            Record::Entry(send, entry) => self.payments.store(send, entry),
            Record::Memory(read_to, since) => {
                (self.payments.memory.read_to, self.payments.memory.since) = (read_to, since)
            }
            Record::Witnessed(id, bytes) => self.holdings.add_witnessed(id, bytes),
            Record::Released(id) => self.holdings.release_witnessed(&id),
            Record::Cheat(account, proof) => _ = self.cheats.add(account, proof),
            Record::Confirmation(signed) => _ = self.checks.hear(&signed, |_| true),
            Record::Root(root) => self.root = Some(root),
            Record::Restored => self.is_restored = true,
            Record::Handover(checkpoint) => self.switch_ledger_key(&checkpoint),
            Record::Equivocation(number, proof) => self.equivocation = Some((number, proof)),
        }
    }
}

/// What it holds.
impl LightWallet {
    /// All its evidence.
    pub fn held(&self) -> &PartialLattice {
        &self.holdings.held
    }

    /// Its owner's account.
    pub fn view(&self) -> LightView<'_> {
        LightView::new(self)
    }

    /// The payments from and to its owner.
    pub fn entries(&self) -> impl Iterator<Item = (&BlockId, &Entry)> {
        self.payments.entries()
    }

    /// Those that her own leaf has not taken in yet.
    pub fn open_entries(&self) -> impl Iterator<Item = (&BlockId, &Entry)> {
        self.payments.open_entries()
    }

    /// The latest block of each branch for which it has signed a receipt, and that it still keeps as a witness.
    pub fn witnessed(&self) -> impl ExactSizeIterator<Item = &BlockId> {
        self.holdings.witnessed()
    }

    /// How much of its room is in use.
    pub fn usage(&self) -> Usage {
        self.holdings.usage()
    }

    /// The cheats that it knows of.
    pub fn cheats(&self) -> impl ExactSizeIterator<Item = &Address> {
        self.cheats.accounts()
    }

    /// The newest state root that it has seen.
    pub fn root(&self) -> Option<StateRoot> {
        self.root
    }

    /// The ledger's clock, as far as the wallet knows.
    fn minute(&self) -> u32 {
        self.root.map_or(0, |root| root.minute)
    }

    /// The sends to the owner that may have become worth claiming since the last call.
    pub fn take_claimable(&mut self) -> Vec<BlockId> {
        Vec::from_iter(std::mem::take(&mut self.claimable))
    }

    /// The payments that are new since the last call, for the owner's history.
    pub fn list(&mut self) -> Listing {
        self.payments.list()
    }
}

/// Taking evidence in.
impl LightWallet {
    /// Checks and holds a neighbour's evidence, unless that neighbour has used up its budget. Returns what was authentic.
    pub fn admit(&mut self, clock: &Clock, from: Address, mut evidence: Evidence) -> Result<Verified, Forged> {
        if evidence.is_empty() || self.heard.left(clock.now(), &from) == 0 {
            return Ok(Verified::default());
        }
        self.heard.spend(clock.now(), from, kilobytes(evidence.bytes()));
        // The wallet delivers whatever it holds, so it must not lift the budget that a full node gives the neighbour.
        if self.own_blocks.left(clock.now(), &from) == 0 {
            evidence.runs.retain(|run| run.account != from);
        }
        let verified = self.held().verify(evidence)?;
        let new = verified.runs().iter().filter(|run| run.last().account == from && !self.held().holds(&run.last()));
        self.own_blocks.spend(clock.now(), from, new.map(|run| run.run().bodies.len() as u64).sum());
        self.insert_verified(clock, &verified);
        Ok(verified)
    }

    /// Holds a run of the owner's own blocks. Returns false if it must be offered again, when more of her chain is held.
    pub fn insert_own_run(&mut self, clock: &Clock, run: &Run, source: RunSource) -> bool {
        let is_done = self.hold_own(clock, run, source);
        if is_done && source == RunSource::WalletLog {
            self.list_logged(clock, run);
        }
        is_done
    }

    /// Every recent send in the owner's wallet log is in her history, whatever has become of its branch.
    fn list_logged(&mut self, clock: &Clock, run: &Run) {
        for (send, block) in Vec::from_iter(run.blocks(self.held().network())) {
            let Body::Send { to, amount, minute } = block.body else { continue };
            if let Some(record) = self.payments.list_logged(&self.holdings.held, send, Terms { to, amount, minute }) {
                self.records.push(record);
                self.review(clock, false);
                self.watch(clock, send);
            }
        }
    }

    fn hold_own(&mut self, clock: &Clock, run: &Run, source: RunSource) -> bool {
        let held = &self.holdings.held;
        let (Ok(last), Some(prev)) = (run.last_id(held.network()), run.prev_id()) else { return true };
        // Her wallet log has every block that she has ever signed, and a leaf stands for those up to its head.
        if source == RunSource::WalletLog
            && let Some(anchored) = held.leaves(&self.me).next().map(|proof| proof.leaf.head)
        {
            if last.seq <= anchored.seq {
                if last.seq == anchored.seq && last != anchored {
                    self.dead_tips.insert(last);
                }
                return true;
            }
            if self.dead_tips.contains(&prev) {
                self.dead_tips.remove(&prev);
                self.dead_tips.insert(last);
                return true;
            }
        }
        if !held.holds(&last) && held.is_rooted(&prev) {
            let verified = Evidence::of_run(run.clone()).trusted(held.network());
            self.insert_verified(clock, &verified);
        }
        self.held().holds(&last) || self.held().covered_since(&last).is_some()
    }

    /// Takes a state root from any neighbour.
    pub fn hear_root(&mut self, root: StateRoot) {
        if self.root.is_none_or(|known| root.number > known.number) && root.is_authentic(self.held().network()) {
            self.root = Some(root);
            self.records.push(Record::Root(root));
            self.revision += 1;
        }
    }

    /// Whether the chain from its newest base up to this block could never fit, so that fetching it would be in vain.
    pub fn is_too_long_to_keep(&self, id: &BlockId) -> bool {
        self.holdings.is_too_long_to_witness(id, &self.config)
    }

    /// Binds itself to keep a held block and its chain as a witness, if there is room.
    pub fn keep(&mut self, clock: &Clock, id: BlockId) -> Keeping {
        // A block that a certified node has called final would be released at once, so it needs no room.
        if self.held().is_anchored(&id) || self.watches.is_called_final(&id) || self.holdings.is_witnessed(&id) {
            return Keeping::Kept;
        }
        let mut price = self.holdings.bytes_to_witness(&id, &self.config);
        if price.is_none() {
            // A certified node has taken these on. Until now they were kept as a further copy.
            self.release_witnessed_if(|wallet, id| wallet.watches.is_confirmed(id));
            price = self.holdings.bytes_to_witness(&id, &self.config);
        }
        let Some(bytes) = price else { return Keeping::Full };
        self.holdings.add_witnessed(id, bytes);
        self.records.push(Record::Witnessed(id, bytes));
        self.watch(clock, id);
        self.spreading.note_unconfirmed(clock, id.account);
        Keeping::Kept
    }

    /// Holds what is rooted of some authentic evidence, and brings up to date all that this bears on.
    fn insert_verified(&mut self, clock: &Clock, verified: &Verified) -> Changes {
        let changes = self.holdings.insert(verified);
        verified.roots().iter().for_each(|root| self.hear_root(*root));
        self.note_unrooted_own(clock, verified);
        if changes.accounts.is_empty() {
            return changes;
        }
        let mut evidence = verified.to_evidence();
        let mut lasts = verified.runs().iter().map(|run| run.last());
        evidence.runs.retain(|_| lasts.next().is_some_and(|last| self.held().holds(&last)));
        self.records.extend(Record::of_evidence(evidence));

        for account in &changes.accounts {
            self.note_cheating(*account);
        }
        self.payments.invalidate_changed(&self.holdings.held, &changes);
        self.review(clock, false);
        if changes.revised.contains(&self.me) {
            self.ask_about_covered_payments();
        }
        for account in &changes.accounts {
            self.watch_tips(clock, *account);
        }
        // A payment from or to the owner was watched by the review already, so `watch_tips` took it for old.
        for id in &changes.blocks {
            if self.is_unsettled_tip(id) {
                self.spreading.note_unconfirmed(clock, id.account);
            }
        }
        if changes.revised.iter().any(|account| self.holdings.is_witness_for(account)) {
            self.release_witnessed_if(|wallet, id| wallet.held().is_anchored(id));
        }
        self.spreading.note_changes(&self.holdings.held, &changes);
        changes
    }

    /// Looks at every payment and account, after the evidence has been read back or rebuilt.
    fn review_all(&mut self, clock: &Clock, is_starting: bool) {
        self.payments.invalidate_all(&self.holdings.held);
        self.review(clock, is_starting);
        for account in Vec::from_iter(self.held().addresses()) {
            self.note_cheating(account);
            self.watch_tips(clock, account);
        }
        self.release_witnessed_if(|wallet, id| wallet.held().is_anchored(id) || !wallet.held().holds(id));
        let open = self.payments.open_entries().map(|(send, _)| *send);
        for id in Vec::from_iter(open.chain(self.holdings.witnessed().copied())) {
            self.note_payment(&id);
            self.watch(clock, id);
        }
    }

    /// Brings the owner's payments up to date with the evidence.
    fn review(&mut self, clock: &Clock, is_starting: bool) {
        self.revision += 1;
        for record in self.payments.review(&mut self.holdings, &self.config, is_starting) {
            if let Record::Entry(send, entry) = &record {
                let is_provisional = entry.judgement.moved > 0 && !entry.judgement.is_final;
                if is_provisional && send.account != self.me && self.reach.claimed.is_some() {
                    self.checks.begin(clock, *send, self.queries.congestion());
                }
                self.note_payment(send);
                self.watch(clock, *send);
            }
            self.records.push(record);
        }
        if let Some(missing) = self.payments.memory.missing {
            self.watch(clock, missing);
        }
    }

    fn note_payment(&mut self, send: &BlockId) {
        let Some(entry) = self.payments.get(send) else { return };
        if entry.terms.is_some_and(|terms| terms.to == self.me) && entry.claim.is_none() && entry.judgement.moved > 0 {
            self.claimable.insert(*send);
        }
    }

    /// Makes a proof that stands alone, if the held blocks of an account show cheating.
    fn note_cheating(&mut self, account: Address) {
        let Some(blocks) = self.held().cheating(&account) else { return };
        if !self.cheats.contains(&account) {
            self.add_cheat(account, cheat_evidence(self.held(), &blocks));
        }
    }

    fn add_cheat(&mut self, account: Address, proof: Evidence) {
        if let Some(record) = self.cheats.add(account, proof) {
            self.records.push(record);
            self.spreading.note_cheat(account);
            self.revision += 1;
        }
    }

    fn release_witnessed_if(&mut self, is_over: impl Fn(&Self, &BlockId) -> bool) {
        for id in Vec::from_iter(self.holdings.witnessed().copied().filter(|id| is_over(self, id))) {
            self.holdings.release_witnessed(&id);
            self.records.push(Record::Released(id));
        }
    }
}

/// Shows two blocks that prove cheating, and no more of their past than that takes. It is empty if they do not fit.
pub fn cheat_evidence(prover: &impl Prover, blocks: &[BlockId; 2]) -> Evidence {
    let mut builder = Builder::new(prover, Evidence::MOST_BYTES);
    match blocks.iter().try_for_each(|id| builder.add_alone(id)) {
        Ok(()) => builder.finish_message(),
        Err(_) => Evidence::default(),
    }
}
