//! A new ledger key must repeat all that the old one released, and only a quorum of notaries knows what that is.

use anyhow::{Context, Result, anyhow, ensure};
use kestrel_lattice::Network;
use kestrel_ledger::{AnyNotary, NotaryHistory, Note, SqliteStore, Survey};
use kestrel_wallet::Identity;

use super::{Args, Sides, has_counted, has_later_key};
use crate::ledger::notaries;

impl Sides {
    /// Adds what only the notaries hold, after all the sides. A thief of the old key can write to them too, so that takes
    /// the operator's word.
    pub(super) fn hear_notaries(&mut self, args: &Args, network: &Network, agency: &Identity) -> Result<()> {
        let is_trusted = args.trust_notaries || args.trust_replaced_key || !self.notaries.is_empty();
        let agencys_copy = Some(notaries::agencys_copy(&args.agency)).filter(|file| file.exists());
        let file = notaries::roster_file(args.notaries.clone(), &args.network).or(agencys_copy);
        let named = file.map(|file| notaries::read(&file, network)).transpose()?.map(|file| file.rosters);
        let mut survey = Survey::take(network, agency, named, std::mem::take(&mut self.notaries));
        if let Some(serial) = survey.present_roster() {
            self.notes.insert(Note::EarliestRoster, Some(serial));
        }
        if args.ignore_notaries {
            return Ok(());
        }
        let knows_later_key = survey.network().is_some_and(|theirs| has_later_key(&self.lattices, theirs));
        let has_checkpoints = self.lattices.iter().any(|side| side.last_checkpoint().0 > 0);
        survey.require_quorum(knows_later_key, has_checkpoints, self.recorded_roster).map_err(|error| {
            anyhow!("{error}. If they are gone for good, --ignore-notaries goes on, and may undo final payments")
        })?;
        // An empty ledger fills new notaries from the first gateway that it meets, however far that lags.
        let has_begun = has_checkpoints || survey.notaries().iter().any(|notary| notary.tip().number > 0);
        let may_lag = has_begun && survey.awaits_gateways() && self.recorded_roster.is_none();
        ensure!(
            !may_lag || args.even_if_incomplete,
            "these notaries have yet to take over, so a gateway or earlier notaries may hold later checkpoints. If the \
             ledger has had other notaries, name those again with `kestrel appoint-notaries`. If not, and no gateway is \
             ahead of your sides, give --even-if-incomplete"
        );

        let (mut tips, mut failure) = (Vec::new(), None);
        for notary in survey.notaries() {
            let tip = notary.tip();
            let is_held = self.lattices.iter().any(|side| has_counted(side, tip));
            // The command that named the later key has heard them already.
            if is_held || has_later_key(&self.lattices, notary.network()) && !args.trust_replaced_key {
                continue;
            }
            require_trust(is_trusted, tip.number)?;
            tips.push(tip);
            // One that is still being refilled lacks entries that the next has.
            failure = self.add_database(args, &mut NotaryHistory(notary), network).err().or(failure);
        }
        if let Some(failure) = failure
            && !tips.iter().all(|tip| self.lattices.iter().any(|side| has_counted(side, *tip)))
        {
            return Err(failure);
        }
        self.add_vote(&survey, is_trusted)
    }

    /// The ledger releases a checkpoint before it tells the notaries so.
    fn add_vote(&mut self, survey: &Survey, is_trusted: bool) -> Result<()> {
        let (Some(vote), Some(network)) = (survey.vote(), survey.network()) else { return Ok(()) };
        let (number, prev) = (vote.checkpoint().number, vote.checkpoint().prev);
        let is_held = self.lattices.iter().any(|side| has_counted(side, vote.tip(network)));
        if is_held || has_later_key(&self.lattices, network) {
            return Ok(());
        }
        // If every side that has the checkpoint before it has gone on, the vote has lost.
        if let Some(side) = self.lattices.iter_mut().rfind(|side| side.last_checkpoint() == (number - 1, prev)) {
            require_trust(is_trusted, number)?;
            ensure!(kestrel_ledger::count_entry(side, vote), "the notaries' checkpoint {number} does not count");
        }
        Ok(())
    }

    /// A notary that has followed a new key still has what an earlier one released.
    pub(super) fn add_replaced_keys(&mut self, args: &Args, network: &Network) -> Result<()> {
        for folder in args.side.iter().filter(|folder| SqliteStore::is_in(folder)) {
            for mut notary in AnyNotary::under_replaced_keys(network, folder)? {
                self.add_database(args, &mut NotaryHistory(&mut notary), network)
                    .with_context(|| folder.display().to_string())?;
            }
        }
        Ok(())
    }
}

fn require_trust(is_trusted: bool, number: u64) -> Result<()> {
    ensure!(
        is_trusted,
        "the notaries hold checkpoint {number}, and no side does. If the old key cannot have been stolen, \
         --trust-notaries keeps it. Otherwise it may be a forgery, and --ignore-notaries leaves it out"
    );
    Ok(())
}
