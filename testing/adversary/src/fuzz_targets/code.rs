//! The frames of a QR code, which any stranger can hold up to a camera.

use kestrel_phone::code::{Content, Question, Reading};
use kestrel_wallet::{HeadReply, Keep, Receipt};

use crate::input::Input;
use crate::world::{CHEAT, VICTIM, WORLD};

/// Each frame has a checksum, so a change to its text gets nowhere. This changes what is under that.
pub fn frames(bytes: &[u8]) {
    let network = &WORLD.fixture.network;
    _ = Content::read(network, &Vec::from_iter(String::from_utf8_lossy(bytes).lines().map(String::from)));

    let mut input = Input(bytes);
    let content = contents()[input.below(4)].clone();
    let sound = content.frames(network, &WORLD.people[CHEAT]).unwrap();
    let mut seen = Vec::new();
    while !input.is_empty() && seen.len() < 32 {
        let frame = &sound[input.below(sound.len())];
        seen.push(if input.byte() < 128 { frame.clone() } else { mutated(frame, &mut input) });
        if let Ok(Reading::Whole(author, read)) = Content::read(network, &seen) {
            assert!(author == WORLD.people[CHEAT].key.public() && *read == content, "a code was forged");
        }
    }
}

/// The numbers in its text follow those in its body, since the decoder compares them.
fn mutated(frame: &str, input: &mut Input) -> String {
    let (_, mut part) = ur::decode(frame).unwrap();
    input.mutate(&mut part);
    let mut cbor = minicbor::Decoder::new(&part);
    _ = cbor.array();
    let [number, count] = [cbor.u32(), cbor.u32()].map(|number| number.unwrap_or(1));
    format!("ur:kestrel/{number}-{count}/{}", ur::bytewords::encode(&part, ur::bytewords::Style::Minimal))
}

fn contents() -> [Content; 4] {
    let (id, evidence) = (WORLD.fixture.network.open_id(WORLD.people[CHEAT].address()), super::light::longest_proof());
    let reply = HeadReply { is_caught_up: true, head: Some(id), evidence: evidence.clone(), checkpoints: Vec::new() };
    let note = kestrel_device::NoteMessage::Note(super::statements::signed_note(&mut Input(&[]), id).into());
    let question = Question { challenge: 1, height: 2 };
    [
        Content::Payment {
            chain: None,
            to: WORLD.people[VICTIM].address(),
            keep: Keep { id, evidence },
            note: Some(note),
        },
        Content::Receipt { receipt: Receipt::sign(&WORLD.people[CHEAT].key, id), note: None, question: None },
        Content::HeadRequest(question),
        Content::HeadReply { challenge: 1, reply, question: Some(question) },
    ]
}

pub fn seeds() -> Vec<Vec<u8>> {
    let text = |content: Content| content.frames(&WORLD.fixture.network, &WORLD.people[CHEAT]).unwrap().join("\n");
    contents().map(text).into_iter().map(String::into_bytes).chain(super::scripts()).collect()
}
