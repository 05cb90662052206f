//! From the short names in a bundle to the accounts and blocks that they seem to mean here.

use std::collections::BTreeMap;

use kestrel_lattice::{Acct, Address, Block, BlockStore, Enrolment, Lattice, Ref};

use super::accounts::{AccountTable, Prefix};
use super::contents::{AggregateStub, CheckpointStub, Contents, NONE, Place, Pointer, first_entries, spans};
use super::graph::{Account, Graph, Outside, Target};
use super::{Error, MOST_BLOCKS, MOST_HEAP, format};
use crate::budget::Load;

/// What a bundle says. None of it is checked.
#[derive(Debug)]
pub struct Decoded(pub(super) Contents);

/// A bundle with all that it names filled in. None of it is checked.
#[derive(Debug)]
pub struct Resolved(pub(super) Graph);

/// Which block a short name means at a place that has rivals here. The packer knew of none there.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Guess {
    /// The first that arrived, since the others have come since.
    First,
    /// The winner, since the others were kept from the ledger.
    Winner,
}

impl Decoded {
    /// Reads any bytes, in memory that is bounded by their number.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        format::decode(bytes, MOST_BLOCKS, MOST_HEAP).map(Self)
    }

    /// How many blocks it holds.
    pub fn blocks(&self) -> usize {
        self.0.bodies.entries.len() + self.0.table.opens.len()
    }

    /// Looks up what the bundle builds on. The result is good for this lattice only, however much that grows.
    pub fn resolve(self, lattice: &Lattice<impl BlockStore>) -> Result<Resolved, Error> {
        self.resolve_by(lattice, Guess::First)
    }

    pub(super) fn resolve_by(self, lattice: &Lattice<impl BlockStore>, guess: Guess) -> Result<Resolved, Error> {
        let mut accounts = accounts(lattice, &self.0.table)?;
        for signer in signers(&self.0) {
            let Account { key, here, .. } = &mut accounts[signer as usize];
            if key.is_none() {
                *key = Some(Box::new(here.and_then(|here| lattice.key(here)).ok_or(Error::PastMissing)?));
            }
        }

        let Contents {
            table: AccountTable { known, opens, .. },
            bodies,
            bases,
            sources,
            checkpoints,
            anchors,
            proofs,
            aggregates,
            extras,
            send_fields,
        } = self.0;
        let mut finder = Finder {
            lattice,
            guess,
            accounts: &accounts,
            opens: &opens,
            first_open: known.len(),
            outside: Vec::new(),
            firsts: BTreeMap::new(),
        };
        // A block is taken only after its prev. Any other block that is named in full need not be held.
        let is_absent = |base: &Pointer| {
            let Pointer::Whole(Place { account, seq }, hash) = base else { return false };
            accounts[*account as usize].here.and_then(|here| lattice.find_in(here, *seq, hash)).is_none()
        };
        if bases.iter().any(is_absent) {
            return Err(Error::PastMissing);
        }
        let (bases, sources) = (finder.all(bases)?, finder.all(sources)?);
        let checkpoints = (checkpoints.into_iter())
            .map(|CheckpointStub { start, other_heads, signature, roll_up }| {
                Ok(CheckpointStub { start, other_heads: finder.all(other_heads)?, signature, roll_up })
            })
            .collect::<Result<_, Error>>()?;
        let aggregates = (aggregates.into_iter())
            .map(|AggregateStub { other_heads, sum }| Ok(AggregateStub { other_heads: finder.all(other_heads)?, sum }))
            .collect::<Result<_, Error>>()?;
        let (network, outside) = (lattice.network().clone(), finder.outside);
        Ok(Resolved(Graph {
            network,
            void_blocks: lattice.void_blocks(),
            accounts,
            opens,
            bodies,
            outside,
            bases,
            sources,
            checkpoints,
            anchors,
            proofs,
            aggregates,
            extras,
            send_fields,
        }))
    }
}

impl Resolved {
    pub(crate) fn load(&self, owner: &Address) -> Load {
        self.0.load(owner)
    }
}

fn accounts(lattice: &Lattice<impl BlockStore>, table: &AccountTable) -> Result<Vec<Account>, Error> {
    let mut accounts = Vec::with_capacity(table.len());
    for prefix in &table.known {
        let account = first_enrolled(lattice, *prefix).ok_or(Error::PastMissing)?;
        accounts.push(Account { address: lattice.address(account), here: Some(account), key: None });
    }
    let named = |address: Address, key| Account { address, here: lattice.account(&address), key };
    accounts.extend(table.opens.iter().map(|open| named(open.key.address(), Some(Box::new(open.key)))));
    accounts.extend(table.full.iter().map(|address| named(*address, None)));
    Ok(accounts)
}

/// An account that the packer had not heard of is most likely newer than the one that it meant.
fn first_enrolled(lattice: &Lattice<impl BlockStore>, prefix: Prefix) -> Option<Acct> {
    let with_open = |(_, account)| Some((lattice.winners(account).first()?, account));
    lattice.accounts_in(prefix.range()).filter_map(with_open).min().map(|(_, account)| account)
}

/// The accounts whose keys the proofs need.
fn signers(contents: &Contents) -> impl Iterator<Item = u32> {
    let segments = contents.bodies.segments.iter().zip(spans(&contents.bodies));
    let unanchored = segments.filter(|(_, span)| contents.anchors.get(span.end - 1).is_none_or(|by| *by == NONE));
    let (aggregated, first_entries) =
        (contents.aggregates.iter().flat_map(|stub| &stub.other_heads), first_entries(&contents.bodies));
    unanchored.map(|(segment, _)| segment.account).chain(aggregated.map(move |head| head.account(&first_entries)))
}

struct Finder<'a, S> {
    lattice: &'a Lattice<S>,
    guess: Guess,
    accounts: &'a [Account],
    opens: &'a [Enrolment],
    first_open: usize,
    outside: Vec<Outside>,
    /// The first to arrive at each place of a forked account, which may have thousands of rivals to look through.
    firsts: BTreeMap<Place, Option<Ref>>,
}

impl<S: BlockStore> Finder<'_, S> {
    fn all(&mut self, pointers: Vec<Pointer>) -> Result<Vec<Target>, Error> {
        pointers.iter().map(|pointer| self.find(pointer).ok_or(Error::PastMissing)).collect()
    }

    fn find(&mut self, pointer: &Pointer) -> Option<Target> {
        let outside = match pointer {
            Pointer::Entry(entry) => return Some(Target::Entry(*entry)),
            Pointer::First(place) => self.opened(*place).or_else(|| self.first(*place))?,
            Pointer::Whole(place, hash) => Outside { place: *place, hash: **hash, here: None },
        };
        self.outside.push(outside);
        Some(Target::Outside(self.outside.len() as u32 - 1))
    }

    fn first(&mut self, place: Place) -> Option<Outside> {
        let (lattice, account) = (self.lattice, self.accounts[place.account as usize].here?);
        let first = || match self.guess {
            Guess::First => lattice.at_seq(account, place.seq).min(),
            Guess::Winner => lattice.winner(account, place.seq),
        };
        let at = if lattice.is_forked(account) { *self.firsts.entry(place).or_insert_with(first) } else { first() }?;
        Some(Outside { place, hash: lattice.record(at).hash, here: Some(at) })
    }

    /// The `open` at this place, if the bundle brings it.
    fn opened(&self, place: Place) -> Option<Outside> {
        let open = self.opens.get((place.account as usize).checked_sub(self.first_open)?).filter(|_| place.seq == 0)?;
        Some(Outside { place, hash: self.lattice.network().id(&Block::open(open.clone())).hash, here: None })
    }
}
