//! The list of heads that says when each account of a backlog has arrived. See `journal/named-heads.md`.
//!
//! A node that advises on payments asks for it part by part, after the disputes and its request. So the list never queues up in
//! front of a warning or a piece. An account takes a height and 16 bits, and next to nothing if its blocks are all anchored.

use kestrel_coder::{Bit, Coder, Number, Reader, Writer};
use kestrel_lattice::{Acct, BlockStore, Hash, HeadKey, Lattice, NamedHead, NamedHeads, Ref};
use serde::{Deserialize, Serialize};

use crate::reconcile::Lead;

/// A part is about so many accounts, in about 5 KB.
const PART: usize = 2048;
/// So many parts are asked for at once, which fills a radio link.
const WINDOW: u32 = 3;
/// An account's winner is named, and so many of its other branches. Any one of those flags it.
const MOST_RIVALS: usize = 3;
/// That leaves room for accounts whose addresses start alike.
const MOST_HEADS: usize = 2 * (1 + MOST_RIVALS);

/// One part of the list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadList {
    /// Its number, from 0.
    pub part: u32,
    /// How many accounts it is about. The last part has fewer than the others, if need be none.
    pub accounts: u16,
    /// [`NamedHeads::checkpoint`].
    pub checkpoint: Option<(u64, Hash)>,
    /// The accounts' heads, range coded.
    pub coded: Vec<u8>,
}

/// What one end can tell of the blocks that its peer lacks.
pub struct Namer {
    key: HeadKey,
    mark: u32,
    checkpoint: Option<(u64, Hash)>,
    /// Each account, and whether that checkpoint anchors all its winners.
    accounts: Vec<(Lead, bool)>,
    /// How many parts have been asked for.
    asked: u32,
}

/// How far the other end is with the list.
pub struct Listener {
    /// The key of the fingerprints.
    pub key: HeadKey,
    /// The accounts that the list need not spell out, in its order.
    expected: std::vec::IntoIter<Lead>,
    heard: u32,
    asked: u32,
}

/// One account of the list.
#[derive(Default)]
struct Entry {
    /// Its [`NamedHead::start`], unless it is the next that the listener expects.
    start: Option<u32>,
    /// Each head's sequence number less the listener's height, and its fingerprint.
    heads: Vec<(i64, u16)>,
}

#[derive(Default)]
struct Model {
    is_expected: Bit,
    heads: Number,
    growth: Number,
}

impl Model {
    /// Writes this entry, or reads another.
    fn code(&mut self, coder: &mut impl Coder, entry: &Entry) -> Entry {
        let is_expected = self.is_expected.code(coder, entry.start.is_none());
        let start = if is_expected { None } else { Some(coder.below(1 << 32, entry.start.unwrap_or(0).into()) as u32) };
        let count = self.heads.code(coder, entry.heads.len() as u64).min(MOST_HEADS as u64);
        let head = |index: usize| {
            let (growth, fingerprint) = entry.heads.get(index).copied().unwrap_or_default();
            (self.growth.code_signed(coder, growth), coder.below(1 << 16, fingerprint.into()) as u16)
        };
        Entry { start, heads: (0..count as usize).map(head).collect() }
    }
}

impl Namer {
    /// For a reconciliation of the blocks below `mark`, and its [`crate::reconcile::Outcome::our_leads`].
    pub fn new(lattice: &Lattice<impl BlockStore>, key: HeadKey, mark: u32, accounts: Vec<Lead>) -> Self {
        // The peer may never count these checkpoints while the ledger's key is in question.
        let is_sure = lattice.equivocation().is_none() && !lattice.is_switching();
        let checkpoint = Some(lattice.last_checkpoint()).filter(|(number, _)| is_sure && *number > 0);
        let is_anchored = |account: Acct| is_sure && lattice.anchored(account) == lattice.height(account);
        let mut accounts = Vec::from_iter(accounts.into_iter().map(|lead| (lead, is_anchored(lead.account))));
        // The listener waits for the checkpoint in any account that it does not know.
        accounts.retain(|(lead, is_anchored)| {
            lead.height > 0 || !is_anchored || lead.has_twin || lattice.is_forked(lead.account)
        });
        Self { key, mark, checkpoint, accounts, asked: 0 }
    }

    /// The whole list, if it is so short that it delays nothing.
    pub fn if_short(&self, lattice: &Lattice<impl BlockStore>) -> Option<HeadList> {
        if self.accounts.len() <= PART / 8 { Some(self.part(lattice, 0)) } else { None }
    }

    /// The next part, and whether it is the last.
    pub fn next_part(&mut self, lattice: &Lattice<impl BlockStore>) -> (HeadList, bool) {
        let list = self.part(lattice, self.asked);
        self.asked += 1;
        let is_last = usize::from(list.accounts) < PART;
        (list, is_last)
    }

    fn part(&self, lattice: &Lattice<impl BlockStore>, part: u32) -> HeadList {
        let accounts = self.accounts.chunks(PART).nth(part as usize).unwrap_or_default();
        let (mut writer, mut model) = (Writer::new(), Model::default());
        for (lead, is_anchored) in accounts {
            model.code(&mut writer, &self.entry(lattice, lead, *is_anchored));
        }
        HeadList { part, accounts: accounts.len() as u16, checkpoint: self.checkpoint, coded: writer.finish() }
    }

    fn entry(&self, lattice: &Lattice<impl BlockStore>, lead: &Lead, is_anchored: bool) -> Entry {
        let address = lattice.address(lead.account);
        let mut heads = self.heads_of(lattice, lead.account, is_anchored);
        if lead.has_twin {
            let twins = lattice.accounts_starting(&address.0).filter(|twin| *twin != lead.account);
            heads.extend(twins.flat_map(|twin| self.heads_of(lattice, twin, false)).take(MOST_HEADS - heads.len()));
        }
        let name = |at: Ref| {
            let growth = i64::from(lattice.fields(at).seq) - i64::from(lead.height);
            (growth, NamedHead::fingerprint_of(&self.key, &lattice.store().hash(at)))
        };
        let start = if lead.height == 0 { Some(NamedHead::start_of(&address)) } else { None };
        Entry { start, heads: heads.into_iter().map(name).collect() }
    }

    fn heads_of(&self, lattice: &Lattice<impl BlockStore>, account: Acct, is_anchored: bool) -> Vec<Ref> {
        if is_anchored && !lattice.is_forked(account) {
            return Vec::new();
        }
        // No bundle could bring a loser that has no proof.
        let is_named = |at: &Ref| if lattice.is_winner(*at) { !is_anchored } else { lattice.is_provable(*at) };
        lattice.heads(account, self.mark).filter(is_named).take(1 + MOST_RIVALS).collect()
    }
}

impl Listener {
    /// For a reconciliation with this key, and its [`crate::reconcile::Outcome::their_leads`].
    pub fn new(key: HeadKey, expected: Vec<Lead>) -> Self {
        Self { key, expected: expected.into_iter(), heard: 0, asked: 0 }
    }

    /// How many more parts to ask for now.
    pub fn take_wants(&mut self) -> u32 {
        let wants = (self.heard + WINDOW).saturating_sub(self.asked);
        self.asked += wants;
        wants
    }

    /// A short list comes unasked, and may come again in answer.
    pub fn awaits(&self, list: &HeadList) -> bool {
        list.part == self.heard
    }

    /// None if no honest peer sends this.
    pub fn read(&mut self, lattice: &Lattice<impl BlockStore>, list: &HeadList) -> Option<NamedHeads> {
        let (mut reader, mut model) = (Reader::new(&list.coded), Model::default());
        let (mut heads, mut last_start) = (Vec::new(), None);
        for _ in 0..usize::from(list.accounts).min(PART) {
            let entry = model.code(&mut reader, &Entry::default());
            let (start, height) = match entry.start {
                Some(start) => (start, 0),
                None => {
                    self.expected.next().map(|it| (NamedHead::start_of(&lattice.address(it.account)), it.height))?
                }
            };
            for (growth, fingerprint) in entry.heads {
                let seq = u32::try_from(growth.checked_add(height.into())?).ok()?;
                heads.push(NamedHead { start, seq, fingerprint });
            }
            last_start = Some(start);
        }
        reader.check().ok()?;
        self.heard += 1;
        if usize::from(list.accounts) >= PART {
            Some(NamedHeads { heads, checkpoint: list.checkpoint, last_start })
        } else if self.expected.len() == 0 {
            Some(NamedHeads { heads, checkpoint: list.checkpoint, last_start: None })
        } else {
            None
        }
    }
}
