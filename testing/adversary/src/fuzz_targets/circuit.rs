//! A neighbour that works circuits by hand, and is the far end of one.

use kestrel_light::circuit::{Cell, CircuitId, Data, Join, Stream, Tunnel};
use kestrel_node::Message;
use kestrel_store::MemoryDisk;
use serde::{Deserialize, Serialize};

use super::light::{USED, check_victim};
use super::peer::{Pair, rare_messages};
use crate::world::{CHEAT, VICTIM, WITNESS, WORLD};

const ID: CircuitId = CircuitId { number: 1 << 20, is_senders: true };

/// What the neighbour does once its circuit is open.
#[derive(Serialize, Deserialize)]
enum Step {
    Wait,
    Cell(CircuitId, Cell),
    /// Signs these bytes as the circuit's next message.
    Seal(Stream, Vec<u8>),
    Relink,
}

/// The circuit ends at the victim, or passes through it to an honest node. Its near end has a key of its own, since a
/// node takes no circuit from a neighbour.
pub fn far_end(bytes: &[u8]) {
    let Ok((is_relayed, steps)) = postcard::from_bytes::<(bool, Vec<Step>)>(bytes) else { return };
    let mut pair = Pair::with_light_cheat(if is_relayed { Some(USED.with(MemoryDisk::copy)) } else { None });
    let (network, cheat) = (&WORLD.fixture.network, &WORLD.people[CHEAT + 1]);
    let (mut tunnel, greeting) = Tunnel::new(cheat.key.public(), cheat.enrolment.clone(), [0; 16], false);
    pair.run(3);
    pair.said.clear();
    tell(&mut pair, ID, Cell::Open(u8::MAX));
    send(&mut pair, Stream::Control, &greeting);
    // The cheat's own device knows nothing of this circuit, and is not heard from now on.
    (0..3).for_each(|_| pair.step(|_| Vec::new()));
    for message in std::mem::take(&mut pair.said) {
        if let Message::Light(kestrel_light::Message::Circuit(id, Cell::Data(data))) = message
            && id.number == ID.number
        {
            tunnel.hear(network, &cheat.key.public(), data).unwrap();
        }
    }
    assert_eq!(tunnel.far_key(), Some(&WORLD.people[if is_relayed { WITNESS } else { VICTIM }].key.public()));

    for step in steps.into_iter().take(40).chain([Step::Wait, Step::Wait]) {
        match step {
            Step::Wait => pair.step(|_| Vec::new()),
            Step::Cell(id, cell) => tell(&mut pair, id, cell),
            Step::Seal(stream, message) => send(&mut pair, stream, &tunnel.seal(network, &cheat.key, stream, &message)),
            Step::Relink => pair.relink(),
        }
    }
    check_victim(&mut pair);
}

fn tell(pair: &mut Pair, id: CircuitId, cell: Cell) {
    pair.tell(Message::Light(kestrel_light::Message::Circuit(id, cell)).encode());
}

fn send(pair: &mut Pair, stream: Stream, bytes: &[u8]) {
    let mut cells = bytes.chunks(4 << 10).peekable();
    while let Some(bytes) = cells.next() {
        tell(pair, ID, Cell::Data(Data { stream, is_last: cells.peek().is_none(), bytes: bytes.to_vec() }));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut merge = Pair::new(MemoryDisk::default(), CHEAT);
    merge.run(6);
    let (mut seeds, opener) = (Vec::new(), WORLD.people[CHEAT].key.public().address());
    for (message, number) in merge.heard.into_iter().chain(rare_messages().iter().map(Message::encode)).zip(0..) {
        let steps = vec![
            Step::Seal(Stream::Control, Vec::new()),
            Step::Wait,
            Step::Seal(Stream::Bulk, postcard::to_stdvec(&message).unwrap()),
            Step::Cell(ID, Cell::Credit(Stream::Control, number)),
            Step::Cell(CircuitId { number, ..ID }, Cell::Open(1)),
            Step::Cell(CircuitId { number: number + 1, ..ID }, Cell::Join(Join::new(&opener, false))),
            Step::Cell(CircuitId { number: number + 1, ..ID }, Cell::Serving),
            Step::Cell(CircuitId { number: number + 2, ..ID }, Cell::Follow(number % 4)),
            Step::Cell(ID, Cell::Rejoin),
            Step::Wait,
            if number % 3 == 0 { Step::Relink } else { Step::Cell(ID, Cell::Close) },
        ];
        seeds.push(postcard::to_stdvec(&(number % 2 == 1, steps)).unwrap());
    }
    seeds
}
