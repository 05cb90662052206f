//! The files that the agency and its auditors are given.

use std::fs;

use kestrel_agency::audit::{Audit, files::EVIDENCE};
use kestrel_agency::books::{KioskAnswer, KioskList, KioskQuery};
use kestrel_agency::grants::GrantFile;
use kestrel_agency::range::{self, RangeEvidence, RangeRequest};
use kestrel_agency::{Evidence, Labels};

use crate::world::WORLD;

/// Any bytes as a grant file, as a kiosk's list, as a query or an answer by the uplink, and as the evidence of an export.
pub fn file(bytes: &[u8]) {
    let network = &WORLD.fixture.network;
    _ = GrantFile::read(network, "relief", "KES", bytes);
    _ = KioskList::open(network, &WORLD.people[0].key, bytes);
    _ = KioskQuery::open(network, bytes);
    _ = KioskAnswer::open(network, &WORLD.people[0].key, bytes);
    if let Ok(audit) = Audit::of(network, bytes) {
        audit.summary();
    }
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let ([one, other], lattice) = ([4, 5].map(|who| WORLD.people[who].address()), WORLD.lattice(usize::MAX));
    let grants = format!("\u{feff}Address;Amount;Reference\r\n{one};\"1.234,50 KES\";a\r\n{other};1,2E+2;b\r\n");
    let list = (WORLD.fixture.enrolment(4), 1u64, vec![vec![0u8; 60]], WORLD.checkpoints[0].1.signature);
    let start_of_answer = ([0u8; 16], ("0.3.0", 7u32, Some(9u64)), [(1u64, [0u8; 32]); 2], 5u64);
    let mut evidence = Evidence::start(&lattice);
    vec![
        format!("address,cents\n{one},500\n").into_bytes(),
        grants.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        grants.into_bytes(),
        postcard::to_extend(&list, b"kestrel households 1\n".to_vec()).unwrap(),
        KioskQuery::default().sign(&WORLD.fixture.network, &WORLD.people[0].key),
        postcard::to_extend(&(start_of_answer, &list), b"kestrel kiosk answer 1\n".to_vec()).unwrap(),
        std::iter::from_fn(|| evidence.step(&lattice, 1 << 20)).flatten().collect(),
    ]
}

/// Any bytes as a request for a range, as its evidence, and as the state that the range before it left.
pub fn range(bytes: &[u8]) {
    if let Some(request) = RangeRequest::decode(bytes) {
        evidence_for(request);
    }
    export(bytes, None);
    let previous = tempfile::tempdir().unwrap();
    fs::write(previous.path().join(range::CLOSING), bytes).unwrap();
    if let Ok(request) = range::request(Some(previous.path()), None) {
        export(&evidence_for(request), Some(previous.path()));
    }
}

pub fn range_seeds() -> Vec<Vec<u8>> {
    let request = |last| range::request(None, Some(last)).unwrap();
    let first = evidence_for(request(1));
    vec![request(1).encode(), evidence_for(request(2)), export(&first, None).unwrap(), first]
}

fn evidence_for(request: RangeRequest) -> Vec<u8> {
    let lattice = WORLD.lattice(usize::MAX);
    let Ok(mut evidence) = RangeEvidence::start(&lattice, request) else { return Vec::new() };
    std::iter::from_fn(|| evidence.step(&lattice, 1 << 20)).flatten().collect()
}

/// Returns the closing state.
fn export(evidence: &[u8], previous: Option<&std::path::Path>) -> Option<Vec<u8>> {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(EVIDENCE), evidence).unwrap();
    range::export(folder.path(), previous, &WORLD.fixture.network, &Labels::default(), &|_, _| {}).ok()?;
    Some(fs::read(folder.path().join(range::CLOSING)).unwrap())
}
