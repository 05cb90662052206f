//! What keeps the roads clear when thousands of phones share them.

use kestrel_light::Destination;

use crate::rig::Mesh;

const RELAY: usize = 2;
const FAR_END: usize = 5;

fn road_to_a_kiosk() -> Mesh {
    let mut mesh = Mesh::new("LGllllG");
    mesh.chain(&[0, 1, 2, 3, 4, 5, 6]);
    mesh.wait(30);
    mesh
}

fn destination(mesh: &Mesh) -> Option<Destination> {
    mesh.route(FAR_END).map(|(destination, _)| destination)
}

#[test]
fn a_relay_s_restart_changes_no_route_beyond_its_neighbours() {
    let mut mesh = road_to_a_kiosk();
    mesh.cut_power(RELAY);
    mesh.throughout(1, |mesh| destination(mesh) == Some(Destination::Ledger));
    mesh.chain(&[RELAY - 1, RELAY, RELAY + 1]);
    mesh.throughout(10, |mesh| destination(mesh) == Some(Destination::Ledger));
}

#[test]
fn the_route_through_a_relay_that_stays_away_is_withdrawn() {
    let mut mesh = road_to_a_kiosk();
    mesh.cut_power(RELAY);
    mesh.within(4, |mesh| destination(mesh) == Some(Destination::Certified));
}
