//! The ledger gets back from its gateways a signature that it lacks, when its owner asks for that.
//!
//! A settled block travels without its signature. So a ledger that has had a checkpoint back from a gateway cannot show an
//! owner on a new phone that her last block is hers. The gateway that first brought that block can, wherever she is now.
//! So can the database, if the notaries have supplied that entry.

use kestrel_lattice::{BlockId, Proof};
use kestrel_proof::{Builder, Evidence, FullProver};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::{Context, GatewayMessage, Node};

impl<D: Disk> Node<D> {
    pub(crate) fn ask_gateways_for_signatures(&mut self, cx: &mut Context<D>) {
        let now = cx.clock.now();
        let Some((requests, lattice)) = self.full_mut().and_then(|full| full.signature_requests()) else { return };
        let mut wanted = Vec::new();
        for asker in std::mem::take(&mut requests.askers) {
            let Some(head) = lattice.account(&asker).and_then(|account| lattice.last_provable_winner(account)) else {
                continue;
            };
            if !lattice.has_proof(head) && requests.each.take(now, asker) && requests.all.take(now, ()) {
                wanted.push(lattice.id(head));
                requests.ask_database(lattice.id(head));
            }
        }
        let mut due = Vec::new();
        for (&peer, neighbour) in cx.neighbours.iter_mut().filter(|(peer, it)| !peer.is_circuit() && !it.is_light) {
            neighbour.gateway.signatures_asked += wanted.len();
            due.extend(wanted.iter().map(|id| (peer, GatewayMessage::WantSignature(*id))));
        }
        cx.send_all(due);
    }

    /// On a ledger, a block whose signature its owner wants and the log lacks, and the checkpoint that anchored it.
    pub fn take_wanted_signature(&mut self) -> Option<(BlockId, u64)> {
        let (requests, lattice) = self.full_mut()?.signature_requests()?;
        let id = requests.for_database.pop_front()?;
        Some((id, lattice.last_anchor(lattice.account(&id.account)?)?.first()?.number))
    }

    pub(crate) fn send_signature(&self, cx: &mut Context<D>, peer: Peer, id: BlockId) {
        let Some(lattice) = self.lattice_if_full() else { return };
        let prover = FullProver::new(lattice, None);
        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
        builder.add_signature(&id, usize::MAX);
        let evidence = builder.finish_message().for_full_node();
        if !evidence.runs.is_empty() {
            cx.send(peer, GatewayMessage::Signature(evidence));
        }
    }

    /// The signature in a gateway's answer, if it was asked for, is lacking and holds.
    pub(crate) fn check_signature(
        &self,
        cx: &mut Context<D>,
        peer: Peer,
        evidence: &Evidence,
    ) -> Option<(BlockId, Proof)> {
        let asked = &mut cx.neighbour(peer).gateway.signatures_asked;
        let left = asked.checked_sub(1)?;
        *asked = left;
        let lattice = self.lattice();
        let run = evidence.runs.iter().find(|run| run.proof.is_some())?;
        let id = run.last_id(lattice.network()).ok()?;
        let at = lattice.find(&id).filter(|at| !lattice.has_proof(*at))?;
        let key = lattice.key(lattice.fields(at).account)?;
        if evidence.has_signature(lattice.network(), &key, &id) != Ok(true) {
            return None;
        }
        Some((id, run.proof.clone()?))
    }
}
