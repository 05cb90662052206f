//! What a light wallet must keep, and how it forgets the rest.
//!
//! Evidence comes into one [`PartialLattice`], where at first it is only carried. Two things bind the wallet to keep some
//! of it: calling a payment to the owner proved, and signing a receipt. Each is done only if all that it needs fits in
//! the room that is left. Compaction then copies all such evidence with no limit, so it cannot fail, and follows only
//! the sources that were chosen then, so nobody can add to it afterwards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Hash, Keyring, Network};
use kestrel_proof::{
    BLOCK_BYTES, BaseId, Builder, Changes, Evidence, PartialLattice, Prover, Sources, Span, TooLarge, Verified,
};
use kestrel_sync::Config;

use super::Record;
use super::sources::accounts_sources_first;

/// One key may take this share of what the others have left, so that a few keys cannot take it all.
const SHARE: usize = 4;
/// So many items of each list are kept of the owner's leaf, and of a carried one.
const OWN_ITEMS: usize = 256;
const CARRIED_ITEMS: usize = 16;
/// A payer's settled blocks are kept only if they take no more than this.
const CUSTOMER_BYTES: usize = 16 << 10;

pub(super) struct Holdings {
    pub held: PartialLattice,
    /// The sends whose proofs of funds it keeps: the owner's open payments, and the sources that those rest on.
    proved: BTreeSet<BlockId>,
    /// The bases of those proofs.
    bases: BTreeSet<BaseId>,
    /// The bytes that each of those payments added.
    proof_bytes: Charges,
    /// The same bytes, by the accounts whose blocks they are. All but blocks and their signatures count as the payer's.
    signed_bytes: BTreeMap<BlockId, BTreeMap<Address, usize>>,
    by_signer: BTreeMap<Address, usize>,
    /// The latest block of each branch that it has witnessed, and the bytes of its chain.
    witnessed: Charges,
    /// The signed runs of those whose chains have lost their base, as to a new ledger key. `held` may not keep them.
    unrooted: BTreeMap<BlockId, Evidence>,
    /// When each account last changed, by a count.
    touched: BTreeMap<Address, u64>,
    changes: u64,
    /// See [`super::LightWallet::proofs_built`].
    pub proofs_built: usize,
    /// The heap that it had when it last compacted.
    kept_heap: usize,
}

/// Bytes that are charged to blocks.
#[derive(Default)]
pub(super) struct Charges {
    charges: BTreeMap<BlockId, usize>,
    by_account: BTreeMap<Address, usize>,
    total: usize,
}

/// A payment whose proof is to be kept.
pub(super) struct ProofToKeep {
    pub payee: Address,
    pub send: BlockId,
    /// Whether it takes no room, since the owner signed it or it is final.
    pub is_free: bool,
    /// Whether it was accepted in an earlier run, and so is kept even if there is no room.
    pub was_kept: bool,
}

/// What compaction needs to know of the owner's history.
pub(super) struct Owned<'a> {
    pub owner: Address,
    /// Her open payments that are not waiting, each with its payee.
    pub decided: Vec<(Address, BlockId)>,
    /// All her open payments.
    pub open: Vec<BlockId>,
    /// Her own blocks whose way to a leaf must stay known.
    pub linked: BTreeSet<BlockId>,
    /// Whether a certified node has said that a block is final.
    pub is_called_final: &'a dyn Fn(&BlockId) -> bool,
    /// An account's last anchored send to her.
    pub last_income_from: &'a dyn Fn(Address) -> Option<BlockId>,
}

/// How much of each kind of room is in use, in bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    /// By the proofs of the payments to the owner.
    pub proved: usize,
    /// By the chains that it has witnessed.
    pub witnessed: usize,
}

impl Holdings {
    pub fn new(network: Network) -> Self {
        Self {
            held: PartialLattice::new(network),
            proved: BTreeSet::new(),
            bases: BTreeSet::new(),
            proof_bytes: Charges::default(),
            signed_bytes: BTreeMap::new(),
            by_signer: BTreeMap::new(),
            witnessed: Charges::default(),
            unrooted: BTreeMap::new(),
            touched: BTreeMap::new(),
            changes: 0,
            proofs_built: 0,
            kept_heap: 0,
        }
    }

    pub fn insert(&mut self, evidence: &Verified) -> Changes {
        let mut changes = self.held.insert(evidence);
        for (id, runs) in &self.unrooted {
            if changes.revised.contains(&id.account) && !self.held.holds(id) {
                changes.extend(self.held.insert(&runs.clone().trusted(self.held.network())));
            }
        }
        self.changes += 1;
        self.touched.extend(changes.accounts.iter().map(|account| (*account, self.changes)));
        changes
    }

    pub fn usage(&self) -> Usage {
        Usage { proved: self.proof_bytes.total, witnessed: self.witnessed.total }
    }

    /// Binds itself to keep these payments' proofs, as far as there is room. Returns those for which there was none.
    pub fn keep_proofs(&mut self, mut proofs: Vec<ProofToKeep>, config: &Config) -> BTreeSet<BlockId> {
        self.proofs_built += proofs.len();
        // One payer's latest send comes first, since its proof serves for those before it.
        proofs.sort_by_key(|proof| Reverse(proof.send));
        // A proof is priced as it travels, with one signature a page. Honest blocks come one by one, each with its own, and
        // to count those would leave a village a quarter of the blocks that a flood can have kept. Every aggregate
        // signature does count, since a payer can put one of 128 keys on each of her blocks.
        let mut builder = Builder::new(&self.held, usize::MAX).keeping_aggregates();
        builder.skip_funds(&self.proved, &self.bases);
        let mut refused = BTreeSet::new();
        for ProofToKeep { payee, send, is_free, was_kept } in proofs {
            let is_unlimited = is_free || was_kept;
            let room = if is_unlimited { usize::MAX } else { self.most_for_payer(&send.account, config) };
            let (bytes, count, mark) = (builder.bytes(), builder.proved_anew(), builder.mark());
            let added = builder.whole(room, |builder| {
                builder.add_payment(&payee, &send, Sources::Fewest)?;
                let mut by_signer = builder.signed_bytes_since(mark);
                let unsigned = builder.bytes() - bytes - by_signer.values().sum::<usize>();
                *by_signer.entry(send.account).or_default() += unsigned;
                if is_unlimited || self.has_room(&send.account, &by_signer, config) {
                    Ok(by_signer)
                } else {
                    Err(TooLarge)
                }
            });
            match added {
                Ok(by_signer) if !is_free && builder.proved_anew() > count => {
                    for (signer, bytes) in by_signer {
                        self.proof_bytes.add(send, bytes);
                        *self.by_signer.entry(signer).or_default() += bytes;
                        *self.signed_bytes.entry(send).or_default().entry(signer).or_default() += bytes;
                    }
                }
                Ok(_) => {}
                Err(TooLarge) => _ = refused.insert(send),
            }
        }
        let (proved, bases) = (builder.proved().clone(), Vec::from_iter(builder.bases()));
        drop(builder);
        self.proved.extend(proved);
        self.bases.extend(bases);
        refused
    }

    /// The most that one more proof of a payer's can take, whoever has signed its blocks. The others keep a share.
    pub fn most_for_payer(&self, payer: &Address, config: &Config) -> usize {
        self.proof_bytes.room_for_shares(payer, config.light_proved_bytes, SHARE - 1)
    }

    /// Whether a proof with so many bytes of each account fits: in its payer's share, or else in those of its signers.
    ///
    /// In a village that has long been cut off, every proof rests on everybody's blocks. To charge them all to the first
    /// payer who shows them would stop trade while most of the room is free.
    fn has_room(&self, payer: &Address, by_signer: &BTreeMap<Address, usize>, config: &Config) -> bool {
        let (most, bytes) = (config.light_proved_bytes, by_signer.values().sum::<usize>());
        if bytes <= self.proof_bytes.room(payer, most) {
            return true;
        }
        let mut largest_first = Vec::from_iter(by_signer);
        largest_first.sort_by_key(|(_, bytes)| Reverse(**bytes));
        let mut total = self.proof_bytes.total;
        for (signer, bytes) in largest_first {
            let own = self.by_signer.get(signer).copied().unwrap_or(0);
            if own + bytes > most.saturating_sub(total - own) / SHARE {
                return false;
            }
            total += bytes;
        }
        bytes <= self.most_for_payer(payer, config)
    }

    /// Whether a proof with these blocks would fit, as far as their number shows.
    pub fn would_have_room(&self, owner: &Address, payer: &Address, spans: &[Span], config: &Config) -> bool {
        let mut by_signer = BTreeMap::new();
        for span in spans.iter().filter(|span| span.account != *owner) {
            let all = BlockId { account: span.account, ..BlockId::FIRST }..=BlockId {
                account: span.account,
                seq: u32::MAX,
                hash: Hash::MAX,
            };
            by_signer.insert(span.account, span.bytes_after(self.proved.range(all).next_back().map(|id| id.seq)));
        }
        self.has_room(payer, &by_signer, config)
    }

    /// A payment's proof is no longer needed.
    pub fn release_proof(&mut self, send: &BlockId) {
        self.proof_bytes.remove(send);
        for (signer, bytes) in self.signed_bytes.remove(send).unwrap_or_default() {
            let left = self.by_signer.remove(&signer).unwrap_or(0).saturating_sub(bytes);
            if left > 0 {
                self.by_signer.insert(signer, left);
            }
        }
    }

    /// The blocks that it keeps as a witness.
    pub fn witnessed(&self) -> impl ExactSizeIterator<Item = &BlockId> {
        self.witnessed.charges.keys()
    }

    pub fn is_witnessed(&self, id: &BlockId) -> bool {
        self.witnessed.charges.contains_key(id)
    }

    pub fn is_witness_for(&self, account: &Address) -> bool {
        self.witnessed.by_account.contains_key(account)
    }

    /// The bytes that witnessing a held block would be charged, if there is room. They replace those of its ancestors.
    pub fn bytes_to_witness(&self, id: &BlockId, config: &Config) -> Option<usize> {
        let inherited: usize =
            self.witnessed_ancestors(id).iter().map(|ancestor| self.witnessed.charges[ancestor]).sum();
        let room = self.witnessed.room(&id.account, config.light_witnessed_bytes) + inherited;
        let price = |inherited: usize, is_kept: &dyn Fn(&BlockId) -> bool| {
            let mut builder = Builder::new(&self.held, room.checked_sub(inherited)?).keeping_signatures();
            builder.skip(is_kept);
            builder.add_chain(id).ok()?;
            Some(inherited + builder.bytes())
        };
        // What it inherits may have been anchored since, so if that does not fit, the chain is counted afresh.
        price(inherited, &|id| self.is_witnessed(id) || self.proved.contains(id))
            .or_else(|| price(0, &|id| self.proved.contains(id)))
    }

    pub fn is_too_long_to_witness(&self, id: &BlockId, config: &Config) -> bool {
        let blocks = self.held.newest(&id.account).map_or(0, |base| id.seq.saturating_sub(base.head.seq));
        blocks as usize * BLOCK_BYTES > config.light_witnessed_bytes / SHARE
    }

    pub fn add_witnessed(&mut self, id: BlockId, bytes: usize) {
        let ancestors = self.witnessed_ancestors(&id);
        if ancestors.iter().any(|ancestor| self.unrooted.contains_key(ancestor)) {
            self.unrooted.insert(id, signed_runs(&self.held, &id));
        }
        for ancestor in &ancestors {
            self.witnessed.remove(ancestor);
            if *ancestor != id {
                self.unrooted.remove(ancestor);
            }
        }
        self.witnessed.add(id, bytes);
    }

    pub fn release_witnessed(&mut self, id: &BlockId) {
        self.witnessed.remove(id);
        self.unrooted.remove(id);
    }

    /// The witnessed blocks whose chains have lost their base, each with its signed runs.
    pub fn unrooted(&self) -> &BTreeMap<BlockId, Evidence> {
        &self.unrooted
    }

    pub fn add_unrooted(&mut self, id: BlockId, runs: Evidence) {
        self.unrooted.insert(id, runs);
    }

    /// Sets aside the witnessed blocks that rested on the leaves which a new ledger key has just voided, and drops all that did.
    ///
    /// It becomes a witness of those `claimed` sends that did, since it may have their only copy. They had room as proofs.
    pub fn set_aside_unrooted(&mut self, claimed: impl DoubleEndedIterator<Item = BlockId>) {
        let mut kept = BTreeMap::from_iter(self.witnessed().map(|id| (*id, signed_runs(&self.held, id))));
        for send in claimed.rev().filter(|send| self.held.proved_descendant(send).is_some()) {
            let mut later = kept.range(send..).map(|(id, _)| id).take_while(|id| id.account == send.account);
            if !later.any(|id| self.held.leads_to(&send, id)) {
                kept.insert(send, signed_runs(&self.held, &send));
            }
        }
        self.held.drop_unrooted();
        for (id, runs) in kept {
            if !self.held.holds(&id) || Builder::new(&self.held, usize::MAX).add_chain(&id).is_err() {
                self.witnessed.add(id, 0);
                self.unrooted.entry(id).or_insert(runs);
            }
        }
    }

    /// Whether it is time to compact. `arriving` is the heap of the pages of a proof that is not whole yet.
    pub fn is_overgrown(&self, written: usize, arriving: usize, config: &Config) -> bool {
        let slack = config.light_slack_bytes.max(self.kept_heap / 4) + arriving;
        self.held.heap() > self.kept_heap + slack || written > slack
    }

    /// Forgets all that it need not keep and has no room to carry. Returns the records that stand for the rest.
    pub fn compact(&mut self, owned: &Owned, config: &Config) -> Vec<Record> {
        let mut builder = Builder::new(&self.held, usize::MAX).keeping_signatures();
        self.add_owned(&mut builder, owned);
        let (proved, bases) = (builder.proved().clone(), builder.bases().collect());
        for witnessed in self.witnessed() {
            _ = builder.add_chain(witnessed);
        }
        self.add_carried(&mut builder, owned, config.light_carried_bytes);
        let evidence = builder.finish();

        (self.proved, self.bases) = (proved, bases);
        self.rebuild(&evidence);
        let witnessed = self.witnessed.charges.iter().map(|(id, bytes)| Record::Witnessed(*id, *bytes));
        let unrooted = self.unrooted.iter().map(|(id, runs)| Record::Unrooted(*id, runs.clone()));
        Record::of_evidence(evidence).into_iter().chain(witnessed).chain(unrooted).collect()
    }

    /// None of these can run out of room. One fails only if a new ledger key has voided the leaf that it rested on.
    fn add_owned(&self, builder: &mut Builder<PartialLattice>, owned: &Owned) {
        let (held, me, sources) = (&self.held, owned.owner, Sources::Among(&self.proved));
        _ = builder.add_base((me, 0), &[], 0);
        if let Some(newest) = held.newest(&me) {
            _ = builder.add_base(newest.id(), &owned.open, OWN_ITEMS);
        }
        let mut linked_to = 0;
        for id in &owned.linked {
            if let Some(leaf) = held.first_anchor(id).filter(|leaf| leaf.head.seq > linked_to) {
                linked_to = leaf.head.seq;
                _ = builder.add_links(id);
            }
        }
        for tip in held.tips(me).filter(|tip| !held.is_anchored(tip)) {
            if Some(tip) == held.head(&me) || !(owned.is_called_final)(&tip) {
                _ = builder.add_payment(&me, &tip, sources);
                _ = builder.add_chain(&tip);
            }
        }
        for (payee, send) in owned.decided.iter().rev() {
            _ = builder.add_payment(payee, send, sources);
        }
    }

    /// The accounts that have changed most lately, with their unsettled branches, each after its sources.
    fn add_carried(&self, builder: &mut Builder<PartialLattice>, owned: &Owned, most: usize) {
        let held = &self.held;
        let mut accounts: Vec<Address> = held.addresses().collect();
        accounts.sort_by_key(|account| Reverse(self.touched.get(account)));
        let end = builder.bytes() + most;
        for account in accounts_sources_first(held, accounts.clone()) {
            let Some(newest) = held.newest(&account) else { continue };
            let account_end = end.min(builder.bytes() + most / SHARE);
            let mut add = |add: &dyn Fn(&mut Builder<PartialLattice>) -> Result<(), TooLarge>| {
                _ = builder.whole(account_end.saturating_sub(builder.bytes()), add);
            };
            add(&|builder| builder.add_base(newest.id(), &[], CARRIED_ITEMS));
            for tip in held.tips(account).filter(|tip| !(owned.is_called_final)(tip)) {
                // The way from a carried block to its leaf is what brings finality back to a village that is cut off.
                add(&|builder| if held.is_anchored(&tip) { builder.add_links(&tip) } else { builder.add_chain(&tip) });
            }
        }
        // A customer who comes back on an old disk must be shown her last payment here, or she would sign over it.
        for send in accounts.into_iter().filter_map(owned.last_income_from) {
            if held.holds(&send) && held.covered_since(&send).is_none() {
                let room = end.saturating_sub(builder.bytes()).min(CUSTOMER_BYTES);
                _ = builder.whole(room, |builder| builder.add_chain(&send));
            }
        }
    }

    fn rebuild(&mut self, evidence: &Evidence) {
        let network = self.held.network().clone();
        let witnessed = Vec::from_iter(self.witnessed().map(|id| (*id, signed_runs(&self.held, id))));
        // The old lattice goes first, or the heap would have both.
        self.held.clear();
        let accounts = self.held.insert(&evidence.clone().trusted(&network)).accounts;
        for (id, runs) in witnessed.into_iter().filter(|(id, _)| !self.held.holds(id)) {
            self.unrooted.entry(id).or_insert(runs);
        }
        self.touched.retain(|account, _| accounts.contains(account));
        self.kept_heap = self.held.heap();
    }

    fn witnessed_ancestors(&self, id: &BlockId) -> Vec<BlockId> {
        let earlier = self.witnessed.charges.range(BlockId { seq: 0, hash: Hash::default(), ..*id }..=*id);
        earlier.map(|(block, _)| *block).filter(|block| self.held.leads_to(block, id)).collect()
    }
}

fn signed_runs(held: &PartialLattice, id: &BlockId) -> Evidence {
    let mut builder = Builder::new(held, usize::MAX);
    _ = builder.add_unrooted(id);
    builder.finish()
}

impl Charges {
    /// How many more bytes an account may be charged, out of `most` for all.
    pub fn room(&self, account: &Address, most: usize) -> usize {
        self.room_for_shares(account, most, 1)
    }

    fn room_for_shares(&self, account: &Address, most: usize, shares: usize) -> usize {
        let own = self.by_account.get(account).copied().unwrap_or(0);
        (most.saturating_sub(self.total - own) / SHARE * shares).saturating_sub(own)
    }

    pub fn add(&mut self, id: BlockId, bytes: usize) {
        *self.charges.entry(id).or_default() += bytes;
        *self.by_account.entry(id.account).or_default() += bytes;
        self.total += bytes;
    }

    pub fn remove(&mut self, id: &BlockId) {
        let Some(bytes) = self.charges.remove(id) else { return };
        self.total -= bytes;
        let of_account = self.by_account.entry(id.account).or_default();
        *of_account -= bytes;
        let next = self.charges.range(BlockId { account: id.account, ..BlockId::FIRST }..).next();
        if next.is_none_or(|(other, _)| other.account != id.account) {
            self.by_account.remove(&id.account);
        }
    }
}
