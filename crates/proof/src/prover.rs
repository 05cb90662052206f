//! What a device must be able to look up in order to make evidence. Full nodes and light wallets both can.

use kestrel_lattice::{Address, Block, BlockId, Enrolment, Proof};

use crate::{Base, Judgement, StateRoot};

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
    /// The sends whose money may still come late, as far as they are known, each with the most that the lien can take.
    pub waiting: Vec<(BlockId, u128)>,
}

impl Start {
    /// Its name.
    pub fn id(&self) -> BaseId {
        (self.head.account, self.number)
    }
}

/// What shows that the ledger has decided a fork against the lower hash.
#[derive(Debug, Clone, Copy)]
pub enum Upset {
    /// The blocks from this winner up to a leaf of its account.
    Anchored(BlockId),
    /// A send on the winner's branch that leaves have settled.
    Settled {
        /// Its payee.
        payee: Address,
        /// The send.
        send: BlockId,
    },
}

/// A set of blocks and account proofs.
pub trait Prover {
    /// About how many blocks it has read. A store that is small need not count.
    fn steps(&self) -> u64 {
        0
    }

    /// A block other than an `open`, if it is held.
    fn block(&self, id: &BlockId) -> Option<Block>;

    /// A held block's own proof. With an aggregate signature come the enrolments of its signers.
    fn proof(&self, id: &BlockId) -> Option<(Proof, Vec<Enrolment>)>;

    /// A block that has a proof, and is this one or follows it by less than a page. A plain signature is preferred.
    fn proved_descendant(&self, id: &BlockId) -> Option<BlockId>;

    /// Whether `earlier` is `later`, or is known to come before it on its branch.
    fn leads_to(&self, earlier: &BlockId, later: &BlockId) -> bool;

    /// The block at this earlier place on a block's branch, if that can be found without walking back to it. A store that is
    /// small need not say.
    fn ancestor(&self, _id: &BlockId, _seq: u32) -> Option<BlockId> {
        None
    }

    /// The rule's verdict on a send. One that is not held may be known from the leaf of `payee`.
    fn judge(&self, payee: &Address, send: &BlockId) -> Judgement;

    /// The cents that a held receive brings. That is nothing if it repeats an earlier one, whatever its source moved.
    fn received(&self, receive: &BlockId) -> u64;

    /// Whether leaves decide a send, so that its payer's chain need not be replayed.
    fn is_settled(&self, payee: &Address, send: &BlockId) -> bool;

    /// Whether a send and those before it are known to be covered by their base, with no help from any receive.
    fn needs_no_sources(&self, _send: &BlockId) -> bool {
        false
    }

    /// The base from which a block is judged, if its chain leads back to one.
    fn start_before(&self, id: &BlockId) -> Option<Start>;

    /// An account's newest base.
    fn newest(&self, account: &Address) -> Option<Start>;

    /// The oldest leaf whose head is known to be this block, or to follow it through blocks that are held.
    fn first_anchor(&self, id: &BlockId) -> Option<Start>;

    /// The number of a root at which the payee's leaf lists this send as unclaimed.
    fn listed_at(&self, payee: &Address, send: &BlockId) -> Option<u64>;

    /// The leaves that say what has become of a send whose sequence number is anchored, to it or to a rival.
    fn leaves_about(&self, payee: &Address, send: &BlockId) -> Vec<BaseId>;

    /// The anchored blocks whose way to a leaf says the same: the one with its sequence number, or the payee's receive.
    fn links_about(&self, payee: &Address, send: &BlockId) -> Vec<BlockId>;

    /// An account's first anchored receive of an id. It need be given only while the leaves list that id as waiting.
    fn first_anchored_receive(&self, account: &Address, source: &BlockId) -> Option<BlockId>;

    /// For a block that has lost for good, the first of its branch of which that is known.
    fn first_dead(&self, id: &BlockId) -> Option<BlockId>;

    /// For a block that has lost, the rival that beat the start of its branch.
    fn rival(&self, id: &BlockId) -> Option<BlockId>;

    /// The forks between a base and a block that its branch has won against a lower hash. A prover whose leaves all have
    /// one root can show none, since its bases lie after every fork that this root decides.
    fn upsets(&self, _start: &Start, _last: &BlockId) -> Vec<Upset> {
        Vec::new()
    }

    /// A base, with its root if it is a leaf. The leaf's lists say, if they can, whether they have each of `sends`, and
    /// show up to `recent` other items.
    fn base(&self, id: BaseId, sends: &[BlockId], recent: usize) -> Option<(Base, Option<StateRoot>)>;
}
