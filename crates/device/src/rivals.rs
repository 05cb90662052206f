//! A block that a gateway knows to have lost must not reach the ledger ahead of its rival.
//!
//! The ledger anchors whatever wins among the blocks that it holds. A relayed query or a gossip answer can overtake the
//! gateway's backlog, and a loser in it would then become final, though the whole valley had agreed on the other block.
//! So the gateway sends the rival first, in the urgent lane. See `journal/agreed-losers.md`.

use std::collections::BTreeSet;

use kestrel_lattice::{BlockId, BlockStore, Lattice, Ref, Run, Verdict};
use kestrel_proof::{Builder, Evidence, FullProver};
use kestrel_store::Disk;
use kestrel_sync::gossip::{self, Answer};

use crate::{Action, Context, GatewayMessage, Message};

/// A rival is left to the backlog if its unanchored chain is larger than this, so that a cheat cannot fill the urgent lane.
const MOST_BYTES: usize = 32 << 10;
/// So many rivals are remembered for each link. After that some may be sent twice.
const MOST_REMEMBERED: usize = 4096;

/// The rivals that have been sent on one link to the ledger.
#[derive(Default)]
pub(crate) struct SentRivals(BTreeSet<BlockId>);

impl SentRivals {
    /// The chain of a rival, unless it has been sent already or is too large.
    fn chain_to_send(&mut self, lattice: &Lattice<impl BlockStore>, rival: BlockId) -> Option<Evidence> {
        if self.0.len() == MOST_REMEMBERED {
            self.0.clear();
        }
        if !self.0.insert(rival) {
            return None;
        }
        let account = lattice.account(&rival.account)?;
        let mut winners =
            lattice.unanchored(account).iter().skip(rival.seq.checked_sub(lattice.anchored(account))? as usize);
        let signed = lattice.id(*winners.find(|at| lattice.stored_proof(**at).is_some())?);
        let prover = FullProver::new(lattice, None);
        let mut builder = Builder::new(&prover, MOST_BYTES);
        builder.add_tail(&signed, signed.seq + 1 - lattice.anchored(account)).ok()?;
        Some(builder.finish_message().for_full_node())
    }
}

/// Puts the rivals of any losers in the messages for the ledger ahead of those messages.
pub(crate) fn send_first<D: Disk>(lattice: &Lattice<impl BlockStore>, cx: &mut Context<D>) {
    if lattice.losers() == 0 {
        return;
    }
    for action in std::mem::take(&mut cx.actions) {
        if let Action::Send(peer, message) = &action
            && let Some(neighbour) = cx.neighbours.get_mut(peer)
            && neighbour.key == *lattice.network().ledger()
        {
            for rival in runs_in(message).into_iter().filter_map(|run| rival_of(lattice, run)) {
                if let Some(chain) = neighbour.gateway.rivals.chain_to_send(lattice, rival) {
                    cx.actions.push(Action::Send(*peer, GatewayMessage::Rival(chain).into()));
                }
            }
        }
        cx.actions.push(action);
    }
}

fn runs_in(message: &Message) -> Vec<&Run> {
    match message {
        Message::Light(kestrel_light::Message::Query { query, .. }) => query.evidence.runs.iter().collect(),
        Message::Light(kestrel_light::Message::FloodedQuery(flooded)) => flooded.query.evidence.runs.iter().collect(),
        Message::Gossip(gossip::Message::Runs(answers)) => {
            let answers = answers.iter().map(|(_, answer)| answer);
            answers.filter_map(|answer| if let Answer::Full(run) = answer { Some(run) } else { None }).collect()
        }
        _ => Vec::new(),
    }
}

/// The winner that has beaten a run's branch here, unless the ledger has already decided between them.
fn rival_of(lattice: &Lattice<impl BlockStore>, run: &Run) -> Option<BlockId> {
    let account = lattice.account(&run.account).filter(|account| lattice.is_forked(*account))?;
    let is_open_loser = |at: &Ref| lattice.status(*at).verdict == Verdict::Lost && !lattice.status(*at).is_final;
    let ids = run.prev_id().into_iter().chain(run.blocks(lattice.network()).map(|(id, _)| id));
    let loser = ids.filter_map(|id| lattice.find(&id)).find(is_open_loser)?;
    let fork = lattice.lineage(loser).take(Run::PAGE as usize).find(|at| lattice.is_winner(*at))?;
    Some(lattice.id(lattice.winner(account, lattice.fields(fork).seq + 1)?))
}
