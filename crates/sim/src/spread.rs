//! How long a payment takes to reach 99% of the full phones. Asking about all would be a load, so a few are sampled.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::check::record::{NodeLog, Record};
use crate::client::sleep;
use crate::history::Event;
use crate::mesh::Mesh;
use crate::plan::{Node, Role};

/// They are spread evenly over the load, however long each takes, so that slow ones are not left out.
pub(crate) const SAMPLES: f64 = 30.0;
const ASKED_AT_ONCE: usize = 32;

/// How many of these phones may lack a payment that 99% hold.
fn stragglers(phones: usize) -> usize {
    phones / 100
}

/// Asks the phones about a payment until 99% have told of it.
pub(crate) async fn follow(mesh: Arc<Mesh>, payer: usize, id: String, due: f64) {
    let mut lacking = VecDeque::from(mesh.plan.all(Node::is_full_phone));
    if !lacking.is_empty() {
        mesh.record(payer, Event::Sample { id: id.clone(), due });
    }
    let (allowed, mut noes) = (stragglers(lacking.len()), 0);
    while lacking.len() > allowed {
        let phones = lacking.drain(..lacking.len().min(ASKED_AT_ONCE)).collect();
        let ask = |mesh: Arc<Mesh>, phone| {
            let id = id.clone();
            async move { mesh.holds(phone, &id).await }
        };
        for (phone, _) in mesh.ask_each(phones, ask).await.into_iter().filter(|(_, holds)| !holds) {
            lacking.push_back(phone);
            noes += 1;
        }
        // So many noes settle that it is too early, and the other phones need not be asked.
        if noes > allowed {
            noes = 0;
            sleep(((mesh.history.now() - due) / 20.0).clamp(0.1, 2.0)).await;
        }
    }
}

/// For each sample, the seconds from when it was due until 99% of the phones had told of it, or else until `end`.
pub(crate) fn times(record: &Record, end: f64) -> Vec<f64> {
    let mut samples = BTreeMap::new();
    for entry in &record.history {
        if let Event::Sample { id, due } = &entry.event {
            samples.insert(id.as_str(), (due, BTreeMap::new()));
        }
    }
    let is_full_phone = |node: &NodeLog| node.role == Role::Phone && !node.is_light;
    for seen in record.observations().filter(|seen| is_full_phone(&record.nodes[seen.node])) {
        if let Some((_, first_told)) = samples.get_mut(seen.id) {
            first_told.entry(seen.node).or_insert(seen.t);
        }
    }
    let phones = record.nodes.values().filter(|node| is_full_phone(node)).count();
    let time = |(due, first_told): (&f64, BTreeMap<&str, f64>)| {
        let mut told: Vec<_> = first_told.into_values().collect();
        told.sort_by(f64::total_cmp);
        told.get((phones - stragglers(phones)).saturating_sub(1)).unwrap_or(&end) - due
    };
    samples.into_values().map(time).collect()
}
