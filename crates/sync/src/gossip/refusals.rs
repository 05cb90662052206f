//! Passing on that an account's blocks have been refused.
//!
//! A node that refuses them passes on none, so a fork could hide behind it. The nodes beyond it must distrust that account too.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, BlockStore, FAR_SEQ, Keyring, Lattice, Network, PublicKey, VerifiedRun};

use super::Message;
use super::admit::Admission;
use crate::cap::is_agency;
use crate::{BadRun, Peer, Run};

/// The refused blocks that each link has been sent.
#[derive(Default)]
pub(super) struct Refusals(BTreeMap<Peer, BTreeSet<BlockId>>);

impl Refusals {
    pub fn link_up(&mut self, peer: Peer) {
        self.0.insert(peer, BTreeSet::new());
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.0.remove(&peer);
    }

    pub fn poll(&mut self, lattice: &Lattice<impl BlockStore>, out: &mut Vec<(Peer, Message)>) {
        let blocks = Vec::from_iter(lattice.refused_blocks());
        for (&peer, sent) in &mut self.0 {
            let unsent = blocks.iter().filter(|block| !sent.contains(&block.last()));
            out.extend(unsent.map(|block| (peer, message(lattice, block))));
            *sent = blocks.iter().map(|block| block.last()).collect();
        }
    }
}

fn message(lattice: &Lattice<impl BlockStore>, block: &VerifiedRun) -> Message {
    let opens = block.run().signers().into_iter().filter_map(|it| lattice.find(&lattice.network().open_id(it)));
    Message::Refused {
        opens: opens.map(|at| Run::ending_at(lattice, at, 0)).collect(),
        block: Box::new(block.run().clone()),
    }
}

impl<S: BlockStore> Admission<'_, S> {
    /// Takes a peer's word of a refusal, if the account has signed a block that is far enough and is not anchored.
    pub fn take_refused(&mut self, opens: Vec<Run>, block: Run) -> Result<(), BadRun> {
        if opens.iter().any(|open| open.seq != 0 || open.bodies.len() != 1) || block.bodies.len() != 1 {
            return Err(BadRun::Length);
        }
        let id = block.last_id(self.lattice.network())?;
        let held = self.lattice.find(&id);
        if id.seq < FAR_SEQ
            || is_agency(self.lattice, &id.account)
            || held.is_some_and(|at| self.lattice.is_anchored(at))
        {
            return Ok(());
        }
        for open in opens {
            self.take_pushed(open)?;
        }
        match block.verify(&Unheld(self.lattice), |_| false) {
            Ok(block) => self.lattice.note_refused_run(&block),
            // A new ledger key may have made the peer drop an `open`.
            Err(BadRun::UnknownKeys(_)) => {}
            Err(offence) => return Err(offence),
        }
        Ok(())
    }
}

/// Has a proof checked and kept even if its block is held, since the next node may lack that.
struct Unheld<'a, S>(&'a Lattice<S>);

impl<S: BlockStore> Keyring for Unheld<'_, S> {
    fn network(&self) -> &Network {
        self.0.network()
    }

    fn key_of(&self, account: &Address) -> Option<PublicKey> {
        self.0.key_of(account)
    }

    fn holds(&self, _: &BlockId) -> bool {
        false
    }
}
