//! Finding other nodes on the local network, by DNS-SD or by broadcast. An announcement is only a hint of where to knock:
//! anybody can make one, and the gate judges whoever answers.

mod broadcast;
mod choice;
mod host;
mod mdns;

use std::net::SocketAddr;
use std::time::Duration;

use broadcast::Broadcast;
use choice::{Choice, DIALS};
use kestrel_lattice::{Network, SecretKey};
use kestrel_link::{Clock, Links, LocalNetworks, PeerAddress, Socket, SystemClock};
use mdns::Mdns;
use mdns_sd::Error;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use utoipa::ToSchema;

use crate::api::Site;

const TICK: Duration = Duration::from_millis(500);
/// While the links rest, only an announcement brings a tick sooner.
const RESTING_TICK: Duration = Duration::from_secs(10);
/// Left alone, mDNS asks ever more seldom, up to once an hour. But phones walk in and out of range all day.
const SEARCH_GAP: Duration = Duration::from_secs(15);
const MINUTES_A_DAY: u32 = 24 * 60;

pub struct Nearby {
    /// Without it, only an app announces and reports.
    mdns: Option<Mdns>,
    /// It is opened with `--discover`, or once an app has named its networks.
    broadcast: Option<Broadcast>,
    networks: LocalNetworks,
    /// Whether to search at the next tick, since the phone has joined a network.
    has_new_networks: bool,
    reported: mpsc::Receiver<Report>,
    announcer: Announcer,
    day: u32,
    choice: Choice,
}

/// What this node tells the local network.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct Announcement {
    /// The service's name.
    name: String,
    /// The links' UDP port.
    port: u16,
    /// The value of the attribute `network`.
    network: String,
}

/// Another's announcement.
struct Sighting {
    name: String,
    network: String,
    addresses: Vec<SocketAddr>,
}

/// What an app tells this node.
enum Report {
    Found(Sighting),
    NewNetworks,
}

#[derive(Clone)]
struct Announcer {
    key: SecretKey,
    network: String,
    port: u16,
}

impl Announcer {
    /// The name outlasts a restart, or our old announcement would pass for a second phone. Nobody without the secret key can
    /// tell whose it is, or connect it with the next day's.
    fn on(&self, day: u32) -> Announcement {
        let subject = format!("mdns name {} {day}", self.network);
        let name = blake3::keyed_hash(&self.key.seed(), subject.as_bytes()).to_hex()[..16].to_owned();
        Announcement { name, port: self.port, network: self.network.clone() }
    }
}

fn today() -> u32 {
    kestrel_phone::minute() / MINUTES_A_DAY
}

impl Nearby {
    /// Returns the calls for an app too. With `discover` this process uses mDNS itself.
    pub fn start(network: &Network, key: &SecretKey, links: &Socket, discover: bool) -> Result<(Self, Site), Error> {
        let (listen, networks) = (links.address(), links.local_networks());
        let announcer = Announcer { key: key.clone(), network: network.name().to_string(), port: listen.port() };
        let (day, (reports, reported)) = (today(), mpsc::channel(1));
        let mdns = if discover { Some(Mdns::start(&announcer.on(day), listen.ip())?) } else { None };
        let site = host::site(announcer.clone(), networks.clone(), reports);
        let choice = Choice::new(announcer.on(day).name);
        let mut nearby =
            Self { mdns, broadcast: None, networks, has_new_networks: false, reported, announcer, day, choice };
        if discover && listen.ip().is_unspecified() {
            nearby.open_broadcast();
        }
        Ok((nearby, site))
    }

    /// Only one node on a machine can have the port, and the others still have DNS-SD.
    fn open_broadcast(&mut self) {
        if self.broadcast.is_none() {
            let opened = Broadcast::open(self.networks.clone());
            self.broadcast = opened.inspect_err(|error| tracing::warn!(%error, "cannot hear broadcasts")).ok();
        }
    }

    /// Keeps the spare dials aimed at phones that are there.
    pub async fn run(mut self, links: Links) {
        let Err(error) = self.follow(&links).await;
        tracing::error!(%error, "no more phones will be found nearby");
    }

    #[expect(clippy::disallowed_methods, reason = "a sleep only puts off the next tick")]
    async fn follow(&mut self, links: &Links) -> Result<std::convert::Infallible, Error> {
        if self.mdns.is_none() {
            self.hear().await?;
        }
        let (dials, lower_dial) = ([(); DIALS].map(|()| links.spare_dial()), links.spare_dial());
        let (began, mut searched) = (SystemClock.now(), SystemClock.now());
        loop {
            if links.is_resting() {
                tokio::time::timeout(RESTING_TICK, self.hear()).await.unwrap_or(Ok(()))?;
            }
            // Several announcements come together, and the choice among them should be a random one.
            let mut tick = std::pin::pin!(tokio::time::sleep(TICK));
            loop {
                tokio::select! {
                    heard = self.hear() => heard?,
                    () = &mut tick => break,
                }
            }
            let (now, linked) = (SystemClock.now(), dials.map(|dial| links.is_linked(dial)));
            for (dial, addresses) in dials.into_iter().zip(self.choice.aim(now - began, linked, &mut rand::rng())) {
                aim(links, dial, addresses);
            }
            let callers = Vec::from_iter(links.callers().into_iter().map(|route| route.remote));
            let is_lower_linked = links.is_linked(lower_dial);
            let lower = self.choice.aim_lower(now - began, is_lower_linked, !callers.is_empty(), &mut rand::rng());
            match lower.iter().find(|address| callers.contains(address)) {
                // Each has dialled the other. Both links end, and the lower name dials again at once.
                Some(address) => links.disconnect(PeerAddress::Udp(*address), Some(lower_dial)),
                None => aim(links, lower_dial, lower),
            }
            if today() != self.day {
                self.rename(today())?;
            }
            if linked.contains(&false) && (self.has_new_networks || now > searched + SEARCH_GAP) {
                (searched, self.has_new_networks) = (now, false);
                self.search(!linked.contains(&true) && !is_lower_linked && callers.is_empty())?;
            }
        }
    }

    /// Every node answers a broadcast, so only a phone that is alone makes one.
    fn search(&mut self, is_alone: bool) -> Result<(), Error> {
        if is_alone && let Some(broadcast) = &self.broadcast {
            broadcast.ask(&self.announcer.on(self.day));
        }
        self.mdns.as_mut().map_or(Ok(()), Mdns::search_again)
    }

    /// Announces that day's name in place of an earlier one. If the daemon is busy, the next tick tries again.
    fn rename(&mut self, day: u32) -> Result<(), Error> {
        let (old, new) = (self.announcer.on(self.day), self.announcer.on(day));
        if self.mdns.as_ref().map_or(Ok(true), |mdns| mdns.rename(&old, &new))? {
            self.choice.rename(new.name);
            self.day = day;
        }
        Ok(())
    }

    /// Waits for one announcement, or one report of an app's.
    async fn hear(&mut self) -> Result<(), Error> {
        let by_mdns = async {
            match &self.mdns {
                Some(mdns) => mdns.next().await,
                None => std::future::pending().await,
            }
        };
        let by_broadcast = async {
            match &self.broadcast {
                Some(broadcast) => broadcast.next(&self.announcer.on(self.day)).await,
                None => std::future::pending().await,
            }
        };
        let report = tokio::select! {
            sighting = by_mdns => Report::Found(sighting?),
            sighting = by_broadcast => Report::Found(sighting),
            Some(report) = self.reported.recv() => report,
        };
        match report {
            Report::Found(Sighting { name, network, addresses }) if network == self.announcer.network => {
                tracing::debug!(name, "a phone is nearby");
                self.choice.hear(&name, addresses, &mut rand::rng());
            }
            Report::Found(_) => {}
            Report::NewNetworks => {
                self.has_new_networks = true;
                self.open_broadcast();
            }
        }
        Ok(())
    }
}

/// A phone that we are linked to looks like a new one once either of us has a new name.
fn aim(links: &Links, dial: usize, addresses: &[SocketAddr]) {
    let mut addresses = Vec::from_iter(addresses.iter().copied().map(PeerAddress::Udp));
    if !links.is_linked(dial) && addresses.iter().any(|address| links.is_linked_to(*address)) {
        addresses.clear();
    }
    links.aim(dial, addresses);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_announced_name_outlasts_a_restart_but_not_the_day() {
        let name =
            |seed, day| Announcer { key: SecretKey::from_seed([seed; 32]), network: "n".into(), port: 1 }.on(day).name;
        assert_eq!(name(1, 7), name(1, 7));
        assert_ne!(name(1, 7), name(1, 8));
        assert_ne!(name(1, 7), name(2, 7));
    }
}
