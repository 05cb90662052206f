//! `kestrel dump`: every block of a stopped node, as CSV.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use kestrel_lattice::Keyring;
use kestrel_lattice::{
    Acct, Address, Block, BlockId, BlockStatus, BlockStore, Body, Lattice, MemoryStore, Network, Purpose, Ref,
    StoredWinners,
};
use kestrel_ledger::{DatabaseError, Settings};
use kestrel_light::Record;
use kestrel_proof::{Evidence, Judgement, PartialLattice, Prover};
use kestrel_store::{Disk, Folder, Log, RecordLog, Records, WinnersFile};

pub fn run(data: &Path, database: Option<&str>, light: bool) -> Result<()> {
    let mut folder = Folder::lock(data).with_context(|| data.display().to_string())?;
    let logged = Log::inspect(&mut folder).map(|(network, log)| {
        if log.dropped() > 0 {
            eprintln!("kestrel: the last {} bytes of the log are torn or corrupt, and are left out", log.dropped());
        }
        Lattice::new(network, log)
    });
    let mut database = match crate::ledger::read(Some(data), database) {
        Err(DatabaseError::Missing(_)) if database.is_none() => {
            let owner_of = |name: &String| name.strip_prefix("light-")?.strip_suffix(".log")?.parse().ok();
            let owners: Vec<Address> = folder.names()?.iter().filter_map(owner_of).collect();
            let is_light = light || !owners.is_empty() && matches!(logged, Err(kestrel_store::Error::NoLog));
            match owners[..] {
                [owner] if is_light => return print_light(&mut folder, owner),
                _ if is_light => bail!("{} has {} light wallets' logs, and not one", data.display(), owners.len()),
                [] => {}
                _ => eprintln!("kestrel: this is the full node's log; with --light you get the light wallet's"),
            }
            return print(&logged.with_context(|| data.display().to_string())?);
        }
        database => database?,
    };
    // A ledger's log may be behind its database, or gone. Show what it would hold once it had started.
    let mut whole = Lattice::new(database.network().clone(), MemoryStore::default());
    let key = *database.network().ledger();
    let is_replaced = |logged: &Lattice<_>| *logged.network().ledger() != key;
    match logged {
        Ok(logged) if logged.last_checkpoint().0 >= database.tip()?.number || is_replaced(&logged) => {
            return print(&logged);
        }
        Ok(logged) => copy(&logged, &mut whole),
        Err(kestrel_store::Error::NoLog) => {}
        Err(error) => return Err(error).with_context(|| data.display().to_string()),
    }
    while kestrel_ledger::catch_up(&mut *database, &mut whole, Settings::DEFAULT.most)? {}
    print(&whole)
}

fn copy(from: &Lattice<impl BlockStore>, to: &mut Lattice<MemoryStore>) {
    (0..from.len())
        .map(Ref)
        .filter(|at| !from.is_void(*at))
        .for_each(|at| _ = to.insert(&from.id(at), &from.block(at), None));
    from.checkpoints_after(0).for_each(|index| _ = to.insert_checkpoint(&from.store().checkpoint(index)));
    from.named_winners().batches().values().for_each(|batch| to.insert_winners(batch));
    to.update();
}

fn print(lattice: &Lattice<impl BlockStore>) -> Result<()> {
    let missing = lattice.missing_checkpoints();
    if missing > 0 {
        bail!(
            "this node has yet to fetch {missing} checkpoints that it has counted, so run it beside a peer that has them"
        );
    }
    let anchors = anchors(lattice);
    // An address's checksum is slow to compute, and each is printed many times.
    let names: Vec<String> = (0..lattice.store().addresses()).map(|n| lattice.address(Acct(n)).to_string()).collect();
    let name = |address| lattice.account(&address).map_or_else(|| address.to_string(), |n| names[n.0 as usize].clone());
    let rows = (0..).map(Ref).zip(anchors).filter(|(at, _)| !lattice.is_void(*at)).map(|(at, anchor)| {
        let BlockStatus { verdict, is_final } = lattice.status(at);
        let judgement = Judgement { verdict, is_final, moved: lattice.moved(at) };
        let (id, block) = (lattice.id(at), lattice.block(at));
        let named = [Some(id), block.prev_id(), block.source_id()].into_iter().flatten();
        let winners = named.filter_map(|id| lattice.enforced_winner(&id.account, id.seq)).collect();
        Row { id, block, anchor, judgement, forfeited: Some(lattice.forfeited(at)), winners }
    });
    write(rows, name)
}

/// Prints the blocks in a light wallet's log. It knows of no checkpoint, so `anchored`, `forfeited` and `winners` are empty.
fn print_light(folder: &mut Folder, owner: Address) -> Result<()> {
    let Records { sound: records, dropped_bytes, .. } = RecordLog::read(folder, &format!("light-{owner}.log"))?;
    if dropped_bytes > 0 {
        eprintln!("kestrel: the last {dropped_bytes} bytes of the log are torn or corrupt, and are left out");
    }
    write(light_rows(records, &WinnersFile::read(folder))?.into_iter(), |address| address.to_string())
}

/// Its evidence, and then the sends of the confirmed payments that the evidence lacks.
fn light_rows(records: Vec<Record>, winners: &[StoredWinners]) -> Result<Vec<Row>> {
    let Some(Record::Network(keys)) = records.first() else { bail!("the light wallet's log is empty or damaged") };
    let (mut held, mut entries) = (PartialLattice::new(Network::new(keys[0], keys[1])), BTreeMap::new());
    let (mut evidence, mut confirmed) = (Evidence::default(), BTreeMap::new());
    for record in records {
        match record {
            Record::EvidencePart(part) => evidence.append(part),
            Record::Evidence(last) => {
                evidence.append(last);
                held.insert(&std::mem::take(&mut evidence).trusted(held.network()));
            }
            Record::Entry(send, entry) => _ = entries.insert(send, entry.judgement),
            Record::SignedSend(send, signed) => {
                confirmed
                    .extend(signed.runs.iter().flat_map(|run| run.blocks(held.network())).find(|(id, _)| *id == send));
            }
            Record::Handover(carrier) => held.follow(held.network().with_handover(Some(&carrier))),
            _ => {}
        }
    }
    held.resume_winners(winners);
    let ids = held.addresses().flat_map(|account| held.blocks_of(account)).map(|(id, _)| id);
    let judge = |id| entries.get(&id).copied().unwrap_or_else(|| held.judge_block(&id));
    confirmed.retain(|send, _| !held.holds(send));
    let blocks = ids.filter_map(|id| Some((id, held.block(&id)?))).chain(confirmed);
    let row = |(id, block)| Row { id, block, anchor: 0, judgement: judge(id), forfeited: None, winners: Vec::new() };
    Ok(blocks.map(row).collect())
}

struct Row {
    id: BlockId,
    block: Block,
    /// The number of the checkpoint that anchored it, or 0.
    anchor: u32,
    judgement: Judgement,
    forfeited: Option<u64>,
    /// The named winners, not anchored yet, at its own place and at those of the blocks that it names.
    winners: Vec<BlockId>,
}

fn write(rows: impl Iterator<Item = Row>, name: impl Fn(Address) -> String) -> Result<()> {
    let text =
        |id: Option<BlockId>| id.map_or(String::new(), |id| format!("{}.{}.{}", name(id.account), id.seq, id.hash));

    let mut out = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    writeln!(
        out,
        "id,account,seq,prev,kind,to,amount,source,anchored,verdict,final,moved,forfeited,repays,face,name,tag,due,winners"
    )?;
    for Row { id, block, anchor, judgement: Judgement { verdict, is_final, moved }, forfeited, winners } in rows {
        let (kind, to, amount) = match block.body {
            Body::Open(_) => ("open", String::new(), String::new()),
            Body::Mint { amount, .. } => ("mint", String::new(), amount.cents().to_string()),
            Body::Send { to, amount, .. } => ("send", name(to), amount.cents().to_string()),
            Body::Receive { .. } => ("receive", String::new(), String::new()),
            Body::Close(ref order) => ("close", name(order.heir), String::new()),
        };
        let purpose = match block.body.purpose() {
            None => ",,".to_owned(),
            Some(Purpose::Repays { send, face }) => format!("{},{},", text(Some(send)), face.cents()),
            Some(Purpose::Name(name)) => format!(",,{name}"),
            Some(Purpose::Discharges(it)) => format!(",,discharge:{}:{}", text(Some(it.loser)), it.retry),
            Some(Purpose::Waives(loser)) => format!(",,waiver:{}", text(Some(loser))),
            Some(Purpose::Upholds(loser)) => format!(",,ruling:{}", text(Some(loser))),
            Some(Purpose::Refunds(sale)) => format!(",,refund:{}", text(Some(sale))),
        };
        let [tag, due] = [block.body.tag(), block.body.due().map(u64::from)]
            .map(|field| field.map_or(String::new(), |it| it.to_string()));
        let anchored = Some(anchor).filter(|number| *number > 0).map_or(String::new(), |n| n.to_string());
        let (id, prev, source) = (text(Some(id)), text(block.prev_id()), text(block.source_id()));
        let (account, seq, is_final) = (name(block.account), block.seq, u8::from(is_final));
        let winners = Vec::from_iter(winners.into_iter().map(|winner| text(Some(winner)))).join(" ");
        let forfeited = forfeited.map_or(String::new(), |cents| cents.to_string());
        writeln!(
            out,
            "{id},{account},{seq},{prev},{kind},{to},{amount},{source},{anchored},{verdict},{is_final},{moved},\
             {forfeited},{purpose},{tag},{due},{winners}"
        )?;
    }
    Ok(out.flush()?)
}

/// For each held block, the number of the checkpoint that anchored it, or 0.
fn anchors(lattice: &Lattice<impl BlockStore>) -> Vec<u32> {
    let mut anchors = vec![0; lattice.len() as usize];
    for (number, index) in (1..=lattice.last_checkpoint().0 as u32).zip(lattice.checkpoints_after(0)) {
        for head in lattice.resolve_checkpoint(index).held.into_iter().filter(|head| lattice.is_anchored(*head)) {
            let head = lattice.fields(head);
            for at in lattice.winners(head.account).take(head.seq + 1).iter().rev() {
                match &mut anchors[at.0 as usize] {
                    unanchored @ 0 => *unanchored = number,
                    _ => break,
                }
            }
        }
    }
    anchors
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::Run;
    use kestrel_lattice::town::Town;

    use super::*;

    #[test]
    fn a_light_wallet_s_dump_has_the_send_of_a_confirmed_payment() {
        let mut town = Town::new(&[100, 100]);
        let send = town.send(1, 2, 7);
        let block = town.lattice.block(town.at(&send));
        let prev = block.prev_id().unwrap().hash;
        let run = Run { account: send.account, seq: send.seq, prev, bodies: vec![block.body.clone()], proof: None };
        let log = vec![Record::of_network(town.lattice.network()), Record::SignedSend(send, Evidence::of_run(run))];
        let rows = light_rows(log, &[]).unwrap().into_iter().map(|row| (row.id, row.block, row.judgement));
        assert_eq!(Vec::from_iter(rows), [(send, block, Judgement::WAITING)]);
    }
}
