//! How queries, reports and renewals travel as the bodies of [`kestrel_mesh`].
//!
//! **Invariant.** An ask's seal stands for its query's signature, and both ends compute the same [`Query::digest`] from the
//! question. So a report means the same whichever transport has brought it.

use kestrel_lattice::{Address, Domain, Hash, Network, NodeCertificate, PublicKey, SecretKey, Signature};
use kestrel_mesh::{Answer, Asker, Kind, Mesh, Now, Tier};
use kestrel_proof::{Evidence, PackedEvidence};
use serde::{Deserialize, Serialize};

use crate::query::{UnattributedReport, is_trusted};
use crate::{Destination, Query, Question, Renewal, Report, Request, Way};

/// Less evidence than this has too little to gain from packing.
const LEAST_PACKED: usize = 2 << 10;

/// A node's key, and its certificate if it has one.
pub type Signer = (PublicKey, Option<NodeCertificate>);

/// The body of an answer which says only that a node holds the question.
#[derive(Serialize, Deserialize)]
struct Held {
    destination: Destination,
    signature: Signature,
}

impl From<Destination> for Tier {
    fn from(destination: Destination) -> Self {
        match destination {
            Destination::Ledger => Self::Ledger,
            Destination::Certified => Self::Certified,
            Destination::Full => Self::Full,
        }
    }
}

impl From<Tier> for Destination {
    fn from(tier: Tier) -> Self {
        match tier {
            Tier::Ledger => Self::Ledger,
            Tier::Certified => Self::Certified,
            Tier::Full => Self::Full,
        }
    }
}

/// Opens a query in place of the last of its kind, and returns the digest that its reports will name.
pub fn ask(mesh: &mut Mesh, now: Now, network: &Network, (kind, needs): (Kind, Tier), query: &Query) -> Hash {
    let Question { challenge, asker, .. } = query.question;
    let question = kestrel_mesh::Question { asker: Asker(asker.0), kind, needs, challenge, body: body_of(query) };
    // No query is larger than a page, and the wallet takes one that has not left for lost.
    if mesh.ask_question(now, question).is_err() {
        mesh.withdraw(now, kind);
    }
    query.clone().sealed().digest(network)
}

/// The body of a question with this query. The question itself names the asker and the challenge.
pub fn body_of(query: &Query) -> Vec<u8> {
    encode(&(&query.question.request, &query.evidence, query.way))
}

/// The query in a question, unless that is of the wrong kind. It counts as signed, so the ask must be authentic.
pub fn query_of(question: &kestrel_mesh::Question) -> Option<Query> {
    let (request, evidence, way): (Request, Evidence, Way) = postcard::from_bytes(&question.body).ok()?;
    let is_of_kind = match request {
        Request::Watch(_) => matches!(question.kind, Kind::Watch | Kind::Page | Kind::Starved),
        Request::Check { .. } => matches!(question.kind, Kind::Check | Kind::Payee),
        Request::Head { .. } => matches!(question.kind, Kind::Head | Kind::LostChain),
    };
    let question = Question { challenge: question.challenge, asker: Address(question.asker.0), request };
    if is_of_kind { Some(Query::unsigned(question, evidence, way).sealed()) } else { None }
}

/// A report as an answer. Its evidence follows it packed, if that is shorter.
pub fn answer_of(network: &Network, report: &Report) -> Answer {
    let mut rest = report.without_signer();
    let mut body = encode(&rest);
    if body.len() >= LEAST_PACKED
        && let Some(evidence) = std::mem::take(&mut rest.evidence).pack(network)
    {
        body = std::cmp::min_by_key(body, encode(&(rest, evidence)), Vec::len);
    }
    let follows = report.signed.confirmation.counter.saturating_sub(1).try_into().unwrap_or(u8::MAX);
    Answer { is_held: false, follows, signer: encode(&(report.signed.key, report.signed.certificate)), body }
}

/// The report in a full answer. Nothing has been checked but its place among the answers.
pub fn report_of(network: &Network, answer: &Answer) -> Option<Report> {
    let (key, certificate) = signer_of(&answer.signer)?;
    let (mut report, rest) = postcard::take_from_bytes::<UnattributedReport>(&answer.body).ok()?;
    if !rest.is_empty() {
        report.evidence = postcard::from_bytes::<PackedEvidence>(rest).ok()?.unpack()?;
    }
    let report = report.signed_by(network, key, certificate);
    let is_in_place = !answer.is_held && report.signed.confirmation.counter == u32::from(answer.follows) + 1;
    if is_in_place { Some(report) } else { None }
}

/// Who an answer or a renewal says that it is from.
pub fn signer_of(bytes: &[u8]) -> Option<Signer> {
    postcard::from_bytes(bytes).ok()
}

/// A node's word that it holds the query with this digest, and will answer it as this kind of node.
pub fn held(
    network: &Network,
    (key, certificate): (&SecretKey, Option<NodeCertificate>),
    query: &Hash,
    destination: Destination,
) -> Answer {
    let signature = key.sign(Domain::Confirmation, &held_subject(network, query, destination));
    let (signer, body) = (encode(&(key.public(), certificate)), encode(&Held { destination, signature }));
    Answer { is_held: true, follows: 0, signer, body }
}

/// The kind of node that has signed this word, if that is a trusted one. `minute` is the ledger's clock.
pub fn held_by(network: &Network, answer: &Answer, query: &Hash, minute: u32) -> Option<Destination> {
    let (key, certificate) = signer_of(&answer.signer)?;
    let Held { destination, signature } = postcard::from_bytes(&answer.body).ok()?;
    let is_good = key.signed(Domain::Confirmation, &held_subject(network, query, destination), &signature)
        && is_trusted(network, &key, &certificate, minute);
    if is_good { Some(destination) } else { None }
}

/// A renewal for the watches that this node has answered.
pub fn wrap_renewal(signer: &Signer, renewal: &Renewal) -> kestrel_mesh::Renewal {
    kestrel_mesh::Renewal { signer: encode(signer), body: encode(renewal) }
}

/// The renewal inside one that has been checked.
pub fn unwrap_renewal(renewal: &kestrel_mesh::Renewal) -> Option<Renewal> {
    postcard::from_bytes(&renewal.body).ok()
}

/// Whether the node that it names has signed it.
pub fn is_good_renewal(network: &Network, renewal: &kestrel_mesh::Renewal) -> bool {
    let parts = signer_of(&renewal.signer).zip(unwrap_renewal(renewal));
    parts.is_some_and(|((key, _), renewal)| renewal.is_from(network, &key))
}

/// It is hashed once more than a confirmation is, so that neither can pass for the other.
fn held_subject(network: &Network, query: &Hash, destination: Destination) -> Hash {
    Hash(blake3::derive_key("kestrel 2027 held query", &network.subject(&encode(&(query, destination))).0))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always serialises")
}
