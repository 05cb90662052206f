//! Finding other nodes on the local network, by mDNS. An announcement is only a hint of where to knock: anybody can
//! make one, and the gate judges whoever answers.

mod choice;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use choice::{Choice, DIALS};
use kestrel_lattice::{Network, SecretKey};
use kestrel_link::{Clock, Links, PeerAddress, SystemClock};
use mdns_sd::{Error, IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};

const SERVICE: &str = "_kestrel._udp.local.";
const NETWORK: &str = "network";
const TICK: Duration = Duration::from_millis(500);
/// Left alone, mDNS asks ever more seldom, up to once an hour. But phones walk in and out of range all day.
const SEARCH_GAP: Duration = Duration::from_secs(15);
const MINUTES_A_DAY: u32 = 24 * 60;

pub struct Nearby {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    announcement: Announcement,
    choice: Choice,
}

/// What this node tells the local network.
#[derive(Clone)]
struct Announcement {
    key: SecretKey,
    network: String,
    port: u16,
    day: u32,
}

impl Announcement {
    /// It outlasts a restart, or our old announcement would pass for a second phone. Nobody without the secret key can
    /// tell whose it is, or connect it with the next day's.
    fn name(&self) -> String {
        let subject = format!("mdns name {} {}", self.network, self.day);
        blake3::keyed_hash(&self.key.seed(), subject.as_bytes()).to_hex()[..16].to_owned()
    }

    fn service(&self) -> Result<ServiceInfo, Error> {
        let name = self.name();
        let host = format!("kestrel-{name}.local.");
        Ok(ServiceInfo::new(SERVICE, &name, &host, (), self.port, &[(NETWORK, &self.network)][..])?.enable_addr_auto())
    }
}

fn today() -> u32 {
    kestrel_phone::minute() / MINUTES_A_DAY
}

impl Nearby {
    /// Announces the links' socket, on the interfaces that it listens on.
    pub fn start(network: &Network, key: &SecretKey, listen: SocketAddr) -> Result<Self, Error> {
        let network = network.name().to_string();
        let interfaces = match listen.ip() {
            ip if ip.is_unspecified() => IfKind::IPv4,
            ip @ IpAddr::V4(_) => IfKind::Addr(ip),
            IpAddr::V6(_) => return Err(Error::Msg("that needs IPv4, so listen on 0.0.0.0".into())),
        };
        // The mDNS library takes this error for an empty list.
        if let Err(error) = if_addrs::get_if_addrs() {
            tracing::error!(%error, "the system will not list its network interfaces, so no phones will be found nearby: name peers with --peer, or with PUT /v1/peers/IP:PORT");
        }
        let announcement = Announcement { key: key.clone(), network, port: listen.port(), day: today() };

        let daemon = ServiceDaemon::new()?;
        daemon.disable_interface(IfKind::All)?;
        daemon.enable_interface(interfaces)?;
        daemon.register(announcement.service()?)?;
        let events = daemon.browse(SERVICE)?;
        Ok(Self { daemon, events, choice: Choice::new(announcement.name()), announcement })
    }

    /// Keeps the spare dials aimed at phones that are there.
    pub async fn run(mut self, links: Links) {
        let Err(error) = self.follow(&links).await;
        tracing::error!(%error, "no more phones will be found nearby");
    }

    async fn follow(&mut self, links: &Links) -> Result<std::convert::Infallible, Error> {
        let dials = [(); DIALS].map(|()| links.spare_dial());
        let (began, mut searched) = (SystemClock.now(), SystemClock.now());
        #[expect(clippy::disallowed_methods, reason = "a sleep only puts off the next tick")]
        let mut tick = tokio::time::interval(TICK);
        loop {
            tokio::select! {
                event = self.events.recv_async() => self.hear(event.map_err(|error| Error::Msg(error.to_string()))?),
                _ = tick.tick() => {
                    let (now, linked) = (SystemClock.now(), dials.map(|dial| links.is_linked(dial)));
                    for (dial, addresses) in dials.into_iter().zip(self.choice.aim(now - began, linked, &mut rand::rng())) {
                        let mut addresses = Vec::from_iter(addresses.iter().copied().map(PeerAddress::Udp));
                        // A phone that we are linked to looks like a new one once either of us has a new name.
                        if !links.is_linked(dial) && addresses.iter().any(|address| links.is_linked_to(*address)) {
                            addresses.clear();
                        }
                        links.aim(dial, addresses);
                    }
                    if today() != self.announcement.day {
                        self.rename()?;
                    }
                    if linked.contains(&false) && now > searched + SEARCH_GAP {
                        searched = now;
                        self.search_again()?;
                    }
                }
            }
        }
    }

    /// Announces today's name in place of an earlier one. If the daemon is busy, the next tick tries again.
    fn rename(&mut self) -> Result<(), Error> {
        let renamed = Announcement { day: today(), ..self.announcement.clone() };
        let withdrawn = self.daemon.unregister(self.announcement.service()?.get_fullname());
        match withdrawn.and_then(|_| self.daemon.register(renamed.service()?)) {
            Ok(()) => {
                self.choice.rename(renamed.name());
                self.announcement = renamed;
                Ok(())
            }
            Err(Error::Again) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn search_again(&mut self) -> Result<(), Error> {
        match self.daemon.stop_browse(SERVICE).and_then(|()| self.daemon.browse(SERVICE)) {
            Ok(events) => self.events = events,
            Err(Error::Again) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn hear(&mut self, event: ServiceEvent) {
        let ServiceEvent::ServiceResolved(service) = event else { return };
        if service.get_property_val_str(NETWORK) == Some(&self.announcement.network) {
            let addresses = service.get_addresses_v4().into_iter().map(|ip| SocketAddr::from((ip, service.port)));
            tracing::debug!(name = service.fullname, "a phone is nearby");
            self.choice.hear(&service.fullname, addresses.collect(), &mut rand::rng());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_announced_name_outlasts_a_restart_but_not_the_day() {
        let name = |seed, day| {
            Announcement { key: SecretKey::from_seed([seed; 32]), network: "n".into(), port: 1, day }.name()
        };
        assert_eq!(name(1, 7), name(1, 7));
        assert_ne!(name(1, 7), name(1, 8));
        assert_ne!(name(1, 7), name(2, 7));
    }
}
