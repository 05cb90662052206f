//! What an owner must never forget.

use kestrel_lattice::{Address, Block, BlockId, Hash, Signed};
use serde::{Deserialize, Serialize};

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
        /// For a receive of a send that was already rejected, the cents that it recovered.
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
    /// These neighbours were in range when she signed her next block. Each goes by its [`Address::prefix`].
    Neighbours(Vec<u64>),
}
