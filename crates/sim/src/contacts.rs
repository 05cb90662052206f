//! Contact traces: rows of `time,a,b,up|down` that say when two nodes are in range of each other.
//!
//! A pair that a trace names gets a link, which is cut whenever they are apart. So a trace becomes ordinary faults.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};

use crate::plan::Plan;
use crate::scenario::{Action, Fault, Scenario};

/// Each pair is a socket here, and a dial that knocks while they are apart.
const MOST_PAIRS: usize = 50_000;

/// Adds the trace's links to the plan, and returns their cuts. Times are multiplied by `stretch`, and rows from after
/// the load are only checked. An error begins with its line.
pub(crate) fn replay(trace: &str, stretch: f64, scenario: &Scenario, plan: &mut Plan) -> Result<Vec<Fault>> {
    let names = plan.nodes.iter().enumerate().map(|(place, node)| (node.name.clone(), place)).collect();
    let mut replay = Replay { names, now: 0.0, apart_since: BTreeMap::new(), partings: Vec::new() };
    let rows = (1..).zip(trace.lines()).filter(|(_, row)| !row.trim().is_empty() && !row.starts_with('#'));
    for (place, (line, row)) in rows.enumerate() {
        if place > 0 || !row.starts_with("time,") {
            replay.read(row).with_context(|| format!("line {line}"))?;
        }
    }
    let Replay { apart_since, mut partings, .. } = replay;
    for (pair @ [a, b], since) in apart_since {
        plan.join(a, b, scenario.links.contact);
        partings.extend(since.map(|since| (pair, since, f64::INFINITY)));
    }
    let cuts = partings.into_iter().map(|([a, b], from, to)| {
        let (at, until) = (from * stretch, (to * stretch).min(scenario.seconds));
        let cut = Fault::once(at, Action::Cut, &plan.nodes[a].name, until - at);
        Fault { from: Some(plan.nodes[b].name.clone()), ..cut }
    });
    Ok(cuts.filter(|cut| cut.lasts > 0.0).collect())
}

struct Replay {
    names: BTreeMap<String, usize>,
    now: f64,
    /// `None` for a pair that is in contact.
    apart_since: BTreeMap<[usize; 2], Option<f64>>,
    /// Each pair's spells apart that have ended.
    partings: Vec<([usize; 2], f64, f64)>,
}

impl Replay {
    fn read(&mut self, row: &str) -> Result<()> {
        let [time, a, b, change] = row.split(',').map(str::trim).collect::<Vec<_>>()[..] else {
            bail!("a row is `time,a,b,up` or `time,a,b,down`");
        };
        let seconds = time.parse().ok().filter(|seconds: &f64| seconds.is_finite() && *seconds >= 0.0);
        let seconds = seconds.with_context(|| format!("`{time}` is no time in seconds"))?;
        ensure!(seconds >= self.now, "the rows must be in order of time");
        self.now = seconds;

        let mut pair = [self.node(a)?, self.node(b)?];
        pair.sort_unstable();
        ensure!(pair[0] != pair[1], "`{a}` cannot meet itself");
        ensure!(pair[0] != Plan::LEDGER, "the ledger has only uplinks");
        let since = self.apart_since.entry(pair).or_insert(Some(0.0));
        // Recorded traces repeat themselves, as each of two radios logs the same contact. A repeat changes nothing.
        match change {
            "up" => self.partings.extend(since.take().map(|since| (pair, since, seconds))),
            "down" => *since = since.or(Some(seconds)),
            _ => bail!("`{change}` is neither `up` nor `down`"),
        }
        ensure!(self.apart_since.len() <= MOST_PAIRS, "a trace may have {MOST_PAIRS} pairs at most");
        Ok(())
    }

    /// A bare number is that walker.
    fn node(&self, name: &str) -> Result<usize> {
        let found = self.names.get(name).or_else(|| self.names.get(&format!("walker-{name}")));
        found.copied().with_context(|| format!("this mesh has no `{name}`"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Topology;

    fn cuts(trace: &str, stretch: f64) -> Result<Vec<(String, f64, f64)>> {
        let scenario = Scenario { topology: Topology { walkers: 2, ..Topology::default() }, ..Scenario::default() };
        let mut plan = Plan::new(&scenario.topology, &scenario.links, 1)?;
        let cuts = replay(trace, stretch, &scenario, &mut plan)?;
        assert!(!plan.neighbours(plan.select("walker-1")?[0]).is_empty());
        Ok(cuts.into_iter().map(|cut| (cut.target, cut.at, cut.at + cut.lasts)).collect())
    }

    #[test]
    fn a_pair_is_cut_whenever_it_is_not_in_contact() {
        let trace = "# A walk.\ntime,a,b,change\n0,1,2,up\n4,phone-3,1,up\n6,1,phone-3,up\n\n\
                     10,walker-1,phone-3,down\n12,1,phone-3,down\n20,2,1,down\n500,1,2,up\n600,1,2,down";
        let expected = [("phone-3", 0.0, 2.0), ("walker-1", 10.0, 30.0), ("phone-3", 5.0, 30.0)];
        assert_eq!(cuts(trace, 0.5).unwrap(), expected.map(|(name, from, to)| (name.to_owned(), from, to)));
    }

    #[test]
    fn an_error_names_its_line() {
        for (row, word) in [
            ("9,1,2", "a row is"),
            ("soon,1,2,up", "no time"),
            ("NaN,1,2,up", "no time"),
            ("4,1,2,down", "in order"),
            ("9,1,phone-99,up", "phone-99"),
            ("9,1,walker-1,up", "itself"),
            ("9,1,ledger,up", "uplinks"),
            ("9,1,2,sideways", "sideways"),
        ] {
            let error = format!("{:#}", cuts(&format!("5,1,2,up\n\n{row}"), 1.0).unwrap_err());
            assert!(error.starts_with("line 3:") && error.contains(word), "{error}");
        }
    }
}
