//! What a device says in a QR code, when it has no radio. The reader takes it as a link that lasts for one flush, so a code has
//! no messages and no rules of its own.

use kestrel_lattice::{Address, BlockId};
use kestrel_light::{Item, Want};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_wallet::Keep;
use kestrel_wallet::note::{Sale, SignedNote};

use crate::wallet::settled_blocks::{first_page, logged_chain};
use crate::{Context, Node, NoteMessage, Wallet};

/// A code for a full node that is behind has so many of the payer's latest blocks.
const BLOCKS_FOR_FULL_NODE: u16 = 64;

impl<D: Disk> Wallet<D> {
    /// The owner has read a till's request, which may name a checkpoint.
    pub fn note_payee_checkpoint(&mut self, sale: Sale, checkpoint: Option<u64>) {
        self.last_read_sale = Some((sale, checkpoint));
    }

    /// The blocks that lead to a payment, unless its request has shown that the payee needs none. A lattice cannot start
    /// from a leaf, and a code's reader cannot ask for more. A printed code or an address says nothing of the payee's state.
    pub fn chain_for_payee(
        &mut self,
        node: &Node<D>,
        cx: &mut Context<D>,
        id: BlockId,
        payee: Address,
    ) -> Option<Keep> {
        let root = node.state_root()?.number;
        if let Some((sale, checkpoint)) = self.last_read_sale
            && sale.payee == payee
            && self.owner()?.request_of(&id) == Some(sale.request)
            && checkpoint.is_none_or(|checkpoint| checkpoint >= root)
        {
            return None;
        }
        // Her wallet log lacks the blocks that were settled before a lost disk.
        if let (None, Some(full)) = (node.role.wallet(), node.full()) {
            let want = Want { item: Item::Tail(id, BLOCKS_FOR_FULL_NODE), known: None };
            return Some(Keep { id, evidence: full.supply(&want, cx.config.proof_bytes)? });
        }
        let (entries, after) = (self.read_wallet_log(cx).ok()?, id.seq.saturating_sub(BLOCKS_FOR_FULL_NODE.into()));
        let run = first_page(logged_chain(node.network(), entries, after, id))?;
        Some(Keep { id, evidence: Evidence::of_run(run) })
    }

    /// The note of one of her payments, as it goes to a payee in range.
    pub fn note_for_payee(&self, node: &Node<D>, cx: &Context<D>, id: &BlockId) -> Option<NoteMessage> {
        let signed = SignedNote::sign(node.network(), &cx.identity.key, self.note(id)?.clone());
        Some(NoteMessage::Note(Box::new(signed)))
    }
}
