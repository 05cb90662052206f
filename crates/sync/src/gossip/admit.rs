//! Taking in the runs that a peer has sent, and asking for whatever they lack: keys, a parent, or the rest.

use std::collections::{BTreeSet, VecDeque};

use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, Proof, Ref};

use super::compact::Earlier;
use super::fetch::{Fetcher, Link};
use super::orphans::{MOST_WEIGHT, Orphan, Orphans};
use super::{Answer, Name};
use crate::{BadRun, Clock, Peer, Run, VerifiedRun};

/// The most blocks in one message. No honest one has a quarter as many.
const MOST_BLOCKS: usize = 8192;
/// Where an account has forked, the search for the common ancestor first goes this far back, and then doubles.
const FIRST_STEP_BACK: u32 = 4;

/// Takes in one message from one peer.
pub(super) struct Admission<'a, S> {
    pub clock: &'a Clock,
    pub lattice: &'a mut Lattice<S>,
    pub fetcher: &'a mut Fetcher,
    pub peer: Peer,
    /// How many blocks of its own account the peer's budget allows.
    pub allowance: u64,
    /// The last blocks of the new runs.
    pub inserted: Vec<Ref>,
}

impl<S: BlockStore> Admission<'_, S> {
    /// Takes the answers to requests. Each names its request, so one that comes late is as good as any.
    pub fn take_answers(&mut self, answers: Vec<(Name, Answer)>) -> Result<(), BadRun> {
        let (mut earlier, mut names, mut runs) = (Earlier::default(), Vec::new(), Vec::new());
        for (name, answer) in answers {
            let (clock, is_guess) = (self.clock, matches!(answer, Answer::Compact(_)));
            let is_put_off = answer == Answer::Again;
            self.link().answered(clock, &name);
            let run = match answer {
                Answer::Compact(compact) => compact.expand(self.lattice, &name.slot().0, name.slot().1, &mut earlier),
                Answer::Full(run) | Answer::ForPayee(run) => Some(run),
                Answer::Nothing | Answer::Again => None,
            };
            match (run, name) {
                (Some(run), _) => {
                    names.push((name, is_guess));
                    runs.push(run);
                }
                (None, _) if is_guess || is_put_off => self.link().need(name, None),
                (None, Name::Whole(id)) if self.link().orphans.awaits(&id) => {
                    self.link().orphans.drop_account(&id.account)
                }
                (None, _) => {}
            }
        }
        let aggregates = runs.iter().filter(|run| matches!(run.proof, Some(Proof::Aggregated(_)))).count();
        if aggregates > 1 || runs.iter().map(|run| run.bodies.len()).sum::<usize>() > MOST_BLOCKS {
            return Err(BadRun::Length);
        }
        let verified = Run::verify_all(self.lattice, runs, |id| self.is_trusted(id));
        for ((name, is_guess), verified) in names.into_iter().zip(verified) {
            match verified {
                Ok(run) => self.take(run, Some(name)),
                Err(_) if is_guess => self.link().need(name, None),
                Err(why) => self.reject(name, why)?,
            }
        }
        Ok(())
    }

    /// Takes a run that was not asked for.
    pub fn take_pushed(&mut self, run: Run) -> Result<BlockId, BadRun> {
        let last = run.last_id(self.lattice.network())?;
        match run.verify(self.lattice, |_| false) {
            Ok(run) => self.take(run, None),
            Err(why) => self.reject(Name::Whole(last), why)?,
        }
        Ok(last)
    }

    fn reject(&mut self, name: Name, why: BadRun) -> Result<(), BadRun> {
        match why {
            // Whoever holds a proof has checked it, and so holds its keys.
            BadRun::UnknownKeys(signers) => {
                let opens: Vec<_> = signers.into_iter().map(|signer| self.lattice.network().open_id(signer)).collect();
                opens.into_iter().map(Name::Whole).chain([name]).for_each(|name| self.link().need(name, None));
                Ok(())
            }
            // Its orphans were dropped, or its checkpoint has counted, while it was on its way.
            BadRun::Unproved => Ok(()),
            offence => Err(offence),
        }
    }

    fn take(&mut self, run: VerifiedRun, wanted: Option<Name>) {
        let Some(following) = self.distance_to_proof(&run) else { return };
        let is_too_long = following + run.new_blocks(self.lattice) > Run::LONGEST_STRETCH;
        let last = run.last();
        let is_anchored = self.fetcher.anchored.contains(&last) || self.link().orphans.leads_to_anchor(&last);
        let orphan = Orphan { claimant: self.claimant(&run), run, wanted, following, is_anchored };
        if is_too_long {
            return self.link().orphans.drop_account(&orphan.run.last().account);
        }
        if !self.is_within_budget(&orphan) {
            return;
        }
        let Some(parent) = orphan.run.missing_parent(self.lattice) else { return self.insert(orphan) };
        let (now, held) = (self.clock.now(), Name::Whole(parent).height_held(self.lattice));
        let link = self.link();
        if link.orphans.add(now, parent, orphan) && !link.orphans.ends_at(&parent) {
            let step_back = || (held - parent.seq).max(FIRST_STEP_BACK);
            let from = if held <= parent.seq { held } else { parent.seq.saturating_sub(step_back()) };
            link.need(Name::Whole(parent), Some(from));
        }
        let links = &mut self.fetcher.links;
        if links.values().map(|link| link.orphans.weight()).sum::<usize>() > MOST_WEIGHT
            && let Some(heaviest) = links.values_mut().max_by_key(|link| link.orphans.weight())
        {
            heaviest.orphans = Orphans::default();
        }
    }

    /// Inserts a run whose parent is held, and then all the orphans that follow it.
    fn insert(&mut self, first: Orphan) {
        let (mut ready, mut allowed) = (VecDeque::from([first]), BTreeSet::new());
        while let Some(orphan) = ready.pop_back() {
            if !orphan.is_anchored && !allowed.contains(&orphan.run.last()) {
                if self.is_signed_past_close(&orphan) {
                    self.link().orphans.drop_account(&orphan.run.last().account);
                    continue;
                }
                match self.stretch_within_caps(&orphan) {
                    Some(stretch) => allowed = stretch,
                    None => {
                        self.refuse(orphan);
                        continue;
                    }
                }
            }
            let Orphan { run, wanted, .. } = orphan;
            let (known, last) = (self.lattice.len(), run.last());
            let at = run.insert(self.lattice);
            if at.0 >= known && (last.seq == 0 || run.run().proof.is_some()) {
                self.inserted.push(at);
            }
            ready.extend(self.link().orphans.take_children(&last));
            match wanted.map(|name| (name, name.find(self.lattice))) {
                Some((Name::Whole(id), Some(_))) => {
                    // They wait until the stretch that is going in has its proof.
                    self.link().orphans.take_children(&id).into_iter().rev().for_each(|it| ready.push_front(it));
                }
                Some((name, None)) if last.seq < name.slot().1 => self.link().need(name, Some(last.seq + 1)),
                _ => {}
            }
        }
    }

    /// Whether a run's only proof is a signature that its account's key has made after a `close`.
    fn is_signed_past_close(&self, first: &Orphan) -> bool {
        let way = self.fetcher.links[&self.peer].orphans.way_to_proof(first);
        let is_signed = way.last().is_some_and(|last| last.run.run().proof.is_some());
        is_signed && way.iter().any(|orphan| orphan.run.is_past_close(self.lattice))
    }

    /// The last blocks of the runs from this one to its proof, if their account has room for them all.
    fn stretch_within_caps(&mut self, first: &Orphan) -> Option<BTreeSet<BlockId>> {
        let Fetcher { links, reserves, .. } = self.fetcher;
        let runs = Vec::from_iter(links[&self.peer].orphans.way_to_proof(first).into_iter().map(|it| &it.run));
        if !reserves.admit(self.clock.now(), self.lattice, &runs, first.claimant) {
            return None;
        }
        Some(runs.iter().map(|run| run.last()).collect())
    }

    /// Drops a run and all that follows it. If that caps its account, what was needed is asked for again, newest first.
    fn refuse(&mut self, first: Orphan) {
        let account = first.run.last().account;
        let is_newly_capped = self.fetcher.capped.add(self.clock.now(), account);
        if is_newly_capped {
            tracing::warn!(%account, "refused an account's blocks, since it has no room under its caps");
        }
        let mut refused = vec![first];
        while let Some(Orphan { run, wanted, .. }) = refused.pop() {
            self.lattice.note_refused_run(&run);
            refused.extend(self.link().orphans.take_children(&run.last()));
            if is_newly_capped
                && let Some(name @ Name::Whole(id)) = wanted
                && id.account == account
            {
                self.link().need(name, None);
            }
        }
    }

    fn claimant(&self, run: &VerifiedRun) -> Option<Address> {
        let Fetcher { links, reserves, .. } = &*self.fetcher;
        reserves.claimant(self.clock.now(), self.lattice, run, links[&self.peer].orphans.claimants_after(&run.last()))
    }

    /// How many blocks lie between a run and what vouches for it. That may have been dropped since it was checked.
    fn distance_to_proof(&self, run: &VerifiedRun) -> Option<u32> {
        let last = run.last();
        let needs_nothing = run.run().proof.is_some() || last.seq == 0 || self.fetcher.anchored.contains(&last);
        if needs_nothing || self.lattice.find(&last).is_some() {
            return Some(0);
        }
        self.fetcher.links[&self.peer].orphans.stretch_after(&last)
    }

    /// A budget holds back only what a key brings of its own account, and never what a checkpoint needs.
    fn is_within_budget(&self, orphan: &Orphan) -> bool {
        let (link, account) = (&self.fetcher.links[&self.peer], orphan.run.last().account);
        account != link.address || (link.orphans.weight_of(&account) as u64) < self.allowance || orphan.is_anchored
    }

    fn is_trusted(&self, id: &BlockId) -> bool {
        self.fetcher.anchored.contains(id) || self.fetcher.links[&self.peer].orphans.awaits(id)
    }

    fn link(&mut self) -> &mut Link {
        self.fetcher.links.get_mut(&self.peer).expect("only a linked peer is heard")
    }
}
