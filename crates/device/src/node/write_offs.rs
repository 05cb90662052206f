//! How every device of an upgraded network learns which rejections are no debts. A network that began with debts has none of this.
//!
//! There is one [`WriteOff`], and until a device has it, its owner repays nothing.
//!
//! 1. The ledger lists the final rejections, just before it signs its first checkpoint, and gives that list to the agency's node.
//!    That checkpoint's entry keeps the list, so that it outlasts the ledger's folder.
//! 2. The agency's node signs it, with every loss undecided, so that a stolen ledger key can forgive nothing. Devices offer it on each new link, and keep it for good.
//! 3. A person says of each listed loss whether it was made good. The agency's node then signs an amended one, which replaces it.
//!    If it was on an old disk, and so left out an earlier amendment, it signs the two together once it meets that.
//!
//! Lost disks can make that happen twice. The earlier write-off then wins, since the later one lists true debts too.

use std::collections::BTreeSet;
use std::sync::Arc;

use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::{BlockId, Domain, Signature};
use kestrel_store::{Disk, Error, ValueFile};
use kestrel_sync::Peer;
use serde::{Deserialize, Serialize};

use crate::node::any_role::AnyRole;
use crate::{Context, Message, Node, SettlementState, WriteOffMessage};

const FILE: &str = "write-offs.log";

/// What is on the disk.
#[derive(Default, Serialize, Deserialize)]
struct Stored {
    /// On the ledger, the list that it has made.
    own_list: Option<WriteOff>,
    signed: Option<(WriteOff, Signature)>,
}

#[derive(Default)]
pub(crate) struct WriteOffs {
    stored: Stored,
    is_unsaved: bool,
    /// The signed one, as a light wallet shares it.
    in_force: Arc<WriteOff>,
    /// The links on which it, or else the ledger's list, has been sent. That is done once, since either may be large.
    supplied: BTreeSet<Peer>,
}

impl WriteOffs {
    pub fn open<D: Disk>(cx: &mut Context<D>, role: &mut AnyRole<D>) -> Result<Self, Error> {
        if !role.network().predates_debts() {
            return Ok(Self::default());
        }
        // Without it the owner repays nothing, until a neighbour gives it back.
        let stored = ValueFile::named(FILE).read(&mut cx.disk).readable().unwrap_or_default();
        let mut write_offs = Self { stored, ..Self::default() };
        write_offs.enforce(role);
        Ok(write_offs)
    }

    /// Whether a rejection that looks like a debt may have been made good by an earlier version.
    pub fn is_awaited<D: Disk>(&self, role: &AnyRole<D>) -> bool {
        role.network().predates_debts() && self.stored.signed.is_none()
    }

    /// Tells the wallet that the owner reads, which may be a new stand-in.
    pub fn tell_wallet<D: Disk>(&self, role: &mut AnyRole<D>) {
        if self.stored.signed.is_some()
            && let Some(wallet) = role.wallet_mut()
        {
            wallet.set_write_off(&self.in_force);
        }
    }

    pub fn link_up<D>(&self, cx: &mut Context<D>, peer: Peer) {
        if let Some((_, signature)) = self.stored.signed {
            cx.send(peer, Message::WriteOff(WriteOffMessage::Have(signature)));
        }
    }

    /// Writes what the disk has had no room for. On the ledger, makes its list and gives that to the agency's node.
    pub fn poll<D: Disk>(&mut self, cx: &mut Context<D>, role: &AnyRole<D>) {
        if self.is_unsaved {
            self.save(cx);
        }
        let AnyRole::Full(full) = role else { return };
        if !self.is_awaited(role) {
            return;
        }
        let Some(report) = full.settlement() else { return };
        if report.write_off.is_none() && self.stored.own_list.is_none() && report.state == SettlementState::Signing {
            self.stored.own_list = Some(WriteOff::of(&full.lattice));
            self.save(cx);
        }
        let Some(list) = report.write_off.as_deref().or(self.stored.own_list.as_ref()) else { return };
        let agencies = cx.neighbours.iter().filter(|(_, it)| it.key == *role.network().agency());
        for peer in Vec::from_iter(agencies.map(|(peer, _)| *peer)) {
            if !peer.is_circuit() && self.supplied.insert(peer) {
                cx.send(peer, Message::WriteOff(WriteOffMessage::Anchored(list.clone())));
            }
        }
    }

    pub fn receive<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        role: &mut AnyRole<D>,
        peer: Peer,
        message: WriteOffMessage,
    ) {
        let network = role.network();
        if !network.predates_debts() {
            return;
        }
        let is_agency = *network.agency() == cx.identity.key.public();
        let is_from_ledger = cx.neighbours.get(&peer).is_some_and(|it| it.key == *network.ledger());
        match (message, &self.stored.signed) {
            (WriteOffMessage::Have(signature), held) if held.as_ref().is_none_or(|(_, ours)| *ours != signature) => {
                cx.send(peer, Message::WriteOff(WriteOffMessage::Want));
            }
            (WriteOffMessage::Want, Some((write_off, signature))) => {
                self.supplied.retain(|other| cx.neighbours.contains_key(other));
                if self.supplied.insert(peer) {
                    cx.send(peer, Message::WriteOff(WriteOffMessage::Supply(write_off.clone(), *signature)));
                }
            }
            (WriteOffMessage::Supply(write_off, signature), held)
                if network.agency().signed(Domain::WriteOff, &write_off.digest(network), &signature) =>
            {
                let Some((ours, _)) = held else { return self.hold(cx, role, write_off, signature) };
                let joined = ours.join(&write_off);
                if is_agency && joined != *ours && joined != write_off {
                    self.sign(cx, role, joined);
                } else if write_off.replaces(ours) {
                    self.hold(cx, role, write_off, signature);
                }
            }
            (WriteOffMessage::Anchored(list), None) if is_agency && is_from_ledger => {
                self.sign(cx, role, list.undecided())
            }
            _ => {}
        }
    }

    fn sign<D: Disk>(&mut self, cx: &mut Context<D>, role: &mut AnyRole<D>, write_off: WriteOff) {
        let signature = cx.identity.key.sign(Domain::WriteOff, &write_off.digest(role.network()));
        self.hold(cx, role, write_off, signature);
    }

    fn hold<D: Disk>(&mut self, cx: &mut Context<D>, role: &mut AnyRole<D>, write_off: WriteOff, signature: Signature) {
        self.stored.signed = Some((write_off, signature));
        self.enforce(role);
        self.save(cx);
        self.supplied.clear();
        for peer in Vec::from_iter(cx.neighbours.keys().copied().filter(|peer| !peer.is_circuit())) {
            self.link_up(cx, peer);
        }
    }

    fn enforce<D: Disk>(&mut self, role: &mut AnyRole<D>) {
        let Some((write_off, _)) = &self.stored.signed else { return };
        if let AnyRole::Full(full) = role {
            full.lattice.set_write_off(write_off.clone());
        }
        self.in_force = Arc::new(write_off.clone());
        self.tell_wallet(role);
    }

    fn save<D: Disk>(&mut self, cx: &mut Context<D>) {
        let written = ValueFile::named(FILE).write(&mut cx.disk, &self.stored);
        self.is_unsaved = !cx.note_written(written);
    }
}

impl<D: Disk> Node<D> {
    /// Whether the network is older than debts, and this device has yet to get its write-off.
    pub fn awaits_write_off(&self) -> bool {
        self.write_offs.is_awaited(&self.role)
    }

    /// Whether a rejected send is from before the upgrade, and the agency has yet to say if it was made good.
    pub fn awaits_decision(&self, send: &BlockId) -> bool {
        self.write_offs.in_force.is_undecided(send)
    }

    /// On the agency's node, signs and spreads a write-off in which a person has decided some losses.
    pub fn amend_write_off(&mut self, cx: &mut Context<D>, amended: WriteOff) {
        if self.write_offs.stored.signed.as_ref().is_some_and(|(held, _)| amended.replaces(held)) {
            self.write_offs.sign(cx, &mut self.role, amended);
            cx.has_news = true;
        }
    }

    /// The write-off that the agency has signed, or else the list that this ledger has made.
    pub fn known_write_off(&self) -> Option<&WriteOff> {
        let Stored { own_list, signed } = &self.write_offs.stored;
        signed.as_ref().map(|(signed, _)| signed).or(own_list.as_ref())
    }

    /// The write-off that it holds, with the agency's signature.
    pub fn signed_write_off(&self) -> Option<(WriteOff, Signature)> {
        self.write_offs.stored.signed.clone()
    }
}
