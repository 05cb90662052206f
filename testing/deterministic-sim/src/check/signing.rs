//! Only owners sign; one key signs one block; and an honest wallet forks only when it cannot know better.

use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Ref, StoredProof};
use kestrel_light::Update;
use kestrel_node::Message;
use kestrel_proof::{Base, Prover};
use kestrel_sync::Peer;
use kestrel_wallet::Order;

use super::{Held, Observed, Outcome};
use crate::world::World;
use crate::{Checked, Event, Violation};

impl Observed {
    pub fn hear(&mut self, knows: Option<u32>) {
        self.told = self.told.max(knows);
    }
}

impl World {
    /// If these bytes are a wallet's question about its own chain, notes how long a chain this host can prove.
    pub fn note_question(&mut self, host: usize, peer: Peer, bytes: &[u8]) {
        if matches!(Message::decode(bytes), Some(Message::Recall(_))) {
            let known = self.provable_height(host, peer);
            self.hosts[host].process().observed.asked.entry(peer).or_insert(known);
        }
    }

    /// If this message answers such a question: what its sender knew when it was asked. A host that had not caught up
    /// then answers again once it has, with what it knows by now.
    pub fn knowledge_in(&mut self, message: &Message, from: usize, peer: Peer) -> Option<u32> {
        if let Message::Light(kestrel_light::Message::Update(update)) = message {
            return self.knowledge_in_update(update, from, peer);
        }
        let known = self.hosts[from].process().observed.asked.get(&peer).copied();
        matches!(message, Message::Recalled { .. }).then(|| known.unwrap_or_else(|| self.provable_height(from, peer)))
    }

    /// The same for a light link, where an answer is a position, and what its sender knows is in the evidence.
    fn knowledge_in_update(&mut self, update: &Update, from: usize, peer: Peer) -> Option<u32> {
        let owner = self.peer_address(from, peer)?;
        let is_answer = update.positions.iter().any(|it| it.account == owner.prefix().to_be_bytes());
        let runs = update.evidence.runs.iter().filter(|run| run.after.account == owner && run.proof.is_some());
        let leaves = update.evidence.bases.iter().filter_map(|base| match base {
            Base::Leaf(_, proof) if proof.account() == owner => Some(proof.leaf.head.seq),
            _ => None,
        });
        let heads = runs.map(|run| run.after.seq + run.bodies.len() as u32).chain(leaves);
        heads.map(|seq| seq + 1).filter(|_| from < self.plan.honest()).chain(is_answer.then_some(0)).max()
    }

    fn peer_address(&mut self, host: usize, peer: Peer) -> Option<Address> {
        let edge = (*self.hosts[host].process().links.get(&peer)?)?;
        let [a, b] = self.edges[edge].ends;
        Some(self.hosts[a + b - host].address)
    }

    /// Whether a host could show a peer that this block is authentic.
    pub(super) fn can_prove(&self, host: usize, id: &BlockId) -> bool {
        let device = &self.hosts[host].process.as_ref().expect("it is running").device;
        match device.light_wallet().map(|wallet| wallet.held()) {
            Some(held) => held.run(id.seq, id, usize::MAX).is_some(),
            None => self.oracle.is_provable(device.lattice(), id),
        }
    }

    /// How long a chain of its peer's an honest host can prove.
    fn provable_height(&mut self, host: usize, peer: Peer) -> u32 {
        let Some(owner) = self.peer_address(host, peer) else { return 0 };
        let lattice = self.hosts[host].process().device.lattice();
        let own = self.oracle.blocks.keys().rev().filter(|id| id.account == owner);
        let mut provable = own.filter(|id| self.oracle.is_provable(lattice, id));
        provable.next().filter(|_| host < self.plan.honest()).map_or(0, |id| id.seq + 1)
    }

    pub fn check_answer(&mut self, host: usize, order: &Order, id: BlockId) -> Checked {
        let is_retry = self.oracle.requests.insert(id, order.request) == Some(order.request);
        self.coverage.note_if(is_retry, Event::Retry);
        let process = self.hosts[host].process();
        process.observed.answers.push(id);
        let lattice = process.device.lattice();
        let light = process.device.light_wallet().and_then(|wallet| wallet.held().block(&id));
        let body = light.or_else(|| lattice.find(&id).map(|at| lattice.block(at))).map(|block| block.body);
        let is_right = |body| matches!(body, Body::Send { to, amount, .. } if (to, amount) == (order.to, order.amount));
        ensure!(body.is_none_or(is_right), "{order:?} was answered with {id:?}, which is another payment");
        Ok(())
    }

    /// Notes what a device that is crashing had signed since its last flush.
    pub fn note_unreleased(&mut self, host: usize) {
        let owner = self.hosts[host].address;
        let Some(process) = &self.hosts[host].process else { return };
        let lattice = process.device.lattice();
        let ids = lattice.refs(process.observed.held.len() as u32..lattice.len()).map(|at| lattice.id(at));
        let light = process.device.light_wallet().into_iter().flat_map(|wallet| wallet.held().blocks_of(owner));
        let ids = ids.chain(light.map(|(id, _)| id));
        self.oracle.unreleased.extend(ids.filter(|id| id.account == owner && !self.oracle.blocks.contains_key(id)));
    }

    /// A hostile host may sign what it likes in its own account.
    pub(super) fn note_hostile_blocks(&mut self, host: usize) {
        let owner = self.hosts[host].address;
        let lattice = self.hosts[host].process().device.lattice();
        let Some(account) = lattice.account(&owner) else { return };
        for at in lattice.winners(account).iter().chain(lattice.others(account)) {
            self.oracle.blocks.entry(lattice.id(at)).or_insert_with(|| lattice.block(at));
        }
    }

    pub(super) fn check_new_blocks(&mut self, host: usize) -> Checked {
        let process = self.hosts[host].process();
        for at in process.device.lattice().refs(process.observed.held.len() as u32..u32::MAX) {
            let process = self.hosts[host].process();
            let id = process.device.lattice().id(at);
            let block = process.device.lattice().block(at);
            self.coverage.note_if(
                matches!(process.device.lattice().stored_proof(at), Some(StoredProof::Aggregated(_))),
                Event::Aggregated,
            );
            process.observed.index.insert(id, process.observed.held.len());
            process.observed.held.push(Held { id, block: block.clone(), outcome: Outcome::WAITING });
            let is_rooted = block.prev_id().is_none_or(|prev| process.device.lattice().find(&prev).is_some());
            self.oracle.exposed.insert(id);
            process.observed.sum =
                process.observed.sum.wrapping_add(u128::from_le_bytes(std::array::from_fn(|i| id.hash.0[i])));
            let name = &self.hosts[host].name;
            ensure!(is_rooted, "{name} holds {id:?} without the block before it");
            self.check_new_block(host, Some(at), id, &block)?;
        }
        Ok(())
    }

    /// A light wallet's blocks are `at` no place in a lattice.
    pub(super) fn check_new_block(&mut self, host: usize, at: Option<Ref>, id: BlockId, block: &Block) -> Checked {
        let name = &self.hosts[host].name;
        match self.oracle.blocks.get(&id) {
            Some(signed) => ensure!(signed == block, "{name} holds {block:?} in place of {signed:?}"),
            None if id.account == self.hosts[host].address => self.check_signed(host, at, id, block)?,
            None => return Err(Violation(format!("{name} holds {id:?}, which its owner never let out"))),
        }
        Ok(())
    }

    fn check_signed(&mut self, host: usize, at: Option<Ref>, id: BlockId, block: &Block) -> Checked {
        let name = self.hosts[host].name.clone();
        trace!(self, "{name} signs {id:?} after {:?}: {:?}", block.prev, block.body);
        let is_fresh = !self.oracle.unreleased.contains(&id);
        match at {
            Some(at) => self.check_past_is_durable(host, at, !is_fresh)?,
            None => self.check_light_signed(host, id, block, !is_fresh)?,
        }
        let (process, forgotten) =
            (self.hosts[host].process.as_ref().expect("it is running"), &self.hosts[host].forgotten);
        let (lattice, told) = (process.device.lattice(), process.observed.told);
        ensure!(!is_fresh || told.is_some(), "{name} signed {id:?} before comparing its chain with a peer's");

        let prev = block.prev_id().expect("an open is never signed by a device");
        let own = || self.oracle.blocks.keys().filter(|other| other.account == id.account);
        let has_forked = own().zip(own().skip(1)).any(|(a, b)| a.seq == b.seq);
        for rival in self.oracle.children(&prev) {
            let is_held = lattice.find(&rival).is_some_and(|rival| Some(rival) < at)
                || process.observed.light.blocks.contains(&rival);
            ensure!(forgotten.contains(&rival.hash), "{name} signed {id:?}, though no fault took {rival:?} from it");
            ensure!(!is_fresh || !is_held, "{name} signed {id:?}, though it held {rival:?}");
            // Once there are two branches, a long chain elsewhere says nothing of this one.
            let knew_better = is_fresh && !has_forked && told > Some(id.seq);
            ensure!(!knew_better, "{name} signed {id:?}, though a peer had told it of {rival:?}");
            self.coverage.note(Event::Accident);
        }
        self.coverage.note_if(prev.seq > 1 && forgotten.contains(&prev.hash), Event::Remembered);

        if let Body::Send { .. } = block.body {
            self.coverage.note(Event::Payment);
            let request = self.oracle.requests.get(&id);
            ensure!(request.is_some(), "{name} holds {id:?}, which no client asked for");
            // A lost disk may take the key with it. Even then, one chain never has the same payment twice.
            let is_repeated = |twin: &BlockId| {
                let mut chain = self.oracle.chain(&prev);
                chain.any(|(id, old)| id == twin && payee_and_amount(old) == payee_and_amount(block))
            };
            let mut twins = own().filter(|other| self.oracle.requests.get(other) == request);
            let twin = twins.find(|twin| !forgotten.contains(&twin.hash) || is_repeated(twin));
            ensure!(twin.is_none(), "{name} signed both {twin:?} and {id:?} for one idempotency key");
        }
        if let Body::Receive { source } = block.body {
            let is_second = self.oracle.chain(&prev).any(|(_, earlier)| earlier.source_id() == Some(source));
            ensure!(!is_second, "{name} signed {id:?}, a second receive of {source:?}");
        }
        self.oracle.register(&self.fixture.network, block);
        Ok(())
    }
}

fn payee_and_amount(block: &Block) -> Option<(Address, Amount)> {
    if let Body::Send { to, amount, .. } = block.body { Some((to, amount)) } else { None }
}
