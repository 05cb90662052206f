//! No short name, cap or proof may make a held block impossible to fetch, and junk must not get in the way.

use std::collections::BTreeMap;

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Aggregate, Block, BlockId, BlsSignature, Body, Hash};
use kestrel_sync::bundle::LONGEST_SEGMENT;
use kestrel_sync::gossip::{Answer, Form, Message, Name, Want};
use kestrel_sync::{Peer, Run};

use super::Node;

pub const GIVER: Peer = Peer(1);
pub const TAKER: Peer = Peer(2);
const LIAR: Peer = Peer(3);
pub const CHEAT: u64 = 4;
/// Over four times as many blocks as a run may have.
const LONG: usize = 20_000;

/// Two nodes on one link. The taker has a link to a liar too, which hears nothing.
pub struct Pair {
    pub giver: Node,
    pub taker: Node,
    tenths: u32,
    /// The bytes that have passed between the two.
    pub bytes: usize,
}

impl Pair {
    pub fn new() -> Self {
        Self { giver: Node::new(8, &[TAKER.0]), taker: Node::new(8, &[GIVER.0, LIAR.0]), tenths: 0, bytes: 0 }
    }

    pub fn pay(&self, cents: u64) -> Body {
        send(self.giver.fixture.address(0), cents)
    }

    /// Passes messages until `is_done`, and says whether that was within so many seconds. A round trip takes a tenth.
    pub fn run(&mut self, seconds: u32, mut is_done: impl FnMut(&mut Node) -> bool) -> bool {
        for _ in 0..10 * seconds {
            self.tenths += 1;
            let now = f64::from(self.tenths) / 10.0;
            for (_, message) in self.taker.poll(now, None).iter().filter(|(peer, _)| *peer == GIVER) {
                self.bytes += postcard::to_stdvec(message).unwrap().len();
                self.giver.hear(TAKER, message);
            }
            for (_, message) in self.giver.poll(now, None) {
                self.bytes += postcard::to_stdvec(&message).unwrap().len();
                self.taker.hear(GIVER, &message);
            }
            if is_done(&mut self.taker) {
                return true;
            }
        }
        false
    }

    /// Whether the taker gets a block by its whole id, and never holds one that it could not pass on.
    pub fn fetches(&mut self, id: BlockId) -> bool {
        self.taker.gossip.fetch(GIVER, id);
        self.run(20, |taker| {
            assert!(taker.lattice.refs(taker.lattice.len() - 1..u32::MAX).all(|at| taker.lattice.is_provable(at)));
            taker.find(&id).is_some()
        })
    }
}

#[test]
fn a_block_comes_however_far_off_its_only_signature_is_and_whichever_branch_the_taker_holds() {
    for (index, rivals) in [(LONG - 1, 0), (0, 0), (LONG / 2, 3), (7, 2 * LONG)] {
        let mut pair = Pair::new();
        let (open, [one, two]) = (pair.giver.open(CHEAT), [1, 2].map(|cents| pair.pay(cents)));
        let ids = pair.giver.extend(open, vec![one; LONG], Some(CHEAT));
        pair.taker.extend(open, vec![two; rivals], Some(CHEAT));
        assert!(pair.fetches(ids[index]), "block {index}, beside {rivals} rivals");
        assert!(pair.bytes < 45 * LONG, "{} bytes", pair.bytes);
    }
}

#[test]
fn many_needed_blocks_of_one_account_cross_the_link_once() {
    for signer in [Some(CHEAT), None] {
        let mut pair = Pair::new();
        let ids = pair.giver.extend(pair.giver.open(CHEAT), vec![pair.pay(1); 3000], signer);
        for id in ids.iter().skip(59).step_by(60) {
            if signer.is_some() {
                pair.taker.gossip.fetch(GIVER, *id);
            } else {
                pair.giver.anchor(vec![*id]);
            }
        }
        assert!(pair.run(30, |taker| taker.find(&ids[2999]).is_some()));
        pair.run(5, |_| false);
        assert!(pair.bytes < 50 * ids.len(), "{} bytes", pair.bytes);
    }
}

#[test]
fn the_longest_stretch_that_a_bundle_may_bring_can_be_fetched_and_no_longer_one() {
    for (length, is_fetched) in [(LONGEST_SEGMENT, true), (LONGEST_SEGMENT + 1, false)] {
        let mut pair = Pair::new();
        let first = pair.giver.extend(pair.giver.open(CHEAT), vec![pair.pay(1); length as usize], Some(CHEAT))[0];
        pair.taker.gossip.fetch(GIVER, first);
        assert_eq!(pair.run(60, |taker| taker.find(&first).is_some()), is_fetched);
    }
}

#[test]
fn one_request_causes_one_long_search_and_the_rest_are_asked_for_again() {
    let mut pair = Pair::new();
    let branch = |cents| {
        pair.giver.extend(pair.giver.open(CHEAT), vec![send(pair.giver.open(0).account, cents); LONG], Some(CHEAT))[0]
    };
    let ids = [1, 2, 3].map(branch);
    let wants = ids.map(|id| Want { name: Name::Whole(id), from: 1, form: Form::Full });
    pair.giver.hear(TAKER, &Message::Want(wants.into()));
    let answers = pair.giver.poll(0.0, None).into_iter().flat_map(|(_, said)| match said {
        Message::Runs(answers) => answers,
        _ => Vec::new(),
    });
    assert_eq!(answers.filter(|(_, answer)| *answer == Answer::Again).count(), 2);

    ids.iter().for_each(|id| pair.taker.gossip.fetch(GIVER, *id));
    assert!(pair.run(20, |taker| ids.iter().all(|id| taker.find(id).is_some())));
}

#[test]
fn a_block_under_an_aggregate_signature_comes_with_the_keys_of_all_the_other_accounts() {
    let mut pair = Pair { giver: Node::new(Aggregate::MOST_HEADS as u64, &[TAKER.0]), ..Pair::new() };
    let (fixture, body) = (pair.giver.fixture.clone(), pair.pay(1));
    let sign = |who| {
        let block = Block::after(&pair.giver.open(who), body.clone());
        let id = fixture.network.id(&block);
        (id, (block, fixture.key(who).sign_block(&id).bls.unwrap()))
    };
    let blocks: BTreeMap<_, _> = (0..Aggregate::MOST_HEADS as u64).map(sign).collect();
    let sum = BlsSignature::sum(blocks.values().map(|(_, bls)| *bls)).unwrap();
    let proof = pair.giver.lattice.insert_aggregate(&Aggregate { heads: blocks.keys().copied().collect(), sum });
    blocks.iter().for_each(|(id, (block, _))| _ = pair.giver.lattice.insert(id, block, Some(&proof)));
    pair.giver.lattice.update();
    assert!(pair.fetches(*blocks.keys().next().unwrap()));
}

#[test]
fn a_rival_whose_short_name_collides_under_one_salt_is_told_apart_under_nearly_all_others() {
    let mut pair = Pair::new();
    let (open, network) = (pair.giver.open(CHEAT), pair.giver.fixture.network.clone());
    let (id, mut seen) = (|cents| network.id(&Block::after(&open, pair.pay(cents))), BTreeMap::new());
    let (ours, theirs) = (1..).find_map(|n| Some((seen.insert(Name::short(&id(n), 0), n)?, n))).unwrap();
    let (theirs, ours) = (id(theirs), pair.pay(ours));
    pair.taker.extend(open, [ours], Some(CHEAT));
    let misread = (0..=u8::MAX).filter(|salt| Name::short(&theirs, *salt).find(&pair.taker.lattice).is_some());
    assert_eq!(misread.collect::<Vec<_>>(), [0]);
}

#[test]
fn a_checkpoint_counts_though_its_blocks_have_no_signature_the_giver_has_no_budget_and_a_liar_is_further_ahead() {
    let mut pair = Pair::new();
    let (open, [one, two]) = (pair.giver.open(GIVER.0), [1, 2].map(|cents| pair.pay(cents)));
    let ids = pair.giver.extend(open, vec![one; LONG], None);
    pair.taker.extend(open, [two], Some(GIVER.0));
    [ids[0], ids[LONG - 1]].into_iter().for_each(|head| _ = pair.giver.anchor(vec![head]));
    pair.taker.allowance = 0;
    pair.taker.hear(LIAR, &Message::Tip { number: u64::MAX, hash: [0; 4] });
    assert!(pair.run(20, |taker| taker.lattice.last_checkpoint().0 == 2));
}

#[test]
fn a_checkpoint_that_cannot_be_counted_is_reported_until_it_is() {
    let mut pair = Pair::new();
    let ids = pair.giver.extend(pair.giver.open(CHEAT), [pair.pay(1)], None);
    let checkpoint = pair.giver.anchor(ids);
    pair.taker.hear(LIAR, &Message::Checkpoints(vec![checkpoint]));
    let reported = [0.0, 9.0, 10.0].map(|now| (pair.taker.poll(now, None), pair.taker.gossip.uncounted_checkpoint()).1);
    assert_eq!(reported, [None, None, Some(1)]);
    pair.tenths = 100;
    assert!(pair.run(15, |taker| taker.gossip.uncounted_checkpoint().is_none()));
    assert_eq!(pair.taker.lattice.last_checkpoint().0, 1);
}

#[test]
fn two_checkpoints_with_one_number_are_found_at_both_ends() {
    let mut pair = Pair::new();
    pair.giver.anchor(vec![pair.giver.open(1)]);
    pair.taker.anchor(vec![pair.taker.open(2)]);
    pair.giver.anchor(vec![pair.giver.open(3)]);
    pair.run(1, |_| false);
    assert_eq!([&pair.giver, &pair.taker].map(|node| node.lattice.equivocation()), [Some(1); 2]);
}

#[test]
fn invented_sources_cost_a_few_bytes_a_second_and_do_not_starve_a_real_one() {
    let mut pair = Pair::new();
    let invented = |seq| Body::Receive { source: BlockId { seq, hash: Hash::MAX, ..pair.giver.open(5) } };
    let junk: Vec<Body> = (1..LONG as u32).map(invented).collect();
    pair.taker.extend(pair.taker.open(CHEAT), junk, Some(CHEAT));
    pair.run(60, |_| false);

    let source = pair.giver.extend(pair.giver.open(6), [send(pair.giver.fixture.address(7), 1)], Some(6))[0];
    pair.taker.extend(pair.taker.open(7), [Body::Receive { source }], Some(7));
    assert!(pair.run(40, |taker| taker.find(&source).is_some()));
    pair.bytes = 0;
    pair.run(100, |_| false);
    assert!(pair.bytes < 100 * 16, "{} bytes", pair.bytes);
}

/// The ledger has their receives before it has taken in the backlog with their sends, and it signs nothing meanwhile.
#[test]
fn few_sources_are_asked_of_the_peer_that_has_lately_brought_checkpoints() {
    let (mut node, upstream, child) = (Node::new(200, &[1, 2]), Peer(1), Peer(2));
    for who in 0..100 {
        let source = BlockId { seq: 1, hash: Hash::MAX, ..node.open(100 + who) };
        node.extend(node.open(who), [Body::Receive { source }], Some(who));
    }
    let mut asked = [0, 0];
    for second in 0..60 {
        for (peer, message) in node.poll(second.into(), if second < 10 { Some(upstream) } else { None }) {
            if let Message::Want(wants) = message {
                asked[usize::from(peer == child)] += wants.len();
            }
        }
    }
    assert!((1..=10).contains(&asked[0]) && asked[1] == 100, "{asked:?}");
}

#[test]
fn an_invented_source_is_asked_for_only_once() {
    let mut pair = Pair::new();
    let source = BlockId { seq: 1, hash: Hash::MAX, ..pair.giver.open(5) };
    pair.taker.extend(pair.taker.open(CHEAT), [Body::Receive { source }], Some(CHEAT));
    pair.run(30, |_| false);
    assert!(std::mem::take(&mut pair.bytes) > 2 * size_of::<BlockId>());
    pair.run(600, |_| false);
    assert_eq!(pair.bytes, 0);
}

#[test]
fn a_liar_who_announces_a_slot_first_and_keeps_answering_only_delays_its_block() {
    let mut pair = Pair::new();
    let ids = pair.giver.extend(pair.giver.open(5), [pair.pay(1), pair.pay(2)], Some(5));
    let decoy = Name::short(&BlockId { hash: Hash::MAX, ..ids[1] }, 0);
    let open = Run::ending_at(&pair.giver.lattice, pair.giver.find(&pair.giver.open(5)).unwrap(), 0);
    pair.taker.hear(LIAR, &Message::Have(vec![(decoy, 0)]));
    pair.taker.poll(0.0, None);
    pair.giver.gossip.announce(pair.giver.find(&ids[1]).unwrap(), None);
    assert!(pair.run(16, |taker| {
        taker.hear(LIAR, &Message::Runs(vec![(decoy, Answer::Full(open.clone()))]));
        taker.find(&ids[1]).is_some()
    }));
    assert!(pair.tenths > 100, "the liar had the slot");
}

#[test]
fn a_key_over_its_budget_brings_other_accounts_and_not_its_own() {
    let mut pair = Pair::new();
    let [own, other] = [GIVER.0, 5].map(|who| pair.giver.extend(pair.giver.open(who), [pair.pay(1)], Some(who))[0]);
    pair.taker.allowance = 0;
    assert_eq!([own, other].map(|id| pair.fetches(id)), [false, true]);
}

#[test]
fn a_long_run_that_is_slow_to_come_is_asked_for_once() {
    let mut pair = Pair::new();
    let ids = pair.giver.extend(pair.giver.open(CHEAT), vec![pair.pay(1); 2000], Some(CHEAT));
    let mut wants = Vec::new();
    for turn in 0..10 {
        pair.taker.gossip.fetch(GIVER, ids[1999 - turn % 2]);
        let said = pair.taker.poll(5.0 * turn as f64, None).into_iter().map(|(_, message)| message);
        wants.extend(said.filter(|message| matches!(message, Message::Want(_))));
    }
    assert_eq!(wants.len(), 1);
    pair.tenths = 450;
    pair.giver.hear(TAKER, &wants[0]);
    assert!(pair.run(60, |taker| taker.find(&ids[1999]).is_some()));
}
