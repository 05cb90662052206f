//! What bundles cost on a trace, stage by stage, with no link.
//!
//! `cargo run --release --example bundles -- TRACE.csv a:b b:c ...` has side a pack for b, then b for c, and so on.
//! Side `all` holds only the shared history. `--settled` has the ledger anchor each side's payments once a second.
//! `--garble=N` spoils the share of every Nth account.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use kestrel_lattice::fixture::{Fixture, mint};
use kestrel_lattice::{Acct, Block, BlockId, Body, Checkpoint, Lattice, Network, Proof, Ref, SecretKey, Shelf};
use kestrel_store::{Folder, Log, MappedFile};
use kestrel_sync::Lack;
use kestrel_sync::bundle::{Checked, Decoded, Draft};
use rayon::prelude::*;

type Device = Lattice<Log<MappedFile>>;
/// Time, payer, payee, amount, and whether it was received.
type Row = [u64; 5];

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let mut sides: BTreeMap<String, Vec<Row>> = BTreeMap::new();
    for line in std::fs::read_to_string(args.first().ok_or("name a trace")?)?.lines().skip(1) {
        let [time, side, payer, payee, amount, received] = line.split(',').collect::<Vec<_>>()[..] else { continue };
        let row = [time.parse()?, payer.parse()?, payee.parse()?, amount.parse()?, received.parse()?];
        sides.entry(side.into()).or_default().push(row);
    }
    let fixture = Fixture::new(1);
    let last = sides.values().flatten().map(|row| row[1].max(row[2])).max().ok_or("an empty trace")?;
    let keys: Vec<SecretKey> = (0..=last).into_par_iter().map(|number| fixture.key(number)).collect();
    let shared = sides.insert("all".into(), Vec::new()).unwrap_or_default();
    sides.retain(|name, _| args.iter().any(|arg| arg.split(':').any(|side| side == name)));
    let settled = args.iter().any(|arg| arg == "--settled");
    let garble = args.iter().find_map(|arg| arg.strip_prefix("--garble=")).map_or(Ok(usize::MAX), str::parse)?;
    let mut devices: BTreeMap<String, Device> = sides
        .into_par_iter()
        .map(|(name, rows)| (name, forge(&fixture, &keys, &shared, &rows, settled, garble)))
        .collect();

    for (from, to) in args.iter().filter_map(|arg| arg.split_once(':')) {
        let mut peer = devices.remove(to).ok_or("no such side")?;
        print!("{from}:{to}");
        send(devices.get(from).ok_or("no such side")?, &mut peer)?;
        devices.insert(to.into(), peer);
    }
    Ok(())
}

fn send(packer: &Device, peer: &mut Device) -> Result<(), Box<dyn Error>> {
    // Every side numbers the accounts alike.
    let lacks = |of: &Device, device: &Device| -> Vec<Ref> {
        let is_missing =
            |at: &Ref| device.find_in(of.record(*at).account, of.record(*at).seq, &of.record(*at).hash).is_none();
        (0..of.len()).into_par_iter().map(Ref).filter(is_missing).collect()
    };
    let theirs = lacks(peer, packer).into_iter().map(|at| peer.record(at));
    let forked =
        theirs.filter(|record| packer.at_seq(record.account, record.seq).next().is_some()).map(|record| record.account);
    let (blocks, checkpoint) = (lacks(packer, peer), peer.last_checkpoint().0);
    let lack = Lack { mark: packer.len(), blocks, forked: forked.collect(), strangers: Vec::new(), checkpoint };

    let draft = timed("extract", || Draft::extract(packer, &lack));
    let bytes = timed("encode", || draft.encode());
    let decoded = timed("decode", || Decoded::decode(&bytes))?;
    let resolved = timed("resolve", || decoded.resolve(peer))?;
    let (mut checked, mut pleas, mut mends) = (timed("verify", || resolved.verify())?, Vec::new(), Vec::new());
    let verified = timed("mend", || {
        loop {
            let mut doubted = match checked {
                Checked::Verified(verified) => return Ok::<_, Box<dyn Error>>(verified),
                Checked::Doubted(doubted) => doubted,
            };
            let mend = doubted.plea().inquire(packer).ok_or("no answer")?.conclude();
            pleas.push(postcard::to_stdvec(&doubted.plea())?.len());
            mends.push(postcard::to_stdvec(&mend)?.len());
            doubted.mend(mend)?;
            checked = doubted.review();
        }
    })?;
    let admitted = timed("admit", || verified.admit(peer));
    let [asked, answered] = [&pleas, &mends].map(|sizes| sizes.iter().sum::<usize>());
    println!(" | {admitted:?} in {} bytes; {} pleas, {asked} + {answered} bytes", bytes.len(), pleas.len());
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

/// One side's device. Only its heads are signed, since a bundle carries no other signature.
fn forge(fixture: &Fixture, keys: &[SecretKey], shared: &[Row], own: &[Row], settled: bool, garble: usize) -> Device {
    let network = &fixture.network;
    let mut unsigned = empty(network);
    let opens: Vec<Block> =
        keys.par_iter().map(|key| Block::open(network.enrol(&keys[0], None, key.public()))).collect();
    let mut heads: Vec<BlockId> = opens.iter().map(|open| network.id(open)).collect();
    heads.iter().zip(&opens).for_each(|(id, open)| _ = unsigned.insert(id, open, None));
    let mut extend = |device: &mut Device, account: u64, body: Body| {
        let block = Block::after(&heads[account as usize], body);
        heads[account as usize] = network.id(&block);
        device.insert(&heads[account as usize], &block, None);
        heads[account as usize]
    };
    extend(&mut unsigned, 0, mint(1 << 60));
    for second in shared.chunk_by(|_, _| true).chain(own.chunk_by(|a, b| a[0] == b[0])) {
        for &[time, payer, payee, cents, received] in second {
            let (to, amount) = (opens[payee as usize].account, cents.try_into().expect("an amount"));
            let source = extend(&mut unsigned, payer, Body::Send { to, amount, minute: (time / 60) as u32 });
            if received == 1 {
                extend(&mut unsigned, payee, Body::Receive { source });
            }
        }
        if settled {
            let ((number, prev), heads) = (unsigned.last_checkpoint(), unsigned.propose(usize::MAX).heads);
            unsigned.insert_checkpoint(&Checkpoint::sign(network, &fixture.ledger, number + 1, prev, heads));
            unsigned.settle();
        }
    }
    if settled {
        return unsigned;
    }
    let sign = |(account, key): (usize, &SecretKey)| {
        let mut signed = key.sign_block(&heads[account]);
        if account % garble == garble - 1 {
            signed.share = keys[0].sign_block(&heads[account]).share;
        }
        Proof::Signed(signed)
    };
    let proofs: Vec<_> = keys.par_iter().enumerate().map(sign).collect();
    let mut device = empty(network);
    for at in (0..unsigned.shelf().blocks()).map(Ref) {
        let (id, Acct(account)) = (unsigned.id(at), unsigned.record(at).account);
        device.insert(&id, &unsigned.block(at), (heads[account as usize] == id).then(|| &proofs[account as usize]));
    }
    device.settle();
    device
}

/// Its log outlives its folder's name.
fn empty(network: &Network) -> Device {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let log = Folder::lock(folder.path()).and_then(|mut folder| Log::open(&mut folder, network));
    Lattice::new(network.clone(), log.expect("a new log"))
}
