//! The requests that the owner has read and paid.

use kestrel_lattice::{Amount, BlockId};
use kestrel_store::Disk;
use kestrel_wallet::note::Sale;
use kestrel_wallet::{LogEntry, Order, Refusal, SalePaid};

use crate::{Node, Wallet};

impl<D: Disk> Wallet<D> {
    /// Records what a request asks for. The next flush makes that durable.
    pub fn note_asked(&mut self, node: &Node<D>, sale: Sale, amount: Amount) -> Result<(), Refusal> {
        if self.owner().ok_or(Refusal::NotReady)?.sale_paid(&sale).asked == Some(amount) {
            return Ok(());
        }
        self.log_asked(node, LogEntry::Asked(sale, amount))
    }

    /// Records that she has read a request that leaves the amount to her.
    pub fn note_asked_any(&mut self, node: &Node<D>, sale: Sale) -> Result<(), Refusal> {
        if self.owner().ok_or(Refusal::NotReady)?.sale_paid(&sale).is_read {
            return Ok(());
        }
        self.log_asked(node, LogEntry::AskedAny(sale))
    }

    /// An order is checked against this entry, so it is synced with the signed blocks, before any client is answered.
    fn log_asked(&mut self, node: &Node<D>, entry: LogEntry) -> Result<(), Refusal> {
        let account = self.account.as_mut().ok_or(Refusal::NotReady)?;
        account.write(node.role.network(), entry).map_err(|_| Refusal::StorageFull)?;
        account.has_signed = true;
        Ok(())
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
