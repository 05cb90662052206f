//! What a relay can do to the messages of a circuit.

use kestrel_lattice::fixture::Fixture;
use kestrel_light::circuit::{Data, Heard, Stream, Tunnel};

struct End {
    fixture: Fixture,
    account: u64,
    tunnel: Tunnel,
    greeting: Vec<u8>,
}

impl End {
    fn new(account: u64, seed: u8) -> Self {
        let fixture = Fixture::new(1);
        let enrolment = fixture.enrolment(account);
        let (tunnel, greeting) = Tunnel::new(enrolment.key, Some(enrolment), [seed; 16], false);
        Self { fixture, account, tunnel, greeting }
    }

    fn seal(&mut self, message: &[u8]) -> Vec<u8> {
        self.tunnel.seal(&self.fixture.network, &self.fixture.key(self.account), Stream::Control, message)
    }

    fn hear(&mut self, bytes: &[u8]) -> Option<Heard> {
        let data = Data { stream: Stream::Control, is_last: true, bytes: bytes.to_vec() };
        self.tunnel.hear(&self.fixture.network, &self.fixture.key(self.account).public(), data).ok()
    }
}

/// Each end has had the other's signed first message.
fn circuit(seeds: [u8; 2]) -> (End, End) {
    let (mut one, mut other) = (End::new(1, seeds[0]), End::new(2, seeds[1]));
    one.hear(&other.greeting).unwrap();
    other.hear(&one.greeting).unwrap();
    one.hear(&other.seal(&[])).unwrap();
    other.hear(&one.seal(&[])).unwrap();
    (one, other)
}

#[test]
fn a_message_after_the_first_costs_ten_bytes_more_and_none_of_its_bytes_can_be_changed() {
    let (mut one, mut other) = circuit([1, 2]);
    let sealed = one.seal(b"news");
    assert_eq!(sealed.len(), 14);
    assert!(matches!(other.hear(&sealed), Some(Heard::Message(message)) if message == b"news"));
    for index in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[index] ^= 1;
        assert!(circuit([1, 2]).1.hear(&changed).is_none());
    }
}

#[test]
fn a_message_cannot_be_repeated_skipped_reflected_or_moved_to_another_circuit() {
    let (mut one, mut other) = circuit([1, 2]);
    let (first, second) = (one.seal(b"first"), one.seal(b"second"));
    assert!(other.hear(&first).is_some() && other.hear(&first).is_none());
    assert!(circuit([1, 2]).1.hear(&second).is_none());
    assert!(one.hear(&first).is_none());
    assert!(circuit([1, 3]).1.hear(&first).is_none());
}

#[test]
fn a_relay_that_puts_its_own_exchange_key_into_a_greeting_is_found_out() {
    let (mut one, mut other) = (End::new(1, 1), End::new(2, 2));
    one.hear(&other.greeting).unwrap();
    other.hear(&End::new(1, 3).greeting).unwrap();
    assert!(other.hear(&one.seal(&[])).is_none());
    assert!(one.hear(&other.seal(&[])).is_none());
}
