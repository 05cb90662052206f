//! What a light wallet knows of its owner's debts, and of the debts to her.
//!
//! It works out her lost debts itself, from her history, which has every send of hers. For the rest it has a certified
//! node's [`Statement`]. A false one can make it pay no more than a final send of her own lacks, to that send's payee.

mod refunds;
mod sums;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_lattice::debts::{Owing, WriteOff};
use kestrel_lattice::{Address, BlockId, Body, Discharge, Hash, Keyring, Network, Purpose, Run, Verdict};
use kestrel_proof::{PartialLattice, Prover, Verified};
use kestrel_wallet::Repayment;
use refunds::Refunds;
use serde::{Deserialize, Serialize};
pub(super) use sums::DebtSums;

use super::payments::Payments;
use super::{Entry, LightWallet, Record};
use crate::Statement;

/// The most waivers that a wallet keeps. A lying node could otherwise add to them without end.
const MOST_WAIVERS: usize = 1024;

/// One entry of a light wallet's log that concerns debts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum DebtRecord {
    /// This send from or to the owner is a repayment. The record comes before the send's entry.
    Repays(BlockId, Repayment),
    /// The owner has signed this send, and it has lost. The second block is the last send before it on its branch, or else
    /// an anchored block after which the branch has no send.
    Loser(BlockId, BlockId),
    /// The losing branch with this tip has been read.
    BranchRead(BlockId),
    /// A certified node's statement, and the number of that node's state root.
    Statement(u64, #[serde(with = "stored_statement")] Box<Statement>),
    /// What a statement has said of a send, beside those that the last one lists.
    Owing(BlockId, Owing),
    /// This send of the owner's is a discharge. The record comes before the send's entry.
    Discharges(BlockId, Discharge),
    /// The same for a waiver or a ruling.
    Declares(BlockId),
    /// More of the owner's lost sends that their payees have waived. A waiver cannot be undone, so a node that lacks one is behind.
    Waived(Vec<BlockId>),
    /// This send from or to the owner refunds that sale. The record comes before the send's entry.
    Refunds(BlockId, BlockId),
}

pub(super) struct KnownDebts {
    owner: Address,
    agency: Address,
    /// See [`DebtRecord::Repays`].
    repayments: BTreeMap<BlockId, Repayment>,
    pub refunds: Refunds,
    /// See [`DebtRecord::Discharges`].
    discharges: BTreeMap<BlockId, Discharge>,
    /// See [`DebtRecord::Declares`].
    declarations: BTreeSet<BlockId>,
    /// See [`DebtRecord::Waived`].
    waived: BTreeSet<BlockId>,
    /// See [`DebtRecord::Loser`].
    losers: BTreeMap<BlockId, BlockId>,
    /// The same for the sends in her wallet log that may yet turn out to have lost.
    logged_sends: BTreeMap<BlockId, BlockId>,
    /// The last blocks that were read from her wallet log, each with what a send after it would get there.
    logged_ends: BTreeMap<BlockId, BlockId>,
    read_branches: BTreeSet<BlockId>,
    /// The statement of the node with the newest state root, and the number of that.
    statement: (u64, Statement),
    /// What statements have said last of each rejected send.
    stated: BTreeMap<BlockId, Owing>,
    /// The digest of the last statement that has come on the route in this run.
    heard: Option<Option<[u8; 8]>>,
    /// That one's [`Statement::made_good`], for the payments that her history lists only later.
    made_good: BTreeSet<u32>,
    pub write_off: Arc<WriteOff>,
}

impl From<DebtRecord> for Record {
    fn from(record: DebtRecord) -> Self {
        Self::Debts(record)
    }
}

impl LightWallet {
    /// Takes the owner's waived sends from a lattice that this device has kept.
    pub fn add_waivers(&mut self, sends: Vec<BlockId>) {
        self.records.extend(self.debts.note_waivers(sends));
        self.revision += 1;
    }

    /// How many of the owner's sends are known to be waived.
    pub fn waiver_count(&self) -> usize {
        self.debts.waived.len()
    }

    /// The newest state root of a node whose statement has been taken. The wallet itself need not hold that root.
    pub fn statement_root(&self) -> u64 {
        self.debts.statement.0
    }
}

impl KnownDebts {
    pub fn new(owner: Address, agency: Address) -> Self {
        let (repayments, losers, logged_sends, logged_ends, read_branches, statement, stated) = Default::default();
        Self {
            owner,
            agency,
            repayments,
            refunds: Refunds::new(owner),
            discharges: BTreeMap::new(),
            declarations: BTreeSet::new(),
            waived: BTreeSet::new(),
            losers,
            logged_sends,
            logged_ends,
            read_branches,
            statement,
            stated,
            heard: None,
            made_good: BTreeSet::new(),
            write_off: Arc::default(),
        }
    }

    /// What a send from or to the owner repays.
    pub fn repays(&self, send: &BlockId) -> Option<Repayment> {
        self.repayments.get(send).copied()
    }

    pub fn is_declaration(&self, send: &BlockId) -> bool {
        self.discharges.contains_key(send) || self.declarations.contains(send)
    }

    /// The sends that the owner has signed, and that have been seen to lose. A provisional one may have won since.
    pub fn losers(&self) -> impl Iterator<Item = BlockId> {
        self.losers.keys().copied()
    }

    /// Takes note of an authentic block. Returns a record if it is a repayment, a refund or a declaration that is news.
    pub fn note_block(&mut self, id: BlockId, body: &Body) -> Option<Record> {
        let Body::Send { to, .. } = body else { return None };
        if body.is_declaration() && id.account == self.owner && !self.is_declaration(&id) {
            return Some(self.apply(match body.purpose() {
                Some(Purpose::Discharges(discharge)) => DebtRecord::Discharges(id, discharge),
                _ => DebtRecord::Declares(id),
            }));
        }
        if id.account != self.owner && *to != self.owner {
            return None;
        }
        self.note_purpose(id, body.purpose()?)
    }

    fn note_purpose(&mut self, send: BlockId, purpose: Purpose) -> Option<Record> {
        let record = match (purpose, Repayment::of(Some(purpose))) {
            (_, Some(repays)) if self.repays(&send) != Some(repays) => DebtRecord::Repays(send, repays),
            (Purpose::Refunds(sale), _) if self.refunds.sale_of(&send) != Some(sale) => DebtRecord::Refunds(send, sale),
            _ => return None,
        };
        Some(self.apply(record))
    }

    /// The same for what is held of some evidence. The log has that evidence, so it needs no record.
    pub fn note_held(&mut self, held: &PartialLattice, evidence: &Verified) {
        if evidence.bases().iter().any(|base| base.key().address() == self.owner) {
            let listed = held.leaves(&self.owner).flat_map(|proof| proof.leaf.unclaimed.items());
            for item in listed {
                // What her own sends repay decides what she pays, so only their blocks may say that.
                if let Some(purpose) = item.purpose
                    && item.send.account != self.owner
                {
                    self.note_purpose(item.send, purpose);
                }
            }
        }
        let runs = evidence.runs().iter().map(|run| run.run());
        let is_noted = |body: &Body| !matches!(body.purpose(), None | Some(Purpose::Name(_)));
        for run in runs.filter(|run| run.bodies.iter().any(is_noted)) {
            for (id, block) in run.blocks(held.network()).filter(|(id, _)| held.holds(id)) {
                self.note_block(id, &block.body);
            }
        }
    }

    /// Takes note of a run from the owner's wallet log. Those come by sequence number, and lead back to an anchored block.
    pub fn note_logged(&mut self, network: &Network, run: &Run) {
        for (id, block) in run.blocks(network) {
            let Some(prev) = block.prev_id() else { continue };
            // A start reads the wallet log again, so this needs no record.
            self.note_block(id, &block.body);
            self.logged_ends = self.logged_ends.split_off(&BlockId { hash: Hash::default(), ..prev });
            let mut last_send = self.logged_ends.get(&prev).copied().unwrap_or(prev);
            if let Body::Send { .. } = block.body {
                self.logged_sends.entry(id).or_insert(last_send);
                last_send = id;
            }
            self.logged_ends.entry(id).or_insert(last_send);
        }
    }

    /// Takes note of how a send stands. Returns a record if it is a new loser that the owner is shown to have signed.
    pub fn note_entry(&mut self, held: &PartialLattice, send: BlockId, entry: &Entry) -> Option<Record> {
        let logged = self.logged_sends.get(&send).copied();
        if entry.judgement.is_final {
            self.logged_sends.remove(&send);
        }
        if send.account != self.owner || entry.judgement.verdict != Verdict::Lost || self.losers.contains_key(&send) {
            return None;
        }
        self.note_loser(send, logged.or_else(|| last_send_before(held, send))?)
    }

    /// Returns a [`DebtRecord::Loser`], if that is news.
    pub fn note_loser(&mut self, send: BlockId, after: BlockId) -> Option<Record> {
        if self.losers.contains_key(&send) { None } else { Some(self.apply(DebtRecord::Loser(send, after))) }
    }

    /// The newest statement's [`Statement::rejected`].
    pub fn rejected_incomes(&self) -> &[BlockId] {
        &self.statement.1.rejected
    }

    /// See [`DebtRecord::BranchRead`].
    pub fn has_read(&self, tip: &BlockId) -> bool {
        self.read_branches.contains(tip)
    }

    /// Whether a statement says that less has been repaid of some send than an earlier one said.
    pub fn is_setback(&self, statement: &Statement) -> bool {
        statement.owing.iter().any(|(send, now)| self.stated.get(send).is_some_and(|before| now.repaid < before.repaid))
    }

    /// Takes [`Statement::made_good`] out of a statement, and returns records of what is news in it.
    fn hear_made_good(&mut self, payments: &Payments, statement: &mut Statement) -> Vec<Record> {
        let claims = BTreeSet::from_iter(std::mem::take(&mut statement.made_good));
        let mut records = Vec::new();
        for (send, entry) in payments.entries().filter(|(_, entry)| entry.judgement.verdict == Verdict::Lost) {
            let Some((claim, terms)) = entry.claim.zip(entry.terms) else { continue };
            let owing = Owing { owed: 0, due: 0, repaid: self.write_off.spared(send, terms.amount.cents()) };
            if claim.account == self.owner && claims.contains(&claim.seq) && self.stated.get(send) != Some(&owing) {
                records.push(self.apply(DebtRecord::Owing(*send, owing)));
            }
        }
        self.made_good = claims;
        records
    }

    /// Takes a certified node's statement. `root` is the number of that node's state root.
    pub fn hear(&mut self, payments: &Payments, root: u64, mut statement: Box<Statement>) -> Vec<Record> {
        self.heard = Some(statement.digest());
        statement.due_by = None;
        if root < self.statement.0 {
            return Vec::new();
        }
        let mut records = self.hear_made_good(payments, &mut statement);
        records.extend(self.note_waivers(std::mem::take(&mut statement.waived)));
        // Even if nothing else is new, the root keeps a node that is behind from replacing what this one has said.
        if root > self.statement.0 || *statement != self.statement.1 {
            records.push(self.apply(DebtRecord::Statement(root, statement)));
        }
        records
    }

    /// Returns a [`DebtRecord::Waived`] of those that are news.
    fn note_waivers(&mut self, mut sends: Vec<BlockId>) -> Option<Record> {
        sends.retain(|send| !self.waived.contains(send));
        if sends.is_empty() { None } else { Some(self.apply(DebtRecord::Waived(sends))) }
    }

    /// The digest for a query to name. After a start with a stored statement it matches no other, not even an empty one.
    pub fn statement_digest(&self) -> Option<[u8; 8]> {
        let is_empty = || self.statement.1 == Statement::default() && self.waived.is_empty();
        self.heard.unwrap_or_else(|| if is_empty() { None } else { Some([0; 8]) })
    }

    /// A new ledger key has voided leaves, so that what had lost for good may not have.
    pub fn start_again(&mut self) {
        (self.read_branches, self.statement, self.stated, self.heard, self.made_good) = Default::default();
    }

    /// Takes in a record, and gives it back for the log.
    pub fn apply(&mut self, record: DebtRecord) -> Record {
        match &record {
            DebtRecord::Repays(send, repays) => _ = self.repayments.insert(*send, *repays),
            DebtRecord::Discharges(send, discharge) => _ = self.discharges.insert(*send, *discharge),
            DebtRecord::Declares(send) => _ = self.declarations.insert(*send),
            DebtRecord::Refunds(send, sale) => self.refunds.insert(*send, *sale),
            DebtRecord::Waived(sends) => {
                self.waived.extend(sends);
                while self.waived.len() > MOST_WAIVERS {
                    self.waived.pop_first();
                }
            }
            DebtRecord::Loser(send, after) => _ = self.losers.insert(*send, *after),
            DebtRecord::BranchRead(tip) => _ = self.read_branches.insert(*tip),
            DebtRecord::Owing(send, owing) => _ = self.stated.insert(*send, *owing),
            DebtRecord::Statement(root, statement) => {
                self.stated.extend(statement.owing.iter().copied());
                self.statement = (*root, (**statement).clone());
            }
        }
        record.into()
    }

    /// Forgets the sends that have left her history, and returns the records of all the rest.
    pub fn compact(&mut self, held: &PartialLattice, payments: &Payments) -> Vec<Record> {
        // A held payment that her history has no room for yet may be listed later, without coming again.
        let may_be_shown = |send: &BlockId| payments.get(send).is_some() || held.terms(&self.owner, send).is_some();
        self.repayments.retain(|send, _| send.account == self.owner || may_be_shown(send));
        self.stated.retain(|send, _| payments.get(send).is_some());
        let mut records = Vec::from_iter(self.repayments.iter().map(|(send, it)| DebtRecord::Repays(*send, *it)));
        records.extend(self.refunds.compact(may_be_shown));
        records.extend(self.discharges.iter().map(|(send, it)| DebtRecord::Discharges(*send, *it)));
        records.extend(self.declarations.iter().copied().map(DebtRecord::Declares));
        if !self.waived.is_empty() {
            records.push(DebtRecord::Waived(self.waived.iter().copied().collect()));
        }
        records.extend(self.losers.iter().map(|(send, after)| DebtRecord::Loser(*send, *after)));
        records.extend(self.read_branches.iter().copied().map(DebtRecord::BranchRead));
        records.extend(self.stated.iter().map(|(send, owing)| DebtRecord::Owing(*send, *owing)));
        if self.statement != (0, Statement::default()) {
            records.push(DebtRecord::Statement(self.statement.0, Box::new(self.statement.1.clone())));
        }
        records.into_iter().map(Record::from).collect()
    }
}

/// See [`DebtRecord::Loser`]. None unless the send is held under its owner's signature, with the blocks back to there.
fn last_send_before(held: &PartialLattice, send: BlockId) -> Option<BlockId> {
    held.proved_descendant(&send)?;
    let is_send = |id: &BlockId| held.terms(&send.account, id).is_some();
    held.lineage(send).skip(1).find(|id| id.seq == 0 || held.is_anchored(id) || is_send(id))
}

/// A statement as every format of the log has it: without [`Statement::made_good`], which has records of its own, and what follows that.
mod stored_statement {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Statement;

    pub fn serialize<S: Serializer>(statement: &Statement, serializer: S) -> Result<S::Ok, S::Error> {
        let Statement { lost_branches, liabilities, held_back, owing, rejected, rejected_claims, claims, .. } =
            statement;
        (lost_branches, liabilities, held_back, owing, rejected, rejected_claims, claims).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<Statement>, D::Error> {
        let (lost_branches, liabilities, held_back, owing, rejected, rejected_claims, claims) =
            Deserialize::deserialize(deserializer)?;
        Ok(Box::new(Statement {
            lost_branches,
            liabilities,
            held_back,
            owing,
            rejected,
            rejected_claims,
            claims,
            ..Statement::default()
        }))
    }
}
