//! Promises 2 to 5, on one device: the rule, no overdraft, one checkpoint a number, and final is for ever.
//! Each change of a verdict is also held to promises 6 and 7 from here.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{BlockId, BlockStore, Checkpoint, Hash, Lattice, Verdict, plain};
use kestrel_ledger::Tip;

use super::cheating::conflicted;
use super::{Kind, Oracle, Outcome, bounces};
use crate::world::World;
use crate::{Checked, Event, Violation};

impl World {
    pub fn check_checkpoints(&mut self, host: usize) -> Checked {
        let name = self.hosts[host].name.clone();
        let process = self.hosts[host].process();
        let store = process.device.lattice().store();
        let seen = std::mem::replace(&mut process.observed.checkpoints, store.checkpoints());
        let mut roll_ups = Vec::new();
        for index in seen..store.checkpoints() {
            let checkpoint = store.checkpoint(index);
            if checkpoint.is_roll_up() {
                roll_ups.push((store.roll_up(index), checkpoint.heads));
                continue;
            }
            self.coverage.note_if(!checkpoint.is_signed(), Event::Unsigned);
            let tip @ Tip { number, hash } =
                Tip { number: checkpoint.number, hash: checkpoint.hash(&self.fixture.network) };
            if self.oracle.void_checkpoints.contains_key(&hash) {
                continue;
            }
            if let Some(known) = self.oracle.checkpoints.insert(number, hash) {
                ensure!(known == hash, "{name} holds a second checkpoint numbered {number}");
            } else {
                trace!(self, "{name} releases checkpoint {number}: {:?}", checkpoint.heads);
                self.coverage.note(Event::Checkpoint);
                let is_safe = self.replicas.all().iter().all(|it| it.tips.contains(&tip) || it.lost.contains(&tip));
                ensure!(is_safe, "{name} holds checkpoint {number} before it is safe in the database");
                self.oracle.release(&checkpoint, &hash)?;
            }
        }
        roll_ups.iter().try_for_each(|(roll_up, heads)| self.check_roll_up(host, roll_up, heads))
    }

    pub(super) fn check_verdicts(&mut self, host: usize) -> Checked {
        self.check_order_behind_waiting_send(host)?;
        let name = self.hosts[host].name.clone();
        let on_host = |why: Violation| Violation(format!("on {name}, {why}"));
        let process = self.hosts[host].process();
        let (lattice, observed) = (process.device.lattice(), &mut process.observed);
        let state = Some((lattice.len(), observed.checkpoints, lattice.revisions(), lattice.digest()));
        if std::mem::replace(&mut observed.checked, state) == state {
            return Ok(());
        }

        // Until it has every repeat it keeps the verdicts of the void checkpoints, whatever it counts.
        let is_switching = lattice.is_switching();
        self.coverage.note_if(is_switching, Event::Switching);
        let counted = self.oracle.standing_number(lattice.last_checkpoint());
        let (mut has_flipped, mut has_bounce, mut verdicts) = (false, false, 0_u128);
        for (at, held) in lattice.refs(0..lattice.len()).zip(&mut observed.held).filter(|(at, _)| !lattice.is_void(*at))
        {
            let (id, new) = (&held.id, Outcome::of(lattice, at));
            let old = std::mem::replace(&mut held.outcome, new);
            let weight = 1 + 2 * (u128::from(new.is_final) + 2 * new.verdict as u128 + 16 * u128::from(new.moved));
            let word = u64::from_le_bytes(std::array::from_fn(|i| id.hash.0[i]));
            verdicts = verdicts.wrapping_add(weight.wrapping_mul(word.into()));
            self.coverage.note_if(new.is_waiting() && at.0 + 1 == lattice.len(), Event::Waiting);
            let is_anchored = lattice.is_anchored(at);
            let is_due = self.oracle.anchors.get(id).is_some_and(|number| *number <= counted);
            let is_right = is_anchored == is_due || is_switching && (!is_anchored || self.oracle.is_anchored(id));
            ensure!(is_right, "{name} is wrong about whether {id:?} is anchored");
            has_bounce |= !matches!(new.verdict, Verdict::Waiting | Verdict::Applied);
            if new == old {
                continue;
            }
            ensure!(!old.is_final, "on {name}, {id:?} was {old} and is now {new}");
            self.coverage.note_if(is_anchored && !new.is_final, Event::AnchoredProvisional);
            self.oracle.check_change(id, old, new, Kind::Full, &mut self.coverage).map_err(on_host)?;
            has_flipped |= !old.is_waiting() && (old.verdict, old.moved) != (new.verdict, new.moved);
            if new.is_final {
                let known = *self.oracle.finals.entry(*id).or_insert(new);
                ensure!(known == new, "{id:?} was {known}, and is {new} on {name}");
            }
        }
        observed.forfeited = lattice.forfeits().map(|(send, cents)| (lattice.id(send), cents)).collect();
        if has_bounce {
            bounces::check(observed, observed.rivalled(lattice.enforced_winners()), &mut self.coverage)
                .map_err(on_host)?;
        }

        let mut opinion = blake3::Hasher::new();
        let (mut money, mut balances) = (0, BTreeMap::new());
        for (prefix, account) in lattice.accounts_in(0..=u64::MAX) {
            let mut balance = 0_i128;
            for at in lattice.winners(account).iter() {
                balance += i128::from(lattice.change(at));
                ensure!(balance >= 0, "on {name}, {:?} overdraws its account", lattice.id(at));
            }
            let (owner, shown) = (lattice.address(account), lattice.balance(account));
            ensure!(balance == shown.into(), "{name} shows {shown} for {owner:?}, whose blocks add up to {balance}");
            money += balance;
            let both = [lattice.balance(account), lattice.final_balance(account)];
            balances.extend((both != [0; 2]).then_some((prefix, [prefix, both[0], both[1]].map(u64::to_le_bytes))));
        }
        ensure!(money <= lattice.minted().into(), "{name} shows more money than was minted");
        balances.values().for_each(|both| _ = opinion.update(both.as_flattened()));
        if is_switching {
            return Ok(());
        }
        let opinion = opinion.update(&verdicts.to_le_bytes()).finalize();
        // After an equivocation it counts no more of them.
        let pending = lattice.pending_checkpoints().filter(|_| lattice.equivocation().is_none());
        let in_a_row = (lattice.last_checkpoint().0 + 1..).zip(pending).take_while(|(due, held)| *due == held.0);
        let (checkpoints, hash) = in_a_row.last().map_or(lattice.last_checkpoint(), |(_, held)| held);
        // A node that holds void checkpoints is compared with those that hold the same.
        let void = self.oracle.void_checkpoints.contains_key(&hash).then_some(hash);
        let named = Vec::from_iter(lattice.enforced_winners());
        let known = *self.oracle.opinions.entry((observed.sum, checkpoints, void, named)).or_insert(opinion);
        ensure!(known == opinion, "{name} disagrees with a device that held the same blocks");

        // The plain rule is slow, so it is asked most often where a mistake is likeliest.
        let is_due = self.random.percent(if has_flipped { 25 } else { 1 });
        if is_due && lattice.equivocation().is_none() { self.check_rule(host) } else { Ok(()) }
    }

    pub(super) fn check_rule(&mut self, host: usize) -> Checked {
        self.coverage.note(Event::Recomputed);
        let (said, due) = plain::said_and_due(self.hosts[host].process().device.lattice());
        let name = &self.hosts[host].name;
        ensure!(said.counted == due.counted, "{name} counts {} checkpoints, not {}", said.counted, due.counted);
        for (id, status) in &said.statuses {
            let due = due.statuses.get(id);
            ensure!(Some(status) == due, "{name} calls {id:?} {status:?}, and the rule says {due:?}");
        }
        ensure!(said.moved == due.moved, "{name} has moved {:?}, and the rule says {:?}", said.moved, due.moved);
        let (forfeited, lien) = (&said.forfeited, &due.forfeited);
        ensure!(forfeited == lien, "{name} has forfeited {forfeited:?}, and the rule says {lien:?}");
        ensure!(said == due, "{name} has balances {:?}, and the rule says {:?}", said.balances, due.balances);

        let process = self.hosts[host].process.as_ref().expect("it is running");
        let lattice = process.device.lattice();
        let known: BTreeSet<_> = lattice.conflicted().map(|cheat| lattice.address(cheat)).collect();
        let mut proven = conflicted(process.observed.by_id().map(|held| (&held.id, &held.block.body)));
        proven.extend(process.observed.rivalled(lattice.enforced_winners()));
        ensure!(known == proven, "{name} finds conflicts in {known:?}, and its blocks prove {proven:?}");
        Ok(())
    }
}

impl Oracle {
    /// A new key has voided the checkpoints from the rival's number on. Its handover takes that number, and each repeat has
    /// the number after that of the checkpoint that it repeats. `merged` counts them all.
    pub fn void_checkpoints(&mut self, rival: &Checkpoint, merged: &Lattice<impl BlockStore>) {
        let (first, network) = (rival.number, merged.network());
        let numbers = self.anchors.values_mut().chain(self.void_checkpoints.values_mut());
        numbers.filter(|number| **number >= first).for_each(|number| *number += 1);
        let void = self.checkpoints.split_off(&first).into_iter().map(|(number, hash)| (hash, number + 1));
        self.void_checkpoints.extend(void.chain([(rival.hash(network), first - 1)]));
        for number in first..=merged.last_checkpoint().0 {
            let checkpoint = merged.checkpoints_numbered(number).next().expect("it is counted");
            self.checkpoints.insert(number, checkpoint.hash(network));
        }
        for ((number, owner), balance) in std::mem::take(&mut self.settled) {
            if number < first {
                self.settled.insert((number, owner), balance);
            } else {
                self.void_settled.insert((number, owner, balance));
            }
            if number + 1 >= first {
                self.settled.insert((number + 1, owner), balance);
            }
        }
        self.opinions.retain(|(_, checkpoints, ..), _| *checkpoints < first);
    }

    /// The number of a checkpoint, or if it is void, that of one that stands and anchors the same.
    pub(super) fn standing_number(&self, (number, hash): (u64, Hash)) -> u64 {
        self.void_checkpoints.get(&hash).copied().unwrap_or(number)
    }

    /// Takes in a checkpoint that some device holds for the first time.
    fn release(&mut self, checkpoint: &Checkpoint, hash: &Hash) -> Checked {
        let number = checkpoint.number;
        let decision =
            self.decisions.get(hash).ok_or_else(|| Violation(format!("no ledger prepared checkpoint {number}")))?;
        self.forced.extend(&decision.forced);
        self.written_off.extend(&decision.written_off);
        for head in &checkpoint.heads {
            let new: Vec<BlockId> =
                self.chain(head).map(|(id, _)| *id).take_while(|id| !self.is_anchored(id)).collect();
            let loser = new.iter().find(|id| self.written_off.contains(id));
            ensure!(loser.is_none(), "checkpoint {number} anchors {loser:?}, which had lost when a send was rejected");
            self.anchors.extend(new.into_iter().map(|id| (id, number)));
        }
        Ok(())
    }
}
