//! What one account may make a full node hold, whoever brings its blocks. See `journal/b27-two-keys.md`.
//!
//! A budget charges only the key that brings its own blocks, so two keys can bring each other's. The caps bound the
//! blocks of an account that the ledger has not chosen. They never enter the rule, and never apply to the agency or to
//! what a checkpoint names. No honest account comes near them, and a cheat cannot push his payee there: see [`is_too_far_ahead`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Body, FAR_SEQ, Hash, Lattice, Ref, Run, VerifiedRun};

use crate::{Meter, MissingSet, Timer};

/// The most blocks of an account that are not winners. Each takes about 90 bytes of heap for good.
pub const MOST_LOSERS: u32 = 1 << 18;
/// The most claims by an account of sends that are not held. Each takes about 400 bytes.
pub const MOST_UNHELD_CLAIMS: u32 = 1 << 17;
/// The most addresses that were unknown until an account paid them. Each takes about 200 bytes for good.
pub const MOST_NEW_PAYEES: u32 = 1 << 17;
/// The most winners of an account that are not anchored. One rival can turn them all into losers.
pub const MOST_UNANCHORED: u32 = 1 << 20;
/// The most sends of one payer that a wallet claims by itself while they are not anchored.
pub const MOST_CLAIMS_A_PAYER: u32 = 1 << 14;
/// The longest unanchored branch, the payer's or its own, with which it claims one. A claimant's reserve has room for that.
pub const LONGEST_CLAIMED_BRANCH: u32 = 1 << 16;

/// Whether `payee` should leave a send unclaimed until it is anchored. If its payer forks, other nodes may refuse that
/// branch, and her claims of it then count against her own cap.
pub fn is_too_far_ahead(lattice: &Lattice<impl BlockStore>, send: Ref, payee: Acct) -> bool {
    let payer = lattice.fields(send).account;
    let branch = lattice.unanchored(payer).len();
    // Many payers can do together what none may alone.
    let is_payee_far_ahead = lattice.unanchored(payee).len() >= LONGEST_CLAIMED_BRANCH as usize;
    let is_long = branch >= MOST_CLAIMS_A_PAYER as usize || is_payee_far_ahead;
    if !is_long || lattice.is_anchored(send) || is_agency(lattice, &lattice.address(payer)) {
        return false;
    }
    // Her claims of sends that are not anchored are among these blocks of hers.
    let unsettled = lattice.unsettled_receives(payee).take(MOST_CLAIMS_A_PAYER as usize).count();
    branch >= LONGEST_CLAIMED_BRANCH as usize
        || lattice.unanchored(payee).len() + unsettled >= MOST_CLAIMS_A_PAYER as usize
}

/// The accounts of which blocks were refused lately.
#[derive(Default)]
pub(crate) struct Capped(BTreeMap<Address, Duration>);

impl Capped {
    /// So many are remembered, and named to a peer.
    pub const MOST: usize = 1024;

    /// Notes a refusal, and says whether the account is new here.
    pub fn add(&mut self, now: Duration, account: Address) -> bool {
        self.0.retain(|_, until| now < *until);
        if self.0.len() == Self::MOST || self.0.contains_key(&account) {
            return false;
        }
        self.0.insert(account, now + Timer::Capped.period());
        true
    }

    /// Forgets the accounts whose refusal has lapsed.
    pub fn forget_lapsed(&mut self, lattice: &Lattice<impl BlockStore>) {
        self.0.retain(|address, _| lattice.account(address).is_some_and(|account| lattice.is_refused(account)));
    }

    pub fn contains(&self, now: Duration, account: &Address) -> bool {
        self.0.get(account).is_some_and(|until| now < *until)
    }

    pub fn accounts(&self, now: Duration) -> impl Iterator<Item = Address> {
        self.0.iter().filter(move |(_, until)| now < **until).map(|(account, _)| *account)
    }
}

/// What some new blocks of one account would add to it. It follows step 1 of the rule to tell winners from losers.
pub(crate) struct Tally {
    account: Option<Acct>,
    /// The held winners below `from` stay, and `line` follows them.
    from: u32,
    line: Vec<Hash>,
    /// No block below this can win.
    anchored: u32,
    losers: u32,
    unheld_claims: u32,
    new_payees: BTreeSet<Address>,
    displaces_winners: bool,
}

impl Tally {
    pub fn new(lattice: &Lattice<impl BlockStore>, address: &Address) -> Self {
        let account = lattice.enrolled(address);
        let from = account.map_or(1, |account| lattice.height(account));
        let anchored = account.map_or(0, |account| lattice.anchored(account));
        let (line, losers, unheld_claims, new_payees, displaces_winners) = Default::default();
        Self { account, from, line, anchored, losers, unheld_claims, new_payees, displaces_winners }
    }

    /// Notes the payee of a block that is being counted.
    pub fn add_payee(&mut self, lattice: &Lattice<impl BlockStore>, payee: Address) {
        if lattice.account(&payee).is_none() {
            self.new_payees.insert(payee);
        }
    }

    /// Counts a block that is not held and is no `open`, after the one before it.
    pub fn add(&mut self, lattice: &Lattice<impl BlockStore>, id: &BlockId, prev: &Hash, claims_unheld: bool) {
        self.unheld_claims += u32::from(claims_unheld);
        let wins = id.seq >= self.anchored
            && (id.seq == 1 || self.winner(lattice, id.seq - 1) == Some(*prev))
            && self.winner(lattice, id.seq).is_none_or(|holder| id.hash < holder);
        if !wins {
            self.losers += 1;
            return;
        }
        if id.seq < self.from {
            (self.from, self.displaces_winners) = (id.seq, true);
        }
        self.losers += self.line.drain((id.seq - self.from) as usize..).count() as u32;
        self.line.push(id.hash);
    }

    /// Notes a block that a checkpoint anchors, after the one before it. It counts against no cap.
    pub fn add_anchored(&mut self, lattice: &Lattice<impl BlockStore>, id: &BlockId) {
        if id.seq < self.anchored {
            return;
        }
        if self.winner(lattice, id.seq) != Some(id.hash) {
            self.losers += (self.from + self.line.len() as u32).saturating_sub(self.from.max(id.seq));
            (self.from, self.line) = (id.seq, vec![id.hash]);
        }
        self.anchored = id.seq + 1;
    }

    /// Whether the blocks so far would take the account past a cap, or add to what is past one.
    pub fn exceeds(&self, lattice: &Lattice<impl BlockStore>) -> bool {
        let held = Held::of(lattice, self.account);
        let unanchored = (self.from + self.line.len() as u32).saturating_sub(self.anchored);
        (self.losers > 0 || self.displaces_winners) && held.losers + self.losers > MOST_LOSERS
            || self.unheld_claims > 0 && held.unheld_claims + self.unheld_claims > MOST_UNHELD_CLAIMS
            || !self.new_payees.is_empty() && held.new_payees + self.new_payees.len() as u32 > MOST_NEW_PAYEES
            || !self.line.is_empty() && unanchored > MOST_UNANCHORED
    }

    fn winner(&self, lattice: &Lattice<impl BlockStore>, seq: u32) -> Option<Hash> {
        match seq.checked_sub(self.from) {
            Some(index) => self.line.get(index as usize).copied(),
            None => Some(lattice.store().hash(lattice.winner(self.account?, seq)?)),
        }
    }
}

/// What is held of an account that counts against its caps.
#[derive(Default)]
struct Held {
    losers: u32,
    unheld_claims: u32,
    new_payees: u32,
    unanchored: u32,
}

impl Held {
    fn of(lattice: &Lattice<impl BlockStore>, account: Option<Acct>) -> Self {
        account.map_or_else(Self::default, |account| Self {
            losers: lattice.losers_of(account),
            unheld_claims: lattice.unheld_claims(account),
            new_payees: lattice.new_payees(account),
            unanchored: lattice.height(account) - lattice.anchored(account),
        })
    }
}

/// Whether so many new blocks could take an account past a cap. Only then is a [`Tally`] worth making.
pub(crate) fn could_exceed(lattice: &Lattice<impl BlockStore>, account: Option<Acct>, blocks: u32) -> bool {
    let held = Held::of(lattice, account);
    held.losers.saturating_add(blocks) > MOST_LOSERS
        || held.unheld_claims.saturating_add(blocks) > MOST_UNHELD_CLAIMS
        || held.new_payees.saturating_add(blocks) > MOST_NEW_PAYEES
        || held.unanchored.saturating_add(blocks) > MOST_UNANCHORED
}

/// It pays every grant, and is trusted with far more than this.
pub(crate) fn is_agency(lattice: &Lattice<impl BlockStore>, key: &Address) -> bool {
    lattice.network().agency().address() == *key
}

/// Lets the sends that another account has claimed past their payer's caps. Otherwise a cheat could pay a stall, fill
/// his caps everywhere else, and leave her later payments waiting there for good.
///
/// A mule can claim too, so each claimant has a reserve. She has one for each payer, or one cheat could use up what she
/// needs against another. It starts afresh with the process.
pub struct Reserves(Meter<(Address, Address)>);

impl Default for Reserves {
    fn default() -> Self {
        Self(Meter::new(LONGEST_CLAIMED_BRANCH + Run::PAGE, Timer::ReserveRefill.period()))
    }
}

impl Reserves {
    /// Whether these runs may go in. They are of one account, and each follows the one before it. If only a reserve
    /// has room for them, that of `claimant` is charged.
    pub fn admit(
        &mut self,
        now: Duration,
        lattice: &Lattice<impl BlockStore>,
        runs: &[&VerifiedRun],
        claimant: Option<Address>,
    ) -> bool {
        if is_within_caps(lattice, runs) {
            return true;
        }
        let Some(claimant) = claimant else { return false };
        let blocks: u64 = runs.iter().map(|run| u64::from(run.new_blocks(lattice))).sum();
        let payer = runs[0].last().account;
        let left = self.0.left(now, &(claimant, payer));
        // A refusal is charged too, or the same branch would be fetched again for each of its claims.
        self.0.spend(now, (claimant, payer), blocks.min(left));
        blocks <= left
    }

    /// How many more of a payer's blocks a claimant may bring.
    pub(crate) fn left(&self, now: Duration, claimant: Address, payer: Address) -> u64 {
        self.0.left(now, &(claimant, payer))
    }

    pub(crate) fn spend(&mut self, now: Duration, claimant: Address, payer: Address, blocks: u64) {
        self.0.spend(now, (claimant, payer), blocks);
    }

    /// Whether the sends that a claimant waits for are worth asking for.
    pub(crate) fn has_room(&self, now: Duration, claimant: Address, payer: Address) -> bool {
        self.0.left(now, &(claimant, payer)) >= Run::PAGE.into()
    }

    /// Whoever has most in reserve, of `others` and the accounts that wait for one of this run's blocks.
    pub(crate) fn claimant(
        &self,
        now: Duration,
        lattice: &Lattice<impl BlockStore>,
        run: &VerifiedRun,
        others: impl IntoIterator<Item = Address>,
    ) -> Option<Address> {
        let payer = run.last().account;
        if !lattice.is_awaited(payer) {
            return None;
        }
        let waiting = run.run().blocks(lattice.network()).flat_map(|(id, _)| lattice.awaiting(id));
        let claimants = waiting.map(|account| lattice.address(account)).chain(others);
        claimants.filter(|it| *it != payer).max_by_key(|it| self.0.left(now, &(*it, payer)))
    }

    /// For runs in order, by their last blocks: the claimant of a block in each, or in a later run that follows it.
    pub fn claimants(
        &self,
        now: Duration,
        lattice: &Lattice<impl BlockStore>,
        runs: &[VerifiedRun],
    ) -> BTreeMap<BlockId, Address> {
        let mut claimants = BTreeMap::new();
        for run in runs.iter().rev() {
            let of_later_run = claimants.get(&run.last()).copied();
            if let Some(claimant) = self.claimant(now, lattice, run, of_later_run) {
                claimants.insert(run.last(), claimant);
                claimants.extend(run.run().prev_id().map(|prev| (prev, claimant)));
            }
        }
        claimants
    }
}

/// Whether the caps have room for these runs. They are of one account, and each follows the one before it.
pub fn is_within_caps(lattice: &Lattice<impl BlockStore>, runs: &[&VerifiedRun]) -> bool {
    let Some(address) = runs.first().map(|run| run.last().account) else { return true };
    let blocks: usize = runs.iter().map(|run| run.run().bodies.len()).sum();
    if !could_exceed(lattice, lattice.account(&address), blocks as u32) || is_agency(lattice, &address) {
        return true;
    }
    // A refusal of these could not be passed on, and they may be what shows a fork. So one short rival goes past the caps.
    let is_forked = lattice.account(&address).is_some_and(|account| lattice.is_forked(account));
    if !is_forked && runs.iter().all(|run| run.last().seq < FAR_SEQ) {
        return true;
    }
    let mut tally = Tally::new(lattice, &address);
    for (id, block) in runs.iter().flat_map(|run| run.run().blocks(lattice.network())) {
        if id.seq > 0 && lattice.find(&id).is_none() {
            let claims_unheld = block.source_id().is_some_and(|source| lattice.find(&source).is_none());
            tally.add(lattice, &id, &block.prev, claims_unheld);
            if let Body::Send { to, .. } = block.body {
                tally.add_payee(lattice, to);
            }
        }
    }
    !tally.exceeds(lattice)
}

/// Whether a build with no caps has let a flood into this folder.
pub fn holds_old_flood(lattice: &Lattice<impl BlockStore>) -> bool {
    lattice.accounts_with_unheld_claims().any(|account| is_old_flood(lattice, account))
}

/// Whether an account has flooded this folder under a build with no caps: it is far past one, or the merge that was
/// bringing it has been given up.
fn is_old_flood(lattice: &Lattice<impl BlockStore>, account: Acct) -> bool {
    let claims = lattice.unheld_claims(account);
    let is_cut_short = || lattice.winners(account).last().is_some_and(|head| !lattice.is_provable(head));
    (claims > 4 * MOST_UNHELD_CLAIMS || claims > MOST_UNHELD_CLAIMS && is_cut_short())
        && !is_agency(lattice, &lattice.address(account))
}

impl MissingSet {
    /// Defers the blocks that the peer would refuse: all that is not anchored of the accounts that it has `capped`, and
    /// of an old flood. Returns how many of them the peer is missing.
    ///
    /// Any other account's blocks are sent even if they are past a cap. A peer must see for itself that it lacks some, or
    /// a cheat could keep a fork from it.
    pub(crate) fn withhold(&mut self, lattice: &Lattice<impl BlockStore>, capped: &[Address]) -> u32 {
        if self.most_checkpoints.is_some() {
            return 0;
        }
        let mut accounts: BTreeSet<Acct> = capped.iter().filter_map(|address| lattice.account(address)).collect();
        accounts.extend(lattice.accounts_with_unheld_claims().filter(|account| is_old_flood(lattice, *account)));
        accounts.retain(|account| !is_agency(lattice, &lattice.address(*account)));

        let mut withheld: Vec<Ref> = Vec::new();
        for account in accounts {
            let open = lattice.winner(account, 0);
            let unanchored = lattice.unanchored(account).iter().copied().chain(lattice.others(account));
            withheld.extend(unanchored.filter(|at| Some(*at) != open && self.lacks(*at)));
        }
        withheld.sort_unstable();
        self.blocks.retain(|at| withheld.binary_search(at).is_err());
        self.deferred.extend(&withheld);
        withheld.len() as u32
    }
}
