//! The owner's payments as her page shows them, and what a light wallet adds to the advice on each.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{BlockId, BlockStatus, Verdict};
use kestrel_proof::{Judgement, Payment, Prover};
use kestrel_wallet::history::{self, Check, Direction, History, Observation, State};
use kestrel_wallet::provenance::Funds;

use crate::{Entry, LightWallet};

/// The advice on a payment waits this long for a full node that is in reach. One that lies can cost no more time.
const WAIT_FOR_CHECK: Duration = Duration::from_secs(5);
/// A proof is outdated if the newest state root is more than this many minutes newer. A valley that is cut off gets no
/// newer root, so its proofs do not age.
const OUTDATED_MINUTES: u32 = 24 * 60;

/// A [`History`] on a light wallet. Its numbers are the owner's own, so they last through a restart.
///
/// It leaves out a payment to her until its amount is known. On a restored phone, that is most of the old ones.
#[derive(Default)]
pub struct LightHistory {
    history: History,
    sends: BTreeMap<u32, Listed>,
    /// [`crate::Owner::revision`] at the last review.
    revision: Option<u64>,
    /// The owner's highest sequence number among the payments.
    height: u32,
    now: Duration,
}

struct Listed {
    send: BlockId,
    payment: Payment,
    /// When it first counted while a full node was in reach.
    asked_at: Option<Duration>,
}

impl LightHistory {
    /// Brings it up to date. `is_durable` says whether the owner's entries and their evidence are all on the disk.
    pub fn review(&mut self, wallet: &LightWallet, is_durable: bool, now: Duration) {
        self.now = now;
        if self.revision.replace(wallet.owner().revision()) != Some(wallet.owner().revision()) {
            self.list(wallet);
        }
        self.history.review(wallet.balances().0, |number, shown| {
            let listed = self.sends.get_mut(&number).expect("it was listed");
            let entry = wallet.owner().entry(&listed.send).expect("forgetting one is a revision");
            if entry.judgement.moved > 0 && wallet.checkers(listed.send.account).next().is_some() {
                listed.asked_at.get_or_insert(now);
            }
            observe(wallet, listed, entry, shown, is_durable)
        });
    }

    /// The payments, as of the last review.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// A listed payment's send, and what that says.
    pub fn send(&self, number: u32) -> (BlockId, Payment) {
        (self.sends[&number].send, self.sends[&number].payment)
    }

    /// Whether a listed payment to the owner may replay an old state. `funds` is what a search found of its money.
    pub fn check(&self, wallet: &LightWallet, number: u32, funds: &Funds) -> Check {
        let (Listed { send, asked_at, .. }, held) = (&self.sends[&number], wallet.held());
        let entry = wallet.owner().entry(send).expect("it was listed");
        // A leaf has passed its place, and does not show whether it or a rival is there.
        let is_overtaken = || held.newest(&send.account).is_some_and(|base| base.head.seq >= send.seq);
        let is_old =
            |minute: u32| wallet.root().is_some_and(|root| root.minute.saturating_sub(minute) > OUTDATED_MINUTES);
        let is_unclaimed = entry.claim.is_none() && entry.judgement.moved > 0;
        let check = match funds.unchecked {
            // Until then she may have claimed it on a disk that she has lost.
            _ if is_unclaimed && !wallet.has_recalled() => return Check::Pending,
            _ if is_unclaimed && !wallet.owner().is_unclaimed(held, send) => Check::MaybeClaimed,
            _ if entry.judgement.is_final => return Check::Passed,
            _ if entry.judgement.moved == 0 || held.is_cheat(&send.account) => return Check::Unchecked,
            _ if is_overtaken() => Check::Outdated,
            Some(minute) if is_old(minute) => Check::Outdated,
            Some(_) => Check::Unchecked,
            None => return Check::Passed,
        };
        if asked_at.is_some_and(|at| self.now < at + WAIT_FOR_CHECK) { Check::Pending } else { check }
    }

    /// Lists the owner's new payments, and drops those that she has forgotten.
    fn list(&mut self, wallet: &LightWallet) {
        let owner = wallet.owner();
        self.sends.retain(|number, it| owner.entry(&it.send).is_some_and(|entry| entry.number == u64::from(*number)));
        self.history.reopen(|number| self.sends.contains_key(&number), owner.forgotten_losses);
        let known = owner.entries().filter_map(|(send, it)| Some((it.number as u32, (*send, it.payment?, it))));
        let is_hers = |send: &BlockId, payment: &Payment| [send.account, payment.to].contains(&owner.address());
        let new: BTreeMap<_, _> = known
            .filter(|(number, (send, payment, _))| !self.sends.contains_key(number) && is_hers(send, payment))
            .collect();
        for (number, (send, payment, entry)) in new {
            let direction = if send.account == owner.address() { Direction::Out } else { Direction::In };
            let place = if direction == Direction::Out { Some(send) } else { entry.claim }.map(|id| id.seq);
            self.height = self.height.max(place.unwrap_or(0));
            let turn = place.unwrap_or(self.height);
            self.history.add(number, turn, direction, payment.amount.cents(), status(entry.judgement));
            self.sends.insert(number, Listed { send, payment, asked_at: None });
        }
    }
}

fn status(Judgement { verdict, is_final, .. }: Judgement) -> BlockStatus {
    BlockStatus { verdict, is_final }
}

fn observe(
    wallet: &LightWallet,
    listed: &Listed,
    entry: &Entry,
    shown: &history::Entry,
    is_durable: bool,
) -> Observation {
    let (held, owner, Listed { send, payment, .. }) = (wallet.held(), wallet.owner(), listed);
    let (Judgement { verdict, moved, is_final }, is_incoming) = (entry.judgement, shown.direction == Direction::In);
    let is_claimed_by_other = !is_incoming && (shown.state.claimed || held.claims(payment.to, *send).next().is_some());
    let claimed = moved > 0 && (entry.claim.is_some() || is_claimed_by_other);
    let saved = match is_incoming {
        true => Some(is_durable || shown.state.saved == Some(true) && shown.state.moved == moved),
        false if is_final && verdict != Verdict::Lost || claimed && payment.to != owner.address() => Some(true),
        false => owner.is_saved(send),
    };
    Observation {
        state: State {
            status: status(entry.judgement),
            moved,
            saved,
            claimed,
            payer_cheated: held.is_cheat(&send.account),
        },
        turn: entry.claim.filter(|_| is_incoming).map_or(shown.turn, |claim| claim.seq),
        relied_on: if is_incoming { entry.relied_on } else { 0 },
        is_due: is_incoming && owner.should_claim(held, send, entry),
    }
}
