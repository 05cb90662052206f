//! Makes a proof of funds: the payer's base, her chain since, and for just enough of her receives the same again.
//!
//! The receives that it leaves out are `waiting` for the reader, which does no harm to a send that the rest covers.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use kestrel_lattice::{Address, BlockId, Body, Verdict};

use crate::{BaseId, Evidence, Judgement, Prover, Run, RunProof};

/// About the bytes of a base with its root and a signature, of a block, and of an item in a leaf's list.
const BASE_BYTES: usize = 1100;
const BLOCK_BYTES: usize = 60;
const ITEM_BYTES: usize = 150;
/// A payer's chain is read this far back to guess whether her payment needs sources of its own.
const LOOK_AHEAD: usize = 32;
/// So many blocks are shown to link the winner of a fork to a leaf.
const FORK_DEPTH: usize = 256;
/// A page ends once so many blocks have been read for it. Those that the reader says it holds take no bytes.
const MOST_READ: usize = 1 << 16;
/// So many items of each list of a leaf are shown unasked.
const SHOWN: usize = 4;

/// The evidence would be larger than was allowed, or some of it is not held.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TooLarge;

/// A proof of funds for one send, of about `most` bytes at most.
pub fn prove(prover: &impl Prover, send: &BlockId, most: usize) -> Result<Evidence, TooLarge> {
    let mut builder = Builder::new(prover);
    builder.add_payment(send, most)?;
    Ok(builder.finish())
}

/// Gathers evidence, with no base or block twice.
pub struct Builder<'a, P> {
    prover: &'a P,
    /// For each base: the sends that its lists must speak of, and how many other items they show.
    bases: BTreeMap<BaseId, (Vec<BlockId>, usize)>,
    /// The runs, by the block that they follow and the block that they were made for.
    runs: BTreeMap<(BlockId, BlockId), Run>,
    progress: Progress,
    bytes: usize,
    /// How many blocks it has read to choose sources.
    read: usize,
}

/// What a reader has been shown, so that a long proof can come in pages with nothing twice.
#[derive(Default)]
pub struct Progress {
    /// The bases of earlier pages.
    bases: BTreeSet<BaseId>,
    /// For a base, a block up to which the chain from it has been shown.
    chains: BTreeMap<BaseId, BlockId>,
    /// The sends whose funds are shown, or will be once `needed` is empty.
    proved: BTreeSet<BlockId>,
    needed: Vec<BlockId>,
}

impl Progress {
    /// Whether there is another page.
    pub fn has_more(&self) -> bool {
        !self.needed.is_empty()
    }

    /// How many things it remembers.
    pub fn size(&self) -> usize {
        self.bases.len() + self.proved.len() + self.needed.len()
    }
}

impl<'a, P: Prover> Builder<'a, P> {
    /// Starts with nothing.
    pub fn new(prover: &'a P) -> Self {
        Self::resume(prover, Progress::default())
    }

    /// Starts on the next page.
    pub fn resume(prover: &'a P, progress: Progress) -> Self {
        Self { prover, bases: BTreeMap::new(), runs: BTreeMap::new(), progress, bytes: 0, read: 0 }
    }

    /// The reader holds this block's chain.
    pub fn skip_chain(&mut self, head: BlockId) {
        self.progress.chains.extend(self.prover.start_before(&head).map(|start| ((head.account, start.number), head)));
    }

    /// About how many bytes it has.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a base. Its lists will speak of `sends`, and show at least `recent` other items.
    pub fn add_base(&mut self, id: BaseId, sends: &[BlockId], recent: usize) {
        if sends.is_empty() && recent == 0 && self.progress.bases.contains(&id) {
            return;
        }
        self.bytes += ITEM_BYTES * sends.len() + if self.bases.contains_key(&id) { 0 } else { BASE_BYTES };
        let (listed, shown) = self.bases.entry(id).or_insert((Vec::new(), SHOWN));
        listed.extend(sends);
        *shown = recent.max(*shown);
    }

    /// Adds an account's newest base, if it has one.
    pub fn add_newest_base(&mut self, account: &Address, sends: &[BlockId]) {
        self.prover.newest(account).into_iter().for_each(|base| self.add_base((*account, base.number), sends, 0));
    }

    /// Adds the blocks from sequence number `from` to `id`, and what proves them, unless that is over `most` bytes.
    pub fn add_run(&mut self, from: u32, id: &BlockId, most: usize) -> Result<(), TooLarge> {
        let (run, leaf) = self.prover.run(from, id, most / BLOCK_BYTES).ok_or(TooLarge)?;
        let bytes = bytes_of(&run);
        if bytes > most {
            return Err(TooLarge);
        }
        leaf.into_iter().for_each(|leaf| self.add_base(leaf, &[*id], 0));
        let (lowest, highest) = (BlockId { seq: 0, ..*id }, BlockId { seq: u32::MAX, ..*id });
        let shorter = self
            .runs
            .extract_if((run.after, lowest)..=(run.after, highest), |_, it| run.bodies.starts_with(&it.bodies));
        self.bytes -= shorter.map(|(_, shorter)| bytes_of(&shorter)).sum::<usize>();
        self.bytes += bytes;
        self.runs.insert((run.after, *id), run);
        Ok(())
    }

    /// Adds what lets a reader judge a send, as far as about `most` bytes in all allow. After an error it has
    /// a part of that, which is still true.
    pub fn add_payment(&mut self, send: &BlockId, most: usize) -> Result<(), TooLarge> {
        let mut needed = vec![*send];
        while let Some(send) = needed.pop() {
            if !self.progress.proved.contains(&send) {
                needed.extend(self.add_send(&send, most.checked_sub(self.bytes).ok_or(TooLarge)?)?);
            }
        }
        Ok(())
    }

    /// Adds about `page` bytes towards the proofs of these sends, and then of those that earlier pages began. No one
    /// chain may take over `most` bytes.
    pub fn add_page(&mut self, sends: &[BlockId], page: usize, most: usize) {
        for send in sends.iter().rev() {
            // Its verdict may have changed.
            self.progress.proved.remove(send);
            self.progress.needed.push(*send);
            self.link_to_leaf(send, page.saturating_sub(self.bytes));
        }
        while self.bytes < page
            && self.read < MOST_READ
            && let Some(send) = self.progress.needed.pop()
        {
            if !self.progress.proved.contains(&send) {
                let sources = self.add_send(&send, most).inspect_err(|_| _ = self.add_alone(&send, page));
                self.progress.needed.extend(sources.unwrap_or_default());
            }
        }
    }

    /// All that it has, and where the next page starts.
    pub fn finish_page(mut self) -> (Evidence, Progress) {
        let mut progress = std::mem::take(&mut self.progress);
        progress.bases.extend(self.bases.keys());
        (self.finish(), progress)
    }

    /// All that it has.
    pub fn finish(self) -> Evidence {
        let (mut roots, mut bases) = (BTreeMap::new(), Vec::new());
        for (base, root) in self.bases.iter().filter_map(|(id, (sends, shown))| self.prover.base(*id, sends, *shown)) {
            roots.extend(root.map(|root| (root.number, root)));
            bases.push(base);
        }
        Evidence { roots: roots.into_values().collect(), bases, runs: self.runs.into_values().collect() }
    }

    /// For a send whose place is anchored and that no leaf lists: the blocks from there to the payer's head, if they fit.
    /// Nothing else can show its fate to a payee who claimed it on a disk that she has lost.
    fn link_to_leaf(&mut self, send: &BlockId, most: usize) {
        let prover = self.prover;
        if let Some(Body::Send { to, .. }) = prover.block(send).map(|block| block.body)
            && let Some(payer) = prover.newest(&send.account).filter(|payer| payer.head.seq >= send.seq)
            && prover.listed_at(&to, send).is_none()
            && self.add_run(send.seq, &payer.head, most).is_ok()
        {
            self.add_base((send.account, payer.number), &[*send], 0);
        }
    }

    /// Adds one send with its own account's past. Returns the sources that must be shown too.
    fn add_send(&mut self, send: &BlockId, most: usize) -> Result<Vec<BlockId>, TooLarge> {
        let prover = self.prover;
        let Some(start) = prover.start_before(send) else { return self.add_settled(send, most).map(|()| Vec::new()) };
        if let Some(rival) = prover.rival(send) {
            self.add_run(rival.seq, &rival, most)?;
        }
        let shown = self.progress.chains.get(&(send.account, start.number)).copied();
        if shown.is_none_or(|shown| !prover.leads_to(send, &shown)) {
            let last_shown = shown.filter(|shown| prover.leads_to(shown, send)).unwrap_or(start.head);
            self.add_run(last_shown.seq + 1, send, most)?;
            self.progress.chains.insert((send.account, start.number), *send);
        }
        self.add_base((send.account, start.number), &[], 0);
        self.progress.proved.insert(*send);
        let chain = chain(prover, send, start.head.seq + 1);
        self.read += chain.len();
        if prover.judge(send).verdict == Verdict::Lost {
            let ids = chain.iter().rev().map(|(id, _)| *id);
            self.progress.proved.extend(ids.take_while(|id| prover.judge(id).verdict == Verdict::Lost));
            return Ok(Vec::new());
        }

        let (mut balance, mut chosen) = (i128::from(start.balance), Vec::new());
        let (mut unpriced, mut cheapest) = (start.waiting.clone(), BinaryHeap::new());
        for (id, body) in chain {
            match body {
                Body::Receive { source } => unpriced.push(source),
                Body::Mint { amount } => balance += i128::from(amount.cents()),
                Body::Send { .. } => {
                    // A reader calls a send unfunded only if none of the receives before it is waiting.
                    let judged = prover.judge(&id);
                    balance -= i128::from(judged.moved);
                    while balance < 0 || judged.verdict == Verdict::Unfunded {
                        cheapest.extend(unpriced.drain(..).map(|source| offer(prover, &send.account, source)));
                        let Some((_, source, cents)) = cheapest.pop() else { break };
                        balance += i128::from(cents);
                        chosen.push(source);
                    }
                    self.progress.proved.insert(id);
                }
                Body::Open(_) => {}
            }
        }
        let late: BTreeSet<&BlockId> = start.waiting.iter().collect();
        let is_short = prover.judge(send).verdict == Verdict::Unfunded;
        chosen.retain(|source| {
            if self.progress.proved.contains(source) && !late.contains(source) {
                return false;
            }
            let listed = prover.listed_at(&send.account, source);
            // These two leaves may be all that shows that an old proof of the source is void.
            let covering = prover.newest(&source.account).filter(|it| is_short && source.seq <= it.head.seq);
            if let Some(payer) = covering.filter(|_| listed.is_none()) {
                self.add_base((source.account, payer.number), &[], 0);
                self.add_base((send.account, start.number), &[*source], 0);
            }
            let shown_by = listed.or(late.contains(source).then_some(start.number));
            shown_by.into_iter().for_each(|number| self.add_base((send.account, number), &[*source], 0));
            listed.is_none()
        });
        // The last of one payer's sends is taken first, and its chain is read once for them all.
        chosen.sort_by_key(|source| source.seq);
        Ok(chosen)
    }

    /// For a send that is anchored or dead: both parties' leaves, and if they are few, the blocks that lead from its
    /// place, or from the fork that it lost, to the payer's head.
    pub fn add_settled(&mut self, send: &BlockId, most: usize) -> Result<(), TooLarge> {
        let payer = self.prover.newest(&send.account).ok_or(TooLarge)?;
        self.progress.proved.insert(*send);
        self.add_base((send.account, payer.number), &[*send], 0);
        let (from, blocks) = self.prover.rival(send).map_or((send.seq, LOOK_AHEAD), |rival| (rival.seq, FORK_DEPTH));
        // A light wallet may lack the blocks between two leaves.
        let anchor = self.prover.first_anchor(send).unwrap_or(payer);
        self.add_base((send.account, anchor.number), &[*send], 0);
        _ = self.add_run(from, &anchor.head, most.min(blocks * BLOCK_BYTES));
        // Of an id that nobody ever signed, there is no more to show than what has its place.
        let Some(block) = self.prover.block(send) else { return Ok(()) };
        if let Body::Send { to, .. } = block.body {
            self.add_newest_base(&to, &[*send]);
        }
        match self.prover.judge(send) {
            Judgement { is_final: true, verdict, .. } if verdict != Verdict::Lost => Ok(()),
            _ => self.add_run(self.prover.rival(send).map_or(1, |rival| rival.seq), send, most),
        }
    }

    /// Adds a block with no more than shows who signed it, unless that is over `most` bytes.
    pub fn add_alone(&mut self, id: &BlockId, most: usize) -> Result<(), TooLarge> {
        self.add_run(id.seq, id, most)?;
        let open = self.prover.base((id.account, 0), &[], 0).map(|_| 0);
        let number = open.or_else(|| Some(self.prover.newest(&id.account)?.number)).ok_or(TooLarge)?;
        self.add_base((id.account, number), &[], 0);
        Ok(())
    }
}

fn bytes_of(run: &Run) -> usize {
    let signers = if let Some(RunProof::Aggregated(_, keys)) = &run.proof { keys.len() } else { 0 };
    BLOCK_BYTES * run.bodies.len() + 200 * signers
}

/// The blocks from sequence number `from` to `last`, in order, as far back as they are held.
fn chain(prover: &impl Prover, last: &BlockId, from: u32) -> Vec<(BlockId, Body)> {
    let (mut blocks, mut next) = (Vec::new(), Some(*last));
    while let Some((id, block)) = next.filter(|id| id.seq >= from).and_then(|id| Some((id, prover.block(&id)?))) {
        next = block.prev_id();
        blocks.push((id, block.body));
    }
    blocks.reverse();
    blocks
}

/// A source's rank, which is the money that it brings for each byte that it is likely to take, and that money.
fn offer(prover: &impl Prover, payee: &Address, source: BlockId) -> (u128, BlockId, u64) {
    let is_hers = |body: Body| matches!(body, Body::Send { to, .. } if to == *payee);
    let is_listed = prover.listed_at(payee, &source).is_some();
    let bytes = match prover.start_before(&source) {
        _ if is_listed => ITEM_BYTES,
        Some(start) if prover.block(&source).is_some_and(|block| is_hers(block.body)) => {
            let length = (source.seq - start.head.seq) as usize;
            let sent =
                |(_, body): (_, Body)| if let Body::Send { amount, .. } = body { amount.cents().into() } else { 0 };
            let spent = || chain(prover, &source, start.head.seq + 1).into_iter().map(sent).sum::<u128>();
            let stands_alone = length <= LOOK_AHEAD && spent() <= start.balance.into();
            (BASE_BYTES + BLOCK_BYTES * length) * if stands_alone { 1 } else { 8 }
        }
        _ => return (0, source, 0),
    };
    let cents = prover.judge_claim(payee, &source).moved;
    ((u128::from(cents) << 32) / bytes as u128, source, cents)
}
