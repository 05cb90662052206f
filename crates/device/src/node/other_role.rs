//! Each role reads only its own log. So a start in the other role is refused while that would strand a payment which this
//! device may be the only witness of. And the other role may have shown more as final, so until this one has got as far, the
//! device answers as it does on a disk that is known to be old.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Address, BlockId, BlockStore, Keyring, Lattice, LocalBody, Network, Successor, Verdict};
use kestrel_light::LightWallet;
use kestrel_proof::{Builder, Conflict, ConflictingPair, Evidence, FullProver, Sources, Verified};
use kestrel_store::{Disk, Error, Log, WinnersFile};
use kestrel_wallet::advice::Warnings;
use kestrel_wallet::full::FullAccount;
use kestrel_wallet::{Identity, Loss, View};

use crate::node::role_files::{ROOTS_FILE, log_name, read_log, stand_in_log};
use crate::node::warnings;

/// What the other role's log shows that the device may have said.
#[derive(Default)]
pub(crate) struct OtherRole {
    /// The last checkpoint that this can rest on, and the ledger keys that the log knew of.
    number: u64,
    successors: Vec<Successor>,
    /// A light wallet's final payments. A full node may get them as news, from a neighbour that is behind.
    pub finals: BTreeSet<BlockId>,
    /// Its proofs of the provisional payments that it has counted, until the lattice has them. No other device may.
    pub proofs: Option<Verified>,
    /// The lattice's length when it last could not take them all, and when that was.
    pub tried: Option<(u32, Duration)>,
    /// What the owner has claimed and lost for good. That counts against her limit in either role.
    pub losses: BTreeMap<BlockId, Loss>,
    /// Its warnings, until this role has taken them.
    pub warnings: Warnings,
    /// Whether a light wallet ran last, and [`LightWallet::awaits_backlog`].
    pub awaits_backlog: bool,
    /// A lattice's proofs of its conflicts, until the light wallet has taken them.
    pub conflicts: Vec<(Conflict, Evidence)>,
    /// The same for the owner's lost sends that their payees have waived.
    pub waived: Vec<BlockId>,
}

impl OtherRole {
    /// The checkpoint to wait for. A new ledger key may never reach the old one's numbers, but it repeats what they settled.
    pub fn awaited(&self, network: &Network) -> u64 {
        let later_keys = network.successors().iter().filter(|it| !self.successors.contains(it));
        later_keys.map(|it| it.repeats_to.max(it.after)).fold(self.number, u64::min)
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
        awaits_backlog: !has_run_as_full_node(disk)? && wallet.awaits_backlog(),
        conflicts: Vec::new(),
        waived: Vec::new(),
        number: wallet.root().map_or(0, |root| root.number),
        successors: wallet.held().network().successors().to_vec(),
        finals: wallet.entries().filter(|(_, entry)| entry.judgement.is_final).map(|(send, _)| *send).collect(),
    })
}

/// Every start of a full node makes this file. It is only a cache, so its absence can say that a light wallet has since been
/// allowed to start, and has got as far as the block log.
fn has_run_as_full_node(disk: &impl Disk) -> Result<bool, Error> {
    Ok(disk.names()?.iter().any(|name| name == ROOTS_FILE))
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
    Ok(Some(LightWallet::open(
        &network,
        identity.key.clone(),
        enrolment.clone(),
        records,
        &WinnersFile::read(disk),
        [0; 32],
    )))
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
    if !has_run_as_full_node(disk)? {
        return Ok(OtherRole::default());
    }
    let (mut other, owner) = (OtherRole::default(), identity.address());
    let mut unsettled = match Log::inspect(disk) {
        Ok((theirs, log)) if theirs == *network => {
            let lattice = Lattice::new(theirs, log);
            (other.number, other.successors) = (lattice.last_checkpoint().0, lattice.network().successors().to_vec());
            other.losses = lattice.account(&owner).map(|it| FullAccount::new(it).losses(&lattice)).unwrap_or_default();
            other.conflicts = conflict_proofs(&lattice);
            other.waived = waived_sends(&lattice, &owner);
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

fn waived_sends(lattice: &Lattice<impl BlockStore>, owner: &Address) -> Vec<BlockId> {
    let Some(account) = lattice.account(owner) else { return Vec::new() };
    Debts::new(lattice).waived(account).into_iter().map(|send| lattice.id(send)).collect()
}

fn unsettled_sends(lattice: &Lattice<impl BlockStore>, owner: &Address) -> BTreeSet<BlockId> {
    let provisional = lattice.refs(0..lattice.len()).filter(|at| !lattice.status(*at).is_final);
    let sends = provisional.filter(|at| matches!(lattice.fields(*at).body, LocalBody::Send { .. }));
    sends.map(|at| lattice.id(at)).filter(|send| send.account != *owner).collect()
}
