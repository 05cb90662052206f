//! Every reader of a peer's, a disk's or a client's bytes. A target panics if it finds a fault.

mod boat;
mod books;
mod circuit;
mod code;
mod disk;
mod floor;
mod http;
mod light;
mod notaries;
mod office;
mod peer;
mod statements;
mod text;
mod wire;

use std::sync::LazyLock;

use rand::{Rng, SeedableRng};

/// One thing to fuzz.
pub struct Target {
    /// Also the name of its folder in `corpus`.
    pub name: &'static str,
    /// Tries one input.
    pub run: fn(&[u8]),
    /// Inputs that get far. They are made by the code at hand, so they keep up with its formats.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// All of them.
pub const TARGETS: [Target; 36] = [
    Target { name: "link", run: wire::link, seeds: wire::link_seeds },
    Target { name: "message", run: peer::message, seeds: peer::message_seeds },
    Target { name: "cheat", run: peer::cheat, seeds: scripts },
    Target { name: "reconcile", run: wire::reconcile, seeds: scripts },
    Target { name: "bundle", run: wire::bundle, seeds: wire::bundle_seeds },
    Target { name: "coder", run: wire::coder, seeds: wire::coder_seeds },
    Target { name: "folder", run: disk::folder, seeds: scripts },
    Target { name: "file", run: disk::file, seeds: disk::file_seeds },
    Target { name: "evidence", run: light::evidence, seeds: light::evidence_seeds },
    Target { name: "liar", run: light::liar, seeds: scripts },
    Target { name: "stolen-key", run: light::stolen_key, seeds: scripts },
    Target { name: "wiped", run: light::wiped, seeds: scripts },
    Target { name: "asker", run: light::asker, seeds: scripts },
    Target { name: "light-message", run: light::message, seeds: light::message_seeds },
    Target { name: "light-records", run: light::records, seeds: light::record_seeds },
    Target { name: "floor", run: floor::neighbour, seeds: scripts },
    Target { name: "circuit", run: circuit::far_end, seeds: circuit::seeds },
    Target { name: "light-log", run: light::log, seeds: scripts },
    Target { name: "code", run: code::frames, seeds: code::seeds },
    Target { name: "http", run: http::request, seeds: http::request_seeds },
    Target { name: "statements", run: statements::statements, seeds: scripts },
    Target { name: "slices", run: wire::sliced, seeds: wire::sliced_seeds },
    Target { name: "uplink", run: peer::uplink, seeds: scripts },
    Target { name: "purposes", run: wire::purposes, seeds: wire::purpose_seeds },
    Target { name: "packed", run: light::packed, seeds: light::packed_seeds },
    Target { name: "records", run: disk::records, seeds: disk::record_seeds },
    Target { name: "notaries", run: notaries::one_strays, seeds: scripts },
    Target { name: "text", run: text::text, seeds: text::seeds },
    Target { name: "office-file", run: office::file, seeds: office::file_seeds },
    Target { name: "range", run: office::range, seeds: office::range_seeds },
    Target { name: "household", run: books::household, seeds: books::household_seeds },
    Target { name: "books-backup", run: books::backup, seeds: scripts },
    Target { name: "console", run: http::console, seeds: http::console_seeds },
    Target { name: "guard", run: disk::guard, seeds: disk::guard_seeds },
    Target { name: "notary-pieces", run: notaries::pieces, seeds: notaries::piece_seeds },
    Target { name: "boat-file", run: boat::file, seeds: boat::seeds },
];

impl Target {
    /// So many of its seeds, each with a few changes. They are the same in every run.
    pub fn mutants(&self, count: usize) -> Vec<Vec<u8>> {
        let (seeds, mut random) = ((self.seeds)(), rand::rngs::StdRng::seed_from_u64(1));
        let mutant = |_| {
            let mut bytes = seeds[random.random_range(0..seeds.len())].clone();
            for _ in 0..random.random_range(1..=3) {
                crate::input::Input(&random.random::<[u8; 8]>()).mutate(&mut bytes);
            }
            bytes
        };
        (0..count).map(mutant).collect()
    }
}

/// One message of every kind, and one record of every kind in a wallet's logs.
static MESSAGES: LazyLock<Vec<Vec<u8>>> =
    LazyLock::new(|| samples(include_str!("../../../../crates/device/tests/golden/messages-7.txt")));
static RECORDS: LazyLock<Vec<Vec<u8>>> =
    LazyLock::new(|| samples(include_str!("../../../../crates/device/tests/golden/records-9.txt")));

fn samples(golden: &str) -> Vec<Vec<u8>> {
    golden.lines().filter_map(|line| line.strip_prefix("    ")).map(|line| hex::decode(line).unwrap()).collect()
}

/// For the targets that read their input as choices, any bytes will do.
fn scripts() -> Vec<Vec<u8>> {
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    (0..24).map(|length| (0..length * length / 2).map(|_| random.random()).collect()).collect()
}
