//! The payments, the ledger that follows them days later, and plain accounts to check the node against.

use std::collections::{BTreeMap, VecDeque};

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{
    Acct, Amount, Block, BlockId, BlockStore, BlsSignature, Body, Certificate, Checkpoint, Enrolment, Hash, Lattice,
    Ref, Signature, Signed, StoredProof, Verdict,
};
use rand::prelude::*;
use serde::{Deserialize, Serialize};

pub const DAY: u64 = 86_400;
/// The node's own account, which is the busiest.
pub const OWNER: u64 = 1;
const GRANT: u64 = 1 << 40;
const FIRST_MINUTE: u64 = 30_000_000;

/// What the node must be able to say at the end.
#[derive(Default, Serialize, Deserialize)]
pub struct Expected {
    /// Each account's height and balance.
    pub accounts: Vec<(u32, u64)>,
    /// One payment in ten thousand, and each rejected block: its id, its verdict's name and what it moved.
    pub blocks: Vec<(BlockId, String, u64)>,
}

pub struct Valley {
    dice: StdRng,
    payments_a_day: u64,
    pub expected: Expected,
    /// The payments that will be claimed later, by the second: payee, send and amount.
    claims: BTreeMap<u64, Vec<(usize, BlockId, u64)>>,
    /// How many blocks there were at the end of each second that is not settled, and of the last that is.
    ends: VecDeque<u32>,
}

/// Opens the accounts, pays each a grant, and anchors all that. `with` runs each step on the node's lattice.
pub fn enrol<T, S: BlockStore>(
    node: &mut T,
    fixture: &Fixture,
    accounts: u32,
    with: impl Fn(&mut T, &mut dyn FnMut(&mut Lattice<S>)),
) {
    let (mut dice, agency) = (StdRng::seed_from_u64(0), Acct(accounts));
    for account in 0..=accounts {
        let registrar =
            Some(Certificate { key: *fixture.network.agency(), signature: Signature([1; 64]), terms: None });
        let mut enrolment = Enrolment { voucher: Signature([1; 64]), registrar, ..Enrolment::default() };
        dice.fill(&mut enrolment.key.0);
        let open = match account {
            0 => fixture.open(OWNER),
            _ if account == accounts => fixture.open(0),
            _ => Block::open(enrolment),
        };
        with(node, &mut |lattice| _ = lattice.insert(&fixture.network.id(&open), &open, None));
    }
    with(node, &mut |lattice| _ = append(lattice, agency, mint(GRANT * u64::from(accounts))));
    for account in (0..accounts).map(Acct) {
        with(node, &mut |lattice| {
            let source = append(lattice, agency, send(lattice.address(account), GRANT));
            append(lattice, account, Body::Receive { source });
        });
    }
    for start in (0..3 * accounts + 2).step_by(20_000) {
        with(node, &mut |lattice| anchor(lattice, fixture, start..start + 20_000));
    }
}

impl Valley {
    pub fn new(lattice: &Lattice<impl BlockStore>, accounts: u32, payments_a_day: u64, seed: u64) -> Self {
        let expected = Expected { accounts: vec![(2, GRANT); accounts as usize], blocks: Vec::new() };
        let (dice, ends) = (StdRng::seed_from_u64(seed), VecDeque::from([lattice.len()]));
        Self { dice, payments_a_day, expected, claims: BTreeMap::new(), ends }
    }

    /// Makes one second's payments and claims. `commit` is called after each block, as if each had come alone.
    pub fn pay<S: BlockStore>(&mut self, lattice: &mut Lattice<S>, second: u64, commit: impl Fn(&mut Lattice<S>)) {
        for _ in self.payments_a_day * second / DAY..self.payments_a_day * (second + 1) / DAY {
            self.payment(lattice, second);
            commit(lattice);
        }
        for (payee, source, moved) in self.claims.remove(&second).unwrap_or_default() {
            self.sign(lattice, payee, Body::Receive { source }, moved as i64);
            commit(lattice);
        }
        self.ends.push_back(lattice.len());
    }

    /// Anchors the oldest second that is not settled.
    pub fn settle(&mut self, lattice: &mut Lattice<impl BlockStore>, fixture: &Fixture) {
        let start = self.ends.pop_front().unwrap();
        anchor(lattice, fixture, start..self.ends[0]);
    }

    /// Some accounts are far busier than others, and a few stalls get most of the payments.
    fn payment(&mut self, lattice: &mut Lattice<impl BlockStore>, second: u64) {
        let accounts = self.expected.accounts.len() as f64;
        let to_stall = self.dice.random_bool(0.7);
        let [payer, payee] = [accounts, if to_stall { accounts / 40.0 } else { accounts }]
            .map(|among| (self.dice.random::<f64>().powf(1.5) * among) as usize)
            // An account's number says nothing of how busy it is.
            .map(|rank| rank * 1_000_003 % accounts as usize);
        let (mut cents, mut verdict) = (10_f64.powf(self.dice.random_range(1.3..4.3)) as u64, Verdict::Applied);
        let mishap = self.dice.random_range(0..100_000);
        let balance = self.expected.accounts[payer].1;
        cents = if mishap == 0 { Amount::MOST } else { cents };
        verdict = if cents > balance { Verdict::Unfunded } else { verdict };

        let (to, minute) = (lattice.address(Acct(payee as u32)), (FIRST_MINUTE + second / 60) as u32);
        let moved = cents.min(balance);
        let id = self.sign(lattice, payer, Body::send(to, cents.try_into().unwrap(), minute), -(moved as i64));
        if mishap < 11 {
            self.expected.blocks.push((id, verdict.name().into(), moved));
        }
        // Most payees are there. The others claim within minutes, or hours, or never.
        let delay = match self.dice.random_range(0..10_000) {
            0 => None,
            1..500 => Some(self.dice.random_range(0..DAY / 2)),
            500..2500 => Some(self.dice.random_range(0..600)),
            _ => Some(0),
        };
        delay.into_iter().for_each(|delay| self.claims.entry(second + delay).or_default().push((payee, id, moved)));

        if mishap == 11 {
            // A rival turns up for some settled place.
            let cheat = Acct(self.dice.random_range(0..accounts as u32));
            let before = lattice.winner(cheat, self.dice.random_range(0..lattice.anchored(cheat) - 1)).unwrap();
            let rival = Block::after(&lattice.id(before), send(to, cents));
            self.expected.blocks.push((insert(lattice, &rival), Verdict::Lost.name().into(), 0));
        }
    }

    fn sign(&mut self, lattice: &mut Lattice<impl BlockStore>, account: usize, body: Body, change: i64) -> BlockId {
        let (height, balance) = &mut self.expected.accounts[account];
        (*height, *balance) = (*height + 1, balance.strict_add_signed(change));
        append(lattice, Acct(account as u32), body)
    }
}

fn append(lattice: &mut Lattice<impl BlockStore>, account: Acct, body: Body) -> BlockId {
    insert(lattice, &Block::after(&lattice.id(lattice.winners(account).last().unwrap()), body))
}

/// With both signatures, as filler of the true size.
pub fn insert(lattice: &mut Lattice<impl BlockStore>, block: &Block) -> BlockId {
    let proof = StoredProof::Signed(Signed { signature: Signature([1; 64]), bls: Some(BlsSignature([1; 48])) });
    let id = lattice.network().id(block);
    lattice.insert(&id, block, Some(&proof));
    id
}

/// Anchors the winners among these blocks, under a real signature.
fn anchor(lattice: &mut Lattice<impl BlockStore>, fixture: &Fixture, blocks: std::ops::Range<u32>) {
    let winners = lattice.refs(blocks).filter(|at| !lattice.status(*at).is_final);
    let last: BTreeMap<Acct, Ref> = winners.map(|at| (lattice.fields(at).account, at)).collect();
    let mut heads: Vec<BlockId> = last.into_values().map(|at| lattice.id(at)).collect();
    heads.sort_unstable();
    let (number, prev): (u64, Hash) = lattice.last_checkpoint();
    lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, heads));
    lattice.update();
    assert_eq!(lattice.last_checkpoint().0, number + 1);
}
