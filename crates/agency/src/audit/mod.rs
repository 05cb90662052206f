//! Checks an export with nothing but the network's two public keys.
//!
//! The evidence is believed only as far as signatures prove it. The rule is then run on it from nothing, and the
//! postings and the losses must be exactly what comes out.

pub mod files;
mod finding;
mod retries;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::{
    Address, Aggregate, Block, BlockId, BlockStore, Chain, Checkpoint, Domain, Hash, Lattice, LocalBody, MemoryStore,
    Network, PostingHistory, Proof, Ref, Verdict,
};
use rayon::prelude::*;

use self::files::Progress;
pub use self::finding::{Failure, Finding};
pub(crate) use self::tables::ROWS_A_THREAD;
pub use self::tables::{PostingCheck, TableCheck, TableWriter, Tables, read_labels};
use crate::cash_out::CashBook;
use crate::earlier_losses::least_losses;
use crate::evidence::{self, Piece};
use crate::shortfalls::{Shortfalls, check_earlier_forfeits};
use crate::{Decision, Forfeit, LossSearch, Losses, Money, forfeits_csv, losses_csv};

/// Blocks are hashed, and their vouchers checked, this many at a time on all cores.
const CHUNK: usize = 1 << 14;
/// How the file of losses began before a rejected send was a debt.
const EARLIER_LOSSES_HEADER: &str = "address,cents,double_spender,cap,lost";

/// Evidence that has been proved, and all that follows from it.
pub struct Audit {
    /// The rule's verdict on it.
    pub lattice: Lattice<MemoryStore>,
    /// Both branches of each double spend are signed by the account's key, or anchored.
    pub losses: Losses,
    cash: CashBook,
}

/// The figures of an export that has passed.
#[derive(Debug, Clone, Copy)]
pub struct Summary {
    /// The last checkpoint that counts. No key can show that it is the latest, so compare it with a running node's.
    pub checkpoint: (u64, Hash),
    /// Checkpoints that are signed, but whose blocks or predecessor the evidence lacks.
    pub uncounted: usize,
    /// Rejected claims of a payment that the evidence lacks. Each may be a loss that was left out.
    pub unexplained: usize,
    /// Where the money is.
    pub money: Money,
    /// The part of the money issued that no checkpoint has yet.
    pub unanchored: u64,
    /// See [`CashBook::voided`].
    pub voided: u64,
}

impl Audit {
    /// Reads evidence, and checks every signature and voucher in it.
    pub fn of(network: &Network, mut file: impl Read) -> Result<Self, Finding> {
        let mut lattice = Lattice::new(network.clone(), MemoryStore::default());
        let (mut checkpoints, mut chunk, mut proofs) = (Vec::new(), Vec::new(), Vec::new());
        let mut winners = Vec::new();
        evidence::read_magic(&mut file, evidence::MAGIC).then_some(()).ok_or(Finding::Garbled)?;
        loop {
            match evidence::read_piece(&mut file).ok_or(Finding::Garbled)? {
                Piece::Checkpoint(checkpoint) if checkpoint.is_forged(lattice.network()) => {
                    return Err(Finding::Forged(checkpoint.number));
                }
                // Which key may sign which number depends on the agency's latest handover, so that comes first.
                Piece::Checkpoint(carrier)
                    if carrier.handover.as_ref().is_some_and(|it| it.replaces(lattice.network())) =>
                {
                    (checkpoints.is_empty() && lattice.insert_checkpoint(&carrier))
                        .then_some(())
                        .ok_or(Finding::Garbled)?
                }
                Piece::Checkpoint(checkpoint) => checkpoints.push(checkpoint),
                Piece::Block(block, proof) => chunk.push((block, proof)),
                Piece::WriteOff(write_off, signature) => {
                    if !network.agency().signed(Domain::WriteOff, &write_off.digest(network), &signature) {
                        return Err(Finding::WriteOff);
                    }
                    lattice.set_write_off(write_off);
                }
                Piece::Winners(batch) => winners.push(batch),
                Piece::End if file.read(&mut [0]).is_ok_and(|more| more == 0) => break,
                Piece::End => return Err(Finding::Garbled),
            }
            if chunk.len() == CHUNK {
                insert(&mut lattice, &mut chunk, &mut proofs)?;
            }
        }
        insert(&mut lattice, &mut chunk, &mut proofs)?;

        checkpoints.sort_by_key(|checkpoint| checkpoint.number);
        Chain::uncovered(network, &checkpoints).map_or(Ok(()), |number| Err(Finding::Forged(number)))?;
        check_old_keys(&lattice, &checkpoints)?;
        let anchors = checkpoints.iter().flat_map(|checkpoint| &checkpoint.heads).filter_map(|head| lattice.find(head));
        let signed = proofs.iter().map(|(at, _)| *at).filter(|at| !lattice.is_past_close(*at));
        check_ancestry(&lattice, anchors.chain(signed))?;
        check_proofs(&lattice, &proofs)?;
        checkpoints.iter().for_each(|checkpoint| _ = lattice.insert_checkpoint(checkpoint));
        for batch in &winners {
            if !batch.is_authentic(lattice.network()) {
                return Err(Finding::ForgedWinners(batch.checkpoint));
            }
            lattice.insert_winners(batch);
        }
        lattice.update();
        lattice.equivocation().map_or(Ok(()), |number| Err(Finding::Equivocation(number)))?;
        check_closings(&lattice)?;
        let cash = CashBook::whole(&lattice);
        cash.first_unfounded(&lattice).map_or(Ok(()), |number| Err(Finding::Retirement(number)))?;
        Ok(Self { losses: LossSearch::whole(&lattice), cash, lattice })
    }

    /// Gives `tables` every anchored block with its posting, and returns how many there are.
    pub fn fill(&self, tables: &mut dyn Tables, progress: Progress) -> Result<usize, Failure> {
        let (lattice, mut history, mut count) = (&self.lattice, PostingHistory::default(), 0);
        while let Some(checkpoint) = history.next(lattice) {
            let postings = history.postings(lattice, &checkpoint);
            count += postings.len();
            tables.add(&Vec::from_iter(postings.into_iter().map(|(at, posting)| (lattice.block(at), posting))))?;
            history.pass(lattice, &checkpoint);
            progress(count as u64, lattice.len().into());
        }
        tables.finish()?;
        Ok(count)
    }

    /// Whether this file of losses and this evidence are both from before a rejected send was a debt. Such losses and
    /// forfeits were worked out in another way, and cannot be paid. The losses must stay within what the blocks show.
    pub fn is_from_before_debts(&self, losses: &str) -> bool {
        let lattice = &self.lattice;
        let is_new = |at| lattice.purpose(at).is_some() || lattice.is_past_close(at);
        losses.lines().next() == Some(EARLIER_LOSSES_HEADER)
            && lattice.network().predates_debts()
            && *lattice.write_off() == WriteOff::default()
            && !lattice.refs(0..lattice.len()).any(is_new)
            && self.unfounded_earlier_loss(losses).is_none()
    }

    /// The payees of rejected sends for whom such a file lists nothing, though they passed nothing on, with what each lacks.
    /// The earlier version left some of those out on purpose, so that need not be a fraud.
    pub fn unlisted_earlier_losses(&self, losses: &str) -> BTreeMap<Address, u64> {
        let mut unlisted = Shortfalls::of(&self.lattice).of_last_holders();
        for payee in losses.lines().filter_map(|row| row.split(',').next()?.parse().ok()) {
            unlisted.remove(&payee);
        }
        unlisted
    }

    /// Requires such a file to list every loss that the earlier version was sure to list.
    pub fn check_earlier_losses(&self, losses: &str) -> Result<(), Finding> {
        let mut unlisted = least_losses(&self.lattice);
        for row in losses.lines() {
            if let [victim, .., lost] = Vec::from_iter(row.split(','))[..]
                && let (Ok(victim), Ok(lost)) = (victim.parse(), lost.parse())
                && let Some(cents) = unlisted.get_mut(&victim)
            {
                *cents = cents.saturating_sub(lost);
            }
        }
        let omitted = unlisted.into_iter().find(|(_, cents)| *cents > 0);
        omitted.map_or(Ok(()), |(victim, cents)| Err(Finding::OmittedLoss(victim, cents)))
    }

    /// Requires an earlier version's file of forfeits to have those that the blocks give, with bearers who lack that much.
    pub fn check_earlier_forfeits(&self, file: &str) -> Result<(), Finding> {
        check_earlier_forfeits(&self.lattice, file).map_err(Finding::UnfoundedForfeit)
    }

    /// The first line that claims too much, if this is an earlier version's file of losses.
    fn unfounded_earlier_loss(&self, file: &str) -> Option<usize> {
        let mut rows = file.lines();
        if rows.next() != Some(EARLIER_LOSSES_HEADER) {
            return None;
        }
        let mut shortfalls = Shortfalls::of(&self.lattice);
        rows.position(|row| !shortfalls.deduct_row(row)).map(|index| index + 2)
    }

    /// Requires exactly the rejected payments and the debts that the blocks give.
    pub fn check_losses(&self, file: &str) -> Result<(), Finding> {
        if let Some(line) = self.unfounded_earlier_loss(file) {
            return Err(Finding::UnfoundedLoss(line));
        }
        match first_difference(&losses_csv(&self.losses.rejected), file) {
            Some((line, due)) => Err(Finding::Loss { line, due }),
            None => Ok(()),
        }
    }

    /// Whether a file of losses is wrong only in taking a send for paid that looks retried, as versions before discharges did.
    pub fn presumes_retries(&self, file: &str) -> bool {
        self.check_losses(file).is_err() && retries::presumes_retries(&self.lattice, &self.losses.rejected, file)
    }

    /// Requires exactly the forfeits that the blocks give.
    pub fn check_forfeits(&self, file: &str) -> Result<(), Finding> {
        match first_difference(&forfeits_csv(&Forfeit::all(&self.lattice)), file) {
            Some((line, due)) => Err(Finding::Forfeit { line, due }),
            None => Ok(()),
        }
    }

    /// Requires each decision to be the agency's, within a loss, and the only one about that loss. Returns them.
    pub fn check_decisions(&self, file: &[u8]) -> Result<Vec<Decision>, Finding> {
        let decisions = Decision::read_all(self.lattice.network(), file).map_err(Finding::Decision)?;
        let mut decided = BTreeSet::new();
        if let Some(index) = decisions.iter().position(|decision| !decided.insert((decision.victim, decision.cheat))) {
            return Err(Finding::Repeated(index + 1));
        }
        let mut shortfalls = Shortfalls::of(&self.lattice);
        match decisions.iter().position(|decision| !shortfalls.deduct(decision.victim, decision.cheat, decision.cents))
        {
            Some(index) => Err(Finding::Overpaid(index + 1)),
            None => Ok(decisions),
        }
    }

    /// The file of claims whose send the evidence lacks. Only the send has the amount, so these are in no other file.
    pub fn missing_sends_csv(&self) -> String {
        let (lattice, mut rows) = (&self.lattice, BTreeSet::new());
        for at in (0..lattice.len()).map(Ref) {
            let verdict = lattice.status(at).verdict;
            if matches!(verdict, Verdict::Waiting | Verdict::BadSource)
                && let Some(send) = lattice.block(at).source_id()
                && lattice.find(&send).is_none()
            {
                let receive = lattice.id(at);
                rows.insert(format!("{},{},{receive},{send},{}\n", receive.account, send.account, verdict.name()));
            }
        }
        format!("payee,payer,receive,send,verdict\n{}", String::from_iter(rows))
    }

    /// Requires exactly those claims. Earlier builds wrote no such file, so an export may lack it. If that leaves any
    /// claim out, this returns what the file would have held, which the auditor must be shown.
    pub fn check_missing_sends(&self, file: Option<&str>) -> Result<Option<String>, Finding> {
        let due = self.missing_sends_csv();
        let Some(file) = file else { return Ok((due.lines().count() > 1).then_some(due)) };
        match first_difference(&due, file) {
            Some((line, due)) => Err(Finding::MissingSend { line, due }),
            None => Ok(None),
        }
    }

    /// Its figures.
    pub fn summary(&self) -> Summary {
        let lattice = &self.lattice;
        let rejected = (0..lattice.len()).map(Ref).filter(|at| lattice.status(*at).verdict == Verdict::BadSource);
        Summary {
            checkpoint: lattice.last_checkpoint(),
            uncounted: lattice.pending_checkpoints().count(),
            unexplained: rejected.filter(|at| lattice.source(*at, &lattice.record(*at)).is_none()).count(),
            money: Money::audited(lattice, &self.cash),
            unanchored: crate::money::unanchored_mints(lattice),
            voided: self.cash.voided(lattice),
        }
    }
}

fn insert(
    lattice: &mut Lattice<MemoryStore>,
    chunk: &mut Vec<(Block, Option<Box<Proof>>)>,
    proofs: &mut Vec<(Ref, Box<Proof>)>,
) -> Result<(), Finding> {
    let network = lattice.network();
    let ids: Vec<_> = chunk.par_iter().map(|(block, _)| (network.id(block), network.admits(block))).collect();
    for ((id, admitted), (block, proof)) in ids.into_iter().zip(chunk.drain(..)) {
        admitted.map_err(|why| Finding::Inadmissible(id, why))?;
        let at = lattice.insert(&id, &block, None);
        proofs.extend(proof.map(|proof| (at, proof)));
    }
    Ok(())
}

/// Believes a replaced key's checkpoints as far as a node would. They must be in order of number.
fn check_old_keys(lattice: &Lattice<impl BlockStore>, checkpoints: &[Checkpoint]) -> Result<(), Finding> {
    let links: Vec<_> = checkpoints.iter().map(|it| (it.number, it.prev, it.hash(lattice.network()))).collect();
    let unbelieved = lattice.believes_checkpoints(&links).iter().rposition(|is_believed| !is_believed);
    unbelieved.map_or(Ok(()), |index| Err(Finding::ReplacedKey(checkpoints[index].number)))
}

/// Each `close` must be anchored within its order's term, while its heir is open, and every later send must pay that heir.
fn check_closings(lattice: &Lattice<impl BlockStore>) -> Result<(), Finding> {
    let mut closed_by = BTreeMap::new();
    if lattice.closed_accounts().next().is_some() {
        for number in 1..=lattice.last_checkpoint().0 {
            for head in lattice.heads_anchored_by(number).into_iter().filter(|at| lattice.is_past_close(*at)) {
                closed_by.entry(lattice.fields(head).account).or_insert(number);
            }
        }
    }
    for (&account, &number) in &closed_by {
        let (Some(close), Some(heir)) = (lattice.close(account), lattice.heir(account)) else { continue };
        let has_lapsed = lattice.closing_order(close).is_none_or(|order| order.last_checkpoint < number);
        if has_lapsed && !lattice.network().is_repeat(number) {
            return Err(Finding::Closing(lattice.id(close), "its order had lapsed"));
        }
        if closed_by.get(&heir).is_some_and(|closed| *closed <= number) && !lattice.network().is_repeat(number) {
            return Err(Finding::Closing(lattice.id(close), "its heir was closed"));
        }
        for at in lattice.winners(account).iter_from(lattice.fields(close).seq + 1) {
            match lattice.fields(at).body {
                LocalBody::Receive { .. } => {}
                LocalBody::Send { to, .. } if to == heir => {}
                _ => return Err(Finding::Closing(lattice.id(at), "a closed account pays only its heir")),
            }
        }
    }
    Ok(())
}

/// Every block must be an `open`, which has its voucher, or lead up to one of `vouched`.
fn check_ancestry(lattice: &Lattice<impl BlockStore>, vouched: impl Iterator<Item = Ref>) -> Result<(), Finding> {
    let mut proved = vec![false; lattice.len() as usize];
    for head in vouched {
        let mut next = Some(head);
        while let Some(at) = next.filter(|at| !std::mem::replace(&mut proved[at.0 as usize], true)) {
            next = lattice.prev(at, &lattice.record(at));
        }
    }
    let unproved = (0..lattice.len()).map(Ref).find(|at| !proved[at.0 as usize] && lattice.record(*at).seq > 0);
    unproved.map_or(Ok(()), |at| Err(Finding::Unproved(lattice.id(at))))
}

fn check_proofs(lattice: &Lattice<MemoryStore>, proofs: &[(Ref, Box<Proof>)]) -> Result<(), Finding> {
    let key = |id: &BlockId| Some(lattice.enrolment(lattice.account(&id.account)?)?.key);
    let holds = |aggregate: &Aggregate| {
        aggregate.heads.iter().map(key).collect::<Option<Vec<_>>>().is_some_and(|keys| aggregate.holds(&keys))
    };
    // An aggregate comes with each of its heads, and is dear to check.
    let mut aggregates = BTreeSet::new();
    let is_first = proofs.iter().map(|(_, proof)| match &**proof {
        Proof::Aggregated(aggregate) => aggregates.insert((aggregate.sum.0, &aggregate.heads)),
        Proof::Signed(_) => true,
    });
    let is_first: Vec<bool> = is_first.collect();
    let false_one = proofs.par_iter().zip(is_first).find_map_first(|((at, proof), is_first)| {
        let id = lattice.id(*at);
        let is_true = match &**proof {
            Proof::Signed(own) => key(&id).is_some_and(|key| key.signed(Domain::Block, &id.hash, &own.signature)),
            Proof::Aggregated(aggregate) => aggregate.heads.contains(&id) && (!is_first || holds(aggregate)),
        };
        (!is_true).then_some(id)
    });
    false_one.map_or(Ok(()), |id| Err(Finding::Unproved(id)))
}

/// The number of the first line at which a file differs from what is due, and what is due there.
fn first_difference(due: &str, file: &str) -> Option<(usize, String)> {
    let pairs = due.lines().map(Some).chain([None]).zip(file.lines().map(Some).chain([None]));
    let ((due, _), line) = pairs.zip(1..).find(|((due, said), _)| due != said)?;
    Some((line, due.unwrap_or("no more").into()))
}
