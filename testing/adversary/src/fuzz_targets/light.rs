//! What a light wallet reads: evidence, a full node's messages, and its own log.

use kestrel_lattice::{Address, BlockId, Body, Lattice, MemoryStore};
use kestrel_proof::{Builder, Evidence, FullProver, PartialLattice, Prover, Sources, prove};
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

/// The sends among the first so many blocks, each after its payee.
fn sends(blocks: usize) -> impl Iterator<Item = (Address, BlockId)> {
    let blocks = WORLD.blocks.iter().take(blocks);
    blocks.filter_map(|(id, block, _)| if let Body::Send { to, .. } = block.body { Some((to, *id)) } else { None })
}

/// Proofs of funds from before any checkpoint, from between the two, and from the end.
fn proofs() -> Vec<Evidence> {
    let at = |blocks: usize| {
        let lattice = WORLD.lattice(blocks);
        let (state, root) = WORLD.tree(&lattice);
        let prover = FullProver::new(&lattice, (root.number > 0).then_some((&state, root)));
        Vec::from_iter(sends(blocks).step_by(3).filter_map(|(_, send)| prove(&prover, &send, 1 << 20).ok()))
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
        for (to, send) in sends(usize::MAX).filter(|(to, send)| held.judge(to, send).is_final) {
            assert_eq!(held.judge(&to, &send), FullProver::new(all, None).judge(&to, &send), "{send}");
        }
    });
}

/// Any bytes as evidence, among true proofs of other ages. The wallet must be able to pass on what it then holds.
pub fn evidence(bytes: &[u8]) {
    PROOFS.with(|proofs| {
        let Ok((evidence, choices)) = postcard::take_from_bytes::<Evidence>(bytes) else { return };
        let mut held = PartialLattice::new(WORLD.fixture.network.clone());
        let others = choices.iter().take(8).map(|choice| proofs[usize::from(*choice) % proofs.len()].clone());
        for evidence in others.chain([evidence]) {
            held.verify(evidence).into_iter().for_each(|verified| _ = held.insert(&verified));
        }
        check(&held, &[]);
        let mut stranger = PartialLattice::new(WORLD.fixture.network.clone());
        let mut passed_on = Builder::new(&held, Evidence::MOST_BYTES);
        for (to, send) in sends(usize::MAX) {
            _ = passed_on.whole(usize::MAX, |builder| builder.add_payment(&to, &send, Sources::Fewest));
        }
        stranger.insert(&stranger.verify(passed_on.finish()).unwrap());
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
    assert!(held.cheating(&WORLD.people[VICTIM].address()).is_none(), "it has led an honest wallet to cheat");
}

/// A light wallet starts from a damaged folder, and holds nothing that was not written there.
pub fn log(bytes: &[u8]) {
    let (mut input, disk) = (Input(bytes), USED.with(MemoryDisk::copy));
    while !input.is_empty() {
        disk.tamper(|name, file, _| {
            (1..input.below(3)).filter(|_| name.starts_with("light")).for_each(|_| input.mutate(file))
        });
    }
    if let Ok(mut device) = WORLD.open_light(VICTIM, disk) {
        device.flush(std::time::Duration::ZERO).unwrap();
        let held = device.light_wallet().unwrap().held();
        check(held, &[VICTIM]);
        assert!(held.cheating(&WORLD.people[VICTIM].address()).is_none());
    }
}
