//! An unruly economy, and databases of every kind to settle it in.
#![allow(dead_code, clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::*;
use kestrel_ledger::testing::Notaries;
use kestrel_ledger::*;
use kestrel_node::GatewayAnswer;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const ACCOUNTS: u64 = 6;
pub const SETTINGS: Settings = Settings { most: 5, listen: Duration::ZERO, ..Settings::DEFAULT };

/// Each account's key and address, which are slow to derive.
static KEYS: LazyLock<Vec<(SecretKey, Address)>> = LazyLock::new(|| {
    let fixture = Fixture::new(1);
    (0..ACCOUNTS).map(|account| (fixture.key(account), fixture.address(account))).collect()
});

/// Makes blocks at random: forks, overspending and bad claims among them.
pub struct Economy {
    pub fixture: Fixture,
    pub rng: ChaCha8Rng,
    pub blocks: Vec<(BlockId, Block, Option<StoredProof>)>,
}

impl Economy {
    pub fn new(seed: u64) -> Self {
        let fixture = Fixture::new(1);
        let mut economy = Self { fixture, rng: ChaCha8Rng::seed_from_u64(seed), blocks: Vec::new() };
        for account in 0..ACCOUNTS {
            economy.add(account, economy.fixture.open(account), true);
        }
        economy.add(0, Block::after(&economy.blocks[0].0, mint(1000)), true);
        economy
    }

    /// Adds runs of blocks, each signed only at its end.
    pub fn grow(&mut self, runs: usize) {
        for _ in 0..runs {
            let account = self.rng.random_range(0..ACCOUNTS);
            let address = KEYS[account as usize].1;
            let own: Vec<BlockId> = self.blocks.iter().map(|b| b.0).filter(|id| id.account == address).collect();
            let back = if self.rng.random_bool(0.3) { 6 } else { 1 };
            let mut prev = *own[own.len().saturating_sub(back)..].choose(&mut self.rng).unwrap();
            for left in (0..self.rng.random_range(1..4)).rev() {
                let body = self.body(address);
                prev = self.add(account, Block::after(&prev, body), left == 0);
            }
        }
    }

    fn body(&mut self, address: Address) -> Body {
        let recent = self.blocks.iter().rev().take(40);
        let offers: Vec<_> = recent.filter(|b| matches!(b.1.body, Body::Send { to, .. } if to == address)).collect();
        match offers.choose(&mut self.rng) {
            Some(offer) if self.rng.random_bool(0.5) => Body::Receive { source: offer.0 },
            _ => send(KEYS[self.rng.random_range(0..ACCOUNTS) as usize].1, self.rng.random_range(1..50)),
        }
    }

    fn add(&mut self, account: u64, block: Block, signed: bool) -> BlockId {
        let id = self.fixture.network.id(&block);
        let signature = signed.then(|| StoredProof::Signed(KEYS[account as usize].0.sign_block(&id)));
        match self.blocks.iter_mut().find(|held| held.0 == id) {
            Some(held) => assert_eq!(held.1, block),
            None => self.blocks.push((id, block, signature)),
        }
        id
    }

    pub fn show(&self, lattice: &mut Lattice<MemoryStore>) {
        for (id, block, signature) in &self.blocks {
            lattice.insert(id, block, signature.as_ref());
        }
        lattice.update();
    }
}

/// One ledger process, apart from its database. Its notaries are its own and start empty, so they hide no fault of that.
pub struct Process {
    pub lattice: Lattice<MemoryStore>,
    pub settlement: Settlement,
    pub notaries: Notaries,
    pub now: Duration,
    pub is_admitting: bool,
}

impl Process {
    pub fn new(fixture: &Fixture) -> Self {
        Self {
            lattice: Lattice::new(fixture.network.clone(), MemoryStore::default()),
            settlement: kestrel_ledger::testing::settlement(fixture, SETTINGS, Duration::ZERO),
            notaries: Notaries::new(fixture),
            now: Duration::ZERO,
            is_admitting: false,
        }
    }

    /// Starts its settlement anew, and empties its notaries. Its lattice stays.
    pub fn restart(&mut self, fixture: &Fixture, settings: Settings) {
        self.settlement = kestrel_ledger::testing::settlement(fixture, settings, self.now);
        self.notaries = Notaries::new(fixture);
    }

    pub fn prepare(&mut self) -> Option<Request> {
        self.now += SETTINGS.interval;
        self.notaries.prepare(&mut self.settlement, &self.lattice, self.now, self.is_admitting)
    }

    pub fn step(&mut self, database: &mut dyn Database) -> Result<(), DatabaseError> {
        self.prepare().map_or(Ok(()), |request| self.settlement.release(&mut self.lattice, request.run(database)))
    }

    /// Steps until a good many steps have changed nothing.
    pub fn finish(&mut self, database: &mut dyn Database) {
        loop {
            let before = (self.lattice.last_checkpoint(), database.tip().unwrap());
            (0..20).for_each(|_| self.step(database).unwrap());
            if before == (self.lattice.last_checkpoint(), database.tip().unwrap()) {
                return;
            }
        }
    }

    pub fn checkpoints(&self) -> Vec<Checkpoint> {
        (0..self.lattice.store().checkpoints()).map(|index| self.lattice.store().checkpoint(index)).collect()
    }
}

/// A linked gateway that has answered, with no list.
pub fn holding(gateway: Address, highest: u64) -> (Address, Option<GatewayAnswer>) {
    (gateway, Some(GatewayAnswer { highest, ..GatewayAnswer::default() }))
}

pub fn in_memory(network: &Network) -> Sqlite {
    Sqlite::create(Path::new(":memory:"), network).unwrap()
}

/// Adds a signed block to a ledger's lattice.
pub fn add(process: &mut Process, fixture: &Fixture, account: u64, after: BlockId, body: Body) -> BlockId {
    let block = Block::after(&after, body);
    let id = fixture.network.id(&block);
    process.lattice.insert(&id, &block, Some(&StoredProof::Signed(fixture.key(account).sign_block(&id))));
    process.lattice.update();
    id
}

/// The database posts exactly what `lattice` anchors, and suffices to rebuild it.
pub fn audit(database: &mut dyn Database, lattice: &Lattice<MemoryStore>) {
    let mut postings = Vec::new();
    while let page @ [_, ..] = &database.postings(postings.len() as u64, 50).unwrap()[..] {
        postings.extend_from_slice(page);
    }
    let mut accounts = BTreeMap::<Address, (u32, i64)>::new();
    for Posting { id, change, late, .. } in &postings {
        let at = lattice.find(id).unwrap();
        let is_posted = |id: BlockId| accounts.get(&id.account).is_some_and(|(height, _)| *height > id.seq);
        let is_early = lattice.block(at).source_id().is_some_and(|source| !is_posted(source));
        assert!(
            lattice.is_anchored(at)
                && *change == if is_early { 0 } else { lattice.change(at) + lattice.forfeited(at) as i64 }
        );
        let is_late = lattice.claim(at).is_some_and(|claim| is_posted(lattice.id(claim)));
        assert_eq!(late.map_or(0, |late| late.cents + late.forfeited), if is_late { lattice.moved(at) } else { 0 });
        let (height, balance) = accounts.entry(id.account).or_default();
        assert_eq!(*height, id.seq);
        (*height, *balance) = (*height + 1, *balance + change);
        if let Some(late) = late {
            accounts.get_mut(&late.payee).unwrap().1 += late.cents as i64;
        }
    }
    for (_, account) in lattice.accounts_in(0..=u64::MAX) {
        let posted = accounts.get(&lattice.address(account)).copied().unwrap_or_default();
        assert_eq!(posted, (lattice.anchored(account), lattice.final_balance(account) as i64));
    }

    let mut rebuilt = Lattice::new(lattice.network().clone(), MemoryStore::default());
    for number in 1..=lattice.last_checkpoint().0 {
        assert!(catch_up(database, &mut rebuilt, 1).unwrap(), "checkpoint {number} counts on the database alone");
    }
    assert_eq!(rebuilt.last_checkpoint(), lattice.last_checkpoint());
    for at in (0..rebuilt.len()).map(Ref) {
        assert!(rebuilt.record(at).seq == 0 || rebuilt.record(at).prev.is_some(), "parents come first");
    }
    for (_, account) in rebuilt.accounts_in(0..=u64::MAX) {
        for head in rebuilt.heads(account, rebuilt.len()) {
            let anchored = rebuilt.winners(account).take(rebuilt.anchored(account)).iter().any(|at| at == head);
            let provable = |at| rebuilt.stored_proof(at).is_some();
            assert!(anchored || provable(head), "a head is anchored or signed");
        }
    }
}

/// A place for database, which any number of connections can be made to.
pub enum Place {
    Sqlite(tempfile::TempDir),
    Postgres(Schema),
}

impl Place {
    /// A new, empty database of each kind that is to hand.
    pub fn all(network: &Network) -> Vec<Self> {
        let dir = tempfile::tempdir().unwrap();
        create(dir.path(), network).unwrap();
        let schema = Schema::new().inspect(|schema| Postgres::create(&schema.url, network).unwrap());
        std::iter::once(Self::Sqlite(dir)).chain(schema.map(Self::Postgres)).collect()
    }

    pub fn connect(&self) -> Box<dyn Database> {
        match self {
            Self::Sqlite(dir) => Box::new(Sqlite::in_folder(dir.path()).unwrap()),
            Self::Postgres(schema) => Box::new(Postgres::open(&schema.url, Replication::Waived).unwrap()),
        }
    }

    /// Runs SQL behind the ledger's back.
    pub fn execute(&self, sql: &str) -> Result<(), String> {
        match self {
            Self::Postgres(schema) => sql_on(&schema.url, sql).map(drop),
            Self::Sqlite(dir) => {
                let connection = rusqlite::Connection::open(dir.path().join("ledger.sqlite")).unwrap();
                connection.execute_batch(sql).map_err(|error| error.to_string())
            }
        }
    }
}

/// An empty schema in the database that `KESTREL_TEST_POSTGRES` names.
pub struct Schema {
    pub url: String,
    name: String,
}

impl Schema {
    pub fn new() -> Option<Self> {
        let url = std::env::var("KESTREL_TEST_POSTGRES").ok().filter(|url| !url.is_empty())?;
        let name = format!("test_{:x}", rand::random::<u64>());
        sql_on(&url, &format!("CREATE SCHEMA {name}")).unwrap();
        let joint = if url.contains('?') { '&' } else { '?' };
        Some(Self { url: format!("{url}{joint}options=-csearch_path%3D{name}"), name })
    }
}

impl Drop for Schema {
    fn drop(&mut self) {
        _ = sql_on(&self.url, &format!("DROP SCHEMA {} CASCADE", self.name));
    }
}

/// Runs SQL on PostgreSQL, and counts the rows that it returns.
pub fn sql_on(url: &str, sql: &str) -> Result<usize, String> {
    let work = async {
        let (client, connection) = tokio_postgres::connect(url, tokio_postgres::NoTls).await?;
        tokio::spawn(connection);
        client.simple_query(sql).await
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let messages = runtime.block_on(work).map_err(|error| format!("{error:?}"))?;
    Ok(messages.iter().filter(|message| matches!(message, tokio_postgres::SimpleQueryMessage::Row(_))).count())
}
