//! Only owners sign; one key signs one block; and an honest wallet forks only when it cannot know better.

use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Hash, Ref, StoredProof};
use kestrel_node::Message;
use kestrel_proof::Prover;
use kestrel_sync::Peer;
use kestrel_wallet::Order;

use super::{Held, Observed, Outcome};
use crate::world::World;
use crate::{Checked, Event, Violation};

/// What a message tells its reader of her own chain.
#[derive(Clone, Copy)]
pub enum Knowledge {
    None,
    /// A neighbour could prove a chain this long when she asked it.
    HeadReply(u32),
    /// A certified node holds a chain this long, in answer to the query with this digest.
    Reported(Hash, u32),
}

impl Observed {
    pub fn hear(&mut self, knowledge: Knowledge) {
        match knowledge {
            Knowledge::HeadReply(height) => self.told = self.told.max(Some(height)),
            Knowledge::Reported(query, height) if self.light.queries.contains(&query) => {
                self.light.least_reported = Some(height.min(self.light.least_reported.unwrap_or(u32::MAX)));
            }
            Knowledge::Reported(..) | Knowledge::None => {}
        }
    }
}

impl World {
    /// If these bytes are a wallet's question about its own chain, notes how long a chain this host can prove. Notes a
    /// report under the host's own key too.
    pub fn note_arrival(&mut self, host: usize, peer: Peer, bytes: &[u8]) {
        match Message::decode(bytes) {
            Some(Message::Owner(kestrel_wallet::Message::HeadRequest(_))) => {
                let known = self.provable_height(host, peer);
                self.hosts[host].process().observed.asked.entry(peer).or_insert(known);
            }
            Some(Message::Light(kestrel_light::Message::Report(_, it))) if it.signed.key == self.hosts[host].key => {
                self.hosts[host].process().observed.own_reports_heard.push(*it);
            }
            _ => {}
        }
    }

    /// If this message answers such a question: what its sender knew when it was asked. A host that had not caught up
    /// then answers again once it has, with what it knows by now.
    pub fn knowledge_in(&mut self, message: &Message, from: usize, peer: Peer) -> Knowledge {
        match message {
            Message::Owner(kestrel_wallet::Message::HeadReply(_)) => {
                let known = self.hosts[from].process().observed.asked.get(&peer).copied();
                Knowledge::HeadReply(known.unwrap_or_else(|| self.provable_height(from, peer)))
            }
            Message::Light(kestrel_light::Message::Report(_, report)) => self.oracle.confirmations.knowledge_in(report),
            _ => Knowledge::None,
        }
    }

    pub(super) fn peer_address(&mut self, host: usize, peer: Peer) -> Option<Address> {
        let edge = (*self.hosts[host].process().links.get(&peer)?)?;
        let [a, b] = self.edges[edge].ends;
        Some(self.hosts[a + b - host].address)
    }

    /// Whether a host could show a peer that this block is authentic.
    pub(super) fn can_prove(&self, host: usize, id: &BlockId) -> bool {
        let device = &self.hosts[host].process.as_ref().expect("it is running").device;
        match device.light_wallet().map(|wallet| wallet.held()) {
            Some(held) => {
                held.proved_descendant(id).is_some() || held.leaves(&id.account).any(|it| it.leaf.head == *id)
            }
            None => self.oracle.is_provable(device.lattice(), id),
        }
    }

    /// How long a chain of its peer's an honest host can prove.
    fn provable_height(&mut self, host: usize, peer: Peer) -> u32 {
        let Some(owner) = self.peer_address(host, peer).filter(|_| host < self.plan.honest()) else { return 0 };
        let mut own = self.oracle.blocks.keys().rev().filter(|id| id.account == owner);
        own.find(|id| self.can_prove(host, id)).map_or(0, |id| id.seq + 1)
    }

    pub fn check_answer(&mut self, host: usize, order: &Order, id: BlockId) -> Checked {
        let keys = self.oracle.requests.entry(id).or_default();
        self.coverage.note_if(keys.contains(&order.request), Event::Retry);
        // On an old disk, another order can give a block that has been let out already. It is then the payment of either.
        if !self.oracle.blocks.contains_key(&id) {
            keys.clear();
        }
        keys.insert(order.request);
        let process = self.hosts[host].process();
        process.observed.answers.push(id);
        let block = match process.device.light_wallet() {
            Some(wallet) => wallet.held().block(&id),
            None => process.device.lattice().find(&id).map(|at| process.device.lattice().block(at)),
        };
        let body = block.map(|block| block.body);
        let is_right = |body| matches!(body, Body::Send { to, amount, .. } if (to, amount) == (order.to, order.amount));
        ensure!(body.is_none_or(is_right), "{order:?} was answered with {id:?}, which is another payment");
        Ok(())
    }

    /// Notes what a device that is crashing had signed since its last flush.
    pub fn note_unreleased(&mut self, host: usize) {
        let owner = self.hosts[host].address;
        let Some(process) = &self.hosts[host].process else { return };
        let mut ids: Vec<BlockId> = match process.device.lattice_if_full() {
            Some(lattice) => {
                lattice.refs(process.observed.held.len() as u32..lattice.len()).map(|at| lattice.id(at)).collect()
            }
            None => super::light::wallet(&self.hosts[host]).held().blocks_of(owner).map(|(id, _)| id).collect(),
        };
        ids.retain(|id| id.account == owner && !self.oracle.blocks.contains_key(id));
        self.oracle.unreleased.extend(ids);
    }

    /// A hostile host may sign what it likes in its own account. Only a forger has anything to claim.
    pub(super) fn note_hostile_blocks(&mut self, host: usize) {
        let owner = self.hosts[host].address;
        let Some(lattice) = self.hosts[host].process().device.lattice_if_full() else { return };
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
        let (lattice, told, light) = (process.device.lattice_if_full(), process.observed.told, &process.observed.light);
        let has_compared = told.is_some() || light.least_reported.is_some();
        ensure!(!is_fresh || has_compared, "{name} signed {id:?} before comparing its chain with a peer's");
        if is_fresh && light.has_lost_disk {
            // It needs only one answer, and may have replaced the queries of the others.
            let reported = light.least_reported;
            ensure!(reported.is_some(), "{name} lost its disk, and signed {id:?} before a certified node answered");
            ensure!(reported <= Some(id.seq), "{name} signed {id:?}, though every certified node knew a later block");
            self.coverage.note(Event::LightRestored);
        }

        let prev = block.prev_id().expect("an open is never signed by a device");
        let own = || self.oracle.blocks.keys().filter(|other| other.account == id.account);
        let has_forked = own().zip(own().skip(1)).any(|(a, b)| a.seq == b.seq);
        for rival in self.oracle.children(&prev) {
            let is_held = lattice.and_then(|lattice| lattice.find(&rival)).is_some_and(|rival| Some(rival) < at)
                || light.blocks.contains(&rival);
            ensure!(forgotten.contains(&rival.hash), "{name} signed {id:?}, though no fault took {rival:?} from it");
            ensure!(!is_fresh || !is_held, "{name} signed {id:?}, though it held {rival:?}");
            // Once there are two branches, a long chain elsewhere says nothing of this one.
            let knew_better = is_fresh && !has_forked && told.max(light.least_reported) > Some(id.seq);
            ensure!(!knew_better, "{name} signed {id:?}, though a peer had told it of {rival:?}");
            self.coverage.note(Event::Accident);
        }
        self.coverage.note_if(prev.seq > 1 && forgotten.contains(&prev.hash), Event::Remembered);

        if let Body::Send { .. } = block.body {
            self.coverage.note(Event::Payment);
            let request = self.oracle.requests.get(&id).and_then(|keys| keys.first().copied());
            let request =
                request.ok_or_else(|| Violation(format!("{name} holds {id:?}, which no client asked for")))?;
            // A lost disk may take the key with it. Even then, one chain never has the same payment twice.
            let is_repeated = |twin: &BlockId| {
                let mut chain = self.oracle.chain(&prev);
                chain.any(|(id, old)| id == twin && payee_and_amount(old) == payee_and_amount(block))
            };
            let twins = own().filter(|other| self.oracle.requests.get(other).is_some_and(|it| it.contains(&request)));
            let twins = twins.filter(|twin| !forgotten.contains(&twin.hash) || is_repeated(twin));
            for twin in Vec::from_iter(twins.copied()) {
                // It must be the payment of another order that gave it.
                let keys = self.oracle.requests.entry(twin).or_default();
                keys.remove(&request);
                ensure!(!keys.is_empty(), "{name} signed both {twin:?} and {id:?} for one idempotency key");
            }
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
