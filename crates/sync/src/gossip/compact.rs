//! A run without its hashes and long addresses, for a peer that most likely holds all that it names.
//!
//! The reader fills them in by guessing. A wrong guess fails the signature, and the run is then asked for whole.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, Amount, Block, BlockId, BlockStore, Body, Lattice, Proof, Signed};
use serde::{Deserialize, Serialize};

use crate::Run;

/// A longer run is sent whole.
const LONGEST: usize = 256;

/// The start of an address.
type ShortAddress = [u8; 6];

/// The blocks that lead up to a head, whose [`super::Name`] is beside it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactRun {
    bodies: Vec<CompactBody>,
    signed: Signed,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum CompactBody {
    Send { to: ShortAddress, amount: Amount, minute: u32 },
    Receive { from: ShortAddress, seq: u32 },
    TaggedSend { to: ShortAddress, amount: Amount, minute: u32, tag: [u8; 8] },
}

/// The blocks of the compact runs that came earlier in the same message, which are not in the lattice yet.
#[derive(Default)]
pub(super) struct Earlier(BTreeMap<(Address, u32), BlockId>);

impl CompactRun {
    /// Shortens a run, unless it is out of the ordinary.
    pub(super) fn of(lattice: &Lattice<impl BlockStore>, run: &Run) -> Option<Self> {
        let Some(Proof::Signed(signed)) = run.proof else { return None };
        let is_plain = |address: &Address| {
            lattice.account(address).is_some_and(|account| !lattice.is_forked(account))
                && guess(lattice, &shorten(address)) == Some(*address)
        };
        let compact = |body: &Body| match *body {
            Body::Send { to, amount, minute, purpose: None, tag, due: None }
                if guess(lattice, &shorten(&to)) == Some(to) =>
            {
                Some(match tag {
                    None => CompactBody::Send { to: shorten(&to), amount, minute },
                    Some(tag) => CompactBody::TaggedSend { to: shorten(&to), amount, minute, tag },
                })
            }
            Body::Receive { source } => (is_plain(&source.account) && lattice.find(&source).is_some())
                .then(|| CompactBody::Receive { from: shorten(&source.account), seq: source.seq }),
            Body::Open(_) | Body::Mint { .. } | Body::Send { .. } | Body::Close(_) => None,
        };
        let bodies = run.bodies.iter().map(compact).collect::<Option<_>>()?;
        (is_plain(&run.account) && run.bodies.len() <= LONGEST).then_some(Self { bodies, signed })
    }

    /// The run that this seems to mean, if it ends at `seq` in the account whose address starts with `account`.
    pub(super) fn expand(
        &self,
        lattice: &Lattice<impl BlockStore>,
        account: &[u8],
        seq: u32,
        earlier: &mut Earlier,
    ) -> Option<Run> {
        let account = guess(lattice, account).filter(|_| self.bodies.len() <= LONGEST)?;
        let base = earlier.at(lattice, account, seq.checked_sub(u32::try_from(self.bodies.len()).ok()?)?)?;
        let (mut bodies, mut prev) = (Vec::new(), base);
        for body in &self.bodies {
            let body = match *body {
                CompactBody::Send { to, amount, minute } => Body::send(guess(lattice, &to)?, amount, minute),
                CompactBody::TaggedSend { to, amount, minute, tag } => {
                    Body::send(guess(lattice, &to)?, amount, minute).with_tag(Some(u64::from_le_bytes(tag)))
                }
                CompactBody::Receive { from, seq } => {
                    Body::Receive { source: earlier.at(lattice, guess(lattice, &from)?, seq)? }
                }
            };
            prev = lattice.network().id(&Block::after(&prev, body.clone()));
            earlier.0.insert((account, prev.seq), prev);
            bodies.push(body);
        }
        let proof = Some(Proof::Signed(self.signed));
        Some(Run { account, seq: base.seq.checked_add(1)?, prev: base.hash, bodies, proof })
    }
}

impl Earlier {
    fn at(&self, lattice: &Lattice<impl BlockStore>, account: Address, seq: u32) -> Option<BlockId> {
        let held = || lattice.at_seq(lattice.account(&account)?, seq).next().map(|at| lattice.id(at));
        self.0.get(&(account, seq)).copied().or_else(held)
    }
}

fn shorten(address: &Address) -> ShortAddress {
    std::array::from_fn(|i| address.0[i])
}

/// The one known address that starts so.
fn guess(lattice: &Lattice<impl BlockStore>, start: &[u8]) -> Option<Address> {
    let mut accounts = lattice.accounts_starting(start);
    accounts.next().filter(|_| accounts.next().is_none()).map(|account| lattice.address(account))
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::town::Town;

    use super::*;

    #[test]
    fn a_compact_run_keeps_an_order_tag_and_any_other_optional_field_goes_whole() {
        let mut town = Town::new(&[50]);
        for id in town.send_with_optional_fields(1) {
            let block = town.lattice.block(town.at(&id));
            let is_compact = block.body.purpose().is_none() && block.body.due().is_none();
            let run = Run::with_proof(block, Some(Proof::Signed(town.keys[1].sign_block(&id))));
            let compact = CompactRun::of(&town.lattice, &run);
            let expanded = compact.map(|it| it.expand(&town.lattice, &id.account.0, id.seq, &mut Earlier::default()));
            assert_eq!(expanded, is_compact.then_some(Some(run)));
        }
    }
}
