//! The frames of `mesh`: any distances, asks and answers, from an enrolled neighbour.

use kestrel_device::Message;
use kestrel_lattice::Domain;
use kestrel_light::{Query, Question, wire};
use kestrel_mesh::wire::{Frame, Item, Reader, Stream};
use kestrel_mesh::{Answer, Ask, Asker, Distances, Heartbeat, Kind, Tier};
use kestrel_proof::Evidence;
use kestrel_store::MemoryDisk;

use super::floor::question;
use super::light::{USED, check_victim};
use super::peer::{Pair, mutated};
use crate::input::Input;
use crate::world::{CHEAT, PEOPLE, WORLD};

const KINDS: [Kind; 3] = [Kind::Watch, Kind::Check, Kind::Head];

/// The cheat says what the input does, to a certified node or a relay. An honest ask on a new link must still get its answer.
pub fn neighbour(bytes: &[u8]) {
    let mut input = Input(bytes);
    let mut pair = Pair::on_mesh(if input.below(2) == 0 { None } else { Some(USED.with(MemoryDisk::copy)) });
    for label in 0..12 {
        let frame = match input.below(6) {
            _ if input.is_empty() => break,
            0 => Frame { distances: Some(mutated(&mut input, Distances::AT_LEDGER)), ..Frame::default() },
            1 => {
                let heartbeat = mutated(&mut input, Heartbeat { minute: 0, serial: 0, body: vec![0; 65] });
                Frame { heartbeat: Some(heartbeat), credit: input.below(2) as u32, ..Frame::default() }
            }
            2 => {
                let Some(item) = items(&pair).pop() else { continue };
                frame_of(Stream::ALL[input.below(3)], &mutated(&mut input, item))
            }
            _ => {
                let kind = input.byte();
                let (question, evidence) = (mutated(&mut input, question(CHEAT, kind)), Evidence::default());
                let ask = sign(CHEAT, KINDS[usize::from(kind % 3)], question, mutated(&mut input, evidence));
                let frame = ask_frame(label, if input.below(8) == 0 { mutated(&mut input, ask) } else { ask });
                if input.below(8) == 0 { mutated(&mut input, frame) } else { frame }
            }
        };
        pair.tell(Message::Mesh(frame).encode());
        run(&mut pair, input.below(3));
    }
    check_victim(&mut pair);

    // The victim may have hung up on the cheat, and banned it for half a minute.
    run(&mut pair, 100);
    pair.relink();
    pair.said.clear();
    let honest = sign(PEOPLE - 1, Kind::Watch, question(PEOPLE - 1, 0), Evidence::default());
    let digest = wire::query_of(&honest.question).unwrap().digest(&WORLD.fixture.network);
    pair.tell(Message::Mesh(ask_frame(0, honest)).encode());
    run(&mut pair, 8);
    let is_its_answer = |item| {
        let Item::Answer { is_held, follows, signer, body, .. } = item else { return false };
        let answer = Answer { is_held, follows, signer: signer.unwrap_or_default(), body };
        wire::report_of(&WORLD.fixture.network, &answer).is_some_and(|it| it.signed.confirmation.query == digest)
    };
    assert!(items(&pair).into_iter().any(is_its_answer), "it had no answer");
}

/// The victim hears no frame of the cheat's own device, which would break into the streams.
fn run(pair: &mut Pair, steps: usize) {
    for _ in 0..steps {
        pair.step(|message| if matches!(message, Message::Mesh(_)) { Vec::new() } else { vec![message.encode()] });
    }
}

fn sign(asker: usize, kind: Kind, question: Question, evidence: Evidence) -> Ask {
    let (network, asker, challenge) = (&WORLD.fixture.network, &WORLD.people[asker], question.challenge);
    let body = wire::body_of(&Query::sign(network, &asker.key, question, evidence));
    let question =
        kestrel_mesh::Question { asker: Asker(asker.address().0), kind, needs: Tier::Certified, challenge, body };
    let ask = Ask { question, serial: challenge[0].into(), anchor: [0; 16], seal: Vec::new() };
    let signature = asker.key.sign(Domain::FloodedQuery, &network.subject(&ask.subject()));
    Ask { seal: postcard::to_stdvec(&(asker.enrolment.as_ref().unwrap(), signature)).unwrap(), ..ask }
}

fn ask_frame(label: u64, ask: Ask) -> Frame {
    frame_of(ask.question.kind.stream(), &Item::Ask { label, links: 0, idle_seconds: 0, ask, search: None })
}

fn frame_of(stream: Stream, item: &Item) -> Frame {
    let mut frame = Frame::default();
    frame.chunks[stream as usize] = item.to_bytes();
    frame
}

/// Those that the victim has sent to the cheat.
fn items(pair: &Pair) -> Vec<Item> {
    let (mut readers, mut items) = (<[Reader; 3]>::default(), Vec::new());
    for message in &pair.said {
        let Message::Mesh(frame) = message else { continue };
        for stream in Stream::ALL {
            items.extend(readers[stream as usize].read(stream, &frame.chunks[stream as usize]).unwrap());
        }
    }
    items
}
