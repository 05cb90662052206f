//! Each role reads only its own log. So a start in the other role is refused while that would strand a payment which this
//! device may be the only witness of. And the other role may have shown more as final, so until this one has got as far, the
//! device answers as it does on a disk that is known to be old.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, BlockStore, Keyring, Lattice, LocalBody, Network, Successor, Verdict};
use kestrel_light::LightWallet;
use kestrel_proof::{Builder, Conflict, ConflictingPair, Evidence, FullProver, Sources, Verified};
use kestrel_store::{Disk, Error, Log};
use kestrel_sync::Timer;
use kestrel_wallet::full::{FullAccount, Warnings};
use kestrel_wallet::{Identity, LogEntry, Loss, View};

use crate::role::AnyRole;
use crate::role_files::{ROOTS_FILE, log_name, read_log, stand_in_log};
use crate::{Device, warnings};

/// What the other role's log shows that the device may have said.
#[derive(Default)]
pub(crate) struct OtherRole {
    /// The last checkpoint that this can rest on, and the ledger keys that the log knew of.
    number: u64,
    successors: Vec<Successor>,
    /// A light wallet's final payments. A full node may get them as news, from a neighbour that is behind.
    finals: BTreeSet<BlockId>,
    /// Its proofs of the provisional payments that it has counted, until the lattice has them. No other device may.
    proofs: Option<Verified>,
    /// The lattice's length when it last could not take them all, and when that was.
    tried: Option<(u32, Duration)>,
    /// What the owner has claimed and lost for good. That counts against her limit in either role.
    losses: BTreeMap<BlockId, Loss>,
    /// Its warnings, until this role has taken them.
    pub warnings: Warnings,
    /// A lattice's proofs of its conflicts, until the light wallet has taken them.
    pub conflicts: Vec<(Conflict, Evidence)>,
}

impl OtherRole {
    /// The checkpoint to wait for. A new ledger key may never reach the old one's numbers, but it repeats what they settled.
    fn awaited(&self, network: &Network) -> u64 {
        let later_keys = network.successors().iter().filter(|it| !self.successors.contains(it));
        later_keys.map(|it| it.repeats_to.max(it.after)).fold(self.number, u64::min)
    }
}

impl<D: Disk> Device<D> {
    /// Whether the other role may have shown a payment, or shown it as final, and this one cannot yet.
    pub(crate) fn is_behind_other_role(&self) -> bool {
        let awaited = self.role.other_role().awaited(self.role.network());
        match &self.role {
            _ if self.equivocation().is_some() => false,
            AnyRole::Full(full) => {
                let has_untried_proofs = full.other_role.proofs.is_some() && full.other_role.tried.is_none();
                full.lattice.last_checkpoint().0 < awaited || has_untried_proofs
            }
            AnyRole::Light(_) => awaited > 0,
        }
    }

    /// Gives a full node the light log's proofs, once it has the settled blocks that they start from.
    ///
    /// The light wallet has checked them and bounded their size, so no cap applies.
    pub(crate) fn import_light_proofs(&mut self) {
        let AnyRole::Full(full) = &mut self.role else { return };
        let (lattice, other, clock) = (&mut full.lattice, &mut full.other_role, &self.cx.clock);
        let Some(proofs) = &other.proofs else { return };
        if self.cx.storage_full || lattice.last_checkpoint().0 < other.awaited(lattice.network()) {
            return;
        }
        if other.tried.is_some_and(|(len, at)| len == lattice.len() || !clock.expired(Timer::Retry, at)) {
            return;
        }
        let heads = proofs.insert_into(lattice, |_, _| true);
        lattice.update();
        heads.into_iter().for_each(|head| full.gossip.announce(head, None));
        if proofs.runs().iter().all(|run| lattice.find(&run.last()).is_some()) {
            other.proofs = None;
            return;
        }
        // A new ledger key has voided the leaf that a proof starts from, and the blocks behind that may never come.
        let is_first_try = other.tried.is_none();
        other.tried = Some((lattice.len(), clock.now()));
        if is_first_try {
            self.await_unheld_income();
        }
    }

    pub(crate) fn was_final_in_other_role(&self, send: &BlockId) -> bool {
        self.role.other_role().finals.contains(send)
    }

    /// Copies the other role's losses to the wallet log, since a light wallet stops reading the block log.
    pub(crate) fn log_other_losses(&mut self) -> io::Result<()> {
        let Some(account) = &mut self.account else { return Ok(()) };
        for (send, loss) in &self.role.other_role().losses {
            // A full disk must not stop the start. The other log is read again at the next.
            if !account.owner.knows_of_loss(send)
                && account.write(self.role.network(), LogEntry::Lost(*send, *loss)).is_ok()
            {
                account.sync()?;
            }
        }
        account.owner.note_losses(self.role.other_role().losses.clone());
        Ok(())
    }

    /// Ends a light wallet's wait for good, once it has got that far. Payments from `first_new` on are new in this run.
    pub(crate) fn poll_other_role(&mut self, first_new: u32) {
        let AnyRole::Light(light) = &self.role else { return };
        let awaited = light.other_role.awaited(self.role.network());
        if awaited == 0 || !light.wallet.has_verdicts_from(&self.cx.clock, awaited, first_new) || !self.keep_all() {
            return;
        }
        self.cx.disk.remove(ROOTS_FILE);
        if let AnyRole::Light(light) = &mut self.role {
            light.other_role = OtherRole::default();
            light.wallet.forget_absent_payments();
        }
    }
}

impl<D: Disk> AnyRole<D> {
    fn other_role(&self) -> &OtherRole {
        match self {
            Self::Full(full) => &full.other_role,
            Self::Light(light) => &light.other_role,
        }
    }
}

/// Whether a full node with this lattice may start, if the owner's light wallet has run in the folder.
pub(crate) fn check_light_log(
    disk: &mut impl Disk,
    lattice: &Lattice<impl BlockStore>,
    identity: &Identity,
) -> Result<OtherRole, Error> {
    let Some(wallet) = open_wallet(disk, lattice.network(), identity, &log_name(&identity.address()))? else {
        return Ok(OtherRole::default());
    };
    // The owner's own are in her wallet log, which both roles read.
    let stranded =
        wallet.witnessed().filter(|id| id.account != identity.address() && lattice.find(id).is_none()).count();
    if stranded > 0 {
        return Err(Error::UnsettledInLightLog(stranded));
    }
    Ok(OtherRole {
        proofs: provisional_proofs(&wallet, lattice, &identity.address()),
        tried: None,
        losses: losses(&wallet, &identity.address()),
        warnings: warnings::of_wallet(&wallet),
        conflicts: Vec::new(),
        number: wallet.root().map_or(0, |root| root.number),
        successors: wallet.held().network().successors().to_vec(),
        finals: wallet.entries().filter(|(_, entry)| entry.judgement.is_final).map(|(send, _)| *send).collect(),
    })
}

fn losses(wallet: &LightWallet, owner: &Address) -> BTreeMap<BlockId, Loss> {
    let (view, claimed) = (wallet.view(), wallet.entries().filter(|(_, entry)| entry.claim.is_some()));
    claimed.filter_map(|(send, _)| Some((*send, Loss::of(&view.payment(send)?, owner)?))).collect()
}

/// The proofs of the provisional payments to the owner that a light wallet has counted, and that a lattice has not decided.
fn provisional_proofs(wallet: &LightWallet, lattice: &Lattice<impl BlockStore>, owner: &Address) -> Option<Verified> {
    let mut builder = Builder::new(wallet.held(), usize::MAX);
    for (send, entry) in wallet.open_entries() {
        let is_counted = send.account != *owner && !entry.judgement.is_final && entry.judgement.moved > 0;
        let is_decided = lattice.find(send).is_some_and(|at| lattice.status(at).verdict != Verdict::Waiting);
        if is_counted && !is_decided && !lattice.is_dead(send) {
            let proved = builder.whole(usize::MAX, |builder| builder.add_payment(owner, send, Sources::Fewest));
            _ = proved.or_else(|_| builder.whole(usize::MAX, |builder| builder.add_chain(send)));
        }
    }
    let evidence = builder.finish().for_full_node();
    if evidence.runs.is_empty() { None } else { Some(evidence.trusted(lattice.network())) }
}

/// The light wallet that a log describes, if there is one of this network.
fn open_wallet(
    disk: &mut impl Disk,
    network: &Network,
    identity: &Identity,
    name: &str,
) -> Result<Option<LightWallet>, Error> {
    let (network, Some(enrolment)) = (network.with_handover(None), &identity.enrolment) else { return Ok(None) };
    let records = match read_log(disk, &network, name) {
        Ok(log) if !log.records.is_empty() => log.records,
        Ok(_) | Err(Error::OtherNetwork) => return Ok(None),
        Err(error) => return Err(error),
    };
    Ok(Some(LightWallet::open(&network, identity.key.clone(), enrolment.clone(), records, [0; 32])))
}

/// Whether a light wallet may start, if a full node ran in the folder last.
///
/// A full node does not record which blocks it has signed a receipt for, so every send counts that is not final. The
/// owner's own are in her wallet log, which both roles read.
pub(crate) fn check_block_log(
    disk: &mut impl Disk,
    network: &Network,
    identity: &Identity,
) -> Result<OtherRole, Error> {
    // Every start of a full node makes this file. It is only a cache, so its absence can say that the check has passed,
    // and that the light wallet has since got as far as the block log.
    if !disk.names()?.iter().any(|name| name == ROOTS_FILE) {
        return Ok(OtherRole::default());
    }
    let (mut other, owner) = (OtherRole::default(), identity.address());
    let mut unsettled = match Log::inspect(disk) {
        Ok((theirs, log)) if theirs == *network => {
            let lattice = Lattice::new(theirs, log);
            (other.number, other.successors) = (lattice.last_checkpoint().0, lattice.network().successors().to_vec());
            other.losses = lattice.account(&owner).map(|it| FullAccount::new(it).losses(&lattice)).unwrap_or_default();
            other.conflicts = conflict_proofs(&lattice);
            unsettled_sends(&lattice, &owner)
        }
        Ok(_) | Err(Error::NoLog) => BTreeSet::new(),
        Err(error) => return Err(error),
    };
    let mut known =
        Warnings { conflicts: other.conflicts.iter().map(|(conflict, _)| *conflict).collect(), ..Warnings::default() };
    // A payment to her may be in a stand-in's log alone, and that may have shown more as final than the block log has.
    if let Some(stand_in) = open_wallet(disk, network, identity, &stand_in_log(&owner))? {
        let open = stand_in.open_entries().filter(|(_, entry)| !entry.judgement.is_final && entry.judgement.moved > 0);
        unsettled.extend(open.map(|(send, _)| *send).filter(|send| send.account != owner));
        other.losses.extend(losses(&stand_in, &owner));
        known.extend(warnings::of_wallet(&stand_in));
        if stand_in.held().last_root() > other.number {
            other.number = stand_in.held().last_root();
            other.successors = stand_in.held().network().successors().to_vec();
        }
    }
    if !unsettled.is_empty() {
        return Err(Error::UnsettledInBlockLog(unsettled.len()));
    }
    // A full disk must not stop the start. The block log is then read again at the next.
    if warnings::save(disk, &owner, &known)? && other.number == 0 {
        disk.remove(ROOTS_FILE);
    }
    other.warnings = known;
    Ok(other)
}

fn conflict_proofs(lattice: &Lattice<impl BlockStore>) -> Vec<(Conflict, Evidence)> {
    let prover = FullProver::new(lattice, None);
    let gravest = |account| ConflictingPair::in_lattice(lattice, account);
    lattice.conflicted().flat_map(gravest).map(|pair| (pair.conflict, pair.evidence(&prover))).collect()
}

fn unsettled_sends(lattice: &Lattice<impl BlockStore>, owner: &Address) -> BTreeSet<BlockId> {
    let provisional = lattice.refs(0..lattice.len()).filter(|at| !lattice.status(*at).is_final);
    let sends = provisional.filter(|at| matches!(lattice.fields(*at).body, LocalBody::Send { .. }));
    sends.map(|at| lattice.id(at)).filter(|send| send.account != *owner).collect()
}
