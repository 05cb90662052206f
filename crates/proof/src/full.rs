//! A full node as a prover.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{
    Acct, Address, Block, BlockId, BlockStore, Enrolment, Hash, Lattice, LocalBody, Proof, Ref, Run, Verdict,
};

use crate::{Base, BaseId, Judgement, MerkleProof, Prover, Start, State, StateRoot};

/// So many of a leaf's waiting receives are offered as sources of money.
const WAITING_SHOWN: usize = 64;
/// A run goes on past an aggregate signature for this many blocks in the hope of a plain one, which is far smaller.
const FURTHER: usize = 200;
/// Finding a block by its id takes as long as walking back over so many.
const LOOK_UP_STEPS: usize = 8;
/// So does reading one for an account's debts.
const DEBT_READ_STEPS: usize = 8;
/// The start of a lost branch is remembered for one in so many of its blocks.
const MILESTONE_BLOCKS: u32 = 64;

/// A lattice, with its state tree at a checkpoint whose root is held.
///
/// It speaks as of that root: blocks that were anchored later are shown like provisional ones, with whatever signatures
/// are still held. Without a tree it can show only accounts that have nothing anchored, and blocks that have signatures.
pub struct FullProver<'a, S> {
    lattice: &'a Lattice<S>,
    tree: Option<(&'a State, StateRoot)>,
    steps: Cell<u64>,
    /// Some lost blocks, each with the start of its branch, so that a long branch is walked only once.
    milestones: RefCell<BTreeMap<Ref, Ref>>,
}

impl<'a, S: BlockStore> FullProver<'a, S> {
    /// `tree` must be ready, and its root the ledger's.
    pub fn new(lattice: &'a Lattice<S>, tree: Option<(&'a State, StateRoot)>) -> Self {
        assert!(tree.is_none_or(|(state, root)| state.is_ready() && root.number == state.number()));
        Self { lattice, tree, steps: Cell::new(0), milestones: RefCell::default() }
    }

    /// Adds work that was done beside it for the same answer.
    pub fn count_steps(&self, steps: usize) {
        self.steps.set(self.steps.get() + steps as u64);
    }

    /// Adds the work of reading these debts.
    pub fn count_reads(&self, debts: &Debts<S>) {
        self.count_steps(debts.reads() as usize * DEBT_READ_STEPS);
    }

    /// A block and those before it.
    fn lineage(&self, at: Ref) -> impl Iterator<Item = Ref> {
        self.lattice.lineage(at).inspect(|_| self.count_steps(1))
    }

    /// The root at which it proves accounts.
    pub fn root(&self) -> Option<StateRoot> {
        self.tree.map(|(_, root)| root)
    }

    /// The digest of an account's leaf at that root.
    pub fn leaf_digest(&self, account: &Address) -> Option<Hash> {
        Some(self.tree?.0.leaf(self.lattice, self.lattice.account(account)?, &[], 0)?.digest())
    }

    /// Whether an account's leaf decides all its blocks: it covers them, and none of its receives waits.
    pub fn decides_all_blocks(&self, account: Acct) -> bool {
        let Some((state, _)) = self.tree else { return false };
        state.height(account) == self.lattice.height(account)
            && state.leaf(self.lattice, account, &[], 0).is_some_and(|leaf| leaf.waiting == MerkleProof::Empty)
    }

    /// The blocks that an account's leaf lists as rejected.
    pub fn rejected_blocks(&self, account: Acct) -> impl Iterator<Item = Ref> {
        let blocks = self.tree.into_iter().flat_map(move |(state, _)| state.rejected_blocks(account));
        blocks.inspect(|_| self.count_steps(1))
    }

    /// How many of an account's blocks are anchored as of the root.
    pub fn anchored(&self, account: Acct) -> u32 {
        self.tree.map_or(self.lattice.anchored(account), |(state, _)| state.height(account))
    }

    fn is_anchored(&self, at: Ref) -> bool {
        let fields = self.lattice.fields(at);
        self.lattice.is_anchored(at) && fields.seq < self.anchored(fields.account)
    }

    /// Whether a block was final by the root. It may wrongly say no of a rejected receive, or a loser after its leaf.
    fn is_final(&self, at: Ref) -> bool {
        let (lattice, status) = (self.lattice, self.lattice.status(at));
        if !status.is_final || self.tree.is_none_or(|(_, root)| root.number == lattice.last_checkpoint().0) {
            return status.is_final;
        }
        let fields = lattice.fields(at);
        let anchored = self.anchored(fields.account);
        if status.verdict == Verdict::Lost {
            return fields.seq < anchored || anchored == lattice.anchored(fields.account);
        }
        if let LocalBody::Receive { .. } = fields.body {
            let has_source = lattice.source(at, &lattice.record(at)).is_some_and(|send| self.is_anchored(send));
            return fields.seq < anchored && status.verdict == Verdict::Applied && has_source;
        }
        fields.seq < anchored
    }

    fn start(&self, account: Acct) -> Option<Start> {
        let lattice = self.lattice;
        let leaf = self.tree.and_then(|(state, root)| Some((state.leaf(lattice, account, &[], WAITING_SHOWN)?, root)));
        let Some((leaf, root)) = leaf else {
            let head = lattice.id(lattice.winner(account, 0)?);
            return Some(Start { number: 0, head, balance: 0, waiting: Vec::new() });
        };
        let waiting = leaf.waiting.items().map(|waiting| (waiting.source, leaf.lien_on(waiting))).collect();
        Some(Start { number: root.number, head: leaf.head, balance: leaf.balance, waiting })
    }

    /// Whether the leaves reach this id's sequence number.
    pub fn is_covered(&self, id: &BlockId) -> bool {
        let Some((account, (state, _))) = self.lattice.account(&id.account).zip(self.tree) else { return false };
        id.seq < state.height(account)
    }

    /// See [`Prover::ancestor`].
    fn ancestor_of(&self, at: Ref, seq: u32) -> Option<Ref> {
        let (lattice, fields) = (self.lattice, self.lattice.fields(at));
        if seq >= fields.seq {
            return None;
        }
        if lattice.is_winner(at) {
            return lattice.winner(fields.account, seq);
        }
        // Beyond the winners a lost block's branch is held without a gap, so it has any block that is alone at its place.
        if lattice.status(at).verdict != Verdict::Lost || seq < lattice.height(fields.account) {
            return None;
        }
        let mut blocks = lattice.at_seq(fields.account, seq);
        blocks.next().filter(|_| blocks.next().is_none())
    }

    /// For a block that has lost, the start of its branch.
    fn first_lost(&self, id: &BlockId) -> Option<Ref> {
        let (lattice, mut milestones) = (self.lattice, self.milestones.borrow_mut());
        let (mut first, mut passed) = (None, Vec::new());
        let last = lattice.find(id)?;
        let from = self.ancestor_of(last, lattice.height(lattice.fields(last).account)).unwrap_or(last);
        for at in self.lineage(from).take_while(|at| lattice.status(*at).verdict == Verdict::Lost) {
            first = Some(at);
            if lattice.fields(at).seq.is_multiple_of(MILESTONE_BLOCKS) {
                if let Some(known) = milestones.get(&at) {
                    first = Some(*known);
                    break;
                }
                passed.push(at);
            }
        }
        let first = first?;
        milestones.extend(passed.into_iter().map(|at| (at, first)));
        Some(first)
    }
}

impl<S: BlockStore> Prover for FullProver<'_, S> {
    /// A short answer can take many, so whoever asks must be charged for them.
    fn steps(&self) -> u64 {
        self.steps.get()
    }

    fn block(&self, id: &BlockId) -> Option<Block> {
        self.count_steps(LOOK_UP_STEPS);
        self.lattice.find(id).filter(|_| id.seq > 0).map(|at| self.lattice.block(at))
    }

    fn proof(&self, id: &BlockId) -> Option<(Proof, Vec<Enrolment>)> {
        let lattice = self.lattice;
        let proof = lattice.proof(lattice.find(id)?)?;
        let Proof::Aggregated(aggregate) = &proof else { return Some((proof, Vec::new())) };
        let signers = aggregate.heads.iter().map(|head| lattice.enrolment(lattice.account(&head.account)?));
        let signers = signers.collect::<Option<_>>()?;
        Some((proof, signers))
    }

    fn proved_descendant(&self, id: &BlockId) -> Option<BlockId> {
        let lattice = self.lattice;
        let (mut stack, mut aggregated) = (vec![lattice.find(id)?], None);
        for looked_at in 0..Run::PAGE as usize {
            let Some(at) = stack.pop() else { break };
            if lattice.signed(at).is_some() {
                return Some(lattice.id(at));
            }
            if aggregated.is_none() && lattice.stored_proof(at).is_some() {
                aggregated = Some(lattice.id(at));
            }
            if aggregated.is_some() && looked_at >= FURTHER {
                break;
            }
            stack.extend(lattice.children(at).take(FURTHER).collect::<Vec<_>>().into_iter().rev());
        }
        aggregated
    }

    fn leads_to(&self, earlier: &BlockId, later: &BlockId) -> bool {
        let lattice = self.lattice;
        let Some((first, last)) = lattice.find(earlier).zip(lattice.find(later)) else { return false };
        // A winner is not on a lost branch, so the walk can begin at the start of that.
        let from = if lattice.is_winner(first) { self.first_lost(later).unwrap_or(last) } else { last };
        let met = self.lineage(from).find(|at| *at == first || lattice.is_winner(*at));
        let is_before = |winner: Ref| lattice.is_winner(first) && earlier.seq <= lattice.fields(winner).seq;
        earlier.account == later.account && met.is_some_and(|at| at == first || is_before(at))
    }

    fn ancestor(&self, id: &BlockId, seq: u32) -> Option<BlockId> {
        self.count_steps(LOOK_UP_STEPS);
        self.ancestor_of(self.lattice.find(id)?, seq).map(|at| self.lattice.id(at))
    }

    fn judge(&self, _: &Address, send: &BlockId) -> Judgement {
        let Some(at) = self.lattice.find(send) else { return Judgement::WAITING };
        let status = self.lattice.status(at);
        Judgement { verdict: status.verdict, moved: self.lattice.moved(at), is_final: self.is_final(at) }
    }

    fn received(&self, receive: &BlockId) -> u64 {
        self.lattice.find(receive).map_or(0, |at| self.lattice.moved(at))
    }

    fn is_settled(&self, _: &Address, send: &BlockId) -> bool {
        self.start_before(send).is_none()
    }

    fn start_before(&self, id: &BlockId) -> Option<Start> {
        let start = self.start(self.lattice.account(&id.account)?)?;
        if start.head.seq < id.seq && self.leads_to(&start.head, id) { Some(start) } else { None }
    }

    fn first_anchor(&self, id: &BlockId) -> Option<Start> {
        let is_winner = self.lattice.find(id).is_some_and(|at| self.lattice.is_winner(at));
        if is_winner && self.is_covered(id) { self.newest(&id.account) } else { None }
    }

    fn leaves_about(&self, payee: &Address, send: &BlockId) -> Vec<BaseId> {
        let Some(root) = self.root() else { return Vec::new() };
        let mut leaves = Vec::new();
        if self.is_covered(send) {
            if self.is_covered(&BlockId { account: *payee, ..BlockId::FIRST }) {
                leaves.push((*payee, root.number));
            }
            if self.listed_at(payee, send).is_none() {
                leaves.push((send.account, root.number));
            }
        }
        leaves
    }

    fn links_about(&self, _: &Address, send: &BlockId) -> Vec<BlockId> {
        let account = self.lattice.account(&send.account).filter(|_| self.is_covered(send));
        Vec::from_iter(account.and_then(|account| self.lattice.winner(account, send.seq)).map(|at| self.lattice.id(at)))
    }

    fn first_anchored_receive(&self, account: &Address, source: &BlockId) -> Option<BlockId> {
        let (state, _) = self.tree?;
        state.waiting_receive(self.lattice.account(account)?, *source).map(|at| self.lattice.id(at))
    }

    fn first_dead(&self, id: &BlockId) -> Option<BlockId> {
        let first = self.first_lost(id)?;
        if self.is_final(first) { Some(self.lattice.id(first)) } else { None }
    }

    fn newest(&self, account: &Address) -> Option<Start> {
        self.start(self.lattice.account(account)?)
    }

    fn listed_at(&self, payee: &Address, send: &BlockId) -> Option<u64> {
        let (lattice, at) = (self.lattice, self.lattice.find(send)?);
        let is_hers = matches!(lattice.block(at).body, kestrel_lattice::Body::Send { to, .. } if to == *payee);
        let (state, root) = self.tree?;
        let has_leaf = lattice.account(payee).is_some_and(|payee| state.height(payee) > 0);
        if is_hers && has_leaf && state.is_unclaimed(lattice, at) { Some(root.number) } else { None }
    }

    fn rival(&self, id: &BlockId) -> Option<BlockId> {
        let lattice = self.lattice;
        let first = lattice.record(self.first_lost(id)?);
        lattice.winner(first.account, first.seq).map(|winner| lattice.id(winner))
    }

    fn base(&self, (address, number): BaseId, sends: &[BlockId], recent: usize) -> Option<(Base, Option<StateRoot>)> {
        let account = self.lattice.account(&address)?;
        let enrolment = self.lattice.enrolment(account)?;
        if number == 0 {
            return Some((Base::Open(Box::new(enrolment)), None));
        }
        let (state, root) = self.tree.filter(|(_, root)| root.number == number)?;
        let proof = state.prove(state.leaf(self.lattice, account, sends, recent)?);
        Some((Base::Leaf(Box::new(enrolment.key), Box::new(proof)), Some(root)))
    }
}
