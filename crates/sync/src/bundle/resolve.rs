//! From the short names in a bundle to the accounts and blocks that they seem to mean here.

use kestrel_lattice::{Acct, Address, Block, Lattice, Ref, Shelf};

use super::contents::{Contents, Place, Pointer};
use super::graph::{Account, Graph, Outside, Stub, Target};
use super::roster::Prefix;
use super::{Error, format};

/// What a bundle says. None of it is checked.
#[derive(Debug)]
pub struct Decoded(Contents);

/// A bundle with all that it names filled in. None of it is checked.
#[derive(Debug)]
pub struct Resolved(pub(super) Graph);

impl Decoded {
    /// Reads any bytes, in memory that is bounded by their number.
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        format::decode(bytes).map(Self)
    }

    /// How many blocks it holds.
    pub fn blocks(&self) -> usize {
        self.0.bodies.steps.len() + self.0.roster.opens.len()
    }

    /// Looks up what the bundle builds on. The result is good for this lattice only, however much that grows.
    pub fn resolve<S: Shelf>(self, lattice: &Lattice<S>) -> Result<Resolved, Error> {
        let Contents { roster, bodies, bases, sources, checkpoints, anchors, signatures } = self.0;
        let known = roster.known.iter().map(|prefix| {
            let account = first_enrolled(lattice, *prefix).ok_or(Error::PastMissing)?;
            Ok(Account { address: lattice.address(account), here: Some(account), key: None })
        });
        let named = |address: Address| Account { address, here: lattice.account(&address), key: None };
        let mut accounts = known.collect::<Result<Vec<_>, Error>>()?;
        accounts.extend(roster.opens.iter().map(|open| Account { key: Some(open.key), ..named(open.key.address()) }));
        accounts.extend(roster.spelt.into_iter().map(named));
        for lane in &bodies.lanes {
            let account = &mut accounts[lane.account as usize];
            account.key = account.key.or_else(|| Some(lattice.enrolment(account.here?)?.key));
        }

        let mut finder = Finder {
            lattice,
            accounts: &accounts,
            opens: &roster.opens,
            first_open: roster.known.len(),
            outside: Vec::new(),
        };
        let (bases, sources) = (finder.all(bases)?, finder.all(sources)?);
        let checkpoints = checkpoints.into_iter().map(|stub| {
            Ok(Stub { start: stub.start, other_heads: finder.all(stub.other_heads)?, signature: stub.signature })
        });
        let checkpoints = checkpoints.collect::<Result<_, Error>>()?;
        let outside = finder.outside;
        let network = lattice.network().clone();
        let opens = roster.opens;
        Ok(Resolved(Graph {
            network,
            accounts,
            opens,
            bodies,
            outside,
            bases,
            sources,
            checkpoints,
            anchors,
            signatures,
        }))
    }
}

/// An account that the packer had not heard of is most likely newer than the one that it meant.
fn first_enrolled<S: Shelf>(lattice: &Lattice<S>, prefix: Prefix) -> Option<Acct> {
    let opens = lattice
        .accounts_in(prefix.range())
        .filter_map(|(_, account)| Some((lattice.winners(account).first()?, account)));
    opens.min().map(|(_, account)| account)
}

struct Finder<'a, S> {
    lattice: &'a Lattice<S>,
    accounts: &'a [Account],
    opens: &'a [kestrel_lattice::Enrolment],
    first_open: usize,
    outside: Vec<Outside>,
}

impl<S: Shelf> Finder<'_, S> {
    fn all(&mut self, pointers: Vec<Pointer>) -> Result<Vec<Target>, Error> {
        pointers.iter().map(|pointer| self.find(pointer).ok_or(Error::PastMissing)).collect()
    }

    fn find(&mut self, pointer: &Pointer) -> Option<Target> {
        let hash_of = |at: Ref| self.lattice.record(at).hash;
        let held = |place: Place, tag: &[u8]| {
            let rivals = self.lattice.at_seq(self.accounts[place.account as usize].here?, place.seq);
            let at = rivals.filter(|at| hash_of(*at).0.starts_with(tag)).min()?;
            Some(Outside { place, hash: hash_of(at), here: Some(at) })
        };
        let outside = match pointer {
            Pointer::Step(step) => return Some(Target::Step(*step)),
            Pointer::First(place) => self.opened(*place).or_else(|| held(*place, &[]))?,
            Pointer::Tagged(place, tag) => held(*place, &**tag)?,
            Pointer::Whole(place, hash) => Outside { place: *place, hash: **hash, here: None },
        };
        self.outside.push(outside);
        Some(Target::Outside(self.outside.len() as u32 - 1))
    }

    /// The `open` at this place, if the bundle brings it.
    fn opened(&self, place: Place) -> Option<Outside> {
        let open = self.opens.get((place.account as usize).checked_sub(self.first_open)?).filter(|_| place.seq == 0)?;
        Some(Outside { place, hash: self.lattice.network().id(&Block::open(open.clone())).hash, here: None })
    }
}
