//! Signed statements and rare messages: blocks with purposes, notes, standings, named winners, write-offs, closing orders and
//! disputes. Each is changed before it is signed, so that the change gets past the signature.

use kestrel_device::{ClosingMessage, NoteMessage, NoteStep, NoteTag, StandingMessage, WinnerMessage, WriteOffMessage};
use kestrel_lattice::fixture::{named_send, repayment, send};
use kestrel_lattice::{Block, BlockId, Body, ClosingOrder, Day, Domain, Hash, Run, WinnerBatch, debts::WriteOff};
use kestrel_light::{Query, Question, Request, WatchRequest};
use kestrel_node::Message;
use kestrel_proof::{AccountStanding, Evidence, Finding};
use kestrel_store::MemoryDisk;
use kestrel_sync::session::{self, DisputeList};
use kestrel_wallet::note::{Note, NoteReceipt, RequestName, SignedNote};
use kestrel_wallet::sealed_note::SealedNote;

use super::light::{USED, check_victim};
use super::peer::{Pair, mutated};
use crate::cheat::keep;
use crate::input::Input;
use crate::world::{CHEAT, VICTIM, WORLD};

/// The victim is a full node, a certified one, a light wallet or a relay.
pub fn statements(bytes: &[u8]) {
    let mut input = Input(bytes);
    let mut pair = match input.below(4) {
        0 => Pair::new(MemoryDisk::default(), CHEAT),
        1 => Pair::with_light_cheat(None),
        2 => Pair::light(USED.with(MemoryDisk::copy), CHEAT),
        _ => Pair::with_light_cheat(Some(USED.with(MemoryDisk::copy))),
    };
    let mut signed = vec![WORLD.head(CHEAT)];
    pair.run(4);
    for _ in 0..24 {
        if input.is_empty() {
            break;
        }
        let own = signed[input.below(signed.len())];
        let any = if input.below(2) == 0 { own } else { WORLD.blocks[input.below(WORLD.blocks.len())].0 };
        let messages = match input.below(12) {
            0..=2 => vec![block(&mut input, own, any, &mut signed)],
            3 => note(&mut input, own),
            4 => vec![standing(&mut input, any)],
            5 => vec![order_of_agency(&mut input, any)],
            6 => vec![query(&mut input, any)],
            7 => {
                let blocks = vec![(*any.account.0.first_chunk().unwrap(), any.seq)];
                let list = DisputeList { checkpoint: 2, has_rivals: true, minutes_left: 1, blocks };
                vec![session::Message::Disputes(mutated(&mut input, list)).into()]
            }
            10 | 11 => vec![winners(&mut input, own)],
            _ => {
                let sample = &super::MESSAGES[input.below(super::MESSAGES.len())];
                vec![mutated(&mut input, Message::decode(sample).unwrap())]
            }
        };
        messages.iter().for_each(|message| pair.tell(message.encode()));
        pair.run(input.below(3));
    }
    pair.run(3);
    check_victim(&mut pair);
}

fn block(input: &mut Input, prev: BlockId, named: BlockId, signed: &mut Vec<BlockId>) -> Message {
    let victim = WORLD.people[VICTIM].address();
    let body = match input.below(5) {
        0 => send(victim, 1 + input.below(9000) as u64),
        1 => repayment(victim, 1 + input.below(9000) as u64, named),
        2 => named_send(victim, 1, Hash::default()),
        3 => WORLD.fixture.close(prev.account, victim),
        _ => Body::send(victim, 1.try_into().unwrap(), Day(20_000).minute_in_send()),
    };
    let block = Block::after(&prev, mutated(input, body));
    let id = WORLD.fixture.network.id(&block);
    signed.push(id);
    keep(id, Evidence::of_run(Run::of_block(block, WORLD.people[CHEAT].key.sign_block(&id))))
}

pub fn signed_note(input: &mut Input, send: BlockId) -> SignedNote {
    let (payee, request) = (WORLD.people[VICTIM].address(), Some(RequestName::of_key(b"a")));
    let note = Note { send, payee, request, time: 1, words: "maize, 2 kg".to_owned().try_into().unwrap() };
    SignedNote::sign(&WORLD.fixture.network, &WORLD.people[CHEAT].key, mutated(input, note))
}

fn note(input: &mut Input, send: BlockId) -> Vec<Message> {
    let (cheat, victim, note) = (&WORLD.people[CHEAT].key, &WORLD.people[VICTIM], signed_note(input, send));
    let relayed = |step| NoteMessage::Relayed(NoteTag { note: [1; 8], attempt: 0 }, step);
    let messages = match input.below(3) {
        0 => vec![NoteMessage::Note(note.into())],
        1 => vec![NoteMessage::Receipt(NoteReceipt::sign(cheat, send).into())],
        _ => vec![
            relayed(NoteStep::Search { payee: victim.address(), relays_left: input.byte() }),
            relayed(NoteStep::Sealed(SealedNote::seal(&note, cheat, &victim.key.public()).unwrap())),
        ],
    };
    messages.into_iter().map(|message| Message::Note(mutated(input, message))).collect()
}

fn standing(input: &mut Input, head: BlockId) -> Message {
    let (network, dead_forks, unpaid) = (&WORLD.fixture.network, vec![head.hash], Some(head.into()));
    let flag = postcard::from_bytes(&[1, input.below(6) as u8]).unwrap_or(None);
    let finding = Finding { head, checkpoint: 2, serial: 1, flag, is_forked: true, dead_forks, unpaid, order: None };
    let standing = AccountStanding::sign(network, &WORLD.fixture.ledger, mutated(input, finding));
    let fields = (network.ledger().address().prefix(), vec![standing], vec![((1u8, 1u64), [1u64; 16])]);
    let message: StandingMessage = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap();
    mutated(input, message).into()
}

/// A stolen ledger key can reject any payment until it is replaced, so this names blocks only in the cheat's account.
fn winners(input: &mut Input, own: BlockId) -> Message {
    let network = &WORLD.fixture.network;
    let (checkpoint, seq, hash) = mutated(input, ((9, Hash::default()), own.seq, own.hash));
    let batch = WinnerBatch::sign(network, &WORLD.fixture.ledger, checkpoint, vec![BlockId { seq, hash, ..own }]);
    let fields = (network.ledger().address().prefix(), Some(batch), vec![((1u8, 1u64), [1u64; 16])]);
    let message: WinnerMessage = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap();
    mutated(input, message).into()
}

fn order_of_agency(input: &mut Input, named: BlockId) -> Message {
    let (network, agency) = (&WORLD.fixture.network, &WORLD.people[0].key);
    if input.below(2) == 0 {
        let (heir, last_checkpoint) = mutated(input, (WORLD.people[0].address(), 9));
        let order = ClosingOrder::sign(network, agency, named.account, heir, last_checkpoint);
        return Message::Closing(ClosingMessage::Orders(vec![kestrel_lattice::ClosingInstruction::without_terms(
            named.account,
            order,
        )]));
    }
    let write_off = mutated(input, WriteOff::of(&WORLD.lattice(usize::MAX)));
    let signature = agency.sign(Domain::WriteOff, &write_off.digest(network));
    Message::WriteOff(WriteOffMessage::Supply(write_off, signature))
}

fn query(input: &mut Input, named: BlockId) -> Message {
    let (cheat, blocks, payees) = (&WORLD.people[CHEAT], vec![named], vec![named.account]);
    let request = match input.below(3) {
        0 => Request::Head { held: Some(named), is_chain_lost: true },
        1 => Request::Check { blocks, payees },
        _ => Request::Watch(WatchRequest { blocks, payees, ..WatchRequest::default() }),
    };
    let question = Question { challenge: [input.byte(); 16], asker: cheat.address(), request: mutated(input, request) };
    let query = Query::sign(&WORLD.fixture.network, &cheat.key, question, Evidence::default()).into();
    kestrel_light::Message::Query { label: 1000 + u32::from(input.byte()), hops_left: u8::MAX, query }.into()
}
