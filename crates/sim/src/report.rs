//! The figures of a run, worked out from its record alone.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::check::record::{Kind, Record};
use crate::check::{self, Findings};
use crate::history::{Event, Reach, Usage, Verdict};
use crate::plan::Role;
use crate::spread;

/// A payment that is not saved this long after it was due is a miss, and its client stops asking.
pub(crate) const PATIENCE_SECONDS: f64 = 10.0;

/// Checks the record in this folder, prints its report, and fails if a promise broke.
pub(crate) fn judge(folder: &Path, json: bool) -> Result<()> {
    let record = Record::read(folder)?;
    let findings = check::check(&record);
    let report = Report::new(&record, &findings);
    println!("{report}\n{findings}");
    if json {
        println!("{}", serde_json::to_string(&report)?);
    }
    ensure!(findings.breaches.is_empty(), "the record shows {} breaches", findings.breaches.len());
    Ok(())
}

/// Times run from when a payment was due. One never seen saved, or final, counts as waiting until the record ends.
#[derive(Default, Serialize)]
struct Report {
    ok: bool,
    breaches: usize,
    processes: usize,
    accounts: usize,
    blocks: usize,
    verdicts: BTreeMap<Verdict, usize>,
    forked_accounts: usize,
    excused_forks: usize,
    excused_losses: usize,
    unrepaired_ledgers: usize,
    renumbered: usize,
    crashes: usize,
    disks_lost: usize,
    payments: usize,
    saved: usize,
    refused: usize,
    /// Tries that a wallet stopped because it had perhaps paid them before it lost its disk.
    maybe_paid: usize,
    misses: usize,
    saved_p50_s: f64,
    saved_p99_s: f64,
    worst_minute_saved_p99_s: f64,
    /// Leaves out payments whose phone was down or alone at some moment of their wait.
    in_range_worst_minute_saved_p99_s: f64,
    in_range_misses: usize,
    /// By the minute in which the payments were due. A minute with none has 0.
    saved_p99_s_by_minute: Vec<f64>,
    in_range_saved_p99_s_by_minute: Vec<f64>,
    /// From the end of the last fault, or the last payment if that was due later, until every node was seen to be right.
    /// Missing if that never happened.
    all_right_after_s: Option<f64>,
    final_p50_s: f64,
    final_p99_s: f64,
    /// Until 99% of the phones hold a payment, over a sample of the saved ones.
    spread_samples: usize,
    spread_p50_s: f64,
    spread_worst_s: f64,
    /// How long after it was due a first try left. This part of every time above is the driver's, not the mesh's.
    sent_late_p99_s: f64,
    links: usize,
    link_bytes_per_payment: f64,
    busiest_link_bytes_per_payment: f64,
    /// These two are as told by the phones that ran throughout, and are means over them.
    copies_per_block: f64,
    phone_bytes_per_payment: BTreeMap<String, u64>,
    /// Missing if there are no light wallets, or if they ran on other machines.
    light_wallets: Option<LightUsage>,
}

/// What the light wallets used, from the start of the load until the mesh was at rest.
#[derive(Serialize)]
struct LightUsage {
    seconds: f64,
    /// Of all of them together.
    cores: f64,
    cores_by_minute: Vec<f64>,
    largest_heap_mb: f64,
    median_radio_bytes: u64,
    busiest_relay: String,
    busiest_relay_radio_bytes: u64,
}

impl LightUsage {
    fn of(record: &Record) -> Option<Self> {
        let (mut spans, mut radio, mut heap) = (Vec::<Usage>::new(), BTreeMap::<&str, u64>::new(), 0);
        for entry in &record.history {
            let Event::Usage(usage) = entry.event else { continue };
            if !record.nodes[&entry.node].is_light {
                continue;
            }
            *radio.entry(&entry.node).or_default() += usage.radio_bytes;
            heap = heap.max(usage.heap_bytes);
            match spans.last_mut() {
                Some(span) if span.from == usage.from => span.cpu_seconds += usage.cpu_seconds,
                _ => spans.push(usage),
            }
        }
        let seconds = spans.last()?.to - spans[0].from;
        let mut radio = Vec::from_iter(radio.into_iter().map(|(node, bytes)| (bytes, node)));
        radio.sort();
        let (most_bytes, busiest) = *radio.last()?;
        Some(Self {
            seconds: rounded(seconds),
            cores: rounded(spans.iter().map(|span| span.cpu_seconds).sum::<f64>() / seconds),
            cores_by_minute: spans.iter().map(|span| rounded(span.cpu_seconds / (span.to - span.from))).collect(),
            largest_heap_mb: rounded(heap as f64 / 1e6),
            median_radio_bytes: radio[radio.len() / 2].0,
            busiest_relay: busiest.to_owned(),
            busiest_relay_radio_bytes: most_bytes,
        })
    }
}

#[derive(Default)]
struct Timed<'a> {
    due: f64,
    sent: f64,
    id: Option<&'a str>,
    saved: Option<f64>,
    refused: bool,
}

impl Report {
    pub fn new(record: &Record, findings: &Findings) -> Self {
        let mut report = Self {
            ok: findings.breaches.is_empty(),
            breaches: findings.breaches.len(),
            processes: record.nodes.len(),
            blocks: record.ledger.len(),
            forked_accounts: record.forked.len(),
            excused_forks: findings.excused_forks,
            excused_losses: findings.excused_losses,
            unrepaired_ledgers: findings.unrepaired_ledgers,
            renumbered: findings.renumbered,
            crashes: record.nodes.values().map(|node| node.crashes.len()).sum(),
            disks_lost: record.nodes.values().map(|node| node.disks_lost.len()).sum(),
            maybe_paid: record.pays().filter(|(_, pay)| pay.call.status == 409).count(),
            all_right_after_s: seconds_until_all_right(record),
            light_wallets: LightUsage::of(record),
            ..Self::default()
        };
        for block in record.ledger.values() {
            report.accounts += usize::from(block.kind == Kind::Open);
            *report.verdicts.entry(block.verdict).or_default() += 1;
        }
        report.time(record);
        report.count_traffic(record);
        let (mut all, mut most) = (0, 0);
        for entry in &record.history {
            if let Event::Traffic { links, bytes, busiest } = entry.event {
                (all, most, report.links) = (all + bytes, most.max(busiest), links);
            }
        }
        let each = |bytes| (bytes as f64 / report.payments.max(1) as f64).round();
        (report.link_bytes_per_payment, report.busiest_link_bytes_per_payment) = (each(all), each(most));
        report
    }

    fn count_traffic(&mut self, record: &Record) {
        let ran_throughout =
            |name: &str| record.nodes.get(name).is_some_and(|node| node.role == Role::Phone && node.crashes.is_empty());
        let told =
            record.history.iter().filter(|entry| ran_throughout(&entry.node)).filter_map(|entry| match &entry.event {
                Event::Status(call) => Some((&entry.node, call.told.as_ref()?)),
                _ => None,
            });
        let last: BTreeMap<_, _> = told.collect();
        let repeats: u64 = last.values().map(|status| status.repeats).sum();
        let signed = last.len() * self.blocks.saturating_sub(record.before.len());
        self.copies_per_block = (100.0 + 100.0 * repeats as f64 / signed.max(1) as f64).round() / 100.0;
        for (purpose, bytes) in last.values().flat_map(|status| &status.heard_bytes) {
            *self.phone_bytes_per_payment.entry(purpose.clone()).or_default() += bytes;
        }
        self.phone_bytes_per_payment
            .values_mut()
            .for_each(|bytes| *bytes /= (last.len() * self.payments).max(1) as u64);
    }

    fn time(&mut self, record: &Record) {
        let (mut payments, mut final_at) = (BTreeMap::<_, Timed>::new(), BTreeMap::new());
        for (entry, pay) in record.pays() {
            let Some(due) = pay.order.due else { continue };
            let payment = payments.entry((&*entry.node, &pay.order.key)).or_insert(Timed {
                due,
                sent: pay.call.sent,
                ..Timed::default()
            });
            payment.refused |= pay.call.status == 422;
            if let Some(paid) = &pay.call.told {
                payment.id = Some(&paid.id);
                payment.saved = payment.saved.or(paid.saved.then_some(entry.t));
            }
        }
        for seen in record.observations().filter(|seen| seen.status.is_final) {
            final_at.entry((seen.node, seen.id)).or_insert(seen.t);
        }
        let end = record.settled.or(record.history.last().map(|entry| entry.t)).unwrap_or(0.0);
        let spreads = spread::times(record, end);
        self.spread_samples = spreads.len();
        (self.spread_p50_s, self.spread_worst_s) = (quantile(&spreads, 0.5), quantile(&spreads, 1.0));
        let first = payments.values().map(|payment| payment.due).fold(f64::INFINITY, f64::min);
        let (mut minutes, mut in_range, mut finals) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        self.payments = payments.len();
        self.sent_late_p99_s = quantile(&Vec::from_iter(payments.values().map(|timed| timed.sent - timed.due)), 0.99);
        for ((node, _), Timed { due, id, saved, refused, .. }) in payments {
            if refused {
                self.refused += 1;
                continue;
            }
            let wait = saved.map_or((end - due).max(PATIENCE_SECONDS), |saved| saved - due);
            let (is_miss, minute) = (usize::from(wait >= PATIENCE_SECONDS), ((due - first) / 60.0) as u64);
            self.saved += usize::from(saved.is_some());
            self.misses += is_miss;
            minutes.entry(minute).or_insert_with(Vec::new).push(wait);
            if record.nodes[node].reaches(due, due + wait.min(PATIENCE_SECONDS)).all(|reach| reach > Reach::Alone) {
                self.in_range_misses += is_miss;
                in_range.entry(minute).or_insert_with(Vec::new).push(wait);
            }
            finals.push(id.and_then(|id| final_at.get(&(node, id))).unwrap_or(&end) - due);
        }
        let all: Vec<f64> = minutes.values().flatten().copied().collect();
        (self.saved_p50_s, self.saved_p99_s) = (quantile(&all, 0.5), quantile(&all, 0.99));
        (self.final_p50_s, self.final_p99_s) = (quantile(&finals, 0.5), quantile(&finals, 0.99));
        self.saved_p99_s_by_minute = p99_by_minute(&minutes);
        self.in_range_saved_p99_s_by_minute = p99_by_minute(&in_range);
        let worst = |by_minute: &[f64]| by_minute.iter().copied().fold(0.0, f64::max);
        self.worst_minute_saved_p99_s = worst(&self.saved_p99_s_by_minute);
        self.in_range_worst_minute_saved_p99_s = worst(&self.in_range_saved_p99_s_by_minute);
    }
}

fn p99_by_minute(waits: &BTreeMap<u64, Vec<f64>>) -> Vec<f64> {
    let minutes = waits.last_key_value().map_or(0, |(last, _)| last + 1);
    (0..minutes).map(|minute| waits.get(&minute).map_or(0.0, |waits| quantile(waits, 0.99))).collect()
}

/// Every fault ends with a change of some node's reach.
fn seconds_until_all_right(record: &Record) -> Option<f64> {
    let mut quiet_since: f64 = 0.0;
    for entry in &record.history {
        match &entry.event {
            Event::Reach { .. } => quiet_since = quiet_since.max(entry.t),
            Event::Pay(pay) => quiet_since = quiet_since.max(pay.order.due.unwrap_or(0.0)),
            Event::AtRest => return Some(rounded(entry.t - quiet_since)),
            _ => {}
        }
    }
    None
}

fn rounded(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

/// By nearest rank, to the millisecond.
fn quantile(seconds: &[f64], share: f64) -> f64 {
    let mut sorted = seconds.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (sorted.len() as f64 * share).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().map_or(0.0, rounded)
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { processes, accounts, blocks, forked_accounts, crashes, disks_lost, .. } = self;
        let rejected = blocks - self.verdicts.get(&Verdict::Applied).unwrap_or(&0);
        writeln!(
            out,
            "{processes} processes, {accounts} accounts ({forked_accounts} forked), {blocks} blocks ({rejected} not applied)."
        )?;
        if crashes + disks_lost > 0 {
            let (forks, losses) = (self.excused_forks, self.excused_losses);
            write!(out, "{crashes} crashes, {disks_lost} lost disks. ")?;
            writeln!(out, "{forks} forks by wallets that could not know better cost {losses} saved payments.")?;
        }
        if self.unrepaired_ledgers > 0 {
            let count = self.unrepaired_ledgers;
            writeln!(out, "{count} crashes of the ledger came before it had refilled a lost disk.")?;
        }
        if self.renumbered > 0 {
            let count = self.renumbered;
            writeln!(out, "{count} anchors and balances were of checkpoints that no gateway ever got.")?;
        }
        if self.payments > 0 {
            let Self { payments, saved, refused, misses, in_range_misses, .. } = self;
            writeln!(
                out,
                "{payments} payments: {saved} saved, {refused} refused, {misses} missed ({in_range_misses} with a neighbour in range)."
            )?;
            let Self { saved_p50_s: p50, saved_p99_s: p99, worst_minute_saved_p99_s: worst, .. } = self;
            let in_range = self.in_range_worst_minute_saved_p99_s;
            writeln!(
                out,
                "Pay to saved: median {p50} s, p99 {p99} s; in the worst minute {worst} s, or {in_range} s in range."
            )?;
            if self.saved_p99_s_by_minute.len() > 1 {
                writeln!(out, "Its p99 in each minute, in range: {:?} s.", self.in_range_saved_p99_s_by_minute)?;
            }
            writeln!(
                out,
                "Pay to final on the payer's phone: median {} s, p99 {} s.",
                self.final_p50_s, self.final_p99_s
            )?;
            if let Self { spread_samples: samples @ 1.., spread_p50_s: p50, spread_worst_s: worst, .. } = self {
                writeln!(
                    out,
                    "Pay to held by 99% of full phones: median {p50} s, worst {worst} s, of {samples} samples."
                )?;
            }
            writeln!(out, "Of those times, the driver's own lateness: p99 {} s.", self.sent_late_p99_s)?;
            let Self { links, link_bytes_per_payment: all, busiest_link_bytes_per_payment: busiest, .. } = self;
            writeln!(out, "Bytes a payment: {all} over all {links} links, {busiest} one way on the busiest.")?;
            let (copies, bytes) = (self.copies_per_block, self.phone_bytes_per_payment.values().sum::<u64>());
            writeln!(out, "A phone received {bytes} bytes of messages a payment, and {copies} copies of a block.")?;
        }
        if let Some(seconds) = self.all_right_after_s {
            writeln!(out, "Every node was right {seconds} s after the last fault and the last payment.")?;
        }
        if let Some(light) = &self.light_wallets {
            let LightUsage { seconds, cores, cores_by_minute: by_minute, largest_heap_mb: heap, .. } = light;
            writeln!(out, "Light wallets: {cores} cores in all, by minute {by_minute:?}; the largest heap {heap} MB.")?;
            let (median, most) = (light.median_radio_bytes, light.busiest_relay_radio_bytes);
            writeln!(
                out,
                "Their radio bytes in {seconds:.0} s: median {median}, and {most} on {}.",
                light.busiest_relay
            )?;
        }
        Ok(())
    }
}
