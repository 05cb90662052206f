//! A full node's word is true when it is given, and a light wallet passes a check on nothing but a certified node's word.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Hash, Run, Verdict};
use kestrel_light::{Destination, Query, Report, Standing};
use kestrel_node::Message;
use kestrel_proof::Judgement;
use kestrel_sync::Peer;
use kestrel_wallet::{Check, View};

use super::durable::Receipt;
use super::forks::Answer;
use super::light::wallet;
use crate::light::evidence_in;
use crate::world::World;
use crate::{Checked, Event};

/// What certified nodes and the ledger have said in answer to honest wallets' queries, whether or not it has arrived.
#[derive(Default)]
pub(super) struct Confirmations {
    /// By the digests of the queries.
    askers: BTreeMap<Hash, Address>,
    /// By the digests of the queries too.
    reports: BTreeMap<Hash, Vec<Report>>,
    standings: BTreeMap<(Address, BlockId), Vec<Standing>>,
    /// The verdicts that each asker has been given with the pages of her old claims.
    old_claims: BTreeMap<Address, Vec<Judgement>>,
}

impl Confirmations {
    /// All that an asker has been told of a block.
    pub fn standings(&self, asker: Address, id: &BlockId) -> &[Standing] {
        self.standings.get(&(asker, *id)).map_or(&[], Vec::as_slice)
    }

    /// An altered report, or one that a liar made up, tells nothing.
    pub fn answer_in(&self, report: &Report) -> Option<Answer> {
        let confirmation = &report.signed.confirmation;
        if !self.reports.get(&confirmation.query).is_some_and(|reports| reports.contains(report)) {
            return None;
        }
        Some(Answer::Reported(confirmation.query, confirmation.head))
    }
}

/// What has ever reached a host, whether or not its device has taken or kept it.
#[derive(Default)]
pub struct Heard {
    runs: Vec<Run>,
    /// The link, the label and the digest of each query.
    queries: BTreeSet<(Peer, u32, Hash)>,
    /// The blocks in the true reports of certified nodes.
    reported: BTreeSet<BlockId>,
}

impl Heard {
    pub(super) fn has_report_on(&self, id: &BlockId) -> bool {
        self.reported.contains(id)
    }
}

impl World {
    pub(super) fn note_heard(&mut self, host: usize, peer: Peer, message: &Message) {
        use kestrel_light::Message::{FloodedReport, Query, Report};
        self.hosts[host].doubts.note_message(peer, message);
        let heard = &mut self.hosts[host].heard;
        if let Some(evidence) = evidence_in(message) {
            heard.runs.extend(evidence.runs.iter().cloned());
        }
        match message {
            Message::Light(Query { label, query, .. }) => {
                heard.queries.insert((peer, *label, query.digest(&self.fixture.network)));
            }
            Message::Light(Report(_, report) | FloodedReport(_, report))
                if self.oracle.confirmations.answer_in(report).is_some() =>
            {
                heard.reported.extend(report.signed.confirmation.blocks.iter().map(|standing| standing.id));
            }
            _ => {}
        }
    }

    /// Whether a message has brought a host this block. A stand-in is also shown what its own lattice has held.
    fn could_know_of(&self, host: usize, id: &BlockId) -> bool {
        let host = &self.hosts[host];
        let mut runs = host.heard.runs.iter().filter(|run| run.account == id.account && run.seq <= id.seq);
        let lattice = host.process.as_ref().and_then(|process| process.device.lattice_if_full());
        lattice.is_some_and(|lattice| lattice.find(id).is_some())
            || host.forgotten.contains(&id.hash)
            || runs.any(|run| run.blocks(&self.fixture.network).any(|(other, _)| other == *id))
    }

    /// An honest host passes back only a report on the query that came under that label. Its neighbour would blame it for another.
    pub(super) fn check_was_asked_for(&self, host: usize, peer: Peer, label: u32, report: &Report) -> Checked {
        let (host, query) = (&self.hosts[host], report.signed.confirmation.query);
        let was_asked = host.heard.queries.contains(&(peer, label, query));
        ensure!(was_asked, "{} passes back a report on {query:?}, which is not query {label}", host.name);
        Ok(())
    }

    pub(super) fn note_query(&mut self, host: usize, query: &Query) -> Checked {
        let (digest, asker) = (query.digest(&self.fixture.network), self.hosts[host].address);
        if query.question.asker != asker {
            self.coverage.note(Event::Relayed);
        } else if query.is_from(&self.fixture.network, &self.hosts[host].key) {
            // A liar may have had her relay an old query of her own, which is then no question of this process.
            if self.oracle.confirmations.askers.insert(digest, asker).is_none() {
                self.hosts[host].process().observed.light.queries.insert(digest);
            }
        }
        Ok(())
    }

    /// Whether a neighbour has given a node one of its own reports to pass on.
    pub fn is_relayed_own_report(&mut self, host: usize, report: &Report) -> bool {
        self.hosts[host].process().observed.own_reports_heard.contains(report)
    }

    /// A node signs only for blocks that it holds durably and can pass on, and calls final only what is.
    pub(super) fn check_report(&mut self, host: usize, report: &Report) -> Checked {
        let (confirmation, name) = (&report.signed.confirmation, self.hosts[host].name.clone());
        if report.signed.key != self.hosts[host].key || self.is_relayed_own_report(host, report) {
            return Ok(());
        }
        for Standing { id, judgement, .. } in &confirmation.blocks {
            let Some(judgement) = judgement else { continue };
            ensure!(self.holds_chain(host, id, false), "{name} confirmed {id:?} before it was durable");
            ensure!(self.can_prove(host, id), "{name} confirmed {id:?}, and could not pass it on");
            self.oracle.check_final(id, (*judgement).into())?;
            self.oracle.receipts.insert((*id, host), Receipt::Stands);
        }

        let is_kiosk = (self.plan.gateways..self.plan.wallets).contains(&host);
        self.coverage.note_if(is_kiosk && confirmation.destination == Destination::Ledger, Event::StampedHead);

        let asker = self.oracle.confirmations.askers.get(&confirmation.query).copied();
        let Some(asker) = asker.filter(|_| self.plan.is_trusted(host)) else { return Ok(()) };
        // A payer's word on her own payment is no check of it, and no second copy.
        for standing in confirmation.blocks.iter().filter(|it| it.id.account != self.hosts[host].address) {
            self.oracle.confirmations.standings.entry((asker, standing.id)).or_default().push(*standing);
        }
        let old_claims = report.statement.iter().flat_map(|statement| &statement.claims);
        self.oracle.confirmations.old_claims.entry(asker).or_default().extend(old_claims);
        self.oracle.confirmations.reports.entry(confirmation.query).or_default().push(report.clone());
        Ok(())
    }

    /// A provisional payment passes its check only if a certified node has held it, with the same verdict and no risk.
    /// It fails only on such a node's word too.
    pub(super) fn check_checks(&mut self, host: usize) -> Checked {
        let (wallet, owner) = (wallet(&self.hosts[host]), self.hosts[host].address);
        for (send, entry) in wallet.entries().filter(|(send, it)| send.account != owner && !it.judgement.is_final) {
            let standings = self.oracle.confirmations.standings(owner, send);
            let shown = wallet.confirmed_verdict(send).unwrap_or(entry.judgement);
            if shown != entry.judgement {
                let old_claims = self.oracle.confirmations.old_claims.get(&owner).filter(|_| entry.claim.is_some());
                let was_said = standings
                    .iter()
                    .filter_map(|it| it.judgement.as_ref())
                    .chain(old_claims.into_iter().flatten())
                    .any(|it| (it.verdict, it.moved) == (shown.verdict, shown.moved));
                // The wallet may itself hold a signed sibling with a lower hash.
                let prev = self.oracle.blocks[send].prev_id().expect("a send follows a block");
                let mut lower = self.oracle.children(&prev).filter(|rival| rival < send);
                let is_beaten = (shown.verdict, shown.moved) == (Verdict::Lost, 0)
                    && lower.any(|rival| self.could_know_of(host, &rival));
                let is_grant = shown.verdict == Verdict::Applied
                    && send.account == wallet.view().network().agency().address()
                    && self.oracle.terms(send).is_some_and(|terms| terms.amount.cents() == shown.moved)
                    && self.could_know_of(host, send);
                ensure!(
                    was_said || is_beaten || is_grant,
                    "{send:?} is confirmed as {shown:?} on no certified node's word"
                );
                ensure!(entry.judgement == Judgement::WAITING && !shown.is_final, "a confirmation decides {send:?}");
                self.coverage.note(Event::Unproved);
            }
            let agrees = |it: &Standing| !it.is_risky && it.judgement.is_some_and(|it| it.verdict == shown.verdict);
            match wallet.view().trace(send).check {
                Check::Passed => {
                    ensure!(standings.iter().any(agrees), "{send:?} has passed its check on no certified node's word");
                    self.coverage.note(Event::Confirmed);
                }
                Check::Delayed => {
                    let is_undecided = |it: &Standing| it.judgement.is_none_or(|it| it.verdict == Verdict::Waiting);
                    let device = &self.hosts[host].process.as_ref().expect("it is running").device;
                    if !standings.iter().any(is_undecided) {
                        let has_disputes = device.lattice_if_full().is_some_and(|it| it.dispute_revision().is_some());
                        let awaits_backlog = device.has_stand_in() && (device.is_behind() || has_disputes);
                        ensure!(awaits_backlog, "{send:?} is delayed on no certified node's word");
                        self.coverage.note(Event::DelayedByOwnNode);
                    }
                }
                Check::Failed => {
                    ensure!(!standings.iter().all(agrees), "{send:?} has failed its check on no certified node's word");
                    self.coverage.note(Event::CheckFailed);
                }
                Check::Pending | Check::Unanswered | Check::Unchecked | Check::Outdated | Check::MaybeClaimed => {}
            }
        }
        Ok(())
    }
}
