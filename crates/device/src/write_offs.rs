//! How every device of an upgraded network learns which rejections are no debts. A network that began with debts has none of this.
//!
//! The ledger and the agency's node each sign a [`WriteOff`] when they first open a folder of an earlier version. Devices
//! offer those on each new link, and keep them for good. A device that knows of an upgrade, and has neither, repays nothing.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::{Domain, Hash, Network, Signature};
use kestrel_store::{Disk, Error, FORMAT, RecordLog, ReplaceError, UPGRADE_MARKER};
use kestrel_sync::Peer;
use serde::{Deserialize, Serialize};

use crate::role::AnyRole;
use crate::{Context, Device, Message};

const FILE: &str = "write-offs.log";
const _: () =
    assert!(FORMAT == 9, "under a later format, the upgrade marker does not show that a folder is from before debts");

/// What devices tell each other of write-offs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOffMessage {
    /// The sender has the one with this seal.
    Have(Seal),
    /// Send the one that this party has signed.
    Want(Signer),
    /// Here it is.
    Supply(Seal, WriteOff),
}

/// Shows that a write-off is authentic.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    signer: Signer,
    digest: Hash,
    signature: Signature,
}

/// The ledger knows of most rejections. The agency knows of all that it has compensated, and its key is never replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signer {
    Ledger,
    Agency,
}

#[derive(Default)]
pub(crate) struct WriteOffs {
    /// The first of each signer.
    held: Vec<(Seal, WriteOff)>,
    /// All that they cover.
    merged: Arc<WriteOff>,
    /// Whether the folder, or a peer's seal, has shown that the network is older than debts.
    is_upgraded: bool,
    /// Each is sent on a link only once, since it may be large.
    supplied: BTreeSet<(Peer, Signer)>,
}

impl Seal {
    fn is_authentic(&self, network: &Network) -> bool {
        let key = if self.signer == Signer::Ledger { network.ledger() } else { network.agency() };
        key.signed(Domain::WriteOff, &self.digest, &self.signature)
    }
}

impl WriteOffs {
    /// Reads those on the disk. If the folder has just been upgraded, and the device is a signer, it signs its own.
    pub fn open<D: Disk>(cx: &mut Context<D>, role: &mut AnyRole<D>) -> Result<Self, Error> {
        let is_upgraded = cx.disk.names()?.iter().any(|name| name == UPGRADE_MARKER || name == FILE);
        let mut write_offs = Self { is_upgraded, ..Self::default() };
        if !is_upgraded {
            return Ok(write_offs);
        }
        let records = RecordLog::read(&mut cx.disk, FILE)?;
        for (seal, write_off) in records.sound {
            write_offs.hold(role, seal, write_off);
        }
        let key = cx.identity.key.public();
        let signers = [(Signer::Ledger, role.network().ledger()), (Signer::Agency, role.network().agency())];
        let signer = signers.into_iter().find(|(_, theirs)| **theirs == key).map(|(signer, _)| signer);
        // A signer whose file is damaged gets its write-off back from a peer. A new one would cover later debts too.
        if let Some(signer) = signer
            && write_offs.signed_by(signer).is_none()
            && records.dropped_bytes == 0
            && let AnyRole::Full(full) = role
        {
            let write_off = WriteOff::of(&full.lattice);
            let digest = write_off.digest(full.lattice.network());
            let seal = Seal { signer, digest, signature: cx.identity.key.sign(Domain::WriteOff, &digest) };
            write_offs.hold(role, seal, write_off);
            write_offs.save(&mut cx.disk)?;
        }
        Ok(write_offs)
    }

    /// Whether a rejection that looks like a debt may have been made good by an earlier version.
    pub fn is_awaited(&self) -> bool {
        self.is_upgraded && self.held.is_empty()
    }

    /// Tells the wallet that the owner reads, which may be a new stand-in.
    pub fn tell_wallet<D: Disk>(&self, role: &mut AnyRole<D>) {
        if let Some(wallet) = role.wallet_mut().filter(|_| !self.held.is_empty()) {
            wallet.set_write_off(&self.merged);
        }
    }

    pub fn link_up<D>(&self, cx: &mut Context<D>, peer: Peer) {
        for (seal, _) in &self.held {
            cx.send(peer, Message::WriteOff(WriteOffMessage::Have(*seal)));
        }
    }

    pub fn receive<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        role: &mut AnyRole<D>,
        peer: Peer,
        message: WriteOffMessage,
    ) {
        match message {
            WriteOffMessage::Have(seal) if self.is_news(role.network(), &seal) => {
                self.is_upgraded = true;
                cx.send(peer, Message::WriteOff(WriteOffMessage::Want(seal.signer)));
            }
            WriteOffMessage::Want(signer) if self.supplied.insert((peer, signer)) => {
                let Some((seal, write_off)) = self.signed_by(signer).cloned() else { return };
                self.supplied.retain(|(peer, _)| cx.neighbours.contains_key(peer));
                cx.send(peer, Message::WriteOff(WriteOffMessage::Supply(seal, write_off)));
            }
            WriteOffMessage::Supply(seal, write_off)
                if self.is_news(role.network(), &seal) && seal.digest == write_off.digest(role.network()) =>
            {
                self.hold(role, seal, write_off);
                let saved = self.save(&mut cx.disk);
                cx.note_sync(saved);
                for other in Vec::from_iter(cx.neighbours.keys().copied().filter(|it| *it != peer && !it.is_circuit()))
                {
                    cx.send(other, Message::WriteOff(WriteOffMessage::Have(seal)));
                }
            }
            _ => {}
        }
    }

    fn is_news(&self, network: &Network, seal: &Seal) -> bool {
        self.signed_by(seal.signer).is_none() && seal.is_authentic(network)
    }

    fn signed_by(&self, signer: Signer) -> Option<&(Seal, WriteOff)> {
        self.held.iter().find(|(seal, _)| seal.signer == signer)
    }

    fn hold<D: Disk>(&mut self, role: &mut AnyRole<D>, seal: Seal, write_off: WriteOff) {
        if let AnyRole::Full(full) = role {
            full.lattice.extend_write_off(&write_off);
        }
        Arc::make_mut(&mut self.merged).extend(&write_off);
        self.held.push((seal, write_off));
        self.tell_wallet(role);
    }

    /// A full disk is no error, since a peer offers them again after the next start.
    fn save(&self, disk: &mut impl Disk) -> io::Result<()> {
        let Ok((mut log, _)) = RecordLog::open::<(Seal, WriteOff)>(disk, FILE.to_owned()) else { return Ok(()) };
        match log.replace(disk, &self.held) {
            Ok(()) | Err(ReplaceError::Harmless(_)) => Ok(()),
            Err(ReplaceError::Fatal(error)) => Err(error),
        }
    }
}

impl<D: Disk> Device<D> {
    /// The write-offs that it holds, each with its signer's signature, for an export.
    pub fn signed_write_offs(&self) -> Vec<(WriteOff, Signature)> {
        self.write_offs.held.iter().map(|(seal, write_off)| (write_off.clone(), seal.signature)).collect()
    }
}
