//! A block that a gateway knows to have lost must not reach the ledger ahead of its rival.
//!
//! The ledger anchors whatever wins among the blocks that it holds. A relayed query or a gossip answer can overtake the
//! gateway's backlog, and a loser in it would then become final, though the whole valley had agreed on the other block.
//! So the gateway sends the rival first, in the urgent lane. If it cannot, it keeps the loser back. The same goes for a block
//! that loses while a bundle is taking it to the ledger, and for the losers in a bundle that the gateway only forwards.
//! See `journal/agreed-losers.md`.

use std::collections::BTreeSet;

use kestrel_lattice::{Acct, BlockId, BlockStore, Lattice, Ref, Run, Verdict};
use kestrel_proof::{Builder, Evidence, FullProver};
use kestrel_store::Disk;
use kestrel_sync::gossip::{self, Answer};
use kestrel_sync::transfer::{Forwardable, Upload};
use kestrel_sync::{Peer, Timer};

use crate::node::full::Full;
use crate::{Action, Context, GatewayMessage, Message};

/// A rival is left to the backlog, and its loser with it, if its unanchored chain is larger than this, so that a cheat cannot fill the urgent lane.
const MOST_BYTES: usize = 32 << 10;
/// So many rivals are remembered for each link. After that some may be sent twice.
const MOST_REMEMBERED: usize = 4096;
/// If more forks than this have overturned a bundle's blocks, a new bundle is cheaper than their rivals' chains.
const MOST_AHEAD_OF_BUNDLE: usize = 16;

/// The rivals that have been sent on one link to the ledger.
#[derive(Default)]
pub(crate) struct SentRivals {
    rivals: BTreeSet<BlockId>,
    /// The lattice's length and the ledger's downloads, when those were last searched for losers.
    searched: (u32, Vec<Upload>),
    /// The same for the bundles that could be forwarded to it.
    vetted: (u32, Vec<Forwardable>),
    /// Whether a bundle of this backlog has been withdrawn. With no such limit, a cheat could keep it from ever arriving.
    has_withdrawn: bool,
}

/// A loser whose rival cannot go ahead of it.
struct MustWait;

impl SentRivals {
    /// The chain that has beaten a block, unless it is no open loser or that chain has been sent already.
    fn chain_to_send(&mut self, lattice: &Lattice<impl BlockStore>, at: Ref) -> Result<Option<Evidence>, MustWait> {
        let (account, status) = (lattice.fields(at).account, lattice.status(at));
        if status.verdict != Verdict::Lost || status.is_final {
            return Ok(None);
        }
        let fork = lattice.lineage(at).take(Run::PAGE as usize).find(|at| lattice.is_winner(*at)).ok_or(MustWait)?;
        let rival = lattice.id(lattice.winner(account, lattice.fields(fork).seq + 1).ok_or(MustWait)?);
        if self.rivals.contains(&rival) {
            return Ok(None);
        }
        let chain = signed_chain(lattice, account, rival.seq).ok_or(MustWait)?;
        if self.rivals.len() == MOST_REMEMBERED {
            self.rivals.clear();
        }
        self.rivals.insert(rival);
        Ok(Some(chain))
    }

    /// The chains that must overtake a bundle that was packed at this mark. If `may_withdraw`, it fails unless all can.
    fn chains_ahead_of(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        mark: Option<u32>,
        may_withdraw: bool,
    ) -> Result<Vec<Evidence>, MustWait> {
        let (mut chains, mut forks) = (Vec::new(), overturned(lattice, mark));
        forks.retain(|(_, rival)| !self.rivals.contains(&lattice.id(*rival)));
        if forks.len() > MOST_AHEAD_OF_BUNDLE && may_withdraw {
            return Err(MustWait);
        }
        let sent_before = self.rivals.clone();
        for (loser, _) in forks {
            match self.chain_to_send(lattice, loser) {
                Ok(chain) => chains.extend(chain),
                Err(MustWait) if !may_withdraw => {}
                Err(MustWait) => {
                    self.rivals = sent_before;
                    return Err(MustWait);
                }
            }
        }
        Ok(chains)
    }
}

/// The first block of each losing branch that came before `mark`, with its rival, which came since and is not anchored.
/// With no mark, whenever they came.
fn overturned(lattice: &Lattice<impl BlockStore>, mark: Option<u32>) -> Vec<(Ref, Ref)> {
    let mut forks = Vec::new();
    for account in lattice.accounts_with_others() {
        for loser in lattice.others(account) {
            let fields = lattice.fields(loser);
            if let Some(rival) = lattice.winner(account, fields.seq)
                && mark.is_none_or(|mark| loser.0 < mark && mark <= rival.0)
                && fields.prev.is_some_and(|prev| lattice.is_winner(prev))
                && !lattice.is_anchored(rival)
            {
                forks.push((loser, rival));
            }
        }
    }
    forks
}

/// An account's unanchored winners, up to the first proof that covers this sequence number.
fn signed_chain(lattice: &Lattice<impl BlockStore>, account: Acct, seq: u32) -> Option<Evidence> {
    let winners = lattice.unanchored(account).iter().take(Run::PAGE as usize);
    let mut later = winners.skip(seq.checked_sub(lattice.anchored(account))? as usize);
    let signed = lattice.id(*later.find(|at| lattice.stored_proof(**at).is_some())?);
    let prover = FullProver::new(lattice, None);
    let mut builder = Builder::new(&prover, MOST_BYTES);
    builder.add_tail(&signed, signed.seq + 1 - lattice.anchored(account)).ok()?;
    Some(builder.finish_message().for_full_node())
}

/// Sends the ledger the rivals that have beaten blocks in the bundles that it is fetching, or else withdraws those bundles.
pub(crate) fn overtake_bundles<D: Disk>(full: &mut Full<D>, cx: &mut Context<D>) {
    let Full { lattice, sessions, .. } = full;
    if lattice.losers() == 0 {
        return;
    }
    for (&peer, neighbour) in cx.neighbours.iter_mut().filter(|(_, it)| it.key == *lattice.network().ledger()) {
        let (sent, search) = (&mut neighbour.gateway.rivals, (lattice.len(), sessions.uploads_to(peer)));
        if search.1.is_empty() && !sessions.is_paused_by(peer) {
            sent.has_withdrawn = false;
        }
        if sent.searched == search {
            continue;
        }
        for &upload in &search.1 {
            if let Ok(chains) = sent.chains_ahead_of(lattice, upload.mark, !sent.has_withdrawn) {
                put_first(&mut cx.actions, peer, chains);
            } else {
                sent.has_withdrawn = true;
                sessions.withdraw(upload.id);
                cx.clock.wake_after(Timer::NextSlice);
            }
        }
        sent.searched = search;
    }
}

/// Endorses the bundles that the ledger could fetch as they arrive, after sending it the winner of every open fork. If it cannot send
/// those, the ledger gets the blocks in a bundle that is packed for it.
pub(crate) fn endorse_bundles<D: Disk>(full: &mut Full<D>, cx: &mut Context<D>) {
    let Full { lattice, sessions, .. } = full;
    // A winner's proof may be in the rest of the slice.
    if sessions.is_admitting() {
        return;
    }
    for (&peer, neighbour) in &mut cx.neighbours {
        if peer.is_circuit() || neighbour.key != *lattice.network().ledger() {
            continue;
        }
        let (sent, bundles) = (&mut neighbour.gateway.rivals, sessions.forwardable_to(lattice, peer));
        let mut is_endorsed = true;
        if !bundles.is_empty() && (sent.vetted.0 != lattice.len() || sent.vetted.1 != bundles) {
            match sent.chains_ahead_of(lattice, None, true) {
                Ok(chains) => put_first(&mut cx.actions, peer, chains),
                Err(MustWait) => is_endorsed = false,
            }
        }
        for &bundle in &bundles {
            if sessions.endorse(peer, bundle, is_endorsed) {
                cx.clock.wake_after(Timer::NextSlice);
            }
        }
        sent.vetted = (lattice.len(), if is_endorsed { bundles } else { Vec::new() });
    }
}

fn put_first(actions: &mut Vec<Action>, ledger: Peer, rivals: Vec<Evidence>) {
    actions.splice(..0, rivals.into_iter().map(|chain| Action::Send(ledger, GatewayMessage::Rival(chain).into())));
}

/// Puts the rivals of any losers in the messages for the ledger ahead of those messages.
pub(crate) fn send_first<D: Disk>(lattice: &Lattice<impl BlockStore>, cx: &mut Context<D>) {
    if lattice.losers() == 0 {
        return;
    }
    for mut action in std::mem::take(&mut cx.actions) {
        if let Action::Send(peer, message) = &mut action
            && let Some(neighbour) = cx.neighbours.get_mut(peer)
            && neighbour.key == *lattice.network().ledger()
        {
            let screened = screen(lattice, message, |at| {
                if let Some(chain) = neighbour.gateway.rivals.chain_to_send(lattice, at)? {
                    cx.actions.push(Action::Send(*peer, GatewayMessage::Rival(chain).into()));
                }
                Ok(())
            });
            if screened.is_err() {
                continue;
            }
        }
        cx.actions.push(action);
    }
}

/// Shows `clear` the blocks of a message. A gossip answer that must wait is taken out. A query is signed, so all of it must
/// wait, and its wallet asks again.
fn screen(
    lattice: &Lattice<impl BlockStore>,
    message: &mut Message,
    mut clear: impl FnMut(Ref) -> Result<(), MustWait>,
) -> Result<(), MustWait> {
    let runs = match message {
        Message::Light(kestrel_light::Message::Query { query, .. }) => &query.evidence.runs,
        Message::Light(kestrel_light::Message::FloodedQuery(flooded)) => &flooded.query.evidence.runs,
        Message::Expedited(evidence) => &evidence.runs,
        Message::Gossip(gossip::Message::Runs(answers)) => {
            for (name, answer) in answers {
                let block = match answer {
                    Answer::Full(run) | Answer::ForPayee(run) => first_loser(lattice, run),
                    Answer::Compact(_) => name.find(lattice),
                    Answer::Nothing | Answer::Again => None,
                };
                if block.is_some_and(|at| clear(at).is_err()) {
                    *answer = Answer::Nothing;
                }
            }
            return Ok(());
        }
        _ => return Ok(()),
    };
    runs.iter().filter_map(|run| first_loser(lattice, run)).try_for_each(clear)
}

/// The first block that has lost here, of a run and the block that it follows.
fn first_loser(lattice: &Lattice<impl BlockStore>, run: &Run) -> Option<Ref> {
    lattice.account(&run.account).filter(|account| lattice.is_forked(*account))?;
    let ids = run.prev_id().into_iter().chain(run.blocks(lattice.network()).map(|(id, _)| id));
    ids.filter_map(|id| lattice.find(&id)).find(|at| lattice.status(*at).verdict == Verdict::Lost)
}
