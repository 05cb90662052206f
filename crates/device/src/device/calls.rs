//! All that a client can ask of a device's [`Wallet`](crate::Wallet) or [`Node`](crate::Node), where each method has its documentation.
//!
//! A row gives the signature, the room that answers, and the other parts of the device that it is lent.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kestrel_lattice::debts::{Owing, WriteOff};
use kestrel_lattice::{
    Address, Amount, BlockId, Body, Certificate, ClosingTerms, Day, Enrolment, Hash, Lattice, NamedWinners, Network,
    NodeCertificate, PublicKey, Purpose, Run, Signature,
};
use kestrel_light::{LightWallet, Lookup};
use kestrel_proof::{Flag, Judgement, Standings, StateRoot};
use kestrel_store::{Disk, Log};
use kestrel_sync::session::Job;
use kestrel_sync::transfer::Progress;
use kestrel_wallet::cash_out::{BankFiles, CashBook};
use kestrel_wallet::contest::Contest;
use kestrel_wallet::exclusions::{ExclusionStep, RecordedExclusions};
use kestrel_wallet::lost_phones::{LostPhones, Report};
use kestrel_wallet::names::{AgencyRecord, NamedOrder};
use kestrel_wallet::note::{Note, RequestName, Sale};
use kestrel_wallet::page::{Limit, Page};
use kestrel_wallet::succession::{Stop, StoppedPhones};
use kestrel_wallet::{Keep, Order, Owner, Readiness, Refusal, SalePaid, Served, View};

use crate::notice::{LastDay, SignedNotice, Terms};
use crate::{
    BookRecordState, ClosingRefusal, ClosingState, CompactionPause, Device, Halt, HeldOrder, Income, Issued,
    NoteMessage, SettlementReport, TillSale, Uplink,
};

/// Makes each row a method of [`Device`].
macro_rules! forward {
    ($(fn $name:ident $arguments:tt $(-> $output:ty)? = $room:ident $lent:tt;)*) => {
        impl<D: Disk> Device<D> {
            $(forward!(@row $name $arguments ($($output)?) $room $lent);)*
        }
    };
    (@row $name:ident (&self $(, $argument:ident: $type:ty)*) ($($output:ty)?) $room:ident ($($lent:ident),*)) => {
        #[doc = forward!(@link $room $name)]
        pub fn $name(&self $(, $argument: $type)*) $(-> $output)? {
            self.$room.$name($(&self.$lent,)* $($argument),*)
        }
    };
    (@row $name:ident (&mut self $(, $argument:ident: $type:ty)*) ($($output:ty)?) $room:ident ($($lent:ident),*)) => {
        #[doc = forward!(@link $room $name)]
        pub fn $name(&mut self $(, $argument: $type)*) $(-> $output)? {
            self.$room.$name($(&mut self.$lent,)* $($argument),*)
        }
    };
    (@link wallet $name:ident) => { concat!("See [`crate::Wallet::", stringify!($name), "`].") };
    (@link node $name:ident) => { concat!("See [`crate::Node::", stringify!($name), "`].") };
}

impl<D: Disk> Device<D> {
    /// See [`crate::Node::admit`].
    pub fn admit<T>(&mut self, insert: impl FnOnce(&mut Lattice<Log<D::File>>) -> T) -> T {
        self.node.admit(&mut self.cx, insert)
    }
}

forward! {
    // wallet/advising
    fn declare_first_start(&mut self) = wallet();

    // wallet/batching
    fn day_to_offer(&mut self) -> Option<Day> = wallet(cx);
    fn note_offered_day(&mut self, payee: Address, request: RequestName, day: Day) = wallet();
    fn batched_cents(&self) -> u64 = wallet(node);

    // wallet/codes
    fn note_payee_checkpoint(&mut self, sale: Sale, checkpoint: Option<u64>) = wallet();
    fn chain_for_payee(&mut self, id: BlockId, payee: Address) -> Option<Keep> = wallet(node, cx);
    fn note_for_payee(&self, id: &BlockId) -> Option<NoteMessage> = wallet(node, cx);

    // wallet/declaring
    fn waive(&mut self, send: &BlockId) -> Result<(), Refusal> = wallet(node, cx);
    fn uphold(&mut self, loser: &BlockId) -> Result<(), Refusal> = wallet(node, cx);
    fn has_declared(&self, purpose: Purpose) -> bool = wallet();

    // wallet/finality
    fn has_compared(&self) -> bool = wallet(node, cx);
    fn may_answer_look_ups(&self) -> bool = wallet(node, cx);
    fn lacks_lost_checkpoints(&self) -> bool = wallet(node, cx);
    fn may_tell_others_balances(&self) -> bool = wallet(node, cx);
    fn lacks_guarded_checkpoint(&self) -> bool = wallet(node);
    fn may_show_provisional(&self, send: &BlockId) -> bool = wallet(node, cx);
    fn may_tell_verdict(&self, send: &BlockId, judgement: Judgement) -> bool = wallet(node, cx);
    fn has_lost_touch(&self) -> bool = wallet(node, cx);

    // wallet/finality/returned_claims
    fn can_give_up_income(&self) -> bool = wallet(node);
    fn given_up_sales(&self) -> Vec<BlockId> = wallet(node, cx);

    // wallet/guard
    fn open_guard(&mut self, disk: D, others: &[Vec<u8>]) -> io::Result<()> = wallet(node, cx);

    // wallet/issuing
    fn stopped_phones(&self) -> Result<StoppedPhones, Refusal> = wallet(node, cx);
    fn spendable(&mut self) -> u64 = wallet(node);
    fn cash_book(&mut self, most: usize) -> Option<Arc<CashBook>> = wallet(node);
    fn set_bank_files(&mut self, files: BankFiles) = wallet();
    fn agency_record(&mut self) -> Result<AgencyRecord<'_, Log<D::File>>, Refusal> = wallet(node);
    fn next_notice_serial(&mut self, now: u64) -> Result<u64, Refusal> = wallet(node);
    fn known_stop(&mut self, payee: &Address) -> Option<Stop> = wallet(node);
    fn pay_named(&mut self, orders: &[NamedOrder]) -> Result<Issued, Refusal> = wallet(node, cx);
    fn pay_confirmed(&mut self, orders: &[NamedOrder], confirmed: BTreeSet<Address>)
        -> Result<Issued, Refusal> = wallet(node, cx);
    fn pay_for_others(&mut self, sends: Vec<Body>) -> Result<Issued, Refusal> = wallet(node, cx);
    fn set_twins(&mut self, duplicates: BTreeMap<Address, Vec<Address>>) = wallet();
    fn enrol(&mut self, key: PublicKey) -> Option<Enrolment> = wallet(node, cx);

    // wallet/book_records
    fn set_lost_phones(&mut self, in_books: LostPhones) = wallet(node, cx);
    fn report_phones_to_close(&mut self) = wallet(node, cx);
    fn set_exclusions(&mut self, in_books: BTreeMap<Address, ExclusionStep>) = wallet(cx);
    fn recorded_exclusions(&mut self) -> RecordedExclusions = wallet(node, cx);
    fn book_record_state(&self) -> BookRecordState = wallet(node, cx);
    fn recorded_lost_phones(&mut self) -> Vec<Report> = wallet(node, cx);

    // wallet
    fn declare_new_key(&mut self) -> io::Result<()> = wallet(node, cx);
    fn keep_all(&mut self) -> bool = wallet(node, cx);
    fn keep_final(&mut self) -> bool = wallet(node, cx);

    // wallet/paying
    fn pay(&mut self, order: &Order) -> Result<BlockId, Refusal> = wallet(node, cx);
    fn pay_distinct(&mut self, order: &Order, earlier: Option<BlockId>) -> Result<BlockId, Refusal> = wallet(node, cx);
    fn pay_request(&mut self, order: &Order, earlier: Option<BlockId>, request: Option<RequestName>)
        -> Result<BlockId, Refusal> = wallet(node, cx);
    fn look_up_payee(&mut self, payee: Address) -> Option<bool> = wallet(node, cx);
    fn is_paid_unchecked(&self, order: &Order) -> bool = wallet(node, cx);
    fn claim_anyway(&mut self, send: BlockId) -> Result<BlockId, Refusal> = wallet(node, cx);
    fn repay(&mut self, send: &BlockId) -> Result<BlockId, Refusal> = wallet(node, cx);
    fn refund(&mut self, sale: &BlockId, minute: u32) -> Result<BlockId, Refusal> = wallet(node, cx);
    fn decline_debt(&mut self, send: &BlockId) -> Result<(), Refusal> = wallet(node, cx);
    fn maybe_paid(&mut self, order: &Order) -> Result<Option<BlockId>, Refusal> = wallet(node);
    fn check_distinct(&mut self, order: &Order, earlier: Option<BlockId>) -> Result<(), Refusal> = wallet(node);
    fn already_paid(&self, order: &Order) -> Result<Option<BlockId>, Refusal> = wallet();
    fn owner(&self) -> Option<&Owner> = wallet();
    fn view(&self) -> Option<Box<dyn View + '_>> = wallet(node);
    fn may_sign(&self) -> bool = wallet(node);
    fn is_saved(&self, id: &BlockId) -> Option<bool> = wallet();
    fn has_unlogged_receipts(&self) -> bool = wallet();
    fn unsaved(&self) -> usize = wallet();
    fn payment(&self, id: &BlockId) -> Option<Judgement> = wallet(node, cx);
    fn look_up_payment(&mut self, id: &BlockId) -> Lookup = wallet(node, cx);
    fn review_history(&mut self) -> bool = wallet(node, cx);
    fn page(&self, limit: Limit) -> Page<'_> = wallet(node, cx);
    fn is_owner_closed(&self) -> bool = wallet(node);

    // wallet/requests
    fn open_request(&mut self, name: RequestName) -> Result<bool, Refusal> = wallet(node, cx);
    fn open_sale(&mut self, sale: TillSale) -> Result<bool, Refusal> = wallet(node, cx);
    fn incomes_for(&self, request: RequestName) -> Vec<Income> = wallet(node);
    fn answer_request(&mut self, request: RequestName, send: &BlockId) -> Result<bool, Refusal> = wallet(node, cx);
    fn answered(&self, send: &BlockId) -> Option<RequestName> = wallet();
    fn answers_to(&self, request: RequestName) -> Vec<BlockId> = wallet();
    fn note(&self, send: &BlockId) -> Option<&Note> = wallet();
    fn send_note(&mut self, note: Note) = wallet(node, cx);

    // wallet/requests/serving
    fn sale(&self, request: RequestName) -> Option<&TillSale> = wallet();
    fn serve(&mut self, sends: &[BlockId], request: Option<RequestName>, screen: Hash, is_risky: bool)
        -> Result<Option<Served>, Refusal> = wallet(node, cx);
    fn unfinished_sale(&self, send: &BlockId) -> Option<&TillSale> = wallet();

    // wallet/sales
    fn note_asked(&mut self, sale: Sale, amount: Amount) -> Result<(), Refusal> = wallet(node);
    fn note_asked_any(&mut self, sale: Sale) -> Result<(), Refusal> = wallet(node);
    fn sale_paid(&self, sale: &Sale) -> SalePaid = wallet(node);
    fn check_sale(&mut self, order: &Order, earlier: Option<BlockId>, sale: &Sale)
        -> Result<(), Refusal> = wallet(node);

    // wallet/unpaid_sales
    fn contest(&self, loser: &BlockId) -> Option<Contest> = wallet(node, cx);

    // wallet/waits
    fn readiness(&self) -> Option<Readiness> = wallet(node);
    fn has_met_peer(&self) -> bool = wallet();
    fn can_overrule(&self) -> bool = wallet(node, cx);
    fn can_give_up_warnings(&self) -> bool = wallet(node);
    fn has_lost_warnings(&self) -> bool = wallet(node);
    fn overrule_wait(&mut self) -> io::Result<bool> = wallet(node, cx);

    // node/closing_orders
    fn order_closing(&mut self, account: Address, heir: Address, terms: ClosingTerms)
        -> Result<(), ClosingRefusal> = node(cx);
    fn closing(&self, account: &Address) -> Option<(Address, ClosingState)> = node();
    fn ordered_closings(&self) -> BTreeMap<Address, (Address, ClosingState)> = node();
    fn unconfirmed_closings(&self) -> impl Iterator<Item = (Address, Address)> = node();
    fn closing_terms(&self, account: &Address) -> Option<ClosingTerms> = node();
    fn end_of_cashing_out(&self) -> Option<u32> = node();
    fn ledger_calendar(&self) -> Option<u32> = node(cx);
    fn take_closing_orders(&mut self) -> Vec<HeldOrder> = node();
    fn knows_withheld_orders(&self) -> bool = node();

    // node/full/age
    fn age(&self, now: Duration) -> Option<Duration> = node();

    // node/full/compaction
    fn is_compacting(&self) -> bool = node(cx);
    fn pause_compaction(&self) -> Option<CompactionPause> = node();

    // node/full/lag
    fn is_behind(&self) -> bool = node();
    fn is_in_dispute(&self, send: &BlockId) -> bool = node();

    // node/full
    fn lattice(&self) -> &Lattice<Log<D::File>> = node();
    fn lattice_if_full(&self) -> Option<&Lattice<Log<D::File>>> = node();
    fn publish(&mut self, run: &Run) = node(cx);
    fn is_fed(&self) -> bool = node(cx);
    fn uncounted_checkpoint(&self) -> Option<u64> = node();
    fn false_state_root(&self) -> Option<u64> = node();
    fn is_switching_ledger(&self) -> bool = node();
    fn is_certified(&self) -> bool = node();

    // node/full/sessions
    fn take_jobs(&mut self) -> Vec<Job> = node();
    fn merge_progress(&self) -> Option<Progress> = node(cx);
    fn is_admitting(&self) -> bool = node();

    // node/full/settlement
    fn settlement(&self) -> Option<&SettlementReport> = node();
    fn has_gone_back_in_time(&self) -> bool = node();
    fn questions_about_heads(&self) -> u64 = node();
    fn ask_whether_level(&mut self) -> Option<u64> = node();
    fn is_level_since(&self, question: u64) -> bool = node();
    fn take_kept_rosters(&mut self) -> Vec<crate::EncodedRoster> = node();
    fn set_settlement(&mut self, report: impl Into<SettlementReport>) = node(cx);

    // node/full/stand_in
    fn owners_wallet(&self) -> Option<&LightWallet> = node();
    fn has_stand_in(&self) -> bool = node();
    fn payment_behind_stand_in(&self, send: &BlockId) -> Option<Judgement> = node(cx);
    fn runs_stand_in(&self) -> bool = node();
    fn stand_in_wallet(&self) -> Option<&LightWallet> = node();
    fn store_changes(&self) -> u32 = node();

    // node/gateways/signatures
    fn take_wanted_signature(&mut self) -> Option<(BlockId, u64)> = node();

    // node/light
    fn light_wallet(&self) -> Option<&LightWallet> = node();

    // node/lookups
    fn keep_for_payee(&self, id: BlockId) -> Option<Keep> = node(cx);
    fn checkpoint_if_full(&self) -> Option<u64> = node();
    fn balance_checkpoint(&self) -> u64 = node();
    fn is_balance_stale(&self) -> bool = node(cx);
    fn is_look_up_stalled(&self, payee: &Address) -> bool = node(cx);
    fn is_payee_checked(&self, payee: &Address) -> bool = node(cx);
    fn debt_of(&self, id: &BlockId) -> (Owing, Option<BlockId>) = node();
    fn refuses_blocks_of(&self, address: &Address) -> bool = node(cx);
    fn has_lost_verdict(&self, send: &BlockId) -> bool = node();
    fn own_height(&self) -> u32 = node();

    // node
    fn network(&self) -> &Network = node();
    fn state_root(&self) -> Option<StateRoot> = node();
    fn dropped_bytes(&self) -> usize = node();
    fn is_caught_up(&self) -> bool = node();
    fn certify(&mut self, certificate: NodeCertificate) = node();
    fn equivocation(&self) -> Option<u64> = node();

    // node/standings
    fn standings(&self) -> &Standings = node();
    fn named_winners(&self) -> &NamedWinners = node();
    fn flagged_accounts(&self) -> BTreeSet<Address> = node();
    fn is_known_to_have_forked(&self, account: &Address) -> bool = node();
    fn flag(&self, account: &Address) -> Option<Flag> = node();
    fn is_closed(&self, account: &Address) -> bool = node();

    // node/uplink
    fn halt(&self) -> Option<Halt> = node(cx);
    fn is_feed_congested(&self) -> bool = node();
    fn uplinks(&self) -> impl Iterator<Item = Uplink> = node(cx);

    // node/vouchers
    fn keep_voucher(&mut self, voucher: Enrolment) = node(cx);
    fn look_up_voucher(&mut self, account: &Address) -> Option<Enrolment> = node(cx);
    fn note_voucher(&mut self, payee: Address, registrar: Option<&Certificate>, voucher: &Signature) = node();

    // node/notice
    fn notice(&self) -> Option<&SignedNotice> = node();
    fn neighbours_with_notice(&self) -> usize = node();
    fn is_over(&self, day: LastDay) -> bool = node();
    fn take_notice(&mut self, notice: SignedNotice) -> bool = node(cx);
    fn sign_notice(&mut self, serial: u64, terms: Terms, text: String) -> Result<(), Refusal> = node(cx);

    // node/write_offs
    fn awaits_write_off(&self) -> bool = node();
    fn awaits_decision(&self, send: &BlockId) -> bool = node();
    fn amend_write_off(&mut self, amended: WriteOff) = node(cx);
    fn known_write_off(&self) -> Option<&WriteOff> = node();
    fn signed_write_off(&self) -> Option<(WriteOff, Signature)> = node();
}
