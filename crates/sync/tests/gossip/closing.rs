//! Only a checkpoint proves a `close`, or a block after one.

use kestrel_lattice::{Block, Proof};
use kestrel_sync::Run;
use kestrel_sync::gossip::{Answer, Message, Name};

use super::fetch::{CHEAT, GIVER, Pair};

#[test]
fn gossip_takes_a_close_from_a_checkpoint_and_never_from_the_old_key() {
    let mut pair = Pair::new();
    let (fixture, open) = (pair.giver.fixture.clone(), pair.giver.open(CHEAT));
    let closing = vec![fixture.close(open.account, fixture.address(5)), pair.pay(1)];
    let is_taken_when_signed = |pair: &mut Pair, prev, bodies| {
        let mut run = Run { bodies, ..Run::with_proof(Block::after(&prev, pair.pay(1)), None) };
        let last = run.last_id(&fixture.network).unwrap();
        run.proof = Some(Proof::Signed(fixture.key(CHEAT).sign_block(&last)));
        pair.taker.hear(GIVER, &Message::Runs(vec![(Name::Whole(last), Answer::Full(run))]));
        pair.taker.find(&last).is_some()
    };
    assert!(!is_taken_when_signed(&mut pair, open, closing.clone()));

    let forwarded = pair.giver.extend(open, closing, None)[1];
    let checkpoint = pair.giver.anchor(vec![forwarded]);
    pair.taker.lattice.insert_checkpoint(&checkpoint);
    pair.taker.lattice.update();
    assert!(pair.run(30, |taker| taker.lattice.last_checkpoint().0 == 1));

    let payment = vec![pair.pay(2)];
    assert!(!is_taken_when_signed(&mut pair, forwarded, payment.clone()));
    assert!(is_taken_when_signed(&mut pair, open, payment), "a rival of the close is a loser like any other");
}
