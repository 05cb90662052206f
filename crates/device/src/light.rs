//! A device that runs as a light wallet. It leaves its lattice alone, and speaks only light wallets' messages.

use std::collections::BTreeMap;
use std::io;

use kestrel_lattice::BlockId;
use kestrel_light::{LightWallet, Record};
use kestrel_store::{Disk, Error, RecordLog, WalletLog};
use kestrel_sync::{Peer, gossip, session};
use kestrel_wallet::{LogEntry, Order, Receipt, Refusal};

use super::{Action, Device, Message, Offence};

pub(super) struct Light<F> {
    pub wallet: LightWallet,
    log: RecordLog<F>,
    wallet_log: WalletLog<F>,
    /// Records for which the disk has had no room yet. Compaction bounds them, as it does the wallet's heap.
    unwritten: Vec<Record>,
    /// The latest block that each link has yet to get a receipt for, since its records are not durable.
    kept: BTreeMap<Peer, BlockId>,
    /// Whether a block has been signed since the wallet log was last synced.
    has_signed: bool,
    /// The owner's revision when her history was last made durable for her page.
    kept_revision: Option<u64>,
    seed: [u8; 32],
}

impl<D: Disk> Device<D> {
    /// Goes on as a light wallet, and ends its links. It must have an owner. `seed` is secret, and fresh at each start.
    pub fn become_light(&mut self, seed: [u8; 32]) -> Result<(), Error> {
        self.hang_up_all();
        self.owner.take().expect("only a wallet can be a light one").wallet_log.sync()?;
        self.open_light(seed)?;
        self.sessions.become_carrier();
        Ok(())
    }

    /// Records durably that this key has never signed, so a light wallet need not treat its empty disk as a lost one.
    /// Call it before any link comes up, and at most once in the key's life.
    pub fn declare_new_key(&mut self) -> io::Result<()> {
        let Some(light) = &mut self.light else { return Ok(()) };
        light.unwritten.extend(light.wallet.take_records());
        light.unwritten.push(Record::Restored);
        light.log.append(&light.unwritten)?;
        light.log.sync()?;
        // The wallet reads that record only when it opens its log.
        let seed = light.seed;
        self.open_light(seed).map_err(io::Error::other)
    }

    fn open_light(&mut self, seed: [u8; 32]) -> Result<(), Error> {
        let (address, enrolment) = (self.identity.address(), self.identity.enrolment.clone().expect("it has an owner"));
        let (wallet_log, entries) = WalletLog::open(&mut self.disk, &address)?;
        let (log, records) = RecordLog::open(&mut self.disk, format!("light-{address}.log"))?;
        let wallet =
            LightWallet::open(self.lattice.network(), self.identity.key.clone(), enrolment, records, &entries, seed);
        let (unwritten, kept) = Default::default();
        self.light =
            Some(Light { wallet, log, wallet_log, unwritten, kept, has_signed: false, kept_revision: None, seed });
        Ok(())
    }

    /// The light wallet, if it is one.
    pub fn light_wallet(&self) -> Option<&LightWallet> {
        self.light.as_ref().map(|light| &light.wallet)
    }

    /// Brings a light wallet's history up to date, and makes it durable with its evidence. Says whether that worked.
    pub fn keep_history(&mut self) -> bool {
        let Some(light) = &mut self.light else { return self.keep_all() };
        light.wallet.review();
        let revision = Some(light.wallet.owner().revision());
        if light.kept_revision != revision && self.failure.is_none() {
            self.sleep.has_news = true;
            self.failure = self.sync_light().err();
            if self.failure.is_none() && self.light().unwritten.is_empty() {
                self.light().kept_revision = revision;
            }
        }
        self.light().kept_revision == revision
    }

    pub(super) fn pay_light(&mut self, order: &Order, earlier: Option<BlockId>) -> Result<BlockId, Refusal> {
        let light = self.light.as_mut().expect("it is a light wallet");
        self.sleep.has_news = true;
        if let Some(id) = light.wallet.owner().already_paid(order)? {
            return Ok(id);
        }
        let proposed = light.wallet.pay(&self.clock, order);
        match light.wallet.owner().maybe_paid(order).filter(|id| Some(*id) != earlier && light.wallet.may_sign()) {
            Some(id) => Err(Refusal::MaybePaid(id)),
            None => self.sign_light(&proposed?),
        }
    }

    pub(super) fn receive_light(&mut self, peer: Peer, message: Message, bytes: usize) -> Result<(), Offence> {
        // A full node takes nothing of a light wallet's until it has answered its greeting, which these may overtake.
        if let Message::Light(kestrel_light::Message::Hello(_)) | Message::Session(session::Message::Advert(..)) =
            message
        {
            self.sessions.light_link_up(&self.clock, peer, self.neighbours[&peer].key.address());
        }
        let (light, witness) = (self.light.as_mut().expect("it is a light wallet"), self.neighbours[&peer].key);
        match message {
            Message::Session(message) => self.with_sessions(|sessions, cx| sessions.receive(cx, peer, message)),
            Message::Light(message) => light.wallet.receive(&self.clock, peer, message, bytes)?,
            Message::Gossip(gossip::Message::Checkpoints(checkpoints))
                if checkpoints.first().is_some_and(|carrier| light.wallet.follow_handover(carrier)) =>
            {
                tracing::warn!("the agency has named a new ledger key");
                // All that was said of leaves on each link is out of date.
                self.hang_up_all();
            }
            Message::Gossip(gossip::Message::Checkpoints(rivals)) if light.wallet.note_equivocation(&rivals) => {}
            // The signature covers only the hash, so the rest of the id must be that of a payment of ours.
            Message::Receipt(receipt) if light.wallet.owner().is_saved(&receipt.id) == Some(false) => {
                let entry = receipt
                    .is_from(&witness)
                    .then_some(LogEntry::Saved { witness, receipt })
                    .ok_or(Offence::Receipt)?;
                // If this entry is lost, the wallet just asks again after its next start.
                _ = light.wallet_log.write(&entry);
                self.actions.extend(light.wallet.record(&entry).into_iter().map(Action::Saved));
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn flush_light(&mut self) -> io::Result<()> {
        let claimable = self.light().wallet.claimable();
        // Evidence may have come since the last payment was signed, and must be durable before a claim of it is.
        if !claimable.is_empty() {
            self.light().sync_signed()?;
        }
        for send in claimable {
            let entry = self.light().wallet.claim(send);
            if self.sign_light(&entry).is_err() {
                break;
            }
        }
        let light = self.light.as_mut().expect("it is a light wallet");
        light.sync_signed()?;
        light.kept.extend(light.wallet.witness());
        light.kept.retain(|peer, _| self.neighbours.contains_key(peer));
        let messages = light.wallet.poll(&self.clock);
        self.storage_full = !light.write();
        if !self.storage_full && !light.kept.is_empty() {
            light.log.sync()?;
            let receipt = |(peer, id)| Action::Send(peer, Message::Receipt(Receipt::sign(&self.identity.key, id)));
            self.actions.extend(std::mem::take(&mut light.kept).into_iter().map(receipt));
        }
        if let Some(records) = light.wallet.compact(light.log.grown(), &self.config) {
            light.unwritten.clear();
            if let Err(error) = light.log.replace(&mut self.disk, &records) {
                tracing::warn!("cannot rewrite the light wallet's log, so it goes on growing: {error}");
                light.unwritten = records;
            }
        }
        self.actions.extend(messages.into_iter().map(|(peer, message)| Action::Send(peer, Message::Light(message))));
        self.with_sessions(|sessions, cx| sessions.poll_carrier(cx));
        self.take_outputs();
        self.failure.take().map_or(Ok(()), Err)
    }

    pub(super) fn sync_light(&mut self) -> io::Result<()> {
        let light = self.light();
        light.wallet_log.sync()?;
        light.write();
        light.log.sync()
    }

    /// The evidence that a block rests on is durable before the block is, so no power cut leaves a receive without it.
    fn sign_light(&mut self, entry: &LogEntry) -> Result<BlockId, Refusal> {
        let LogEntry::Signed { block, .. } = entry else { unreachable!("the wallet proposes only blocks") };
        let light = self.light.as_mut().expect("it is a light wallet");
        if !light.has_signed {
            self.storage_full = !light.write();
            self.failure = self.failure.take().or(light.log.sync().err());
        }
        if self.storage_full || self.failure.is_some() || light.wallet_log.write(entry).is_err() {
            return Err(Refusal::StorageFull);
        }
        light.has_signed = true;
        light.wallet.record(entry);
        Ok(self.lattice.network().id(block))
    }

    fn light(&mut self) -> &mut Light<D::File> {
        self.light.as_mut().expect("it is a light wallet")
    }
}

impl<F: kestrel_store::File> Light<F> {
    /// No block reaches the log, or any peer, before the wallet log is sure of it.
    fn sync_signed(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_signed) { self.wallet_log.sync() } else { Ok(()) }
    }

    /// Appends the wallet's records, and says whether there was room.
    fn write(&mut self) -> bool {
        self.unwritten.extend(self.wallet.take_records());
        let is_written = self.log.append(&self.unwritten).is_ok();
        if is_written {
            self.unwritten.clear();
        }
        is_written
    }
}
