//! Makes a proof of funds: the payer's base, her chain since, and for just enough of her receives the same again.
//!
//! The receives that it leaves out are `waiting` for the reader, which does no harm to a send that the rest covers.

use std::collections::{BTreeSet, BinaryHeap};

use kestrel_lattice::{Address, BlockId, Body, Run, Verdict};

use crate::builder::{BLOCK_BYTES, ITEM_BYTES, LEAF_BYTES};
use crate::{Builder, Evidence, Prover, Start, TooLarge, Upset};

/// A payer's chain is read this far back to guess whether her payment needs sources of its own.
const LOOK_AHEAD: u32 = 32;
/// A source that does is taken to cost this many times its own chain.
const DEEP_SOURCE: usize = 8;
/// A proof is given up once its prover has taken so many steps over it, which is about a tenth of a second.
const MOST_STEPS: u64 = 1 << 20;

/// Which of a payer's receives are followed to their sources.
#[derive(Clone, Copy)]
pub enum Sources<'a> {
    /// As few as give the reader the same verdict.
    Fewest,
    /// Those that name one of these sends, which were chosen before. Evidence that has come since cannot add to them.
    Among(&'a BTreeSet<BlockId>),
}

/// A proof of funds for one send, whole or not at all.
pub fn prove(prover: &impl Prover, send: &BlockId, most_bytes: usize) -> Result<Evidence, TooLarge> {
    let to = payee_of(prover, send).ok_or(TooLarge)?;
    let mut builder = Builder::new(prover, most_bytes);
    builder.add_payment(&to, send, Sources::Fewest)?;
    Ok(builder.finish())
}

/// A receive's source, ranked by the money that it brings for each byte that it is likely to take.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    rank: u128,
    source: BlockId,
    cents: u64,
}

/// How an account has claimed a source.
#[derive(Clone, Copy)]
enum Claim {
    /// Before its leaf. The lien may take this much of the money.
    Late(u128),
    /// By this receive, after its base.
    Receive(BlockId),
}

impl<P: Prover> Builder<'_, P> {
    /// Adds what lets a reader judge a send to `payee`, or the last block of the account `payee`.
    pub fn add_payment(&mut self, payee: &Address, send: &BlockId, sources: Sources) -> Result<(), TooLarge> {
        let (mut needed, mut seen) = (vec![(*payee, *send)], BTreeSet::new());
        let last_step = self.prover.steps() + MOST_STEPS;
        while let Some((payee, next)) = needed.pop() {
            if self.prover.steps() > last_step {
                return Err(TooLarge);
            }
            let is_known = next != *send && self.known_funds.is_some_and(|known| known.contains(&next));
            let is_new = seen.insert((payee, next));
            if is_known || !is_new {
                continue;
            }
            needed.extend(grounds(self.prover, &payee, &next));
            self.add_leaves_about(&payee, &next)?;
            if next != *send {
                needed.extend(self.add_named_receive(&next, sources)?);
            }
            match self.prover.start_before(&next) {
                Some(start) if !self.prover.is_settled(&payee, &next) => {
                    if !self.proved.contains(&next) {
                        needed.extend(self.add_unsettled(&start, &next, sources)?);
                    }
                }
                _ => self.add_settled(&payee, &next),
            }
            self.mark_proved(next);
        }
        Ok(())
    }

    /// Adds what a proof of funds would need if a send of so many cents followed this block.
    pub fn add_funds_after(&mut self, head: &BlockId, cents: u64) -> Result<(), TooLarge> {
        let start = self.prover.newest(&head.account).ok_or(TooLarge)?;
        self.spend_ahead(head.seq.saturating_sub(start.head.seq) as usize)?;
        if head.seq > start.head.seq {
            self.add_chain_from(&start, head)?;
        }
        let mut chosen = fewest_sources(self.prover, &start, &chain(self.prover, &start, head), cents);
        chosen.sort_by_key(|source| source.seq);
        for source in chosen.iter().rev() {
            self.add_payment(&head.account, source, Sources::Fewest)?;
        }
        Ok(())
    }

    fn add_leaves_about(&mut self, payee: &Address, send: &BlockId) -> Result<(), TooLarge> {
        self.prover.leaves_about(payee, send).into_iter().try_for_each(|leaf| self.add_base(leaf, &[*send], 0))
    }

    /// If a cheat has named a receive as a source, that decides the cheat's receive once it is decided itself. This adds
    /// what shows it to be final or a second receive, and returns its own source, after its account.
    fn add_named_receive(&mut self, id: &BlockId, sources: Sources) -> Result<Option<(Address, BlockId)>, TooLarge> {
        let Some(source) = self.prover.block(id).and_then(|block| block.source_id()) else { return Ok(None) };
        // One that has lost needs no source. So the evidence for a settled send never has a proof of funds in it.
        let has_lost = self.prover.judge(&id.account, id).verdict == Verdict::Lost;
        if has_lost || matches!(sources, Sources::Among(kept) if !kept.contains(&source)) {
            return Ok(None);
        }
        let leaves = self.prover.leaves_about(&id.account, id).into_iter();
        for leaf in leaves.chain(self.prover.start_before(id).map(|start| start.id())) {
            self.add_base(leaf, &[source], 0)?;
        }
        if let Some(first) = self.prover.first_anchored_receive(&id.account, &source) {
            _ = self.add_links(&first);
        }
        Ok(Some((id.account, source)))
    }

    /// The leaves are enough for a payee who knows whether she has claimed the send. Any other reader needs the blocks
    /// from the send, or from the fork that it lost, to the payer's leaf. Those are added if they fit.
    fn add_settled(&mut self, payee: &Address, send: &BlockId) {
        if self.prover.listed_at(payee, send).is_some() {
            return;
        }
        // The payer's leaf names an unfunded send, and a reader who holds it needs no more.
        if (self.is_known)(send) && self.prover.judge(payee, send).verdict == Verdict::Unfunded {
            return;
        }
        for anchored in self.prover.links_about(payee, send) {
            _ = self.add_links(&anchored);
        }
        if self.prover.first_anchor(send).is_none() {
            _ = self.whole(usize::MAX, |builder| builder.add_chain(send));
        }
    }

    /// Adds a send's own chain. Returns the sends that must be shown too, each after its payee.
    fn add_unsettled(
        &mut self,
        start: &Start,
        send: &BlockId,
        sources: Sources,
    ) -> Result<Vec<(Address, BlockId)>, TooLarge> {
        self.add_chain_from(start, send)?;
        if let Some(rival) = self.prover.rival(send) {
            self.add_chain(&rival)?;
            return self.add_upsets(start, &rival);
        }
        // Only the name of a winner has beaten it, and every device gets those.
        if self.prover.first_dead(send).is_some() {
            return Ok(Vec::new());
        }
        let mut needed = self.add_upsets(start, send)?;
        if matches!(sources, Sources::Fewest) && self.prover.needs_no_sources(send) {
            return Ok(needed);
        }
        // The whole chain is read to choose the sources, even if the reader holds it. So the cap bounds that work too.
        self.spend_ahead((send.seq - start.head.seq) as usize)?;
        let chain = chain(self.prover, start, send);
        let mut chosen = match sources {
            Sources::Fewest => fewest_sources(self.prover, start, &chain, 0),
            Sources::Among(kept) => {
                let received = chain.iter().filter_map(|(_, body)| source_of(body));
                let late = start.waiting.iter().map(|(source, _)| *source);
                late.chain(received).filter(|source| kept.contains(source)).collect()
            }
        };
        for (source, _) in start.waiting.iter().filter(|(source, _)| chosen.contains(source)) {
            self.add_base(start.id(), &[*source], 0)?;
        }
        self.add_first_receives(start, &chain, &chosen)?;
        // The last of one payer's sends is taken first, and its chain is read once for them all.
        chosen.sort_by_key(|source| source.seq);
        needed.extend(chosen.into_iter().map(|source| (send.account, source)));
        // The same sources decide the sends before it, except for those that leaves have settled.
        for (id, body) in chain {
            match body {
                Body::Send { to, .. } if self.prover.is_settled(&to, &id) => needed.push((to, id)),
                Body::Send { .. } => self.mark_proved(id),
                _ => {}
            }
        }
        Ok(needed)
    }

    /// Adds the receives before a base that its chain repeats. Without them a reader would count the money twice.
    fn add_first_receives(
        &mut self,
        start: &Start,
        chain: &[(BlockId, Body)],
        chosen: &[BlockId],
    ) -> Result<(), TooLarge> {
        let mut sources = BTreeSet::from_iter(chosen);
        // The base itself shows that these have been received.
        for (source, _) in &start.waiting {
            sources.remove(source);
        }
        for source in chain.iter().filter_map(|(_, body)| source_of(body)).filter(|source| sources.contains(source)) {
            if let Some(first) = self.prover.first_anchored_receive(&start.head.account, &source)
                && first.seq <= start.head.seq
            {
                self.add_links(&first)?;
            }
        }
        Ok(())
    }

    /// Adds what makes a branch win for a reader who also holds its rivals. Returns the sends that must be shown too.
    fn add_upsets(&mut self, start: &Start, last: &BlockId) -> Result<Vec<(Address, BlockId)>, TooLarge> {
        let mut needed = Vec::new();
        for upset in self.prover.upsets(start, last) {
            match upset {
                Upset::Anchored(winner) => self.add_links(&winner)?,
                Upset::Settled { payee, send } => {
                    self.add_chain_from(start, &send)?;
                    needed.push((payee, send));
                }
            }
        }
        Ok(needed)
    }
}

/// What else decides an id that `payee` has named: its true payee's leaves, if it pays another, and the start of its
/// branch, if that is dead. Each id comes after the account whose leaves speak of it.
fn grounds(prover: &impl Prover, payee: &Address, id: &BlockId) -> Vec<(Address, BlockId)> {
    let mut grounds = Vec::new();
    if let Some(to) = payee_of(prover, id).filter(|to| to != payee) {
        grounds.push((to, *id));
    }
    if let Some(first) = prover.first_dead(id).filter(|first| first != id) {
        grounds.push((payee_of(prover, &first).unwrap_or(first.account), first));
    }
    grounds
}

/// Replays a chain, and draws on the cheapest receives whenever a send is short of money, or fewer than `left` cents remain at its end.
fn fewest_sources(prover: &impl Prover, start: &Start, chain: &[(BlockId, Body)], left: u64) -> Vec<BlockId> {
    let account = start.head.account;
    let (mut balance, mut chosen) = (start.balance, Vec::new());
    let mut unranked: Vec<_> = start.waiting.iter().map(|(source, lien)| (*source, Claim::Late(*lien))).collect();
    let mut candidates = BinaryHeap::new();
    for (id, body) in chain {
        match body {
            Body::Receive { source } => unranked.push((*source, Claim::Receive(*id))),
            // One that would take all money past the limit is rejected, and brings nothing.
            Body::Mint { .. } => balance = balance.saturating_add(prover.judge(&account, id).moved),
            Body::Send { to, amount, .. } => {
                // A reader calls a send unfunded only if none of the receives before it is waiting.
                let needs_all = prover.judge(to, id).verdict != Verdict::Applied;
                while needs_all || balance < amount.cents() {
                    candidates.extend(unranked.drain(..).map(|(source, claim)| rank(prover, &account, source, claim)));
                    let Some(Candidate { source, cents, .. }) = candidates.pop() else { break };
                    balance = balance.saturating_add(cents);
                    chosen.push(source);
                }
                balance = balance.saturating_sub(amount.cents());
            }
            Body::Open(_) | Body::Close(_) => {}
        }
    }
    while balance < left {
        candidates.extend(unranked.drain(..).map(|(source, claim)| rank(prover, &account, source, claim)));
        let Some(Candidate { source, cents, .. }) = candidates.pop() else { break };
        balance = balance.saturating_add(cents);
        chosen.push(source);
    }
    chosen
}

fn rank(prover: &impl Prover, payee: &Address, source: BlockId, claim: Claim) -> Candidate {
    let is_hers = payee_of(prover, &source) == Some(*payee);
    let bytes = if prover.listed_at(payee, &source).is_some() {
        ITEM_BYTES
    } else if !is_hers {
        return Candidate { rank: 0, source, cents: 0 };
    } else if let Some(start) = prover.start_before(&source) {
        let length = source.seq - start.head.seq;
        let stands_alone = length <= LOOK_AHEAD && spent(&chain(prover, &start, &source)) <= start.balance.into();
        (LEAF_BYTES + BLOCK_BYTES * length as usize) * if stands_alone { 1 } else { DEEP_SOURCE }
    } else {
        LEAF_BYTES + BLOCK_BYTES * Run::PAGE as usize
    };
    let cents = match claim {
        Claim::Late(lien) => u128::from(prover.judge(payee, &source).moved).saturating_sub(lien),
        Claim::Receive(receive) => prover.received(&receive).into(),
    };
    Candidate { rank: (cents << 32) / bytes as u128, source, cents: cents as u64 }
}

fn spent(chain: &[(BlockId, Body)]) -> u128 {
    let cents = |(_, body): &(BlockId, Body)| if let Body::Send { amount, .. } = body { amount.cents() } else { 0 };
    chain.iter().map(|block| u128::from(cents(block))).sum()
}

fn payee_of(prover: &impl Prover, send: &BlockId) -> Option<Address> {
    if let Body::Send { to, .. } = prover.block(send)?.body { Some(to) } else { None }
}

fn source_of(body: &Body) -> Option<BlockId> {
    if let Body::Receive { source } = body { Some(*source) } else { None }
}

/// The blocks after a base up to `last`, in order.
fn chain(prover: &impl Prover, start: &Start, last: &BlockId) -> Vec<(BlockId, Body)> {
    let (mut blocks, mut id) = (Vec::new(), *last);
    while id.seq > start.head.seq
        && let Some(block) = prover.block(&id)
    {
        let prev = block.prev_id().expect("an open is never held as a block");
        blocks.push((id, block.body));
        id = prev;
    }
    blocks.reverse();
    blocks
}
