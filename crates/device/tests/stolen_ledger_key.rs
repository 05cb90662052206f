//! A thief has the ledger's old key. Once a device knows that the key is replaced, its word must prove nothing.

use crate::rig::{BALANCE, LEDGER, Mesh};
use kestrel_device::{Action, Lane, Message};
use kestrel_lattice::fixture::send;
use kestrel_lattice::{
    Aggregate, Block, BlockId, BlockStore, Body, Checkpoint, Handover, Hash, Keyring, Lattice, MemoryStore, Proof, Run,
    SecretKey, StoredProof, Successor, Verdict,
};
use kestrel_light::{Item, Message as Light, Query, Question, Want};
use kestrel_proof::{Builder, Evidence, Prover, StateRoot};
use kestrel_store::MemoryDisk;
use kestrel_sync::bundle::{Admission, Checked, Decoded, Draft, Error, Verified};
use kestrel_sync::cap::MOST_UNHELD_CLAIMS;
use kestrel_sync::gossip::{self, Answer, Name};
use kestrel_sync::{Config, MissingSet, Peer, session};
use kestrel_wallet::{HeadReply, Readiness};

const GATEWAY: usize = 1;
const PHONE: usize = 2;
/// In a mesh of three, these accounts have no device.
const VICTIM: usize = 3;
const THIEF: usize = 0;

/// Starts a ledger with a new key, which goes on from the town's last checkpoint. Returns the old key.
fn replace_ledger(mesh: &mut Mesh, milestones: &[u64]) -> SecretKey {
    let (network, key) = (mesh.town.fixture.network.clone(), SecretKey::from_seed([5; 32]));
    let (after, prev) = mesh.town.lattice.last_checkpoint();
    let hash = |number| mesh.town.lattice.checkpoints_numbered(number).next().unwrap().hash(&network);
    let milestones = milestones.iter().map(|number| (*number, hash(*number))).collect();
    let successor = Successor { key: key.public(), after, repeats_to: after + 1 };
    let handover = Some(Handover::sign_with_milestones(&network, &mesh.town.keys[0], 1, successor, milestones).into());
    let carrier = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) };
    mesh.town.lattice.insert_checkpoint(&carrier);
    let old = std::mem::replace(&mut mesh.town.fixture.ledger, key);
    mesh.redials = true;
    mesh.start_in(LEDGER, MemoryDisk::default(), &network.with_handover(Some(&carrier)));
    mesh.publish_to(LEDGER);
    old
}

/// Anchors so many more payments, one a checkpoint, and tells no device.
fn settle_more(mesh: &mut Mesh, checkpoints: usize) {
    for _ in 0..checkpoints {
        mesh.town.send(GATEWAY, PHONE, 1);
        mesh.town.anchor();
    }
}

/// A payment that the victim never signed, and a checkpoint that names it.
struct Forgery {
    id: BlockId,
    block: Block,
    checkpoint: Checkpoint,
    bundle: Vec<u8>,
}

/// The checkpoint follows the true one before it, if there is one.
fn forge(mesh: &Mesh, key: &SecretKey, number: u64, victim: usize) -> Forgery {
    forge_to(mesh, key, number, victim, THIEF)
}

fn forge_to(mesh: &Mesh, key: &SecretKey, number: u64, victim: usize, payee: usize) -> Forgery {
    let (town, network) = (&mesh.town.lattice, mesh.town.fixture.network.clone());
    let mut lattice = Lattice::new(network.clone(), MemoryStore::default());
    let shared = mesh[GATEWAY].lattice();
    for at in shared.refs(0..shared.len()) {
        lattice.insert(&shared.id(at), &shared.block(at), None);
    }
    let block = Block::after(&mesh.town.heads[victim], send(mesh.address(payee), BALANCE));
    let id = network.id(&block);
    let at = lattice.insert(&id, &block, None);
    let prev = town.checkpoints_numbered(number - 1).next().map_or(Hash::default(), |prev| prev.hash(&network));
    let checkpoint = Checkpoint::sign(&network, key, number, prev, vec![id]);
    lattice.insert_checkpoint(&checkpoint);
    let missing = MissingSet { mark: lattice.len(), blocks: vec![at], ..MissingSet::default() };
    Forgery { id, block, checkpoint, bundle: Draft::extract(&lattice, &missing).encode() }
}

impl Forgery {
    fn as_forks(&self) -> Vec<Message> {
        vec![session::Message::Forks(self.bundle.clone()).into()]
    }

    fn as_gossip(&self) -> Vec<Message> {
        vec![checkpoints(&self.checkpoint), self.run()]
    }

    fn run(&self) -> Message {
        let Block { account, seq, prev, body } = self.block.clone();
        runs(self.id, Run { account, seq, prev, bodies: vec![body], proof: None })
    }
}

fn checkpoints(checkpoint: &Checkpoint) -> Message {
    gossip::Message::Checkpoints(vec![checkpoint.clone()]).into()
}

fn runs(id: BlockId, run: Run) -> Message {
    gossip::Message::Runs(vec![(Name::Whole(id), Answer::Full(run))]).into()
}

fn handover(mesh: &Mesh) -> Message {
    checkpoints(mesh[LEDGER].network().handover().unwrap())
}

/// The thief links to a device, says all this with no flush in between, and leaves.
fn tell(mesh: &mut Mesh, node: usize, messages: Vec<Message>) {
    let (peer, key) = (Peer(1 << 20), mesh.town.keys[THIEF].public());
    mesh[node].link_up(peer, key);
    for message in messages {
        mesh[node].receive(peer, &message.encode(), Default::default());
    }
    mesh[node].link_down(peer);
    mesh.wait(1);
}

fn agree(mesh: &mut Mesh, node: usize) -> bool {
    mesh[node].lattice().fingerprint() == mesh[LEDGER].lattice().fingerprint()
}

#[test]
fn a_node_that_knows_of_the_handover_takes_no_block_on_the_old_key_s_word() {
    // The phone has counted the first checkpoint, and has yet to count the others.
    for number in 1..=5 {
        for way_in in [Forgery::as_forks, Forgery::as_gossip] {
            let mut mesh = Mesh::new("LGF");
            settle_more(&mut mesh, 3);
            let old = replace_ledger(&mut mesh, &[]);
            let (forgery, handover) = (forge(&mesh, &old, number, VICTIM), handover(&mesh));
            tell(&mut mesh, PHONE, vec![handover]);
            for node in [LEDGER, PHONE] {
                tell(&mut mesh, node, way_in(&forgery));
                assert_eq!(mesh.verdict(node, &forgery.id), None, "device {node}, checkpoint {number}");
            }
            mesh.chain(&[LEDGER, GATEWAY, PHONE]);
            mesh.within(30, |mesh| agree(mesh, PHONE));
        }
    }
}

#[test]
fn a_checkpoint_that_came_just_before_the_handover_vouches_for_nothing_after_it() {
    let mut mesh = Mesh::new("LGF");
    let old = replace_ledger(&mut mesh, &[]);
    let forgery = forge(&mesh, &old, 2, VICTIM);
    let first = vec![mesh[LEDGER].network().handover().unwrap().clone()];
    let reply = kestrel_wallet::HeadReply {
        is_caught_up: false,
        head: None,
        evidence: Evidence::default(),
        checkpoints: first,
    };
    let handover = kestrel_wallet::Message::HeadReply(reply).into();
    tell(&mut mesh, PHONE, vec![checkpoints(&forgery.checkpoint), handover, forgery.run()]);
    assert_eq!(mesh.verdict(PHONE, &forgery.id), None);
}

/// The forged checkpoint counts on a side that parts before the shared history ends, or at its end; or it never counts.
#[test]
fn a_node_drops_what_it_took_on_the_old_key_s_word_once_it_hears_of_the_handover() {
    for (unheard, number) in [(3, 2), (0, 2), (0, 1), (0, 9)] {
        println!("{unheard} checkpoints unheard, and number {number} forged");
        let mut mesh = Mesh::new("LGF");
        settle_more(&mut mesh, unheard);
        let old = replace_ledger(&mut mesh, &[]);
        let forgery = forge(&mesh, &old, number, VICTIM);
        let claim = Block::after(&mesh.town.heads[THIEF], Body::Receive { source: forgery.id });
        let claim_id = mesh.town.fixture.network.id(&claim);
        let signed = Run::of_block(claim, mesh.town.keys[THIEF].sign_block(&claim_id));
        tell(&mut mesh, PHONE, [forgery.as_forks(), vec![runs(claim_id, signed)]].concat());
        assert!(mesh.is_applied(PHONE, &forgery.id), "nothing can tell the thief from the ledger yet");

        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.within(60, |mesh| {
            assert_eq!([LEDGER, GATEWAY].map(|node| mesh.verdict(node, &forgery.id)), [None; 2]);
            agree(mesh, PHONE)
        });
        for _ in 0..2 {
            let lattice = mesh[PHONE].lattice();
            assert_eq!(lattice.find(&forgery.id), None);
            assert_eq!(lattice.status(lattice.find(&claim_id).unwrap()).verdict, Verdict::Waiting);
            assert_eq!(lattice.balance(lattice.account(&forgery.id.account).unwrap()), BALANCE);
            mesh[PHONE].sync().unwrap();
            mesh.cut_power(PHONE);
        }

        // A block that was dropped can come again with its owner's signature.
        let signed = Run::of_block(forgery.block.clone(), mesh.town.keys[VICTIM].sign_block(&forgery.id));
        tell(&mut mesh, GATEWAY, vec![runs(forgery.id, signed)]);
        for is_clean_stop in [false, true, false] {
            mesh.join(GATEWAY, PHONE);
            mesh.within(60, |mesh| mesh.is_final(PHONE, &forgery.id) && agree(mesh, PHONE));
            if is_clean_stop { mesh[PHONE].close() } else { mesh[PHONE].sync() }.unwrap();
            mesh.cut_power(PHONE);
            assert!(mesh.is_final(PHONE, &forgery.id) && agree(&mut mesh, PHONE));
            assert_eq!(mesh[PHONE].lattice().conflicted().len(), 0);
        }
    }
}

fn verify(bundle: &[u8], lattice: &Lattice<impl BlockStore>) -> Verified {
    match Decoded::decode(bundle).unwrap().resolve(lattice).unwrap().verify().unwrap() {
        Checked::Verified(verified) => verified,
        Checked::Unrepaired(_) => panic!("it has no aggregate"),
    }
}

#[test]
fn a_bundle_that_was_checked_before_the_handover_goes_no_further_after_it() {
    for is_resumed in [false, true] {
        let mut mesh = Mesh::new("LGF");
        settle_more(&mut mesh, 3);
        let old = replace_ledger(&mut mesh, &[]);
        let (forgery, carrier) = (forge(&mesh, &old, 2, VICTIM), mesh[LEDGER].network().handover().unwrap().clone());
        mesh[PHONE].admit(|lattice| {
            let waiting = verify(&forgery.bundle, lattice);
            let mut begun = verify(&forgery.bundle, lattice).begin(lattice).unwrap();
            let rest = begun.rest(&forgery.bundle);
            lattice.insert_checkpoint(&carrier);
            let result =
                if is_resumed { Admission::resume(lattice, &rest).err() } else { begun.complete(lattice).err() };
            assert_eq!([result, waiting.admit(lattice).err()], [Some(Error::ReplacedKey); 2]);
            assert_eq!(lattice.find(&forgery.id), None);
        });
    }
}

/// The signature of a chain goes in with its last block, so until then nothing tells its first from a forgery.
#[test]
fn a_payment_that_a_merge_has_brought_stays_if_the_handover_comes_before_the_merge_ends() {
    let stays = |slice| {
        let mut mesh = Mesh::new("LGF");
        replace_ledger(&mut mesh, &[]);
        let carrier = mesh[LEDGER].network().handover().unwrap().clone();
        let sends = Vec::from_iter((0..10).map(|_| mesh.town.send(VICTIM, PHONE, 1)));
        let town = &mesh.town.lattice;
        let blocks = sends.iter().map(|send| town.find(send).unwrap()).collect();
        let missing = MissingSet { mark: town.len(), blocks, checkpoint: carrier.number, ..MissingSet::default() };
        let bundle = Draft::extract(town, &missing).encode();
        mesh[PHONE].admit(|lattice| _ = verify(&bundle, lattice).begin(lattice).unwrap().advance(lattice, slice));
        assert!(mesh.is_applied(PHONE, &sends[0]));
        tell(&mut mesh, PHONE, vec![checkpoints(&carrier)]);
        let stays = mesh.is_applied(PHONE, &sends[0]);

        mesh.publish_to(LEDGER);
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.within(60, |mesh| sends.iter().all(|send| mesh.is_final(PHONE, send) && mesh.is_applied(PHONE, send)));
        stays
    };
    assert!(stays(100), "the control");
    assert!(stays(5), "a payment that was shown is gone");
}

/// The bundle has a genuine chain, and a forgery under a checkpoint that the handover voids. The handover comes after
/// each number of blocks in turn, and the power may fail just after it.
#[test]
fn a_merge_that_a_handover_interrupts_ends_with_its_signed_chains_and_without_its_forgeries() {
    for (slice, loses_power) in (1..12).flat_map(|slice| [(slice, false), (slice, true)]) {
        println!("after {slice} blocks; the power fails: {loses_power}");
        let mut mesh = Mesh::new("LGF");
        let old = replace_ledger(&mut mesh, &[]);
        let (forgery, carrier) = (forge(&mesh, &old, 2, VICTIM), mesh[LEDGER].network().handover().unwrap().clone());
        let sends = Vec::from_iter((0..10).map(|_| mesh.town.send(GATEWAY, THIEF, 1)));
        let town = &mesh.town.lattice;
        let mut packer = Lattice::new(mesh.town.fixture.network.clone(), MemoryStore::default());
        for at in town.refs(0..town.len()) {
            packer.insert(&town.id(at), &town.block(at), town.stored_proof(at).as_ref());
        }
        packer.insert(&forgery.id, &forgery.block, None);
        packer.insert_checkpoint(&town.checkpoints_numbered(1).next().unwrap());
        packer.insert_checkpoint(&forgery.checkpoint);
        packer.update();
        let blocks = sends.iter().chain([&forgery.id]).map(|id| packer.find(id).unwrap()).collect();
        let missing = MissingSet { mark: packer.len(), blocks, checkpoint: 1, ..MissingSet::default() };
        let bundle = Draft::extract(&packer, &missing).encode();

        mesh[PHONE].sync().unwrap();
        let mut disk = mesh.disk(PHONE).clone();
        let mut admission = mesh[PHONE].admit(|lattice| {
            let mut admission = verify(&bundle, lattice).begin(lattice).unwrap();
            lattice.store_mut().begin_parts(&mut disk, &admission.rest(&bundle)).unwrap();
            assert_eq!(admission.advance(lattice, slice), Ok(None));
            admission
        });
        let shown = Vec::from_iter(sends.iter().filter(|send| mesh.is_applied(PHONE, send)));
        tell(&mut mesh, PHONE, vec![checkpoints(&carrier)]);
        assert!(shown.iter().all(|send| mesh.is_applied(PHONE, send)));
        if !loses_power {
            mesh[PHONE].admit(|lattice| {
                assert_eq!(admission.complete(lattice), Err(Error::ReplacedKey));
                lattice.store_mut().end_parts();
            });
            assert_eq!(mesh.verdict(PHONE, &forgery.id), None);
        }
        // The second start replays a whole log.
        for _ in 0..2 {
            mesh[PHONE].sync().unwrap();
            mesh.cut_power(PHONE);
            let lattice = mesh[PHONE].lattice();
            assert!(sends.iter().all(|send| lattice.find(send).is_some_and(|at| lattice.is_provable(at))));
            assert_eq!(lattice.find(&forgery.id), None);
        }
    }
}

/// One chain is past its caps, so only the start of it goes in, on the word of a checkpoint that the handover voids.
#[test]
fn a_merge_that_a_handover_interrupts_leaves_nothing_of_a_capped_account() {
    const FLOODER: usize = 3;
    for (slice, loses_power) in [3, 12, 1000].into_iter().flat_map(|slice| [(slice, false), (slice, true)]) {
        let mut mesh = Mesh::new("LGF");
        let old = replace_ledger(&mut mesh, &[]);
        let carrier = mesh[LEDGER].network().handover().unwrap().clone();
        let sends = Vec::from_iter((0..10).map(|_| mesh.town.send(GATEWAY, THIEF, 1)));
        let (town, network) = (&mesh.town.lattice, mesh.town.fixture.network.clone());
        let mut packer = Lattice::new(network.clone(), MemoryStore::default());
        for at in town.refs(0..town.len()) {
            packer.insert(&town.id(at), &town.block(at), town.stored_proof(at).as_ref());
        }
        let (mut blocks, mut flood) = (Vec::from_iter(sends.iter().map(|id| packer.find(id).unwrap())), Vec::new());
        for left in (0..MOST_UNHELD_CLAIMS + 10).rev() {
            let source = BlockId { seq: u32::MAX - left, ..sends[0] };
            let block = Block::after(flood.last().unwrap_or(&mesh.town.heads[FLOODER]), Body::Receive { source });
            let id = network.id(&block);
            let proof = (left == 0).then(|| StoredProof::Signed(mesh.town.keys[FLOODER].sign_block(&id)));
            blocks.push(packer.insert(&id, &block, proof.as_ref()));
            flood.push(id);
        }
        let first = town.checkpoints_numbered(1).next().unwrap();
        packer.insert_checkpoint(&first);
        packer.insert_checkpoint(&Checkpoint::sign(&network, &old, 2, first.hash(&network), vec![flood[4]]));
        packer.update();
        let missing = MissingSet { mark: packer.len(), blocks, checkpoint: 1, ..MissingSet::default() };
        let bundle = Draft::extract(&packer, &missing).encode();

        mesh[PHONE].sync().unwrap();
        let mut disk = mesh.disk(PHONE).clone();
        let mut admission = mesh[PHONE].admit(|lattice| {
            let mut admission = verify(&bundle, lattice).begin(lattice).unwrap();
            assert_eq!(admission.capped().count(), 1);
            lattice.store_mut().begin_parts(&mut disk, &admission.rest(&bundle)).unwrap();
            assert_eq!(admission.advance(lattice, slice), Ok(None));
            admission
        });
        tell(&mut mesh, PHONE, vec![checkpoints(&carrier)]);
        if !loses_power {
            mesh[PHONE].admit(|lattice| {
                assert_eq!(admission.complete(lattice), Err(Error::ReplacedKey));
                lattice.store_mut().end_parts();
            });
        }
        for _ in 0..2 {
            mesh[PHONE].sync().unwrap();
            mesh.cut_power(PHONE);
            let lattice = mesh[PHONE].lattice();
            assert!(sends.iter().all(|send| lattice.find(send).is_some_and(|at| lattice.is_provable(at))));
            assert!(flood.iter().all(|id| lattice.find(id).is_none()), "after {slice} blocks");
        }
    }
}

#[test]
fn a_new_phone_catches_up_on_the_old_key_s_checkpoints_from_one_milestone_to_the_next() {
    let mut mesh = Mesh::new("LGF");
    settle_more(&mut mesh, 100);
    replace_ledger(&mut mesh, &[24, 48, 72]);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(30, |mesh| agree(mesh, GATEWAY));

    let (gateway, carrier) = (mesh[GATEWAY].lattice(), mesh[LEDGER].network().handover().unwrap());
    let mut phone = Lattice::new(gateway.network().with_handover(Some(carrier)), MemoryStore::default());
    let mut reached = Vec::new();
    while phone.fingerprint() != gateway.fingerprint() && reached.len() < 9 {
        let blocks = gateway.refs(0..u32::MAX).filter(|at| phone.find(&gateway.id(*at)).is_none()).collect();
        let checkpoint = phone.last_checkpoint().0;
        let missing = MissingSet { mark: gateway.len(), blocks, checkpoint, ..MissingSet::default() };
        let bundle = Draft::extract(gateway, &missing.cut(gateway, 10)).encode();
        verify(&bundle, &phone).admit(&mut phone).unwrap();
        reached.push(phone.last_checkpoint().0);
    }
    assert_eq!(reached, [24, 48, 72, 102]);
}

#[test]
fn gossip_alone_brings_the_old_key_s_checkpoints() {
    let mut mesh = Mesh::new("LGF");
    settle_more(&mut mesh, 100);
    replace_ledger(&mut mesh, &[24]);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(30, |mesh| agree(mesh, GATEWAY));
    mesh.meddle(|_, _, message| match message {
        Message::Feed(_) | Message::Session(session::Message::Frame(..)) => Vec::new(),
        message => vec![message],
    });
    mesh.join(GATEWAY, PHONE);
    // Gossip is paused while each session runs into its time limit.
    mesh.within(3600, |mesh| agree(mesh, PHONE));
}

/// The thief runs the old ledger, and the wallet's owner is the victim. The forged checkpoint is void, or has the number of
/// one that stands.
#[test]
fn a_light_wallet_signs_nothing_after_a_block_that_only_the_old_key_vouched_for() {
    for unheard in [0, 3] {
        let mut mesh = Mesh::new("LGl");
        let forgery = forge(&mesh, &mesh.town.fixture.ledger, 2, PHONE);
        tell(&mut mesh, LEDGER, forgery.as_forks());
        mesh.join(LEDGER, PHONE);
        mesh.within(130, |mesh| mesh[PHONE].light_wallet().unwrap().held().holds(&forgery.id));
        for _ in 0..unheard {
            mesh.town.send(GATEWAY, VICTIM, 1);
            mesh.town.anchor();
        }
        let old = replace_ledger(&mut mesh, &[]);
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.wait(1);
        mesh.within(30, |mesh| mesh[PHONE].may_sign());
        let next = mesh.pay(PHONE, GATEWAY, 1);
        mesh.within(30, |mesh| mesh.is_final(PHONE, &next));
        assert_eq!((mesh.verdict(LEDGER, &forgery.id), mesh.balance(PHONE)), (None, BALANCE - 1));

        let held = mesh[PHONE].light_wallet().unwrap().held();
        let roots = vec![StateRoot::sign(held.network(), &old, 1, Hash::MAX, 0)];
        assert_eq!(held.verify(Evidence { roots, ..Evidence::default() }).unwrap().roots(), []);
    }
}

/// The thief anchors 3,000 payments that the wallet's owner never signed, under a number that stands. Returns the last.
fn show_forged_chain(mesh: &mut Mesh, withholds_gap: bool) -> BlockId {
    let (network, mut head) = (mesh.town.fixture.network.clone(), mesh.town.heads[PHONE]);
    let (body, key) = (send(mesh.address(VICTIM), 1), mesh.town.fixture.ledger.clone());
    mesh[LEDGER].admit(|lattice| {
        for _ in 0..3000 {
            let block = Block::after(&head, body.clone());
            head = network.id(&block);
            lattice.insert(&head, &block, None);
        }
        let (number, prev) = lattice.last_checkpoint();
        lattice.insert_checkpoint(&Checkpoint::sign(&network, &key, number + 1, prev, vec![head]));
    });
    mesh.wait(2);
    mesh.meddle(move |_, _, message| {
        let Message::Light(kestrel_light::Message::Query { query, .. }) = &message else { return vec![message] };
        let is_of_gap = |want: &Want| matches!(want.item, Item::Tail(last, _) if last.seq < head.seq);
        if withholds_gap && query.question.wants().iter().any(is_of_gap) { Vec::new() } else { vec![message] }
    });
    mesh.join(LEDGER, PHONE);
    mesh.within(130, |mesh| mesh.is_final(PHONE, &head));
    mesh.wait(5);
    assert_eq!(mesh[PHONE].light_wallet().unwrap().gap().is_some(), withholds_gap);
    mesh.stop_meddling();
    head
}

#[test]
fn a_light_wallet_forgets_a_long_chain_that_only_the_old_key_vouched_for() {
    for withholds_gap in [true, false] {
        println!("the thief withholds the gap: {withholds_gap}");
        let mut mesh = Mesh::new("LGl");
        let forged = show_forged_chain(&mut mesh, withholds_gap);
        for _ in 0..3 {
            mesh.town.send(GATEWAY, VICTIM, 1);
            mesh.town.anchor();
        }
        replace_ledger(&mut mesh, &[]);
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.wait(1);
        for cents in [2, 3] {
            mesh.within(60, |mesh| mesh[PHONE].may_sign());
            let next = mesh.pay(PHONE, GATEWAY, cents);
            mesh.within(30, |mesh| mesh.is_final(PHONE, &next));
            assert!(!mesh.is_applied(PHONE, &forged));
            mesh.cut_power(PHONE);
            mesh.join(GATEWAY, PHONE);
        }
        assert_eq!(mesh.balance(PHONE), BALANCE - 5);
    }
}

#[test]
fn links_stand_while_a_new_ledger_key_spreads() {
    for kinds in ["LGFllF", "LGlFFl"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, 1, 2, 3, 4, 5, 2]);
        let first = mesh.pay(5, THIEF, 1);
        mesh.within(30, |mesh| mesh.is_final(5, &first));
        replace_ledger(&mut mesh, &[]);
        mesh.redials = false;
        mesh.join(LEDGER, GATEWAY);
        let peers = |mesh: &Mesh| Vec::from_iter((1..6).map(|node| mesh[node].peers().len()));
        mesh.throughout(30, |mesh| peers(mesh) == [2, 3, 2, 2, 2]);
        for node in 1..6 {
            assert!(mesh[node].network().handover().is_some() && mesh[node].may_sign());
            let paid = mesh.pay(node, THIEF, 2);
            mesh.within(2, |mesh| mesh.is_saved(node, &paid));
            mesh.within(30, |mesh| mesh.is_final(node, &paid));
        }
        mesh.cut(4, 5);
        assert_eq!(peers(&mesh), [2, 3, 2, 1, 1]);
    }
}

#[test]
fn a_neighbour_that_keeps_restarting_its_link_loses_it() {
    let mut mesh = Mesh::new("LGF");
    let (peer, key, now) = (Peer(1 << 20), mesh.town.keys[THIEF].public(), mesh.uptime(PHONE));
    mesh[PHONE].link_up(peer, key);
    for epoch in 1..1000 {
        mesh[PHONE].receive(peer, &Message::Restart { epoch, lane: Lane::Urgent }.encode(), now);
    }
    assert!(mesh[PHONE].flush(now).unwrap().contains(&Action::Close(peer)));
    assert_eq!(mesh[PHONE].peers().len(), 0);
}

#[test]
fn the_old_key_is_no_neighbour() {
    let mut mesh = Mesh::new("LGF");
    let old = replace_ledger(&mut mesh, &[]);
    mesh[LEDGER].link_up(Peer(1 << 20), old.public());
    assert_eq!(mesh[LEDGER].peers().len(), 0);
}

/// The phone's segments are so short that the forged block, the handover and the genuine copy are all archived.
#[test]
fn a_void_block_stays_void_through_compaction_snapshots_and_replays() {
    for is_archived_first in [false, true] {
        let mut mesh = Mesh::new("LGF");
        mesh.configure(PHONE, Config::DEFAULT.with_segments_of(8));
        let old = replace_ledger(&mut mesh, &[]);
        let forgery = forge(&mesh, &old, 2, VICTIM);
        tell(&mut mesh, PHONE, forgery.as_forks());
        if is_archived_first {
            // The thief anchors honest payments too. They are saved nowhere else.
            let mut last = forgery.checkpoint.clone();
            for _ in 0..40 {
                let send = mesh.pay(PHONE, THIEF, 1);
                let network = mesh.town.fixture.network.clone();
                last = Checkpoint::sign(&network, &old, last.number + 1, last.hash(&network), vec![send]);
                tell(&mut mesh, PHONE, vec![checkpoints(&last)]);
            }
            assert!(mesh[PHONE].lattice().evicted() > 0);
        }
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        for round in 0..6 {
            mesh.within(120, |mesh| agree(mesh, PHONE) && mesh[GATEWAY].may_sign());
            for _ in 0..10 {
                let send = mesh.pay(GATEWAY, VICTIM, 1);
                mesh.within(30, |mesh| mesh.is_final(PHONE, &send));
            }
            mesh.wait(5);
            if round % 2 == 0 { mesh[PHONE].close() } else { mesh[PHONE].sync() }.unwrap();
            let mut disk = mesh.backup(PHONE);
            if round % 3 == 0 {
                kestrel_store::Disk::remove(&mut disk, "lattice.snapshot");
            }
            mesh.start_from(PHONE, disk);
            assert!(agree(&mut mesh, PHONE), "round {round}");
            assert_eq!(mesh[PHONE].lattice().find(&forgery.id).is_some(), round > 2);
            assert_eq!(mesh.balance(PHONE), BALANCE - 40 * u64::from(is_archived_first));
            if round == 2 {
                let signed = Run::of_block(forgery.block.clone(), mesh.town.keys[VICTIM].sign_block(&forgery.id));
                tell(&mut mesh, GATEWAY, vec![runs(forgery.id, signed)]);
            }
            mesh.join(GATEWAY, PHONE);
        }
        assert!(mesh[PHONE].lattice().evicted() > 0);
    }
}

/// The old ledger anchors a saved payment, and its checkpoint is void. The payer is never seen again.
#[test]
fn a_witness_delivers_a_payment_that_a_void_checkpoint_had_anchored() {
    const WITNESS: usize = 3;
    for kinds in ["LGlF", "LGll", "LGFF", "LGFl"] {
        for segment_blocks in [4, 1000] {
            let mut mesh = Mesh::new(kinds);
            mesh.configure(WITNESS, Config::DEFAULT.with_segments_of(segment_blocks));
            mesh.join(PHONE, WITNESS);
            let saved = mesh.pay(PHONE, GATEWAY, 700);
            mesh.within(3, |mesh| mesh.is_saved(PHONE, &saved));
            mesh.cut_off(PHONE);
            mesh.chain(&[LEDGER, GATEWAY, WITNESS]);
            mesh.within(30, |mesh| mesh.is_final(GATEWAY, &saved));
            for _ in 0..20 {
                mesh.pay(GATEWAY, THIEF, 1);
                mesh.wait(2);
            }
            replace_ledger(&mut mesh, &[]);
            mesh.join(LEDGER, GATEWAY);
            mesh.wait(120);
            assert!(mesh.is_final(LEDGER, &saved) && agree(&mut mesh, GATEWAY), "{kinds}, {segment_blocks}");
        }
    }
}

/// The thief runs the old ledger, and forges a payment there that the phone takes for final.
fn forge_on_the_old_ledger(kinds: &str, victim: usize, payee: usize) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new(kinds);
    let forgery = forge_to(&mesh, &mesh.town.fixture.ledger, 2, victim, payee);
    tell(&mut mesh, LEDGER, forgery.as_forks());
    mesh.join(LEDGER, PHONE);
    mesh.within(130, |mesh| mesh.is_final(PHONE, &forgery.id));
    mesh.wait(130);
    (mesh, forgery.id)
}

/// Says whether a light wallet shows a forged payment as applied, after the handover and after a restart. The forged
/// checkpoint is void, unless the true ledger has signed some that the wallet has not heard of. Those may anchor the
/// victim's own blocks.
fn shows_forged_payment(victim: usize, payee: usize, unheard: usize, victim_pays: bool) -> [bool; 2] {
    let (mut mesh, forged) = forge_on_the_old_ledger("LGl", victim, payee);
    for _ in 0..unheard {
        mesh.town.send(if victim_pays { victim } else { GATEWAY }, THIEF, 1);
        mesh.town.anchor();
    }
    replace_ledger(&mut mesh, &[]);
    mesh.chain(&[LEDGER, GATEWAY, PHONE]);
    mesh.wait(260);
    assert_eq!(mesh.balance(PHONE), BALANCE);
    let is_shown = mesh.is_applied(PHONE, &forged);
    mesh[PHONE].sync().unwrap();
    mesh.cut_power(PHONE);
    [is_shown, mesh.is_applied(PHONE, &forged)]
}

#[test]
fn a_light_wallet_stops_showing_a_forged_payment_of_its_owner_s() {
    assert_eq!([0, 6].map(|unheard| shows_forged_payment(PHONE, THIEF, unheard, false)), [[false; 2]; 2]);
}

#[test]
fn control_a_light_wallet_stops_showing_a_forged_payment_to_its_owner_whose_checkpoint_is_void() {
    assert_eq!(shows_forged_payment(VICTIM, PHONE, 0, false), [false; 2]);
}

#[test]
fn a_light_wallet_stops_showing_a_forged_payment_to_its_owner() {
    assert_eq!([false, true].map(|victim_pays| shows_forged_payment(VICTIM, PHONE, 6, victim_pays)), [[false; 2]; 2]);
}

/// The thief's word reaches a phone that is cut off from every ledger, by way of an honest kiosk. Returns the forged payment.
fn forge_in_a_cut_off_village(kinds: &str, has_paid: bool) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new(kinds);
    if has_paid {
        mesh.join(GATEWAY, PHONE);
        let paid = mesh.pay(PHONE, GATEWAY, 1);
        mesh.within(5, |mesh| mesh.is_saved(PHONE, &paid));
        mesh.cut_off(PHONE);
    }
    let forgery = forge(&mesh, &mesh.town.fixture.ledger, 2, PHONE);
    tell(&mut mesh, LEDGER, forgery.as_forks());
    mesh.join(LEDGER, GATEWAY);
    mesh.within(30, |mesh| mesh.is_final(GATEWAY, &forgery.id));
    mesh.wait(5);
    mesh.cut_off(LEDGER);
    mesh.wait(30);
    mesh.join(GATEWAY, PHONE);
    mesh.within(130, |mesh| mesh[PHONE].view().unwrap().holds(&forgery.id));
    (mesh, forgery.id)
}

#[test]
fn a_victim_signs_nothing_after_a_forged_block_that_only_other_nodes_have_passed_on() {
    for (kinds, has_paid) in [("LGF", false), ("LGF", true), ("LGl", false), ("LGl", true)] {
        println!("{kinds}, she has paid in this run: {has_paid}");
        let (mut mesh, forged) = forge_in_a_cut_off_village(kinds, has_paid);
        let gift = mesh.pay(GATEWAY, PHONE, 1);
        for _ in 0..2 {
            mesh.throughout(200, |mesh| !mesh.is_claimed(PHONE, &gift) && !mesh[PHONE].may_sign());
            mesh.cut_power(PHONE);
            mesh.join(GATEWAY, PHONE);
        }
        replace_ledger(&mut mesh, &[]);
        mesh.join(LEDGER, GATEWAY);
        mesh.within(120, |mesh| mesh.is_claimed(PHONE, &gift));
        mesh.wait(30);
        assert_eq!(mesh.verdict(LEDGER, &forged), None);
        assert_eq!(mesh.balance(PHONE), BALANCE + 1 - u64::from(has_paid));
    }
}

#[test]
fn a_victim_of_a_forgery_who_restarts_as_the_new_key_arrives_claims_again() {
    for kinds in ["LGF", "LGl"] {
        println!("{kinds}");
        let (mut mesh, forged) = forge_in_a_cut_off_village(kinds, false);
        let gift = mesh.pay(GATEWAY, PHONE, 1);
        mesh.wait(10);
        replace_ledger(&mut mesh, &[]);
        mesh.join(LEDGER, GATEWAY);
        mesh.within(30, |mesh| mesh[PHONE].network().handover().is_some());
        mesh[PHONE].sync().unwrap();
        mesh.cut_power(PHONE);
        mesh.join(GATEWAY, PHONE);
        mesh.within(120, |mesh| mesh.is_claimed(PHONE, &gift));
        assert_eq!((mesh.verdict(LEDGER, &forged), mesh.balance(PHONE)), (None, BALANCE + 1));
    }
}

/// It may be a payment that an old disk has forgotten, and only she knows.
#[test]
fn the_owner_can_overrule_the_wait_for_the_ledger_s_word_on_such_a_block() {
    for kinds in ["LGF", "LGl"] {
        let (mut mesh, block) = forge_in_a_cut_off_village(kinds, false);
        let gift = mesh.pay(GATEWAY, PHONE, 1);
        mesh.wait(10);
        assert!(mesh[PHONE].overrule_wait().unwrap());
        mesh.cut_power(PHONE);
        mesh.join(GATEWAY, PHONE);
        mesh.within(30, |mesh| mesh.is_claimed(PHONE, &gift));
        assert_eq!(mesh[PHONE].view().unwrap().head().unwrap().seq, block.seq + 1);
    }
}

/// The phone is paid, and may claim that or not. It then hears of the new key, and must have lost nothing.
#[track_caller]
fn assert_forgery_is_undone(mesh: &mut Mesh, forged: &BlockId, balance: u64) {
    let gift = mesh.pay(GATEWAY, PHONE, 1);
    mesh.wait(200);
    replace_ledger(mesh, &[]);
    mesh.cut_off(PHONE);
    mesh.chain(&[LEDGER, GATEWAY, PHONE]);
    mesh.wait(120);
    assert!(!mesh.is_applied(LEDGER, forged), "her own signature has made the forged payment hers");
    assert!(mesh.is_claimed(PHONE, &gift));
    assert_eq!(mesh.balance(PHONE), balance + 1);
    mesh.assert_nobody_cheated();
}

/// An anchored block travels without its signature. So the forged one looks just like a block of her own that an old disk
/// has forgotten. Here the thief is the ledger that names it, and the victim's device claims whatever it may.
#[test]
fn a_victim_who_signs_before_she_hears_of_the_handover_does_not_lose_the_forged_amount() {
    for (kinds, restarts) in [("LGF", false), ("LGF", true), ("LGl", false), ("LGl", true)] {
        println!("{kinds}, she restarts: {restarts}");
        let (mut mesh, forged) = forge_on_the_old_ledger(kinds, PHONE, THIEF);
        mesh.join(LEDGER, GATEWAY);
        mesh.within(30, |mesh| mesh.is_final(GATEWAY, &forged));
        if restarts {
            mesh.cut_power(PHONE);
            mesh.join(LEDGER, PHONE);
        }
        assert_forgery_is_undone(&mut mesh, &forged, BALANCE);
        assert!(kinds == "LGl" || agree(&mut mesh, PHONE));
    }
}

/// Her wallet log ends in a block that she has signed, in this run or before it.
#[test]
fn a_victim_who_has_paid_before_does_not_lose_the_forged_amount() {
    for (kinds, restarts) in [("LGF", false), ("LGF", true), ("LGl", false), ("LGl", true)] {
        println!("{kinds}, she restarts: {restarts}");
        let mut mesh = Mesh::new(kinds);
        mesh.join(GATEWAY, PHONE);
        let paid = mesh.pay(PHONE, VICTIM, 16);
        mesh.within(5, |mesh| mesh.is_saved(PHONE, &paid));
        mesh.cut_off(PHONE);
        mesh.is_settling = false;
        mesh.join(LEDGER, GATEWAY);
        mesh.within(30, |mesh| mesh.is_applied(LEDGER, &paid));

        let (network, key) = (mesh.town.fixture.network.clone(), mesh.town.fixture.ledger.clone());
        let block = Block::after(&paid, send(mesh.address(THIEF), BALANCE - 16));
        let forged = network.id(&block);
        mesh[LEDGER].admit(|lattice| {
            let (number, prev) = lattice.last_checkpoint();
            lattice.insert(&forged, &block, None);
            lattice.insert_checkpoint(&Checkpoint::sign(&network, &key, number + 1, prev, vec![forged]));
        });
        mesh.is_settling = true;
        mesh.wait(10);
        if restarts {
            mesh.cut_power(PHONE);
        }
        mesh.join(GATEWAY, PHONE);
        mesh.within(130, |mesh| mesh[PHONE].view().unwrap().holds(&forged));
        assert_forgery_is_undone(&mut mesh, &forged, BALANCE - 16);
    }
}

/// Starts the phone with the blocks that it has now, and with its wallet log as it is on an earlier disk.
fn cut_power_before_the_wallet_log_is_written(mesh: &mut Mesh, earlier: &MemoryDisk) {
    let mut kept = 0;
    earlier.tamper(|name, bytes, _| kept += if name.starts_with("wallet-") { bytes.len() } else { 0 });
    mesh[PHONE].sync().unwrap();
    let disk = mesh.backup(PHONE);
    disk.tamper(|name, bytes, _| bytes.truncate(if name.starts_with("wallet-") { kept } else { usize::MAX }));
    mesh.start_from(PHONE, disk.copy());
}

/// Restores the phone after a payment whose signature no device has.
fn restore_without_a_signature(mesh: &mut Mesh) {
    settle_without_a_signature(mesh, &[LEDGER, GATEWAY]);
    mesh.lose_disk(PHONE);
    mesh.chain(&[PHONE, LEDGER, GATEWAY]);
    mesh.throughout(20, |mesh| !mesh[PHONE].may_sign());
    assert!(mesh[PHONE].overrule_wait().unwrap());
    mesh.within(10, |mesh| mesh[PHONE].may_sign());
    mesh.wait(5);
}

/// The town settles a payment of the phone's owner. These nodes get it with no signature, as the ledger's database may have it.
fn settle_without_a_signature(mesh: &mut Mesh, nodes: &[usize]) -> BlockId {
    let paid = mesh.town.send(PHONE, VICTIM, 7);
    mesh.town.anchor();
    let block = mesh.town.lattice.block(mesh.town.lattice.find(&paid).unwrap());
    for &node in nodes {
        mesh[node].admit(|lattice| lattice.insert(&paid, &block, None));
        mesh.publish_to(node);
    }
    paid
}

#[test]
fn a_power_cut_as_the_forgery_arrives_does_not_skip_the_wait() {
    for (kinds, is_restored) in [("LGF", false), ("LGF", true), ("LGl", false), ("LGl", true)] {
        println!("{kinds}, she has been restored: {is_restored}");
        let mut mesh = Mesh::new(kinds);
        if is_restored {
            restore_without_a_signature(&mut mesh);
            mesh.cut_off(LEDGER);
        }
        let (earlier, balance) = (mesh.backup(PHONE), mesh.balance(PHONE));
        let forgery = forge(&mesh, &mesh.town.fixture.ledger, 2 + u64::from(is_restored), PHONE);
        tell(&mut mesh, LEDGER, forgery.as_forks());
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.within(130, |mesh| mesh[PHONE].view().unwrap().head() == Some(forgery.id));
        cut_power_before_the_wallet_log_is_written(&mut mesh, &earlier);
        mesh.wait(5);
        mesh.cut_off(LEDGER);
        mesh.wait(30);
        mesh.join(GATEWAY, PHONE);
        assert_forgery_is_undone(&mut mesh, &forgery.id, balance);
    }
}

/// She signs a run of her own again when a neighbour gives it back. These have only the thief's leaf to show for them, and
/// she has chosen not to wait for the block that it names.
#[test]
fn a_full_phone_does_not_sign_a_block_that_only_a_leaf_vouches_for() {
    let mut thief = Mesh::new("LGl");
    let (network, key) = (thief.town.fixture.network.clone(), thief.town.fixture.ledger.clone());
    let first = forge(&thief, &key, 2, PHONE);
    let second = Block::after(&first.id, send(thief.address(THIEF), 1));
    let head = network.id(&second);
    thief[LEDGER].admit(|lattice| {
        lattice.insert(&first.id, &first.block, None);
        lattice.insert(&head, &second, None);
        lattice.insert_checkpoint(&Checkpoint::sign(&network, &key, 2, first.checkpoint.prev, vec![head]));
    });
    thief.join(LEDGER, PHONE);
    thief.within(130, |thief| thief[PHONE].view().unwrap().holds(&head));
    let held = thief[PHONE].light_wallet().unwrap().held();
    let mut builder = Builder::new(held, Evidence::MOST_BYTES);
    builder.add_base(held.newest(&head.account).unwrap().id(), &[], 0).unwrap();
    let mut evidence = builder.finish_message();

    let mut mesh = Mesh::new("LGF");
    tell(&mut mesh, PHONE, head_reply(head, evidence.clone()));
    assert!(mesh[PHONE].overrule_wait().unwrap());
    evidence.runs.extend([first.block, second].map(|block| Run::with_proof(block, None)));
    tell(&mut mesh, PHONE, head_reply(head, evidence));
    assert_eq!(mesh.verdict(PHONE, &first.id), None, "she has signed the forgery herself");
}

fn head_reply(head: BlockId, evidence: Evidence) -> Vec<Message> {
    let reply = kestrel_wallet::HeadReply { is_caught_up: true, head: Some(head), evidence, checkpoints: Vec::new() };
    vec![kestrel_wallet::Message::HeadReply(reply).into()]
}

/// A store checks no signature of a block that it holds.
#[test]
fn only_her_own_signature_ends_the_wait() {
    for (kinds, signer) in [("LGF", THIEF), ("LGF", PHONE), ("LGl", THIEF), ("LGl", PHONE)] {
        let (mut mesh, id) = forge_on_the_old_ledger(kinds, PHONE, THIEF);
        let block = forge(&mesh, &mesh.town.fixture.ledger, 2, PHONE).block;
        for run in [Run::with_proof(block.clone(), None), Run::of_block(block, mesh.town.keys[signer].sign_block(&id))]
        {
            assert!(!mesh[PHONE].may_sign());
            tell(&mut mesh, PHONE, head_reply(id, Evidence::of_run(run)));
        }
        assert_eq!(mesh[PHONE].may_sign(), signer == PHONE, "{kinds}");
    }
}

/// Her payment is settled and archived everywhere. Only the node `keeper` ever had its signature.
#[test]
fn an_old_disk_gets_its_last_signature_back_from_an_archive_and_needs_no_person() {
    for (kinds, keeper) in ["LGFF", "LGlF"].into_iter().flat_map(|kinds| [(kinds, LEDGER), (kinds, GATEWAY)]) {
        println!("{kinds}, from device {keeper}");
        let (mut mesh, relay) = (Mesh::new(kinds), 3);
        let config = Config { segment_blocks: 4, snapshot_blocks: 4, recent_blocks: 0, ..Config::DEFAULT };
        let paid = settle_without_a_signature(&mut mesh, &[LEDGER + GATEWAY - keeper, relay]);
        let later = mesh.town.send(THIEF, VICTIM, 1);
        for _ in 0..30 {
            mesh.town.send(THIEF, VICTIM, 1);
            mesh.town.anchor();
            for node in [LEDGER, GATEWAY, relay] {
                mesh.configure(node, config);
                mesh.publish_to(node);
            }
            mesh.wait(2);
        }
        let lattice = mesh[keeper].lattice();
        assert!(lattice.stored_proof(lattice.find(&later).unwrap()).is_none(), "it has not been archived");

        mesh.cut_power(PHONE);
        mesh.chain(&[LEDGER, GATEWAY, relay, PHONE]);
        mesh.within(30, |mesh| mesh[PHONE].may_sign());
        assert_eq!(mesh[PHONE].view().unwrap().head(), Some(paid));

        // She need not be shown it again.
        mesh.cut_off(relay);
        mesh.cut_power(PHONE);
        mesh.join(relay, PHONE);
        mesh.within(130, |mesh| mesh[PHONE].may_sign());
    }
}

/// Others have used up what the gateway may pass on, and have withdrawn their queries. So it has not heard from the ledger.
#[test]
fn a_head_query_that_a_gateway_has_put_off_goes_to_the_ledger_in_its_turn() {
    for kinds in ["LGF", "LGl"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(20);
        mesh.cut_power(PHONE);
        mesh.join(GATEWAY, PHONE);
        let (other, key, open) = (Peer(1 << 20), mesh.town.keys[VICTIM].clone(), mesh.town.heads[VICTIM]);
        mesh[GATEWAY].link_up(other, key.public());
        let question = Question::for_head([0; 16], open);
        let query = Box::new(Query::sign(&mesh.town.fixture.network, &key, question, Evidence::default()));
        let messages = [Light::Query { label: 0, hops_left: u8::MAX, query }, Light::Cancel(0)];
        let ends_at = mesh.now + std::time::Duration::from_secs(3);
        while mesh.now < ends_at {
            let now = mesh.uptime(GATEWAY);
            for message in messages.iter().cycle().take(40) {
                mesh[GATEWAY].receive(other, &Message::from(message.clone()).encode(), now);
            }
            mesh.step();
        }
        mesh[GATEWAY].link_down(other);
        mesh.within(10, |mesh| mesh[PHONE].may_sign());
    }
}

/// Only the ledger has their signatures, and each asks twice.
#[test]
fn a_crowd_of_old_disks_at_one_gateway_gets_its_signatures_in_seconds() {
    let (mut mesh, phones) = (Mesh::new(&format!("LG{}", "l".repeat(20))), PHONE..PHONE + 20);
    for phone in phones.clone() {
        let paid = mesh.town.send(phone, THIEF, 7);
        let block = mesh.town.lattice.block(mesh.town.lattice.find(&paid).unwrap());
        mesh[GATEWAY].admit(|lattice| lattice.insert(&paid, &block, None));
    }
    mesh.town.anchor();
    mesh.publish();
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(20);
    for phone in phones.clone() {
        mesh.cut_power(phone);
        mesh.join(GATEWAY, phone);
    }
    mesh.within(12, |mesh| phones.clone().all(|phone| mesh[phone].may_sign()));
}

/// An aggregate comes with the enrolments of up to 128 signers.
#[test]
fn a_phone_whose_last_signature_is_an_aggregate_is_sent_that_once() {
    for (kinds, is_wiped) in [("LGF", false), ("LGF", true), ("LGl", false), ("LGl", true)] {
        println!("{kinds}, it is wiped: {is_wiped}");
        let mut mesh = Mesh::new(kinds);
        let paid = settle_without_a_signature(&mut mesh, &[GATEWAY]);
        let block = mesh.town.lattice.block(mesh.town.lattice.find(&paid).unwrap());
        let sum = mesh.town.keys[PHONE].sign_block(&paid).bls.unwrap();
        let proof = Proof::Aggregated(Aggregate { heads: vec![paid], sum });
        mesh[LEDGER].admit(|lattice| lattice.insert_with_proof(&paid, &block, Some(&proof)));
        mesh.publish_to(LEDGER);
        let was_sent = std::cell::Cell::new(false);
        mesh.meddle(move |from, _, message| {
            if let Message::Light(Light::Report(_, report)) = &message {
                let has_aggregate =
                    report.evidence.runs.iter().any(|run| matches!(run.proof, Some(Proof::Aggregated(_))));
                assert!(!(from == LEDGER && has_aggregate && was_sent.replace(true)), "the uplink carries it again");
            }
            vec![message]
        });
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(10);
        mesh.start_from(PHONE, if is_wiped { MemoryDisk::default() } else { mesh.backup(PHONE) });
        mesh.join(GATEWAY, PHONE);
        mesh.within(30, |mesh| mesh[PHONE].may_sign());
        assert_eq!(mesh[PHONE].view().unwrap().head(), Some(paid));
    }
}

/// The keeper is another process of the ledger, or a certified node. It is slower to answer than the one on her route.
#[test]
fn an_old_disk_gets_its_last_signature_from_a_node_that_is_off_its_route() {
    for (kinds, kind) in ["LGFG", "LGlG"].into_iter().flat_map(|kinds| [(kinds, 'L'), (kinds, 'G')]) {
        println!("{kinds}, from {kind}");
        let (mut mesh, keeper) = (Mesh::new(kinds), 3);
        if kind == 'L' {
            mesh.start_as(keeper, kind, MemoryDisk::default());
        }
        let paid = settle_without_a_signature(&mut mesh, &[LEDGER, GATEWAY]);
        mesh.publish_to(keeper);
        mesh.join(LEDGER, GATEWAY);
        mesh.wait(10);
        mesh.delay(keeper, GATEWAY, std::time::Duration::from_millis(300));
        mesh.join(keeper, GATEWAY);
        mesh.wait(10);
        mesh.cut_power(PHONE);
        mesh.join(GATEWAY, PHONE);
        mesh.within(30, |mesh| mesh[PHONE].may_sign());
        assert_eq!(mesh[PHONE].view().unwrap().head(), Some(paid));
    }
}

/// The ledger has had her block back as a settled one. Only the gateway of the valley that she has left has its signature.
#[test]
fn a_phone_needs_no_person_after_the_ledger_is_rebuilt() {
    const FAR_GATEWAY: usize = 3;
    for (kinds, is_wiped) in [("LGFG", false), ("LGFG", true), ("LGlG", false), ("LGlG", true)] {
        println!("{kinds}, it is wiped: {is_wiped}");
        let mut mesh = Mesh::new(kinds);
        let paid = settle_without_a_signature(&mut mesh, &[LEDGER, GATEWAY]);
        mesh.publish_to(FAR_GATEWAY);
        mesh.start_from(PHONE, if is_wiped { MemoryDisk::default() } else { mesh.backup(PHONE) });
        mesh.chain(&[FAR_GATEWAY, LEDGER, GATEWAY, PHONE]);
        mesh.within(30, |mesh| mesh[PHONE].may_sign());
        assert_eq!(mesh.pay(PHONE, GATEWAY, 1).seq, paid.seq + 1);
    }
}

/// A full phone's archive drops signatures, so her wallet log must have her last block before the ledger has answered.
#[test]
fn a_wiped_phone_that_has_seen_her_last_signature_does_not_need_it_again() {
    for is_caught_up in [false, true] {
        let mut mesh = Mesh::new("LGF");
        let paid = settle_without_a_signature(&mut mesh, &[LEDGER, GATEWAY]);
        mesh.configure(PHONE, Config { segment_blocks: 4, snapshot_blocks: 4, recent_blocks: 0, ..Config::DEFAULT });
        mesh.lose_disk(PHONE);
        mesh.publish_to(PHONE);
        mesh[PHONE].admit(|lattice| lattice.store_mut().set_caught_up(is_caught_up));
        for _ in 0..30 {
            mesh.town.send(THIEF, VICTIM, 1);
            mesh.town.anchor();
            mesh.publish();
            mesh.wait(2);
        }
        mesh.cut_power(PHONE);
        let view = mesh[PHONE].view().unwrap();
        assert!(view.holds(&paid) && !view.is_signed(&paid), "it has not been archived");
        drop(view);

        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.within(60, |mesh| mesh[PHONE].may_sign());
    }
}

/// Nothing tells this from a forgery, so she must say that she made the payment.
#[test]
fn an_old_disk_whose_last_signature_nobody_has_waits_for_its_owner() {
    for kinds in ["LGF", "LGl"] {
        let mut mesh = Mesh::new(kinds);
        let paid = settle_without_a_signature(&mut mesh, &[LEDGER, GATEWAY]);
        mesh.cut_power(PHONE);
        mesh.chain(&[LEDGER, GATEWAY, PHONE]);
        mesh.throughout(200, |mesh| !mesh[PHONE].may_sign());
        assert!(mesh[PHONE].can_overrule() && mesh[PHONE].overrule_wait().unwrap());
        mesh.cut_power(PHONE);
        mesh.join(GATEWAY, PHONE);
        mesh.within(30, |mesh| mesh[PHONE].may_sign());
        assert_eq!(mesh.pay(PHONE, GATEWAY, 1).seq, paid.seq + 1);
    }
}

#[test]
fn a_victim_whose_disk_is_lost_does_not_take_the_thief_s_word_for_her_last_block() {
    for kinds in ["LGF", "LGl"] {
        let (mut mesh, forged) = forge_on_the_old_ledger(kinds, PHONE, THIEF);
        mesh.lose_disk(PHONE);
        mesh.chain(&[GATEWAY, LEDGER, PHONE]);
        mesh.wait(30);
        assert_forgery_is_undone(&mut mesh, &forged, BALANCE);
    }
}

/// The handover comes alone, as a walker would bring it, and the checkpoints that stand only later.
#[test]
fn a_victim_who_has_heard_of_the_handover_signs_nothing_after_the_forged_block() {
    let (mut mesh, forged) = forge_on_the_old_ledger("LGF", PHONE, THIEF);
    settle_more(&mut mesh, 3);
    replace_ledger(&mut mesh, &[]);
    let handover = handover(&mesh);
    tell(&mut mesh, PHONE, vec![handover]);
    mesh.throughout(200, |mesh| !mesh[PHONE].may_sign());

    mesh.chain(&[LEDGER, GATEWAY, PHONE]);
    mesh.within(120, |mesh| mesh[PHONE].may_sign());
    let paid = mesh.pay(PHONE, GATEWAY, 1);
    mesh.within(30, |mesh| mesh.is_final(PHONE, &paid));
    assert_eq!(mesh.verdict(LEDGER, &forged), None);
}

/// The gateway has her forgotten payment without its signature, and a new ledger key has voided the checkpoint. She hears
/// only its answer to her question, and then leaves for a phone that knows no better.
#[test]
fn a_block_that_a_neighbour_can_only_name_after_a_new_key_stops_an_old_disk() {
    const STRANGER: usize = 3;
    for (kinds, has_paid) in [("LGFF", true), ("LGlG", true), ("LGFF", false), ("LGlG", false)] {
        println!("{kinds}, she has paid: {has_paid}");
        let mut mesh = Mesh::new(kinds);
        let (network, key) = (mesh.town.fixture.network.clone(), SecretKey::from_seed([5; 32]));
        let (after, prev) = mesh.town.lattice.last_checkpoint();
        if has_paid {
            settle_without_a_signature(&mut mesh, &[GATEWAY]);
        }
        let successor = Successor { key: key.public(), after, repeats_to: after + 2 };
        let handover = Some(Handover::sign(&network, &mesh.town.keys[0], 1, successor).into());
        let carrier = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) };
        mesh.redials = true;
        tell(&mut mesh, GATEWAY, vec![checkpoints(&carrier)]);

        mesh.cut_power(PHONE);
        mesh.meddle(|_, _, message| if matches!(message, Message::Owner(_)) { vec![message] } else { Vec::new() });
        mesh.join(GATEWAY, PHONE);
        mesh.wait(1);
        mesh.stop_meddling();
        mesh.cut_power(PHONE);
        mesh.join(PHONE, STRANGER);
        if has_paid {
            mesh.throughout(200, |mesh| !mesh[PHONE].may_sign());
            assert!(mesh[PHONE].overrule_wait().unwrap());
        }
        mesh.within(130, |mesh| mesh[PHONE].may_sign());
    }
}

/// The old ledger has anchored a payment of hers under a void checkpoint, and she has got that back without its signature.
#[test]
fn the_owner_of_a_restored_full_phone_can_overrule_the_wait_for_the_repeats() {
    let mut mesh = Mesh::new("LGF");
    let forgery = forge(&mesh, &mesh.town.fixture.ledger, 2, PHONE);
    tell(&mut mesh, LEDGER, forgery.as_forks());
    mesh.lose_disk(PHONE);
    mesh.chain(&[GATEWAY, LEDGER, PHONE]);
    mesh.within(30, |mesh| {
        mesh[PHONE].readiness() == Some(Readiness::MissingBlocks) && mesh.is_final(PHONE, &forgery.id)
    });
    // She lacks this checkpoint, so the new key's first cannot count.
    mesh.town.send(VICTIM, THIEF, 1);
    mesh.town.anchor();
    replace_ledger(&mut mesh, &[]);
    let handover = handover(&mesh);
    tell(&mut mesh, PHONE, vec![handover]);
    mesh.join(GATEWAY, PHONE);
    mesh.throughout(200, |mesh| !mesh[PHONE].may_sign());

    assert!(mesh[PHONE].overrule_wait().unwrap(), "she cannot overrule");
    mesh.cut_power(PHONE);
    mesh.join(GATEWAY, PHONE);
    mesh.within(130, |mesh| mesh[PHONE].may_sign());
    let gift = mesh.pay(GATEWAY, PHONE, 5);
    mesh.within(30, |mesh| mesh.is_claimed(PHONE, &gift));
    let paid = mesh.pay(PHONE, GATEWAY, 1);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(120, |mesh| mesh.is_final(PHONE, &paid) && agree(mesh, PHONE));
    mesh.assert_nobody_cheated();
}

/// A void checkpoint has anchored her last block. She sees its signature, which ends that wait, but her lattice does not keep
/// the signature, and so may yet drop the block that she would sign after.
#[test]
fn a_restored_full_phone_that_has_seen_her_last_signature_still_waits_for_the_repeats() {
    for is_key_replaced in [false, true] {
        let mut mesh = Mesh::new("LGF");
        let paid = forge(&mesh, &mesh.town.fixture.ledger, 2, PHONE);
        tell(&mut mesh, LEDGER, paid.as_forks());
        mesh.lose_disk(PHONE);
        mesh.chain(&[GATEWAY, LEDGER, PHONE]);
        mesh.within(30, |mesh| {
            mesh[PHONE].readiness() == Some(Readiness::MissingBlocks) && mesh.is_final(PHONE, &paid.id)
        });
        if is_key_replaced {
            // She lacks this checkpoint, so the new key's first cannot count.
            mesh.town.send(VICTIM, THIEF, 1);
            mesh.town.anchor();
            replace_ledger(&mut mesh, &[]);
            let handover = handover(&mesh);
            tell(&mut mesh, PHONE, vec![handover]);
            mesh.join(GATEWAY, PHONE);
        }
        let evidence = Evidence::of_run(Run::of_block(paid.block, mesh.town.keys[PHONE].sign_block(&paid.id)));
        let reply = HeadReply { is_caught_up: true, head: Some(paid.id), evidence, checkpoints: Vec::new() };
        tell(&mut mesh, PHONE, vec![kestrel_wallet::Message::HeadReply(reply).into()]);
        if is_key_replaced {
            mesh.throughout(200, |mesh| !mesh[PHONE].may_sign());
            assert_eq!(mesh[PHONE].readiness(), Some(Readiness::MissingBlocks));
            assert!(mesh[PHONE].overrule_wait().unwrap());
        }
        mesh.within(130, |mesh| mesh[PHONE].may_sign());
    }
}

/// A phone that has lost its disk is some slices into a bundle of settled payments, which only its checkpoints prove.
/// Returns those payments.
fn begin_settled_merge(mesh: &mut Mesh, slices: usize) -> Vec<BlockId> {
    begin_settled_merge_on(mesh, MemoryDisk::default(), slices)
}

fn begin_settled_merge_on(mesh: &mut Mesh, disk: MemoryDisk, slices: usize) -> Vec<BlockId> {
    let config = Config { large_blocks: 8, inline_bytes: 1, slice_blocks: 4, ..Config::DEFAULT };
    let sends = Vec::from_iter((0..60).map(|_| mesh.town.send(VICTIM, THIEF, 1)));
    mesh.town.anchor();
    mesh.publish_to(GATEWAY);
    mesh.start_from(PHONE, disk);
    [GATEWAY, PHONE].into_iter().for_each(|node| mesh.configure(node, config));
    mesh.meddle(|_, _, message| match message {
        Message::Feed(_) | Message::Gossip(_) => Vec::new(),
        message => vec![message],
    });
    mesh.join(GATEWAY, PHONE);
    mesh.within(60, |mesh| mesh[PHONE].is_admitting() && mesh[PHONE].lattice().find(&sends[4 * slices]).is_some());
    mesh.cut_off(PHONE);
    mesh.stop_meddling();
    sends
}

#[test]
fn a_handover_in_the_middle_of_a_merge_leaves_no_block_without_its_checkpoint() {
    for way_in in ["gossip", "head reply", "network file"] {
        for (slices, loses_power) in [0, 5, 12].into_iter().flat_map(|slices| [(slices, false), (slices, true)]) {
            println!("by {way_in}, after {slices} slices; the power fails at once: {loses_power}");
            let mut mesh = Mesh::new("LGF");
            let sends = begin_settled_merge(&mut mesh, slices);
            let shown = Vec::from_iter(sends.into_iter().filter(|send| mesh.is_applied(PHONE, send)));
            assert!(!shown.is_empty());
            // So the bundle's checkpoints lead to none that the handover names.
            settle_more(&mut mesh, 3);
            let old = replace_ledger(&mut mesh, &[]);
            let network = mesh[LEDGER].network().clone();
            let (peer, key, now) = (Peer(1 << 20), mesh.town.keys[THIEF].public(), mesh.uptime(PHONE));
            let checkpoints = vec![network.handover().unwrap().clone()];
            let reply = kestrel_wallet::HeadReply {
                is_caught_up: false,
                head: None,
                evidence: Evidence::default(),
                checkpoints,
            };
            if way_in == "network file" {
                mesh[PHONE].sync().unwrap();
                mesh.start_in(PHONE, mesh.backup(PHONE), &network);
            } else {
                let reply = kestrel_wallet::Message::HeadReply(reply).into();
                let message = if way_in == "gossip" { handover(&mesh) } else { reply };
                mesh[PHONE].link_up(peer, key);
                mesh[PHONE].receive(peer, &message.encode(), now);
                mesh[PHONE].link_down(peer);
            }
            if loses_power {
                mesh[PHONE].sync().unwrap();
                mesh.cut_power(PHONE);
            }
            mesh.within(5, |mesh| !mesh[PHONE].is_admitting());
            for _ in 0..2 {
                let lattice = mesh[PHONE].lattice();
                assert!(lattice.network().handover().is_some());
                let is_proved = |send| lattice.find(send).is_some_and(|at| lattice.is_provable(at));
                assert!(shown.iter().all(is_proved), "a payment that was shown has no proof");
                mesh[PHONE].sync().unwrap();
                mesh.cut_power(PHONE);
            }

            let forgery = forge(&mesh, &old, 3, VICTIM);
            tell(&mut mesh, PHONE, forgery.as_gossip());
            assert_eq!(mesh.verdict(PHONE, &forgery.id), None);
            mesh.chain(&[LEDGER, GATEWAY, PHONE]);
            mesh.within(60, |mesh| agree(mesh, PHONE));
        }
    }
}

/// The thief's bundle is partly in when the handover comes, so all of it goes in. It goes out again with the repeats.
#[test]
fn a_forged_bundle_that_a_handover_brings_to_its_end_is_dropped() {
    for loses_power in [false, true] {
        let mut mesh = Mesh::new("LGF");
        let config = Config { large_blocks: 8, inline_bytes: 1, slice_blocks: 4, ..Config::DEFAULT };
        [GATEWAY, PHONE].into_iter().for_each(|node| mesh.configure(node, config));
        let old = replace_ledger(&mut mesh, &[]);
        let (network, body) = (mesh.town.fixture.network.clone(), send(mesh.address(THIEF), 1));
        let mut chain = vec![mesh.town.heads[VICTIM]];
        mesh[GATEWAY].admit(|lattice| {
            for last in 0..60 {
                let block = Block::after(&chain[last], body.clone());
                chain.push(network.id(&block));
                lattice.insert(&chain[last + 1], &block, None);
            }
            let (number, prev) = lattice.last_checkpoint();
            lattice.insert_checkpoint(&Checkpoint::sign(&network, &old, number + 1, prev, vec![chain[60]]));
        });
        mesh.meddle(|_, _, message| match message {
            Message::Feed(_) | Message::Gossip(_) => Vec::new(),
            message => vec![message],
        });
        mesh.join(GATEWAY, PHONE);
        mesh.within(60, |mesh| mesh[PHONE].is_admitting());
        mesh.cut_off(PHONE);
        mesh.stop_meddling();
        let handover = handover(&mesh);
        tell(&mut mesh, PHONE, vec![handover]);
        for _ in 0..2 {
            assert!(chain[1..].iter().all(|id| mesh[PHONE].lattice().find(id).is_none()));
            if loses_power {
                mesh[PHONE].sync().unwrap();
                mesh.cut_power(PHONE);
            }
        }
        mesh.join(LEDGER, PHONE);
        mesh.within(60, |mesh| agree(mesh, PHONE));
    }
}

/// The phone's disk is an old one, and has filled in the middle of a merge. A new ledger key has anchored a block of its
/// owner's that the disk lacks. Returns that block.
fn fill_old_disk_in_a_merge(mesh: &mut Mesh) -> BlockId {
    begin_settled_merge_on(mesh, mesh.backup(PHONE), 2);
    mesh.disk(PHONE).set_room(Some(0));
    mesh.wait(2);
    assert!(mesh[PHONE].is_storage_full() && mesh[PHONE].is_admitting());
    replace_ledger(mesh, &[]);
    let forgotten = mesh.town.send(PHONE, VICTIM, 7);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    forgotten
}

/// The leaf of the phone's owner under the new key, as a light neighbour would show it to her.
fn leaf_of_forgotten_block() -> Evidence {
    let mut mesh = Mesh::new("LGF");
    let forgotten = fill_old_disk_in_a_merge(&mut mesh);
    mesh.start_as(PHONE, 'l', MemoryDisk::default());
    mesh.join(LEDGER, PHONE);
    mesh.within(60, |mesh| mesh[PHONE].may_sign());
    let held = mesh[PHONE].light_wallet().unwrap().held();
    let mut builder = Builder::new(held, Evidence::MOST_BYTES);
    builder.add_base(held.newest(&forgotten.account).unwrap().id(), &[], 0).unwrap();
    builder.finish_message()
}

/// Whoever has told her is gone when there is room again, and the gateway knows neither the key nor the block.
#[test]
fn a_full_disk_in_a_merge_drops_neither_a_new_ledger_key_nor_the_proof_of_a_later_block() {
    let mut outcomes = Vec::new();
    for way_in in ["checkpoint", "leaf", "report", "gossip"] {
        let mut mesh = Mesh::new("LGF");
        let forgotten = fill_old_disk_in_a_merge(&mut mesh);
        let (ledger, carrier) = (mesh[LEDGER].lattice(), mesh[LEDGER].network().handover().unwrap().clone());
        let anchor = ledger.checkpoints_numbered(carrier.number + 1).next().unwrap();
        let reply = |evidence, checkpoints| {
            let reply = kestrel_wallet::HeadReply { is_caught_up: true, head: Some(forgotten), evidence, checkpoints };
            vec![kestrel_wallet::Message::HeadReply(reply).into()]
        };
        match way_in {
            "checkpoint" => tell(&mut mesh, PHONE, reply(Evidence::default(), vec![carrier, anchor])),
            "leaf" => tell(&mut mesh, PHONE, reply(leaf_of_forgotten_block(), vec![carrier])),
            "gossip" => tell(&mut mesh, PHONE, vec![checkpoints(&carrier)]),
            _ => {
                mesh.meddle(|_, _, it| if matches!(it, Message::Light(_)) { vec![it] } else { Vec::new() });
                mesh.join(LEDGER, PHONE);
                mesh.wait(20);
                mesh.cut_off(PHONE);
                mesh.stop_meddling();
            }
        }
        assert!(mesh[PHONE].is_admitting(), "the rest of the bundle must not go into memory");

        mesh.disk(PHONE).set_room(None);
        mesh.join(GATEWAY, PHONE);
        mesh.wait(400);
        let would_fork = way_in != "gossip" && mesh[PHONE].may_sign();
        outcomes.push((way_in, would_fork, mesh[PHONE].lattice().network().handover().is_some()));
        mesh.join(LEDGER, GATEWAY);
        mesh.within(130, |mesh| mesh[PHONE].may_sign() && agree(mesh, PHONE));
    }
    assert!(outcomes.iter().all(|(_, would_fork, has_key)| !would_fork && *has_key), "{outcomes:?}");
}

/// Its lattice cannot follow the new key yet, so what it has as final may rest on a void checkpoint.
#[test]
fn a_full_disk_in_a_merge_shows_no_verdict_under_a_replaced_key_and_says_that_it_is_switching() {
    let mut mesh = Mesh::new("LGF");
    fill_old_disk_in_a_merge(&mut mesh);
    let state = |mesh: &mut Mesh| (mesh[PHONE].keep_final(), mesh[PHONE].is_switching_ledger());
    assert_eq!(state(&mut mesh), (true, false));
    let carrier = mesh[LEDGER].network().handover().unwrap().clone();
    tell(&mut mesh, PHONE, vec![checkpoints(&carrier)]);
    assert_eq!(state(&mut mesh), (false, true));

    mesh.disk(PHONE).set_room(None);
    mesh.chain(&[LEDGER, GATEWAY, PHONE]);
    mesh.within(130, |mesh| agree(mesh, PHONE) && state(mesh) == (true, false));
}

/// A peer shows a phone the new key's first checkpoint, just after the phone's disk has got room for the rest of a merge.
fn hangs_up_on_the_new_keys_checkpoint(is_handover_lost: bool) -> bool {
    let mut mesh = Mesh::new("LGF");
    fill_old_disk_in_a_merge(&mut mesh);
    let (peer, key, now) = (Peer(1 << 20), mesh.town.keys[VICTIM].public(), Default::default());
    let carrier = mesh[LEDGER].network().handover().unwrap().clone();
    let next = mesh[LEDGER].lattice().checkpoints_numbered(carrier.number + 1).next().unwrap();
    mesh[PHONE].link_up(peer, key);
    if !is_handover_lost {
        mesh[PHONE].receive(peer, &checkpoints(&carrier).encode(), now);
    }
    mesh.disk(PHONE).set_room(None);
    mesh[PHONE].flush(now).unwrap();
    assert!(!mesh[PHONE].is_storage_full());
    mesh[PHONE].receive(peer, &checkpoints(&next).encode(), now);
    mesh[PHONE].flush(now).unwrap().iter().any(|action| matches!(action, Action::Close(_)))
}

#[test]
fn a_node_whose_lattice_has_yet_to_follow_a_new_key_does_not_hang_up_on_its_checkpoints() {
    assert!(!hangs_up_on_the_new_keys_checkpoint(false));
}

/// B30. Both messages go in one lane, so only a simulated link can lose the first or let the second overtake it.
#[test]
#[should_panic(expected = "it looks forged")]
fn a_node_whose_link_has_lost_the_handover_does_not_hang_up_on_the_new_keys_checkpoints() {
    assert!(!hangs_up_on_the_new_keys_checkpoint(true), "it looks forged");
}
