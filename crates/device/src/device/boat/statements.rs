//! What the ledger and the agency have signed, besides checkpoints. Each is checked as if a neighbour had brought it.
//!
//! Whatever else a full node must hold for the same verdicts and advice gets a variant here. Closings need none, since a `close`
//! is a block and a standing has its order.

use kestrel_lattice::Signature;
use kestrel_lattice::debts::WriteOff;
use kestrel_proof::StateRoot;
use kestrel_store::Disk;
use kestrel_sync::Peer;
use serde::{Deserialize, Serialize};

use crate::message::standing::MOST_A_MESSAGE;
use crate::notice::SignedNotice;
use crate::{Device, StandingMessage, WinnerMessage, WriteOffMessage};

/// No link has this number.
const NOBODY: Peer = Peer(Peer::FIRST_CIRCUIT.0 - 1);

#[derive(Serialize, Deserialize)]
pub(super) enum Statement {
    Root(StateRoot),
    Standings(StandingMessage),
    WriteOff(WriteOff, Signature),
    Winners(WinnerMessage),
    Notice(SignedNotice),
}

impl<D: Disk> Device<D> {
    pub(super) fn statements(&self) -> Vec<Statement> {
        // The newest root's checkpoint may not count yet.
        let roots = self.node.full().into_iter().flat_map(|full| [full.proving_root(), self.state_root()]).flatten();
        let mut statements = Vec::from_iter(roots.map(Statement::Root));
        for batch in self.named_winners().batches().values() {
            statements.push(Statement::Winners(WinnerMessage::of(self.network(), batch.clone())));
        }
        for standings in Vec::from_iter(self.standings().iter().cloned()).chunks(MOST_A_MESSAGE) {
            statements.push(Statement::Standings(StandingMessage::of(self.network(), standings.to_vec())));
        }
        statements.extend(self.signed_write_off().map(|(list, signature)| Statement::WriteOff(list, signature)));
        statements.extend(self.notice().cloned().map(Statement::Notice));
        statements
    }

    /// One that is false, or that a replaced ledger key has signed, is passed over.
    pub(super) fn take_statement(&mut self, statement: Statement) {
        match statement {
            // A later root would leave the node waiting for checkpoints that no link brings.
            Statement::Root(root) if root.number > self.lattice().last_checkpoint().0 => {}
            Statement::Root(root) => self.node.full_mut().into_iter().for_each(|full| full.take_root(NOBODY, root)),
            Statement::Standings(message) => _ = self.node.standings.hear(&mut self.node.role, NOBODY, message),
            Statement::Winners(message) => _ = self.node.standings.hear_winners(&self.node.role, NOBODY, message),
            Statement::Notice(notice) => _ = self.take_notice(notice),
            Statement::WriteOff(list, signature) => {
                let message = WriteOffMessage::Supply(list, signature);
                self.node.write_offs.receive(&mut self.cx, &mut self.node.role, NOBODY, message);
            }
        }
    }
}
