//! The settled payments to the owner that a lost or old disk has taken out of her history.
//!
//! Her chain gives her receives back, but a receive names only the id of its send. So when the wallet has nothing else to
//! ask, it fetches those sends. The id vouches for the send, and her leaf says how the receive ended. Nothing waits for this.

use kestrel_lattice::{BlockId, Body, Keyring};
use kestrel_proof::{Evidence, Terms};

use super::LightWallet;
use super::gap::take_run;
use crate::query::MOST_WANTS;
use crate::{Item, Want};

impl LightWallet {
    /// What the next query asks for. These can wait, so they go less often on a congested route.
    pub(super) fn old_payment_wants(&self) -> Vec<Want> {
        if self.reach.proved.is_none() || self.payments.memory.lacking().is_some() {
            return Vec::new();
        }
        // The rejected ones go first, since they count against her limit. Only those are final before their sends have come.
        let is_rejected = |send: &&BlockId| self.payments.get(send).is_some_and(|entry| entry.judgement.is_final);
        let unseen = self.payments.unseen.iter();
        let sends = unseen.clone().filter(is_rejected).chain(unseen.filter(|send| !is_rejected(send)));
        sends.take(MOST_WANTS).map(|send| Want { item: Item::Tail(*send, 1), known: None }).collect()
    }

    /// Takes the sends that were asked for out of a report's evidence, and lists them.
    pub(super) fn read_old_payments(&mut self, wants: &[Want], evidence: &mut Evidence) {
        let mut asked = Vec::new();
        for want in wants {
            if let Item::Tail(send, 1) = want.item
                && self.payments.unseen.contains(&send)
            {
                asked.push(send);
            }
        }
        let mut has_found_any = false;
        for send in &asked {
            let Some(mut run) = take_run(self.held().network(), evidence, send) else { continue };
            has_found_any = true;
            self.payments.unseen.remove(send);
            if let Some(body @ Body::Send { to, amount, minute, .. }) = run.bodies.pop() {
                self.records.extend(self.debts.note_block(*send, &body));
                self.list_old_payment(*send, Terms { to, amount, minute });
            }
        }
        // A report that has some may have had no room for the rest. Otherwise they are asked for after the next start.
        if !has_found_any {
            asked.iter().for_each(|send| _ = self.payments.unseen.remove(send));
        }
    }

    fn list_old_payment(&mut self, send: BlockId, terms: Terms) {
        self.records.extend(self.payments.list_unseen(&self.holdings.held, send, terms));
        self.revision += 1;
    }
}
