//! What an owner must never forget.
//!
//! The order of writes matters:
//! - A block's past is synced before its entry is written, and the entry before the block enters the role's log. So no power
//!   cut leaves a payment without its idempotency key.
//! - The guard names a block only once its entry is synced, or together with a copy of the entries that are not.
//! - Unanchored blocks that came back from peers are entered before the next one that the owner signs. So this log by itself
//!   always leads back to an anchored block.
//! - A payment is called saved only once its `Saved` entry is synced. On a full disk the receipt waits in memory.
//! - A `Chain` entry for a lost chain is synced before the role's log is written. One that ends a wait is written only after
//!   that log is synced.

use kestrel_lattice::{Address, Amount, Block, BlockId, Hash, Signed, Verdict};
use serde::{Deserialize, Serialize};

use crate::advice::{Doubt, Nearby};
use crate::note::{RequestName, Sale};
use crate::{Arrived, ChainState, Payment, Served};

/// One entry of the wallet log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry {
    /// She signed a block. If she did so on an earlier disk, it has no request.
    Signed {
        /// The block.
        block: Block,
        /// Its signatures.
        signature: Signed,
        /// For a payment, the [`crate::Order::request`].
        request: Option<Hash>,
        /// For a receive of a send that was already rejected, the cents that it recovered. If a lost disk may have accepted it, all of them.
        recovered: Option<u64>,
    },
    /// Another device holds a block of hers durably, and so her payments up to it are saved.
    Saved {
        /// The block.
        id: BlockId,
        /// Her unsaved payments with lower sequence numbers that are on other branches. Only a fork makes any.
        except: Vec<BlockId>,
        /// That device.
        witness: Address,
    },
    /// Her neighbours, as earlier builds recorded them. It is ignored, since the list is as old as the disk that it is on.
    Neighbours(Vec<u64>),
    /// What she knows that this device lacks of her chain, from now on.
    Chain(ChainState),
    /// From now on, whether she has overruled the wait for the ledger, and her store has not caught up since.
    Overruled(bool),
    /// She takes this block for her own. It is her `open`, or she has seen its signature, or she has overruled the wait for that.
    Accepted(BlockId),
    /// The payee of this [`crate::Order::request`] was not known to be enrolled. It goes before the block's entry.
    UncheckedPayee(Hash),
    /// The log of the device's other role shows this loss, which the present role may never list.
    Lost(BlockId, Loss),
    /// She has said that this lost send was no purchase of its own, or was not hers, and is not to be asked again.
    Declined(BlockId),
    /// She counts this send's money as hers, and will sign its receive with the rest of its batch.
    Batched(BlockId),
    /// She has read a request that asks for this amount.
    Asked(Sale, Amount),
    /// This send pays so much towards a sale. It goes before the send's entry, and counts only with that.
    ForSale(Sale, BlockId, Amount),
    /// The later blocks are from a version that leaves [order tags](crate::order_tag) with its witnesses.
    Tagging,
    /// From now on, the best node that has been in reach in the last minute.
    Nearby(Nearby),
    /// She holds this against a payment to her.
    Doubt(BlockId, Doubt),
    /// A disk that is since lost may have accepted payments, and left no receive elsewhere. The number is ignored: earlier
    /// builds compared it with the payers' calendars.
    SalesForgotten(u32),
    /// The guard names this send as one that a lost disk had accepted for a batch.
    BatchLost(BlockId),
    /// A payment to her has reached this disk, unclaimed. It goes before her receive.
    Arrived(BlockId, Arrived),
    /// A screen is about to show her this answer for a payment. It is synced first.
    Served(BlockId, Served),
    /// A lost disk has accepted this payment, or may have. It is rejected for good, and no receive names it.
    LostUnclaimed(BlockId, Loss),
    /// She has read a request that leaves the amount to her.
    AskedAny(Sale),
    /// A payment to her counts towards this request of hers, and so towards no other. It is synced before a client is told.
    Answered(BlockId, RequestName),
}

/// A payment that the owner has counted on, and that is rejected for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The cents that were sent, or the most that she can have counted on if that is less.
    pub cents: u64,
    /// Those that were recovered. If she has not claimed it, they include what was repaid.
    pub moved: u64,
}

impl Loss {
    /// The loss in a payment that `owner` has claimed, if there is one.
    pub fn of(payment: &Payment, owner: &Address) -> Option<Self> {
        let Payment { payee, amount, judgement, .. } = payment;
        let is_loss = payee == owner && judgement.is_final && judgement.verdict != Verdict::Applied;
        if is_loss { Some(Self { cents: amount.cents(), moved: judgement.moved }) } else { None }
    }
}
