//! The agency replaces the ledger's key, by the steps of `kestrel replace-ledger`. No other node knows at first.
//!
//! The new key goes on from the last checkpoint, unless the old one has signed a number twice. It then voids the
//! checkpoints from there on, and repeats them. The rival anchors nothing, so in neither case may a final verdict change.
//! A thief then uses the old key against the nodes that know that it is replaced.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, Checkpoint, Lattice, MemoryStore, PublicKey, SecretKey, WinnerBatch};
use kestrel_ledger::{HandoverPlan, Settings, catch_up, record_checkpoints};
use kestrel_node::{Message, WinnerMessage};
use kestrel_store::{Disk, Log, MemoryDisk};
use kestrel_sync::bundle::Draft;
use kestrel_sync::{MissingSet, Peer, session};
use kestrel_wallet::Identity;

use crate::database::Replicas;
use crate::world::World;
use crate::{Checked, Event, Violation};

type Stored = Lattice<Log<<MemoryDisk as Disk>::File>>;

impl World {
    pub fn rotate_ledger_key(&mut self) -> Checked {
        if !self.database_is_whole() {
            return Ok(());
        }
        let ledgers = self.plan.wallets..self.plan.honest();
        ledgers.clone().try_for_each(|host| self.crash(host))?;
        let failed = |error| Violation(format!("the ledger's key cannot be replaced: {error}"));

        let mut old = self.empty_lattice(MemoryDisk::default());
        while catch_up(self.replicas.database(), &mut old, Settings::DEFAULT.most).map_err(failed)? {}
        let disk = MemoryDisk::default();
        let mut new = self.empty_lattice(disk.clone());
        for at in old.refs(0..old.len()) {
            let is_last = old.winners(old.fields(at).account).last() == Some(at);
            let proof = if is_last || !old.is_anchored(at) { old.proof(at) } else { None };
            new.insert_with_proof(&old.id(at), &old.block(at), proof.as_ref());
        }
        new.update();

        let rival = self.equivocate(&mut old);
        let (agency, key) = (self.fixture.key(0), SecretKey::from_seed(self.random.bytes()));
        let sides = [old];
        let plan = HandoverPlan::new(&sides, &new, self.plan.trusts_replaced_key);
        plan.sign(&mut new, &agency, &key, self.now.as_secs());
        let changes = plan.changes(&new);
        ensure!(changes.is_empty(), "a new ledger key changes final payments: {changes:?}");
        new.store_mut().commit().and_then(|()| new.store_mut().sync()).expect("a sound disk takes it");

        let (number, hash) = new.last_checkpoint();
        trace!(self, "THE LEDGER'S KEY IS REPLACED, from checkpoint {number}");
        self.coverage.note(Event::NewLedgerKey);
        match &rival {
            Some(rival) => self.oracle.void_checkpoints(rival, &new),
            None => self.oracle.expect_empty_checkpoint(hash),
        }
        let swaps = self.replicas.all()[0].swaps + 1;
        self.replicas = Replicas::new(new.network(), self.plan.is_mirrored);
        record_checkpoints(&new, &key, self.replicas.database()).map_err(failed)?;
        for replica in self.replicas.all() {
            (replica.swaps, replica.first_entries) = (swaps, number);
        }

        let identity = Identity { enrolment: Some(self.fixture.vouch(&key)), key };
        // That voucher is an `open` like any other, and a full node that is shown it may hold it.
        self.oracle.register(&self.fixture.network, &Block::open(self.fixture.vouch(&identity.key)));
        let stolen = self.hosts[ledgers.start].identity.key.clone();
        for _ in 0..8 {
            let (key, delay) = (stolen.clone(), self.random.millis(0..=15_000));
            self.after(delay, move |world| world.forge_with_old_ledger_key(&key));
        }
        for host in ledgers {
            self.forgets(host, |world| world.hosts[host].disk = disk.copy());
            let host = &mut self.hosts[host];
            (host.key, host.address, host.identity) = (identity.key.public(), identity.address(), identity.clone());
        }
        // Left to chance, a wallet would seldom come back with a disk from before the new key, and on slow links.
        for _ in 0..self.random.within(0..=3) {
            let (host, delay) = (self.wallet(0), self.random.millis(2000..=12_000));
            self.after(delay, move |world| if world.is_healed { Ok(()) } else { world.mislead_host(host) });
        }
        rival.map_or(Ok(()), |rival| self.show_rival(&rival, &stolen))
    }

    /// In some seeds, has the old key sign one of its numbers again, and adds that to the side that the agency collects.
    fn equivocate(&mut self, side: &mut Stored) -> Option<Checkpoint> {
        let (last, first) = (side.last_checkpoint().0, self.replicas.all()[0].first_entries + 1);
        if !self.plan.has_equivocation || last < first || last != self.oracle.released() {
            return None;
        }
        let number = last - self.random.skewed(0..=last - first);
        let prev = side.checkpoints_numbered(number).next().expect("it is counted").prev;
        let key = &self.hosts[self.plan.wallets].identity.key;
        let rival = Checkpoint::sign(side.network(), key, number, prev, Vec::new());
        // A checkpoint that only records a closing order has no heads either, and so is the very same.
        if !side.insert_checkpoint(&rival) {
            return None;
        }
        side.update();
        trace!(self, "THE LEDGER'S KEY SIGNS CHECKPOINT {number} AGAIN");
        self.coverage.note(Event::Equivocation);
        Some(rival)
    }

    /// Mostly a wallet's full node gets the rival, before it hears of the new key. One that is behind may count it.
    fn show_rival(&mut self, rival: &Checkpoint, key: &SecretKey) -> Checked {
        let host = self.random.below(self.plan.wallets - self.plan.light_wallets);
        let Some(process) = self.hosts[host].process.as_mut().filter(|it| it.paused_until <= self.now) else {
            return Ok(());
        };
        let is_withheld = self.random.percent(30);
        if !rival.is_authentic(process.device.network()) {
            return Ok(());
        }
        if is_withheld {
            return self.show_winners_of_rival(host, rival, key);
        }
        trace!(self, "IT IS SHOWN TO HOST {host}");
        process.device.admit(|lattice| lattice.insert_checkpoint(rival));
        self.flush(host)
    }

    /// The host gets only a batch that names the rival checkpoint, and passes that on. Its winner is a true one.
    fn show_winners_of_rival(&mut self, host: usize, rival: &Checkpoint, key: &SecretKey) -> Checked {
        let Some(winner) = self.oracle.anchored_before(rival.number) else { return Ok(()) };
        let network = self.hosts[host].process().device.network().clone();
        let batch = WinnerBatch::sign(&network, key, (rival.number, rival.hash(&network)), vec![winner]);
        trace!(self, "HOST {host} IS SHOWN A BATCH OF WINNERS THAT NAMES IT");
        self.coverage.note(Event::NamedEquivocation);
        self.tell(host, self.hosts[(host + 1) % self.plan.wallets].key, &WinnerMessage::of(&network, batch).into())
    }

    /// Gives a host one message, on a link that ends at once.
    pub fn tell(&mut self, host: usize, from: PublicKey, message: &Message) -> Checked {
        let (peer, clock) = (Peer(self.serial()), self.hosts[host].clock(self.now));
        let device = &mut self.hosts[host].process().device;
        device.link_up(peer, from);
        device.receive(peer, &message.encode(), clock);
        device.link_down(peer);
        self.flush(host)
    }

    /// Shows a full node that knows of the new key a payment that nobody signed, under a checkpoint of the old key's.
    fn forge_with_old_ledger_key(&mut self, key: &SecretKey) -> Checked {
        let (host, victim, thief) = (self.random.below(self.plan.honest()), self.wallet(0), self.wallet(0));
        let (victim, thief, now) = (self.hosts[victim].address, self.hosts[thief].key, self.now);
        let Some(process) = self.hosts[host].process.as_ref().filter(|it| it.paused_until <= now) else {
            return Ok(());
        };
        let Some(held) = process.device.lattice_if_full() else { return Ok(()) };
        let head = held.account(&victim).and_then(|victim| held.winners(victim).last());
        let (Some(head), Some(carrier)) = (head, held.network().handover()) else { return Ok(()) };
        if self.is_healed || !held.network().is_replaced_ledger(&key.public()) {
            return Ok(());
        }

        let (network, number) = (&self.fixture.network, self.random.within(1..=carrier.number));
        let mut forged = Lattice::new(network.clone(), MemoryStore::default());
        held.refs(0..held.len()).for_each(|at| _ = forged.insert(&held.id(at), &held.block(at), None));
        let block = Block::after(&held.id(head), send(thief.address(), 987_654_321));
        let (id, before) = (network.id(&block), held.checkpoints_numbered(number - 1).next());
        let blocks = vec![forged.insert(&id, &block, None)];
        let prev = before.map_or(Default::default(), |before| before.hash(network));
        forged.insert_checkpoint(&Checkpoint::sign(network, key, number, prev, vec![id]));
        let bundle = Draft::extract(&forged, &MissingSet { mark: forged.len(), blocks, ..MissingSet::default() });
        self.coverage.note(Event::StolenLedgerKey);
        self.tell(host, thief, &Message::Session(session::Message::Forks(bundle.encode())))
    }

    fn empty_lattice(&mut self, mut disk: MemoryDisk) -> Stored {
        let log = Log::open(&mut disk, &self.fixture.network).expect("an empty disk opens");
        Lattice::new(self.replicas.database().network().clone(), log)
    }
}
