//! The arithmetic of debts agrees with the model in `model/`, whose `compare.py` describes the exchange.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use kestrel_lattice::debts::{Debt, Debts, Liability, forfeit_name};
use kestrel_lattice::fixture::{Fixture, mint};
use kestrel_lattice::{Acct, Block, BlockId, Body, Checkpoint, Discharge, Hash, Lattice, MemoryStore, Purpose};

/// `KESTREL_DEBT_SEEDS` asks for another number.
const SEEDS: &str = "40";
/// Only a directed case is sure to give these questions a real answer.
const RARE: [&str; 2] = ["early_top_ups", "refundable"];

struct Economy {
    fixture: Fixture,
    /// By the model's names. The agency is the first to be named.
    opens: BTreeMap<String, Block>,
    blocks: Vec<(BlockId, Block)>,
    checkpoints: Vec<Checkpoint>,
}

impl Economy {
    fn open(&mut self, name: &str) -> Block {
        let number = self.opens.len() as u64;
        self.opens.entry(name.to_owned()).or_insert_with(|| self.fixture.open(number)).clone()
    }

    /// The id of the block with this index, or of one that a cheat has invented.
    fn id(&mut self, word: &str) -> BlockId {
        match Vec::from_iter(word.split('.'))[..] {
            [account, seq, _] => {
                BlockId { account: self.open(account).account, seq: seq.parse().unwrap(), hash: hash(word) }
            }
            _ => self.blocks[word.parse::<usize>().unwrap()].0,
        }
    }

    fn add_block(&mut self, words: &[&str]) {
        let [account, prev, kind, to, cents, source, ref purpose @ ..] = *words else { panic!("{words:?}") };
        let amount = |cents: &str| cents.parse::<u64>().unwrap().try_into().unwrap();
        let purpose = match *purpose {
            ["repays" | "grants", send, face] => Some(Purpose::Repays { send: self.id(send), face: amount(face) }),
            ["forfeit", send] => Some(Purpose::Name(forfeit_name(&self.fixture.network.clone(), &self.id(send)))),
            ["refunds", sale] => Some(Purpose::Refunds(self.id(sale))),
            ["name", name] => Some(Purpose::Name(hash(name))),
            _ => None,
        };
        let body = match kind {
            "open" => self.open(account).body,
            "mint" => mint(cents.parse().unwrap()),
            "send" if words[6] == "discharges" => {
                let loser = self.id(words[7]);
                let purpose = match words[8] {
                    "waived" => Purpose::Waives(loser),
                    "upheld" => Purpose::Upholds(loser),
                    retry => Purpose::Discharges(Discharge { loser, retry: retry.parse().unwrap() }),
                };
                Body::declaration(self.open(account).account, purpose)
            }
            "send" => Body::Send {
                to: self.open(to).account,
                amount: amount(cents),
                minute: if words[6] == "repays" { 0 } else { self.blocks.len() as u32 },
                purpose: purpose.map(Box::new),
                // Blocks that differ in the model must not become one.
                tag: Some((self.blocks.len() as u64).to_le_bytes()),
                due: None,
            },
            "receive" => Body::Receive { source: self.id(source) },
            _ => {
                let (account, heir) = (self.open(account).account, self.open(to).account);
                self.fixture.close(account, heir)
            }
        };
        let block = if kind == "open" { self.open(account) } else { Block::after(&self.id(prev), body) };
        self.blocks.push((self.fixture.network.id(&block), block));
    }

    fn add_checkpoint(&mut self, anchored: &[&str]) {
        let heads = BTreeMap::from_iter(anchored.iter().map(|word| self.id(word)).map(|id| (id.account, id)));
        let Fixture { network, ledger, .. } = &self.fixture;
        let prev = self.checkpoints.last().map_or(Hash::default(), |last| last.hash(network));
        let number = self.checkpoints.len() as u64 + 1;
        self.checkpoints.push(Checkpoint::sign(network, ledger, number, prev, heads.into_values().collect()));
    }

    fn lattice(&self, counted: usize, held: &[&str]) -> Lattice<MemoryStore> {
        let mut lattice = Lattice::new(self.fixture.network.clone(), MemoryStore::default());
        for (id, block) in held.iter().map(|index| &self.blocks[index.parse::<usize>().unwrap()]) {
            lattice.insert(id, block, None);
        }
        for checkpoint in &self.checkpoints[..counted] {
            lattice.insert_checkpoint(checkpoint);
        }
        lattice.update();
        assert_eq!(lattice.last_checkpoint().0, counted as u64);
        lattice
    }

    fn answer(&self, lattice: &Lattice<MemoryStore>, account: Acct, question: &str) -> Vec<String> {
        let index = |at| self.blocks.iter().position(|(id, _)| *id == lattice.id(at)).unwrap().to_string();
        let listed = |debts: Vec<Debt>| {
            let mut words = Vec::from_iter(debts.iter().map(|debt| format!("{}:{}", index(debt.send), debt.cents)));
            words.sort();
            words
        };
        let debts = Debts::new(lattice);
        match question {
            "lost" => listed(debts.lost(account)),
            "surely_lost" => listed(debts.surely_lost(account)),
            "short" => listed(debts.short(account)),
            "due_short" => listed(debts.due_short(account)),
            "inherited" => listed(debts.inherited(account)),
            "stuck" => listed(debts.stuck(account)),
            "early_top_ups" => listed(debts.early_top_ups(account)),
            "returns" => {
                let returns = debts.returns(account).into_iter();
                let debt = |it: Liability| Debt {
                    send: lattice.find(&it.send).unwrap(),
                    to: account,
                    face: it.face,
                    cents: it.owed(),
                };
                listed(returns.map(debt).collect())
            }
            "refundable" => {
                let forced = lattice.winners(account).iter().filter(|at| lattice.forfeited(*at) > 0);
                let settled = forced.filter(|at| lattice.forfeited(*at) == lattice.forfeited_for_good(*at));
                vec![settled.map(|at| debts.refundable_forfeit(at)).sum::<u64>().to_string()]
            }
            "held_back" => vec![debts.held_back(account).to_string()],
            "arrears" => vec![debts.arrears(account).to_string()],
            "settled_arrears" => vec![Debts::settled(lattice).arrears(account).to_string()],
            "needs_finality" => {
                lattice.winners(account).iter().filter(|at| debts.needs_finality(*at)).map(index).collect()
            }
            _ => panic!("the model asks for {question}"),
        }
    }
}

fn hash(text: &str) -> Hash {
    Hash(blake3::hash(text.as_bytes()).into())
}

/// Checks every answer, and returns how often each question had one that is not zero or empty.
fn compare(arguments: &[&str]) -> BTreeMap<String, usize> {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/debts/model/compare.py");
    let mut command = Command::new("python3");
    command.args(["-B", script]).args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut model = command.spawn().unwrap();
    let (opens, blocks, checkpoints) = Default::default();
    let mut economy = Economy { fixture: Fixture::new(1), opens, blocks, checkpoints };
    let (mut name, mut lattice, mut seen) = (String::new(), economy.lattice(0, &[]), BTreeMap::new());
    for line in BufReader::new(model.stdout.take().unwrap()).lines().map(Result::unwrap) {
        match Vec::from_iter(line.split(' '))[..] {
            ["economy", next] => {
                (name, economy.blocks, economy.checkpoints) = (next.to_owned(), Vec::new(), Vec::new())
            }
            ["block", ref words @ ..] => economy.add_block(words),
            ["checkpoint", ref anchored @ ..] => economy.add_checkpoint(anchored),
            ["hashes"] => {
                let hashes = Vec::from_iter(economy.blocks.iter().map(|(id, _)| id.hash.to_string()));
                writeln!(model.stdin.as_ref().unwrap(), "{}", hashes.join(" ")).unwrap();
            }
            ["state", counted, ref held @ ..] => lattice = economy.lattice(counted.parse().unwrap(), held),
            ["expect", account, question, ref expected @ ..] => {
                let number = lattice.account(&economy.open(account).account).unwrap();
                let state = (lattice.len(), lattice.last_checkpoint().0);
                assert_eq!(
                    economy.answer(&lattice, number, question),
                    expected,
                    "{name} at {state:?}: {question} of {account}"
                );
                *seen.entry(question.to_owned()).or_default() += usize::from(!matches!(expected, [] | ["0"]));
            }
            _ => panic!("the model says {line}"),
        }
    }
    assert!(model.wait().unwrap().success());
    println!("{seen:?}");
    seen
}

fn seeds() -> String {
    std::env::var("KESTREL_DEBT_SEEDS").unwrap_or(SEEDS.to_owned())
}

#[test]
fn debts_agree_with_the_model_on_the_directed_cases() {
    let seen = compare(&["cases"]);
    assert!(["arrears"].iter().chain(&RARE).all(|question| seen[*question] > 0));
}

#[test]
fn debts_agree_with_the_model_on_honest_economies() {
    assert!(compare(&["honest", "0", &seeds()])["lost"] > 0);
}

#[test]
fn debts_agree_with_the_model_on_few_prices_and_many_restores() {
    assert!(compare(&["restores", "0", &seeds()])["lost"] > 0);
}

#[test]
fn debts_agree_with_the_model_on_hostile_economies() {
    let seen = compare(&["hostile", "0", &seeds()]);
    assert!(
        seen.iter().all(|(question, count)| *count > 0 || question == "returns" || RARE.contains(&question.as_str())),
        "some question never had a real answer"
    );
}

#[test]
fn debts_agree_with_the_model_when_missing_sends_are_granted() {
    assert!(compare(&["missing", "0", &seeds()])["returns"] > 0);
}

#[test]
fn debts_agree_with_the_model_through_waivers_refunds_and_chains_of_heirs() {
    assert!(compare(&["orders", "0", &seeds()])["inherited"] > 0);
}

#[test]
fn in_the_model_each_order_is_paid_once_and_every_planted_mistake_shows() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/debts/model/orders.py");
    let run =
        |mistake| Command::new("python3").args(["-B", script, "0", SEEDS]).env("BREAK", mistake).output().unwrap();
    let sound = run("");
    assert!(sound.status.success(), "{sound:?}");
    for mistake in ["waivers-pay-nothing", "bounced-outlives-waiver", "excuse-refunds", "second-heir-pays"] {
        assert!(String::from_utf8(run(mistake).stdout).unwrap().contains("BROKEN"), "{mistake}");
    }
}

#[test]
fn in_the_model_no_payee_keeps_both_a_send_and_its_grant_or_gives_back_what_she_lacks() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/debts/model/missing.py");
    assert!(Command::new("python3").args(["-B", script, "0", &seeds()]).status().unwrap().success());
}
