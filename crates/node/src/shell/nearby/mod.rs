//! Finding other nodes on the local network, by DNS-SD. An announcement is only a hint of where to knock: anybody can
//! make one, and the gate judges whoever answers.

mod choice;
mod host;
mod mdns;

use std::net::SocketAddr;
use std::time::Duration;

use choice::{Choice, DIALS};
use kestrel_lattice::{Network, SecretKey};
use kestrel_link::{Clock, Links, PeerAddress, SystemClock};
use mdns::Mdns;
use mdns_sd::Error;
use serde::Serialize;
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
    reported: mpsc::Receiver<Sighting>,
    announcer: Announcer,
    day: u32,
    choice: Choice,
}

/// What this node tells the local network.
#[derive(Serialize, ToSchema)]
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
    pub fn start(
        network: &Network,
        key: &SecretKey,
        listen: SocketAddr,
        discover: bool,
    ) -> Result<(Self, Site), Error> {
        let announcer = Announcer { key: key.clone(), network: network.name().to_string(), port: listen.port() };
        let (day, (sightings, reported)) = (today(), mpsc::channel(1));
        let mdns = if discover { Some(Mdns::start(&announcer.on(day), listen.ip())?) } else { None };
        let (site, choice) = (host::site(announcer.clone(), sightings), Choice::new(announcer.on(day).name));
        Ok((Self { mdns, reported, announcer, day, choice }, site))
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
        let dials = [(); DIALS].map(|()| links.spare_dial());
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
                let mut addresses = Vec::from_iter(addresses.iter().copied().map(PeerAddress::Udp));
                // A phone that we are linked to looks like a new one once either of us has a new name.
                if !links.is_linked(dial) && addresses.iter().any(|address| links.is_linked_to(*address)) {
                    addresses.clear();
                }
                links.aim(dial, addresses);
            }
            if today() != self.day {
                self.rename(today())?;
            }
            if let Some(mdns) = &mut self.mdns
                && linked.contains(&false)
                && now > searched + SEARCH_GAP
            {
                searched = now;
                mdns.search_again()?;
            }
        }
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

    /// Waits for one announcement.
    async fn hear(&mut self) -> Result<(), Error> {
        let by_mdns = async {
            match &self.mdns {
                Some(mdns) => mdns.next().await,
                None => std::future::pending().await,
            }
        };
        let Sighting { name, network, addresses } = tokio::select! {
            sighting = by_mdns => sighting?,
            Some(sighting) = self.reported.recv() => sighting,
        };
        if network == self.announcer.network {
            tracing::debug!(name, "a phone is nearby");
            self.choice.hear(&name, addresses, &mut rand::rng());
        }
        Ok(())
    }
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
