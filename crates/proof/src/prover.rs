//! What a device must be able to look up in order to make evidence. Full nodes and light wallets both can.

use kestrel_lattice::{Address, Block, BlockId, Hash};

use crate::{Base, Judgement, Run, StateRoot};

/// Names a [`Base`]: the account, and the number of its state root, or 0 for its `open`.
pub type BaseId = (Address, u64);

/// A base, as far as it bears on the blocks after it.
#[derive(Debug, Clone)]
pub struct Start {
    /// The number of its state root, or 0 for an `open`.
    pub number: u64,
    /// The last block that it covers.
    pub head: BlockId,
    /// The balance after that.
    pub balance: u64,
    /// Its leaf's digest, or zeros.
    pub digest: Hash,
    /// The sends whose money may still come late, as far as they are known.
    pub waiting: Vec<BlockId>,
}

/// A set of blocks and account proofs.
pub trait Prover {
    /// A block other than an `open`, if it is held.
    fn block(&self, id: &BlockId) -> Option<Block>;

    /// The ids held at a place.
    fn ids_at(&self, account: &Address, seq: u32) -> Vec<BlockId>;

    /// Whether `earlier` is `later`, or is known to come before it on its branch.
    fn leads_to(&self, earlier: &BlockId, later: &BlockId) -> bool;

    /// The rule's verdict on a send.
    fn judge(&self, send: &BlockId) -> Judgement;

    /// The same for a send that may be known only from its payee's leaf.
    fn judge_claim(&self, _payee: &Address, send: &BlockId) -> Judgement {
        self.judge(send)
    }

    /// The base from which a block is judged: the newest that is held of those before it.
    fn start_before(&self, id: &BlockId) -> Option<Start>;

    /// An account's newest base.
    fn newest(&self, account: &Address) -> Option<Start>;

    /// The oldest leaf whose head is known to follow this block through blocks that are held.
    fn first_anchor(&self, id: &BlockId) -> Option<Start> {
        self.newest(&id.account)
    }

    /// The number of a root at which the payee's leaf lists this send as unclaimed.
    fn listed_at(&self, payee: &Address, send: &BlockId) -> Option<u64>;

    /// For a block that has lost, the rival that beat the start of its branch.
    fn rival(&self, id: &BlockId) -> Option<BlockId>;

    /// A base, with its root if it is a leaf. The leaf's lists say, if they can, whether they have each of `sends`, and
    /// show up to `recent` other items.
    fn base(&self, id: BaseId, sends: &[BlockId], recent: usize) -> Option<(Base, Option<StateRoot>)>;

    /// The blocks from sequence number `from` to `id`, and on as far as the first with a proof. If that proof is a
    /// leaf that has it for its head, the leaf is named. None if that takes more than `most` blocks.
    fn run(&self, from: u32, id: &BlockId, most: usize) -> Option<(Run, Option<BaseId>)>;

    /// The last blocks of the branches of an account that are worth passing on.
    fn heads(&self, account: &Address) -> Vec<BlockId>;

    /// The accounts whose address has this [`Address::prefix`].
    fn accounts(&self, prefix: u64) -> Vec<Address>;

    /// Whether this account is one of [`Prover::cheats`].
    fn is_cheat(&self, account: &Address) -> bool;

    /// The known cheats, each with two of its blocks that prove it. Of a fork, the first is the lowest hash there.
    fn cheats(&self) -> Vec<[BlockId; 2]>;
}
