//! The agency's chain keeps each exclusion and erasure too: see [`kestrel_wallet::exclusions`].
//!
//! Invariant: the books number a step before the chain has it. So a higher step on the chain is one that these books have lost,
//! and they make that change again. What is numbered is an account's status, and not a decision: excluding one phone excludes its
//! household's next, and a duplicate's exclusion ends when it is joined to its original.
//!
//! The chain alone ends no exclusion. It does not say why one has ended, and an old disk may have made a later one under the same
//! number. So the household stays excluded, and a person is asked.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::Address;
use kestrel_wallet::exclusions::{AddressStart, ExclusionStep, RecordedExclusions, start_of};
use rusqlite::{OptionalExtension, params};

use super::households::parse;
use super::index::Entry;
use super::statuses::{Statuses, shared_detail};
use super::{Books, Result, Status, index};

/// An address's text has its prefix, and then a character for each five bits.
const START_CHARACTERS: usize = "kes1".len() + size_of::<AddressStart>() * 8 / 5;

impl Books {
    /// The last step of each account that has ever been excluded or erased.
    pub fn exclusion_steps(&self) -> Result<BTreeMap<Address, ExclusionStep>> {
        self.check_integrity("exclusion_steps")?;
        let query = "SELECT address, step FROM exclusion_steps UNION ALL SELECT address, ? FROM erasures";
        let mut steps = BTreeMap::new();
        for (address, step) in self.list(query, [ExclusionStep::ERASED.0], |row| <(String, u32)>::try_from(row))? {
            let last = steps.entry(parse(&address)?).or_insert(ExclusionStep(step));
            *last = ExclusionStep(step).max(*last);
        }
        Ok(steps)
    }

    /// Gives a step to each account whose exclusion has begun or ended since its last one. It writes only if there is any.
    pub fn number_exclusions(&self) -> Result<()> {
        if self.unnumbered_steps()?.is_empty() {
            return Ok(());
        }
        // On the chain, damage would pass for a person's decision, and outrank the backup that mends it.
        ["decisions", "heirs", "closings", "erasures"].into_iter().try_for_each(|table| self.check_integrity(table))?;
        let writing = self.db.unchecked_transaction()?;
        self.unnumbered_steps()?.into_iter().try_for_each(|(account, step)| self.set_step(&account, step, false))?;
        Ok(writing.commit()?)
    }

    fn unnumbered_steps(&self) -> Result<Vec<(Address, ExclusionStep)>> {
        let (statuses, mut steps, mut next) = (self.statuses()?, BTreeMap::new(), Vec::new());
        for address in statuses.held_back.keys().filter(|address| is_excluded(&statuses, address)) {
            steps.insert(parse(address)?, None);
        }
        steps.extend(self.exclusion_steps()?.into_iter().map(|(account, step)| (account, Some(step))));
        let disputed = BTreeSet::from_iter(self.disputes(&statuses)?.into_values());
        for (account, last) in steps.into_iter().filter(|(_, last)| *last != Some(ExclusionStep::ERASED)) {
            let address = account.to_string();
            let has_changed = last.is_some_and(ExclusionStep::excludes) != is_excluded(&statuses, &address);
            if has_changed
                && index::entry(&self.db, &address)?.is_some()
                && !disputed.contains(&self.latest_phone(&statuses, &address)?)
            {
                next.push((account, ExclusionStep::after(last)));
            }
        }
        Ok(next)
    }

    fn set_step(&self, account: &Address, step: ExclusionStep, is_disputed: bool) -> Result<()> {
        let mut insert = self.db.prepare_cached("INSERT OR REPLACE INTO exclusion_steps VALUES (?, ?, ?)")?;
        insert.execute(params![account.to_string(), step.0, is_disputed])?;
        Ok(())
    }

    /// Each account whose exclusion the chain says has ended, with the phone that its household has now.
    fn disputes(&self, statuses: &Statuses) -> Result<BTreeMap<String, String>> {
        let mut disputes = BTreeMap::new();
        for address in
            self.list("SELECT address FROM exclusion_steps WHERE is_disputed", [], |row| row.get::<_, String>(0))?
        {
            let latest = self.latest_phone(statuses, &address)?;
            disputes.insert(address, latest);
        }
        Ok(disputes)
    }

    /// Those households, as long as they are excluded and a person can let them in.
    pub(super) fn disputed_exclusions<'a>(&self, statuses: &'a Statuses) -> Result<Vec<&'a Entry>> {
        let disputed = BTreeSet::from_iter(self.disputes(statuses)?.into_values());
        let is_asked = |entry: &&Entry| disputed.contains(&entry.address) && !entry.details.are_erased();
        Ok(statuses.with(Status::Excluded).filter(is_asked).collect())
    }

    /// A person decides about the household that has this phone now.
    pub(super) fn end_dispute(&self, phone: &str) -> Result<()> {
        for (address, latest) in self.disputes(&*self.statuses()?)? {
            if latest == phone {
                self.db.execute("UPDATE exclusion_steps SET is_disputed = 0 WHERE address = ?", [address])?;
            }
        }
        Ok(())
    }

    /// Makes the changes again that the chain has and these books have lost, and says whether there was any. An account that has
    /// no record here waits until it has one. The file has traces of erased details until [`Books::wipe`].
    pub fn restore_exclusions(&self, recorded: &RecordedExclusions, time: u64) -> Result<bool> {
        let (lost, mut twins) = (self.lost_steps(recorded)?, BTreeMap::new());
        if lost.is_empty() {
            return Ok(false);
        }
        for (account, _) in lost {
            twins.insert(account, self.twins_before_closings(&account)?.join(" "));
        }
        let writing = self.db.unchecked_transaction()?;
        let (statuses, mut erasures) = (self.statuses()?, Vec::new());
        for (account, step) in self.lost_steps(recorded)? {
            let address = account.to_string();
            if step == ExclusionStep::ERASED {
                erasures.push(self.tombstone(&account, time)?);
                continue;
            }
            let is_excluded = is_excluded(&statuses, &address);
            if step.excludes() && !is_excluded {
                let exclusion = params![address, time, twins.remove(&account).unwrap_or_default()];
                self.db.execute("INSERT INTO decisions VALUES (NULL, ?, ?, 0, ?)", exclusion)?;
                index::refresh(&self.db, &address)?;
            }
            self.set_step(&account, step, is_excluded && !step.excludes())?;
        }
        self.apply_erasures(&erasures)?;
        writing.commit()?;
        Ok(true)
    }

    /// Those that an exclusion would have named. A closing may have joined one to it since, which ends a duplicate's exclusion.
    fn twins_before_closings(&self, account: &Address) -> Result<Vec<String>> {
        let (statuses, address) = (self.statuses()?, account.to_string());
        let mut twins = statuses.twins_of(&address).to_vec();
        let Some(entry) = index::entry(&self.db, &address)? else { return Ok(twins) };
        let latest = parse(&self.latest_phone(&statuses, &address)?)?;
        for phone in self.earlier_phones(&latest)?.into_iter().chain([latest]) {
            if let Some(other) = index::entry(&self.db, &phone.to_string())?
                && !other.is_inherited
                && other.seniority() < entry.seniority()
                && shared_detail(&entry, &other).is_some()
            {
                twins.push(other.address);
            }
        }
        Ok(twins)
    }

    fn lost_steps(&self, recorded: &RecordedExclusions) -> Result<Vec<(Address, ExclusionStep)>> {
        let known =
            BTreeMap::from_iter(self.exclusion_steps()?.iter().map(|(account, step)| (start_of(account), *step)));
        let mut lost = Vec::new();
        for (start, step) in recorded.steps.iter().filter(|(start, step)| known.get(*start) < Some(step)) {
            lost.extend(self.account_starting(start)?.map(|account| (account, *step)));
        }
        Ok(lost)
    }

    fn account_starting(&self, start: &AddressStart) -> Result<Option<Address>> {
        let padded = Address(std::array::from_fn(|at| start.get(at).copied().unwrap_or(0))).to_string();
        let mut query =
            self.db.prepare_cached("SELECT address FROM households WHERE address BETWEEN ?1 AND ?1 || '~'")?;
        let found = query.query_row([&padded[..START_CHARACTERS]], |row| row.get::<_, String>(0)).optional()?;
        found.as_deref().map(parse).transpose()
    }
}

fn is_excluded(statuses: &Statuses, address: &str) -> bool {
    statuses.held_back.get(address) == Some(&Status::Excluded)
}
