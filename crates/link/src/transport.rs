//! What carries the datagrams: a UDP socket, a radio that the host drives, or both.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::{Error, LocalNetworks, Route};

/// Room for the bursts of several fast links while the thread is busy. The kernel allocates only what is used.
const SOCKET_BYTES: usize = 2 << 20;
/// QUIC knows a peer by an IP address. A radio's peers get theirs in 100::/64, which no network uses (RFC 6666).
const RADIO_PREFIX: u128 = 0x0100 << 112;

/// The host's own number for a peer that its radio can reach, such as a Bluetooth address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RadioId(pub u64);

/// Any radio that the host drives. It may lose, repeat or reorder datagrams, and need not keep them secret.
pub trait Radio: Send + Sync + 'static {
    /// Sends one datagram of at most 1,200 bytes. It must not block: if the radio is busy, drop the datagram.
    fn send(&self, to: RadioId, datagram: &[u8]);
}

/// Where a peer is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PeerAddress {
    /// On an IP network.
    Udp(SocketAddr),
    /// In range of the host's radio.
    Radio(RadioId),
}

/// What a node's links run over.
#[derive(Default)]
pub struct Transports {
    /// For Wi-Fi and uplinks.
    pub udp: Option<Socket>,
    /// For anything else.
    pub radio: Option<Box<dyn Radio>>,
}

impl RadioId {
    pub(crate) fn address(self) -> SocketAddr {
        (Ipv6Addr::from_bits(RADIO_PREFIX | u128::from(self.0)), 1).into()
    }

    pub(crate) fn at(address: SocketAddr) -> Option<Self> {
        let IpAddr::V6(ip) = address.ip() else { return None };
        u64::try_from(ip.to_bits() ^ RADIO_PREFIX).ok().map(Self)
    }
}

impl Transports {
    /// Hands the socket over to the tokio runtime in which this is called.
    pub fn move_to_this_runtime(mut self) -> io::Result<Self> {
        if let Some(socket) = self.udp {
            self.udp = Some(Socket { udp: UdpSocket::from_std(socket.udp.into_std()?)?, ..socket });
        }
        Ok(self)
    }

    /// The address by which the hub knows a peer, if a transport can reach it.
    pub(crate) fn reach(&self, peer: PeerAddress) -> Option<SocketAddr> {
        match peer {
            PeerAddress::Radio(id) => self.radio.as_ref().map(|_| id.address()),
            PeerAddress::Udp(address) if RadioId::at(address).is_some() => None,
            PeerAddress::Udp(address) => match (self.udp.as_ref()?.address, address) {
                (SocketAddr::V4(_), SocketAddr::V6(_)) => None,
                (SocketAddr::V6(_), SocketAddr::V4(v4)) => Some((v4.ip().to_ipv6_mapped(), v4.port()).into()),
                _ => Some(address),
            },
        }
    }

    pub(crate) fn send(&self, route: Route, datagram: &[u8]) -> io::Result<()> {
        match (RadioId::at(route.remote), &self.radio, &self.udp) {
            (Some(id), Some(radio), _) => {
                radio.send(id, datagram);
                Ok(())
            }
            (None, _, Some(socket)) => socket.send(route, datagram),
            _ => Err(io::ErrorKind::NetworkUnreachable.into()),
        }
    }

    /// Waits for a datagram on the socket. The host hands over those of its radio.
    pub(crate) async fn readable(&self) {
        match &self.udp {
            Some(socket) => _ = socket.udp.readable().await,
            None => std::future::pending().await,
        }
    }
}

/// A UDP socket that knows which of our addresses each datagram came to.
pub struct Socket {
    address: SocketAddr,
    udp: UdpSocket,
    state: UdpSocketState,
    networks: LocalNetworks,
}

impl Socket {
    /// Must be called inside a tokio runtime.
    pub fn bind(address: SocketAddr) -> Result<Self, Error> {
        Self::open(address).map_err(|error| Error::Listen(address, error))
    }

    /// The address that it is bound to.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Where the host says which networks are directly attached.
    pub fn local_networks(&self) -> LocalNetworks {
        self.networks.clone()
    }

    fn open(address: SocketAddr) -> io::Result<Self> {
        let udp = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&udp).into())?;
        // A smaller buffer only costs speed.
        let _ = state.set_recv_buffer_size((&udp).into(), SOCKET_BYTES);
        Ok(Self {
            address: udp.local_addr()?,
            udp: UdpSocket::from_std(udp)?,
            state,
            networks: LocalNetworks::default(),
        })
    }

    /// Makes no system call unless the runtime has seen that something has come.
    pub(crate) fn receive_if_ready(&self, buffer: &mut [u8]) -> io::Result<RecvMeta> {
        self.udp.try_io(Interest::READABLE, || self.receive(buffer))
    }

    pub(crate) fn receive(&self, buffer: &mut [u8]) -> io::Result<RecvMeta> {
        let mut meta = [RecvMeta::default()];
        self.state.recv((&self.udp).into(), &mut [IoSliceMut::new(buffer)], &mut meta)?;
        Ok(meta[0])
    }

    fn send(&self, route: Route, contents: &[u8]) -> io::Result<()> {
        if let Some(network) = self.networks.containing(route.remote) {
            return network.send(&self.udp, route.remote, contents);
        }
        let transmit =
            Transmit { destination: route.remote, ecn: None, contents, segment_size: None, src_ip: route.local };
        self.state.try_send((&self.udp).into(), &transmit)
    }
}
