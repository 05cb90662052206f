//! What bundles cost on a trace, stage by stage, with no link.
//!
//! `cargo run --release -p kestrel-store --example bundles -- TRACE.csv a+100 b+40 a:b b:c` has side a make all its payments and b the
//! first 40% of its own; then a packs for b, and b for c. A side that makes no payments holds the shared history.
//! `--settled` has a ledger anchor them once a second. `--garble=N` spoils the BLS signature of every Nth account.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use kestrel_lattice::fixture::{Fixture, mint};
use kestrel_lattice::{Block, BlockId, Body, Checkpoint, Lattice, Ref, SecretKey, StoredProof};
use kestrel_store::{Folder, Log, MappedFile};
use kestrel_sync::MissingSet;
use kestrel_sync::bundle::{Checked, Decoded, Draft};
use rayon::prelude::*;

type Device = Lattice<Log<MappedFile>>;
/// Time, payer, payee, amount, and whether it was received.
type Row = [u64; 5];

struct Economy {
    fixture: Fixture,
    keys: Vec<SecretKey>,
    opens: Vec<Block>,
    rows: BTreeMap<String, Vec<Row>>,
    settled: bool,
    garble: usize,
}

struct Side {
    device: Device,
    /// Where each account signs next on this side.
    heads: Vec<BlockId>,
    percent_played: usize,
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let (economy, mut sides) = (Economy::read(&args)?, BTreeMap::new());
    for arg in args.iter().skip(1) {
        let mut take = |name: &str| sides.remove(name).map_or_else(|| economy.side(), Ok);
        if let Some((name, percent)) = arg.split_once('+') {
            let (mut side, rows) = (take(name)?, economy.rows.get(name).ok_or("no such side")?);
            let from = rows.len() * side.percent_played / 100;
            side.percent_played = (side.percent_played + percent.parse::<usize>()?).min(100);
            let rows = &rows[from..rows.len() * side.percent_played / 100];
            for rows in rows.chunk_by(|a, b| !economy.settled || a[0] == b[0]) {
                economy.play(&mut side, rows)?;
            }
            sides.insert(name, side);
        } else if let Some((from, to)) = arg.split_once(':') {
            let (packer, mut peer) = (take(from)?, take(to)?);
            print!("{arg}");
            send(&packer.device, &mut peer.device)?;
            sides.extend([(from, packer), (to, peer)]);
        }
    }
    Ok(())
}

fn send(packer: &Device, peer: &mut Device) -> Result<(), Box<dyn Error>> {
    // Every side numbers the accounts alike.
    let lacks = |of: &Device, device: &Device| -> Vec<Ref> {
        let is_missing =
            |at: &Ref| device.find_in(of.record(*at).account, of.record(*at).seq, &of.record(*at).hash).is_none();
        (0..of.len()).map(Ref).filter(is_missing).collect()
    };
    // Latest first, so that each account is left with its lowest rival.
    let theirs = lacks(peer, packer).into_iter().rev().map(|at| peer.record(at));
    let forked = theirs
        .filter(|record| packer.at_seq(record.account, record.seq).next().is_some())
        .map(|record| (record.account, record.seq));
    let (blocks, checkpoint) = (lacks(packer, peer), peer.last_checkpoint().0);
    let missing =
        MissingSet { mark: packer.len(), blocks, forked: forked.collect(), checkpoint, ..MissingSet::default() };

    let draft = timed("extract", || Draft::extract(packer, &missing));
    let bytes = timed("encode", || draft.encode());
    let decoded = timed("decode", || Decoded::decode(&bytes))?;
    let resolved = timed("resolve", || decoded.resolve(peer))?;
    let (mut checked, mut requests, mut repairs) = (timed("verify", || resolved.verify())?, Vec::new(), Vec::new());
    let verified = timed("repair", || {
        loop {
            let mut unrepaired = match checked {
                Checked::Verified(verified) => return Ok::<_, Box<dyn Error>>(verified),
                Checked::Unrepaired(unrepaired) => unrepaired,
            };
            let repair = unrepaired.request(7).prepare(packer).ok_or("no answer")?.run();
            requests.push(postcard::to_stdvec(&unrepaired.request(7))?.len());
            repairs.push(postcard::to_stdvec(&repair)?.len());
            unrepaired.repair(repair)?;
            checked = unrepaired.review();
        }
    })?;
    let admitted = timed("admit", || verified.admit(peer)).expect("there is no handover");
    let [asked, answered] = [&requests, &repairs].map(|sizes| sizes.iter().sum::<usize>());
    println!(" | {admitted:?} in {} bytes; {} requests, {asked} + {answered} bytes", bytes.len(), requests.len());
    Ok(())
}

/// Prints the seconds that passed, and those of all cores together where the system tells.
fn timed<T>(stage: &str, work: impl FnOnce() -> T) -> T {
    let cpu = || -> Option<f64> {
        let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().ok().map(|ticks| ticks / 100.0)).sum()
    };
    let (began, cpu_before) = (Instant::now(), cpu().unwrap_or(0.0));
    let done = work();
    print!(" {stage} {:.3}/{:.1}", began.elapsed().as_secs_f64(), cpu().unwrap_or(0.0) - cpu_before);
    done
}

impl Economy {
    fn read(args: &[String]) -> Result<Self, Box<dyn Error>> {
        let mut rows = BTreeMap::from([("all".to_owned(), Vec::new())]);
        for line in std::fs::read_to_string(args.first().ok_or("name a trace")?)?.lines().skip(1) {
            let [time, side, payer, payee, amount, received] = line.split(',').collect::<Vec<_>>()[..] else {
                continue;
            };
            let row: Row = [time.parse()?, payer.parse()?, payee.parse()?, amount.parse()?, received.parse()?];
            rows.entry(side.into()).or_default().push(row);
        }
        let fixture = Fixture::new(1);
        let last = rows.values().flatten().map(|row| row[1].max(row[2])).max().ok_or("an empty trace")?;
        let keys: Vec<SecretKey> = (0..=last).into_par_iter().map(|number| fixture.key(number)).collect();
        let opens = keys.par_iter().map(|key| Block::open(fixture.vouch(key))).collect();
        let garble = args.iter().find_map(|arg| arg.strip_prefix("--garble=")).map_or(Ok(usize::MAX), str::parse)?;
        Ok(Self { fixture, keys, opens, rows, settled: args.iter().any(|arg| arg == "--settled"), garble })
    }

    /// A side with the shared history. Its log outlives its folder's name.
    fn side(&self) -> Result<Side, Box<dyn Error>> {
        let (network, folder) = (&self.fixture.network, tempfile::tempdir()?);
        let mut device = Lattice::new(network.clone(), Log::open(&mut Folder::lock(folder.path())?, network)?);
        let mut heads: Vec<BlockId> = self.opens.iter().map(|open| network.id(open)).collect();
        heads.iter().zip(&self.opens).for_each(|(id, open)| _ = device.insert(id, open, None));
        let money = Block::after(&heads[0], mint(1 << 60));
        heads[0] = network.id(&money);
        device.insert(&heads[0], &money, None);
        let mut side = Side { device, heads, percent_played: 0 };
        self.play(&mut side, &self.rows["all"]).map(|()| side)
    }

    /// Only the heads are signed, and not in the shared history, since no bundle carries any other signature.
    fn play(&self, Side { device, heads, .. }: &mut Side, rows: &[Row]) -> Result<(), Box<dyn Error>> {
        let (network, mut blocks) = (&self.fixture.network, Vec::new());
        let mut extend = |account: u64, body: Body| {
            let block = Block::after(&heads[account as usize], body);
            heads[account as usize] = network.id(&block);
            blocks.push((account as usize, heads[account as usize], block));
            heads[account as usize]
        };
        for &[time, payer, payee, cents, received] in rows {
            let (to, amount) = (self.opens[payee as usize].account, cents.try_into()?);
            let source = extend(payer, Body::send(to, amount, (time / 60) as u32));
            if received == 1 {
                extend(payee, Body::Receive { source });
            }
        }
        let signs = !self.settled && !std::ptr::eq(rows, &self.rows["all"][..]);
        let prove = |&(account, id, _): &(usize, BlockId, Block)| {
            let mut signed = (signs && heads[account] == id).then(|| self.keys[account].sign_block(&id))?;
            if account % self.garble == self.garble - 1 {
                signed.bls = self.keys[0].sign_block(&id).bls;
            }
            Some(StoredProof::Signed(signed))
        };
        let proofs: Vec<_> = blocks.par_iter().with_min_len(256).map(prove).collect();
        blocks.iter().zip(proofs).for_each(|((_, id, block), proof)| _ = device.insert(id, block, proof.as_ref()));
        device.update();
        while self.settled && device.provisional() > 0 {
            let ((number, prev), heads) = (device.last_checkpoint(), device.propose(1 << 17).heads);
            device.insert_checkpoint(&Checkpoint::sign(network, &self.fixture.ledger, number + 1, prev, heads));
            device.update();
        }
        Ok(())
    }
}
