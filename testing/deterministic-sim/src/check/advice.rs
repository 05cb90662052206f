//! The page never advises accepting a payment for want of knowing better.

use kestrel_lattice::Verdict;
use kestrel_sync::Timer;
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::{Limit, Row};

use crate::world::World;
use crate::{Checked, Event, Violation};

impl World {
    /// The owner looks at her page, straight after a flush.
    pub fn check_page(&mut self, host: usize) -> Checked {
        let limit = Limit { cents: self.random.skewed(0..=3000), written_off: 0 };
        let device = &mut self.hosts[host].process().device;
        while !device.review_history() {}
        let page = device.page(limit);
        let rows: Vec<Row> = page.history().entries().keys().map(|number| page.row(*number)).collect();
        drop(page);
        let is_written = !device.is_storage_full();
        if self.hosts[host].disk.has_failed() {
            return self.crash(host);
        }
        if is_written {
            self.hosts[host].doubts.note_shown();
            if let Some(lattice) = self.hosts[host].process().device.lattice_if_full() {
                let held = lattice.refs(0..lattice.len()).filter(|at| !lattice.is_void(*at));
                let finals = held.filter(|at| lattice.status(*at).is_final);
                self.hosts[host].shown_final = finals.map(|at| lattice.id(at)).collect();
            }
            if self.hosts[host].process().device.has_stand_in() {
                let finals = rows.iter().filter(|row| row.state.status.is_final);
                self.hosts[host].shown_final_by_stand_in = finals.map(|row| row.id).collect();
            }
            self.hosts[host].page = self.hosts[host].process().observed.light.history.clone();
        }

        let name = self.hosts[host].name.clone();
        let is_accepted = |row: &&Row| row.advice.is_some_and(|(_, advice)| advice == Advice::Accept);
        let unclaimed = rows.iter().filter(is_accepted).filter(|row| !row.state.claimed && !row.state.status.is_final);
        let together: u64 = unclaimed.map(|row| row.cents).sum();
        ensure!(
            together <= limit.cents,
            "{name} advises accepting {together} cents, over the limit of {}",
            limit.cents
        );
        // This bounds what a lying certified node can take, since spending the money does not free the limit.
        let unproved = rows.iter().filter(|row| row.advice.is_some() && row.state.is_confirmed && row.state.claimed);
        let unproved: u64 = unproved.map(|row| row.state.moved).sum();
        let takes_more = rows.iter().filter(is_accepted).any(|row| !row.state.status.is_final);
        ensure!(
            unproved <= limit.cents || !takes_more,
            "{name} advises accepting more, with {unproved} cents unproved and a limit of {}",
            limit.cents
        );
        for row in rows {
            let Some((_, advice)) = row.advice else { continue };
            if advice != Advice::Accept {
                self.coverage.note_if(row.state.status.verdict == Verdict::Applied, Event::NotAccepted);
                continue;
            }
            let checked = self.check_accepted(host, &row, limit);
            checked.map_err(|why| Violation(format!("{name} advises accepting {:?}, {why}", row.id)))?;
        }
        Ok(())
    }

    fn check_accepted(&mut self, host: usize, row: &Row, limit: Limit) -> Checked {
        let (send, status, owner) = (row.id, row.state.status, self.hosts[host].address);
        ensure!(status.verdict == Verdict::Applied, "which is {}", status.verdict);
        let head = self.hosts[host].process().device.view().and_then(|view| view.head());
        let is_claimed = head.iter().flat_map(|head| self.oracle.chain(head)).any(|it| it.1.source_id() == Some(send));
        ensure!(row.state.claimed || !is_claimed, "as if it were new, though its owner has claimed it");
        let is_old = row.state.claimed && !self.oracle.claimed_as_new.contains(&(send, row.number));
        ensure!(!is_old || !self.reads_light_wallet(host), "though its owner had claimed it before it was listed");
        if status.is_final {
            return Ok(());
        }

        self.coverage.note(Event::Accepted);
        ensure!(self.is_durable_for_owner(host, &send.hash), "which a power cut would take from it");
        self.check_payer_is_cleared(host, &send)?;
        ensure!(row.state.claimed || row.cents <= limit.cents, "which is over the limit of {}", limit.cents);
        let now = self.hosts[host].clock(self.now);
        let observed = &self.hosts[host].process.as_ref().expect("it is running").observed;
        let has_compared = observed.contacts.first_answer_at.is_some();
        ensure!(row.state.claimed || has_compared, "before any peer has said whether its owner has claimed it");
        let is_restored = !observed.light.has_lost_disk || observed.light.least_reported.is_some();
        ensure!(is_restored, "after losing its disk, and before a certified node has answered");

        // Silence lets her accept a payment unchecked, but only once a certified node in reach has had its time.
        let is_early = observed.light.checks_begun.get(&send).is_some_and(|since| now < *since + Timer::Check.period());
        let is_answered = !self.oracle.confirmations.standings(owner, &send).is_empty()
            && self.hosts[host].heard.has_report_on(&send);
        ensure!(!is_early || is_answered, "while a certified node is in reach, and has not had time to answer");
        Ok(())
    }
}
