//! How every device of an upgraded network learns which rejections are no debts. A network that began with debts has none of this.
//!
//! The ledger and the agency's node each sign a [`WriteOff`] when they first open a folder of an earlier version. Devices
//! offer those on each new link, and keep them for good. A device that knows of an upgrade, and lacks the ledger's, repays nothing.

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
/// A signer that is put back on a folder from before the upgrade signs another, and a device keeps so many of each signer.
const MOST_OF_A_SIGNER: usize = 4;
const _: () =
    assert!(FORMAT == 9, "under a later format, the upgrade marker does not show that a folder is from before debts");

/// What devices tell each other of write-offs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOffMessage {
    /// The sender has the one with this seal.
    Have(Seal),
    /// Send those that this party has signed.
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
    /// The first few of each signer.
    held: Vec<(Seal, WriteOff)>,
    /// All that they cover.
    merged: Arc<WriteOff>,
    /// Whether the folder, or a peer's seal, has shown that the network is older than debts.
    is_upgraded: bool,
    /// Each is sent on a link only once, since it may be large. The number is its place in `held`.
    supplied: BTreeSet<(Peer, usize)>,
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
            && write_offs.seals_of(signer).next().is_none()
            && records.dropped_bytes == 0
            && let AnyRole::Full(full) = role
        {
            let write_off = WriteOff::of(&full.lattice);
            write_offs.sign(cx, role, signer, write_off);
            write_offs.save(&mut cx.disk)?;
        }
        write_offs.countersign(cx, role);
        Ok(write_offs)
    }

    /// Whether a rejection that looks like a debt may have been made good by an earlier version. The agency's write-off
    /// does not end the wait, since its folder may have been behind.
    pub fn is_awaited(&self) -> bool {
        self.is_upgraded && self.seals_of(Signer::Ledger).next().is_none()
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
            WriteOffMessage::Want(signer) => {
                self.supplied.retain(|(other, _)| *other == peer || cx.neighbours.contains_key(other));
                for (place, (seal, write_off)) in self.held.iter().enumerate() {
                    if seal.signer == signer && self.supplied.insert((peer, place)) {
                        cx.send(peer, Message::WriteOff(WriteOffMessage::Supply(*seal, write_off.clone())));
                    }
                }
            }
            WriteOffMessage::Supply(seal, write_off)
                if self.is_news(role.network(), &seal) && seal.digest == write_off.digest(role.network()) =>
            {
                self.hold(role, seal, write_off);
                self.countersign(cx, role);
                let saved = self.save(&mut cx.disk);
                cx.note_sync(saved);
                announce(cx, seal, Some(peer));
            }
            _ => {}
        }
    }

    fn is_news(&self, network: &Network, seal: &Seal) -> bool {
        self.seals_of(seal.signer).count() < MOST_OF_A_SIGNER
            && self.seals_of(seal.signer).all(|held| held.digest != seal.digest)
            && seal.is_authentic(network)
    }

    fn seals_of(&self, signer: Signer) -> impl Iterator<Item = &Seal> {
        self.held.iter().map(|(seal, _)| seal).filter(move |seal| seal.signer == signer)
    }

    /// A ledger that had no old folder signs what it has been given, since wallets wait for its word.
    fn countersign<D: Disk>(&mut self, cx: &mut Context<D>, role: &mut AnyRole<D>) {
        let is_ledger = *role.network().ledger() == cx.identity.key.public();
        if is_ledger
            && !self.held.is_empty()
            && !self.seals_of(Signer::Ledger).any(|it| it.is_authentic(role.network()))
        {
            let seal = self.sign(cx, role, Signer::Ledger, WriteOff::clone(&self.merged));
            announce(cx, seal, None);
        }
    }

    fn sign<D: Disk>(&mut self, cx: &Context<D>, role: &mut AnyRole<D>, signer: Signer, write_off: WriteOff) -> Seal {
        let digest = write_off.digest(role.network());
        let seal = Seal { signer, digest, signature: cx.identity.key.sign(Domain::WriteOff, &digest) };
        self.hold(role, seal, write_off);
        seal
    }

    fn hold<D: Disk>(&mut self, role: &mut AnyRole<D>, seal: Seal, write_off: WriteOff) {
        if let AnyRole::Full(full) = role {
            full.lattice.extend_write_off(&write_off);
        }
        Arc::make_mut(&mut self.merged).extend(&write_off);
        self.is_upgraded = true;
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

/// Offers a write-off to each neighbour but the one that it came from.
fn announce<D>(cx: &mut Context<D>, seal: Seal, source: Option<Peer>) {
    for peer in Vec::from_iter(cx.neighbours.keys().copied().filter(|it| Some(*it) != source && !it.is_circuit())) {
        cx.send(peer, Message::WriteOff(WriteOffMessage::Have(seal)));
    }
}

impl<D: Disk> Device<D> {
    /// The write-offs that it holds, each with its signer's signature, for an export.
    pub fn signed_write_offs(&self) -> Vec<(WriteOff, Signature)> {
        self.write_offs.held.iter().map(|(seal, write_off)| (write_off.clone(), seal.signature)).collect()
    }
}
