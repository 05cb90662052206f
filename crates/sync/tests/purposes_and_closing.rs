//! Purposes and closings in bundles.

use kestrel_lattice::fixture::{named_send, repayment, send};
use kestrel_lattice::town::Town;
use kestrel_lattice::{BlockStore, Body, Day, Hash, Lattice, LocalBody, MemoryStore, Record, StoredProof};
use kestrel_sync::MissingSet;
use kestrel_sync::bundle::{Checked, Decoded, Draft, Error, admit_small};

fn copy(town: &Town) -> Lattice<MemoryStore> {
    Lattice::new(town.fixture.network.clone(), town.lattice.store().clone())
}

/// All that the packer has got since the reader was copied from it.
fn pack(packer: &Lattice<MemoryStore>, reader: &Lattice<MemoryStore>) -> Vec<u8> {
    let (mark, checkpoint) = (packer.len(), reader.last_checkpoint().0);
    let missing =
        MissingSet { mark, checkpoint, blocks: packer.refs(reader.len()..mark).collect(), ..MissingSet::default() };
    Draft::extract(packer, &missing).encode()
}

#[test]
fn a_bundle_brings_purposes_and_closings() {
    let mut town = Town::new(&[50, 50, 50]);
    let mut reader = copy(&town);
    let paid = town.pay(1, 2, 5);
    town.sign(1, repayment(town.heads[2].account, 5, paid));
    town.sign(1, repayment(town.heads[2].account, 5, paid));
    town.send_with_optional_fields(2);
    for (payee, name) in [(1, Hash::MAX), (2, Hash::MAX), (2, Hash::default()), (3, Hash::MAX)] {
        town.sign(0, named_send(town.heads[payee].account, 7, name));
    }
    town.anchor();
    town.close(3, 1);

    let bytes = pack(&town.lattice, &reader);
    admit_small(&mut reader, &bytes, 9).unwrap();
    for at in town.lattice.refs(0..town.lattice.len()) {
        assert_eq!(reader.block(reader.find(&town.lattice.id(at)).unwrap()), town.lattice.block(at));
    }
    assert_eq!(reader.digest(), town.lattice.digest());
    assert_eq!(reader.heir(town.account(3)), Some(town.account(1)));
}

#[test]
fn a_round_of_grants_costs_a_bundle_its_name_once() {
    let [plain, named] = [false, true].map(|is_named| {
        let mut town = Town::new(&[0]);
        let (reader, payee) = (copy(&town), town.heads[1].account);
        for _ in 0..100 {
            town.sign(0, if is_named { named_send(payee, 1, Hash::MAX) } else { send(payee, 1) });
        }
        pack(&town.lattice, &reader).len()
    });
    assert!(named <= plain + 48, "{named} against {plain}");
}

/// The size of a bundle of 1,500 sends, each of which `change` gets with its number.
fn size_of_sends(change: impl Fn(u64, Body) -> Body) -> usize {
    let mut town = Town::new(&[0]);
    let (mut reader, payee) = (copy(&town), town.heads[1].account);
    for number in 0..1500 {
        town.sign(0, change(number, send(payee, 1 + number * 7919 % 1000)));
    }
    let bytes = pack(&town.lattice, &reader);
    admit_small(&mut reader, &bytes, 2000).unwrap();
    assert_eq!(reader.digest(), town.lattice.digest());
    bytes.len()
}

#[test]
fn an_order_tag_costs_a_bundle_under_a_byte_more_than_itself_and_a_round_has_its_due_date_once() {
    let plain = size_of_sends(|_, body| body);
    let tag_of = |number: u64| Some(number * 40503 % (1 << 16)).filter(|tag| tag % 1499 < 100);
    let tags = (0..1500).filter_map(tag_of).count();
    for (high_bits, bytes) in [(0, 2), (1 << 63, 8)] {
        let tagged = size_of_sends(|number, body| body.with_tag(tag_of(number).map(|tag| high_bits | tag)));
        assert!(tags > 50 && tagged < plain + (bytes + 1) * tags, "{tagged} with {tags} tags, against {plain}");
    }
    let dated = size_of_sends(|_, body| body.with_due(Some(30_000_000)));
    assert!(dated <= plain + 16, "{dated} against {plain}");
}

/// Each payer's ten sends are dated by the day, but for the first after a start, which is tagged, and the next.
#[test]
fn the_position_of_a_tag_is_nearly_free_if_the_dates_show_the_start() {
    const PAYERS: usize = 400;
    let size = |has_tags: bool| {
        let mut town = Town::new(&[0; PAYERS]);
        let (mut reader, to, amount) = (copy(&town), town.heads[0].account, 5.try_into().unwrap());
        for (payer, nth) in (1..=PAYERS).flat_map(|payer| (0..10).map(move |nth| (payer, nth))) {
            let random = u64::from_le_bytes(*blake3::hash(&payer.to_le_bytes()).as_bytes().first_chunk().unwrap());
            let start = (random % 10) as u32;
            let minute = if (start..start + 2).contains(&nth) { 100 * nth } else { Day(0).minute_in_send() };
            town.sign(payer, Body::send(to, amount, minute).with_tag((has_tags && nth == start).then_some(random)));
        }
        let bytes = pack(&town.lattice, &reader);
        let checked = Decoded::decode(&bytes).unwrap().resolve(&reader).unwrap().verify();
        let Ok(Checked::Verified(verified)) = checked else { panic!("it is not proved") };
        verified.admit(&mut reader).unwrap();
        assert_eq!(reader.digest(), town.lattice.digest());
        bytes.len()
    };
    let added = size(true) - size(false);
    assert!(added < 8 * PAYERS + PAYERS / 4, "{added} bytes");
}

#[test]
fn a_bundle_is_refused_if_the_old_key_signs_a_close_or_a_block_after_one() {
    for holds_close in [false, true] {
        let mut town = Town::new(&[50, 0, 0]);
        let before = copy(&town);
        town.close(1, 2);
        let mut reader = if holds_close { copy(&town) } else { copy(&Town::new(&[50, 0, 0])) };
        let stolen = town.send(1, 3, 5);

        // An honest lattice drops such a signature, so the thief's packer is given a store with it.
        let mut store = before.store().clone();
        for at in town.lattice.refs(before.len()..town.lattice.len()) {
            let record @ Record { hash, body, .. } = town.lattice.record(at);
            let signed = StoredProof::Signed(town.keys[1].sign_block(&stolen));
            let whole = matches!(body, LocalBody::Close { .. }).then(|| town.lattice.block(at));
            store.push_block(&record, whole.as_ref(), (hash == stolen.hash).then_some(&signed));
        }
        let bytes = pack(&Lattice::new(town.fixture.network.clone(), store), &reader);
        assert_eq!(admit_small(&mut reader, &bytes, 9), Err(Error::Corrupt));
        assert_eq!(reader.find(&stolen), None);
    }
}
