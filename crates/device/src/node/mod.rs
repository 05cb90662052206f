//! What a device stores, and how it replicates that. Its *role* is a full node or a light wallet.
//!
//! **Invariant.** A verdict depends only on the blocks and the ledger's statements that are held, and not on the order in
//! which they came. No method here can reach the [`Wallet`](crate::Wallet), so nothing here signs a block of the owner's.
//!
//! | Module | Is |
//! |---|---|
//! | `role`, `any_role` | all that the rest of the device needs of a role, and the one that it has |
//! | `full` | the lattice, its gossip and sessions, stamps, and the queries of light wallets |
//! | `light` | a light wallet's evidence and its log |
//! | `other_role`, `role_files`, `warnings` | what survives a change of role |
//! | `lookups`, `progress`, `room` | what the store can say of payments, of its lag, and of room for proofs |
//! | `witness`, `late_blocks`, `vouchers` | what it keeps for its neighbours |
//! | `standings`, `write_offs`, [`notice`] | the ledger's and the agency's word on accounts, on forks and on the programme |
//! | `gateways`, `uplink`, `rivals`, `closing_orders` | what the ledger and its gateways tell each other |
//!
//! # Example
//! A cheat has signed two rival payments. Two nodes take the blocks in opposite orders, and reject the same one.
//!
//! ```
//! # use kestrel_lattice::town::Town;
//! # use kestrel_store::MemoryDisk;
//! # use kestrel_wallet::Identity;
//! use kestrel_device::Device;
//! use kestrel_lattice::{Ref, Verdict};
//!
//! let mut town = Town::new(&[0, 500, 0]);
//! let loser = town.send(1, 2, 100);
//! town.fork(1, &loser, true);
//!
//! let forwards = Vec::from_iter((0..town.lattice.len()).map(Ref));
//! let backwards = Vec::from_iter(forwards.iter().copied().rev());
//! for order in [forwards, backwards] {
//!     let identity = Identity { key: town.keys[2].clone(), enrolment: Some(town.fixture.vouch(&town.keys[2])) };
//!     let mut device = Device::open(MemoryDisk::default(), &town.fixture.network, identity, [1; 32])?;
//!     for at in order {
//!         let (id, block, proof) = (town.lattice.id(at), town.lattice.block(at), town.lattice.stored_proof(at));
//!         device.admit(|lattice| lattice.insert(&id, &block, proof.as_ref()));
//!     }
//!     assert_eq!(device.payment(&loser).map(|it| it.verdict), Some(Verdict::Lost));
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub(crate) mod any_role;
pub(crate) mod closing_orders;
pub(crate) mod full;
pub(crate) mod gateways;
pub(crate) mod late_blocks;
pub(crate) mod light;
mod lookups;
pub mod notice;
pub(crate) mod other_role;
pub(crate) mod progress;
pub(crate) mod rivals;
pub(crate) mod role;
pub(crate) mod role_files;
pub(crate) mod room;
pub(crate) mod standings;
pub(crate) mod uplink;
pub(crate) mod vouchers;
mod warnings;
mod witness;
pub(crate) mod write_offs;

use kestrel_lattice::{Network, NodeCertificate};
use kestrel_proof::StateRoot;
use kestrel_store::{Disk, Error};
use kestrel_wallet::Identity;

use self::any_role::AnyRole;
use self::closing_orders::ClosingOrders;
use self::late_blocks::LateBlocks;
use self::standings::StandingService;
use self::vouchers::Vouchers;
use self::write_offs::WriteOffs;

/// What a device stores, and how it replicates that. [`Device`](crate::Device) has each public method too.
pub struct Node<D: Disk> {
    pub(crate) role: AnyRole<D>,
    pub(crate) standings: StandingService<D>,
    pub(crate) write_offs: WriteOffs,
    pub(crate) notices: notice::Notices,
    closing_orders: ClosingOrders,
    vouchers: Vouchers<D::File>,
    pub(crate) late_blocks: LateBlocks,
    /// How many of the role's new ledger keys the rest of the device has followed.
    pub(crate) heeded_ledger_keys: u32,
}

impl<D: Disk> Node<D> {
    pub(crate) fn open(
        disk: &mut D,
        identity: &Identity,
        role: AnyRole<D>,
        standings: StandingService<D>,
    ) -> Result<Self, Error> {
        Ok(Self {
            closing_orders: ClosingOrders::open(disk, &role, &identity.key)?,
            vouchers: Vouchers::read(disk),
            write_offs: WriteOffs::default(),
            notices: notice::Notices::read(disk, role.network()),
            late_blocks: LateBlocks::default(),
            heeded_ledger_keys: role.ledger_keys(),
            standings,
            role,
        })
    }

    /// Its network, with the ledger key that it knows now.
    pub fn network(&self) -> &Network {
        self.role.network()
    }

    /// The newest state root that it has seen.
    pub fn state_root(&self) -> Option<StateRoot> {
        self.role.newest_root()
    }

    /// How many bytes of its role's log the start would not believe.
    pub fn dropped_bytes(&self) -> usize {
        match &self.role {
            AnyRole::Full(full) => full.lattice.store().dropped(),
            AnyRole::Light(light) => light.dropped_bytes,
        }
    }

    /// A full node has, once it has had all that a peer had, and while it has no [`Node::uncounted_checkpoint`] and waits
    /// for no backlog. A light wallet has, once it knows its owner's chain.
    /// A ledger that [`Node::has_gone_back_in_time`] has not.
    pub fn is_caught_up(&self) -> bool {
        let is_behind = self.uncounted_checkpoint().is_some() || self.awaits_backlog() || self.has_gone_back_in_time();
        self.role.is_caught_up() && !is_behind
    }

    /// Makes a full node a certified one. The caller has checked that the agency signed this for the device's key.
    pub fn certify(&mut self, certificate: NodeCertificate) {
        if let AnyRole::Full(full) = &mut self.role {
            full.certify(certificate);
        }
    }

    /// The number that the ledger is known to have signed twice, until the agency names a new key.
    pub fn equivocation(&self) -> Option<u64> {
        self.role.equivocation()
    }

    pub(crate) fn has_unheeded_ledger_key(&self) -> bool {
        self.heeded_ledger_keys != self.role.ledger_keys()
    }

    /// If the ledger's key has voided checkpoints, the number of the last one that it repeats, and otherwise zero. A light
    /// wallet judges again all that those had made final, and only a state root from that number on can make it so again.
    pub(crate) fn last_repeat(&self) -> u64 {
        let voiding = self.role.network().successors().iter().filter(|it| it.repeats_to > it.after + 1);
        voiding.map(|it| it.repeats_to).max().unwrap_or(0)
    }

    /// The ledger's clock, as far as this device knows.
    pub(crate) fn ledger_minute(&self) -> u32 {
        self.role.newest_root().map_or(0, |root| root.minute)
    }
}
