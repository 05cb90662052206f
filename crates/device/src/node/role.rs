//! All that the owner and the links need of a full node or a light wallet.

use std::io;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Checkpoint, NamedWinners, Network, Run, WinnerBatch};
use kestrel_light::{Ability, Arrival, Hello, Item, Query};
use kestrel_proof::{AccountStanding, Evidence, Span, Standings, StateRoot, Verified};
use kestrel_store::Disk;
use kestrel_sync::{Clock, Config, Peer};
use kestrel_wallet::{HeadReply, Keep, KeepRequest, Keeping, Listing, RunSource, View};

use crate::{Context, Message, Offence};

/// Stands for the link on which a flooded query has come, since it comes on many. No real link has this number.
pub(crate) const FLOOR: Peer = Peer(Peer::FIRST_CIRCUIT.0 - 1);

/// The payments that the owner's history has not been told of.
pub(crate) struct NewPayments {
    pub listing: Listing,
    /// Whether the role's log must be synced before they are shown.
    pub needs_sync: bool,
}

/// What a device stores, and how it replicates that.
pub(crate) trait Role<D: Disk> {
    // What it knows.

    fn network(&self) -> &Network;

    fn newest_root(&self) -> Option<StateRoot>;

    /// Whether its owner can take it that what it lacks of her account, nobody had.
    fn is_caught_up(&self) -> bool;

    /// Changes whenever it has followed the agency to a new ledger key.
    fn ledger_keys(&self) -> u32;

    /// Follows the agency to a new ledger key, if this checkpoint names one, and says whether it has. It may write its log.
    fn follow_key_rotation(&mut self, cx: &mut Context<D>, checkpoint: &Checkpoint) -> bool;

    /// The number that the ledger is known to have signed twice.
    fn equivocation(&self) -> Option<u64>;

    fn proof_of_equivocation(&self) -> Vec<Checkpoint>;

    /// The latest standing that it has heard of each account.
    fn standings(&self) -> &Standings;

    /// Takes an authentic standing, and says whether it was news.
    fn add_standing(&mut self, standing: &AccountStanding) -> bool;

    fn named_winners(&self) -> &NamedWinners;

    /// Takes an authentic batch, which the caller keeps on the disk.
    fn add_winners(&mut self, clock: &Clock, batch: &WinnerBatch);

    // Its log.

    /// Writes what it has taken in. Every block that the owner has signed is durable in her wallet log by then.
    fn write(&mut self, cx: &mut Context<D>);

    /// See [`kestrel_store::File::begin_sync`].
    fn begin_sync(&mut self);

    /// Whether it wants a sync for the sake of a block of the owner's. No message waits for that, since the wallet log has the block.
    fn has_unsynced_own_block(&self) -> bool {
        false
    }

    /// Makes durable all that it has written.
    fn sync(&mut self, cx: &mut Context<D>);

    /// Whether all that it holds is durable, in its own log or in the wallet log.
    fn is_durable(&self) -> bool;

    /// Whether a power cut could take back something that it now calls final.
    fn has_unsynced_finality(&self) -> bool;

    // Replication.

    fn link_up(&mut self, cx: &mut Context<D>, peer: Peer);

    fn link_down(&mut self, cx: &mut Context<D>, peer: Peer);

    /// Handles a message of the gossip, the feed or a session.
    fn receive(&mut self, cx: &mut Context<D>, peer: Peer, message: Message) -> Result<(), Offence>;

    /// Begins a flush. It takes in the blocks that are ready, so that the owner sees them. It may write its log.
    fn catch_up(&mut self, cx: &mut Context<D>);

    /// Ends a flush. It says all that is due.
    fn poll(&mut self, cx: &mut Context<D>) -> io::Result<()>;

    // For its owner.

    /// Only the ledger has none, and is asked nothing else in this section.
    fn has_owner(&self) -> bool;

    fn view(&self) -> Box<dyn View + '_>;

    /// Holds a run of her blocks, and says whether it is done with it. See [`kestrel_wallet::Owner::insert_own_blocks`].
    fn insert_own_run(&mut self, cx: &Context<D>, run: &Run, source: RunSource) -> bool;

    /// Follows any calls of [`Role::insert_own_run`]. `signed` is a new block that the neighbours should hear of.
    fn finish_inserting(&mut self, signed: Option<BlockId>);

    /// Begins to ask whether a payee is enrolled, if this role cannot know that by itself. Says whether it may have a
    /// query to send.
    fn look_up_payee(&mut self, _cx: &Context<D>, _payee: Address) -> bool {
        false
    }

    /// The sends to her that may have become worth claiming since the last call.
    fn take_claimable(&mut self) -> Vec<BlockId>;

    /// The payments for her history that are new since the last call.
    fn list(&mut self) -> NewPayments;

    /// Asks a neighbour for the chain up to a block of hers, which that neighbour claims to have.
    fn fetch_own(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId);

    /// Whether it holds anything that says how far her chain has got.
    fn has_some_of_chain(&self) -> bool;

    /// She has overruled the wait for the ledger, and no full node has answered. Lets her go by what the neighbours have
    /// brought, if that has her chain.
    fn restore_from_neighbours(&mut self, lacks_later_block: bool);

    /// See [`crate::node::room::proof_spans`].
    fn proof_spans(&self, config: &Config, head: BlockId, cents: u64, sure_bytes: usize) -> Option<Vec<Span>>;

    /// What goes with her request for a receipt. None if that cannot be made yet.
    fn evidence_for_witness(&self, cx: &Context<D>, request: &KeepRequest) -> Option<Evidence>;

    // For its neighbours' owners.

    /// Checks a neighbour's evidence and holds what it can, within that neighbour's budget. Returns what was authentic.
    fn admit(&mut self, cx: &mut Context<D>, peer: Peer, evidence: Evidence) -> Result<Verified, Offence>;

    /// The same for a request for a receipt.
    fn admit_keep(&mut self, cx: &mut Context<D>, peer: Peer, keep: Keep) -> Result<Verified, Offence> {
        self.admit(cx, peer, keep.evidence)
    }

    /// See [`kestrel_wallet::Store::holds`].
    fn holds_for_witness(&self, id: &BlockId) -> bool;

    /// See [`kestrel_wallet::Store::fetch`].
    fn fetch_for_witness(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId) -> Keeping;

    /// See [`kestrel_wallet::Store::keep`].
    fn keep(&mut self, cx: &mut Context<D>, peer: Peer, id: BlockId, since: Duration) -> Keeping;

    /// Whether neighbours can take it that what it lacks of their accounts, it was never given.
    fn can_report_heads(&self) -> bool;

    /// The length of the longest branch that it holds of an account.
    fn height_of(&self, address: &Address) -> u32;

    /// What it holds of a neighbour's account, whose owner has a chain this long.
    fn head_reply(&self, cx: &Context<D>, peer: Peer, height: u32) -> HeadReply;

    // For light wallets.

    fn ability(&mut self, cx: &Context<D>) -> Ability;

    /// Takes a neighbour's first hello, which shows that the link has a light wallet at one end or both.
    fn greet(&mut self, cx: &mut Context<D>, peer: Peer, theirs: &Hello);

    fn hear_root(&mut self, peer: Peer, root: StateRoot);

    /// Takes a neighbour's answer to a request for an item.
    fn hear_supply(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        _item: &Item,
        _is_needed: bool,
        evidence: Evidence,
    ) -> Result<Verified, Offence> {
        self.admit(cx, peer, evidence)
    }

    /// Takes on a query if its route ends here. Otherwise gives it back, to be passed on.
    fn take_query(&mut self, _cx: &mut Context<D>, _arrival: Arrival, query: Box<Query>) -> Option<Box<Query>> {
        Some(query)
    }

    /// Forgets the query that it took on under this label, if it did.
    fn cancel_query(&mut self, _peer: Peer, _label: u32) {}
}
