//! Questions that a lattice answers once it is up to date.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use super::{BlockStatus, Lattice, Winners};
use crate::{
    Acct, Address, Block, BlockId, BlockStore, Body, Enrolment, Fields, Hash, LocalBody, Network, Proof, PublicKey,
    Purpose, Record, Ref, Signed, StoredProof,
};

/// About the whole set.
impl<S: BlockStore> Lattice<S> {
    /// The network that its blocks belong to.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The store.
    pub fn store(&self) -> &S {
        &self.store
    }

    /// The number of the next block. That is how many are held, unless some are void.
    pub fn len(&self) -> u32 {
        self.statuses.len()
    }

    /// The blocks held among these numbers, in order of arrival.
    pub fn refs(&self, numbers: Range<u32>) -> impl Iterator<Item = Ref> + use<S> {
        (numbers.start..numbers.end.min(self.len())).map(Ref)
    }

    /// Whether no block is held.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many blocks are not final.
    pub fn provisional(&self) -> u32 {
        self.statuses.provisional
    }

    /// The blocks that are waiting, in order of arrival.
    pub fn waiting(&self) -> impl ExactSizeIterator<Item = Ref> {
        self.statuses.waiting.iter().copied()
    }

    /// The ids that are neither held nor dead, and that winning receives name as their sources, in order.
    /// A cheat can add ids that will never come.
    pub fn missing_sources(&self) -> impl Iterator<Item = BlockId> {
        let mut last = None;
        self.claims.missing().filter(move |id| last.replace(*id) != Some(*id))
    }

    /// Covers the last checkpoint that counts, every provisional block with its verdict, and the named winners that are not anchored.
    ///
    /// It is built on a sum, which a determined cheat can make collide: show it, and take it as a hint, no more.
    pub fn digest(&self) -> Hash {
        let (mut hasher, sum) = (self.network.hasher(b'd'), self.statuses.sum.map(u64::to_le_bytes));
        hasher.update(&self.last_checkpoint().1.0).update(sum.as_flattened());
        if !self.enforced.is_empty() {
            hasher.update(self.enforced.sum());
        }
        Hash(hasher.finalize().into())
    }

    /// Covers all that is held: the digest, how many blocks there are, and those that have lost for good.
    ///
    /// Devices whose fingerprints differ should reconcile. It is only a hint that they need not: to make two agree, a
    /// cheat needs thousands of blocks at each, and then gains the time until their next periodic reconciliation.
    pub fn fingerprint(&self) -> Hash {
        let (mut hasher, lost) = (self.network.hasher(b'f'), self.statuses.lost_sum.map(u64::to_le_bytes));
        Hash(
            hasher
                .update(&self.digest().0)
                .update(&(self.len() - self.void_blocks()).to_le_bytes())
                .update(lost.as_flattened())
                .finalize()
                .into(),
        )
    }

    /// All the money there is, forfeited money included.
    pub fn minted(&self) -> u64 {
        self.minted
    }

    /// What the anchored mints moved.
    pub fn settled_minted(&self) -> u64 {
        self.settled_minted
    }

    /// Grows whenever a block's verdict, or the amount that it moved, changes.
    pub fn revisions(&self) -> u64 {
        self.statuses.revisions
    }

    /// How many times a block was inserted that was held already.
    pub fn repeats(&self) -> u64 {
        self.repeats
    }

    /// How many times the rule has looked at a block: the measure of its work.
    pub fn visits(&self) -> u64 {
        self.visits
    }
}

/// About accounts.
impl<S: BlockStore> Lattice<S> {
    /// The number of an address that some held block mentions.
    pub fn account(&self, address: &Address) -> Option<Acct> {
        let prefix = address.prefix();
        self.accounts_in(prefix..=prefix)
            .map(|(_, account)| account)
            .find(|account| self.address(*account) == *address)
            .or_else(|| self.payees.get(address).copied())
    }

    /// The number of an address whose `open` is held. Only such an account can be paid.
    pub fn enrolled(&self, address: &Address) -> Option<Acct> {
        self.account(address).filter(|account| !self.winners(*account).is_empty())
    }

    /// The accounts whose [`Address::prefix`] is in a range, in that order. Those known only as payees are not.
    pub fn accounts_in(&self, prefixes: RangeInclusive<u64>) -> impl DoubleEndedIterator<Item = (u64, Acct)> {
        self.by_prefix.range(prefixes)
    }

    /// Those of [`Lattice::accounts_in`] whose address starts with these bytes, of which the first eight count.
    pub fn accounts_starting(&self, start: &[u8]) -> impl Iterator<Item = Acct> + use<'_, S> {
        let padded = |fill| u64::from_be_bytes(std::array::from_fn(|i| start.get(i).copied().unwrap_or(fill)));
        self.accounts_in(padded(0)..=padded(0xff)).map(|(_, account)| account)
    }

    /// An account's address.
    pub fn address(&self, account: Acct) -> Address {
        self.store.address(account)
    }

    /// An account's key and voucher, if its `open` is held.
    pub fn enrolment(&self, account: Acct) -> Option<Enrolment> {
        match self.store.whole(self.winner(account, 0)?)?.body {
            Body::Open(enrolment) => Some(*enrolment),
            _ => None,
        }
    }

    /// An account's key, if its `open` is held.
    pub fn key(&self, account: Acct) -> Option<PublicKey> {
        Some(self.enrolment(account)?.key)
    }

    /// An account's winners in order.
    #[inline]
    pub fn winners(&self, account: Acct) -> Winners<'_, S> {
        self.of(account).chain.view(&self.store)
    }

    /// Those of them that are not anchored.
    pub fn unanchored(&self, account: Acct) -> &[Ref] {
        self.of(account).chain.tail(self.anchored(account))
    }

    /// The winner at a place, if there is one.
    #[inline]
    pub fn winner(&self, account: Acct, seq: u32) -> Option<Ref> {
        self.winners(account).get(seq)
    }

    /// How many winners an account has.
    pub fn height(&self, account: Acct) -> u32 {
        self.of(account).chain.len()
    }

    /// An account's other blocks, lost or waiting, by sequence number and hash.
    pub fn others(&self, account: Acct) -> impl DoubleEndedIterator<Item = Ref> {
        self.others.range((account, 0, Hash::default())..=(account, u32::MAX, Hash::MAX)).map(|(_, at)| *at)
    }

    /// The accounts that have [`Lattice::others`].
    pub fn accounts_with_others(&self) -> impl Iterator<Item = Acct> {
        let from = |first: u32| self.others.range((Acct(first), 0, Hash::default())..).next().map(|(key, _)| key.0);
        std::iter::successors(from(0), move |account| from(account.0 + 1))
    }

    /// An account's blocks with this sequence number, the winner first.
    pub fn at_seq(&self, account: Acct, seq: u32) -> impl Iterator<Item = Ref> {
        let others = self.others.range((account, seq, Hash::default())..=(account, seq, Hash::MAX));
        self.winner(account, seq).into_iter().chain(others.map(|(_, at)| *at))
    }

    /// Those of [`Lattice::at_seq`] whose hash starts so, however many rivals they have.
    pub fn starting_with(&self, account: Acct, seq: u32, start: &[u8]) -> impl Iterator<Item = Ref> {
        let padded = |fill| (account, seq, Hash(std::array::from_fn(|i| start.get(i).copied().unwrap_or(fill))));
        let others = self.others.range(padded(0)..=padded(0xff)).map(|(_, at)| *at);
        let first = self.at_seq(account, seq).next().filter(|at| self.record(*at).hash.0.starts_with(start));
        first.into_iter().chain(others.filter(move |at| Some(*at) != first))
    }

    /// The blocks of an account that nothing followed when `mark` blocks were held. A forked account has several.
    pub fn heads(&self, account: Acct, mark: u32) -> impl Iterator<Item = Ref> {
        let mut winner = self.winners(account).take_while(|at| at.0 < mark).last();
        let mut others: Vec<Ref> = self.others(account).filter(|at| at.0 < mark).collect();
        if !others.is_empty() {
            let followed: BTreeSet<Ref> = others.iter().filter_map(|at| self.prev(*at, &self.record(*at))).collect();
            winner = winner.filter(|at| !followed.contains(at));
            others.retain(|at| !followed.contains(at));
        }
        winner.into_iter().chain(others)
    }

    /// How many of an account's winners are anchored.
    pub fn anchored(&self, account: Acct) -> u32 {
        self.of(account).anchored
    }

    /// An account's balance after all its winners.
    pub fn balance(&self, account: Acct) -> u64 {
        u64::try_from(self.of(account).balance).expect("an updated balance is at most all the money there is")
    }

    /// An account's settled balance: what the anchored blocks alone give it.
    pub fn final_balance(&self, account: Acct) -> u64 {
        self.of(account).settled_balance
    }

    /// Whether two blocks are held for one of its sequence numbers, or one is held and the ledger has named another.
    pub fn is_forked(&self, account: Acct) -> bool {
        self.of(account).forked
    }

    /// How many blocks are no winners.
    pub fn losers(&self) -> usize {
        self.others.len()
    }

    /// How many [`Lattice::others`] an account has.
    pub fn losers_of(&self, account: Acct) -> u32 {
        self.other_counts.get(account)
    }

    /// How many of an account's claims name an id that is missing, or that was dead before it was held.
    pub fn unheld_claims(&self, account: Acct) -> u32 {
        self.claims.unheld.get(account)
    }

    /// How many addresses were unknown here until this account paid them.
    pub fn new_payees(&self, account: Acct) -> u32 {
        self.new_payees.get(account)
    }

    /// The accounts that have [`Lattice::unheld_claims`].
    pub fn accounts_with_unheld_claims(&self) -> impl Iterator<Item = Acct> {
        self.claims.unheld.accounts()
    }

    /// Whether one of the [`Lattice::missing_sources`] is in this account.
    pub fn is_awaited(&self, account: Address) -> bool {
        self.claims.awaits_account(account)
    }

    /// The accounts that have claimed an id which is neither held nor dead.
    pub fn awaiting(&self, id: BlockId) -> impl Iterator<Item = Acct> {
        self.claims.awaiting(id)
    }

    /// Whether one of an account's winning sends waits, as every later one then does.
    pub fn has_waiting_send(&self, account: Acct) -> bool {
        self.of(account).waiting_sends > 0
    }

    /// How many of an account's winning receives wait for their money.
    pub fn waiting_receives(&self, account: Acct) -> usize {
        self.of(account).waiting_receives as usize
    }

    /// Whether [`Lattice::balance`] leaves out an unanchored receive that waits for its money, and yet counts a later block.
    /// The account may never have had that balance.
    pub fn has_gap_in_balance(&self, account: Acct) -> bool {
        if self.waiting_receives(account) == 0 {
            return false;
        }
        let is_waiting_receive =
            |at: &Ref| self.status(*at).verdict == crate::Verdict::Waiting && self.block(*at).source_id().is_some();
        self.unanchored(account).iter().rev().skip_while(|at| is_waiting_receive(at)).any(is_waiting_receive)
    }

    /// An account's receives that are anchored and not final, because their source is not.
    pub fn unsettled_receives(&self, account: Acct) -> impl Iterator<Item = Ref> {
        self.unsettled_receives.range((account, Ref(0))..=(account, Ref(u32::MAX))).map(|(_, at)| *at)
    }

    /// Those of them whose source is held.
    pub fn unsettled_receives_of_held(&self, account: Acct) -> impl Iterator<Item = Ref> {
        self.unsettled_of_held.range((account, Ref(0))..=(account, Ref(u32::MAX))).map(|(_, at)| *at)
    }
}

/// About blocks.
impl<S: BlockStore> Lattice<S> {
    /// Where a block is held.
    pub fn find(&self, id: &BlockId) -> Option<Ref> {
        self.find_in(self.account(&id.account)?, id.seq, &id.hash)
    }

    /// [`Lattice::find`], when the account's number is known.
    pub fn find_in(&self, account: Acct, seq: u32, hash: &Hash) -> Option<Ref> {
        let winner = self.winner(account, seq).filter(|at| self.store.hash(*at) == *hash);
        winner.or_else(|| self.others.get(&(account, seq, *hash)).copied())
    }

    /// [`Lattice::record`] without the hash, which for an archived block takes some microseconds to recompute.
    #[inline]
    pub fn fields(&self, at: Ref) -> Fields {
        self.without_void_source(self.store.fields(at))
    }

    /// A held block in local numbers.
    #[inline]
    pub fn record(&self, at: Ref) -> Record {
        let record = self.store.record(at);
        self.without_void_source(record.fields()).with_hash(record.hash)
    }

    /// A block's id.
    pub fn id(&self, at: Ref) -> BlockId {
        let Record { account, seq, hash, .. } = self.store.record(at);
        BlockId { account: self.address(account), seq, hash }
    }

    /// A block as it was signed.
    pub fn block(&self, at: Ref) -> Block {
        if let Some(whole) = self.store.whole(at) {
            return whole;
        }
        let record = self.store.fields(at);
        let body = match record.body {
            LocalBody::Mint { amount } => Some(Body::mint(amount)),
            LocalBody::Send { to, amount, minute } => Some(Body::send(self.address(to), amount, minute)),
            LocalBody::Receive { source, .. } => source.map(|source| Body::Receive { source: self.id(source) }),
            LocalBody::Open | LocalBody::Close { .. } => None,
        };
        let (prev, body) = record.prev.zip(body).expect("a block that its record cannot rebuild is kept whole");
        Block::after(&self.id(prev), body)
    }

    /// What a send or a mint is for, if it says.
    pub fn purpose(&self, at: Ref) -> Option<Purpose> {
        self.store.whole(at)?.body.purpose()
    }

    /// When a send falls due, if the agency has set that date: in this send, or in the grants that the ledger forwards with it.
    pub fn due_date(&self, at: Ref) -> Option<u32> {
        let is_agencys = Some(self.fields(at).account) == self.succession.agency;
        if is_agencys || self.is_past_close(at) { self.due(at) } else { None }
    }

    /// When a send falls due, if it says.
    pub fn due(&self, at: Ref) -> Option<u32> {
        self.store.whole(at)?.body.due()
    }

    /// A block's own proof. One without is vouched for by a descendant or a checkpoint.
    pub fn stored_proof(&self, at: Ref) -> Option<StoredProof> {
        self.store.stored_proof(at)
    }

    /// A block's own proof, in a form that stands alone.
    pub fn proof(&self, at: Ref) -> Option<Proof> {
        match self.stored_proof(at) {
            Some(StoredProof::Signed(signed)) => Some(Proof::Signed(signed)),
            Some(StoredProof::Aggregated(index)) => Some(Proof::Aggregated(self.store.aggregate(index))),
            None => self.late_proofs.get(&at).cloned(),
        }
    }

    /// Whether it has a [`Lattice::proof`].
    pub fn has_proof(&self, at: Ref) -> bool {
        self.stored_proof(at).is_some() || self.late_proofs.contains_key(&at)
    }

    /// A block's own signatures, if those are its proof.
    pub fn signed(&self, at: Ref) -> Option<Signed> {
        if let StoredProof::Signed(signed) = self.stored_proof(at)? { Some(signed) } else { None }
    }

    /// Whether a peer could be shown that a block is authentic: by a voucher, a checkpoint, or a proof of it or of a
    /// block that follows it.
    pub fn is_provable(&self, at: Ref) -> bool {
        let mut queue = vec![at];
        while let Some(at) = queue.pop() {
            if self.is_proved(at) {
                return true;
            }
            queue.extend(self.children(at));
        }
        false
    }

    /// The last of an account's winners for which [`Lattice::is_provable`] holds. No block is looked at twice, since a
    /// bundle that is partly in can leave a long chain with no proof.
    pub fn last_provable_winner(&self, account: Acct) -> Option<Ref> {
        let mut searched = None;
        self.lineage(self.winners(account).last()?).find(|at| {
            let searched = searched.replace(*at);
            self.is_proved(*at) || self.children(*at).any(|child| Some(child) != searched && self.is_provable(child))
        })
    }

    fn is_proved(&self, at: Ref) -> bool {
        self.record(at).seq == 0 || self.is_anchored(at) || self.stored_proof(at).is_some()
    }

    /// The block before this one in its account, if it is held. `record` is that of `at`.
    pub fn prev(&self, at: Ref, record: &Record) -> Option<Ref> {
        record.prev.or_else(|| self.find_in(record.account, record.seq.checked_sub(1)?, &self.block(at).prev))
    }

    /// This block and those before it in its account, newest first, as far back as they are held.
    pub fn lineage(&self, at: Ref) -> impl Iterator<Item = Ref> {
        std::iter::successors(Some(at), |at| self.prev(*at, &self.record(*at)))
    }

    /// The held blocks that follow this one directly, the winner first. Only a fork has several.
    pub fn children(&self, at: Ref) -> impl Iterator<Item = Ref> {
        let Record { account, seq, .. } = self.record(at);
        self.at_seq(account, seq + 1).filter(move |next| self.prev(*next, &self.record(*next)) == Some(at))
    }

    /// The block that this receive claims, if it is held. `record` is that of `at`.
    pub fn source(&self, at: Ref, record: &Record) -> Option<Ref> {
        let LocalBody::Receive { source, .. } = record.body else { return None };
        source.or_else(|| self.find(&self.block(at).source_id()?))
    }

    /// The first of the payee's winning receives that names this send.
    pub fn claim(&self, send: Ref) -> Option<Ref> {
        self.claims.of_payee(send).unwrap_or_else(|| self.search_for_claim(send))
    }

    /// The sends that no winning receive of their payee names, in order of arrival. It reads no block.
    pub fn unclaimed_sends(&self) -> impl Iterator<Item = Ref> {
        self.claims.unclaimed()
    }

    /// The anchored blocks that a leaf of the state tree may have to list: those that are rejected or not final, and
    /// sends with no anchored claim. Some may be repeated. It reads no block.
    pub fn anchored_exceptions(&self) -> impl Iterator<Item = Ref> {
        let is_open = |(send, claim): &(Ref, Option<Ref>)| {
            self.is_anchored(*send) && claim.is_none_or(|it| !self.is_anchored(it))
        };
        self.statuses.anchored_exceptions().chain(self.claims.recent().filter(is_open).map(|(send, _)| send))
    }

    /// Whether a receive of this send would bring its payee money now.
    pub fn is_claimable(&self, send: Ref) -> bool {
        self.claims.of_payee(send) == Some(None)
            && matches!(self.fields(send).body, LocalBody::Send { .. })
            && self.moved(send) > 0
    }

    /// Whether a block is one of its account's winners.
    pub fn is_winner(&self, at: Ref) -> bool {
        self.is_anchored(at) || {
            let fields = self.fields(at);
            self.winner(fields.account, fields.seq) == Some(at)
        }
    }

    /// Whether a checkpoint that counts anchors this block. A receive may be anchored before it is final.
    pub fn is_anchored(&self, at: Ref) -> bool {
        self.statuses.is_anchored(at)
    }

    /// A block's verdict, and whether it is final.
    pub fn status(&self, at: Ref) -> BlockStatus {
        self.statuses.get(at)
    }

    /// The cents that a block took or gave. For a rejected one, that is what was recovered for the payee.
    pub fn moved(&self, at: Ref) -> u64 {
        self.outcome(at, &self.fields(at)).moved
    }

    /// What a block does to its own account's balance. For a send, that includes what it forfeited.
    pub fn change(&self, at: Ref) -> i64 {
        let fields = self.fields(at);
        let moved = self.outcome(at, &fields).moved as i64;
        if let LocalBody::Send { .. } = fields.body { -moved - self.forfeited(at) as i64 } else { moved }
    }
}
