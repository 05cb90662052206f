//! The wallet and its payments, in the shapes that clients get.

use std::collections::BTreeMap;

use kestrel_device::{Device, Lookup};
use kestrel_lattice::{Address, Amount, BlockId, FORWARDING_MINUTE, Verdict};
use kestrel_proof::Flag;
use kestrel_store::Folder;
use kestrel_wallet::history::{Advice, Direction, History, Stage};
use kestrel_wallet::note::{Note, RequestName};
use kestrel_wallet::page::{Limit, Loss, Page, Row};
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Check, Unsaved};
use serde::Serialize;
use utoipa::ToSchema;

use crate::calls::limit::{LimitOrigin, Setting};
use crate::text::{optional_text, text};
use crate::{Error, Notice, ServedBefore, UnfinishedSale};

/// An owner's page, and her device as of the same moment.
pub struct View<'a> {
    device: &'a Device<Folder>,
    pub page: Page<'a>,
    limit: Limit,
    limit_origin: LimitOrigin,
}

/// A wait is told in steps of so many seconds, so that its entry seldom changes.
const WAIT_STEP_SECONDS: u64 = 10;

/// Why "Hand it over" waits for a payment to become final, and for how long at most.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, ToSchema)]
pub struct FinalityWait {
    /// If so, the payment is usually final in seconds. If not, the way to the ledger has just been lost, and may return.
    pub ledger_in_reach: bool,
    /// The most that the wait still lasts, rounded up to 10 s. It begins again, once, if a lost way to the ledger returns.
    pub seconds_left: u64,
}

/// The owner's money, and whether the wallet can pay.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
#[schema(as = Wallet)]
pub struct Summary {
    /// The owner's address.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub address: Address,
    /// Whose payments are grants.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub agency: Address,
    /// Set on a light wallet.
    pub light: Option<Light>,
    /// Missing after each start until this device has caught up, since it could be wrong. A closed account has none to wait for.
    pub money: Option<Money>,
    /// Until then, the balance that its disk shows, if it shows one. It may be out of date.
    pub last_known_balance: Option<u64>,
    /// How much provisional money the owner will hold, in cents.
    pub limit: u64,
    /// Whether that is the default, which follows the agency's notice, was chosen by her, or is 0 since her own was lost with a phone or a file.
    pub limit_origin: LimitOrigin,
    /// The `number` that the next payment will get. On a full node, that is how many the history has.
    pub payments: u32,
    /// How many payments to the owner the history cannot list for now. See its `undecided`.
    pub undecided: usize,
    /// False after each start, until another device has confirmed the owner's last block, and once the account is closed.
    pub may_sign: bool,
    /// If she may not, what she waits for, as in `GET /v1/status`.
    pub waits_for: Option<&'static str>,
    /// Whether she can end that wait with `POST /v1/wallet/overrule`.
    pub can_overrule: bool,
    /// Whether one of the owner's payments waits for its money to arrive. She cannot pay until that is decided.
    pub waiting: bool,
    /// If one of her payments is not saved, why: `alone`, `no-room` on any neighbour, or still `asking` them.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub unsaved: Option<Unsaved>,
    /// Whether the account has two blocks with one sequence number. One of them may be the ledger's closing block.
    pub forked: bool,
    /// `good`, or why payees find the owner's provisional money risky: `conflict`, `arrears`, `cheat` or `closed`.
    pub standing: &'static str,
    /// Links that are up.
    pub peers: usize,
    /// How many phones nearby are too old to link to this one.
    pub older_peers: usize,
    /// How many this one is too old to link to.
    pub newer_peers: usize,
    /// How many payments `GET /v1/debts` lists.
    pub debts: usize,
    /// Whether the last write to the disk failed.
    pub storage_full: bool,
    /// Whether the ledger has contradicted itself.
    pub equivocation: bool,
    /// The grants that are hers and are not due, the earliest first. Each joins her balance on its day.
    pub paid_ahead: Vec<PaidAhead>,
    /// The agency's latest notice, if this device has one.
    pub notice: Option<Notice>,
}

/// A grant that is not due.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
#[schema(as = GrantPaidAhead)]
pub struct PaidAhead {
    /// In cents.
    pub amount: u64,
    /// When its day begins, in seconds since 1970.
    pub due_at: u64,
}

/// What a light wallet can reach.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
#[schema(as = LightWallet)]
pub struct Light {
    /// Whether there is a path to a full node, through other light wallets or not.
    pub full_node_in_reach: bool,
    /// Whether that node is the ledger or a certified node, whose answers count as checks.
    pub certified_node_in_reach: bool,
}

/// In cents.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
pub struct Money {
    /// What is proved: `final` and `provisional` together.
    pub balance: u64,
    /// What can be spent. On a light wallet that includes what a certified node has confirmed.
    pub shown: u64,
    /// What she has claimed on such a node's word and has not proved, whether or not she has spent it.
    pub confirmed: u64,
    /// The part of `shown` that she cannot spend here, since the gateway lacks the blocks behind it. Those may be in a village
    /// that is cut off, or may have lost or be gone.
    pub undelivered: u64,
    /// The number of the checkpoint that the final part is from.
    pub checkpoint: u64,
    /// Whether the ledger is known to have got further, and this device has long been unable to hear how.
    pub stale: bool,
    /// What is left whichever of the owner's payments flip. Unlike an account's `final_balance`, it
    /// leaves out what she has spent since the last checkpoint.
    #[serde(rename = "final")]
    pub safe: u64,
    /// The rest of the balance.
    pub provisional: u64,
    /// Paid to the owner, and not yet in the balance. Payments that are `withheld` or not due are left out.
    pub unclaimed: u64,
    /// What flips have taken from her, less what was recovered or repaid. Setting the limit writes off the part that is final.
    pub lost: u64,
    /// The same for the rejected payments of which only a lost disk knew whether she had handed over goods.
    pub may_have_lost: u64,
    /// `provisional`, `confirmed`, what can flip of `unclaimed`, `lost` and `may_have_lost`. This is held against the limit.
    pub at_risk: u64,
    /// What the owner owes for rejected payments. See `GET /v1/debts`.
    pub owed: u64,
    /// The part of `owed` that the wallet pays by itself as soon as it has the money.
    pub due: u64,
}

/// A payment made by or to the owner.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct HistoryEntry {
    /// The id of its send.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub id: BlockId,
    /// Counts payments as they reach this device, from 0.
    pub number: u32,
    /// Where it falls in the owner's own chain. The history is in the order of this, and then of `number`.
    pub turn: u32,
    /// `in`, `out` or `mint`.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub direction: Direction,
    /// The address at its other end.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub with: Address,
    /// In cents.
    pub amount: u64,
    /// The cents that it took from the payer: all of `amount`, or of a rejected payment what was recovered for the payee.
    pub moved: u64,
    /// If it is rejected, the cents that its payee has yet to get.
    pub owed: u64,
    /// The part of `owed` that the payer's wallet pays as soon as it can. The rest is excused, or is not final yet.
    pub due: u64,
    /// If it is rejected, the cents that repayments or a retry have moved in its place.
    pub repaid: u64,
    /// The part of `repaid` that the owner's wallet leaves unclaimed until it is final. It still counts as lost.
    pub repaid_withheld: u64,
    /// If it was rejected before the upgrade from 0.1, the cents of which the agency has yet to say whether they are owed.
    pub undecided: u64,
    /// If it is a purchase from the owner that has lost for good: `owed`; `unpaid`, if its payer says that it was retried and the
    /// till shows otherwise; `settled`; or `waived`, if she has said on this device that nothing is owed.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub loss: Option<Loss>,
    /// Whether this device has seen it flip since it started.
    pub has_flipped: bool,
    /// If it is a repayment, the id of the rejected payment that it makes good. It then buys nothing.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub repays: Option<BlockId>,
    /// If it is a refund, the id of the sale that it names. It then buys nothing.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub refunds: Option<BlockId>,
    /// If it is a sale that its payee has refunded, the id of that refund.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub refund: Option<BlockId>,
    /// Whether it is a final sale that the owner has not refunded. See `POST /v1/history/{id}/refund`.
    pub refundable: bool,
    /// The payer's clock, in seconds since 1970. A mint, a repayment and what the ledger forwards from a closed account have none.
    pub time: Option<u64>,
    /// Whether only the day of `time` is known, in UTC. The send is dated by the day, and this device lacks its note.
    pub day_only: bool,
    /// For a payment to the owner, this device's clock when it arrived, in seconds since 1970 and to the minute. It is not known for
    /// one that came while the wallet was catching up, since a lost disk may have had it long before.
    pub arrived: Option<u64>,
    /// `sending` (on one disk), `saved` (on two, not yet claimed), `provisional`, `final` or `rejected`.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub stage: Stage,
    /// `waiting`, `applied`, or the reason for a rejection: `lost` or `unfunded`. It is not known while a payment from before a
    /// lost disk is only `confirmed`, or on a closed account's phone unless it is final. `shown` is then `waiting`.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub verdict: Option<Verdict>,
    /// The verdict that the page shows, and that `stage` and `advice` follow. It differs only if `confirmed` is set.
    #[serde(serialize_with = "text")]
    #[schema(value_type = String)]
    pub shown: Verdict,
    /// If a light wallet has a certified node's verdict and no proof, the cents that it moved by that verdict.
    pub confirmed: Option<u64>,
    /// Whether the verdict can still change, in either direction.
    pub can_flip: bool,
    /// Whether it is durable on two devices, this one among them. Unknown if it was made on a phone since lost.
    pub saved: Option<bool>,
    /// Whether `moved` is in the payee's balance. A light wallet seldom learns that of its owner's payments to others.
    pub claimed: bool,
    /// Whether the wallet leaves this payment to the owner unclaimed, because it is risky. It is claimed once it is final
    /// or found to be safe, or by `POST /v1/history/{id}/claim`.
    pub withheld: bool,
    /// Whether the advice is `wait` because the ledger is in reach, or was in the last minute. That lasts at most 60 s,
    /// and as long again from when a cut road returns.
    pub awaits_finality: bool,
    /// Set while it `awaits_finality`.
    pub finality_wait: Option<FinalityWait>,
    /// Whether the advice is `risky`, and a restored wallet cannot tell if this payment is within the limit, since it lacks the
    /// amount of an earlier sale. That lasts until the sale comes back, or the owner overrules the wait for it and sets her limit.
    pub lacks_a_sale: bool,
    /// If it is a grant that the wallet leaves unclaimed until its day, when that begins, in seconds since 1970.
    pub due_at: Option<u64>,
    /// Whether it arrived after the `last_selling_day` of the agency's notice. It is then `risky`, even once it is final.
    pub after_last_day: bool,
    /// Whether `payer_standing` is anything but `good`.
    pub payer_forked: bool,
    /// `good`, or why the payer's provisional money is risky now. `conflict`: her key was used on two phones, and is not cleared
    /// yet. `arrears`: she owes money for a rejected payment. `cheat`: she has claimed one payment twice. `closed`: by the agency.
    pub payer_standing: &'static str,
    /// For a payment to the owner, the cents of it that the payer's settled money covers, after her earlier payments.
    pub covered: Option<u64>,
    /// For a payment to the owner, what is known of the rest: `clean`; the standing of a flagged account on whose
    /// provisional money it depends; `disputed`, if a backlog on its way may reject it; or `untraced`.
    /// The payments of one answer share a bound on that search, so if a list says
    /// `untraced`, ask for the one payment.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub origin: Option<Origin>,
    /// On a light wallet, for a payment to the owner, whether it may replay an old state. `passed`: it is final, or a
    /// certified node has checked all that it rests on. `pending`: an answer may come within seconds. `delayed`: a certified
    /// node has yet to get what it needs. `failed`: one knows something against it. `unchecked`: none could judge it.
    /// `unanswered`: it has been delayed for a minute, or the ledger is proved to be in reach and yet no gateway has answered.
    /// `outdated`: its proof is over a day older than others here, or settled blocks have passed it. `maybe-claimed`: the
    /// owner cannot tell it from an old payment that she has claimed. A full node gives a check only while it is behind.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub check: Option<Check>,
    /// Unless its check has passed, the date of the oldest proof that it rests on, in seconds since 1970, if it has one.
    pub proof_time: Option<u64>,
    /// For a payment to the owner, whether to hand over the goods: `accept`, `wait`, `risky` or `refuse`. It is `earlier`
    /// for a final payment that she claimed before a change of role, which is safe and buys nothing now. It is `refuse` for a sale that she has refunded.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub advice: Option<Advice>,
    /// What its payer has said about it. That may come later than the payment, or never.
    pub note: Option<PaymentNote>,
    /// For a payment to the owner, the name of the request that the till has counted it towards. It buys nothing else.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub counted_for: Option<RequestName>,
    /// If that request was opened for a larger amount, the cents that it asked for.
    pub part_of: Option<u64>,
    /// For a payment to the owner, what a screen has recorded that it showed.
    pub served: Option<ServedBefore>,
    /// The sale that it is counted towards or names, until a screen has shown an answer for that.
    pub unfinished_sale: Option<UnfinishedSale>,
}

/// What a payer has signed beside a payment. It does not prove that the payment is new.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
pub struct PaymentNote {
    /// The name of the request that the payment is for.
    #[serde(serialize_with = "optional_text")]
    #[schema(value_type = Option<String>)]
    pub request: Option<RequestName>,
    /// The payer's clock, to the second, in seconds since 1970.
    pub time: u64,
    /// The payer's own words, which may be empty. Show them as plain text, and as the payer's.
    pub words: String,
}

impl From<&Note> for PaymentNote {
    fn from(note: &Note) -> Self {
        Self { request: note.request, time: note.time, words: note.words.as_str().into() }
    }
}

impl<'a> View<'a> {
    /// The history must be up to date.
    pub fn of(device: &'a Device<Folder>, setting: &Setting) -> Self {
        let mut page = device.page(Limit { cents: setting.cents_on(device), written_off: 0 });
        page.write_off(&setting.written_off);
        Self { limit: page.limit(), limit_origin: setting.origin, page, device }
    }

    pub fn losses_to_write_off(&self) -> Vec<BlockId> {
        [self.page.final_losses(), self.device.given_up_sales()].concat()
    }

    /// The owner's limit, in cents.
    pub fn limit(&self) -> u64 {
        self.limit.cents
    }

    pub fn history(&self) -> &History {
        self.page.history()
    }

    /// See [`Device::has_compared`].
    pub fn has_compared(&self) -> bool {
        self.device.has_compared()
    }

    /// See [`Device::may_answer_look_ups`].
    pub fn may_answer_look_ups(&self) -> bool {
        self.device.may_answer_look_ups()
    }

    /// See [`Device::payment_behind_stand_in`].
    pub fn behind_stand_in(&self, id: &BlockId) -> Option<Lookup> {
        self.device.payment_behind_stand_in(id).map(|_| Lookup::Pending)
    }

    /// Why a payment of the owner's is not in her history. A full node lists them all once its stand-in has ended.
    pub fn why_unlisted(&self) -> Error {
        if self.device.lattice_if_full().is_some() { Error::LookingUp } else { Error::LeftHistory }
    }

    /// Whether the history may yet get earlier payments back.
    pub fn may_lack_payments(&self) -> bool {
        !self.has_compared() || self.device.owners_wallet().is_some_and(|wallet| wallet.is_refilling_history())
    }

    /// Whether the history may lack payments that came from this minute on.
    pub fn may_lack_incomes_from(&self, minute: u32) -> bool {
        let Some(wallet) = self.device.owners_wallet() else { return false };
        // It forgets its oldest settled incomes first.
        let has_forgotten = wallet.has_history_overflowed() && !self.page.has_settled_income_before(minute);
        has_forgotten || wallet.is_refilling_history() || !self.undecided().is_empty()
    }

    /// How many blocks a full node has dropped under a new ledger key.
    pub fn void_blocks(&self) -> u32 {
        self.device.lattice_if_full().map_or(0, |lattice| lattice.void_blocks())
    }

    /// See [`Device::store_changes`].
    pub fn store_changes(&self) -> u32 {
        self.device.store_changes()
    }

    pub fn may_sign(&self) -> bool {
        self.device.may_sign()
    }

    /// Whether it may say how a payment stands.
    pub fn may_show(&self, row: &Row) -> bool {
        row.state.status.is_final || self.device.may_show_provisional(&row.id)
    }

    pub fn summary(&self) -> Summary {
        let (device, account) = (self.device, self.page.summary());
        let destination = device.route().map(|route| route.destination);
        let light = Light {
            full_node_in_reach: destination.is_some(),
            certified_node_in_reach: destination.is_some_and(|it| it.is_trusted()),
        };
        // Nobody links to a closed wallet, so it would never catch up.
        let is_known = self.has_compared() || account.flag == Some(Flag::Closed);
        let (money, last_known) = if is_known { (account.money, None) } else { (None, account.money) };
        // A balance that lacks blocks in her wallet log may be one that she was never shown.
        let last_known = last_known.filter(|_| !device.owner().is_some_and(|owner| owner.has_unheld_blocks()));
        let proved = account.proved_balance;
        Summary {
            address: device.identity().address(),
            agency: device.network().agency().address(),
            light: if device.owners_wallet().is_some() { Some(light) } else { None },
            last_known_balance: last_known.map(|money| money.balance),
            money: money.map(|money| Money {
                balance: proved,
                shown: money.balance,
                confirmed: money.confirmed,
                undelivered: device.view().map_or(0, |view| view.undelivered_cents()).min(money.balance),
                checkpoint: device.balance_checkpoint(),
                stale: device.is_balance_stale(),
                safe: proved.min(money.balance - money.provisional),
                provisional: proved.saturating_sub(money.balance - money.provisional),
                unclaimed: money.unclaimed,
                lost: money.lost,
                may_have_lost: money.may_have_lost,
                at_risk: money.at_risk,
                owed: account.owed,
                due: account.due,
            }),
            limit: self.limit.cents,
            limit_origin: self.limit_origin,
            payments: account.next_number,
            undecided: self.undecided().len(),
            may_sign: device.may_sign(),
            waits_for: account.readiness.waits_for(),
            can_overrule: device.can_overrule(),
            waiting: account.has_waiting_send,
            unsaved: account.unsaved,
            forked: account.is_forked,
            standing: Flag::name_or_good(account.flag),
            peers: device.peers().len(),
            older_peers: device.incompatible_peers().older,
            newer_peers: device.incompatible_peers().newer,
            debts: self.page.debts().count(),
            storage_full: device.is_storage_full(),
            equivocation: account.is_disputed,
            paid_ahead: self
                .page
                .paid_ahead()
                .into_iter()
                .map(|(date, amount)| PaidAhead { amount, due_at: u64::from(date) * 60 })
                .collect(),
            notice: Notice::of(device),
        }
    }

    /// The payments to the owner whose proofs a new ledger key has voided, by number. Such a proof may never come back, so
    /// a list names them and does not wait for them. A send of her own is always decided in the end.
    pub fn undecided(&self) -> BTreeMap<u32, BlockId> {
        let voided = self.device.owners_wallet().into_iter().flat_map(|wallet| wallet.voided_incomes());
        voided.filter_map(|send| Some((self.page.number_of(send)?, *send))).collect()
    }

    fn finality_wait(&self, send: &BlockId) -> Option<FinalityWait> {
        let wait = self.device.owner()?.finality_wait(send);
        let steps = (wait.left.as_millis() as u64).div_ceil(1000 * WAIT_STEP_SECONDS).max(1);
        Some(FinalityWait { ledger_in_reach: wait.has_road, seconds_left: steps * WAIT_STEP_SECONDS })
    }

    /// The payer's clock, in seconds since 1970. For a send that is dated by the day, that is in its note.
    pub fn time_of(&self, row: &Row) -> Option<u64> {
        let minute = row.minute.filter(|minute| *minute != FORWARDING_MINUTE);
        let Some(day) = row.day else { return minute.map(|minute| u64::from(minute) * 60) };
        Some(self.device.note(&row.id).map_or(u64::from(day.start()) * 60, |note| note.time))
    }

    /// Refuses one that is not final until the device has caught up: it may have been shown as final on a later disk.
    pub fn payment(&self, number: u32) -> Result<HistoryEntry, Error> {
        let row = self.page.row(number);
        let Row { id, number, turn, direction, with, cents, repays, state, advice, is_withheld, .. } = row;
        if !state.status.is_final && !self.device.may_show_provisional(&id) {
            return Err(Error::NotCaughtUp);
        }
        let is_unknown = !state.status.is_final && self.device.has_lost_touch();
        let (trace, advice) = advice.unzip();
        // A full node has a check only if it has not passed.
        let checked = trace.filter(|trace| self.device.owners_wallet().is_some() || trace.check != Check::Passed);
        let unchecked = checked.filter(|trace| trace.check != Check::Passed);
        let proved = if state.is_confirmed { Verdict::Waiting } else { state.status.verdict };
        let mut undecided = 0;
        if state.stage() == Stage::Rejected && self.device.awaits_decision(&id) {
            undecided = cents.saturating_sub(state.moved + state.owing.owed + state.owing.repaid);
        }
        let is_live_income = direction == Direction::In && state.stage() != Stage::Rejected && row.refund.is_none();
        let counted_for = self.device.answered(&id);
        let asked = counted_for.and_then(|request| self.device.sale(request)?.amount);
        let seconds = |minute| u64::from(minute) * 60;
        let arrived = self.device.owner().and_then(|owner| owner.arrived(&id));
        Ok(HistoryEntry {
            id,
            number,
            turn,
            direction,
            with,
            amount: cents,
            moved: if state.is_confirmed || is_unknown { 0 } else { state.moved },
            owed: state.owing.owed,
            due: state.owing.due,
            repaid: state.owing.repaid,
            repaid_withheld: state.repaid_withheld,
            loss: if undecided > 0 { None } else { self.page.loss(&id, state.owing.owed) },
            undecided,
            has_flipped: row.has_flipped,
            repays,
            refunds: row.refunds,
            refund: row.refund,
            refundable: row.is_refundable,
            time: self.time_of(&row),
            day_only: row.day.is_some() && self.device.note(&id).is_none(),
            arrived: arrived.and_then(|it| it.date()).map(seconds),
            stage: if is_unknown { Stage::Provisional } else { state.stage() },
            verdict: if is_unknown || self.device.has_lost_verdict(&id) { None } else { Some(proved) },
            shown: if is_unknown { Verdict::Waiting } else { state.status.verdict },
            confirmed: if state.is_confirmed { Some(state.moved) } else { None },
            can_flip: !state.status.is_final,
            saved: state.saved,
            claimed: state.claimed,
            withheld: is_withheld,
            awaits_finality: row.awaits_finality,
            finality_wait: if row.awaits_finality { self.finality_wait(&id) } else { None },
            lacks_a_sale: row.lacks_a_sale,
            due_at: row.awaited_date.map(seconds),
            after_last_day: row.is_after_last_day,
            payer_forked: state.payer_flag.is_some(),
            payer_standing: Flag::name_or_good(state.payer_flag),
            covered: trace.map(|trace| trace.funds.settled),
            origin: trace.map(|trace| trace.funds.origin),
            check: checked.map(|trace| trace.check),
            // A proof that starts at an `open` may have no date.
            proof_time: unchecked.and_then(|trace| trace.funds.proof_date).filter(|minute| *minute > 0).map(seconds),
            advice,
            note: self.device.note(&id).map(PaymentNote::from),
            counted_for,
            part_of: asked.map(Amount::cents).filter(|asked| *asked > row.cents),
            served: self.device.owner().and_then(|owner| owner.served(&id)).map(ServedBefore::from),
            unfinished_sale: if is_live_income {
                self.device.unfinished_sale(&id).map(UnfinishedSale::from)
            } else {
                None
            },
        })
    }
}
