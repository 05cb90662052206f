//! Each role reads only its own log. So a start in the other role is refused while that would strand a payment which this
//! device may be the only witness of.

use std::collections::BTreeSet;

use kestrel_lattice::{Address, BlockId, BlockStore, Lattice, LocalBody, Network};
use kestrel_light::LightWallet;
use kestrel_store::{Disk, Error, Log};
use kestrel_wallet::Identity;

use crate::{ROOTS_FILE, light, stand_in_log};

/// Whether a full node with this lattice may start, if the owner's light wallet has run in the folder.
pub(crate) fn check_light_log(
    disk: &mut impl Disk,
    lattice: &Lattice<impl BlockStore>,
    identity: &Identity,
) -> Result<(), Error> {
    let Some(wallet) = open_wallet(disk, lattice.network(), identity, &light::log_name(&identity.address()))? else {
        return Ok(());
    };
    // The owner's own are in her wallet log, which both roles read.
    match wallet.witnessed().filter(|id| id.account != identity.address() && lattice.find(id).is_none()).count() {
        0 => Ok(()),
        stranded => Err(Error::UnsettledInLightLog(stranded)),
    }
}

/// The light wallet that a log describes, if there is one of this network.
fn open_wallet(
    disk: &mut impl Disk,
    network: &Network,
    identity: &Identity,
    name: &str,
) -> Result<Option<LightWallet>, Error> {
    let (network, Some(enrolment)) = (network.with_handover(None), &identity.enrolment) else { return Ok(None) };
    let records = match light::read_log(disk, &network, name) {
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
pub(crate) fn check_block_log(disk: &mut impl Disk, network: &Network, identity: &Identity) -> Result<(), Error> {
    // Every start of a full node makes this file. It is only a cache, so its absence can say that the check has passed.
    if !disk.names()?.iter().any(|name| name == ROOTS_FILE) {
        return Ok(());
    }
    let owner = identity.address();
    let mut unsettled = match Log::inspect(disk) {
        Ok((theirs, log)) if theirs == *network => unsettled_sends(&Lattice::new(theirs, log), &owner),
        Ok(_) | Err(Error::NoLog) => BTreeSet::new(),
        Err(error) => return Err(error),
    };
    // A payment to her may be in a stand-in's log alone.
    if let Some(stand_in) = open_wallet(disk, network, identity, &stand_in_log(&owner))? {
        let open = stand_in.open_entries().filter(|(_, entry)| !entry.judgement.is_final && entry.judgement.moved > 0);
        unsettled.extend(open.map(|(send, _)| *send).filter(|send| send.account != owner));
    }
    if !unsettled.is_empty() {
        return Err(Error::UnsettledInBlockLog(unsettled.len()));
    }
    disk.remove(ROOTS_FILE);
    Ok(())
}

fn unsettled_sends(lattice: &Lattice<impl BlockStore>, owner: &Address) -> BTreeSet<BlockId> {
    let provisional = lattice.refs(0..lattice.len()).filter(|at| !lattice.status(*at).is_final);
    let sends = provisional.filter(|at| matches!(lattice.fields(*at).body, LocalBody::Send { .. }));
    sends.map(|at| lattice.id(at)).filter(|send| send.account != *owner).collect()
}
