//! Signing a refund. The owner decides whether there may be one.

use kestrel_lattice::BlockId;
use kestrel_store::Disk;
use kestrel_wallet::Refusal;

use crate::{Context, Node, Wallet};

impl<D: Disk> Wallet<D> {
    /// Gives back the price of a final sale. Call it straight after [`Wallet::review_history`] has said that no work is left.
    pub fn refund(
        &mut self,
        node: &mut Node<D>,
        cx: &mut Context<D>,
        sale: &BlockId,
        minute: u32,
    ) -> Result<BlockId, Refusal> {
        self.repay_first(node, cx)?;
        let order = self.owner().ok_or(Refusal::NotReady)?.refund_order(&*node.role.view(), sale, minute)?;
        // Only an enrolled account's payment can be final.
        if let Some(wallet) = node.role.wallet_mut() {
            wallet.note_enrolled(order.to);
        }
        self.sign_order(node, cx, &order, None, |owner, view| owner.refund(view, sale, &order))
    }
}
