//! Devices to pack for, and the shortest way from one to another.

use std::collections::{BTreeSet, VecDeque};

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{
    Block, BlockId, Body, Checkpoint, Forcing, Lattice, LocalBody, MemoryStore, Ref, SecretKey, StoredProof,
};
use kestrel_sync::MissingSet;
use kestrel_sync::bundle::{Admitted, Checked, Decoded, Draft, Error, Verified};
use kestrel_sync::reconcile::{Asker, Message, Reconciliation};

pub type Device = Lattice<MemoryStore>;

/// A network, and the keys of its accounts.
pub struct World {
    pub fixture: Fixture,
    pub keys: Vec<SecretKey>,
    pub opens: Vec<Block>,
}

impl World {
    pub fn new(seed: u64, accounts: u64) -> Self {
        let fixture = Fixture::new(seed);
        let keys: Vec<_> = (0..accounts).map(|n| fixture.key(n)).collect();
        let opens = keys.iter().map(|key| Block::open(fixture.network.enrol(&keys[0], None, key.public()))).collect();
        Self { fixture, keys, opens }
    }

    pub fn empty(&self) -> Device {
        Lattice::new(self.fixture.network.clone(), MemoryStore::default())
    }

    pub fn enrolled(&self) -> Device {
        let mut device = self.empty();
        self.opens.iter().for_each(|open| _ = self.hear(&mut device, open));
        device
    }

    /// Inserts a block with its owner's signature, as if it had come live.
    pub fn hear(&self, device: &mut Device, block: &Block) -> BlockId {
        let id = self.fixture.network.id(block);
        let owner = self.opens.iter().position(|open| open.account == block.account).unwrap();
        device.insert(&id, block, Some(&StoredProof::Signed(self.keys[owner].sign_block(&id))));
        device.update();
        id
    }

    /// The block that would extend an account's winners.
    pub fn next(&self, device: &Device, account: usize, body: Body) -> Block {
        let account = device.account(&self.opens[account].account).unwrap();
        Block::after(&device.id(device.winners(account).last().unwrap()), body)
    }

    pub fn extend(&self, device: &mut Device, account: usize, body: Body) -> BlockId {
        self.hear(device, &self.next(device, account, body))
    }

    /// A send and its receive.
    pub fn pay(&self, device: &mut Device, payer: usize, payee: usize, cents: u64) {
        let source = self.extend(device, payer, send(self.opens[payee].account, cents));
        self.extend(device, payee, Body::Receive { source });
    }

    /// Anchors up to `most` blocks, as a ledger does whose deadline has always passed.
    pub fn anchor(&self, ledger: &mut Device, most: usize) -> Checkpoint {
        let ((number, prev), heads) =
            (ledger.last_checkpoint(), ledger.propose_forcing(most, |_| Forcing::Alone).heads);
        let checkpoint = Checkpoint::sign(&self.fixture.network, &self.fixture.ledger, number + 1, prev, heads);
        ledger.insert_checkpoint(&checkpoint);
        ledger.update();
        checkpoint
    }
}

pub fn copy(device: &Device) -> Device {
    Lattice::new(device.network().clone(), device.store().clone())
}

pub fn ids(device: &Device) -> BTreeSet<BlockId> {
    (0..device.len()).map(|at| device.id(Ref(at))).collect()
}

/// What a reconciliation would find.
pub fn missing(packer: &Device, peer: &Device) -> MissingSet {
    let mut missing = MissingSet { mark: packer.len(), checkpoint: peer.last_checkpoint().0, ..MissingSet::default() };
    missing.blocks = (0..packer.len()).map(Ref).filter(|at| peer.find(&packer.id(*at)).is_none()).collect();
    for at in (0..peer.len()).map(Ref).filter(|at| packer.find(&peer.id(*at)).is_none()) {
        let (id, record) = (peer.id(at), peer.record(at));
        if record.body == LocalBody::Open {
            missing.peer_only.push(id.account.prefix());
        }
        let rivalled = |account: &_| packer.at_seq(*account, id.seq).next().is_some();
        if let Some(account) = packer.account(&id.account).filter(rivalled) {
            missing.forked.entry(account).and_modify(|lowest| *lowest = id.seq.min(*lowest)).or_insert(id.seq);
        }
    }
    missing
}

/// What a real one finds at each end, and its messages, each with the end that it went to.
pub fn reconcile(ends: &[Device; 2], key: [u8; 16]) -> ([MissingSet; 2], Vec<(usize, Message)>) {
    let (leader, first) = Reconciliation::lead(&ends[0], ends[0].len(), key, Asker::Both);
    let (mut sides, mut heard) = ([leader, Reconciliation::follow(ends[1].len())], Vec::new());
    let mut flying: VecDeque<(usize, Message)> = first.into_iter().map(|message| (1, message)).collect();
    while let Some((to, message)) = flying.pop_front() {
        heard.push((to, message.clone()));
        flying.extend(sides[to].receive(&ends[to], message).unwrap().into_iter().map(|reply| (1 - to, reply)));
    }
    (sides.map(|mut side| side.take_outcome().unwrap().missing), heard)
}

pub fn pack(packer: &Device, peer: &Device) -> Vec<u8> {
    Draft::extract(packer, &missing(packer, peer)).encode()
}

/// Takes a failed aggregate for a refusal.
pub fn check(bytes: &[u8], device: &Device) -> Result<Verified, Error> {
    match Decoded::decode(bytes)?.resolve(device)?.verify()? {
        Checked::Verified(verified) => Ok(verified),
        Checked::Unrepaired(_) => Err(Error::Unproved),
    }
}

pub fn unpack(bytes: &[u8], device: &mut Device) -> Result<Admitted, Error> {
    check(bytes, device)?.admit(device)
}

/// The part of an unpadded bundle that follows its bodies.
pub fn after_bodies(bytes: &[u8]) -> &[u8] {
    let digits = 1 + bytes[2..].iter().position(|byte| *byte < 0x80).unwrap();
    let length = bytes[2..][..digits].iter().rev().fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f));
    &bytes[2 + digits + length..]
}
