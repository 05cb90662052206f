//! After a run has settled, an honest owner's old phone turns up with blocks that it signed meanwhile.
//!
//! The waits before signing make honest forks rare in the fault phase, so without this hardly any owner would need clearing.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Proof, Run};
use kestrel_proof::Evidence;
use kestrel_wallet::Keep;

use crate::world::World;

impl World {
    /// The old phone leaves her chain at some block, and shows its branch to a full node. Says whether it had any to show.
    pub(super) fn bring_old_phone(&mut self) -> bool {
        let host = self.random.below(self.plan.wallets);
        let (owner, key) = (self.hosts[host].address, self.hosts[host].identity.key.clone());
        let anchored = Vec::from_iter(self.oracle.anchors.keys().copied().filter(|id| id.account == owner));
        let Some(&backup) = self.random.pick(&anchored[..anchored.len().saturating_sub(1)]) else { return false };

        let (mut head, mut bodies) = (backup, Vec::new());
        for _ in 0..self.random.skewed(1..=8) {
            let Some(body) = self.next_on_old_phone(&head) else { break };
            head = self.oracle.register(&self.fixture.network, &Block::after(&head, body.clone()));
            if let Body::Send { .. } = body {
                self.oracle.requests.entry(head).or_default().insert(head.hash);
            }
            self.oracle.unknowable_forks.insert(head);
            self.hosts[host].forgotten.insert(head.hash);
            bodies.push(body);
        }
        if bodies.is_empty() {
            return false;
        }
        trace!(self, "{}'S OLD PHONE TURNS UP with {head:?}: {bodies:?}", self.hosts[host].name);
        self.oracle.stored.insert(head.hash);
        let proof = Some(Proof::Signed(key.sign_block(&head)));
        let run = Run { account: owner, seq: backup.seq + 1, prev: backup.hash, bodies, proof };
        let keep = kestrel_wallet::Message::Keep(Keep { id: head, evidence: Evidence::of_run(run) });
        let witnesses = Vec::from_iter(self.plan.full_nodes().filter(|other| *other != host));
        let witness = *self.random.pick(&witnesses).expect("the ledger is a full node");
        self.on(witness, Duration::ZERO, move |world| {
            world.drop_in(witness, key.public(), &[keep.into()]);
            Ok(())
        });
        true
    }

    /// A new block that a wallet could sign after this one: a small purchase, or the claim of a payment that its branch
    /// has not claimed.
    fn next_on_old_phone(&mut self, head: &BlockId) -> Option<Body> {
        let claimed = BTreeSet::from_iter(self.oracle.chain(head).filter_map(|(_, block)| block.source_id()));
        let payee = self.hosts[self.random.below(self.plan.wallets)].address;
        let mut bodies = vec![send(payee, self.random.skewed(1..=20))];
        for held in self.observed_at_ledger().by_id().filter(|held| !claimed.contains(&held.id)) {
            if matches!(held.block.body, Body::Send { to, .. } if to == head.account) && held.id.account != head.account
            {
                bodies.push(Body::Receive { source: held.id });
            }
        }
        let id_of = |body: &Body| self.fixture.network.id(&Block::after(head, body.clone()));
        bodies.retain(|body| !self.oracle.blocks.contains_key(&id_of(body)));
        self.random.pick(&bodies).cloned()
    }
}
