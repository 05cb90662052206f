//! What one end of a link sends the other of one account.

use kestrel_lattice::{Address, BlockId, Hash, Verdict};
use kestrel_proof::{Builder, Prover, Start};

use super::{Host, PROOF_BYTES};
use crate::{Interest, Position};

/// A position lists so many of its sender's own heads, and as many of the reader's.
pub(super) const MOST_HEADS: usize = 4;
/// The most bytes of one account's chain in one update.
pub(super) const CHAIN_BYTES: usize = 3 << 20;
/// A leaf that covers a carrier's block comes with the blocks between, if they take no more bytes than this.
const LINK_BYTES: usize = 4 << 10;
/// A wallet that has lost its chain gets so many of its last anchored blocks back, so that it can spot a retry.
pub(crate) const RETURNED_BLOCKS: u32 = 64;
/// So many items of each list of a leaf are shown to its owner, and so many to others.
const SHOWN_TO_OWNER: usize = 256;
const SHOWN: usize = 16;
/// An owner whose leaf has not changed gets it again after so many checkpoints, so that her proofs are fresh.
const REFRESH_AFTER: u64 = 1800;

#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub our_salt: u64,
    pub their_salt: u64,
    /// Whether this end is a light wallet.
    pub is_light: bool,
    pub is_peer_light: bool,
}

/// One account on one link.
#[derive(Default)]
pub(super) struct Watched {
    pub theirs: Option<Position>,
    /// The part of our position that matters to the peer, as it was last sent.
    told: Option<Position>,
    /// The heads and the base that have been sent, and may still be on their way.
    sent: Vec<BlockId>,
    sent_base: Option<(u64, u32, [u8; 8])>,
    /// The rivals of its heads that have been sent. Its position does not show whether they came, so they go only once.
    rivals: Vec<BlockId>,
}

fn tag(salt: u64, hash: &Hash) -> [u8; 8] {
    Address(blake3::hash(&[&salt.to_le_bytes()[..], &hash.0].concat()).into()).prefix().to_be_bytes()
}

/// Each head of a peer's position, if it is known here.
pub(super) fn resolve(
    prover: &impl Prover,
    account: &Address,
    salt: u64,
    position: &Position,
) -> impl Iterator<Item = Option<BlockId>> {
    position.heads.iter().map(move |name| find(prover, account, salt, name))
}

fn find(prover: &impl Prover, account: &Address, salt: u64, (seq, said): &(u32, [u8; 8])) -> Option<BlockId> {
    prover.ids_at(account, *seq).into_iter().find(|id| tag(salt, &id.hash) == *said)
}

/// The last block of a branch that is not held, if it is beyond the anchored ones or has lost to one.
fn gap_before(prover: &impl Prover, head: &BlockId, anchored: u32) -> Option<BlockId> {
    let lineage = std::iter::successors(Some(*head), |id| prover.block(id)?.prev_id());
    lineage
        .take_while(|id| id.seq > anchored || prover.judge(id).verdict == Verdict::Lost)
        .last()
        .filter(|id| prover.block(id).is_none())
}

/// Adds an anchored block, and the last ones before it.
pub(crate) fn add_past(builder: &mut Builder<impl Prover>, id: &BlockId) {
    _ = builder.add_run(id.seq.saturating_sub(RETURNED_BLOCKS), id, CHAIN_BYTES);
    builder.add_newest_base(&id.account, &[]);
}

impl Watched {
    /// Adds what the peer lacks and wants. Returns our position, if it should be told that.
    pub fn visit<H: Host>(
        &mut self,
        host: &H,
        builder: &mut Builder<H::Prover>,
        ends: Ends,
        prefix: u64,
        interest: Interest,
    ) -> Option<Position> {
        let (prover, is_answer, is_confirmed) = (host.prover(), self.theirs.is_some(), host.is_confirmed(prefix));
        let mut ours =
            Position { account: prefix.to_be_bytes(), interest, is_answer, is_confirmed, ..Position::default() };
        ours.is_overdue = ends.is_peer_light && host.is_overdue(prefix);
        let mut echoed = Vec::new();
        for account in prover.accounts(prefix) {
            let (base, heads) = (prover.newest(&account), prover.heads(&account));
            ours.is_cheat |= prover.is_cheat(&account);
            // A full node makes its own leaves.
            let leaf = base.as_ref().filter(|base| base.number > 0 && ends.is_peer_light);
            self.send_difference(prover, builder, ends.their_salt, &account, leaf, &heads);
            if ends.is_light {
                let anchored = base.as_ref().map_or(0, |base| base.head.seq);
                let gaps = heads.iter().filter_map(|head| gap_before(prover, head, anchored)).take(MOST_HEADS);
                ours.gaps.extend(gaps.map(|id| (id.seq, tag(ends.our_salt, &id.hash))));
            }
            ours.base = base.map(|base| (base.number, base.head.seq, tag(ends.our_salt, &base.digest)));
            ours.heads.extend(heads.iter().take(MOST_HEADS).map(|id| (id.seq, tag(ends.our_salt, &id.hash))));
            let own = |theirs| resolve(prover, &account, ends.their_salt, theirs).take(theirs.own_heads.into());
            let theirs = self.theirs.iter().flat_map(own);
            echoed.extend(theirs.take(MOST_HEADS).flatten().map(|id| (id.seq, tag(ends.our_salt, &id.hash))));
        }
        ours.own_heads = ours.heads.len().try_into().unwrap_or(u8::MAX);
        // A full node's position changes all the time, but a wallet needs to hear only whether its own blocks are held.
        let matters = match ends.is_light {
            true => Position { heads: [&ours.heads[..], &echoed].concat(), ..ours.clone() },
            false => Position { base: None, heads: echoed.clone(), own_heads: 0, ..ours.clone() },
        };
        echoed.retain(|head| !ours.heads.contains(head));
        ours.heads.extend(echoed);

        let is_asked = self.theirs.as_ref().is_some_and(|theirs| match theirs.interest {
            Interest::None => false,
            Interest::Owner => true,
            Interest::Fate | Interest::Blocks => {
                interest != Interest::None || ends.is_peer_light && ours.base.is_some()
            }
        });
        let was_interested = self.told.as_ref().is_some_and(|told| told.interest != Interest::None);
        let is_due = match ends.is_light {
            true => is_asked || was_interested || interest != Interest::None,
            false => is_asked || interest == Interest::Owner,
        };
        (is_due && self.told.replace(matters.clone()) != Some(matters)).then_some(ours)
    }

    /// Whether neither end has anything more to say of it. A full node speaks only when it is spoken to.
    pub fn is_over(&self, ends: Ends) -> bool {
        let wants = |position: &Option<Position>| position.as_ref().is_some_and(|it| it.interest != Interest::None);
        let is_owners = self.told.as_ref().is_some_and(|told| told.interest == Interest::Owner);
        !(wants(&self.theirs) && ends.is_peer_light || ends.is_light && wants(&self.told) || is_owners)
    }

    /// Notes that a head is on its way.
    pub fn note_sent(&mut self, head: BlockId) {
        self.sent.truncate(16 * MOST_HEADS);
        self.sent.insert(0, head);
    }

    /// Supposes that nothing sent has been kept, unless the peer has said so. Returns whether anything was sent.
    pub fn forget_sent(&mut self) -> bool {
        self.sent_base.take().is_some() | !std::mem::take(&mut self.sent).is_empty()
    }

    /// Takes the peer's new position. If that has gone back, the peer has compacted, and may have let go of what was sent.
    pub fn hear(&mut self, position: Position) {
        let height = |position: &Position| position.heads.iter().map(|(seq, _)| *seq).max();
        let has_less = |old: &Position| {
            position.base < old.base || position.own_heads < old.own_heads || height(&position) < height(old)
        };
        if self.theirs.as_ref().is_some_and(has_less) {
            self.forget_sent();
            self.rivals.clear();
        }
        // It has dropped what it was told, or has yet to get that.
        self.told.take_if(|told| told.is_answer && !position.is_answer);
        self.theirs = Some(position);
    }

    /// Adds the blocks up to `head` that the peer lacks, and a base if it is not known to hold any block before them.
    pub fn send_branch<P: Prover>(&mut self, prover: &P, builder: &mut Builder<P>, salt: u64, head: &BlockId) {
        let held: Vec<BlockId> = self.held(prover, salt, &head.account).collect();
        if held.iter().any(|held| prover.leads_to(head, held)) {
            return;
        }
        self.note_sent(*head);
        let common = held.iter().filter(|held| prover.leads_to(held, head)).map(|held| held.seq).max();
        let start = prover.start_before(head).or_else(|| prover.newest(&head.account));
        let is_near =
            |common: &u32| start.as_ref().is_none_or(|start| start.head.seq.saturating_sub(*common) <= RETURNED_BLOCKS);
        if common.filter(is_near).is_some_and(|common| builder.add_run(common + 1, head, CHAIN_BYTES).is_ok()) {
            return;
        }
        let is_owner = self.theirs.as_ref().is_some_and(|theirs| theirs.interest == Interest::Owner);
        match start {
            Some(start) if prover.leads_to(&start.head, head) => {
                builder.add_base((head.account, start.number), &[], if is_owner { SHOWN_TO_OWNER } else { SHOWN });
                _ = builder.add_run(start.head.seq + 1, head, CHAIN_BYTES);
                if is_owner {
                    _ = builder.add_run((start.head.seq + 1).saturating_sub(RETURNED_BLOCKS), &start.head, CHAIN_BYTES);
                }
            }
            // It is a loser that forks below a leaf, or its past is missing here.
            start => {
                start.into_iter().for_each(|start| builder.add_base((head.account, start.number), &[], 0));
                _ = builder.add_run(1, head, CHAIN_BYTES);
            }
        }
    }

    /// The heads that the peer holds or will, as far as they are known here.
    fn held(&self, prover: &impl Prover, salt: u64, account: &Address) -> impl Iterator<Item = BlockId> {
        let said = self.theirs.iter().flat_map(move |theirs| resolve(prover, account, salt, theirs)).flatten();
        said.chain(self.sent.iter().copied().filter(|sent| sent.account == *account))
    }

    fn send_difference<P: Prover>(
        &mut self,
        prover: &P,
        builder: &mut Builder<P>,
        salt: u64,
        account: &Address,
        base: Option<&Start>,
        heads: &[BlockId],
    ) {
        let Some(theirs) = self.theirs.clone().filter(|theirs| theirs.interest != Interest::None) else { return };
        let resolved: Vec<Option<BlockId>> = resolve(prover, account, salt, &theirs).collect();
        if theirs.interest != Interest::Fate {
            // A peer that may be ahead sends first. If it turns out to be on another branch, ours follows.
            let unknown = theirs.heads.iter().zip(&resolved).filter(|(_, held)| held.is_none());
            let highest_unknown = unknown.map(|((seq, _), _)| *seq).max().filter(|_| !theirs.is_answer);
            for head in heads.iter().filter(|head| Some(head.seq) > highest_unknown) {
                self.send_branch(prover, builder, salt, head);
            }
        }
        for gap in theirs.gaps.iter().filter_map(|name| find(prover, account, salt, name)) {
            if !self.sent.contains(&gap) && prover.block(&gap).is_some() {
                self.note_sent(gap);
                let start = prover.start_before(&gap);
                start.iter().for_each(|start| builder.add_base((*account, start.number), &[], SHOWN));
                let from = start.map(|start| start.head.seq + 1).or_else(|| Some(prover.rival(&gap)?.seq));
                _ = builder.add_run(from.unwrap_or(gap.seq), &gap, CHAIN_BYTES);
            }
        }
        for head in resolved.iter().flatten().filter(|head| prover.judge(head).verdict == Verdict::Lost) {
            if let Some(rival) = prover.rival(head).filter(|rival| !self.rivals.contains(rival)) {
                self.rivals.truncate(4 * MOST_HEADS);
                self.rivals.insert(0, rival);
                self.note_sent(rival);
                _ = builder.add_payment(head, builder.bytes() + PROOF_BYTES);
            }
        }
        if let Some(base) = base {
            self.send_base(builder, salt, &theirs, base, resolved.iter().flatten());
        }
    }

    /// Adds our leaf if it is newer than the peer's, and covers blocks that the peer holds, or is the peer's own.
    fn send_base<'a>(
        &mut self,
        builder: &mut Builder<impl Prover>,
        salt: u64,
        theirs: &Position,
        base: &Start,
        their_heads: impl Iterator<Item = &'a BlockId>,
    ) {
        let ours = (base.number, base.head.seq, tag(salt, &base.digest));
        let (number, seq, digest) = theirs.base.max(self.sent_base).unwrap_or_default();
        let is_owner = theirs.interest == Interest::Owner;
        let covers_more = base.head.seq > seq && theirs.heads.iter().any(|(head, _)| *head > seq);
        let is_due =
            covers_more || is_owner && (ours.2 != digest || base.number.saturating_sub(number) >= REFRESH_AFTER);
        if base.number <= number || !is_due {
            return;
        }
        self.sent_base = Some(ours);
        builder.add_base((base.head.account, base.number), &[], if is_owner { SHOWN_TO_OWNER } else { SHOWN });
        if let Some(lowest) = their_heads.map(|head| head.seq).filter(|head| *head > seq).min() {
            _ = builder.add_run(lowest + 1, &base.head, LINK_BYTES);
        }
    }
}
