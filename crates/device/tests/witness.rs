//! A receipt is worth something only if the witness could pass the block on, and all that it rests on.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use kestrel_device::{Action, Device, Message};
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Block, BlockId, Body, Proof, Run, StoredProof, Verdict};
use kestrel_proof::Evidence;
use kestrel_store::MemoryDisk;
use kestrel_sync::Peer;
use kestrel_wallet::{Identity, Keep};

fn keep(id: BlockId, run: Run) -> Message {
    kestrel_wallet::Message::Keep(Keep { id, evidence: Evidence::of_run(run) }).into()
}

fn is_receipt(message: &Message) -> bool {
    matches!(message, Message::Owner(kestrel_wallet::Message::Receipt(_)))
}

#[test]
fn a_block_that_is_held_without_its_proof_gets_no_receipt() {
    let fixture = Fixture::new(1);
    let (network, payer, open) = (&fixture.network, fixture.key(1), fixture.open(1));
    let payment = Block::after(&network.id(&open), send(fixture.address(2), 5));
    let (id, bodies) = (network.id(&payment), vec![payment.body.clone()]);
    let proof = Some(Proof::Signed(payer.sign_block(&id)));
    let request = keep(id, Run { account: id.account, seq: 1, prev: payment.prev, bodies, proof });

    for (held, is_kept) in [(vec![&open], true), (vec![&open, &payment], false)] {
        let identity = Identity { key: fixture.key(2), enrolment: Some(fixture.enrolment(2)) };
        let mut witness = Device::open(MemoryDisk::default(), network, identity, [0; 32]).unwrap();
        witness.admit(|lattice| held.iter().for_each(|block| _ = lattice.insert(&network.id(block), block, None)));
        witness.link_up(Peer(0), payer.public());
        witness.receive(Peer(0), &request.encode(), Duration::ZERO);
        let actions = witness.flush(Duration::ZERO).unwrap();
        assert_eq!(actions.iter().any(|action| matches!(action, Action::Send(_, it) if is_receipt(it))), is_kept);
    }
}

/// Flushes a device, delivers those of its messages that `passes`, and returns them all.
fn pass(
    from: &mut Device<MemoryDisk>,
    to: &mut Device<MemoryDisk>,
    now: Duration,
    passes: fn(&Message) -> bool,
) -> Vec<Message> {
    let sent = |action| if let Action::Send(_, message) = action { Some(message) } else { None };
    let said: Vec<Message> = from.flush(now).unwrap().into_iter().filter_map(sent).collect();
    said.iter().filter(|message| passes(message)).for_each(|message| to.receive(Peer(0), &message.encode(), now));
    said
}

#[test]
fn a_witness_fetches_the_payer_s_chain_and_the_money_s_way_to_her_before_it_gives_a_receipt() {
    // The link's first session is over before the payer has anything to give, so gossip must bring it all.
    a_receipt_waits_for_the_money(10, |message| matches!(message, Message::Gossip(_)));
}

#[test]
fn a_witness_that_is_asked_as_the_link_comes_up_waits_for_the_session_to_bring_the_money() {
    a_receipt_waits_for_the_money(0, |_| true);
}

/// The payer asks when the link is so many seconds old. From then on no time passes, and only some messages get through.
fn a_receipt_waits_for_the_money(seconds: u64, passes: fn(&Message) -> bool) {
    let fixture = Fixture::new(1);
    let [mut payer, mut witness] = [2, 3].map(|who| {
        let identity = Identity { key: fixture.key(who), enrolment: Some(fixture.enrolment(who)) };
        let mut device = Device::open(MemoryDisk::default(), &fixture.network, identity, [0; 32]).unwrap();
        device.link_up(Peer(0), fixture.key(5 - who).public());
        device
    });
    for now in (0..10 * seconds).map(|step| Duration::from_millis(100 * step)) {
        pass(&mut payer, &mut witness, now, |_| true);
        pass(&mut witness, &mut payer, now, |_| true);
    }
    let now = Duration::from_secs(seconds);
    let payment = payer.admit(|lattice| {
        let mut sign = |who: u64, bodies: Vec<Body>| {
            let mut head = lattice.insert(&fixture.network.id(&fixture.open(who)), &fixture.open(who), None);
            for body in bodies {
                let block = Block::after(&lattice.id(head), body);
                let id = fixture.network.id(&block);
                head = lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(who).sign_block(&id))));
            }
            lattice.id(head)
        };
        let grant = sign(0, vec![kestrel_lattice::fixture::mint(9), send(fixture.address(1), 9)]);
        let wage = sign(1, vec![Body::Receive { source: grant }, send(fixture.address(2), 9)]);
        sign(2, vec![Body::Receive { source: wage }, send(fixture.address(3), 9)])
    });
    let request = Run::ending_at(payer.lattice(), payer.lattice().find(&payment).unwrap(), payment.seq);
    witness.receive(Peer(0), &keep(payment, request).encode(), now);

    let has_receipt = (0..20).any(|_| {
        pass(&mut payer, &mut witness, now, passes);
        pass(&mut witness, &mut payer, now, passes).iter().any(is_receipt)
    });
    let lattice = witness.lattice();
    assert!(has_receipt && lattice.status(lattice.find(&payment).unwrap()).verdict == Verdict::Applied);
}
