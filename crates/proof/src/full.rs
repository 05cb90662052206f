//! A full node as a prover.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, Address, Block, BlockId, BlockStore, Hash, Lattice, LocalBody, Proof, Ref, Verdict};

use crate::{Base, BaseId, Judgement, Prover, Run, RunProof, Start, State, StateRoot};

/// So many of a leaf's waiting receives are offered as sources of money.
const WAITING_SHOWN: usize = 64;
/// A run goes on past an aggregate signature for this many blocks in the hope of a plain one, which is far smaller.
const FURTHER: usize = 200;

/// A lattice, with its state tree at a checkpoint whose root is held.
///
/// It speaks as of that root: blocks that were anchored later are shown like provisional ones, with whatever signatures
/// are still held. Without a tree it can show only accounts that have nothing anchored, and blocks that have signatures.
pub struct FullProver<'a, S> {
    lattice: &'a Lattice<S>,
    tree: Option<(&'a State, StateRoot)>,
}

impl<'a, S: BlockStore> FullProver<'a, S> {
    /// `tree` must be ready, and its root the ledger's.
    pub fn new(lattice: &'a Lattice<S>, tree: Option<(&'a State, StateRoot)>) -> Self {
        assert!(tree.is_none_or(|(state, root)| state.is_ready() && root.number == state.number()));
        Self { lattice, tree }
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
        if self.anchored(account) == 0 {
            let head = lattice.id(lattice.winner(account, 0)?);
            return Some(Start { number: 0, head, balance: 0, digest: Hash::default(), waiting: Vec::new() });
        }
        let (state, root) = self.tree?;
        let leaf = state.leaf(lattice, account, &[], 0)?;
        let waiting = state.waiting_sources(account).take(WAITING_SHOWN).collect();
        Some(Start { number: root.number, head: leaf.head, balance: leaf.balance, digest: leaf.digest(), waiting })
    }

    /// The first block from `at` on that has a signature, or else an aggregate one, or else is its account's leaf's head.
    fn proved_descendant(&self, at: Ref, most: usize) -> Option<Ref> {
        let lattice = self.lattice;
        if self.is_anchored(at) && lattice.signed(at).is_none() {
            let account = lattice.record(at).account;
            return lattice.winner(account, self.anchored(account) - 1).filter(|_| self.tree.is_some());
        }
        let (mut stack, mut aggregated) = (vec![at], None);
        for looked_at in 0..most {
            let Some(at) = stack.pop().filter(|_| aggregated.is_none() || looked_at < FURTHER) else { break };
            match lattice.stored_proof(at) {
                Some(_) if lattice.signed(at).is_some() => return Some(at),
                proof => aggregated = aggregated.or(proof.map(|_| at)),
            }
            stack.extend(lattice.children(at).take(FURTHER).collect::<Vec<_>>().into_iter().rev());
        }
        aggregated
    }

    /// The lowest place where an account has two blocks, or else two of its receives that name one send.
    fn proof_of_cheating(&self, account: Acct) -> Option<[Ref; 2]> {
        let lattice = self.lattice;
        if let Some(loser) = lattice.others(account).next() {
            let mut rivals = [loser, lattice.winner(account, lattice.record(loser).seq)?];
            rivals.sort_by_key(|at| lattice.record(*at).hash);
            return Some(rivals);
        }
        let mut claims = BTreeMap::new();
        let mut winners = (1..lattice.height(account)).rev().filter_map(|seq| lattice.winner(account, seq));
        winners.find_map(|at| Some([at, claims.insert(lattice.block(at).source_id()?, at)?]))
    }
}

impl<S: BlockStore> Prover for FullProver<'_, S> {
    fn block(&self, id: &BlockId) -> Option<Block> {
        self.lattice.find(id).filter(|_| id.seq > 0).map(|at| self.lattice.block(at))
    }

    fn ids_at(&self, account: &Address, seq: u32) -> Vec<BlockId> {
        let rivals = self.lattice.account(account).into_iter().flat_map(|account| self.lattice.at_seq(account, seq));
        rivals.take(FURTHER).map(|at| self.lattice.id(at)).collect()
    }

    fn leads_to(&self, earlier: &BlockId, later: &BlockId) -> bool {
        let lattice = self.lattice;
        let Some((first, last)) = lattice.find(earlier).zip(lattice.find(later)) else { return false };
        let met = lattice.lineage(last).find(|at| *at == first || lattice.is_winner(*at));
        let is_before = |winner: Ref| lattice.is_winner(first) && earlier.seq <= lattice.fields(winner).seq;
        earlier.account == later.account && met.is_some_and(|at| at == first || is_before(at))
    }

    fn judge(&self, send: &BlockId) -> Judgement {
        let Some(at) = self.lattice.find(send) else { return Judgement::WAITING };
        let status = self.lattice.status(at);
        Judgement { verdict: status.verdict, moved: self.lattice.moved(at), is_final: self.is_final(at) }
    }

    fn start_before(&self, id: &BlockId) -> Option<Start> {
        let start = self.start(self.lattice.account(&id.account)?).filter(|start| start.head.seq < id.seq)?;
        let status = self.lattice.find(id).map(|at| self.lattice.status(at));
        let is_dead = status.is_some_and(|status| status.verdict == Verdict::Lost && status.is_final);
        // A branch that died after the root still follows its leaf.
        if is_dead && !self.leads_to(&start.head, id) {
            return None;
        }
        Some(start)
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
        let branch = lattice.lineage(lattice.find(id)?).take_while(|at| lattice.status(*at).verdict == Verdict::Lost);
        let first = lattice.record(branch.last()?);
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

    fn run(&self, from: u32, id: &BlockId, most: usize) -> Option<(Run, Option<BaseId>)> {
        let (lattice, from) = (self.lattice, from.max(1));
        let last = self.proved_descendant(lattice.find(id).filter(|_| id.seq >= from)?, most)?;
        let length = Some((lattice.record(last).seq + 1 - from) as usize).filter(|length| *length <= most)?;
        let blocks: Vec<Block> = lattice.lineage(last).take(length).map(|at| lattice.block(at)).collect();
        let proof = match lattice.proof(last) {
            Some(Proof::Signed(signed)) => Some(RunProof::Signed(signed)),
            Some(Proof::Aggregated(aggregate)) if !self.is_anchored(last) => {
                let keys = aggregate.heads.iter().map(|head| lattice.key(lattice.account(&head.account)?));
                let keys = keys.collect::<Option<_>>()?;
                Some(RunProof::Aggregated(aggregate, keys))
            }
            _ => None,
        };
        let leaf = if proof.is_none() { Some((id.account, self.tree?.1.number)) } else { None };
        let after = blocks.last()?.prev_id()?;
        Some((Run { after, bodies: blocks.into_iter().rev().map(|block| block.body).collect(), proof }, leaf))
    }

    fn heads(&self, account: &Address) -> Vec<BlockId> {
        let head = |account| self.lattice.winner(account, self.lattice.height(account).checked_sub(1)?);
        Vec::from_iter(self.lattice.account(account).and_then(head).map(|at| self.lattice.id(at)))
    }

    fn accounts(&self, prefix: u64) -> Vec<Address> {
        self.lattice.accounts_in(prefix..=prefix).map(|(_, account)| self.lattice.address(account)).collect()
    }

    fn is_cheat(&self, account: &Address) -> bool {
        self.lattice.account(account).is_some_and(|account| self.lattice.is_cheat(account))
    }

    fn cheats(&self) -> Vec<[BlockId; 2]> {
        let proofs = self.lattice.cheats().filter_map(|account| self.proof_of_cheating(account));
        proofs.map(|blocks| blocks.map(|at| self.lattice.id(at))).collect()
    }
}
