//! How neighbours come to hold the same standings, and the same batches of named winners.
//!
//! A new item is flooded. When a link comes up, the two ends compare their tables by range-based set reconciliation: a summary
//! has a fingerprint for each sixteenth of a range of keys, and only the parts that differ are looked into. So equal tables
//! cost one summary each way, however large they are, and empty ones cost nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Meter, Peer, Timer};

use crate::message::standing::{PARTS, Prefix, Summary};

/// Keys are hashes, so no two share a prefix of so many hex digits.
const DEEPEST: u8 = 16;
/// So many of a neighbour's summaries may wait for their answers. What the others would have found waits for the next link.
const MOST_WAITING: usize = 4096;
/// The rank of an item that goes ahead of all others.
const FIRST: Reverse<u64> = Reverse(u64::MAX);

/// A hash under which a table has at most one item.
pub(super) type Key = [u8; 32];

/// What a device holds of some kind of the ledger's statements.
pub(super) trait Table {
    type Item: Clone;

    /// The items with these keys, in order.
    fn range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &Self::Item)>;

    /// Tells an item from any other. Nobody but the ledger can choose it.
    fn fingerprint(key: &Key, item: &Self::Item) -> u64;
}

pub(super) struct Gossip {
    links: BTreeMap<Peer, Link>,
    sent: Meter,
}

/// What one neighbour is to be sent now.
pub(super) struct Part<T> {
    pub items: Vec<T>,
    pub summaries: Vec<(Prefix, Summary)>,
}

/// What one neighbour is owed, in the order in which it is sent.
struct Link {
    address: Address,
    /// Whether the summary of the whole table has gone, and the item that goes ahead of that.
    has_greeted: bool,
    greeting: Option<Key>,
    /// New items, the latest checkpoint first, so that a backlog holds up no news.
    news: BTreeSet<(Reverse<u64>, Key)>,
    /// Ranges in which it has nothing, by their last keys, each with the next key to send.
    lacking: BTreeMap<Key, Key>,
    /// Whether there has been such a range.
    has_lacked: bool,
    /// Its summaries that have yet to be compared.
    summaries: BTreeMap<Prefix, Summary>,
}

impl Gossip {
    /// A neighbour gets `burst` items and summaries at once, and then one in each `refill`.
    pub fn new(burst: u32, refill: Timer) -> Self {
        Self { links: BTreeMap::new(), sent: Meter::new(burst, refill.period()) }
    }

    /// The item with the key `greeting` is sent first of all, whether or not the neighbour has it.
    pub fn link_up(&mut self, peer: Peer, address: Address, greeting: Option<Key>) {
        let (news, lacking, summaries, has_greeted, has_lacked) = Default::default();
        self.links.insert(peer, Link { address, has_greeted, greeting, news, lacking, has_lacked, summaries });
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    /// Sends every neighbour a new item, which was signed at this checkpoint. For some neighbours it `is_first`.
    pub fn announce(&mut self, key: &Key, checkpoint: u64, is_first: impl Fn(&Address) -> bool) {
        for link in self.links.values_mut() {
            link.news.insert((if is_first(&link.address) { FIRST } else { Reverse(checkpoint) }, *key));
        }
    }

    /// A neighbour has shown that it has this item.
    pub fn note_held(&mut self, peer: Peer, key: &Key, checkpoint: u64) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.news.remove(&(Reverse(checkpoint), *key));
            link.news.remove(&(FIRST, *key));
        }
    }

    pub fn hear_summaries(&mut self, peer: Peer, summaries: Vec<(Prefix, Summary)>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        for (prefix, summary) in summaries {
            if prefix.has_parts() && link.summaries.len() < MOST_WAITING {
                link.summaries.insert(prefix, summary);
            }
        }
    }

    /// `first_for` gives the keys of the items that a neighbour is to get ahead of the others, once it is found to lack some.
    pub fn poll<T: Table>(
        &mut self,
        clock: &Clock,
        table: &T,
        first_for: impl Fn(&Address) -> Vec<Key>,
    ) -> Vec<(Peer, Part<T::Item>)> {
        let mut parts = Vec::new();
        for (&peer, link) in self.links.iter_mut().filter(|(_, link)| link.has_work()) {
            let budget = self.sent.left(clock.now(), &link.address) as usize;
            let (mut part, mut steps) = (Part { items: Vec::new(), summaries: Vec::new() }, 0);
            // A comparison is charged even if it finds nothing, since it reads the whole range.
            while link.has_work() && steps.max(part.len()) < budget {
                link.step(table, &mut part);
                steps += 1;
                if !link.has_lacked && !link.lacking.is_empty() {
                    link.has_lacked = true;
                    link.news.extend(first_for(&link.address).into_iter().map(|key| (FIRST, key)));
                }
            }
            self.sent.spend(clock.now(), link.address, steps.max(part.len()) as u64);
            if link.has_work() {
                clock.wake_after(Timer::Retry);
            }
            if part.len() > 0 {
                parts.push((peer, part));
            }
        }
        parts
    }
}

impl<T: Clone> Part<T> {
    fn len(&self) -> usize {
        self.items.len() + self.summaries.len()
    }

    fn add(&mut self, table: &impl Table<Item = T>, key: Key) {
        self.items.extend(table.range(key..=key).map(|(_, item)| item.clone()));
    }
}

impl Link {
    fn has_work(&self) -> bool {
        !self.has_greeted || !self.news.is_empty() || !self.lacking.is_empty() || !self.summaries.is_empty()
    }

    fn step<T: Table>(&mut self, table: &T, out: &mut Part<T::Item>) {
        if !self.has_greeted {
            self.has_greeted = true;
            if let Some(key) = self.greeting {
                out.add(table, key);
            }
            let summary = Prefix::default().summary(table);
            if summary != Summary::default() {
                out.summaries.push((Prefix::default(), summary));
            }
        } else if let Some((_, key)) = self.news.pop_first() {
            out.add(table, key);
        } else if let Some((last, next)) = self.lacking.pop_first() {
            let mut rest = table.range(next..=last);
            out.items.extend(rest.next().map(|(_, item)| item.clone()));
            self.lacking.extend(rest.next().map(|(key, _)| (last, key)));
        } else if let Some((prefix, theirs)) = self.summaries.pop_last() {
            self.compare(table, prefix, theirs, out);
        }
    }

    fn compare<T: Table>(&mut self, table: &T, prefix: Prefix, theirs: Summary, out: &mut Part<T::Item>) {
        for (part, (ours, theirs)) in prefix.parts().zip(prefix.summary(table).into_iter().zip(theirs)) {
            if ours == theirs {
                continue;
            }
            if theirs == 0 || !part.has_parts() {
                let (first, last) = part.keys().into_inner();
                self.lacking.insert(last, first);
                continue;
            }
            // The neighbour may hold another item with the same key, which no narrower range would tell apart.
            let mut held = table.range(part.keys());
            if let (Some((_, only)), None) = (held.next(), held.next()) {
                out.items.push(only.clone());
            }
            out.summaries.push((part, part.summary(table)));
        }
    }
}

impl Prefix {
    /// Whether it is well formed, and can be divided.
    fn has_parts(self) -> bool {
        self.digits < DEEPEST && self.value >> (4 * self.digits) == 0
    }

    fn parts(self) -> impl Iterator<Item = Self> {
        (0..PARTS as u64).map(move |digit| Self { digits: self.digits + 1, value: self.value << 4 | digit })
    }

    /// It must have at least one digit.
    fn keys(self) -> RangeInclusive<Key> {
        let free_bits = 64 - 4 * u32::from(self.digits);
        let lowest = self.value << free_bits;
        let key =
            |start: u64, fill| std::array::from_fn(|index| start.to_be_bytes().get(index).copied().unwrap_or(fill));
        key(lowest, 0)..=key(lowest | ((1 << free_bits) - 1), u8::MAX)
    }

    fn summary<T: Table>(self, table: &T) -> Summary {
        let mut summary = [0; PARTS];
        for (fingerprint, part) in summary.iter_mut().zip(self.parts()) {
            *fingerprint = table.range(part.keys()).fold(0, |sum, (key, item)| sum ^ T::fingerprint(&key, item));
        }
        summary
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kestrel_lattice::fixture::Fixture;
    use kestrel_lattice::{BlockId, Network};
    use kestrel_proof::{AccountStanding, Finding, Standings};

    use super::*;
    use crate::StandingMessage;
    use crate::message::standing::BURST;

    fn linked(peer: Peer) -> Gossip {
        let mut gossip = Gossip::new(BURST as u32, Timer::StandingRefill);
        gossip.link_up(peer, Address([0; 32]), Some([0; 32]));
        gossip
    }

    fn standing(fixture: &Fixture, number: u32, checkpoint: u64) -> AccountStanding {
        let head = BlockId { account: Address(blake3::hash(&number.to_le_bytes()).into()), ..BlockId::FIRST };
        let finding = Finding { is_forked: true, ..Finding::new(head, checkpoint, None) };
        AccountStanding::sign(&fixture.network, &fixture.ledger, finding)
    }

    /// Links two tables until both ends are quiet, and returns the bytes and the seconds that this took.
    fn reconcile(network: &Network, tables: &mut [Standings; 2]) -> (usize, u64) {
        let (mut ends, peer) = ([linked(Peer(1)), linked(Peer(1))], Peer(1));
        let (mut bytes, mut now) = (0, Duration::ZERO);
        while ends.iter().any(|end| end.links[&peer].has_work()) {
            for (from, to) in [(0, 1), (1, 0)] {
                for (_, part) in ends[from].poll(&Clock::at(now), &tables[from], |_| Vec::new()) {
                    let message =
                        StandingMessage { summaries: part.summaries, ..StandingMessage::of(network, part.items) };
                    let encoded = postcard::to_stdvec(&message).unwrap();
                    bytes += encoded.len();
                    message.standings.iter().for_each(|standing| _ = tables[to].insert(network, standing));
                    ends[to].hear_summaries(peer, postcard::from_bytes::<StandingMessage>(&encoded).unwrap().summaries);
                }
            }
            now += Duration::from_millis(100);
        }
        assert!(tables[0].iter().eq(tables[1].iter()));
        (bytes, now.as_secs())
    }

    #[test]
    fn a_link_costs_by_how_much_the_tables_differ_and_a_backlog_is_paced() {
        let (fixture, mut tables) = (Fixture::new(1), [Standings::default(), Standings::default()]);
        let network = &fixture.network;
        assert_eq!(reconcile(network, &mut tables).0, 0);

        (0..2000).for_each(|number| _ = tables[0].insert(network, &standing(&fixture, number, 5)));
        let (bytes, seconds) = reconcile(network, &mut tables);
        assert!(bytes < 2000 * 150 && bytes as u64 / seconds < 2500, "{bytes} bytes in {seconds} s");
        assert!(reconcile(network, &mut tables).0 < 400);

        tables[0].insert(network, &standing(&fixture, 7, 6));
        tables[1].insert(network, &standing(&fixture, 8, 6));
        tables[1].insert(network, &standing(&fixture, 2000, 1));
        let (bytes, _) = reconcile(network, &mut tables);
        assert!(bytes < 4000, "{bytes} bytes");
        assert_eq!(tables[0].iter().filter(|it| it.finding.checkpoint != 5).count(), 3);
    }

    #[test]
    fn a_summary_of_an_impossible_range_is_ignored() {
        let (mut gossip, peer) = (linked(Peer(1)), Peer(1));
        let prefixes =
            [(DEEPEST, 0), (u8::MAX, 1), (1, 16), (0, u64::MAX)].map(|(digits, value)| Prefix { digits, value });
        let summaries = prefixes.map(|prefix| (prefix, [1; PARTS])).to_vec();
        gossip.hear_summaries(peer, summaries);
        assert!(gossip.links[&peer].summaries.is_empty());
    }
}
