//! Each role reads only its own log. So a start in the other role is refused while that would strand a payment which this
//! device may be the only witness of.

use kestrel_lattice::{Address, BlockStore, Lattice, LocalBody, Network};
use kestrel_light::LightWallet;
use kestrel_store::{Disk, Error, Log};
use kestrel_wallet::Identity;

use crate::{ROOTS_FILE, light};

/// Whether a full node with this lattice may start, if the owner's light wallet has run in the folder.
pub(crate) fn check_light_log(
    disk: &mut impl Disk,
    lattice: &Lattice<impl BlockStore>,
    identity: &Identity,
) -> Result<(), Error> {
    let (network, Some(enrolment)) = (lattice.network().with_handover(None), &identity.enrolment) else {
        return Ok(());
    };
    let records = match light::read_log(disk, &network, &light::log_name(&identity.address())) {
        Ok(log) if !log.records.is_empty() => log.records,
        Ok(_) | Err(Error::OtherNetwork) => return Ok(()),
        Err(error) => return Err(error),
    };
    let wallet = LightWallet::open(&network, identity.key.clone(), enrolment.clone(), records, [0; 32]);
    // The owner's own are in her wallet log, which both roles read.
    match wallet.witnessed().filter(|id| id.account != identity.address() && lattice.find(id).is_none()).count() {
        0 => Ok(()),
        stranded => Err(Error::UnsettledInLightLog(stranded)),
    }
}

/// Whether a light wallet may start, if a full node ran in the folder last.
///
/// A full node does not record which blocks it has signed a receipt for, so every send counts that is not final. The
/// owner's own are in her wallet log, which both roles read.
pub(crate) fn check_block_log(disk: &mut impl Disk, network: &Network, owner: &Address) -> Result<(), Error> {
    // Every start of a full node makes this file. It is only a cache, so its absence can say that the check has passed.
    if !disk.names()?.iter().any(|name| name == ROOTS_FILE) {
        return Ok(());
    }
    let unsettled = match Log::inspect(disk) {
        Ok((theirs, log)) if theirs == *network => unsettled_sends(&Lattice::new(theirs, log), owner),
        Ok(_) | Err(Error::NoLog) => 0,
        Err(error) => return Err(error),
    };
    if unsettled > 0 {
        return Err(Error::UnsettledInBlockLog(unsettled));
    }
    disk.remove(ROOTS_FILE);
    Ok(())
}

fn unsettled_sends(lattice: &Lattice<impl BlockStore>, owner: &Address) -> usize {
    let provisional = lattice.refs(0..lattice.len()).filter(|at| !lattice.status(*at).is_final);
    let sends = provisional.map(|at| lattice.fields(at)).filter(|it| matches!(it.body, LocalBody::Send { .. }));
    sends.filter(|send| lattice.address(send.account) != *owner).count()
}
