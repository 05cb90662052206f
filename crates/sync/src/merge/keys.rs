//! How a phone that started from a snapshot gets keys: each one when a proof first needs it.
//!
//! A live block's key is asked for along with the block. A bundle's are asked for once it has come, so that bundles
//! are the same for every reader. Whoever holds a proof holds its keys, so those who offer the blocks can answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_lattice::{Acct, Lattice, PublicKey, Shelf};

use super::job::Origin;
use super::{Merge, Message};
use crate::bundle::{Decoded, Error};
use crate::gossip::Item;
use crate::swarm::{Depot, Name, Progress};
use crate::{Peer, Run};

/// An answer is then as large as a piece of a bundle.
pub(super) const KEYS_A_MESSAGE: usize = 128;
/// The most questions that one peer has open for one bundle.
const WINDOW: usize = 4;
/// How long a peer may say nothing before its questions are put again, beyond the time that an answer may take.
const PATIENCE: Duration = Duration::from_secs(3);
/// The pause for a peer that did not give all that it was asked for.
const PAUSE: Duration = Duration::from_secs(2);
/// A key's time on a link of 1 KB/s. Each that comes buys its bundle that much, up to a limit, so no trickle keeps it.
const TIME_A_KEY: Duration = Duration::from_millis(128);
const MOST_TIME: Duration = Duration::from_secs(60);
/// The number of a question whose answer nothing waits for.
const CASUAL: u32 = 0;

/// The bundles that wait for keys: at most one for each neighbour, and each that the swarm knows.
#[derive(Default)]
pub(super) struct Searches {
    open: Vec<Search>,
    questions: u32,
}

struct Search {
    origin: Origin,
    /// A small bundle is kept. A large one is on the disk, and leaves the memory to others meanwhile.
    decoded: Option<Decoded>,
    unasked: VecDeque<Acct>,
    sources: BTreeMap<Peer, Source>,
    began: Duration,
    sought: usize,
    give_up_at: Duration,
}

/// What one peer has been asked.
#[derive(Default)]
struct Source {
    questions: BTreeMap<u32, Vec<Acct>>,
    silent_since: Duration,
    failed_at: Option<Duration>,
}

impl Searches {
    /// The large bundles that must not be unpacked yet.
    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.open.iter().filter_map(Search::name)
    }

    /// Counts the keys of large bundles as part of those.
    pub fn add_to(&self, now: Duration, mut progress: Progress) -> Progress {
        for search in self.open.iter().filter(|search| search.name().is_some()) {
            let (found, left) = (search.sought - search.left(), search.left());
            progress.held += (found * size_of::<PublicKey>()) as u64;
            progress.total += (search.sought * size_of::<PublicKey>()) as u64;
            progress.left = progress.left.max(((now - search.began) * left as u32).checked_div(found as u32));
        }
        progress
    }
}

impl Search {
    fn name(&self) -> Option<Name> {
        if let Origin::Swarm(name, _) = self.origin { Some(name) } else { None }
    }

    fn left(&self) -> usize {
        let asked = self.sources.values().flat_map(|source| source.questions.values());
        self.unasked.len() + asked.map(Vec::len).sum::<usize>()
    }

    /// Takes back what is overdue, and keeps each of `peers` busy.
    fn ask<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        mut peers: Vec<Peer>,
        mut send: impl FnMut(Peer, &[Acct]) -> u32,
    ) {
        self.sources.retain(|peer, source| {
            if !peers.contains(peer) || source.is_overdue(now) {
                self.unasked.extend(std::mem::take(&mut source.questions).into_values().flatten());
                source.failed_at = Some(now);
            }
            peers.contains(peer)
        });
        // A key may have come after its question was taken back, and there may be nobody left to ask.
        while self.unasked.pop_front_if(|account| !lattice.lacks_key(*account)).is_some() {}
        // Whoever failed last comes last, or two liars could pass the last question back and forth.
        peers.sort_by_key(|peer| self.sources.get(peer).and_then(|source| source.failed_at));
        for peer in peers {
            let source = self.sources.entry(peer).or_default();
            if source.questions.is_empty() {
                source.silent_since = now;
            }
            while source.questions.len() < WINDOW && source.failed_at.is_none_or(|at| now >= at + PAUSE) {
                let lacked = std::iter::from_fn(|| self.unasked.pop_front()).filter(|it| lattice.lacks_key(*it));
                let accounts: Vec<Acct> = lacked.take(KEYS_A_MESSAGE).collect();
                if accounts.is_empty() {
                    return;
                }
                source.questions.insert(send(peer, &accounts), accounts);
            }
        }
    }

    fn hear<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>, peer: Peer, number: u32) {
        let Some(source) = self.sources.get_mut(&peer) else { return };
        let Some(accounts) = source.questions.remove(&number) else { return };
        let (lacked, found): (Vec<Acct>, Vec<Acct>) = accounts.iter().partition(|it| lattice.lacks_key(**it));
        source.silent_since = now;
        source.failed_at = if lacked.is_empty() { source.failed_at } else { Some(now) };
        self.unasked.extend(lacked);
        self.give_up_at = (self.give_up_at + TIME_A_KEY * found.len() as u32).min(now + MOST_TIME);
    }
}

impl Source {
    fn is_overdue(&self, now: Duration) -> bool {
        let keys = self.questions.values().map(Vec::len).max();
        keys.is_some_and(|keys| now >= self.silent_since + PATIENCE + TIME_A_KEY * keys as u32)
    }
}

/// Asks for the keys that these heads will need, if any are lacked. Sent ahead of the wish for them, it costs no time.
pub fn want_keys<'a, S: Shelf>(lattice: &Lattice<S>, items: impl Iterator<Item = &'a Item>) -> Option<Message> {
    let prefix = |item: &Item| if let Item::Head { account, .. } = item { Some(*account) } else { None };
    let is_lacked = |prefix: &[u8; 8]| {
        lattice.floor() > 0 && lattice.accounts_starting(prefix).any(|account| lattice.lacks_key(account))
    };
    let prefixes: BTreeSet<[u8; 8]> = items.filter_map(prefix).filter(is_lacked).take(KEYS_A_MESSAGE).collect();
    (!prefixes.is_empty()).then(|| Message::WantKeys(CASUAL, prefixes.into_iter().collect()))
}

/// Answers with those that are held here.
pub(super) fn give<S: Shelf>(lattice: &Lattice<S>, number: u32, prefixes: &[[u8; 8]]) -> Message {
    let accounts = prefixes.iter().flat_map(|prefix| lattice.accounts_starting(prefix));
    Message::Keys(number, accounts.filter_map(|account| lattice.key(account)).take(KEYS_A_MESSAGE).collect())
}

impl<D: Depot> Merge<D> {
    /// Strays come by no other way than as runs. If those find keys lacking, another round will bring them up again.
    pub(super) fn seek_keys_of<'a, S: Shelf>(
        &mut self,
        lattice: &Lattice<S>,
        peer: Peer,
        runs: impl Iterator<Item = &'a Run>,
    ) {
        let signers = runs.flat_map(Run::signers).filter_map(|address| lattice.account(&address));
        let lacked: Vec<Acct> = signers.filter(|account| lattice.lacks_key(*account)).take(KEYS_A_MESSAGE).collect();
        if !lacked.is_empty() {
            self.out.push((peer, question(lattice, CASUAL, &lacked)));
            self.owe(peer);
        }
    }

    /// Goes on with a bundle that has been decoded, or puts it aside until its keys have come.
    pub(super) fn find_keys<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        origin: Origin,
        decoded: Decoded,
    ) {
        let unasked = VecDeque::from(decoded.lacked_keys(lattice));
        if unasked.is_empty() {
            return self.resolve(now, lattice, origin, decoded);
        }
        let is_small = matches!(origin, Origin::Inline(..));
        self.is_labouring &= is_small;
        self.searches.open.push(Search {
            origin,
            decoded: is_small.then_some(decoded),
            sought: unasked.len(),
            unasked,
            sources: BTreeMap::new(),
            began: now,
            give_up_at: now + MOST_TIME,
        });
    }

    pub(super) fn take_keys<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &mut Lattice<S>,
        peer: Peer,
        (number, keys): (u32, &[PublicKey]),
    ) {
        keys.iter().for_each(|key| _ = lattice.learn_key(key));
        self.searches.open.iter_mut().for_each(|search| search.hear(now, lattice, peer, number));
    }

    /// Asks whoever gave each waiting bundle, or for a large one, all who say that they have its blocks.
    pub(super) fn search<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>) {
        for mut search in std::mem::take(&mut self.searches.open) {
            let peers: Vec<Peer> = match search.origin {
                Origin::Inline(ticket, _) if self.neighbours.contains_key(&ticket.peer) => vec![ticket.peer],
                Origin::Swarm(name, _) if self.swarm.is_needed(name) => self.swarm.servers(name).collect(),
                Origin::Inline(..) | Origin::Swarm(..) => continue,
            };
            // Contacts are short, and a bundle that waits for the next holds nothing up.
            if peers.is_empty() || !self.has_room {
                search.give_up_at = now + MOST_TIME;
            }
            search.ask(now, lattice, if self.has_room { peers } else { Vec::new() }, |peer, accounts| {
                self.searches.questions = self.searches.questions.wrapping_add(1).max(CASUAL + 1);
                self.out.push((peer, question(lattice, self.searches.questions, accounts)));
                self.searches.questions
            });
            match (search.left(), search.origin) {
                (0, origin) => search.decoded.into_iter().for_each(|it| self.resolve(now, lattice, origin, it)),
                _ if now < search.give_up_at => self.searches.open.push(search),
                (_, Origin::Inline(..)) => self.refuse(now, lattice, search.origin, Error::KeysMissing),
                (_, Origin::Swarm(name, packer)) => {
                    self.events.push(super::Event::Refused(Error::KeysMissing));
                    self.swarm.decline(now, lattice, name, packer);
                }
            }
        }
    }

    /// Whether much of what this peer has and we lack is on its way, or here and waiting for keys that are.
    pub(super) fn is_bringing(&self, now: Duration, peer: Peer) -> bool {
        self.swarm.is_bringing(now, peer)
            || self.searches.names().any(|name| self.swarm.servers(name).any(|server| server == peer))
    }
}

fn question<S: Shelf>(lattice: &Lattice<S>, number: u32, accounts: &[Acct]) -> Message {
    Message::WantKeys(number, accounts.iter().map(|it| lattice.address(*it).prefix().to_be_bytes()).collect())
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::MemoryShelf;
    use kestrel_lattice::fixture::Fixture;

    use super::*;

    #[test]
    fn a_search_ends_if_its_last_key_has_come_when_nobody_is_left_to_ask() {
        let fixture = Fixture::new(1);
        let (mut lattice, open) = (Lattice::new(fixture.network.clone(), MemoryShelf::default()), fixture.open(0));
        lattice.insert(&fixture.network.id(&open), &open, None);
        let questions = BTreeMap::from([(1, vec![lattice.account(&open.account).unwrap()])]);
        let mut search = Search {
            origin: Origin::Swarm(Name([0; 16]), open.account),
            decoded: None,
            unasked: VecDeque::new(),
            sources: BTreeMap::from([(Peer(1), Source { questions, ..Source::default() })]),
            began: Duration::ZERO,
            sought: 1,
            give_up_at: MOST_TIME,
        };
        search.ask(Duration::ZERO, &lattice, Vec::new(), |_, _| unreachable!("there is no peer"));
        assert_eq!(search.left(), 0);
    }
}
