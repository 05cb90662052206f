//! The requests that the owner has read and paid.

use kestrel_lattice::{Amount, BlockId};
use kestrel_store::Disk;
use kestrel_wallet::note::Sale;
use kestrel_wallet::{LogEntry, Order, Refusal, SalePaid};

use crate::{Node, Wallet};

impl<D: Disk> Wallet<D> {
    /// Records what a request asks for. That is durable once a payment towards it is.
    pub fn note_asked(&mut self, node: &Node<D>, sale: Sale, amount: Amount) -> Result<(), Refusal> {
        let account = self.account.as_mut().ok_or(Refusal::NotReady)?;
        if account.owner.sale_paid(&sale).asked == Some(amount) {
            return Ok(());
        }
        account.write(node.role.network(), LogEntry::Asked(sale, amount)).map_err(|_| Refusal::StorageFull)
    }

    /// Records that she has read a request that leaves the amount to her.
    pub fn note_asked_any(&mut self, node: &Node<D>, sale: Sale) -> Result<(), Refusal> {
        let account = self.account.as_mut().ok_or(Refusal::NotReady)?;
        if account.owner.sale_paid(&sale).is_read {
            return Ok(());
        }
        account.write(node.role.network(), LogEntry::AskedAny(sale)).map_err(|_| Refusal::StorageFull)
    }

    /// How far the owner has paid a sale.
    pub fn sale_paid(&self, node: &Node<D>, sale: &Sale) -> SalePaid {
        let Some(owner) = self.owner() else { return SalePaid::default() };
        let (mut paid, view) = (owner.sale_paid(sale), node.role.view());
        // Only its note or its tag names the request of a send from before folder format 10, or from a lost disk.
        for send in self.notes.sends_for(sale).into_iter().chain(owner.tagged_for(sale.request)) {
            if let Some(payment) = view.payment(&send).filter(|payment| payment.payee == sale.payee) {
                paid.sends.insert(send, payment.amount);
            }
        }
        // The till does not count what has been given back.
        paid.sends.retain(|send, _| owner.refund_of(&*view, send).is_none());
        paid
    }

    /// Refuses an order for more than is left of its sale. One that a lost disk may have paid is not called unpaid.
    pub fn check_sale(
        &mut self,
        node: &Node<D>,
        order: &Order,
        earlier: Option<BlockId>,
        sale: &Sale,
    ) -> Result<(), Refusal> {
        let paid = self.sale_paid(node, sale);
        if paid.sends.keys().any(|send| self.is_saved(send).is_none()) {
            self.check_distinct(node, order, earlier)?;
        }
        paid.allow(order.amount)
    }

    /// Call it just before the proposed send is logged. The log keeps no entry without those before it, so no crash leaves
    /// the send without its sale.
    pub(crate) fn log_sale(
        &mut self,
        node: &Node<D>,
        sale: Sale,
        send: &LogEntry,
        amount: Amount,
    ) -> Result<(), Refusal> {
        let LogEntry::Signed { block, .. } = send else { unreachable!("the owner proposes only blocks") };
        let (account, network) = (self.account.as_mut().expect("only an owner proposes"), node.role.network());
        account.write(network, LogEntry::ForSale(sale, network.id(block), amount)).map_err(|_| Refusal::StorageFull)
    }
}
