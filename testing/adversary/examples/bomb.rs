//! `bomb KESTREL SHAPE COUNT` has one cheat send a false bundle to a real phone, and prints that phone's highest heap.

use kestrel_adversary::bomb::{Bomb, Shape};
use kestrel_adversary::cluster::Cluster;
use kestrel_lattice::{Block, Lattice, MemoryStore};

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [binary, name, count] = &arguments[..] else { return eprintln!("bomb KESTREL SHAPE COUNT") };
    let shape = Shape::ALL.into_iter().find(|shape| format!("{shape:?}") == *name).expect("a shape");
    let cluster = Cluster::new(binary.as_ref());
    let (phone, cheat, wronged) = (cluster.start(1, &[]), cluster.member(2), cluster.member(3));

    let mut lattice = Lattice::new(cheat.network.clone(), MemoryStore::default());
    let open = Block::open(wronged.identity.enrolment.expect("it is enrolled"));
    lattice.insert(&cheat.network.id(&open), &open, None);
    let bomb = Bomb::new(lattice, shape, count.parse().expect("a count"));
    let draft = bomb.draft();
    let (blocks, bundle) = (draft.blocks(), draft.encode());

    let (bytes, mut heap) = (bundle.len(), 0);
    let refusal = || phone.log().lines().find_map(|line| Some(line.split_once("dropped a bundle: ")?.1.to_owned()));
    bomb.deliver(bundle, cheat, &phone.address, || {
        heap = heap.max(phone.heap());
        refusal().is_none()
    });
    let refusal = refusal().unwrap_or("too large to offer".into());
    println!(
        "| {name} | {count} | {blocks} blocks | {} MB sent | {} MB heap | {refusal} |",
        bytes >> 20,
        heap / 1_000_000
    );
}
