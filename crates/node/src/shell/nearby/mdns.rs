//! Announcing and searching by this process's own mDNS.

use std::net::{IpAddr, SocketAddr};

use mdns_sd::{Error, IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};

use super::{Announcement, Sighting};

const SERVICE: &str = "_kestrel._udp.local.";
const NETWORK: &str = "network";

pub struct Mdns {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
}

impl Mdns {
    /// Announces the links' socket, on the interfaces that it listens on.
    pub fn start(announcement: &Announcement, listen: IpAddr) -> Result<Self, Error> {
        let interfaces = match listen {
            ip if ip.is_unspecified() => IfKind::IPv4,
            ip @ IpAddr::V4(_) => IfKind::Addr(ip),
            IpAddr::V6(_) => return Err(Error::Msg("that needs IPv4, so listen on 0.0.0.0".into())),
        };
        // The mDNS library takes this error for an empty list.
        if let Err(error) = if_addrs::get_if_addrs() {
            tracing::error!(%error, "the system will not list its network interfaces, so no phones will be found nearby: name peers with --peer, or with PUT /v1/peers/IP:PORT");
        }
        let daemon = ServiceDaemon::new()?;
        daemon.disable_interface(IfKind::All)?;
        daemon.enable_interface(interfaces)?;
        daemon.register(service(announcement)?)?;
        let events = daemon.browse(SERVICE)?;
        Ok(Self { daemon, events })
    }

    /// Waits for another node's announcement.
    pub async fn next(&self) -> Result<Sighting, Error> {
        loop {
            let event = self.events.recv_async().await.map_err(|error| Error::Msg(error.to_string()))?;
            let ServiceEvent::ServiceResolved(service) = event else { continue };
            let Some(network) = service.get_property_val_str(NETWORK) else { continue };
            let addresses = service.get_addresses_v4().into_iter().map(|ip| SocketAddr::from((ip, service.port)));
            return Ok(Sighting {
                name: service.fullname.strip_suffix(&format!(".{SERVICE}")).unwrap_or(&service.fullname).into(),
                network: network.into(),
                addresses: addresses.collect(),
            });
        }
    }

    /// False if the daemon is busy, so try again.
    pub fn rename(&self, old: &Announcement, new: &Announcement) -> Result<bool, Error> {
        match self.daemon.unregister(service(old)?.get_fullname()).and_then(|_| self.daemon.register(service(new)?)) {
            Ok(()) => Ok(true),
            Err(Error::Again) => Ok(false),
            Err(error) => Err(error),
        }
    }

    pub fn search_again(&mut self) -> Result<(), Error> {
        match self.daemon.stop_browse(SERVICE).and_then(|()| self.daemon.browse(SERVICE)) {
            Ok(events) => self.events = events,
            Err(Error::Again) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

fn service(Announcement { name, port, network }: &Announcement) -> Result<ServiceInfo, Error> {
    let host = format!("kestrel-{name}.local.");
    Ok(ServiceInfo::new(SERVICE, name, &host, (), *port, &[(NETWORK, network)][..])?.enable_addr_auto())
}
