//! How neighbours come to hold the same standings.
//!
//! A new standing is flooded. When a link comes up, each end first sends its owner's standing, and then the two compare
//! their tables by range-based set reconciliation: a summary has a fingerprint for each sixteenth of a range of addresses,
//! and only the parts that differ are looked into. So equal tables cost one summary each way, however large they are, and
//! empty ones cost nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use kestrel_lattice::{Address, Network};
use kestrel_proof::{AccountStanding, Standings};
use kestrel_sync::{Clock, Meter, Peer, Timer};

use super::key_tag;
use crate::message::standing::{BURST, PARTS, Prefix, StandingMessage, Summary};

/// Addresses are hashes, so no two share a prefix of so many hex digits.
const DEEPEST: u8 = 16;
/// So many of a neighbour's summaries may wait for their answers. What the others would have found waits for the next link.
const MOST_WAITING: usize = 4096;

pub(crate) struct StandingGossip {
    links: BTreeMap<Peer, Link>,
    sent: Meter,
}

/// What one neighbour is owed, in the order in which it is sent.
struct Link {
    address: Address,
    /// The owner, until the link's first message has gone.
    greeting: Option<Address>,
    /// Accounts with a new standing, the latest checkpoint first, so that a backlog holds up no news.
    news: BTreeSet<(Reverse<u64>, Address)>,
    /// Ranges in which it has nothing, by their last addresses, each with the next address to send.
    lacking: BTreeMap<Address, Address>,
    /// Its summaries that have yet to be compared.
    summaries: BTreeMap<Prefix, Summary>,
}

impl StandingGossip {
    pub fn new() -> Self {
        Self { links: BTreeMap::new(), sent: Meter::new(BURST as u32, Timer::StandingRefill.period()) }
    }

    pub fn link_up(&mut self, peer: Peer, address: Address, owner: Address) {
        let (news, lacking, summaries) = Default::default();
        self.links.insert(peer, Link { address, greeting: Some(owner), news, lacking, summaries });
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    pub fn announce(&mut self, standing: &AccountStanding) {
        for link in self.links.values_mut() {
            link.news.insert(news_of(standing));
        }
    }

    /// Takes a message whose standings are in the table by now, if they were news.
    pub fn hear(&mut self, table: &Standings, peer: Peer, message: StandingMessage) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        for standing in &message.standings {
            if table.get(&standing.account()) == Some(standing) {
                link.news.remove(&news_of(standing));
            }
        }
        for (prefix, summary) in message.summaries {
            if prefix.has_parts() && link.summaries.len() < MOST_WAITING {
                link.summaries.insert(prefix, summary);
            }
        }
    }

    pub fn poll(&mut self, clock: &Clock, network: &Network, table: &Standings) -> Vec<(Peer, StandingMessage)> {
        let mut messages = Vec::new();
        for (&peer, link) in self.links.iter_mut().filter(|(_, link)| link.has_work()) {
            let budget = self.sent.left(clock.now(), &link.address) as usize;
            let (mut message, mut steps) = (StandingMessage::default(), 0);
            // A comparison is charged even if it finds nothing, since it reads the whole range.
            while link.has_work() && steps.max(message.len()) < budget {
                link.step(table, &mut message);
                steps += 1;
            }
            self.sent.spend(clock.now(), link.address, steps.max(message.len()) as u64);
            if link.has_work() {
                clock.wake_after(Timer::Retry);
            }
            if message.len() > 0 {
                messages.push((peer, StandingMessage { key: key_tag(network), ..message }));
            }
        }
        messages
    }
}

impl StandingMessage {
    /// A message that brings these standings of this network's ledger.
    pub fn of(network: &Network, standings: Vec<AccountStanding>) -> Self {
        Self { key: key_tag(network), standings, summaries: Vec::new() }
    }

    fn len(&self) -> usize {
        self.standings.len() + self.summaries.len()
    }
}

impl Link {
    fn has_work(&self) -> bool {
        self.greeting.is_some() || !self.news.is_empty() || !self.lacking.is_empty() || !self.summaries.is_empty()
    }

    fn step(&mut self, table: &Standings, message: &mut StandingMessage) {
        if let Some(owner) = self.greeting.take() {
            message.standings.extend(table.get(&owner).cloned());
            if table.iter().len() > 0 {
                message.summaries.push((Prefix::default(), Prefix::default().summary(table)));
            }
        } else if let Some((_, account)) = self.news.pop_first() {
            message.standings.extend(table.get(&account).cloned());
        } else if let Some((last, next)) = self.lacking.pop_first() {
            let mut rest = table.range(next..=last);
            message.standings.extend(rest.next().cloned());
            self.lacking.extend(rest.next().map(|standing| (last, standing.account())));
        } else if let Some((prefix, theirs)) = self.summaries.pop_last() {
            self.compare(table, prefix, theirs, message);
        }
    }

    fn compare(&mut self, table: &Standings, prefix: Prefix, theirs: Summary, message: &mut StandingMessage) {
        for (part, (ours, theirs)) in prefix.parts().zip(prefix.summary(table).into_iter().zip(theirs)) {
            if ours == theirs {
                continue;
            }
            if theirs == 0 || !part.has_parts() {
                let (first, last) = part.addresses().into_inner();
                self.lacking.insert(last, first);
                continue;
            }
            // The neighbour may hold another standing of the same account, which no narrower range would tell apart.
            let mut held = table.range(part.addresses());
            if let (Some(only), None) = (held.next(), held.next()) {
                message.standings.push(only.clone());
            }
            message.summaries.push((part, part.summary(table)));
        }
    }
}

fn news_of(standing: &AccountStanding) -> (Reverse<u64>, Address) {
    (Reverse(standing.finding.checkpoint), standing.account())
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
    fn addresses(self) -> RangeInclusive<Address> {
        let free_bits = 64 - 4 * u32::from(self.digits);
        let lowest = self.value << free_bits;
        let address = |start: u64, fill| {
            Address(std::array::from_fn(|index| start.to_be_bytes().get(index).copied().unwrap_or(fill)))
        };
        address(lowest, 0)..=address(lowest | ((1 << free_bits) - 1), u8::MAX)
    }

    fn summary(self, table: &Standings) -> Summary {
        let mut summary = [0; PARTS];
        for (fingerprint, part) in summary.iter_mut().zip(self.parts()) {
            *fingerprint = table.range(part.addresses()).fold(0, |sum, standing| sum ^ standing.fingerprint());
        }
        summary
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kestrel_lattice::BlockId;
    use kestrel_lattice::fixture::Fixture;
    use kestrel_proof::Finding;

    use super::*;

    fn standing(fixture: &Fixture, number: u32, checkpoint: u64) -> AccountStanding {
        let head = BlockId { account: Address(blake3::hash(&number.to_le_bytes()).into()), ..BlockId::FIRST };
        let finding = Finding { is_forked: true, ..Finding::new(head, checkpoint, None) };
        AccountStanding::sign(&fixture.network, &fixture.ledger, finding)
    }

    /// Links two tables until both ends are quiet, and returns the bytes and the seconds that this took.
    fn reconcile(network: &Network, tables: &mut [Standings; 2]) -> (usize, u64) {
        let (mut ends, peer) = ([StandingGossip::new(), StandingGossip::new()], Peer(1));
        ends.iter_mut().for_each(|end| end.link_up(peer, Address([0; 32]), Address([0; 32])));
        let (mut bytes, mut now) = (0, Duration::ZERO);
        while ends.iter().any(|end| end.links[&peer].has_work()) {
            for (from, to) in [(0, 1), (1, 0)] {
                for (_, message) in ends[from].poll(&Clock::at(now), network, &tables[from]) {
                    let encoded = postcard::to_stdvec(&message).unwrap();
                    bytes += encoded.len();
                    message.standings.iter().for_each(|standing| _ = tables[to].insert(network, standing));
                    ends[to].hear(&tables[to], peer, postcard::from_bytes(&encoded).unwrap());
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
        let (mut gossip, peer) = (StandingGossip::new(), Peer(1));
        gossip.link_up(peer, Address([0; 32]), Address([0; 32]));
        let prefixes =
            [(DEEPEST, 0), (u8::MAX, 1), (1, 16), (0, u64::MAX)].map(|(digits, value)| Prefix { digits, value });
        let summaries = prefixes.map(|prefix| (prefix, [1; PARTS])).to_vec();
        gossip.hear(Standings::none(), peer, StandingMessage { summaries, ..StandingMessage::default() });
        assert!(gossip.links[&peer].summaries.is_empty());
    }
}
