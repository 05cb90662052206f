//! Counts what happened, so that a fault that is never drawn or a path that is never taken does not go unnoticed.

use std::fmt;

macro_rules! kinds {
    ($($kind:ident: $words:literal,)+) => {
        /// A kind of event that the seeds must reach.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Event {
            $(#[doc = $words] $kind,)+
        }

        const ALL: &[(Event, &str)] = &[$((Event::$kind, $words),)+];
    };
}

kinds! {
    Message: "messages sent",
    RolledUp: "roll-ups that a node stored",
    NewKeyAfterRollUp: "new ledger keys while a node had a gap, or soon after",
    ShownOwnWinner: "owners on an old disk who were given the name of their own winner",
    Dropped: "messages lost",
    Retransmitted: "losses that held up a reliable lane",
    Duplicated: "messages repeated",
    Overtaken: "messages overtaken",
    Partition: "full partitions",
    OneWay: "one-way partitions",
    Flap: "link flaps",
    Congestion: "spells in which only urgent messages got through",
    IntoRange: "pairs of wallets that came into range",
    OutOfRange: "pairs of wallets that went out of range",
    Walk: "walks from one set of neighbours to another",
    LeftAfterAnswer: "wallets on old disks that left a neighbour as soon as it had answered",
    StampedHead: "head queries that a node with no uplink answered in the ledger's name",
    LongLine: "runs that ended with a wallet fifteen or more links from the ledger",
    FullNodesApart: "runs that ended with full nodes joined only through light wallets",
    RootWithheld: "state roots withheld",
    ReceiptWithheld: "light wallets' receipts withheld from full nodes",
    RootReplayed: "state roots replayed",
    NewLedgerKey: "new ledger keys",
    Equivocation: "those of them that followed an equivocation, and voided checkpoints",
    Switching: "flushes of a full node that had yet to count all the repeats",
    StolenLedgerKey: "forgeries under a replaced ledger key",
    FollowedLedgerKey: "running devices that learned of one",
    Pause: "pauses",
    Leap: "clocks that leapt by days",
    CalendarBack: "calendars set back",
    Kill: "kills",
    PowerLoss: "power losses",
    DroppedWrite: "files that lost unsynced writes",
    TornWrite: "files with torn or holed writes",
    CrashInFlush: "crashes between two disk operations",
    CrashInRecovery: "crashes during recovery",
    CrashInListening: "crashes while an owner listened for answers",
    Recovery: "recoveries",
    CutLog: "recoveries that cut the log",
    RepairedFile: "recoveries that repaired a file from its parity",
    StartFromArchive: "starts with archived blocks off the heap",
    FlippedBit: "flipped bits",
    FullDisk: "flushes on a full disk",
    Wipe: "wiped disks",
    OldDisk: "old disks",
    ReturnedElsewhere: "wallets that came back among strangers, on an empty or old disk",
    CrashBeforeCommit: "ledger crashes between prepare and commit",
    CrashBeforeRelease: "ledger crashes between commit and release",
    LateCommit: "commits that landed after their ledger died",
    DatabaseFailed: "failures of the database",
    OldDatabase: "old or empty copies of the database",
    Restored: "snapshots put back unannounced, with only the gateways knowing better",
    RemindedOfGateway: "snapshots that did not list the gateway that knew better, though another gateway did",
    NamedGateway: "snapshots after which the operator named a gateway, as none that they listed had heard of it",
    SparedLastCopy: "faults left out, as no disk that the ledger can ask would have kept the last checkpoint",
    RefusedLog: "old block logs that a ledger refused, as they had a checkpoint from before a restore",
    Adopting: "ledgers shown a checkpoint that the database had lost",
    Overruled: "ledgers told not to wait for a hostile gateway",
    Raced: "commits overtaken by the other ledger",
    CheatFork: "forks by cheats",
    DeepFork: "forks five or more blocks deep",
    WideFork: "forks three or more ways",
    ForkAfterAnchor: "forks of an anchored block",
    OneCent: "one cent double spent to an accomplice who spends it",
    Mule: "runs of rivals spent through an accomplice",
    Knot: "rivals that claim money from the branch that they fork",
    Crowd: "runs of payees with an honest account's prefix",
    GroundCollision: "pairs of rivals ground to collide in 32 bits",
    LuckyCollision: "announcements whose salted name was made to collide with a rival's",
    MadeUpPast: "branches shown that follow a block that was never signed",
    LongBranch: "branches too long for one message",
    Forged: "forged blocks and checkpoints offered",
    Mangled: "messages corrupted or cut short",
    HungUp: "hang-ups on a hostile peer",
    Job: "jobs run",
    Inline: "bundles sent in one message",
    Pushed: "checkpoints pushed as bundles",
    Offer: "large bundles offered",
    Piece: "pieces sent",
    BadBundle: "bundles corrupted or cut short",
    BadPiece: "pieces corrupted or cut short",
    Abort: "sessions aborted",
    Continued: "answers that did not fit one bundle",
    ForksFirst: "forks sent ahead of a bundle",
    Aggregated: "blocks taken under an aggregate",
    RepairRequest: "repair requests for an aggregate that failed",
    Repair: "aggregates repaired",
    Payment: "payments signed",
    Saved: "payments saved",
    CircuitReceipt: "receipts given on circuits",
    SpentOnward: "orders by the poor for more than they started with",
    Retry: "retries answered with the same block",
    KeyReused: "keys refused for another payment",
    NotReady: "payments refused before catching up",
    Checking: "payments put off while a new link or route answered",
    RefusedFull: "payments refused for a full disk",
    MaybePaid: "retries refused after a lost disk, as perhaps paid already",
    RefusedWaiting: "payments refused behind a waiting send",
    Remembered: "wallets that got their chain back and signed on",
    SourceDestroyed: "honest receives whose source no disk holds, in wallets that went on paying",
    SourceWithheld: "receives whose source was withheld to the end",
    SourceInvented: "receives whose source was invented, and never died",
    Resumed: "bundles that a crash cut short, and the next start finished",
    Flip: "verdicts that flipped",
    WaitsAgain: "blocks that were decided, and then waited",
    RecoveryChanged: "rejected blocks whose recovered amount changed",
    Recovered: "receives that brought recovered money",
    LossBounded: "states with losses, which promise 7 bounds",
    WrittenOff: "losers for want of whose money the ledger rejected a send",
    AnchoredProvisional: "receives anchored before they were final",
    LateCredit: "postings with a late credit",
    ForcedCheat: "sends of proven cheats forced",
    ForcedAccomplice: "sends of accomplices forced by the deadline",
    ForcedHonest: "honest sends forced by a deadline that the operator had set",
    ForcedByAgency: "sends forced on the agency's word, as no honest disk had their money",
    ForcedUpstream: "sends forced early, for an overdue send downstream",
    Forfeit: "postings that forfeit the late money of somebody who has not cheated",
    CheatForfeit: "postings that forfeit a cheat's late money",
    Waiting: "blocks seen waiting",
    Unfunded: "blocks final as unfunded",
    BadSource: "blocks final as bad-source",
    Lost: "blocks final as lost",
    AgainstHash: "forks anchored against the hash",
    Checkpoint: "checkpoints released",
    Unsigned: "checkpoints taken under a later one's signature",
    Posting: "postings",
    Recomputed: "comparisons with the plain rule",
    Replayed: "replays of old evidence to a wallet",
    LightPayment: "payments signed by light wallets",
    LightClaim: "receives signed by light wallets",
    LightReceipt: "receipts given by light wallets",
    LightCutOff: "payments signed by light wallets with no path to a full node",
    LightFar: "payments signed three or more links from a full node",
    LightFinal: "payments that became final in a light wallet's history",
    LightRejected: "those of them that were rejected",
    LightCompacted: "compactions in which a light wallet let blocks go",
    NewKey: "first blocks signed by light wallets with new keys",
    StandIn: "flushes of full nodes whose owners were served by a stand-in",
    LightRestored: "blocks signed by light wallets that a certified node has restored",
    Confirmed: "provisional payments that passed a certified node's check",
    CheckFailed: "provisional payments that failed it",
    Relayed: "queries passed on",
    HandedOver: "branches that a light wallet was made to hand to a full node",
    ProofChecked: "proofs of funds that a light wallet was made to show",
    NoRoomForProof: "payments left waiting by a light wallet with no room for their proofs",
    OfferOwed: "flushes of a witness with no route, and with a block that it had yet to offer",
    ProofTooLarge: "proofs of funds that were asked for, and were over the cap",
    Gap: "flushes of a light wallet that had yet to read a gap in its owner's chain",
    HistoryForgotten: "settled payments that a light wallet forgot",
    LookedUp: "payments that a light wallet's history lacked, and that it found for a client",
    BudgetSpent: "neighbours supplied with all that their budget allows",
    FalseRoute: "false routes announced",
    Flooded: "flooded queries passed on",
    FloodAnswered: "answers to those passed on",
    Swallowed: "queries and reports dropped by a liar",
    Altered: "queries and reports altered by a liar",
    AlteredCell: "cells of circuits altered by a relay",
    Stale: "queries and reports replayed by a liar",
    FalseReport: "reports made up by an uncertified node",
    Unproved: "payments shown on a certified node's word, with no proof",
    FalseConfirmation: "payments that a lying certified node called applied, and that were not",
    Accepted: "provisional payments that a page advised accepting",
    DatedByDay: "payments dated by the day",
    Batched: "payments that were in a batch at a flush",
    NotAccepted: "applied payments that it did not",
    Doubted: "payments that their payee held a doubt against",
    DisputedForBacklog: "flushes at which a new block was rightly in dispute, since a peer's backlog had more of its account",
    KilledByName: "flushes of a full node that held a rival of a named winner, and not its checkpoint",
    VoidName: "flushes of a full node that still went by a replaced ledger key's named winner",
    NamedEquivocation: "equivocations that only a batch of named winners showed",
    OwnerCleared: "honest owners who forked, and ended in good standing",
    DebtorFlagged: "accounts that ended flagged for an unpaid purchase",
    Outlived: "saved payments settled after the payer's disk lost them",
    GuardNamedBlock: "starts at which only the guard knew of a block that the disk lacked",
    ForkOnOldDisk: "allowed: forks on an old or damaged disk, while all who held the forgotten block were out of reach",
    ForkOnEmptyDisk: "allowed: forks on a wiped disk, of a block that the ledger lacked and whose holders were out of reach",
    ForkJustInReach: "allowed: forks in the seconds after a holder of the forgotten block came into reach",
    ForkOfLostBlock: "allowed: forks of a block that no other honest disk held",
    ForkFromCrashedFlush: "allowed: forks by a block that a crash kept from leaving, and that a disk brought back",
    Repaid: "repayments of a lost send",
    RetriedOrderLost: "lost sends that a retry had paid",
    Discharged: "discharges of a lost send",
    SecondPurchaseLost: "lost sends that only looked retried",
    OwnerAskedAboutRetry: "allowed: owners who were asked about a retry, since no tag had come back",
    ToppedUp: "repayments of a short send",
    Closed: "accounts closed",
    BeatenByClose: "closes that beat a block of the account's key",
    ClaimedForHeir: "payments that the ledger claimed for a closed account",
    Compensated: "repayments by the agency for a closed account",
    RepaidByHeir: "repayments of an inherited debt",
    InheritedTwice: "inheritances that were passed on, since the heir was closed too",
    SavedLost: "allowed: saved payments that lost to such a fork",
    KeyOnTwoBranches: "allowed: idempotency keys that signed on both branches of such a fork",
    SharedBlock: "allowed: orders that signed a forgotten block again, byte for byte, in place of such a fork",
    BareKeyOverruled: "allowed: wallets overruled while they were set up from bare keys",
    Stranded: "allowed: stranded wallets overruled, as no honest disk held a block that they provably signed",
    UnsignedHeadAccepted: "allowed: forgotten blocks accepted by their owners, as every ledger and all in range lacked the signature",
    SlowToSettle: "allowed: runs that took from 60 to 300 s to settle",
    DamagedLinkEnded: "allowed: links ended with the faults, as they had lost, repeated or reordered a message",
    ProofRotted: "allowed: starts with archived blocks whose checkpoints a flipped bit had taken",
    BeforePostponedSource: "allowed: receives anchored before a source that waited for a fork to be anchored",
    ForcedOnRivalsTime: "allowed: sends forced by the time that a send on a branch that they had beaten had waited",
    ForcedTogether: "allowed: checkpoints that forced several waiting sends of cheats whose grace had ended",
    ForcedThoughPostponed: "allowed: sends of such cheats forced, though they rested on a fork that was not anchored",
    SavedOnLostWitness: "allowed: answers of saved after the witness had lost its disk",
    SavedOnLyingWitness: "allowed: answers of saved on a hostile witness's receipt alone",
    GoneWithTwoDisks: "allowed: saved payments gone with the disks of both payer and witness",
    DamagedStandIn: "allowed: flushes at which a stand-in with a damaged log lacked a block that its lattice and wallet log had",
    DoubtEndedByStore: "allowed: doubts that ended as the owner went over to a store that had their evidence",
    DisputeEndedWithMerge: "allowed: disputes that ended as a merge did, in a flush that brought nothing else",
    DoubtMetBlocksAtStop: "allowed: doubts that were no longer followed, as a flush that crashed had taken in blocks",
    OrderRenewed: "allowed: lapsed orders to close that the officer gave again, so that a payee could be paid",
    MintedForTopUp: "allowed: mints for a repayment of the agency's own, as the rest of its money was owed to stalls",
    DelayedByOwnNode: "allowed: flushes at which a stand-in's check was delayed for its own node's backlog, on no certified node's word",
    CarriedUnderVoidLeaf: "allowed: crashes that left the record of a new ledger key, which dropped blocks that were only carried",
    ConfirmedAndDestroyed: "allowed: claims whose source's chain faults had taken from a certified node and every disk; if confirmed, it stays in the balance",
    GoneWithLyingWitness: "allowed: saved payments gone with the payer's disk, whose witness was hostile",
}

/// These take a few thousand seeds. `FalseConfirmation` has seeds of its own. All but the first three count the use of an exception in the checks, and not a fault or an attack.
const RARE: [Event; 36] = [
    Event::FalseConfirmation,
    Event::RepaidByHeir,
    Event::ForcedTogether,
    Event::ForcedThoughPostponed,
    Event::ForcedOnRivalsTime,
    Event::BeforePostponedSource,
    Event::SlowToSettle,
    Event::ProofRotted,
    Event::RefusedLog,
    Event::Overruled,
    Event::Stranded,
    Event::UnsignedHeadAccepted,
    Event::ForkOnOldDisk,
    Event::ForkOnEmptyDisk,
    Event::ForkJustInReach,
    Event::ForkFromCrashedFlush,
    Event::SavedLost,
    Event::SharedBlock,
    Event::GoneWithLyingWitness,
    Event::DamagedStandIn,
    Event::DoubtEndedByStore,
    Event::DisputeEndedWithMerge,
    Event::DoubtMetBlocksAtStop,
    Event::OrderRenewed,
    Event::MintedForTopUp,
    Event::DelayedByOwnNode,
    Event::CarriedUnderVoidLeaf,
    Event::ConfirmedAndDestroyed,
    // Only the seeds of `tests/agency.rs` have this.
    Event::Compensated,
    // Only the seeds of `tests/guards.rs` have this.
    Event::GuardNamedBlock,
    // Only the seeds of `tests/days.rs` have these.
    Event::DatedByDay,
    Event::Batched,
    // Only the seeds of `tests/roll_ups.rs` have these.
    Event::RolledUp,
    Event::NewKeyAfterRollUp,
    // Only those of `scenes.rs` have these.
    Event::ShownOwnWinner,
    Event::LeftAfterAnswer,
];

/// How often each kind of event happened.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Coverage([u64; ALL.len()]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; ALL.len()])
    }
}

impl Coverage {
    /// The kinds that never happened, though about a thousand seeds should reach them.
    pub fn missing(&self) -> Vec<Event> {
        ALL.iter().map(|(kind, _)| *kind).filter(|kind| self.count(*kind) == 0 && !RARE.contains(kind)).collect()
    }

    /// How often one kind happened.
    pub fn count(&self, kind: Event) -> u64 {
        self.0[kind as usize]
    }

    pub(crate) fn note(&mut self, kind: Event) {
        self.note_if(true, kind);
    }

    pub(crate) fn note_if(&mut self, happened: bool, kind: Event) {
        self.0[kind as usize] += u64::from(happened);
    }

    /// Adds the counts of other seeds.
    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count += more);
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        ALL.iter().zip(self.0).try_for_each(|((_, words), count)| writeln!(f, "{count:>12} {words}"))
    }
}
