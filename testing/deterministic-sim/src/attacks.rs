//! Planned attacks by a cheat and his accomplice. Most of them once stopped finality, or made money from nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Hash, Verdict, plain};
use kestrel_node::Message;
use kestrel_sync::gossip::{self, Name};
use kestrel_wallet::Order;

use crate::world::World;
use crate::{Checked, Event};

/// One more block than a single message may carry under one signature.
const LONG_BRANCH: usize = 4097;

/// Who takes part in an attack: two indices of [`World::cheats`], and the honest host whose goods they want.
#[derive(Clone, Copy)]
struct Cast {
    cheat: usize,
    accomplice: usize,
    stall: usize,
}

const ATTACKS: [fn(&mut World, Cast); 10] = [
    World::one_cent,
    World::mule,
    World::uncover_invented_source,
    World::bounce_at_ledger,
    World::withhold_source,
    World::reveal_upstream_late,
    World::twins,
    World::knot,
    World::crowd,
    World::claim_dead_id_twice,
];

fn send(to: Address, cents: u64, minute: u32) -> Body {
    Body::send(to, Amount::try_from(cents.max(1)).expect("no balance exceeds all the money"), minute)
}

impl World {
    pub fn attack(&mut self) -> Checked {
        let cast = self.cast();
        ATTACKS[self.random.below(ATTACKS.len())](self, cast);
        Ok(())
    }

    fn cast(&mut self) -> Cast {
        let accomplice = self.plan.cheats + self.random.below(self.plan.accomplices);
        Cast { cheat: self.random.below(self.plan.cheats), accomplice, stall: self.wallet(1) }
    }

    /// The cheat double spends one cent to his accomplice, who buys goods for all that he has and that cent.
    fn one_cent(&mut self, cast: Cast) {
        self.coverage.note(Event::OneCent);
        self.pay_and_take_back(cast, 1);
    }

    /// The accomplice's purchase is covered, until the fork leaves it waiting for a source that will never come. So
    /// may the stall's own payments be.
    fn uncover_invented_source(&mut self, cast: Cast) {
        let source = self.invented_id();
        self.claim(cast.accomplice, source);
        let cents = self.amount().cents();
        let (purchase, rival) = self.pay_and_take_back(cast, cents);
        self.spend_onward_before_rival(cast, purchase, rival);
    }

    /// The stall claims the purchase by hand, though it is risky. She spends all that she has, and is then shown the rival.
    fn spend_onward_before_rival(&mut self, cast: Cast, purchase: BlockId, rival: BlockId) {
        self.on(cast.stall, Duration::from_millis(100), move |world| {
            let device = &mut world.hosts[cast.stall].process().device;
            _ = device.claim_anyway(purchase);
            world.flush(cast.stall)?;
            let Some(process) = &world.hosts[cast.stall].process else { return Ok(()) };
            let device = &process.device;
            let view = device.view().expect("a stall has an owner");
            let (payment, balance, may_sign) = (view.payment(&purchase), view.balance().cents, device.may_sign());
            drop(view);
            if world.is_healed || payment.as_ref().is_some_and(|it| it.judgement.is_final) {
                return Ok(());
            }
            let is_hers = payment.is_some_and(|it| it.claimed_at.is_some() && it.judgement.verdict == Verdict::Applied);
            let (true, Ok(amount)) = (is_hers && may_sign, Amount::try_from(balance)) else {
                world.spend_onward_before_rival(cast, purchase, rival);
                return Ok(());
            };
            let order = Order { request: Hash(world.random.bytes()), to: purchase.account, amount, minute: 0 };
            world.hosts[cast.stall].orders.push(order);
            world.submit(cast.stall, order)?;
            world.show(rival, cast.stall, Duration::ZERO);
            world.flush(cast.stall)
        });
    }

    /// Returns the accomplice's purchase, and the rival of the payment that funds it.
    fn pay_and_take_back(&mut self, Cast { cheat, accomplice, stall }: Cast, cents: u64) -> (BlockId, BlockId) {
        let (base, to) = (self.winning_head(cheat).0, self.cheats[accomplice].address);
        // The rival may be a receive that waits for ever, and so is never final itself.
        let source = self.random.percent(20).then(|| self.invented_id());
        let rival = |minute| source.map_or(send(base.account, 1, minute), |source| Body::Receive { source });
        let loses =
            |minute: &u32| self.id_after(&base, send(to, cents, *minute)) > self.id_after(&base, rival(*minute));
        let minute = (0..).find(loses).expect("one try in two succeeds");
        let payment = self.sign(&base, send(to, cents, minute));
        self.show(payment, stall, Duration::ZERO);
        self.claim(accomplice, payment);
        let purchase = self.spend_all(accomplice, stall);
        let rival = self.sign(&base, rival(minute));
        self.show_sometime(rival);
        (purchase, rival)
    }

    /// Only a ledger sees the rival, and last of all, so that it may reject the purchase before it anchors the rival.
    /// If it then forgets that, the payment wins again, and the accomplice keeps both the goods and the money.
    fn bounce_at_ledger(&mut self, Cast { cheat, accomplice, stall }: Cast) {
        let (mut base, to) = (self.winning_head(cheat).0, self.cheats[accomplice].address);
        for _ in 0..self.random.within(0..=20) {
            base = self.sign(&base, send(base.account, 1, 0));
        }
        let mut rivals = [0, 1].map(|minute| send(to, 100, minute));
        rivals.sort_by_cached_key(|body| self.id_after(&base, body.clone()));
        let [rival, payment] = rivals;
        let payment = self.sign(&base, payment);
        let claim = self.claim(accomplice, payment);
        let purchase = self.sign(&claim, send(self.hosts[stall].address, self.winning_head(accomplice).1, 0));
        let rival = self.sign(&base, rival);
        [purchase, payment, rival].into_iter().for_each(|head| self.show(head, self.plan.wallets, Duration::ZERO));
        let delay = self.some_delay();
        self.show(payment, stall, delay);
        // A second ledger process must learn of the rival from the database.
        self.show(payment, self.plan.honest() - 1, Duration::ZERO);
    }

    /// Only one ledger sees a payment, its claim, and a rival that cannot be anchored, since it waits for an invented source.
    pub fn claim_loser_of_waiting_rival(&mut self) -> Checked {
        let (Cast { cheat, accomplice, .. }, source) = (self.cast(), self.invented_id());
        let (base, to) = (self.claim(cheat, source), self.cheats[accomplice].address);
        let bodies = |minute| [1, 1_000_000].map(|cents| send(to, cents, minute));
        let loses =
            |[payment, rival]: &[Body; 2]| self.id_after(&base, payment.clone()) > self.id_after(&base, rival.clone());
        let [payment, rival] = (0..).map(bodies).find(loses).expect("one try in two succeeds");
        let payment = self.sign(&base, payment);
        let (claim, rival) = (self.claim(accomplice, payment), self.sign(&base, rival));
        [rival, payment, claim].into_iter().for_each(|head| self.show(head, self.plan.wallets, Duration::ZERO));
        Ok(())
    }

    /// The cheat pays the same money to his accomplice many times, each with a lower hash than the last, and the
    /// accomplice spends each payment at one stall.
    fn mule(&mut self, Cast { cheat, accomplice, stall }: Cast) {
        self.coverage.note(Event::Mule);
        let base = if self.random.percent(70) { self.winning_head(cheat).0 } else { self.any_base(cheat) };
        let (to, cents, gap) = (self.cheats[accomplice].address, self.amount().cents(), self.some_delay());
        let mut rivals: Vec<Body> = (0..self.random.skewed(2..=24) as u32).map(|it| send(to, cents, it)).collect();
        rivals.sort_by_cached_key(|body| std::cmp::Reverse(self.id_after(&base, body.clone())));
        let gap = gap / rivals.len() as u32;
        for (body, turn) in rivals.into_iter().zip(0..) {
            let payment = self.sign(&base, body);
            self.show(payment, stall, gap * turn);
            let claim = self.claim(accomplice, payment);
            let purchase = self.sign(&claim, send(self.hosts[stall].address, cents, 0));
            self.show(purchase, stall, gap * turn);
        }
    }

    /// One of the two pays the other, who spends it. The source is shown late, or to the stall alone, or never.
    fn withhold_source(&mut self, Cast { cheat, accomplice, stall }: Cast) {
        let [payer, payee] = if self.random.percent(50) { [cheat, accomplice] } else { [accomplice, cheat] };
        let (head, balance) = self.winning_head(payer);
        let source = self.sign(&head, send(self.cheats[payee].address, balance / 2, 0));
        self.claim(payee, source);
        let purchase = self.spend_all(payee, stall);
        self.show_sometime(purchase);
        match self.random.below(3) {
            0 => self.show_sometime(source),
            1 => self.show(source, stall, Duration::ZERO),
            _ => {}
        }
    }

    /// The first cheat makes so many honest payments of a cent, and shows them to the ledger.
    pub fn pay_cents(&mut self, count: usize) {
        let ((mut head, _), payee) = (self.winning_head(0), self.cheats[self.plan.cheats].address);
        for _ in 0..count {
            head = self.sign(&head, send(payee, 1, 0));
        }
        self.show(head, self.plan.wallets, Duration::ZERO);
    }

    /// One accomplice pays another. The ledger is shown what that one buys, and its money only a moment after a short deadline has forced it.
    pub fn force_send_whose_money_follows(&mut self) {
        let (payer, payee, stall) = (self.plan.cheats, self.plan.cheats + 1, self.wallet(1));
        let (head, _) = self.winning_head(payer);
        let source = self.sign(&head, send(self.cheats[payee].address, 50, 0));
        self.claim(payee, source);
        let (purchase, ledger) = (self.spend_all(payee, stall), self.plan.wallets);
        self.show(purchase, ledger, Duration::ZERO);
        self.show(source, ledger, Duration::from_secs(2));
    }

    /// A purchase waits for a source. That is shown only when most of the deadline has passed, and then waits itself.
    fn reveal_upstream_late(&mut self, Cast { cheat, accomplice, stall }: Cast) {
        let invented = BlockId { account: Address(self.random.bytes()), ..self.invented_id() };
        let claim = self.claim(accomplice, invented);
        let cents = self.winning_head(accomplice).1.saturating_add(1).min(Amount::MOST);
        let source = self.sign(&claim, send(self.cheats[cheat].address, cents, 0));
        let claim = self.claim(cheat, source);
        let cents = self.winning_head(cheat).1.saturating_add(1).min(Amount::MOST);
        let purchase = self.sign(&claim, send(self.hosts[stall].address, cents, 0));
        self.show(purchase, self.plan.wallets, Duration::ZERO);
        let delay =
            self.plan.settings.deadline.map_or(Duration::MAX, |it| it * 3 / 4).min(self.plan.fault_phase - self.now);
        self.show(source, self.plan.wallets, delay);
    }

    /// Two rivals whose short names collide go to different hosts, and a claim of one of them pays the stall. They may
    /// follow a block that was never signed.
    fn twins(&mut self, Cast { cheat, accomplice, stall }: Cast) {
        let mut base = self.any_base(cheat);
        if self.random.percent(30) {
            let made_up = BlockId { hash: Hash(self.random.bytes()), ..base };
            base = self.sign(&made_up, send(base.account, 1, 0));
        }
        let claimant = if self.random.percent(50) { cheat } else { accomplice };
        let (to, cents) = (self.cheats[claimant].address, self.amount().cents());
        let twins = self.grind(&base, |minute| send(to, cents, minute)).map(|body| self.sign(&base, body));
        self.show_sometime(twins[0]);
        if self.random.percent(50) {
            self.show_sometime(twins[1]);
        } else {
            self.show(twins[1], stall, Duration::ZERO);
        }
        self.claim(claimant, twins[1]);
        self.spend_all(claimant, stall);
    }

    /// A birthday search, of about 80,000 hashes, for two bodies whose ids collide in 32 bits.
    fn grind(&mut self, base: &BlockId, body: impl Fn(u32) -> Body) -> [Body; 2] {
        let word = |id: BlockId, at: usize| u32::from_le_bytes(std::array::from_fn(|i| id.hash.0[at + i]));
        let kind = self.random.below(3);
        let mut seen = BTreeMap::new();
        let pair = (0..).find_map(|minute| {
            let id = self.id_after(base, body(minute));
            // They share the start of their hashes, or the end, or their ends cancel out in a sum.
            let own = word(id, if kind == 0 { 0 } else { 28 });
            let other = seen.get(&if kind == 2 { own.wrapping_neg() } else { own }).copied();
            seen.insert(own, minute);
            other.map(|other| [other, minute])
        });
        self.coverage.note(Event::GroundCollision);
        pair.expect("32 bits collide").map(body)
    }

    /// Gossip salts its short names, so a cheat's collision works only if he guesses the salt. Here he does: a block is
    /// announced to a host by the name of the rival that this host holds.
    pub fn collide_names(&mut self, to: usize, message: &Message) -> Option<Message> {
        let Message::Gossip(gossip::Message::Have(names)) = message else { return None };
        let lattice = self.hosts[to].process.as_ref()?.device.lattice_if_full()?;
        let rival = |name: &Name| {
            let Name::Short { account, seq, salt, .. } = *name else { return None };
            let cheat = self.cheats.iter().find(|cheat| cheat.address.0.starts_with(&account))?;
            let rival = lattice.at_seq(lattice.account(&cheat.address)?, seq).next()?;
            name.find(lattice).is_none().then(|| Name::short(&lattice.id(rival), salt))
        };
        let collided: Vec<_> = names.iter().map(|(name, hops)| (rival(name).unwrap_or(*name), *hops)).collect();
        self.coverage.note_if(collided != *names, Event::LuckyCollision);
        Some(Message::Gossip(gossip::Message::Have(collided)))
    }

    /// The rival of the cheat's payment claims money that the accomplice paid out of that very payment.
    fn knot(&mut self, Cast { cheat, accomplice, stall }: Cast) {
        self.coverage.note(Event::Knot);
        let (base, balance) = self.winning_head(cheat);
        let payment = self.sign(&base, send(self.cheats[accomplice].address, balance, 0));
        self.show(payment, stall, Duration::ZERO);
        self.claim(accomplice, payment);
        let (head, balance) = self.winning_head(accomplice);
        let source = self.sign(&head, send(base.account, balance, 0));
        self.show(source, stall, Duration::ZERO);
        let rival = self.sign(&base, Body::Receive { source });
        self.show_sometime(rival);
    }

    /// Sends to addresses that start as the stall's does, and receives from them.
    fn crowd(&mut self, Cast { cheat, stall, .. }: Cast) {
        self.coverage.note(Event::Crowd);
        let mut head = self.winning_head(cheat).0;
        for _ in 0..self.random.skewed(1..=20) {
            let (mut alike, shared) = (Address(self.random.bytes()), self.random.within(8..=31) as usize);
            alike.0[..shared].copy_from_slice(&self.hosts[stall].address.0[..shared]);
            let source = BlockId { account: alike, ..self.invented_id() };
            let body = if self.random.percent(80) { send(alike, 1, 0) } else { Body::Receive { source } };
            head = self.sign(&head, body);
        }
        self.show_sometime(head);
    }

    /// Two receives name an id that nobody signed, and that is dead once the cheat's grant is anchored. They prove that he
    /// cheated, whether they arrive before that or after.
    fn claim_dead_id_twice(&mut self, Cast { cheat, .. }: Cast) {
        let mut head = self.winning_head(cheat).0;
        let source = BlockId { seq: 1, hash: Hash(self.random.bytes()), ..head };
        for _ in 0..2 {
            head = self.sign(&head, Body::Receive { source });
        }
        self.show_sometime(head);
    }

    /// A branch from the cheat's `open`, too long for one message and with one signature, whose last block is claimed.
    /// The victim holds it as if a bundle had brought it.
    pub fn long_branch(&mut self) -> Checked {
        let Cast { cheat, accomplice, stall } = self.cast();
        if self.hosts[stall].process.as_ref().is_none_or(|process| process.device.is_storage_full()) {
            return Ok(());
        }
        self.coverage.note(Event::LongBranch);
        let (mut head, to) = (self.cheats[cheat].blocks[0], self.cheats[accomplice].address);
        for _ in 0..LONG_BRANCH {
            head = self.oracle.register(&self.fixture.network, &Block::after(&head, send(to, 1, 0)));
        }
        self.insert_branch(stall, &head);
        self.claim(accomplice, head);
        self.spend_all(accomplice, stall);
        Ok(())
    }

    fn insert_branch(&mut self, host: usize, head: &BlockId) {
        trace!(self, "{} is given the branch of {head:?}", self.hosts[host].name);
        let (blocks, proof) = self.branch(head);
        self.hosts[host].process().device.admit(|lattice| {
            for block in &blocks {
                let id = lattice.network().id(block);
                lattice.insert_with_proof(&id, block, (id == *head).then_some(&proof));
            }
        });
        self.flush_soon(host);
    }

    fn claim(&mut self, who: usize, source: BlockId) -> BlockId {
        let head = self.winning_head(who).0;
        let is_claimed = self.oracle.chain(&head).any(|(_, block)| block.source_id() == Some(source));
        // A second receive would prove an accomplice a cheat.
        if is_claimed { head } else { self.sign(&head, Body::Receive { source }) }
    }

    fn spend_all(&mut self, who: usize, stall: usize) -> BlockId {
        let (head, balance) = self.winning_head(who);
        let purchase = self.sign(&head, send(self.hosts[stall].address, balance, 0));
        self.show(purchase, stall, Duration::ZERO);
        purchase
    }

    /// Where a cheat's chain would end, and with what balance, if all that was ever signed were known.
    fn winning_head(&self, who: usize) -> (BlockId, u64) {
        let (outcome, cheat) = (plain::decide(self.oracle.signed(), &[], &[]), &self.cheats[who]);
        let winners = cheat.blocks.iter().filter(|id| outcome.statuses[id].verdict != Verdict::Lost);
        (winners.max().copied().unwrap_or(cheat.last()), outcome.balances[&cheat.address].0)
    }

    fn id_after(&self, prev: &BlockId, body: Body) -> BlockId {
        self.fixture.network.id(&Block::after(prev, body))
    }
}
