//! What a seed decides before time starts: who there is, how they are linked, and how bad the faults get.

use std::time::Duration;

use kestrel_ledger::Settings;
use kestrel_sync::Config;

use crate::faults::FAULTS;
use crate::liars::Liar;
use crate::random::Random;
use crate::scenes::Scene;

/// In these seeds a certified node lies, if there is one and a light wallet. All other seeds keep their meaning.
pub const CERTIFIED_LIAR_SEEDS: std::ops::Range<u64> = 1 << 60..1 << 61;
/// In these, if there is a cheat, one full node is the agency's, and compensates.
pub const AGENCY_SEEDS: std::ops::Range<u64> = 1 << 61..1 << 62;
/// In these, most wallets keep a guard, and more come back on an empty or old disk.
pub const GUARD_SEEDS: std::ops::Range<u64> = 1 << 57..1 << 58;
/// In these, two full nodes are away for some hundreds of checkpoints, and catch up by roll-ups.
pub const ROLL_UP_SEEDS: std::ops::Range<u64> = 1 << 56..1 << 57;
/// In these, wallets soon offer the day and so claim in batches, and small bundles go in slices.
const BATCH_SEEDS: std::ops::Range<u64> = 1_000_000_000..2_000_000_000;
/// These have more payments too, since few of a usual seed's reach a payee who is cut off.
const BUSY_SEEDS: std::ops::Range<u64> = 1_500_000_000..2_000_000_000;

/// Hosts are numbered: wallets (gateways first, light wallets last), then ledgers, then the forger if there is one, then liars.
#[derive(Debug)]
pub struct Plan {
    pub wallets: usize,
    pub gateways: usize,
    /// The other wallets are full nodes.
    pub light_wallets: usize,
    /// The wallets that are certified full nodes.
    pub certified: Vec<usize>,
    /// The light wallets whose keys have never signed, and that start with nothing but that knowledge.
    pub new_keys: Vec<usize>,
    /// Full nodes lie anywhere in the mesh, so that some may be joined only through light wallets.
    pub scatters_full_nodes: bool,
    /// The wallets start in one line, with no shortcuts.
    pub is_long_line: bool,
    /// How many in a hundred wallets start with a few cents, and spend most of what they get as soon as they get it.
    pub poverty: u64,
    pub ledgers: usize,
    pub has_forger: bool,
    pub liars: Vec<Liar>,
    pub cheats: usize,
    pub accomplices: usize,
    /// The first cheat is the agency, so that a fork can take away everybody's money.
    pub agency_cheats: bool,
    pub is_mirrored: bool,
    pub settings: Settings,
    pub config: Config,
    pub fault_phase: Duration,
    pub bursts: u64,
    pub cheatings: u64,
    pub attacks: u64,
    pub replays: u64,
    pub has_flood: bool,
    /// After how many in a hundred flushes an owner looks at her page, which makes durable all that it shows.
    pub page_views: u64,
    /// See [`crate::topology`].
    pub movements: u64,
    /// How many wallets come back among strangers, on an empty or old disk.
    pub returns: u64,
    pub key_rotations: u64,
    pub has_long_branch: bool,
    pub cheats_guess_salts: bool,
    pub faults: u64,
    pub fault_weights: Vec<u64>,
    /// See [`crate::net`].
    pub has_reliable_links: bool,
    /// These four are in percent.
    pub loss: u64,
    pub duplication: u64,
    pub reordering: u64,
    pub database_failure: u64,
    /// Most starts skip the time for which a wallet listens, if it has nothing to learn. Otherwise none does.
    pub skips_listening: bool,
    /// How many in a hundred cells a relay alters in the fault phase.
    pub tampering: u64,
    /// How often a host's calendar is set back.
    pub calendar_faults: u64,
    /// The ledger's key is replaced because it has signed a number twice, so the new one voids checkpoints.
    pub has_equivocation: bool,
    /// A new ledger key is planned as with `--trust-replaced-key`. Otherwise it is planned as by default.
    pub trusts_replaced_key: bool,
    /// In the fault phase no light wallet's receipt reaches a full node, and two of those are left with one between them.
    pub withholds_receipts: bool,
    /// How often a disk has little room, and is not yet full.
    pub shortages: u64,
    /// How many orders the agency signs to close the account of a cheat or an accomplice.
    pub closings: u64,
    /// A certified node that confirms every provisional payment, and calls old ones unclaimed. It is honest in all else.
    pub certified_liar: Option<usize>,
    pub scene: Option<Scene>,
    pub has_roll_ups: bool,
    /// The full wallet that has the agency's key.
    pub agency_node: Option<usize>,
    /// The wallets that keep a guard.
    pub guarded: Vec<usize>,
    pub edges: Vec<[usize; 2]>,
}

impl Plan {
    /// Draws a seed's plan, and returns it with the source of all later draws.
    pub fn of(seed: u64) -> (Self, Random) {
        let mut random = Random::new(seed);
        let (mut plan, scene) = (Self::draw(&mut random), Scene::of(seed));
        while scene.is_some_and(|scene| !scene.suits(&plan)) || ROLL_UP_SEEDS.contains(&seed) && !plan.suits_roll_ups()
        {
            plan = Self::draw(&mut random);
        }
        // These have a source of their own, so that adding one leaves the other seeds as they were.
        let mut rare = Random::new(!seed);
        if rare.percent(12) {
            plan.skips_listening = false;
            plan.fault_phase += Duration::from_secs(15);
        }
        if rare.percent(30) {
            plan.tampering = rare.skewed(1..=30);
        }
        if rare.percent(8) {
            plan.calendar_faults = rare.within(1..=8);
        }
        plan.has_equivocation = plan.key_rotations > 0 && rare.percent(50);
        let has_two_full_wallets = plan.wallets - plan.light_wallets >= 2;
        if plan.light_wallets > 0 && has_two_full_wallets && rare.percent(25) {
            plan.withholds_receipts = true;
            plan.fault_phase += Duration::from_secs(15);
        }
        if plan.config.stand_in_after < Config::DEFAULT.stand_in_after && rare.percent(25) {
            plan.shortages = rare.within(1..=6);
        }
        plan.trusts_replaced_key = plan.key_rotations > 0 && rare.percent(25);
        if plan.cheats > 0 && rare.percent(25) {
            plan.closings = rare.within(1..=4);
        }
        if plan.light_wallets > 0 && CERTIFIED_LIAR_SEEDS.contains(&seed) {
            plan.certified_liar = rare.pick(&plan.certified).copied();
            // Few proofs then fit, so most payments rest on a node's word.
            plan.config.proof_bytes = rare.within(1200..=3000) as usize;
        }
        if plan.cheats > 0 && AGENCY_SEEDS.contains(&seed) {
            plan.agency_node = Some(rare.below(plan.wallets - plan.light_wallets));
            (plan.agency_cheats, plan.closings) = (false, rare.within(3..=6));
            plan.fault_phase += Duration::from_secs(15);
        }
        if GUARD_SEEDS.contains(&seed) {
            plan.guarded = (0..plan.wallets).filter(|_| rare.percent(75)).collect();
            plan.returns += rare.within(1..=4);
        }
        if BATCH_SEEDS.contains(&seed) {
            plan.config.offer_day_after = rare.millis(0..=4000);
            plan.config.bundle_slice_blocks = rare.skewed(4..=200) as usize;
            plan.config.blocks_a_slicing_byte = 0;
        }
        if BUSY_SEEDS.contains(&seed) {
            plan.bursts += 30;
            plan.fault_phase += Duration::from_secs(15);
        }
        if ROLL_UP_SEEDS.contains(&seed) {
            plan.adapt_to_roll_ups();
        }
        if let Some(scene) = scene {
            scene.adapt(&mut plan);
        }
        (plan, random)
    }

    fn draw(random: &mut Random) -> Self {
        // A large mesh costs as much as a dozen small ones.
        let is_large = random.percent(3);
        let wallets = if is_large { random.within(9..=30) } else { 2 + random.skewed(0..=6) } as usize;
        let cheats = random.within(0..=2) as usize;
        let mut plan = Self {
            wallets,
            gateways: 1 + random.below(wallets.min(3)),
            light_wallets: 0,
            certified: Vec::new(),
            new_keys: Vec::new(),
            scatters_full_nodes: false,
            is_long_line: is_large && random.percent(35),
            poverty: if random.percent(30) { random.within(40..=90) } else { 0 },
            ledgers: 1 + usize::from(random.percent(25)),
            has_forger: random.percent(25),
            liars: Vec::new(),
            cheats,
            accomplices: if cheats > 0 { random.within(1..=2) as usize } else { 0 },
            agency_cheats: cheats > 0 && random.percent(15),
            is_mirrored: random.percent(60),
            settings: Settings {
                interval: random.millis(300..=4000),
                most: random.skewed(2..=500) as usize,
                deadline: if random.percent(50) {
                    Some(random.millis(500..=20_000))
                } else {
                    Settings::DEFAULT.deadline
                },
                cheat_deadline: Duration::from_secs(3),
                ..Settings::DEFAULT
            },
            config: Config {
                inline_bytes: if random.percent(50) {
                    random.skewed(0..=2000) as usize
                } else {
                    Config::DEFAULT.inline_bytes
                },
                piece_bytes: random.within(64..=800) as usize,
                large_blocks: random.skewed(0..=100) as usize,
                gossip_blocks: random.skewed(2..=256) as u32,
                // An aggregate takes a long time to check, so few seeds have them.
                aggregate_heads: if random.percent(25) {
                    random.within(2..=4) as usize
                } else {
                    Config::DEFAULT.aggregate_heads
                },
                slice_blocks: random.skewed(1..=60) as usize,
                bundle_blocks: if random.percent(30) {
                    random.skewed(5..=200) as usize
                } else {
                    Config::DEFAULT.bundle_blocks
                },
                ..Config::DEFAULT
            },
            fault_phase: random.millis(6_000..=30_000),
            bursts: random.within(4..=20) + wallets as u64 / 9 * 4,
            cheatings: cheats as u64 * random.skewed(0..=5),
            attacks: cheats as u64 * random.within(0..=3),
            replays: random.sometimes(1..=12),
            has_flood: random.below(200) == 0,
            page_views: random.sometimes(1..=30),
            movements: random.sometimes(1..=2 * wallets as u64),
            returns: random.sometimes(1..=2),
            key_rotations: if random.percent(10) { random.within(1..=2) } else { 0 },
            has_long_branch: cheats > 0 && !is_large && random.below(70) == 0,
            cheats_guess_salts: random.percent(50),
            faults: random.within(2..=24),
            fault_weights: FAULTS.iter().map(|_| random.sometimes(1..=4)).collect(),
            has_reliable_links: random.percent(50),
            loss: random.sometimes(1..=30),
            duplication: random.sometimes(1..=20),
            reordering: random.sometimes(1..=40),
            database_failure: random.sometimes(1..=20),
            skips_listening: true,
            tampering: 0,
            calendar_faults: 0,
            has_equivocation: false,
            trusts_replaced_key: false,
            withholds_receipts: false,
            shortages: 0,
            closings: 0,
            certified_liar: None,
            scene: None,
            has_roll_ups: false,
            agency_node: None,
            guarded: Vec::new(),
            edges: Vec::new(),
        };
        if random.percent(50) {
            let segment_blocks = random.within(2..=31) as u32;
            let snapshot_blocks = segment_blocks * random.within(1..=3) as u32;
            let recent_blocks = 10 * random.within(0..=2) as u32;
            plan.config = Config { segment_blocks, snapshot_blocks, recent_blocks, ..plan.config };
        }
        // Here a backlog takes seconds, and not hours.
        if plan.faults.is_multiple_of(2) {
            plan.config.stand_in_after = Duration::from_millis(50 * plan.faults);
        }
        if plan.returns > 0 {
            // A wallet that has forgotten blocks listens for a long time, and should get to sign before all is healed.
            plan.fault_phase += Duration::from_secs(15);
        }
        if plan.has_long_branch {
            // In slices of a few blocks, it would take the checks minutes.
            plan.config = Config::DEFAULT;
            plan.settings.most = Settings::DEFAULT.most;
        }
        if plan.wallets > plan.gateways && !plan.has_long_branch && random.percent(if is_large { 90 } else { 50 }) {
            plan.draw_light_wallets(random);
        }
        let full_wallets = 0..plan.wallets - plan.light_wallets;
        plan.certified =
            full_wallets.filter(|host| random.percent(if *host < plan.gateways { 75 } else { 30 })).collect();
        plan.edges = crate::topology::draw_edges(&plan, random);
        plan
    }

    /// Turns the last wallets into light ones.
    fn draw_light_wallets(&mut self, random: &mut Random) {
        let most = self.wallets - self.gateways;
        self.light_wallets = most - random.skewed(0..=most as u64 - 1) as usize;
        self.scatters_full_nodes = random.percent(40);
        self.new_keys = (self.wallets - self.light_wallets..self.wallets).filter(|_| random.percent(15)).collect();
        self.liars = [Liar::Relay, Liar::FullNode].into_iter().filter(|_| random.percent(20)).collect();
        let config = &mut self.config;
        if random.percent(60) {
            config.light_slack_bytes = random.skewed(2000..=40_000) as usize;
            config.light_carried_bytes = random.sometimes(1000..=20_000) as usize;
        }
        for limit in [&mut config.light_witnessed_bytes, &mut config.light_proved_bytes] {
            if random.percent(25) {
                *limit = random.skewed(2000..=60_000) as usize;
            }
        }
        if random.percent(25) {
            config.proof_bytes = random.skewed(2000..=12_000) as usize;
        }
        if random.percent(25) {
            config.light_history = random.skewed(1..=16) as usize;
            // No chain here is long enough to leave a gap under the real limits.
            config.light_tail_blocks = 1 + config.light_history as u16 / 4;
            config.light_page_blocks = config.light_history as u16;
        }
    }

    /// Whether light wallets take this host's word.
    pub fn is_trusted(&self, host: usize) -> bool {
        self.certified.contains(&host) || (self.wallets..self.honest()).contains(&host)
    }

    pub fn is_forger(&self, host: usize) -> bool {
        self.has_forger && host == self.honest()
    }

    pub fn liar(&self, host: usize) -> Option<Liar> {
        self.liars.get(host.checked_sub(self.honest() + usize::from(self.has_forger))?).copied()
    }

    /// Whether this host, honest or not, runs a light wallet.
    pub fn runs_light_wallet(&self, host: usize) -> bool {
        self.is_light(host) || self.liar(host) == Some(Liar::Relay)
    }

    /// Whether this host is an honest light wallet.
    pub fn is_light(&self, host: usize) -> bool {
        (self.wallets - self.light_wallets..self.wallets).contains(&host)
    }

    pub fn is_full_node(&self, host: usize) -> bool {
        host < self.honest() && !self.is_light(host)
    }

    /// The honest hosts that hold every block.
    pub fn full_nodes(&self) -> impl DoubleEndedIterator<Item = usize> + Clone {
        (0..self.honest()).filter(|host| !self.is_light(*host))
    }

    /// How many hosts follow the protocol.
    pub fn honest(&self) -> usize {
        self.wallets + self.ledgers
    }

    /// How many hosts there are, hostile ones included.
    pub fn hosts(&self) -> usize {
        self.honest() + usize::from(self.has_forger) + self.liars.len()
    }
}
