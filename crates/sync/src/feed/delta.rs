//! A few checkpoints and their blocks, coded against the [`Past`] that both ends share.
//!
//! A bundle learns its model from its own contents, and a push has too little for that. Here an account is a place among those
//! that are anchored, and a receive is a place among the unclaimed sends. Sequence numbers, hashes and heads all follow.
//!
//! A checkpoint's blocks come in *rounds*. A round has the next block of some accounts, as four lists:
//!
//! | List | Each is coded as |
//! |---|---|
//! | ordinary sends, by payer | payer, payee, amount and minute |
//! | claims of recent sends | a place among those |
//! | claims of older sends | that send's account and place |
//! | anything else | the whole block |

use std::collections::{BTreeMap, VecDeque};

use kestrel_coder::{Bit, Coder, Number, Reader, Writer};
use kestrel_lattice::{
    Acct, Address, Amount, Block, BlockId, BlockStore, Body, Chain, ChainLink, Checkpoint, Lattice, RECENTLY_ANCHORED,
    Signature,
};

use super::past::{Past, Payment};

pub(super) const MOST_CHECKPOINTS: u64 = 64;
/// More rounds mean a long chain, which a bundle packs better.
const MOST_ROUNDS: usize = 256;
/// A bucket of addresses has between 2^this accounts and twice as many.
const BUCKET_BITS: u32 = 5;
/// Most amounts are multiples of one of these.
const UNITS: [u64; 3] = [50, 5, 1];
/// No block takes more bytes.
const LONGEST_BLOCK: u64 = 1024;
/// A bundle is smaller if more than one block in so many would go whole.
const ONE_WHOLE_IN: usize = 8;

/// The checkpoints after one number and up to another, unless a bundle would do better.
pub(super) fn encode(lattice: &Lattice<impl BlockStore>, after: u64, last: u64) -> Option<Vec<u8>> {
    let (bytes, is_bundle_smaller) = encode_any(lattice, after, last)?;
    if is_bundle_smaller { None } else { Some(bytes) }
}

/// The same, unless that is only because of claims that come before their sends. It also says whether that is so.
pub(super) fn encode_any(lattice: &Lattice<impl BlockStore>, after: u64, last: u64) -> Option<(Vec<u8>, bool)> {
    let (past, network) = (Past::at(lattice, after)?, lattice.network());
    if last - after > MOST_CHECKPOINTS || network.is_before_handover(after + 1) || network.is_repeat(after + 1) {
        return None;
    }
    let checkpoints = (after + 1..=last).map(|number| lattice.checkpoints_numbered(number).next());
    let checkpoints: Vec<Checkpoint> = checkpoints.collect::<Option<_>>()?;
    if checkpoints.iter().any(|it| it.handover.is_some()) || !checkpoints.last()?.is_signed() {
        return None;
    }
    let bits = lattice.store().addresses().max(1).ilog2().saturating_sub(BUCKET_BITS);
    let mut stream = Stream::new(Writer::new(), past, bits);
    stream.coder.below(MOST_CHECKPOINTS, last - after - 1);
    let link = |it: &Checkpoint| ChainLink { number: it.number, heads: it.heads.len(), is_signed: it.is_signed() };
    let mut links = Vec::from_iter(checkpoints.iter().map(link));
    // The reader may have to pass these on in steps, and each of those must end at a signature.
    links.split_inclusive_mut(|link| link.number.is_multiple_of(super::STEP)).for_each(Chain::thin);
    for (checkpoint, link) in checkpoints.iter().zip(links) {
        let pending = stream.blocks_up_to(&checkpoint.heads)?;
        if stream.checkpoint(pending)? != checkpoint.heads {
            return None;
        }
        stream.signature(if link.is_signed { checkpoint.signature } else { Signature::default() });
    }
    if (stream.whole_blocks - stream.early_claims) * ONE_WHOLE_IN > stream.blocks.len() {
        return None;
    }
    let is_bundle_smaller = stream.whole_blocks * ONE_WHOLE_IN > stream.blocks.len();
    Some((stream.coder.finish(), is_bundle_smaller))
}

/// Inserts what follows this number, and settles. None if it is corrupt or forged, and the lattice is then unchanged.
pub(super) fn admit(lattice: &mut Lattice<impl BlockStore>, after: u64, bytes: &[u8]) -> Option<()> {
    let (blocks, checkpoints) = decode(lattice, after, bytes)?;
    let network = lattice.network();
    let is_authentic = !network.is_before_handover(after + 1)
        && Chain::uncovered(network, &checkpoints).is_none()
        && !checkpoints.iter().any(|checkpoint| checkpoint.is_forged(network))
        && blocks.iter().all(|(_, block)| network.admits(block).is_ok());
    if !is_authentic {
        return None;
    }
    for (id, block) in &blocks {
        lattice.insert_with_proof(id, block, None);
    }
    for checkpoint in &checkpoints {
        lattice.insert_checkpoint(checkpoint);
    }
    lattice.update();
    Some(())
}

type Blocks = Vec<(BlockId, Block)>;

fn decode(lattice: &Lattice<impl BlockStore>, after: u64, bytes: &[u8]) -> Option<(Blocks, Vec<Checkpoint>)> {
    let mut stream = Stream::new(Reader::new(bytes), Past::at(lattice, after)?, 0);
    // A block takes a few bits at least, and a few bytes must not cause much work.
    stream.most_blocks = stream.most_blocks.min(4 * bytes.len());
    let count = stream.coder.below(MOST_CHECKPOINTS, 0) + 1;
    let mut prev = lattice.counted_hash(after)?;
    let mut checkpoints = Vec::new();
    for number in after + 1..=after + count {
        let heads = stream.checkpoint(Pending::new())?;
        let signature = stream.signature(Signature::default());
        let checkpoint = Checkpoint { number, prev, heads, signature, handover: None };
        prev = checkpoint.hash(lattice.network());
        checkpoints.push(checkpoint);
    }
    stream.coder.check().ok()?;
    Some((stream.blocks, checkpoints))
}

/// Each account's blocks that a writer has yet to code. A reader has none.
type Pending = BTreeMap<Address, VecDeque<Block>>;

/// Each method writes what it is given or reads that, as a [`Coder`] does.
struct Stream<'a, C, S> {
    coder: C,
    past: Past<'a, S>,
    /// How many leading bits of an address name its bucket.
    bits: u32,
    models: Box<Models>,
    minute: Option<u32>,
    unclaimed: Vec<Payment>,
    /// The blocks so far, each after those that it names, and the last of each account among them.
    blocks: Blocks,
    heads: BTreeMap<Address, BlockId>,
    rounds: usize,
    whole_blocks: usize,
    /// How many of those a writer has found to be claims whose sends come later.
    early_claims: usize,
    most_blocks: usize,
}

#[derive(Default)]
struct Models {
    has_round: Bit,
    /// For each list, in a checkpoint's first round and in the others.
    counts: [[Number; 2]; 4],
    is_first_round: bool,
    payer_gap: Number,
    is_multiple: [Bit; UNITS.len() - 1],
    amounts: [Number; UNITS.len()],
    minutes: Number,
    claim_gap: Number,
    depth: Number,
    is_signed: Bit,
    has_tag: Bit,
}

impl<'a, C: Coder, S: BlockStore> Stream<'a, C, S> {
    fn new(mut coder: C, past: Past<'a, S>, bits: u32) -> Self {
        Self {
            bits: coder.below(32, bits.into()) as u32,
            coder,
            unclaimed: past.unclaimed(),
            past,
            models: Box::default(),
            minute: None,
            blocks: Vec::new(),
            heads: BTreeMap::new(),
            rounds: 0,
            whole_blocks: 0,
            early_claims: 0,
            most_blocks: RECENTLY_ANCHORED,
        }
    }

    /// The blocks that lead from what has been coded to these heads.
    fn blocks_up_to(&self, heads: &[BlockId]) -> Option<Pending> {
        let (lattice, mut pending) = (self.past.lattice, Pending::new());
        for head in heads {
            let first = self.head(&head.account).map_or(0, |coded| coded.seq + 1);
            let account = lattice.account(&head.account)?;
            let blocks = (first..=head.seq).map(|seq| Some(lattice.block(lattice.winner(account, seq)?)));
            pending.insert(head.account, blocks.collect::<Option<_>>()?);
        }
        pending.retain(|_, blocks| !blocks.is_empty());
        Some(pending)
    }

    /// Codes one checkpoint's blocks, and returns its heads.
    fn checkpoint(&mut self, mut pending: Pending) -> Option<Vec<BlockId>> {
        let first = self.blocks.len();
        let lasts = BTreeMap::from_iter(pending.iter().filter_map(|(account, it)| Some((*account, it.back()?.seq))));
        self.models.is_first_round = true;
        while self.models.has_round.code(&mut self.coder, !pending.is_empty()) {
            let before = self.blocks.len();
            self.sends(&mut pending)?;
            self.recent_claims(&mut pending)?;
            self.old_claims(&mut pending)?;
            // A claim may only be waiting for its send, so a block goes whole once nothing else can.
            let is_stuck = self.blocks.len() == before;
            self.whole_blocks(&mut pending, &lasts, is_stuck)?;
            self.rounds += 1;
            if self.blocks.len() == before || self.rounds > MOST_ROUNDS {
                return None;
            }
            self.models.is_first_round = false;
        }
        let heads = BTreeMap::from_iter(self.blocks[first..].iter().map(|(id, _)| (id.account, *id)));
        Some(heads.into_values().collect())
    }

    fn sends(&mut self, pending: &mut Pending) -> Option<()> {
        let sends = take(pending, |block| match block.body {
            Body::Send { to, amount, minute, purpose: None, tag: _, due: None } => {
                Some((self.name(&block.account)?, self.name(&to)?, u64::from(amount), minute, block.body.tag()))
            }
            _ => None,
        });
        let count = self.count(0, sends.len())?;
        // The payers' buckets rise, by about this power of two at a time.
        let low_bits = self.bits.saturating_sub(count.max(1).ilog2() + 1);
        let mut bucket = 0u64;
        for index in 0..count {
            let (payer, payee, amount, minute, tag) = sends.get(index).copied().unwrap_or_default();
            let gap = payer.bucket.saturating_sub(bucket);
            let high = self.models.payer_gap.code(&mut self.coder, gap >> low_bits);
            let low = self.coder.below(1 << low_bits, gap % (1 << low_bits));
            bucket = high.checked_mul(1 << low_bits)?.checked_add(bucket + low).filter(|it| it >> self.bits == 0)?;
            let payer = self.account_in(bucket, payer)?;
            let payee = self.account(payee)?;
            let (amount, minute) = (self.amount(amount)?, self.minute(minute)?);
            let (tag, lattice) = (self.tag(tag), self.past.lattice);
            self.append(lattice.address(payer), Body::send(lattice.address(payee), amount, minute).with_tag(tag))?;
        }
        Some(())
    }

    fn tag(&mut self, tag: Option<u64>) -> Option<u64> {
        if !self.models.has_tag.code(&mut self.coder, tag.is_some()) {
            return None;
        }
        Some(self.coder.bits(u64::BITS, tag.unwrap_or(0)))
    }

    fn recent_claims(&mut self, pending: &mut Pending) -> Option<()> {
        let mut ages = Vec::new();
        if !pending.is_empty() {
            let by_send: BTreeMap<&Payment, u64> = self.unclaimed.iter().rev().zip(0..).collect();
            ages = take(pending, |block| by_send.get(&(block.source_id()?, block.account)).copied());
            ages.sort_unstable();
        }
        // Each claim takes its send off the list, so the next is counted from the same place.
        let mut age = 0u64;
        for index in 0..self.count(1, ages.len())? {
            let gap = ages.get(index).map_or(0, |wanted| wanted - index as u64 - age);
            age = age.checked_add(self.models.claim_gap.code(&mut self.coder, gap))?;
            let place = self.unclaimed.len().checked_sub(usize::try_from(age).ok()?)?.checked_sub(1)?;
            let (source, payee) = self.unclaimed.remove(place);
            self.append(payee, Body::Receive { source })?;
        }
        Some(())
    }

    fn old_claims(&mut self, pending: &mut Pending) -> Option<()> {
        let claims = take(pending, |block| {
            let source = block.source_id()?;
            let (payer, name) = (self.past.lattice.account(&source.account)?, self.name(&source.account)?);
            if self.past.payment(payer, source.seq)? != (source, block.account) {
                return None;
            }
            Some((name, u64::from(self.past.height(payer) - 1 - source.seq)))
        });
        for index in 0..self.count(2, claims.len())? {
            let (name, depth) = claims.get(index).copied().unwrap_or_default();
            let payer = self.account(name)?;
            let depth = u32::try_from(self.models.depth.code(&mut self.coder, depth)).ok()?;
            let (source, payee) = self.past.payment(payer, (self.past.height(payer) - 1).checked_sub(depth)?)?;
            self.append(payee, Body::Receive { source })?;
        }
        Some(())
    }

    /// `lasts` has each account's last sequence number in this checkpoint. A claim whose send comes later still goes at once, or
    /// all the claims that wait behind it would go whole too.
    fn whole_blocks(&mut self, pending: &mut Pending, lasts: &BTreeMap<Address, u32>, is_stuck: bool) -> Option<()> {
        let mut encoded = take(pending, |block| {
            let source = block.source_id()?;
            let last = lasts.get(&source.account).copied().or_else(|| Some(self.head(&source.account)?.seq));
            if last < Some(source.seq) { postcard::to_stdvec(block).ok() } else { None }
        });
        self.early_claims += encoded.len();
        if is_stuck && encoded.is_empty() {
            encoded =
                take(pending, |block| block.source_id().map_or_else(|| postcard::to_stdvec(block).ok(), |_| None));
        }
        if is_stuck && encoded.is_empty() {
            encoded = take(pending, |block| postcard::to_stdvec(block).ok());
        }
        for index in 0..self.count(3, encoded.len())? {
            let mut bytes = encoded.get(index).cloned().unwrap_or_default();
            if bytes.len() as u64 >= LONGEST_BLOCK {
                return None;
            }
            bytes.resize(self.coder.below(LONGEST_BLOCK, bytes.len() as u64) as usize, 0);
            self.bytes(&mut bytes);
            let block: Block = postcard::from_bytes(&bytes).ok()?;
            if block.prev_id() != self.head(&block.account) {
                return None;
            }
            self.whole_blocks += 1;
            self.push(block)?;
        }
        Some(())
    }

    fn signature(&mut self, mut signature: Signature) -> Signature {
        if self.models.is_signed.code(&mut self.coder, signature != Signature::default()) {
            self.bytes(&mut signature.0);
        }
        signature
    }

    fn head(&self, account: &Address) -> Option<BlockId> {
        self.heads.get(account).copied().or_else(|| self.past.head(account))
    }

    fn append(&mut self, account: Address, body: Body) -> Option<()> {
        self.push(Block::after(&self.head(&account)?, body))
    }

    fn push(&mut self, block: Block) -> Option<()> {
        self.coder.check().ok()?;
        let id = self.past.lattice.network().id(&block);
        if let Body::Send { to, .. } = block.body {
            self.unclaimed.push((id, to));
        }
        self.heads.insert(id.account, id);
        self.blocks.push((id, block));
        Some(())
    }
}

/// An account's bucket, and its place in that.
#[derive(Clone, Copy, Default)]
struct Name {
    bucket: u64,
    place: usize,
}

/// Single values.
impl<C: Coder, S: BlockStore> Stream<'_, C, S> {
    fn count(&mut self, list: usize, count: usize) -> Option<usize> {
        let model = &mut self.models.counts[list][usize::from(self.models.is_first_round)];
        let count = usize::try_from(model.code(&mut self.coder, count as u64)).ok()?;
        if count <= self.most_blocks - self.blocks.len() { Some(count) } else { None }
    }

    fn name(&self, address: &Address) -> Option<Name> {
        let account = self.past.lattice.account(address)?;
        let bucket = address.prefix().checked_shr(u64::BITS - self.bits).unwrap_or(0);
        let place = self.past.bucket(self.bits, bucket)?.iter().position(|(other, _)| *other == account)?;
        Some(Name { bucket, place })
    }

    fn account(&mut self, name: Name) -> Option<Acct> {
        let bucket = self.coder.below(1 << self.bits, name.bucket);
        self.account_in(bucket, name)
    }

    fn account_in(&mut self, bucket: u64, name: Name) -> Option<Acct> {
        let accounts = self.past.bucket(self.bits, bucket)?;
        let total = accounts.iter().map(|(_, weight)| weight).sum();
        Some(self.coder.share(total, |point| {
            let (mut place, mut start) = (0, 0);
            while place + 1 < accounts.len()
                && if C::READS { start + accounts[place].1 <= point } else { place < name.place }
            {
                start += accounts[place].1;
                place += 1;
            }
            (accounts[place].0, start, accounts[place].1)
        }))
    }

    fn amount(&mut self, cents: u64) -> Option<Amount> {
        let mut unit = 0;
        while let Some(model) = self.models.is_multiple.get_mut(unit)
            && !model.code(&mut self.coder, cents.is_multiple_of(UNITS[unit]))
        {
            unit += 1;
        }
        let units = self.models.amounts[unit].code(&mut self.coder, cents / UNITS[unit]);
        Amount::try_from(units.checked_mul(UNITS[unit])?).ok()
    }

    fn minute(&mut self, minute: u32) -> Option<u32> {
        self.minute = match self.minute {
            None => Some(self.coder.below(1 << 32, minute.into()) as u32),
            Some(last) => {
                let later = self.models.minutes.code_signed(&mut self.coder, i64::from(minute) - i64::from(last));
                Some(u32::try_from(later.checked_add(last.into())?).ok()?)
            }
        };
        self.minute
    }

    fn bytes(&mut self, bytes: &mut [u8]) {
        for byte in bytes {
            *byte = self.coder.below(256, (*byte).into()) as u8;
        }
    }
}

/// Takes each account's next block, if `code` makes something of it. They come in order of address.
fn take<T>(pending: &mut Pending, code: impl Fn(&Block) -> Option<T>) -> Vec<T> {
    let mut taken = Vec::new();
    pending.retain(|_, blocks| {
        if let Some(coded) = blocks.front().and_then(&code) {
            taken.push(coded);
            blocks.pop_front();
        }
        !blocks.is_empty()
    });
    taken
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::MemoryStore;
    use kestrel_lattice::fixture::{Fixture, mint, repayment, send};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ACCOUNTS: usize = 200;

    /// A ledger, and a reader that has what it had anchored some checkpoints ago.
    struct World {
        fixture: Fixture,
        rng: StdRng,
        ledger: Lattice<MemoryStore>,
        reader: Lattice<MemoryStore>,
        heads: Vec<BlockId>,
        unclaimed: Vec<(BlockId, usize)>,
    }

    impl World {
        fn new(seed: u64) -> Self {
            let fixture = Fixture::new(1);
            let [ledger, reader] = [(); 2].map(|()| Lattice::new(fixture.network.clone(), MemoryStore::default()));
            let rng = StdRng::seed_from_u64(seed);
            let mut world = Self { fixture, rng, ledger, reader, heads: Vec::new(), unclaimed: Vec::new() };
            (0..ACCOUNTS).for_each(|_| world.enrol());
            world.add(0, mint(1 << 40));
            for account in 1..ACCOUNTS {
                let source = world.add(0, send(world.heads[account].account, 1 << 30));
                world.add(account, Body::Receive { source });
            }
            world.anchor();
            for at in world.ledger.refs(0..world.ledger.len()) {
                world.reader.insert(&world.ledger.id(at), &world.ledger.block(at), None);
            }
            world.reader.insert_checkpoint(&world.ledger.checkpoints_numbered(1).next().unwrap());
            world.reader.update();
            world
        }

        fn enrol(&mut self) {
            let open = self.fixture.open(self.heads.len() as u64);
            let id = self.fixture.network.id(&open);
            self.ledger.insert(&id, &open, None);
            self.heads.push(id);
        }

        fn add(&mut self, account: usize, body: Body) -> BlockId {
            let block = Block::after(&self.heads[account], body);
            self.heads[account] = self.fixture.network.id(&block);
            self.ledger.insert(&self.heads[account], &block, None);
            self.heads[account]
        }

        /// Most sends are claimed within seconds.
        fn trade(&mut self, payments: usize) {
            for _ in 0..payments {
                let (payer, payee) = (self.rng.random_range(1..ACCOUNTS), self.rng.random_range(1..self.heads.len()));
                let amount = Amount::try_from(self.rng.random_range(1..400u64) * 5).unwrap();
                let minute = 30_000_000 + self.rng.random_range(0..2);
                let paid = self.add(payer, Body::send(self.heads[payee].account, amount, minute));
                self.unclaimed.push((paid, payee));
                if self.rng.random_bool(0.9) {
                    let first = if self.rng.random_bool(0.1) { 0 } else { self.unclaimed.len().saturating_sub(30) };
                    let (source, payee) = self.unclaimed.remove(self.rng.random_range(first..self.unclaimed.len()));
                    self.add(payee, Body::Receive { source });
                }
            }
        }

        fn anchor(&mut self) {
            self.ledger.update();
            let (heads, (number, prev)) = (self.ledger.propose(10_000).heads, self.ledger.last_checkpoint());
            let Fixture { network, ledger, .. } = &self.fixture;
            self.ledger.insert_checkpoint(&Checkpoint::sign(network, ledger, number + 1, prev, heads));
            self.ledger.update();
        }

        /// Returns its size.
        fn push(&mut self, after: u64) -> usize {
            let bytes = encode(&self.ledger, after, self.ledger.last_checkpoint().0)
                .expect("these are mostly ordinary payments");
            assert_eq!(admit(&mut self.reader, after, &bytes), Some(()));
            assert_eq!(self.reader.last_checkpoint(), self.ledger.last_checkpoint());
            bytes.len()
        }
    }

    #[test]
    fn a_payment_takes_under_six_bytes_beside_the_signatures() {
        let (mut world, mut bytes) = (World::new(0), 0);
        for _ in 0..20 {
            for _ in 0..4 {
                world.trade(25);
                world.anchor();
            }
            bytes += world.push(world.reader.last_checkpoint().0);
        }
        assert!(bytes < 2000 * 6 + 30 * size_of::<Signature>(), "{bytes} bytes");
    }

    #[test]
    fn any_blocks_reach_a_reader_that_has_others_of_its_own() {
        for seed in 0..4 {
            let mut world = World::new(seed);
            for round in 0..30 {
                let after = world.reader.last_checkpoint().0;
                for _ in 0..world.rng.random_range(1..10) {
                    let payments = world.rng.random_range(20..100);
                    world.trade(payments);
                    let (account, other) = (world.rng.random_range(1..ACCOUNTS), world.heads[1]);
                    match world.rng.random_range(0..6) {
                        0 => world.enrol(),
                        1 => _ = world.add(account, repayment(other.account, 5, other)),
                        2 => _ = world.add(account, Body::Receive { source: other }),
                        3 => _ = world.add(account, send(Address([7; 32]), u64::MAX >> 1)),
                        _ => {}
                    }
                    world.anchor();
                }
                // An account that the ledger lacks, and a rival of a block that is on its way.
                let account = world.reader.account(&world.heads[2].account).unwrap();
                let head = world.reader.id(world.reader.winner(account, world.reader.anchored(account) - 1).unwrap());
                for block in [world.fixture.open(1000 + round), Block::after(&head, send(head.account, 1))] {
                    world.reader.insert(&world.fixture.network.id(&block), &block, None);
                }
                world.reader.update();
                world.push(after);
                world.push(after);
            }
        }
    }

    #[test]
    fn a_changed_or_shortened_push_adds_nothing_that_the_ledger_has_not_signed() {
        let mut world = World::new(0);
        for _ in 0..2 {
            world.trade(30);
            world.enrol();
            world.anchor();
        }
        let (bytes, held) = (encode(&world.ledger, 1, world.ledger.last_checkpoint().0).unwrap(), world.reader.len());
        for place in 0..bytes.len() - 8 {
            let mut changed = bytes.clone();
            changed[place] ^= 1 << (place % 8);
            for bad in [&changed[..], &bytes[..place]] {
                assert_eq!(admit(&mut world.reader, 1, bad), None, "at byte {place}");
                assert_eq!((world.reader.len(), world.reader.last_checkpoint().0), (held, 1));
            }
        }
        world.push(1);
    }

    #[test]
    fn a_delta_brings_optional_fields_and_a_tag_takes_few_bytes() {
        let [plain, tagged] = [false, true].map(|has_tags| {
            let mut town = kestrel_lattice::town::Town::new(&[500, 500]);
            town.anchor();
            let mut reader = Lattice::new(town.fixture.network.clone(), town.lattice.store().clone());
            for number in 0..60 {
                town.sign(2, send(town.heads[1].account, 1).with_tag(has_tags.then_some(number << 57)));
            }
            town.send_with_optional_fields(1);
            town.anchor();
            let after = reader.last_checkpoint().0;
            let bytes = encode(&town.lattice, after, town.lattice.last_checkpoint().0).unwrap();
            admit(&mut reader, after, &bytes).unwrap();
            assert_eq!(reader.digest(), town.lattice.digest());
            bytes.len()
        });
        assert!(tagged <= plain + 60 * 8 + 8, "{tagged} against {plain}");
    }
}
