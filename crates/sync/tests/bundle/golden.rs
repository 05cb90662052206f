//! The bytes of bundles that between them have every part. `docs/versions.md` says what to do when they change.

use kestrel_lattice::fixture::{mint, send};
use kestrel_lattice::{Address, Block, BlockId, Body, Hash};
use kestrel_sync::Config;
use kestrel_sync::bundle::Draft;

use super::world::{Device, World, ids, missing, unpack};

#[test]
fn golden_bundles() {
    let mut text = String::new();
    let mut give = |what: &str, packer: &Device, peer: &mut Device| {
        let config = Config { aggregate_heads: 2, ..Config::DEFAULT };
        let bytes = Draft::extract(packer, &missing(packer, peer)).encode_at(config);
        unpack(&bytes, peer).unwrap();
        assert!(ids(peer).is_superset(&ids(packer)));
        text += &format!("{what}\n");
        bytes.chunks(56).for_each(|line| text += &format!("    {}\n", hex::encode(line)));
    };
    let world = World::new(1, 5);
    let (fixture, mut packer, mut peer) = (&world.fixture, world.enrolled(), world.empty());
    let certificate = fixture.network.certify(&world.keys[0], world.keys[1].public());
    for person in [10, 11] {
        let open =
            Block::open(fixture.network.enrol(&world.keys[1], Some(certificate.clone()), fixture.key(person).public()));
        packer.insert(&fixture.network.id(&open), &open, None);
    }
    give("opens, from the agency and from a registrar", &packer, &mut peer);

    let rival = world.next(&packer, 0, mint(7));
    world.extend(&mut packer, 0, mint(900));
    for payee in 1..4 {
        world.pay(&mut packer, 0, payee, 250);
        world.anchor(&mut packer, 100);
    }
    world.hear(&mut packer, &rival);
    give("checkpoints, most without their signatures, and a loser", &packer, &mut peer);

    let mut third = super::world::copy(&peer);
    let nowhere = BlockId { account: Address([7; 32]), seq: 9, hash: Hash([8; 32]) };
    world.hear(&mut packer, &Block::after(&fixture.network.id(&rival), send(nowhere.account, 1)));
    world.extend(&mut packer, 1, Body::Receive { source: nowhere });
    world.pay(&mut packer, 2, 3, 100);
    let live = world.next(&packer, 4, send(world.opens[1].account, 5));
    [&mut packer, &mut third].into_iter().for_each(|device| _ = world.hear(device, &live));
    give("aggregates, and names in full", &packer, &mut peer);
    give("the same aggregates, passed on to a peer that has one of their heads", &peer, &mut third);

    world.extend(&mut packer, 4, send(world.opens[2].account, 5));
    give("one block with both its signatures", &packer, &mut peer);
    expect_test::expect_file![format!("../golden/bundles-{}.txt", Config::DEFAULT.newest_version)].assert_eq(&text);
}
