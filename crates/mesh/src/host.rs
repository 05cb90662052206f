//! What the transport needs of the device that runs it.
//!
//! **Invariant.** The transport holds no key and reads no body. Every signature is made or checked here, and [`Costs`] counts
//! each check.

use crate::{Answer, Ask, Digest, Heartbeat, LinkId, Question, Renewal};

/// Signs and checks.
pub trait Host {
    /// The owner's enrolment, and her signature of this [`Ask::subject`].
    fn seal(&mut self, subject: &Digest) -> Vec<u8>;

    /// Whether the asker is enrolled and not closed, and has signed [`Ask::subject`].
    fn is_authentic(&mut self, ask: &Ask) -> bool;

    /// Whether a node of at least the tier that the question needs has signed this answer to it.
    fn is_good(&mut self, question: &Question, answer: &Answer) -> bool;

    /// What to pass back for a good answer that has come by this link. A full node may know better, or may have to keep it back.
    fn amend(&mut self, _link: LinkId, _question: &Question, answer: Answer) -> Option<Answer> {
        Some(answer)
    }

    /// Whether the node that it names has signed it.
    fn is_good_renewal(&mut self, renewal: &Renewal) -> bool;

    /// Whether the ledger has signed it.
    fn is_good_heartbeat(&mut self, heartbeat: &Heartbeat) -> bool;

    /// The body of a new heartbeat. It is called only in [`crate::Role::Ledger`].
    fn sign_heartbeat(&mut self, minute: u64, serial: u32) -> Vec<u8>;
}

/// What the transport has cost this device since it started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Costs {
    /// Calls of [`crate::Mesh::poll`], each of which is a wake-up.
    pub polls: u64,
    /// Frames sent, each of which wakes a neighbour.
    pub frames_sent: u64,
    /// Frames received.
    pub frames_received: u64,
    /// Asks whose seal the host has checked.
    pub asks_checked: u64,
    /// Answers, renewals and heartbeats whose signature the host has checked.
    pub answers_checked: u64,
}
