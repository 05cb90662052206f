//! Which blocks go with a query, when the node lacks those of several accounts. Any query may be the last that gets through,
//! so none has a send unless it, or an earlier query, has the sources that fund it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use kestrel_lattice::{Address, BlockId, Keyring};
use kestrel_proof::{BLOCK_BYTES, Builder, PartialLattice, Prover};
use kestrel_sync::Clock;

use super::LightWallet;
use super::asking::ENOUGH_BYTES;
use super::sources::{is_funded, segments};
use super::watches::{Batch, Watch};

/// A query delivers so many branches at most, and so has room to ask about other blocks too.
const MOST_BRANCHES: usize = 48;

/// Says of a block whether the node has it and all before it.
type Known = Rc<dyn Fn(&BlockId) -> bool>;

/// One query's share of all that is to be delivered.
#[derive(Default)]
pub(super) struct Delivery {
    /// The watched blocks that are to be delivered, by this query or a later one.
    lacking: BTreeSet<BlockId>,
    /// The branches that this query has, in order.
    parts: Vec<Part>,
    is_known: Option<Known>,
}

/// As much of a branch as one query has.
struct Part {
    tip: BlockId,
    end: BlockId,
    /// The blocks of `lacking` up to `end`.
    covered: Vec<BlockId>,
}

impl LightWallet {
    /// Chooses the first segments of all that is due. It is empty if that is of one account, and so needs no order.
    pub(super) fn plan_delivery(&self, clock: &Clock) -> Delivery {
        let due = self.watches.due(clock.now()).filter_map(|id| Some((id, *self.watches.get(&id)?)));
        let is_rooted = |id: &BlockId| !self.holdings.unrooted().contains_key(id);
        let due = Vec::from_iter(
            due.filter(|(id, it)| self.must_deliver(clock, id, it) && self.matters(id) && is_rooted(id)),
        );
        let (watched, unasked) = self.with_unasked_sources(due);
        if watched.iter().all(|(id, _)| id.account == watched[0].0.account) {
            return Delivery::default();
        }
        // No guess is made of how much of a source the node has, since the send would arrive alone if that were wrong.
        let is_guessed = |(id, watch): &(BlockId, Watch)| watch.standing.is_none() && unasked.contains(&id.account);
        let is_known = self.held_by_node(&Vec::from_iter(watched.iter().copied().filter(|it| !is_guessed(it))));
        let tips = Vec::from_iter(watched.iter().map(|(id, _)| *id));
        let lacking = BTreeSet::from_iter(tips.iter().copied());

        let (mut parts, mut bytes) = (Vec::<Part>::new(), 0);
        for segment in segments(self.held(), tips, Some(self.me), &is_known) {
            if (bytes >= ENOUGH_BYTES || parts.len() >= MOST_BRANCHES) && !segment.is_tied_to_last {
                break;
            }
            let index = parts.iter().position(|part| part.tip == segment.tip).unwrap_or(parts.len());
            let last_end = parts.get(index).map(|part| part.end);
            if last_end.is_none() {
                parts.push(Part { tip: segment.tip, end: segment.end, covered: Vec::new() });
            }
            let is_new = |id: &BlockId| Some(*id) != last_end && !is_known(id) && !self.held().is_anchored(id);
            bytes += BLOCK_BYTES * self.held().lineage(segment.end).take_while(is_new).count();
            parts[index].end = segment.end;
        }
        for part in &mut parts {
            part.covered = self.held().lineage(part.end).filter(|id| lacking.contains(id)).collect();
        }
        Delivery { lacking, parts, is_known: Some(Rc::new(is_known)) }
    }

    /// Adds the branches that these blocks draw on, and about which no node has been asked yet. Returns their accounts too.
    ///
    /// Those go whole, and may be long. So they are left out where the sends do not need their money.
    fn with_unasked_sources(&self, mut watched: Vec<(BlockId, Watch)>) -> (Vec<(BlockId, Watch)>, BTreeSet<Address>) {
        let (held, is_known) = (self.held(), self.held_by_node(&watched));
        let is_unasked = |watch: &Watch| watch.standing.is_none() && watch.confirmed_at.is_none();
        let is_asked = |id: &BlockId| self.watches.get(id).is_some_and(|watch| !is_unasked(watch));
        let may_lack = |source: &BlockId| held.covered_since(source).is_none() && !is_asked(source);
        let mut to_read = BTreeSet::from_iter(watched.iter().map(|(id, _)| *id));
        let (mut seen, mut funded, mut accounts) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        while let Some(last) = to_read.pop_last() {
            if seen.contains(&last) || funded.contains(&last) {
                continue;
            }
            if is_funded(held, last, &is_known, may_lack) {
                funded.extend(held.lineage(last).take_while(|id| !is_known(id) && !held.is_anchored(id)));
                continue;
            }
            for id in held.lineage(last).take_while(|id| !is_known(id) && !held.is_anchored(id)) {
                if !seen.insert(id) {
                    break;
                }
                let Some(source) = held.block(&id).and_then(|block| block.source_id()) else { continue };
                if !held.holds(&source)
                    || !may_lack(&source)
                    || source.account == self.me
                    || !accounts.insert(source.account)
                {
                    continue;
                }
                for tip in self.unsettled_tips(source.account) {
                    if let Some(watch) = self.watches.get(&tip).filter(|watch| is_unasked(watch)) {
                        watched.push((tip, *watch));
                        to_read.insert(tip);
                    }
                }
            }
        }
        (watched, accounts)
    }
}

impl Delivery {
    /// Whether it decides when this block goes.
    pub fn has(&self, id: &BlockId) -> bool {
        self.lacking.contains(id)
    }

    /// Makes the query ask about the branches that it delivers, so that the report says how far each has got.
    pub fn name_tips(&self, batch: &mut Batch) {
        let tips = Vec::from_iter(self.parts.iter().take(MOST_BRANCHES).map(|part| part.tip));
        batch.idle.retain(|id| !tips.contains(id));
        batch.due.retain(|id| !tips.contains(id));
        batch.due.truncate(crate::query::MOST_BLOCKS - tips.len() - batch.idle.len());
        batch.due.extend(tips);
    }

    /// Adds its blocks. Returns the watched blocks that have had their turn, each with the end of what has gone of its chain.
    pub fn add_to(&self, builder: &mut Builder<PartialLattice>) -> BTreeMap<BlockId, Option<BlockId>> {
        let mut page_ends = BTreeMap::new();
        let Some(is_known) = self.is_known.clone() else { return page_ends };
        builder.skip(move |id| is_known(id));
        for Part { tip, end, covered } in &self.parts {
            if builder.whole(usize::MAX, |builder| builder.add_chain(end)).is_ok() {
                page_ends.insert(*tip, Some(*end));
                page_ends.extend(covered.iter().map(|id| (*id, Some(*id))));
            } else if builder.bytes() < ENOUGH_BYTES {
                page_ends.insert(*tip, builder.whole(usize::MAX, |builder| builder.add_chain_page(end)).ok());
            }
        }
        page_ends
    }
}
