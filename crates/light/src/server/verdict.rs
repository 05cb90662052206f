//! What a full node says of one block that a query names. It warns only of what it holds, and never of what it lacks.

use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, LocalBody, Ref, Verdict};
use kestrel_proof::{Flags, Judgement, Prover};
use kestrel_wallet::provenance::Origin;

use super::Answerer;
use super::unrooted::Unrooted;
use crate::{Destination, DisputeState, Standing};

/// `trace` finds the origin of a payment to the asker, which has the given verdict.
pub(super) fn standing<S: BlockStore>(
    node: &Answerer<S>,
    flags: &Flags<S>,
    unrooted: &Unrooted,
    asker: &Address,
    id: &BlockId,
    trace: impl FnOnce(Ref, Judgement) -> Origin,
) -> Standing {
    let standing = standing_by_blocks(node, flags, unrooted, asker, id, trace);
    if standing.is_overtaken() {
        // The node cannot prove its own head yet. That warning must not be taken for the milder one.
        return Standing { head: None, ..standing };
    }
    if standing.is_risky || !unrooted.is_replay_to(node.lattice, id, asker) {
        return standing;
    }
    match standing.judgement {
        Some(judgement) if judgement.is_final => standing,
        Some(judgement)
            if standing.is_disputed() || !matches!(judgement.verdict, Verdict::Applied | Verdict::Waiting) =>
        {
            Standing { is_risky: true, head: None, ..standing }
        }
        _ => Standing { is_risky: true, head: Some(*id), ..standing },
    }
}

/// The same, apart from the leaves that the node has been shown.
fn standing_by_blocks<S: BlockStore>(
    node: &Answerer<S>,
    flags: &Flags<S>,
    unrooted: &Unrooted,
    asker: &Address,
    id: &BlockId,
    trace: impl FnOnce(Ref, Judgement) -> Origin,
) -> Standing {
    let lattice = node.lattice;
    // A block that came in a slice of a large bundle has no proof until a later slice.
    let Some(at) = lattice.find(id).filter(|at| lattice.is_provable(*at)) else {
        let is_risky = is_signer_risky(node, flags, unrooted, id);
        // Any later head would tell the asker that a rival has this block's place.
        let is_winner = lattice.find(id).is_some_and(|at| lattice.is_winner(at));
        let head = if is_winner { Some(*id) } else { head(lattice, &id.account) };
        return Standing { id: *id, judgement: None, is_risky, dispute: DisputeState::Unknown, head };
    };
    let judgement = node.prover.judge(asker, id);
    let plain =
        Standing { id: *id, judgement: Some(judgement), is_risky: false, dispute: DisputeState::Unknown, head: None };
    let LocalBody::Send { to, .. } = lattice.fields(at).body else { return plain };
    if lattice.status(at).is_final {
        return plain;
    }
    if is_signer_risky(node, flags, unrooted, id) {
        return Standing { is_risky: true, ..plain };
    }

    let is_to_asker = lattice.address(to) == *asker;
    let origin = if is_to_asker { trace(at, judgement) } else { Origin::Clean };
    let waiting = Standing { judgement: Some(Judgement::WAITING), ..plain };
    if origin == Origin::Disputed {
        return Standing { dispute: DisputeState::Open, ..waiting };
    }
    let is_cut_off = node.destination != Destination::Ledger;
    // The asker may hold a leaf that settles the doubtful source. She then asks about those that she needs.
    let asker_may_know_better = is_cut_off && node.lag.is_behind;
    if matches!(origin, Origin::Flagged(_)) && !asker_may_know_better {
        return Standing { is_risky: true, ..plain };
    }
    if !matches!(judgement.verdict, Verdict::Applied | Verdict::Waiting) {
        return plain;
    }
    let may_have_known_better = is_cut_off && node.lag.has_lost_warnings && lattice.claim(at).is_none();
    if is_to_asker && (node.lag.delays_check(lattice, at) || may_have_known_better) {
        // Silence would let her accept it unchecked, and a warning would outweigh the word of a node that knows better.
        waiting
    } else if is_cut_off && (judgement.verdict == Verdict::Waiting || origin != Origin::Clean) {
        Standing { head: head(lattice, &id.account), ..waiting }
    } else if origin == Origin::Untraced {
        // The source of one of the payer's receives is most likely on its way. If it was invented, the check runs out of time.
        waiting
    } else {
        plain
    }
}

/// Whether a block's account is flagged, or has blocks that the node has refused and that may be rivals.
fn is_signer_risky<S: BlockStore>(node: &Answerer<S>, flags: &Flags<S>, unrooted: &Unrooted, id: &BlockId) -> bool {
    let is_refused = node.lattice.account(&id.account).is_some_and(|account| node.lattice.is_refused(account));
    is_refused || unrooted.shows_fork(id, node.standings) || flags.of_block(id).is_some()
}

/// An account's last winner.
pub(super) fn head(lattice: &Lattice<impl BlockStore>, account: &Address) -> Option<BlockId> {
    Some(lattice.id(lattice.winners(lattice.account(account)?).last()?))
}
