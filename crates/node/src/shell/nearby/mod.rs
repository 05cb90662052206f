//! Finding other nodes on the local network, by mDNS. An announcement is only a hint of where to knock: anybody can
//! make one, and the gate judges whoever answers.

mod choice;

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use choice::{Choice, DIALS};
use kestrel_lattice::{Address, Network};
use kestrel_link::Links;
use mdns_sd::{Error, IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};

const SERVICE: &str = "_kestrel._udp.local.";
const NETWORK: &str = "network";
const TICK: Duration = Duration::from_millis(500);
/// Left alone, mDNS asks ever more seldom, up to once an hour. But phones walk in and out of range all day.
const SEARCH_GAP: Duration = Duration::from_secs(15);

pub struct Nearby {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    network: String,
    choice: Choice,
}

impl Nearby {
    /// Announces the links' socket, on the interfaces that it listens on.
    pub fn start(network: &Network, owner: &Address, listen: SocketAddr) -> Result<Self, Error> {
        let network = network.name().to_string();
        let interfaces = match listen.ip() {
            ip if ip.is_unspecified() => IfKind::IPv4,
            ip @ IpAddr::V4(_) => IfKind::Addr(ip),
            IpAddr::V6(_) => return Err(Error::Msg("that needs IPv4, so listen on 0.0.0.0".into())),
        };
        // It must outlast a restart, or our old announcement would pass for a second phone.
        let name = blake3::hash(format!("{network} {owner}").as_bytes()).to_hex()[..16].to_owned();
        let host = format!("kestrel-{name}.local.");
        let service = ServiceInfo::new(SERVICE, &name, &host, (), listen.port(), &[(NETWORK, &network)][..])?;

        let daemon = ServiceDaemon::new()?;
        daemon.disable_interface(IfKind::All)?;
        daemon.enable_interface(interfaces)?;
        daemon.register(service.enable_addr_auto())?;
        let events = daemon.browse(SERVICE)?;
        Ok(Self { daemon, events, network, choice: Choice::new(name) })
    }

    /// Keeps the spare dials aimed at phones that are there.
    pub async fn run(mut self, links: Links) {
        let Err(error) = self.follow(&links).await;
        tracing::error!(%error, "no more phones will be found nearby");
    }

    async fn follow(&mut self, links: &Links) -> Result<std::convert::Infallible, Error> {
        let dials = [(); DIALS].map(|()| links.spare_dial());
        let (began, mut searched, mut tick) = (Instant::now(), Instant::now(), tokio::time::interval(TICK));
        loop {
            tokio::select! {
                event = self.events.recv_async() => self.hear(event.map_err(|error| Error::Msg(error.to_string()))?),
                _ = tick.tick() => {
                    let linked = dials.map(|dial| links.is_linked(dial));
                    let aims = self.choice.aim(began.elapsed(), linked, &mut rand::rng());
                    dials.iter().zip(aims).for_each(|(&dial, addresses)| links.aim(dial, addresses));
                    if linked.contains(&false) && searched.elapsed() > SEARCH_GAP {
                        searched = Instant::now();
                        self.search_again()?;
                    }
                }
            }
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
        if service.get_property_val_str(NETWORK) == Some(&self.network) {
            let addresses = service.get_addresses_v4().into_iter().map(|ip| SocketAddr::from((ip, service.port)));
            tracing::debug!(name = service.fullname, "a phone is nearby");
            self.choice.hear(&service.fullname, addresses.collect(), &mut rand::rng());
        }
    }
}
