//! Which of a bundle's blocks are left out, because their account has no room under its caps.
//!
//! A proof covers a whole segment, and one segment may follow another. So such an account keeps only what the bundle's
//! checkpoints name, with all that leads to that. The other accounts are not touched.
//! From a carried bundle it also keeps the sends that others have claimed, since no link could fetch them later.
//!
//! What is left out may hide a fork. So either one far block of that account is passed on as refused, or enough goes in to show the fork.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_coder::Entry;
use kestrel_lattice::{Acct, Address, BlockStore, FAR_SEQ, Lattice, Proof, Run, StoredProof};

use super::Verified;
use super::graph::{Cursor, Hashed, Target};
use crate::cap::{Reserves, Tally, could_exceed, is_agency};

impl Verified {
    /// Notes the refusal of some accounts, and returns the segments that are left out.
    pub(super) fn refuse(&self, lattice: &mut Lattice<impl BlockStore>, capped: &BTreeSet<Address>) -> BTreeSet<usize> {
        let hashed = &self.hashed;
        let mut by_account: BTreeMap<Address, Vec<usize>> = BTreeMap::new();
        for segment in (0..hashed.segments.len()).filter(|segment| capped.contains(&hashed.owner(*segment))) {
            by_account.entry(hashed.owner(segment)).or_default().push(segment);
        }
        let mut left_out = BTreeSet::new();
        for (account, mut segments) in by_account {
            lattice.note_refusal(&account);
            segments.sort_by_key(|segment| hashed.id(Target::Entry(hashed.segments[*segment].start)).seq);
            let mut taken = 0;
            let far_block = segments.iter().find_map(|segment| self.far_block(lattice, *segment));
            match far_block.or_else(|| far_head(lattice, &account)).and_then(|run| run.trusted(lattice.network())) {
                Some(block) => lattice.note_refused_run(&block),
                None => taken = hashed.segments_to_show_fork(lattice, &account, &segments),
            }
            left_out.extend(&segments[taken..]);
        }
        left_out
    }

    /// A segment's last block with its proof, if that is far enough, and is neither held nor anchored.
    fn far_block(&self, lattice: &Lattice<impl BlockStore>, segment: usize) -> Option<Run> {
        let entry = self.hashed.segments[segment].end - 1;
        let id = self.hashed.id(Target::Entry(entry));
        if id.seq < FAR_SEQ || lattice.find(&id).is_some() {
            return None;
        }
        let proof = match self.hashed.graph.proofs[self.heads.binary_search(&entry).ok()?] {
            StoredProof::Signed(signed) => Proof::Signed(signed),
            StoredProof::Aggregated(index) => Proof::Aggregated(self.aggregate(index as usize)),
        };
        Some(Run::with_proof(self.hashed.last_block(segment).ok()?, Some(proof)))
    }
}

/// An account's last winner with its proof, if that is far enough and is not anchored.
fn far_head(lattice: &Lattice<impl BlockStore>, address: &Address) -> Option<Run> {
    let head = *lattice.unanchored(lattice.enrolled(address)?).last()?;
    let run = Run::ending_at(lattice, head, u32::MAX);
    if run.seq >= FAR_SEQ && run.proof.is_some() { Some(run) } else { None }
}

impl Hashed {
    /// How many of an account's segments, which are in order of their first blocks, must go in for it to be seen to fork.
    fn segments_to_show_fork(
        &self,
        lattice: &Lattice<impl BlockStore>,
        address: &Address,
        segments: &[usize],
    ) -> usize {
        let account = lattice.enrolled(address);
        if account.is_some_and(|account| lattice.is_forked(account)) {
            return 0;
        }
        let mut height = account.map_or(1, |account| lattice.height(account));
        for (index, segment) in segments.iter().enumerate() {
            let Cursor { start, end, .. } = self.segments[*segment];
            let mut ids = (start..end).map(|entry| self.id(Target::Entry(entry)));
            let Some(first_new) = ids.find(|id| lattice.find(id).is_none()) else { continue };
            if first_new.seq < height {
                return index + 1;
            }
            height = self.id(Target::Entry(end - 1)).seq + 1;
        }
        segments.len()
    }

    /// Takes the segments that lead to claimed sends out of `left_out`, and charges their claimants' reserves.
    pub(super) fn let_in_claimed(
        &self,
        lattice: &Lattice<impl BlockStore>,
        capped: &BTreeSet<Address>,
        left_out: &mut BTreeSet<usize>,
        reserves: &mut Reserves,
        now: Duration,
    ) {
        if left_out.is_empty() {
            return;
        }
        // A branch that is too long is looked at only once for each claimant.
        let mut exhausted = BTreeSet::new();
        for (_, entry, claimant) in self.claims_of(lattice, capped, left_out) {
            let payer = self.owner(self.segment_with(entry));
            if claimant == payer || exhausted.contains(&(claimant, payer)) {
                continue;
            }
            match self.branch_within(lattice, left_out, entry, reserves.left(now, claimant, payer)) {
                Some((segments, blocks)) => {
                    reserves.spend(now, claimant, payer, blocks);
                    segments.iter().for_each(|segment| _ = left_out.remove(segment));
                }
                None => _ = exhausted.insert((claimant, payer)),
            }
        }
    }

    /// The entries of these segments that a held receive names, or one that the bundle brings. Each comes between its
    /// sequence number and the claimant.
    fn claims_of(
        &self,
        lattice: &Lattice<impl BlockStore>,
        capped: &BTreeSet<Address>,
        left_out: &BTreeSet<usize>,
    ) -> BTreeSet<(u32, u32, Address)> {
        let mut claims = BTreeSet::new();
        for (segment, Cursor { start, end, .. }) in self.segments.iter().enumerate() {
            let owner = self.owner(segment);
            if !capped.contains(&owner) {
                for body in &self.graph.bodies.entries[*start as usize..*end as usize] {
                    if let Entry::Receive { source } = *body
                        && left_out.contains(&self.segment_with(source))
                    {
                        claims.insert((self.id(Target::Entry(source)).seq, source, owner));
                    }
                }
            } else if left_out.contains(&segment) && lattice.is_awaited(owner) {
                for entry in *start..*end {
                    let id = self.id(Target::Entry(entry));
                    claims.extend(lattice.awaiting(id).map(|claimant| (id.seq, entry, lattice.address(claimant))));
                }
            }
        }
        claims
    }

    /// The segments of `left_out` that must go in for an entry to be held, and how many new blocks they have, unless
    /// that is over `most`. A segment goes in whole, since its proof is at its end.
    fn branch_within(
        &self,
        lattice: &Lattice<impl BlockStore>,
        left_out: &BTreeSet<usize>,
        entry: u32,
        most: u64,
    ) -> Option<(Vec<usize>, u64)> {
        let is_new = |entry: &u32| lattice.find(&self.id(Target::Entry(*entry))).is_none();
        let (mut segments, mut blocks, mut needed) = (Vec::new(), 0, Target::Entry(entry));
        while let Target::Entry(entry) = needed
            && left_out.contains(&self.segment_with(entry))
            && is_new(&entry)
        {
            let segment = self.segment_with(entry);
            let Cursor { start, end, .. } = self.segments[segment];
            blocks += (start..end).rev().take_while(is_new).take(most as usize + 1).count() as u64;
            if blocks > most {
                return None;
            }
            segments.push(segment);
            needed = self.graph.bases[segment];
        }
        Some((segments, blocks))
    }

    /// For each segment, the end of the entries that the bundle's checkpoints need.
    pub fn anchored_ends(&self) -> Vec<u32> {
        let mut ends: Vec<u32> = self.segments.iter().map(|segment| segment.start).collect();
        for mut target in self.checkpoint_heads() {
            while let Target::Entry(entry) = target {
                let segment = self.segment_with(entry);
                let has_its_base = ends[segment] > self.segments[segment].start;
                ends[segment] = ends[segment].max(entry + 1);
                if has_its_base {
                    break;
                }
                target = self.graph.bases[segment];
            }
        }
        ends
    }

    /// The accounts that the bundle would take past a cap.
    pub fn accounts_past_caps(&self, lattice: &Lattice<impl BlockStore>, anchored_ends: &[u32]) -> BTreeSet<Address> {
        let (mut suspects, mut refused) = (self.suspects(lattice, anchored_ends), BTreeSet::new());
        // To leave an account out makes claims of its sends count against their own accounts.
        while !suspects.is_empty() {
            let newly_refused = self.tally(lattice, anchored_ends, &suspects, &refused);
            if newly_refused.is_empty() {
                break;
            }
            suspects.retain(|account| !newly_refused.contains(account));
            refused.extend(newly_refused);
        }
        refused
    }

    /// A segment's account.
    pub fn owner(&self, segment: usize) -> Address {
        self.graph.accounts[self.segments[segment].account as usize].address
    }

    /// The accounts that have enough entries to pass a cap. A hostile account table may name one more than once.
    fn suspects(&self, lattice: &Lattice<impl BlockStore>, anchored_ends: &[u32]) -> BTreeSet<Address> {
        let mut entries: BTreeMap<Address, (Option<Acct>, u32)> = BTreeMap::new();
        for (segment, anchored_end) in self.segments.iter().zip(anchored_ends) {
            if *anchored_end < segment.end {
                let account = &self.graph.accounts[segment.account as usize];
                let here = || account.here.or_else(|| lattice.account(&account.address));
                entries.entry(account.address).or_insert_with(|| (here(), 0)).1 += segment.end - anchored_end;
            }
        }
        entries.retain(|address, (here, count)| could_exceed(lattice, *here, *count) && !is_agency(lattice, address));
        entries.into_keys().collect()
    }

    /// Those of `suspects` that would pass a cap, if the accounts in `refused` are left out.
    fn tally(
        &self,
        lattice: &Lattice<impl BlockStore>,
        anchored_ends: &[u32],
        suspects: &BTreeSet<Address>,
        refused: &BTreeSet<Address>,
    ) -> BTreeSet<Address> {
        let is_unheld = |source: Target| {
            let is_brought = matches!(source, Target::Entry(entry) if {
                let segment = self.segment_with(entry);
                entry < anchored_ends[segment] || !refused.contains(&self.owner(segment))
            });
            !is_brought && lattice.find(&self.id(source)).is_none()
        };
        let opened: BTreeSet<Address> = self.graph.opens.iter().map(|open| open.key.address()).collect();
        let mut tallies: BTreeMap<Address, Tally> = suspects.iter().map(|it| (*it, Tally::new(lattice, it))).collect();
        let of_suspects = (0..self.segments.len()).filter(|segment| suspects.contains(&self.owner(*segment)));
        let mut cursors: BTreeMap<usize, Cursor> = of_suspects.map(|it| (it, self.segments[it].clone())).collect();
        for segment in self.order.iter().map(|segment| *segment as usize) {
            let Some(cursor) = cursors.get_mut(&segment) else { continue };
            let id = self.id(Target::Entry(cursor.next));
            if let Some(tally) = tallies.get_mut(&id.account) {
                if cursor.next < anchored_ends[segment] {
                    tally.add_anchored(lattice, &id);
                } else if lattice.find(&id).is_none() {
                    let prev = self.id(cursor.prev(self.graph.bases[segment]));
                    tally.add(lattice, &id, &prev.hash, cursor.source(&self.graph).is_some_and(is_unheld));
                    if let Entry::Send { to, .. } = cursor.entry(&self.graph) {
                        let payee = self.graph.accounts[to as usize].address;
                        if !opened.contains(&payee) {
                            tally.add_payee(lattice, payee);
                        }
                    }
                    if tally.exceeds(lattice) {
                        tallies.remove(&id.account);
                    }
                }
            }
            cursor.advance(&self.graph);
        }
        tallies.retain(|_, tally| !tally.exceeds(lattice));
        suspects.iter().copied().filter(|account| !tallies.contains_key(account)).collect()
    }
}
