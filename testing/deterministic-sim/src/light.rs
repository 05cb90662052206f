//! What differs for a host that runs a light wallet: its first disk, and what cheats say to it.

use std::time::Duration;

use kestrel_lattice::{Address, Block, BlockId, Body, Network, Proof, StoredProof};
use kestrel_light::{Hello, Purpose, Record, Update};
use kestrel_node::Message;
use kestrel_proof::{Base, Evidence, Run, RunProof};
use kestrel_store::{MemoryDisk, RecordLog};
use kestrel_wallet::Identity;

use crate::host::Host;
use crate::world::World;
use crate::{Checked, Event};

/// The number of the fixture's key that the eavesdropper has.
const EAVESDROPPER: u64 = 200;

pub fn open_log(disk: &mut MemoryDisk, owner: &Address) -> Option<(RecordLog<MemoryFile>, Vec<Record>)> {
    RecordLog::open(disk, format!("light-{owner}.log")).ok()
}

type MemoryFile = <MemoryDisk as kestrel_store::Disk>::File;

impl Host {
    /// Gives its disk its own chain and the agency's, as if a full node had once answered for its account.
    pub fn provision_light(&mut self, network: &Network, history: &[(BlockId, Block, Option<StoredProof>)]) {
        let (agency, mut evidence) = (history[0].0.account, Evidence::default());
        for (_, block, proof) in history.iter().filter(|(id, ..)| [agency, self.address].contains(&id.account)) {
            match (&block.body, block.prev_id().zip(proof.as_ref())) {
                (Body::Open(enrolment), _) => evidence.bases.push(Base::Open(enrolment.clone())),
                (body, Some((after, StoredProof::Signed(signed)))) => evidence.runs.push(Run {
                    after,
                    bodies: vec![body.clone()],
                    proof: Some(RunProof::Signed(*signed)),
                }),
                _ => unreachable!("the history is signed"),
            }
        }
        let verified = evidence.verify(network, |_| None, |_| false).expect("the history is true");
        let (mut log, _) = open_log(&mut self.disk, &self.address).expect("an empty disk opens");
        let written = log.append(&[Record::Evidence(verified), Record::Restored]).and_then(|()| log.sync());
        written.expect("a sound disk takes it");
        self.backups.push(self.disk.copy());
    }
}

impl World {
    /// Keeps the evidence or the state root in an honest host's message.
    pub fn overhear(&mut self, from: usize, message: &Message) {
        if let Message::Light(kestrel_light::Message::Update(update)) = message
            && from < self.plan.honest()
            && !update.evidence.is_empty()
        {
            self.overheard.push(update.evidence.clone());
        }
        if let Message::Light(kestrel_light::Message::Root(root)) = message
            && from < self.plan.honest()
            && !self.overheard_roots.contains(root)
        {
            self.overheard_roots.push(*root);
        }
    }

    /// An eavesdropper shows a wallet evidence and state roots that are true, but old, out of order and meant for others. An old
    /// payment that she has claimed already must not look new, even if she has lost her disk since.
    pub fn replay_evidence(&mut self) -> Checked {
        let victim = self.random.below(self.plan.wallets);
        let mut messages = vec![greeting()];
        for _ in 0..self.random.skewed(1..=40) {
            let evidence = self.random.pick(&self.overheard).cloned().unwrap_or_default();
            messages.push(update(Purpose::Owners, evidence));
            if self.random.percent(30)
                && let Some(root) = self.random.pick(&self.overheard_roots)
            {
                self.coverage.note(Event::RootReplayed);
                messages.push(Message::Light(kestrel_light::Message::Root(*root)));
            }
        }
        self.on(victim, Duration::ZERO, move |world| {
            trace!(world, "an eavesdropper replays to {}", world.hosts[victim].name);
            messages.iter().for_each(|message| trace!(world, "  {}", describe(&world.fixture.network, message)));
            world.coverage.note(Event::Replayed);
            world.drop_in(victim, world.fixture.key(EAVESDROPPER).public(), &messages);
            Ok(())
        });
        Ok(())
    }
}

fn greeting() -> Message {
    let hello = Hello { is_light: true, distance: None, salt: 0, cheats: Default::default() };
    Message::Light(kestrel_light::Message::Hello(hello))
}

fn update(purpose: Purpose, evidence: Evidence) -> Message {
    Message::Light(kestrel_light::Message::Update(Box::new(Update { purpose, evidence, positions: Vec::new() })))
}

/// A cheat's branch, as a light wallet would be asked to witness it. It starts from his `open`, which is the oldest
/// state that he can replay.
pub fn hand_over(cheat: &Identity, head: BlockId, blocks: &[Block], proof: Proof) -> Vec<Message> {
    let Proof::Signed(signed) = proof else { unreachable!("a cheat signs his branch") };
    let blocks = &blocks[usize::from(blocks[0].seq == 0)..];
    let (after, bodies) = (blocks[0].prev_id().expect("it is no open"), blocks.iter().map(|it| it.body.clone()));
    let evidence = Evidence {
        roots: Vec::new(),
        bases: Vec::from_iter(cheat.enrolment.clone().map(Box::new).map(Base::Open)),
        runs: vec![Run { after, bodies: bodies.collect(), proof: Some(RunProof::Signed(signed)) }],
    };
    vec![greeting(), update(Purpose::Keep(head), evidence)]
}

/// A message as a line of the trace. An update is mostly hashes and signatures, which are left out.
pub fn describe(network: &Network, message: &Message) -> String {
    let Message::Light(kestrel_light::Message::Update(update)) = message else {
        return format!("{:.300}", format!("{message:?}"));
    };
    let bases = update.evidence.bases.iter().map(|base| match base {
        Base::Open(enrolment) => format!("open {:?}", enrolment.key.address()),
        Base::Leaf(_, proof) => format!("leaf {:?} at {}", proof.leaf.head, proof.number),
    });
    let last = |run: &Run| run.blocks(network).last().map_or(run.after, |(id, _)| id);
    let runs = update.evidence.runs.iter().map(|run| format!("run {}..={:?}", run.after.seq + 1, last(run)));
    let positions = update.positions.iter().map(|it| {
        let account = Address(std::array::from_fn(|i| it.account[i % 8]));
        let (base, heads) =
            (it.base.map(|(number, seq, _)| (number, seq)), Vec::from_iter(it.heads.iter().map(|it| it.0)));
        let flags =
            [(it.is_answer, " answer"), (it.is_confirmed, " confirmed")].map(|(is, word)| if is { word } else { "" });
        format!("{account:?} {:?} base {base:?} heads {heads:?}{}", it.interest, flags.concat())
    });
    format!("{:?}: {}", update.purpose, Vec::from_iter(bases.chain(runs).chain(positions)).join("; "))
}
