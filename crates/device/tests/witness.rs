//! A receipt is worth something only if the witness could pass the block on.

use std::time::Duration;

use kestrel_device::{Action, Device, Message};
use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Block, Proof};
use kestrel_store::MemoryDisk;
use kestrel_sync::{Peer, Run};
use kestrel_wallet::Identity;

#[test]
fn a_block_that_is_held_without_its_proof_gets_no_receipt() {
    let fixture = Fixture::new(1);
    let (network, payer, open) = (&fixture.network, fixture.key(1), fixture.open(1));
    let payment = Block::after(&network.id(&open), send(fixture.address(2), 5));
    let (id, bodies) = (network.id(&payment), vec![payment.body.clone()]);
    let proof = Some(Proof::Signed(payer.sign_block(&id)));
    let request = Message::Keep(Run { account: id.account, seq: 1, prev: payment.prev, bodies, proof });

    for (held, is_kept) in [(vec![&open], true), (vec![&open, &payment], false)] {
        let identity = Identity { key: fixture.key(2), enrolment: Some(fixture.enrolment(2)) };
        let mut witness = Device::open(MemoryDisk::default(), network, identity, [0; 32]).unwrap();
        witness.admit(|lattice| held.iter().for_each(|block| _ = lattice.insert(&network.id(block), block, None)));
        witness.link_up(Peer(0), payer.public());
        witness.receive(Peer(0), &request.encode(), Duration::ZERO);
        let actions = witness.flush(Duration::ZERO).unwrap();
        assert_eq!(actions.iter().any(|action| matches!(action, Action::Send(_, Message::Receipt(_)))), is_kept);
    }
}
