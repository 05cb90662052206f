//! The floor under routes: any distances, flooded queries and answers, from an enrolled neighbour.

use kestrel_light::{Distances, FloodedQuery, Message, Query, Question, Report, Request, SlotKey};
use kestrel_proof::Evidence;
use kestrel_store::MemoryDisk;

use super::light::{USED, check_victim};
use super::peer::{Pair, mutated};
use crate::input::Input;
use crate::world::{CHEAT, PEOPLE, WORLD};

/// The cheat floods what the input says, through a certified node or a relay. An honest query must still get its answer.
pub fn neighbour(bytes: &[u8]) {
    let mut input = Input(bytes);
    let mut pair = Pair::with_light_cheat(if input.below(2) == 0 { None } else { Some(USED.with(MemoryDisk::copy)) });
    pair.run(3);
    for _ in 0..12 {
        let message = match input.below(4) {
            _ if input.is_empty() => break,
            0 => Message::Distances(mutated(&mut input, Distances { ledger: Some(0), certified: Some(64) })),
            1 => {
                let Some((key, report)) = answers(&pair).last() else { continue };
                Message::FloodedReport(mutated(&mut input, key), mutated(&mut input, report))
            }
            _ => {
                let question = question(CHEAT, input.byte());
                let (question, evidence) = (mutated(&mut input, question), mutated(&mut input, Evidence::default()));
                let flooded = sign(CHEAT, input.edge(), input.byte().into(), question, evidence);
                Message::FloodedQuery(if input.below(8) == 0 { mutated(&mut input, flooded) } else { flooded })
            }
        };
        pair.tell(kestrel_node::Message::from(message).encode());
        pair.run(input.below(3));
    }
    check_victim(&mut pair);

    // The victim may have hung up on the cheat, and banned it for half a minute.
    pair.run(100);
    pair.relink();
    let asker = PEOPLE - 1;
    let honest = sign(asker, 1, 0, question(asker, 0), Evidence::default());
    let digest = honest.query.digest(&WORLD.fixture.network);
    pair.tell(kestrel_node::Message::from(Message::FloodedQuery(honest)).encode());
    pair.run(8);
    assert!(answers(&pair).any(|(_, report)| report.signed.confirmation.query == digest), "it had no answer");
}

/// `kind` picks its purpose.
fn question(asker: usize, kind: u8) -> Question {
    let open = WORLD.fixture.network.open_id(WORLD.people[asker].address());
    let head = Question::for_head([kind; 16], open);
    match kind % 3 {
        0 => Question::watching(head.challenge, head.asker, vec![open]),
        1 => Question { request: Request::Check { blocks: vec![open], payees: Vec::new() }, ..head },
        _ => head,
    }
}

fn sign(asker: usize, number: u64, minute: u32, question: Question, evidence: Evidence) -> Box<FloodedQuery> {
    let (network, asker) = (&WORLD.fixture.network, &WORLD.people[asker]);
    let query = Query::sign(network, &asker.key, question, evidence);
    Box::new(FloodedQuery::sign(network, &asker.key, asker.enrolment.clone().unwrap(), number, minute, query))
}

/// Those that the victim has sent to the cheat.
fn answers(pair: &Pair) -> impl Iterator<Item = (SlotKey, Box<Report>)> {
    pair.said.iter().filter_map(|message| match message {
        kestrel_node::Message::Light(Message::FloodedReport(key, report)) => Some((*key, report.clone())),
        _ => None,
    })
}
