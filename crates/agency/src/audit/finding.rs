//! All that an audit can find.

use kestrel_lattice::{Address, BlockId, Inadmissible};

/// What is wrong with an export.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Finding {
    /// It is not a whole file of evidence.
    #[error("the evidence is garbled or cut short")]
    Garbled,
    /// A checkpoint has a false signature, or has none and leads up to none.
    #[error("checkpoint {0} was not signed by this network's ledger")]
    Forged(u64),
    /// A batch of named winners has a false signature, or that of a key which has been replaced.
    #[error("the winners named at checkpoint {0} were not signed by this network's ledger")]
    ForgedWinners(u64),
    /// A key that has been replaced may have been stolen, so its signature alone shows nothing.
    #[error(
        "the key that signed checkpoint {0} has been replaced, and that checkpoint does not lead to the handover: \
         it is forged, or the exporting node has yet to catch up with the new key"
    )]
    ReplacedKey(u64),
    /// The ledger has contradicted itself.
    #[error("the ledger has signed two checkpoints numbered {0}, or named winners that contradict it")]
    Equivocation(u64),
    /// A block breaks the rules of admission.
    #[error("block {0} may not exist: {1}")]
    Inadmissible(BlockId, Inadmissible),
    /// A block is not authentic.
    #[error("neither its owner's signature nor a checkpoint proves block {0}")]
    Unproved(BlockId),
    /// `postings.csv` is not what the rule gives.
    #[error("the postings, line {line}: {why}")]
    Posting {
        /// From 1.
        line: usize,
        /// What should be there.
        why: String,
    },
    /// `payments.csv` lacks this line, or has another in its place.
    #[error("the payments: the blocks give `{0}`")]
    Payment(String),
    /// `labels.json` cannot be read.
    #[error("labels.json is garbled")]
    Labels,
    /// `losses.csv` is not what the rule gives.
    #[error("the losses, line {line}: the blocks give `{due}`")]
    Loss {
        /// From 1.
        line: usize,
        /// What should be there.
        due: String,
    },
    /// A line of the file of forfeits is not what the blocks give.
    #[error("line {line} of the forfeits should be `{due}`")]
    Forfeit {
        /// Counted from 1.
        line: usize,
        /// What should be there.
        due: String,
    },
    /// A line of the file of missing sends is not what the blocks give.
    #[error("line {line} of the missing sends should be `{due}`")]
    MissingSend {
        /// Counted from 1.
        line: usize,
        /// What should be there.
        due: String,
    },
    /// A row of `decisions.csv`, counted from 1, has been changed or made up.
    #[error("decision {0} was not signed by this network's agency as it stands")]
    Decision(usize),
    /// The ledger has closed an account against its order, or has not given its money to the heir.
    #[error("the ledger had no right to add block {0}: {1}")]
    Closing(BlockId, &'static str),
    /// The agency's batch that starts at this block would pay out cash that nobody is owed.
    #[error("cash-out batch {0} retires money that no stall has handed in, or retires it twice")]
    Retirement(u32),
    /// A write-off would hide debts.
    #[error("the agency did not sign the evidence's write-off")]
    WriteOff,
    /// An export has one decision at most for each loss.
    #[error("decision {0} is about the same loss as an earlier one")]
    Repeated(usize),
    /// A row of `decisions.csv`, counted from 1, goes beyond what the blocks show.
    #[error("decision {0} pays more than its victim lost, or names an account that did not spend twice")]
    Overpaid(usize),
    /// So does this line of an earlier version's `losses.csv`.
    #[error("the losses, line {0}: the blocks show no such loss")]
    UnfoundedLoss(usize),
    /// An earlier version's `losses.csv` leaves out, or understates, the loss of this account.
    #[error("the losses leave out {1} cents that {0} has lost for good")]
    OmittedLoss(Address, u64),
    /// Or this line of its `forfeits.csv`, or the file ends there and leaves a forfeit out.
    #[error("the forfeits, line {0}: the blocks show another forfeit")]
    UnfoundedForfeit(usize),
    /// A range opens with a state that no audit has vouched for.
    #[error(
        "this range does not start where an audited one ends: name the earlier ranges before it, in order, or give \
         --after with the hash that the audit of the one before it printed"
    )]
    Opening,
    /// A range's file of state is wrong.
    #[error("{0} is damaged, or is not the state that the blocks give")]
    State(&'static str),
    /// A range leaves a checkpoint out, or has one of another history.
    #[error("checkpoint {0} does not follow the one before it")]
    NotContinued(u64),
    /// A range has a block before one that it depends on.
    #[error("block {0} is out of order")]
    OutOfOrder(BlockId),
    /// A range lacks a block that its checkpoint names.
    #[error("the evidence leaves out block {0}")]
    LeftOut(BlockId),
}

/// Why an export has not been written, or has not passed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// It is wrong.
    #[error(transparent)]
    Finding(#[from] Finding),
    /// A file could not be read or written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}
