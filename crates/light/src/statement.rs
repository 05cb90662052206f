//! What a certified node tells a light wallet of its owner's debts, and of the debts to her.
//!
//! Excuses depend on other people's chains, so only a full node can work them out. The wallet bounds each figure by what it
//! has proved for itself: see `wallet/debts`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::debts::{Debts, Liability, LiabilityKind, MOST_LOSERS, Owing};
use kestrel_lattice::{Acct, BlockId, BlockStore, Lattice, LocalBody, Ref, Verdict};
use kestrel_proof::{FullProver, Judgement, Prover};
use serde::{Deserialize, Serialize};

use crate::Item;

/// Each list has the most urgent so many. Others take their places as those are paid.
const MOST_LISTED: usize = 32;
const MOST_WAIVED: usize = 256;
const MOST_OWING: usize = 2 * MOST_LISTED;
/// So many of an account's latest provisional blocks are searched for rejected claims, and so many of those are listed.
const SEARCHED_BLOCKS: usize = 1 << 16;
const MOST_REJECTED_CLAIMS: usize = 4096;

/// One account's debts, both ways. For nearly every account it is empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// Her latest losing branches that have a send. She reads them, and works out her lost debts herself.
    #[serde(deserialize_with = "at_most::<_, _, MOST_LISTED>")]
    pub lost_branches: Vec<LostBranch>,
    /// Her short and inherited debts, and the lost ones that her own history cannot show: unsigned, or upheld by the agency.
    #[serde(deserialize_with = "at_most::<_, _, MOST_LISTED>")]
    pub liabilities: Vec<Liability>,
    /// See [`Debts::held_back`].
    pub held_back: u64,
    /// How far the rejected sends in her anchored chain have been made good: her own, and those that she has claimed.
    /// Then the same for `rejected`.
    #[serde(deserialize_with = "at_most::<_, _, MOST_OWING>")]
    pub owing: Vec<(BlockId, Owing)>,
    /// The latest final payments to her that have moved nothing, and that she has not claimed. No leaf lists those.
    #[serde(deserialize_with = "at_most::<_, _, MOST_LISTED>")]
    pub rejected: Vec<BlockId>,
    /// Her provisional receives of rejected sends, by sequence number, each with its send's verdict. She then asks about those.
    #[serde(deserialize_with = "at_most::<_, _, MOST_REJECTED_CLAIMS>")]
    pub rejected_claims: Vec<(u32, Judgement)>,
    /// If she has asked for [`Item::Claims`], the verdicts on those sends, the latest claimed first. The digest leaves them out.
    #[serde(deserialize_with = "at_most::<_, _, { Item::CLAIM_PAGE }>")]
    pub claims: Vec<Judgement>,
    /// The sequence numbers of her anchored receives whose sends have lost, are made good in full, and are not in `owing`.
    /// Her history does not show a discharge.
    #[serde(deserialize_with = "at_most::<_, _, MOST_REJECTED_CLAIMS>")]
    pub made_good: Vec<u32>,
    /// How many payments there are of which `rejected` has the latest.
    pub rejected_count: u32,
    /// If she has asked for [`Item::RejectedIncomes`], that page of them. The digest leaves it out.
    #[serde(deserialize_with = "at_most::<_, _, { Item::REJECTED_PAGE }>")]
    pub rejected_page: Vec<(BlockId, Owing)>,
    /// Her latest lost sends that their payees have waived.
    #[serde(deserialize_with = "at_most::<_, _, MOST_WAIVED>")]
    pub waived: Vec<BlockId>,
    /// The latest due date of her unclaimed grants that a certified node's own clock has reached. Her clock may be in 1970.
    pub due_by: Option<u32>,
}

/// A branch that has lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostBranch {
    /// Its last block.
    pub tip: BlockId,
    /// The sequence number of its first.
    pub fork: u32,
}

impl Statement {
    /// An account's statement at a full node. The work is counted in the prover's steps.
    /// With it come the payers of her lost incomes, each with whether it still owes her.
    pub(crate) fn of<S: BlockStore>(
        lattice: &Lattice<S>,
        prover: &FullProver<S>,
        account: Acct,
        rejected_incomes: impl ExactSizeIterator<Item = Ref>,
        rejected_claims: Vec<(u32, Judgement)>,
    ) -> (Self, BTreeMap<Acct, bool>) {
        let debts = Debts::new(lattice);
        let mut liabilities = debts.liabilities(account);
        liabilities.retain(|debt| debt.kind != LiabilityKind::Lost);
        liabilities.sort_by_key(|debt| (debt.due == 0, debt.kind != LiabilityKind::UnsignedLost));
        liabilities.truncate(MOST_LISTED);

        let send_of = |at: Ref| match lattice.fields(at).body {
            LocalBody::Send { .. } => Some(at),
            _ => lattice.source(at, &lattice.record(at)),
        };
        let settled = Debts::settled(lattice);
        let owing_of = |send: Ref| stated_owing(&debts, &settled, send);
        let mut rejected = Vec::from_iter(
            prover.rejected_blocks(account).take(SEARCHED_BLOCKS).filter_map(|at| Some((send_of(at)?, at))),
        );
        rejected.sort_by_key(|(send, _)| Reverse(*send));
        let (latest, earlier) = rejected.split_at(rejected.len().min(MOST_OWING - MOST_LISTED));
        let mut owing = Vec::from_iter(latest.iter().map(|(send, _)| (*send, owing_of(*send))));
        let has_lost = |send: Ref| lattice.status(send).verdict == Verdict::Lost;
        let is_made_good = |send: Ref| has_lost(send) && owing_of(send).owed == 0;
        let made_good = earlier.iter().filter(|(send, _)| is_made_good(*send)).take(MOST_REJECTED_CLAIMS);
        let made_good = made_good.map(|(_, claim)| lattice.fields(*claim).seq).collect();
        let rejected_count = rejected_incomes.len() as u32;
        let rejected_incomes = Vec::from_iter(rejected_incomes.take(MOST_LISTED));
        owing.extend(rejected_incomes.iter().map(|send| (*send, owing_of(*send))));
        let sends = rejected.iter().map(|(send, _)| send).chain(&rejected_incomes).copied();
        let mut debtors = BTreeMap::new();
        for send in sends.filter(|send| has_lost(*send)) {
            *debtors.entry(lattice.fields(send).account).or_default() |= !is_made_good(send);
        }

        let statement = Self {
            due_by: None,
            lost_branches: lost_branches(lattice, account),
            liabilities,
            held_back: debts.held_back(account),
            rejected_claims,
            claims: Vec::new(),
            made_good,
            rejected_count,
            rejected_page: Vec::new(),
            waived: debts.waived(account).into_iter().rev().take(MOST_WAIVED).map(|send| lattice.id(send)).collect(),
            rejected: rejected_incomes.into_iter().map(|send| lattice.id(send)).collect(),
            owing: owing.into_iter().map(|(send, owing)| (lattice.id(send), owing)).collect(),
        };
        prover.count_reads(&debts);
        prover.count_reads(&settled);
        (statement, debtors)
    }

    /// Tells it from another of the same account. An empty one has none.
    pub fn digest(&self) -> Option<[u8; 8]> {
        if *self == Self::default() {
            return None;
        }
        let hash = blake3::hash(&postcard::to_stdvec(self).expect("plain data always serialises"));
        hash.as_bytes().first_chunk().copied()
    }
}

/// Her history shows her a provisional repayment and its flip, but neither a discharge nor the flip of that.
fn stated_owing<S: BlockStore>(debts: &Debts<S>, settled: &Debts<S>, send: Ref) -> Owing {
    let owing = debts.owing(send);
    if debts.is_discharged(send) && !settled.is_discharged(send) {
        Owing { owed: owing.owed + owing.repaid, due: owing.owed + owing.repaid, repaid: 0 }
    } else {
        owing
    }
}

/// See [`Statement::rejected_page`].
pub(crate) fn rejected_page<S: BlockStore>(
    lattice: &Lattice<S>,
    prover: &FullProver<S>,
    rejected_incomes: impl Iterator<Item = Ref>,
    after: BlockId,
) -> Vec<(BlockId, Owing)> {
    let mut sends = Vec::from_iter(rejected_incomes.take(SEARCHED_BLOCKS).map(|send| (lattice.id(send), send)));
    prover.count_steps(sends.len());
    sends.retain(|(id, _)| *id > after);
    sends.sort_unstable();
    sends.truncate(Item::REJECTED_PAGE);
    let (debts, settled) = (Debts::new(lattice), Debts::settled(lattice));
    let page = sends.into_iter().map(|(id, send)| (id, stated_owing(&debts, &settled, send))).collect();
    prover.count_reads(&debts);
    prover.count_reads(&settled);
    page
}

/// The losing branches that have a send, those that arrived last first.
fn lost_branches(lattice: &Lattice<impl BlockStore>, account: Acct) -> Vec<LostBranch> {
    #[derive(Clone, Copy)]
    struct Branch {
        fork: u32,
        has_send: bool,
        is_followed: bool,
    }
    if lattice.losers_of(account) > MOST_LOSERS {
        return Vec::new();
    }
    let mut branches = BTreeMap::<Ref, Branch>::new();
    for at in lattice.others(account).filter(|at| lattice.status(*at).verdict == Verdict::Lost) {
        let fields = lattice.fields(at);
        let has_send = matches!(fields.body, LocalBody::Send { .. });
        let mut branch = Branch { fork: fields.seq, has_send, is_followed: false };
        if let Some(before) = fields.prev.and_then(|prev| branches.get_mut(&prev)) {
            before.is_followed = true;
            (branch.fork, branch.has_send) = (before.fork, has_send || before.has_send);
        }
        branches.insert(at, branch);
    }
    let tips = branches.into_iter().rev().filter(|(_, branch)| branch.has_send && !branch.is_followed);
    tips.take(MOST_LISTED).map(|(tip, branch)| LostBranch { tip: lattice.id(tip), fork: branch.fork }).collect()
}

/// See [`Statement::rejected_claims`]. One lost send can leave hundreds of a stall's customers short.
pub(crate) fn rejected_claims<S: BlockStore>(
    lattice: &Lattice<S>,
    prover: &FullProver<S>,
    account: Acct,
) -> Vec<(u32, Judgement)> {
    let mut claims = Vec::new();
    if lattice.losers() == 0 {
        return claims;
    }
    for &claim in lattice.unanchored(account).iter().rev().take(SEARCHED_BLOCKS) {
        prover.count_steps(1);
        if lattice.status(claim).verdict == Verdict::BadSource
            && claims.len() < MOST_REJECTED_CLAIMS
            && let Some(send) = lattice.source(claim, &lattice.record(claim))
        {
            claims.push((lattice.fields(claim).seq, prover.judge(&lattice.address(account), &lattice.id(send))));
        }
    }
    claims
}

/// What a statement has rested on of one payer of a lost income.
#[derive(PartialEq, Eq)]
pub(crate) struct DebtorState {
    /// Its anchored blocks, if it still owed her.
    height: Option<u32>,
    /// See [`Lattice::declaration_count`]. A ruling can make a debt of a loss that was made good.
    declarations: u32,
}

impl DebtorState {
    pub fn of(lattice: &Lattice<impl BlockStore>, debtor: Acct, owes: bool) -> Self {
        let height = if owes { Some(lattice.anchored(debtor)) } else { None };
        Self { height, declarations: lattice.declaration_count(debtor) }
    }

    pub fn has_changed(&self, lattice: &Lattice<impl BlockStore>, debtor: Acct) -> bool {
        *self != Self::of(lattice, debtor, self.height.is_some())
    }
}
