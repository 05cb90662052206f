//! Blocks and the rule, kept up incrementally.
//!
//! Every verdict is a pure function of the set of blocks and checkpoints held. [`Lattice`] keeps that function up to
//! date as the set grows, and [`plain`] recomputes it from nothing, as a check. Nothing here touches a socket, a
//! file, a clock or a thread.
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod aggregate;
mod block;
pub mod bounded;
mod certified;
mod chain;
mod checkpoint;
mod closing;
mod closing_instruction;
mod day;
pub mod debts;
pub mod fixture;
mod handover;
mod id;
mod keys;
mod named_winners;
mod network;
pub mod plain;
mod posting;
mod ref_ranges;
mod registrar;
mod roll_up;
mod rule;
mod run;
mod store;
pub mod town;

pub use aggregate::{Aggregate, BlsSignature, Proof, Signed, StoredProof};
pub use block::{Block, Body, Discharge, Enrolment, Purpose};
pub use certified::NodeCertificate;
pub use chain::{Chain, ChainLink};
pub use checkpoint::Checkpoint;
pub use closing::{ClosingOrder, line_of_heirs};
pub use closing_instruction::{ClosingInstruction, ClosingTerms};
pub use day::Day;
pub use handover::{Handover, Successor};
pub use id::{Address, Amount, BadText, BlockId, Hash};
pub use keys::{Batch, Domain, PublicKey, SecretKey, Signature};
pub use named_winners::{NamedWinners, StoredWinners, WinnerBatch};
pub use network::{Inadmissible, Network};
pub use posting::{LateCredit, Posting};
pub use ref_ranges::RefRanges;
pub use registrar::{Certificate, KioskTerms};
pub use roll_up::{RollUp, RollUpHeads};
pub use rule::{
    BlockStatus, Comparison, CountedDisputes, Dispute, Disputes, EstateProposal, Estates, FAR_SEQ, FORWARDING_MINUTE,
    Forcing, HeadKey, Lattice, NamedHead, NamedHeads, Outcome, PostingHistory, Proposal, RECENTLY_ANCHORED,
    ResolvedCheckpoint, RollUpSigner, STEP_BLOCKS, Unclosable, Verdict, Winners, second_receive_among,
};
pub use run::{BadRun, Keyring, Run, VerifiedRun};
pub use store::{Acct, BlockStore, Fields, LocalBody, MemoryStore, Record, Ref};
