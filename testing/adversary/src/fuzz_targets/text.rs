//! What a person scans, pastes or types.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use kestrel_agency::grants::ConfirmedLines;
use kestrel_ledger::{Member, Rosters};
use kestrel_phone::enrolment::EnrolmentText;
use kestrel_phone::{Applicant, Request, RequestName, Words};

use crate::world::{VICTIM, WORLD};

const ENROLMENT_KINDS: [&str; 6] = ["key", "voucher", "pass", "certificate", "node-certificate", "kiosk"];

pub fn text(bytes: &[u8]) {
    let (network, text) = (&WORLD.fixture.network, String::from_utf8_lossy(bytes));
    parse::<Request>(&text);
    parse::<RequestName>(&text);
    parse::<EnrolmentText>(&text);
    _ = (text.parse::<Member>(), text.parse::<ConfirmedLines>(), Words::try_from(text.to_string()));
    _ = Rosters::from_json(network, bytes);

    // An enrolment's text has a checksum, so this changes what is under that.
    let checked = hex::encode([bytes, &blake3::hash(bytes).as_bytes()[..4]].concat());
    for answer in ENROLMENT_KINDS.iter().filter_map(|kind| parse(&format!("kestrel-{kind}:{checked}"))) {
        _ = Applicant::stored(WORLD.people[VICTIM].clone(), None).accept(network, answer);
    }
}

/// Whatever is read can be written, and then reads the same.
fn parse<T: FromStr + Display + PartialEq + Debug>(text: &str) -> Option<T> {
    let value: T = text.parse().ok()?;
    assert_eq!(value.to_string().parse().ok().as_ref(), Some(&value));
    Some(value)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (to, enrolment) = (WORLD.people[VICTIM].address(), WORLD.fixture.enrolment(VICTIM as u64));
    let pass = postcard::to_stdvec(&(&enrolment.registrar, enrolment.voucher)).unwrap();
    let texts = [
        format!("kestrel:{to}?amount=5&request=0011223344556677&day=20000&voucher={}", hex::encode(&pass)),
        EnrolmentText::Voucher(enrolment.clone().into()).to_string(),
        format!("{to}@localhost:1"),
        "2,5-9".to_owned(),
        Rosters::from(super::notaries::roster()).to_json(),
    ];
    let fields = [postcard::to_stdvec(&enrolment).unwrap(), postcard::to_stdvec(&enrolment.key).unwrap(), pass];
    texts.into_iter().map(String::into_bytes).chain(fields).collect()
}
