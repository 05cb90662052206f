//! The single checkpoints of a roll-up, for a reader that has counted it.
//!
//! **Invariant:** a reader gives out only checkpoints that lead to the roll-up's signed hash, each under a signature of the ledger's.
//!
//! The reader holds every block and knows each account's last head. So the bytes say only how far back the account's first head
//! is, and then the anchors (`anchors.rs`) of the blocks from there on. That takes about a byte for each payment.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_coder::{Bit, Bodies, Coder, Entry, Number, Reader, Segment, Writer};
use kestrel_lattice::{BlockStore, Chain, ChainLink, Checkpoint, Lattice, LocalBody, Ref, RollUp, Signature};

use super::contents::spans;
use super::{anchors, format};

/// Some consecutive winners of one account.
#[derive(Clone, Copy)]
struct Tail {
    head: Ref,
    len: u32,
}

/// These checkpoints, which must count singly. None if they are too many for a roll-up.
pub fn encode(lattice: &Lattice<impl BlockStore>, numbers: RangeInclusive<u64>) -> Option<Vec<u8>> {
    let (mut heads, mut links, mut signatures) = (Vec::new(), Vec::new(), Vec::new());
    for (place, number) in (0_u32..).zip(numbers) {
        let before = heads.len();
        for head in lattice.heads_anchored_by(number) {
            let fields = lattice.fields(head);
            heads.push((lattice.address(fields.account), fields.seq, head, place));
        }
        if heads.len() > RollUp::MOST_BLOCKS {
            return None;
        }
        let checkpoint = lattice.store().checkpoint_by_refs(lattice.counted_index(number)).0;
        links.push(ChainLink { number, heads: heads.len() - before, is_signed: checkpoint.is_signed() });
        signatures.push(checkpoint.signature);
    }
    heads.sort_unstable();
    let (mut tails, mut anchors) = (Vec::new(), Vec::new());
    for of_account in heads.chunk_by(|a, b| a.0 == b.0) {
        let (start, first_seq) = (anchors.len(), of_account[0].1);
        for &(_, seq, _, place) in of_account {
            let end = start + (seq - first_seq) as usize + 1;
            if end > RollUp::MOST_BLOCKS {
                return None;
            }
            anchors.resize(end, place);
        }
        tails.push(Tail { head: of_account[of_account.len() - 1].2, len: (anchors.len() - start) as u32 });
    }
    Chain::thin(&mut links);
    for (signature, _) in signatures.iter_mut().zip(links).filter(|(_, link)| !link.is_signed) {
        *signature = Signature::default();
    }
    let mut writer = Writer::new();
    code(&mut writer, lattice, &mut tails, &mut anchors, &mut signatures)?;
    Some(writer.finish())
}

/// The checkpoints of a roll-up that has left a gap. None if the bytes are anything else.
pub fn decode(lattice: &Lattice<impl BlockStore>, roll_up: &RollUp, bytes: &[u8]) -> Option<Vec<Checkpoint>> {
    let mut tails = Vec::from_iter(lattice.last_heads(roll_up.numbers()).into_iter().map(|head| Tail { head, len: 1 }));
    tails.sort_by_cached_key(|tail| lattice.address(lattice.fields(tail.head).account));
    let (mut anchors, mut signatures) = (Vec::new(), vec![Signature::default(); roll_up.numbers().count()]);
    let (bodies, blocks) = code(&mut Reader::new(bytes), lattice, &mut tails, &mut anchors, &mut signatures)?;

    let blank = |(number, signature)| Checkpoint { number, signature, ..Checkpoint::for_roll_up(&[]) };
    let mut checkpoints = Vec::from_iter(roll_up.numbers().zip(signatures).map(blank));
    for span in spans(&bodies) {
        for entry in span.clone().filter(|entry| entry + 1 == span.end || anchors[entry + 1] != anchors[*entry]) {
            checkpoints.get_mut(anchors[entry] as usize)?.heads.push(lattice.id(blocks[entry]));
        }
    }
    let (network, mut chain, mut hash) = (lattice.network(), Chain::default(), roll_up.prev);
    for checkpoint in &mut checkpoints {
        checkpoint.prev = hash;
        hash = checkpoint.hash(network);
        chain.add(checkpoint, hash);
    }
    let is_authentic = hash == roll_up.hash && chain.is_closed() && !checkpoints.iter().any(|it| it.is_forged(network));
    if is_authentic { Some(checkpoints) } else { None }
}

/// Writes what it is given, or fills it in. Returns the blocks of the tails, as bodies and by number.
fn code(
    coder: &mut impl Coder,
    lattice: &Lattice<impl BlockStore>,
    tails: &mut [Tail],
    anchors: &mut Vec<u32>,
    signatures: &mut [Signature],
) -> Option<(Bodies, Vec<Ref>)> {
    let (mut lengths, mut blocks) = (<[Number; 2]>::default(), Vec::new());
    for tail in tails.iter_mut() {
        let head = lattice.fields(tail.head);
        let model = &mut lengths[usize::from(matches!(head.body, LocalBody::Send { .. }))];
        let earlier = u32::try_from(model.code(coder, (tail.len - 1).into())).ok()?;
        let first = head.seq.checked_sub(earlier)?;
        if blocks.len() + earlier as usize >= RollUp::MOST_BLOCKS {
            return None;
        }
        tail.len = earlier + 1;
        blocks.extend(lattice.winners(head.account).take(head.seq + 1).iter_from(first));
    }
    let bodies = outline(lattice, tails, &blocks);
    anchors::code(coder, &bodies, signatures.len() as u32, anchors).ok()?;
    let mut signed = Bit::default();
    for signature in signatures {
        if signed.code(coder, *signature != Signature::default()) {
            format::bytes(coder, &mut signature.0);
        }
    }
    coder.check().ok()?;
    Some((bodies, blocks))
}

/// All that [`anchors::code`] reads of these blocks: the minute of a send, and the source of a receive.
fn outline(lattice: &Lattice<impl BlockStore>, tails: &[Tail], blocks: &[Ref]) -> Bodies {
    let places = BTreeMap::from_iter(blocks.iter().copied().zip(0..));
    let entry = |at: &Ref| match lattice.fields(*at).body {
        LocalBody::Send { amount, minute, .. } => Entry::Send { to: 0, amount: amount.cents(), minute },
        LocalBody::Receive { source, .. } => {
            let source = source.or_else(|| lattice.find(&lattice.block(*at).source_id()?));
            source
                .and_then(|it| places.get(&it))
                .map_or(Entry::ReceiveOutside, |place| Entry::Receive { source: *place })
        }
        LocalBody::Open | LocalBody::Mint { .. } | LocalBody::Close { .. } => Entry::ReceiveOutside,
    };
    let segments = (0..).zip(tails).map(|(account, tail)| Segment { account, len: tail.len });
    Bodies { accounts: tails.len() as u32, segments: segments.collect(), entries: blocks.iter().map(entry).collect() }
}
