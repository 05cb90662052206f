//! Sending to a neighbour by the interface that she is on, whatever the system's default route is.
//!
//! When Wi-Fi has no internet and mobile data works, Android routes even the Wi-Fi's own addresses to mobile data. It spares a
//! datagram that names its interface. The program may not list the interfaces there, so the app tells it of them.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::str::FromStr;
use std::sync::{Arc, PoisonError, RwLock};

use ipnet::Ipv4Net;
use socket2::{MsgHdr, SockAddr, SockRef};

/// Linux's level and type for a control message that is an `in_pktinfo`.
const IP_PKTINFO: [i32; 2] = [0, 8];

/// A directly attached IPv4 network, written as `INDEX:ADDRESS/PREFIX` with the interface's index and our own address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalNetwork {
    interface: u32,
    own: Ipv4Net,
}

/// That text is no [`LocalNetwork`].
#[derive(Debug, thiserror::Error)]
#[error("a network is an interface's index and its IPv4 address, such as 5:192.168.1.23/24")]
pub struct BadLocalNetwork;

/// The networks that the host has named. Clones share one list.
#[derive(Clone, Default)]
pub struct LocalNetworks(Arc<RwLock<Vec<LocalNetwork>>>);

impl FromStr for LocalNetwork {
    type Err = BadLocalNetwork;

    fn from_str(text: &str) -> Result<Self, BadLocalNetwork> {
        let (interface, own) = text.split_once(':').ok_or(BadLocalNetwork)?;
        Ok(Self { interface: interface.parse().or(Err(BadLocalNetwork))?, own: own.parse().or(Err(BadLocalNetwork))? })
    }
}

impl LocalNetwork {
    /// The address that reaches everybody on it.
    pub fn broadcast(&self) -> Ipv4Addr {
        self.own.broadcast()
    }

    /// Sends a datagram by its interface, and from our address there.
    pub fn send(&self, socket: &impl AsFd, to: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        let kind = IP_PKTINFO.map(i32::to_ne_bytes).concat();
        let info = [self.interface.to_ne_bytes(), self.own.addr().octets(), [0; 4]].concat();
        let length = size_of::<usize>() + kind.len() + info.len();
        let control = [&length.to_ne_bytes()[..], &kind, &info].concat();
        let (to, parts) = (SockAddr::from(to), [IoSlice::new(datagram)]);
        SockRef::from(socket).sendmsg(&MsgHdr::new().with_addr(&to).with_buffers(&parts).with_control(&control), 0)?;
        Ok(())
    }
}

impl LocalNetworks {
    /// Replaces the list.
    pub fn set(&self, networks: Vec<LocalNetwork>) {
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = networks;
    }

    /// The list.
    pub fn list(&self) -> Vec<LocalNetwork> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// The smallest one that has this address.
    pub fn containing(&self, address: SocketAddr) -> Option<LocalNetwork> {
        let IpAddr::V4(ip) = address.ip() else { return None };
        let networks = self.0.read().unwrap_or_else(PoisonError::into_inner);
        networks.iter().filter(|it| it.own.contains(&ip)).max_by_key(|it| it.own.prefix_len()).copied()
    }
}
