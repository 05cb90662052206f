//! All that the rule must remember between two checkpoints. It grows with the accounts, and not with history.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockId, Checkpoint, Hash, Network};
use serde::{Deserialize, Serialize};

use crate::Money;

const MAGIC: &[u8] = b"kestrel settled state 1\n";

/// The settled state after one checkpoint.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SettledState {
    /// That checkpoint's number and hash.
    pub checkpoint: (u64, Hash),
    /// The latest so far, so that no later range can go back to a replaced key.
    pub handover: Option<Checkpoint>,
    pub accounts: BTreeMap<Address, Account>,
    /// By closed account.
    pub heirs: BTreeMap<Address, Address>,
    /// What each send has moved that its payee has yet to claim, by payee and send.
    pub unclaimed: BTreeMap<(Address, BlockId), u64>,
    /// The receives whose source is not anchored, by source and account. Each has the account's shortfall at that point.
    pub waiting: BTreeMap<(BlockId, Address), (BlockId, u128)>,
    /// What late money has yet to cover of each short send, by its account and that account's shortfall after it.
    pub missing: BTreeMap<(Address, u128), u64>,
    /// The payments to the agency that are not retired, by the address and the ordinal that would retire each.
    pub handed_in: BTreeMap<(Address, u32), (BlockId, u64)>,
    pub issued: u64,
    pub forfeited: u64,
    pub redeemed: u64,
    /// By retirement address, the cents retired beyond what was handed in. The file ends with these only if there are any.
    #[serde(skip)]
    pub voided: BTreeMap<Address, u64>,
    /// The same for the cents that short retirements have failed to move.
    #[serde(skip)]
    pub unmoved: BTreeMap<Address, u64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Account {
    pub height: u32,
    pub head: Hash,
    pub balance: u64,
    /// The sum of `amount - moved` over its sends.
    pub shortfall: u128,
}

impl SettledState {
    /// Its file, which ends with a checksum.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, MAGIC.to_vec()).expect("plain data always serialises");
        if !self.voided.is_empty() || !self.unmoved.is_empty() {
            bytes = postcard::to_extend(&self.voided, bytes).expect("plain data always serialises");
        }
        if !self.unmoved.is_empty() {
            bytes = postcard::to_extend(&self.unmoved, bytes).expect("plain data always serialises");
        }
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        bytes
    }

    pub fn decode(file: &[u8]) -> Option<Self> {
        let (bytes, checksum) = file.split_last_chunk::<32>()?;
        if blake3::hash(bytes) != *checksum {
            return None;
        }
        let (mut state, mut rest) = postcard::take_from_bytes::<Self>(bytes.strip_prefix(MAGIC)?).ok()?;
        if !rest.is_empty() {
            (state.voided, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            state.unmoved = postcard::from_bytes(rest).ok()?;
        }
        Some(state)
    }

    /// The cents that retirements have moved beyond what was handed in.
    pub fn moved_beyond_hand_ins(&self) -> u64 {
        let unmoved = |stall| self.unmoved.get(stall).copied().unwrap_or(0);
        crate::sum(self.voided.iter().map(|(stall, cents)| cents.saturating_sub(unmoved(stall))))
    }

    /// How many of each account's blocks are anchored.
    pub fn heights(&self) -> Vec<(Address, u32)> {
        self.accounts.iter().map(|(address, account)| (*address, account.height)).collect()
    }

    /// Where the money is. It is all final, and a payment whose claim is not anchored counts as unclaimed.
    pub fn money(&self, network: &Network) -> Money {
        let agency = network.agency_address();
        let reserve = self.accounts.get(&agency).map_or(0, |account| account.balance);
        let is_claimed = |(send, _): &&(BlockId, u64)| !self.unclaimed.contains_key(&(agency, *send));
        Money {
            issued: self.issued,
            reserve,
            settled: crate::sum(self.accounts.values().map(|account| account.balance)) - reserve,
            provisional: 0,
            unclaimed: crate::sum(self.unclaimed.values().copied()),
            forfeited: self.forfeited,
            redeemed: self.redeemed,
            owed: crate::sum(self.handed_in.values().filter(is_claimed).map(|(_, cents)| *cents)),
        }
    }
}
