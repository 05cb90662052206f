//! "Hand it over" is said once for a payment.
//!
//! A screen asks before it shows that or "Risky", under a key of its own. The first key to ask is recorded, and may ask again.
//! Any other is told of that record. Only the owner knows whether the goods then changed hands.

use kestrel_lattice::{BlockId, Hash, Verdict};
use kestrel_store::Disk;
use kestrel_wallet::note::RequestName;
use kestrel_wallet::{LogEntry, Refusal, Served};

use super::TillSale;
use crate::{Context, Node, Wallet};

/// Stands for a screen that has recorded nothing.
const UNKNOWN_SCREEN: Served = Served { screen: Hash::MAX, minute: None, was_risky: false };

impl<D: Disk> Wallet<D> {
    /// Records durably that a screen is about to show an answer for the payments of one sale. Returns what another screen
    /// has shown for any of them, if one has. The others then get that record too. `request` is set if the screen is its till.
    pub fn serve(
        &mut self,
        node: &Node<D>,
        cx: &mut Context<D>,
        sends: &[BlockId],
        request: Option<RequestName>,
        screen: Hash,
        is_risky: bool,
    ) -> Result<Option<Served>, Refusal> {
        let others =
            sends.iter().filter_map(|send| self.shown_before(node, send, request)).filter(|it| it.screen != screen);
        let earlier = others.min_by_key(|served| served.was_risky);
        let record = match earlier {
            None => Served { screen, minute: self.minute(node), was_risky: is_risky },
            Some(earlier) if is_risky => earlier,
            // The owner decides now, so a screen that still shows "Risky" must not turn green.
            Some(earlier) => Served { screen: UNKNOWN_SCREEN.screen, ..earlier },
        };
        let account = self.account.as_mut().ok_or(Refusal::NotReady)?;
        for send in sends {
            if account.owner.served(send).is_some_and(|held| is_risky || !held.was_risky || held == record) {
                continue;
            }
            account.write(node.role.network(), LogEntry::Served(*send, record)).map_err(|_| Refusal::StorageFull)?;
            if let Some(number) = node.role.view().number_of(send) {
                account.owner.note_change(number);
            }
            cx.has_news = true;
        }
        cx.note_sync(account.sync());
        Ok(earlier)
    }

    /// A payment may have been shown with no record: before this log saw it, or by a client that only reads the advice.
    fn shown_before(&self, node: &Node<D>, send: &BlockId, till: Option<RequestName>) -> Option<Served> {
        let owner = self.owner()?;
        let is_unrecorded =
            self.answered(send).is_some_and(|request| Some(request) != till && self.sale(request).is_none());
        match owner.served(send) {
            None if is_unrecorded || owner.arrived(send).is_none() => Some(UNKNOWN_SCREEN),
            None => self.shown_for_its_order(node, send),
            served => served,
        }
    }

    /// A retry buys what the send that it has beaten was served for. Its note names that request, or its seal has shown it.
    fn shown_for_its_order(&self, node: &Node<D>, retry: &BlockId) -> Option<Served> {
        let (owner, view) = (self.owner()?, node.role.view());
        let request = self.note(retry).and_then(|note| note.request);
        let mut losers = request.map(|request| self.sends_about(request)).unwrap_or_default();
        losers.retain(|send| view.payment(send).is_some_and(|payment| payment.shown().verdict == Verdict::Lost));
        losers.extend(owner.incomes_retried_by(retry).into_iter().chain(self.sealed_loser_of(retry)));
        losers.retain(|loser| loser.account == retry.account && loser != retry);
        losers.iter().filter_map(|loser| owner.served(loser)).min_by_key(|served| served.was_risky)
    }

    /// The sale that a payment is counted towards or names, if no screen has shown an answer for either.
    pub fn unfinished_sale(&self, send: &BlockId) -> Option<&TillSale> {
        let (owner, counted) = (self.owner()?, self.answered(send));
        let request = counted.or(self.note(send).and_then(|note| note.request))?;
        let sale = self.sale(request)?;
        let is_served = |send: &BlockId| owner.served(send).is_some();
        let is_finished = is_served(send) || counted.is_none() && self.answers_to(request).iter().any(is_served);
        if is_finished { None } else { Some(sale) }
    }

    /// What a request was opened with, if its client said that it would call [`Wallet::serve`].
    pub fn sale(&self, request: RequestName) -> Option<&TillSale> {
        self.requests.open.get(request)?.sale.as_ref()
    }
}
