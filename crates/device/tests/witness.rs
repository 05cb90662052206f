//! A receipt is worth something only if the witness could pass the block on, and all that it rests on.

use std::time::Duration;

use kestrel_device::{Action, Device, Message};
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Block, BlockId, Body, Proof, Run, StoredProof, Verdict};
use kestrel_proof::{Base, Evidence};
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

/// The payment is saved all the same, and is `waiting` on the witness until its money's past comes.
#[test]
fn a_witness_that_is_denied_the_money_s_past_gives_its_receipt_within_seconds_and_keeps_the_payment() {
    let disk = MemoryDisk::default();
    let (mut payer, mut witness, payment) = ask_for_receipt(10, disk.clone());
    // The witness gets the payer's own blocks, and nobody else's.
    let lattice = payer.lattice();
    let own = Run::ending_at(lattice, lattice.find(&payment).unwrap(), 1);
    let open = Base::Open(Box::new(Fixture::new(1).enrolment(2)));
    let keep = Keep { id: payment, evidence: Evidence { bases: vec![open], ..Evidence::of_run(own) } };
    let asked_at = Duration::from_secs(10);
    witness.receive(Peer(0), &Message::from(kestrel_wallet::Message::Keep(keep)).encode(), asked_at);

    let mut times = (0..50).map(|step| asked_at + Duration::from_millis(100 * step));
    let receipt_at = times.find(|now| pass(&mut witness, &mut payer, *now, |_| false).iter().any(is_receipt));
    assert!(receipt_at.is_some_and(|at| at > asked_at), "the receipt came at {receipt_at:?}");

    disk.tamper(|_, bytes, synced| bytes.truncate(synced));
    let witness = Device::open(disk.copy(), witness.network(), witness.identity().clone(), [0; 32]).unwrap();
    let lattice = witness.lattice();
    let at = lattice.find(&payment).unwrap();
    assert!(lattice.is_provable(at) && lattice.status(at).verdict == Verdict::Waiting);
}

/// The payer asks when the link is so many seconds old. Returns her, the witness with this disk, and the payment.
fn ask_for_receipt(seconds: u64, disk: MemoryDisk) -> (Device<MemoryDisk>, Device<MemoryDisk>, BlockId) {
    let fixture = Fixture::new(1);
    let [mut payer, mut witness] = [(2, MemoryDisk::default()), (3, disk)].map(|(who, disk)| {
        let identity = Identity { key: fixture.key(who), enrolment: Some(fixture.enrolment(who)) };
        let mut device = Device::open(disk, &fixture.network, identity, [0; 32]).unwrap();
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
    (payer, witness, payment)
}

/// From the payer's request on no time passes, and only some messages get through.
fn a_receipt_waits_for_the_money(seconds: u64, passes: fn(&Message) -> bool) {
    let (mut payer, mut witness, payment) = ask_for_receipt(seconds, MemoryDisk::default());
    let now = Duration::from_secs(seconds);
    let has_receipt = (0..20).any(|_| {
        pass(&mut payer, &mut witness, now, passes);
        pass(&mut witness, &mut payer, now, passes).iter().any(is_receipt)
    });
    let lattice = witness.lattice();
    assert!(has_receipt && lattice.status(lattice.find(&payment).unwrap()).verdict == Verdict::Applied);
}

/// An answer that names a block which she has yet to get does not count as the stall having spoken. So each of her payments to
/// it waits as if the link were new. See `journal/saving-in-three-syncs.md`.
#[test]
#[should_panic(expected = "her payment waits")]
fn a_full_stall_that_has_named_a_block_which_the_payer_lacked_is_asked_for_a_receipt_at_once() {
    const PAYER: usize = 2;
    const STALL: usize = 3;
    let mut mesh = crate::rig::Mesh::new("LGFF");
    mesh.lose_disk(PAYER);
    mesh.meddle(|_, _, mut message| {
        if let Message::Owner(kestrel_wallet::Message::HeadReply(reply)) = &mut message {
            (reply.evidence, reply.checkpoints) = Default::default();
        }
        vec![message]
    });
    mesh.chain(&[crate::rig::LEDGER, 1, STALL, PAYER]);
    mesh.within(200, |mesh| mesh[PAYER].may_sign());
    mesh.stop_meddling();
    mesh.cut(1, STALL);
    mesh.wait(20);
    let send = mesh.pay(PAYER, STALL, 7);
    mesh.wait(1);
    assert!(mesh.is_saved(PAYER, &send), "her payment waits");
}
