//! What can keep the news of a lost chain from those who hold its blocks, or keep those blocks from their owner.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{Address, BlockId, Body, Hash, Proof, Run};
use kestrel_light::{Distances, Errand, ErrandKind, Hello, Item, Message as Light, Room, Want, conflicts_digest};
use kestrel_proof::{Base, Evidence, Span};
use kestrel_sync::Config;

use super::hostile::{LINK, link_attacker, made_up, say};
use super::signing::trade;
use super::valley::Valley;
use crate::rig::Mesh;

const WIPED: usize = 3;
const OTHER: usize = 4;
/// These and all between them stand in a row.
const ALICE: usize = 5;
const BOB: usize = 6;
const NEAR: usize = 7;
const FAR: usize = 13;
const ATTACKER: usize = 14;

/// The owner of the phone that will be wiped is a newcomer, so that nothing of her chain needs a walker. Alice has paid her.
fn village() -> Valley {
    let mut valley = Valley::new(&"l".repeat(ATTACKER - WIPED));
    let mesh = &mut valley.mesh;
    mesh.town.keys[WIPED] = mesh.town.fixture.key(99);
    mesh.town.heads[WIPED] = mesh.town.fixture.network.open_id(mesh.town.keys[WIPED].public().address());
    mesh.lose_disk(WIPED);
    mesh[WIPED].declare_new_key().unwrap();
    mesh.join(WIPED, ALICE);
    let send = mesh.pay(ALICE, WIPED, 1000);
    mesh.within(30, |mesh| mesh.is_claimed(WIPED, &send));
    mesh.cut_off(WIPED);
    valley
}

/// Alice has her first payment. Her last is only on a phone further along the row, which has long ago offered it to those between
/// in vain. She overrules beside a phone that knows nothing, and then comes to the row. `meanwhile` runs every five seconds, and is
/// told the time, which is zero just before she comes.
fn she_comes_back(holder: usize, meanwhile: impl Fn(&mut Valley, i32)) {
    let mut valley = village();
    let [_, last] = [ALICE, holder].map(|payee| {
        valley.mesh.join(WIPED, payee);
        let send = trade(&mut valley, WIPED, payee, 100);
        valley.mesh.cut_off(WIPED);
        send
    });
    valley.mesh.lose_disk(WIPED);
    valley.mesh.join(WIPED, OTHER);
    valley.mesh.wait(5);
    assert!(valley.mesh[WIPED].overrule_wait().unwrap());

    valley.mesh.meddle(move |_, _, mut message| {
        if let Message::Light(Light::Offer(items)) = &mut message {
            items.retain(|item| *item != Item::Chain(last));
        }
        vec![message]
    });
    valley.mesh.chain(&Vec::from_iter(ALICE..=holder));
    valley.pass_hours(3);
    valley.mesh.cut_off(WIPED);

    for second in (-200..140).step_by(5) {
        meanwhile(&mut valley, second);
        if second == 0 {
            valley.mesh.stop_meddling();
            valley.mesh.join(WIPED, ALICE);
        }
        valley.mesh.wait(5);
        if valley.mesh[WIPED].may_sign() {
            break;
        }
    }
    let next = trade(&mut valley, WIPED, ALICE, 200);
    assert!(next.seq > last.seq, "she has signed over her own payment");
}

#[test]
fn control_her_payment_comes_back_across_a_quiet_village() {
    [NEAR, FAR].into_iter().for_each(|holder| she_comes_back(holder, |_, _| {}));
}

/// Full pages of a chain that nobody has signed, from its last block down.
fn made_up_pages(mesh: &Mesh, number: u8) -> Vec<(BlockId, Run)> {
    let (account, network) = (Address([number; 32]), &mesh.town.fixture.network);
    let (mut pages, mut prev) = (Vec::new(), network.open_id(account));
    for _ in 0..32 {
        let bodies = vec![Body::Receive { source: made_up(mesh, 0, 1, 0) }; 512];
        let page = Run { account, seq: prev.seq + 1, prev: prev.hash, bodies, proof: None };
        prev = page.last_id(network).unwrap();
        pages.insert(0, (prev, page));
    }
    pages
}

/// One key asks Alice for the pages of made-up chains, and supplies them to Bob, who passes them on to her.
fn relay_made_up_pages(mesh: &mut Mesh) {
    [ALICE, BOB].into_iter().for_each(|wallet| link_attacker(mesh, ATTACKER, wallet));
    for number in 0..2 {
        let pages = made_up_pages(mesh, number);
        let top = pages[0].0;
        let errand = Errand { lacks: Some((top.seq, top.hash)), ..Errand::own(top.account) };
        say(mesh, ALICE, Message::Light(Light::Errands(ErrandKind::LostChain, vec![errand])));
        mesh.wait(3);
        for (last, page) in pages {
            let item = Item::Tail(last, 512);
            say(mesh, BOB, Message::Light(Light::Offer(vec![item])));
            say(mesh, BOB, Message::Light(Light::Supply(item, Evidence::of_run(page))));
            mesh.wait(1);
        }
    }
}

#[test]
fn made_up_pages_do_not_keep_her_payment_from_her() {
    she_comes_back(NEAR, |valley, second| {
        if second == 0 {
            relay_made_up_pages(&mut valley.mesh);
        }
    });
}

#[test]
fn made_up_pages_do_not_stop_a_link_from_carrying_payments() {
    for is_attacked in [false, true] {
        let (mut valley, payee) = (village(), OTHER);
        valley.mesh.chain(&[payee, ALICE, BOB, NEAR]);
        valley.mesh.wait(30);
        if is_attacked {
            relay_made_up_pages(&mut valley.mesh);
        }
        let send = valley.mesh.pay(NEAR, payee, 100);
        valley.mesh.wait(20);
        assert!(valley.mesh.is_applied(payee, &send), "the payment has not crossed the village");
    }
}

/// Many accounts sign long chains beside Bob, who passes on more of them than Alice will take from him in a day.
fn use_up_the_link(mesh: &mut Mesh) {
    for account in 100..120 {
        let (key, network) = (mesh.town.fixture.key(account), mesh.town.fixture.network.clone());
        let bases = vec![Base::Open(Box::new(mesh.town.fixture.vouch(&key)))];
        mesh[BOB].link_up(LINK, key.public());
        say(mesh, BOB, Message::Light(Light::Hello(Hello { is_light: true, conflicts: conflicts_digest([]) })));
        let mut prev = network.open_id(key.public().address());
        for _ in 0..2 {
            let sources = (prev.seq..prev.seq + 1000).map(|number| made_up(mesh, 0, 99, number));
            let bodies = sources.map(|source| Body::Receive { source }).collect();
            let mut run = Run { account: prev.account, seq: prev.seq + 1, prev: prev.hash, bodies, proof: None };
            prev = run.last_id(&network).unwrap();
            run.proof = Some(Proof::Signed(key.sign_block(&prev)));
            let evidence = Evidence { bases: bases.clone(), ..Evidence::of_run(run) };
            say(mesh, BOB, Message::Light(Light::Offer(vec![Item::Chain(prev)])));
            say(mesh, BOB, Message::Light(Light::Supply(Item::Chain(prev), evidence)));
            mesh.wait(1);
        }
        mesh[BOB].link_down(LINK);
    }
}

#[test]
fn her_payment_crosses_a_link_that_has_carried_its_fill() {
    she_comes_back(NEAR, |valley, second| {
        if second == 0 {
            use_up_the_link(&mut valley.mesh);
        }
    });
}

/// Every phone has been charged again a moment before, and is then told of a ledger that is not there.
#[test]
fn a_false_distance_does_not_make_her_errand_too_late() {
    she_comes_back(NEAR, |valley, second| {
        if second == -20 {
            (ALICE..=NEAR).for_each(|phone| valley.cut_power(phone));
            link_attacker(&mut valley.mesh, ATTACKER, BOB);
            let distances = Distances { ledger: Some(1), certified: None };
            say(&mut valley.mesh, BOB, Message::Light(Light::Distances(distances)));
        }
    });
}

#[test]
fn another_wiped_phone_that_comes_and_goes_does_not_make_her_errand_too_late() {
    for holder in [NEAR, FAR] {
        she_comes_back(holder, |valley, second| {
            if second == -200 {
                valley.mesh.lose_disk(OTHER);
            }
            valley.mesh.cut_off(OTHER);
            valley.mesh.join(OTHER, ALICE);
        });
    }
}

/// One key is linked to every wallet before the holder, and keeps giving each a full list of new, made-up errands.
fn flood_errands(mesh: &mut Mesh, holder: usize, second: i32) {
    for wallet in ALICE..holder {
        if second == -200 {
            link_attacker(mesh, ATTACKER, wallet);
        }
        let first = ((second + 200) as u32 * 16 + wallet as u32) * 16;
        let errands = (first..first + 16).map(|number| Errand::own(Address(made_up(mesh, 0, 0, number).hash.0)));
        let errands = errands.collect();
        say(mesh, wallet, Message::Light(Light::Errands(ErrandKind::LostChain, errands)));
    }
}

fn she_comes_back_in_a_flood_of_errands(holder: usize) {
    she_comes_back(holder, |valley, second| flood_errands(&mut valley.mesh, holder, second));
}

#[test]
fn control_a_flood_of_made_up_errands_does_not_keep_hers_from_a_phone_three_links_away() {
    she_comes_back_in_a_flood_of_errands(NEAR);
}

/// A relay cannot tell her errand from those that fill its lists, but her flooded query is signed.
#[test]
fn a_flood_of_made_up_errands_does_not_keep_hers_from_a_phone_nine_links_away() {
    she_comes_back_in_a_flood_of_errands(FAR);
}

/// The attacker also claims to be next to a ledger, so that she floods her query later.
#[test]
fn a_flood_of_errands_with_a_false_distance_does_not_keep_hers_from_a_distant_phone() {
    she_comes_back(FAR, |valley, second| {
        flood_errands(&mut valley.mesh, FAR, second);
        say(&mut valley.mesh, BOB, Message::Light(Light::Distances(Distances { ledger: Some(1), certified: None })));
    });
}

#[test]
fn short_meetings_add_up_to_her_wait() {
    let mut valley = village();
    valley.mesh.join(WIPED, ALICE);
    trade(&mut valley, WIPED, ALICE, 100);
    valley.mesh.lose_disk(WIPED);
    assert!(valley.mesh[WIPED].overrule_wait().unwrap());
    for _ in 0..4 {
        assert!(!valley.mesh[WIPED].may_sign());
        valley.meet(WIPED, ALICE);
        valley.mesh.wait(600);
    }
    assert!(valley.mesh[WIPED].may_sign());
}

#[test]
fn a_pause_of_her_phone_is_no_part_of_her_wait() {
    let mut valley = village();
    valley.mesh.join(WIPED, ALICE);
    trade(&mut valley, WIPED, ALICE, 100);
    valley.mesh.lose_disk(WIPED);
    assert!(valley.mesh[WIPED].overrule_wait().unwrap());
    valley.mesh.join(WIPED, ALICE);
    valley.mesh.wait(10);
    valley.mesh.now += Duration::from_mins(3);
    valley.mesh.throughout(100, |mesh| !mesh[WIPED].may_sign());
    valley.mesh.within(30, |mesh| mesh[WIPED].may_sign());
}

#[test]
fn extreme_errands_pages_and_questions_about_room_do_no_harm() {
    for kind in ['l', 'F'] {
        let mut valley = Valley::new(&format!("ll{kind}llllllll"));
        valley.mesh.configure(ALICE, Config { light_slack_bytes: 0, ..Config::DEFAULT });
        valley.mesh.chain(&[ALICE, BOB]);
        [ALICE, BOB].into_iter().for_each(|wallet| link_attacker(&mut valley.mesh, ATTACKER, wallet));
        let extremes = [0, 1, 512, 1 << 31, u32::MAX - 1, u32::MAX];
        for (seq, account) in extremes.into_iter().flat_map(|seq| [0, ALICE, BOB, ATTACKER].map(|it| (seq, it))) {
            let mesh = &mut valley.mesh;
            let id = made_up(mesh, account, seq, 0);
            let lacks = Some((seq, id.hash));
            let errand =
                Errand { hops: seq as u8, root: u64::MAX, minute: seq, lacks, nonce: seq, account: id.account };
            let bodies = vec![Body::Receive { source: id }; seq.min(2) as usize];
            let page = Run { account: id.account, seq, prev: Hash::MAX, bodies, proof: None };
            let span = |n| Span { account: Address(made_up(mesh, 0, 0, n).hash.0), first: seq, last: u32::MAX };
            let spans = Vec::from_iter((0..Room::MOST_SPANS as u32).map(span));
            for message in [
                Light::Errands(ErrandKind::LostChain, vec![errand; 256]),
                Light::Errands(ErrandKind::Payments, vec![errand; 256]),
                Light::Offer(vec![Item::Tail(id, u16::MAX), Item::NewerLeaf(id.account, u64::MAX)]),
                Light::Want(Want { item: Item::Tail(id, seq as u16), known: Some(id) }),
                Light::Room(Room::Question(u64::MAX, spans)),
                Light::Room(Room::Answer(u64::MAX, false)),
                Light::Supply(Item::Tail(id, u16::MAX), Evidence::of_run(page)),
            ] {
                [ALICE, BOB].into_iter().for_each(|wallet| say(mesh, wallet, Message::Light(message.clone())));
            }
            [ALICE, BOB].into_iter().for_each(|wallet| mesh[wallet].link_down(LINK));
            valley.round_trip(&[BOB], 0);
            [ALICE, BOB].into_iter().for_each(|wallet| link_attacker(&mut valley.mesh, ATTACKER, wallet));
        }
        valley.cut_power(BOB);
        trade(&mut valley, BOB, ALICE, 100);
    }
}
