//! Answering requests for blocks. Any held block can be given, however far it is from a proof.

use kestrel_lattice::{Acct, BlockStore, Lattice, Proof, Ref};

use super::{Answer, CompactRun, Form, Message, Name, Want};
use crate::{Role, Run};

/// A message is sent once it holds this many blocks.
const MESSAGE_BLOCKS: usize = 64;

/// The messages that answer these requests of a peer with this role.
pub(super) fn answer(lattice: &Lattice<impl BlockStore>, wants: &[Want], theirs: Role) -> Vec<Message> {
    let mut wants: Vec<_> = wants.iter().map(|want| (want.name.find(lattice), want)).collect();
    // In order of arrival, so that a run can name the blocks of those before it.
    wants.sort_unstable_by_key(|(at, _)| *at);
    let (mut messages, mut answers, mut blocks) = (Vec::new(), Vec::new(), 0);
    for (at, want) in wants {
        let Some(mut run) = at.and_then(|at| run_for(lattice, at, want)) else {
            answers.push((want.name, Answer::Nothing));
            continue;
        };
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
fn run_for(lattice: &Lattice<impl BlockStore>, at: Ref, want: &Want) -> Option<Run> {
    let seq = lattice.record(at).seq;
    let from = want.from.min(seq);
    let page_end = seq.min(from.saturating_add(Run::PAGE - 1));
    let needs_no_proof = want.form == Form::Trusted || seq == 0;
    if needs_no_proof && page_end == seq {
        return Some(Run { proof: lattice.signed(at).map(Proof::Signed), ..Run::ending_at(lattice, at, from) });
    }
    let ancestors = Ancestors::of(lattice, at);
    let places = (from..=page_end).rev().chain(page_end + 1..=seq);
    let proved = places.filter_map(|seq| ancestors.at(lattice, seq)).find(|at| lattice.stored_proof(*at).is_some());
    let last = proved.or(needs_no_proof.then_some(at)).or_else(|| proved_descendant(lattice, at))?;
    Some(Run::ending_at(lattice, last, from))
}

fn proved_descendant(lattice: &Lattice<impl BlockStore>, at: Ref) -> Option<Ref> {
    let mut stack = vec![at];
    while let Some(at) = stack.pop() {
        if lattice.stored_proof(at).is_some() {
            return Some(at);
        }
        stack.extend(lattice.children(at));
    }
    None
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
        let (account, seq) = (lattice.record(at).account, lattice.record(at).seq);
        let is_loser = |at: &Ref| lattice.winner(account, lattice.record(*at).seq) != Some(*at);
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
