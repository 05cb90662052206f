//! What a light wallet reads: evidence, a full node's messages, and its own log.

use kestrel_lattice::{BlockId, Body, Lattice, MemoryStore};
use kestrel_proof::{Evidence, FullProver, PartialLattice, Prover, prove};
use kestrel_store::MemoryDisk;

use super::peer::Pair;
use crate::input::Input;
use crate::world::{CHEAT, VICTIM, WITNESS, WORLD};

thread_local! {
    static ALL: Lattice<MemoryStore> = WORLD.lattice(usize::MAX);
    static PROOFS: Vec<Evidence> = proofs();
    /// A light wallet that has been restored, and has paid.
    static USED: MemoryDisk = {
        let disk = MemoryDisk::default();
        let mut pair = Pair::light(disk.clone(), WITNESS);
        for request in 0..4 {
            pair.run(10);
            pair.pay(0, request);
        }
        assert!(pair.devices[0].unsaved() > 0, "it has paid");
        pair.run(2);
        disk
    };
}

fn sends(blocks: usize) -> impl Iterator<Item = BlockId> {
    let blocks = WORLD.blocks.iter().take(blocks);
    blocks.filter(|(_, block, _)| matches!(block.body, Body::Send { .. })).map(|(id, ..)| *id)
}

/// Proofs of funds from before any checkpoint, from between the two, and from the end.
fn proofs() -> Vec<Evidence> {
    let at = |blocks: usize| {
        let lattice = WORLD.lattice(blocks);
        let (state, root) = WORLD.tree(&lattice);
        let prover = FullProver::new(&lattice, (root.number > 0).then_some((&state, root)));
        Vec::from_iter(sends(blocks).step_by(3).filter_map(|send| prove(&prover, &send, 1 << 20).ok()))
    };
    [WORLD.shared - 1, WORLD.checkpoints[1].0 - 1, usize::MAX].into_iter().flat_map(at).collect()
}

/// Panics if a wallet holds what nobody signed, or is wrong about what is final. `signers` may have signed anything.
fn check(held: &PartialLattice, signers: &[usize]) {
    let signers: Vec<_> = signers.iter().map(|who| WORLD.people[*who].address()).collect();
    ALL.with(|all| {
        for account in held.addresses().filter(|account| !signers.contains(account)) {
            assert!(held.blocks_of(account).all(|(id, _)| all.find(&id).is_some()), "a block of {account} is forged");
        }
        for send in sends(usize::MAX).filter(|send| held.judge(send).is_final) {
            assert_eq!(held.judge(&send), FullProver::new(all, None).judge(&send), "{send}");
        }
    });
}

/// Any bytes as evidence, among true proofs of other ages. The wallet must be able to pass on what it then holds.
pub fn evidence(bytes: &[u8]) {
    PROOFS.with(|proofs| {
        let Ok((evidence, choices)) = postcard::take_from_bytes::<Evidence>(bytes) else { return };
        let mut held = PartialLattice::new(WORLD.fixture.network.clone(), Some(WORLD.people[VICTIM].address()));
        let others = choices.iter().take(8).map(|choice| proofs[usize::from(*choice) % proofs.len()].clone());
        for evidence in others.chain([evidence]) {
            held.verify(evidence).into_iter().for_each(|verified| _ = held.insert(&verified));
        }
        check(&held, &[]);
        let mut stranger = PartialLattice::new(WORLD.fixture.network.clone(), None);
        let passed_on = held.extract(|builder| sends(usize::MAX).for_each(|it| _ = builder.add_payment(&it, 1 << 20)));
        stranger.insert(&stranger.verify(passed_on.evidence().clone()).unwrap());
        check(&stranger, &[]);
    });
}

pub fn evidence_seeds() -> Vec<Vec<u8>> {
    let seed = |(at, proof): (u8, &Evidence)| postcard::to_stdvec(&(proof, [at / 2, at / 3, !at])).unwrap();
    PROOFS.with(|proofs| (0..).zip(proofs).map(seed).collect())
}

/// A light wallet whose only neighbour is a full node that strays as the input says.
pub fn liar(bytes: &[u8]) {
    let mut pair = Pair::light(MemoryDisk::default(), CHEAT);
    pair.stray(&mut Input(bytes));
    pair.run(4);
    let held = pair.devices[0].light_wallet().unwrap().held();
    check(held, &[VICTIM, CHEAT]);
    assert!(!held.is_cheat(&WORLD.people[VICTIM].address()), "it has led an honest wallet to cheat");
}

/// A light wallet starts from a damaged folder, and holds nothing that was not written there.
pub fn log(bytes: &[u8]) {
    let (mut input, disk) = (Input(bytes), USED.with(MemoryDisk::copy));
    while !input.is_empty() {
        disk.tamper(|name, file, _| {
            (1..input.below(3)).filter(|_| name.starts_with("light")).for_each(|_| input.mutate(file))
        });
    }
    let mut device = WORLD.open_device(VICTIM, disk).unwrap();
    if device.become_light([2; 32]).is_ok() {
        device.flush(std::time::Duration::ZERO).unwrap();
        let held = device.light_wallet().unwrap().held();
        check(held, &[VICTIM]);
        assert!(!held.is_cheat(&WORLD.people[VICTIM].address()));
    }
}
