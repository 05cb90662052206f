//! What two nodes have in common once both count a checkpoint: all that it and those before it anchor.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Lattice, LocalBody, Ref};

/// A bucket with more accounts is not read, since anybody can grind addresses.
const LARGEST_BUCKET: usize = 512;
/// A longer chain makes an account no likelier to be named.
const MOST_WEIGHT: u32 = 1024;
/// Unclaimed sends are looked for among the heads of so many checkpoints, until they are so many.
const RECENT_CHECKPOINTS: usize = 8;
const RECENT_HEADS: usize = 2048;

/// A lattice as one of its recent checkpoints left it.
pub(super) struct Past<'a, S> {
    pub lattice: &'a Lattice<S>,
    number: u64,
    /// How many blocks of each account the later checkpoints anchor.
    later: BTreeMap<Acct, u32>,
    /// The buckets that have been read, by their bits and start. A writer needs each twice, and a stall's often.
    buckets: RefCell<BTreeMap<(u32, u64), Option<Bucket>>>,
}

/// Accounts in order of address, each with how busy it has been.
type Bucket = Rc<Vec<(Acct, u32)>>;

/// A send, and its payee.
pub(super) type Payment = (BlockId, Address);

impl<'a, S: BlockStore> Past<'a, S> {
    /// None if that checkpoint is too far back, or does not count.
    pub fn at(lattice: &'a Lattice<S>, number: u64) -> Option<Self> {
        let mut later = BTreeMap::new();
        for at in lattice.anchored_since(number)? {
            *later.entry(lattice.fields(at).account).or_default() += 1;
        }
        Some(Self { lattice, number, later, buckets: RefCell::default() })
    }

    pub fn height(&self, account: Acct) -> u32 {
        self.lattice.anchored(account) - self.later.get(&account).unwrap_or(&0)
    }

    pub fn head(&self, address: &Address) -> Option<BlockId> {
        let account = self.lattice.account(address)?;
        Some(self.lattice.id(self.lattice.winner(account, self.height(account).checked_sub(1)?)?))
    }

    /// The accounts whose addresses start with these bits.
    pub fn bucket(&self, bits: u32, start: u64) -> Option<Bucket> {
        self.buckets.borrow_mut().entry((bits, start)).or_insert_with(|| self.read_bucket(bits, start)).clone()
    }

    fn read_bucket(&self, bits: u32, start: u64) -> Option<Bucket> {
        let first = start.checked_shl(u64::BITS - bits).unwrap_or(0);
        let mut accounts = self.lattice.accounts_in(first..=first | u64::MAX >> bits);
        let mut bucket = Vec::new();
        while bucket.len() <= LARGEST_BUCKET {
            let mut part = Vec::from_iter(accounts.by_ref().take(LARGEST_BUCKET).map(|(_, account)| (account, 0)));
            if part.is_empty() {
                return if bucket.is_empty() { None } else { Some(Rc::new(bucket)) };
            }
            // Each of these reads misses the processor's cache. In a loop of their own, the misses overlap.
            for (account, weight) in &mut part {
                *weight = self.lattice.anchored(*account);
            }
            for (account, weight) in &mut part {
                *weight = (*weight - self.later.get(account).unwrap_or(&0)).min(MOST_WEIGHT);
            }
            bucket.extend(part.into_iter().filter(|(_, weight)| *weight > 0));
        }
        None
    }

    /// The block at this place, if it is a send.
    pub fn payment(&self, account: Acct, seq: u32) -> Option<Payment> {
        if seq >= self.height(account) {
            return None;
        }
        self.as_payment(self.lattice.winner(account, seq)?)
    }

    /// The sends that are most likely to be claimed next, oldest first.
    pub fn unclaimed(&self) -> Vec<Payment> {
        let (mut unclaimed, mut looked_at) = (Vec::new(), 0);
        for number in (1..=self.number).rev().take(RECENT_CHECKPOINTS) {
            let heads = self.lattice.heads_anchored_by(number);
            looked_at += heads.len();
            if looked_at > RECENT_HEADS {
                break;
            }
            let is_unclaimed = |send: &Ref| self.lattice.claim(*send).is_none_or(|claim| !self.has(claim));
            let is_send = |at: &Ref| matches!(self.lattice.fields(*at).body, LocalBody::Send { .. });
            let sends = heads.into_iter().filter(is_send).filter(is_unclaimed);
            let mut payments = Vec::from_iter(sends.filter_map(|at| self.as_payment(at)));
            payments.sort_unstable();
            unclaimed.splice(..0, payments);
        }
        unclaimed
    }

    fn has(&self, winner: Ref) -> bool {
        let fields = self.lattice.fields(winner);
        fields.seq < self.height(fields.account)
    }

    fn as_payment(&self, at: Ref) -> Option<Payment> {
        let LocalBody::Send { to, .. } = self.lattice.fields(at).body else { return None };
        Some((self.lattice.id(at), self.lattice.address(to)))
    }
}
