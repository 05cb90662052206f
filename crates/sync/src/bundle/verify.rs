//! The proof that a bundle's blocks are the ones that their owners made.
//!
//! A hash covers all that its block names, so a proof of a lane's last block confirms every guess behind it.

use kestrel_lattice::{Batch, Block, Domain, Hash};
use rayon::prelude::*;

use super::contents::unanchored_heads;
use super::graph::{Hashed, Target};
use super::{Error, Resolved};

/// How many signatures are checked as one piece of work.
const BATCH: usize = 256;

/// A bundle that may be believed.
#[derive(Debug)]
pub struct Verified {
    pub(super) hashed: Hashed,
    /// Each checkpoint's number, and the hash before it.
    pub(super) starts: Vec<(u64, Hash)>,
}

impl Resolved {
    /// Checks every block, voucher and checkpoint. A large bundle uses all cores, and a small one only this thread.
    pub fn verify(self) -> Result<Verified, Error> {
        let hashed = Hashed::new(self.0)?;
        let graph = &hashed.graph;
        let starts = check_checkpoints(&hashed)?;
        let heads: Vec<_> = unanchored_heads(&graph.bodies, &graph.anchors).zip(&graph.signatures).collect();
        all_hold(&heads, |heads| {
            let mut batch = Batch::default();
            for &(step, signature) in heads {
                let Some(key) = &graph.accounts[hashed.place(Target::Step(step)).account as usize].key else {
                    return false;
                };
                batch.add(key, Domain::Block, &hashed.hashes[step as usize], signature);
            }
            batch.holds()
        })?;
        all_hold(&graph.opens, |opens| {
            opens.iter().all(|open| graph.network.admits(&Block::open(open.clone())).is_ok())
        })?;
        Ok(Verified { hashed, starts })
    }
}

fn check_checkpoints(hashed: &Hashed) -> Result<Vec<(u64, Hash)>, Error> {
    let network = &hashed.graph.network;
    let (mut starts, mut claims, mut next) = (Vec::new(), Vec::new(), None);
    for (index, stub) in hashed.graph.checkpoints.iter().enumerate() {
        let start = stub.start.or(next).ok_or(Error::Corrupt)?;
        let checkpoint = hashed.checkpoint(index, start);
        if !checkpoint.is_well_formed() {
            return Err(Error::Corrupt);
        }
        let hash = checkpoint.hash(network);
        next = Some((checkpoint.number.wrapping_add(1), hash));
        starts.push(start);
        claims.push((hash, &stub.signature));
    }
    all_hold(&claims, |claims| {
        let mut batch = Batch::default();
        claims.iter().for_each(|(hash, signature)| batch.add(network.ledger(), Domain::Checkpoint, hash, signature));
        batch.holds()
    })?;
    Ok(starts)
}

fn all_hold<T: Sync>(claims: &[T], hold: impl Fn(&[T]) -> bool + Send + Sync) -> Result<(), Error> {
    let held = if claims.len() <= BATCH { claims.chunks(BATCH).all(hold) } else { claims.par_chunks(BATCH).all(hold) };
    if held { Ok(()) } else { Err(Error::Unproved) }
}
