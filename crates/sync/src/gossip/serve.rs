//! Answering requests for blocks. Any held block can be given, however far it is from a proof.

use kestrel_lattice::{Acct, BlockStore, Fields, Lattice, Proof, Ref};

use super::{Answer, CompactRun, Form, Message, Name, Want};
use crate::{Role, Run};

/// A message is sent once it holds this many blocks.
const MESSAGE_BLOCKS: usize = 64;
/// Once the answers to one request have looked at so many blocks, no further one is begun.
const MOST_VISITS: usize = 8192;

/// The messages that answer these requests of a peer with this role.
pub(super) fn answer(lattice: &Lattice<impl BlockStore>, wants: &[Want], theirs: Role) -> Vec<Message> {
    let mut wants: Vec<_> = wants.iter().map(|want| (want.name.find(lattice), want)).collect();
    // A stretch that is under way goes on first. The rest go in order of arrival, so that a run can name the blocks
    // of those before it.
    wants.sort_unstable_by_key(|(at, want)| (want.form != Form::Trusted, *at));
    let (mut messages, mut answers, mut blocks, mut visits) = (Vec::new(), Vec::new(), 0, 0);
    for (at, want) in wants {
        if visits >= MOST_VISITS {
            answers.push((want.name, Answer::Again));
            continue;
        }
        let Some(mut run) = at.and_then(|at| run_for(lattice, at, want, &mut visits)) else {
            answers.push((want.name, Answer::Nothing));
            continue;
        };
        visits += run.bodies.len();
        blocks += run.bodies.len();
        match &mut run.proof {
            Some(Proof::Signed(signed)) if !theirs.aggregates() => signed.bls = None,
            // It takes as long to check as a thousand signatures, so a message may have only one.
            Some(Proof::Aggregated(_)) => blocks += MESSAGE_BLOCKS,
            _ => {}
        }
        let ends_there = run.seq + run.bodies.len() as u32 - 1 == want.name.slot().1;
        let may_compact = want.form == Form::Compact && ends_there && matches!(want.name, Name::Short { .. });
        let compact = may_compact.then(|| CompactRun::of(lattice, &run)).flatten();
        answers.push((want.name, compact.map_or(Answer::Full(run), Answer::Compact)));
        if blocks >= MESSAGE_BLOCKS {
            messages.push(Message::Runs(std::mem::take(&mut answers)));
            blocks = 0;
        }
    }
    messages.extend((!answers.is_empty()).then_some(Message::Runs(answers)));
    messages
}

/// The first stretch on the way to a block that the asker can check. If that is longer than a page, this is its last
/// page, and the asker works back from there.
fn run_for(lattice: &Lattice<impl BlockStore>, at: Ref, want: &Want, visits: &mut usize) -> Option<Run> {
    let Fields { account, seq, .. } = lattice.fields(at);
    let from = want.from.min(seq);
    let page_end = seq.min(from.saturating_add(Run::PAGE - 1));
    let needs_no_proof = want.form == Form::Trusted || seq == 0;
    if needs_no_proof && page_end == seq {
        return Some(Run { proof: lattice.signed(at).map(Proof::Signed), ..Run::ending_at(lattice, at, from) });
    }
    let ancestors = Ancestors::of(lattice, at);
    *visits += ancestors.branch.len();
    let mut is_proved = |at: &Ref| {
        *visits += 1;
        lattice.stored_proof(*at).is_some()
    };
    // Anchored blocks mostly have no proof but their checkpoint, so those past the first page are not searched.
    let further = (page_end + 1).max(lattice.anchored(account).min(ancestors.branch_from));
    let places = (from..=page_end).rev().chain(further..=seq);
    let proved = places.filter_map(|seq| ancestors.at(lattice, seq)).find(&mut is_proved);
    let descendant = || descendants(lattice, at).take_while(|at| !lattice.is_anchored(*at)).find(is_proved);
    let last = proved.or(needs_no_proof.then_some(at)).or_else(descendant)?;
    Some(Run::ending_at(lattice, last, from))
}

/// A block and all that follow it in its account, depth first.
fn descendants(lattice: &Lattice<impl BlockStore>, at: Ref) -> impl Iterator<Item = Ref> {
    let mut stack = vec![at];
    std::iter::from_fn(move || stack.pop().inspect(|at| stack.extend(lattice.children(*at))))
}

/// A block and those before it, by sequence number, without a walk along the winners.
struct Ancestors {
    account: Acct,
    /// Those that are not winners, oldest first, and the sequence number of the oldest.
    branch: Vec<Ref>,
    branch_from: u32,
}

impl Ancestors {
    fn of(lattice: &Lattice<impl BlockStore>, at: Ref) -> Self {
        let Fields { account, seq, .. } = lattice.fields(at);
        let is_loser = |at: &Ref| lattice.winner(account, lattice.fields(*at).seq) != Some(*at);
        let mut branch: Vec<Ref> = lattice.lineage(at).take_while(is_loser).collect();
        branch.reverse();
        Self { account, branch_from: seq + 1 - branch.len() as u32, branch }
    }

    fn at(&self, lattice: &Lattice<impl BlockStore>, seq: u32) -> Option<Ref> {
        match seq.checked_sub(self.branch_from) {
            Some(index) => self.branch.get(index as usize).copied(),
            None => lattice.winner(self.account, seq),
        }
    }
}
