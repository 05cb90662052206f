//! Finding neighbours without the system's DNS-SD, which on an older Android stays stuck on a phone that has left.
//!
//! A phone with no link broadcasts its announcement as a question, and every node of its network answers with its own. The answers
//! are unicast, so they need no multicast lock. None is longer than the question, so nobody can use them to amplify a flood.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use kestrel_link::LocalNetworks;
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;

use super::{Announcement, Sighting};

const PORT: u16 = 7707;
/// Every datagram is padded to this.
const BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
struct Greeting {
    is_question: bool,
    from: Announcement,
}

pub struct Broadcast {
    socket: UdpSocket,
    networks: LocalNetworks,
}

impl Broadcast {
    /// Must be called inside a tokio runtime.
    pub fn open(networks: LocalNetworks) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, PORT))?;
        socket.set_broadcast(true)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket: UdpSocket::from_std(socket)?, networks })
    }

    /// Asks who is on each of the networks that an app has named.
    pub fn ask(&self, own: &Announcement) {
        for network in self.networks.list() {
            self.send((network.broadcast(), PORT).into(), true, own);
        }
    }

    /// Waits for a question or an answer from our own network, and answers a question.
    pub async fn next(&self, own: &Announcement) -> Sighting {
        let mut datagram = [0; BYTES];
        loop {
            let Ok((BYTES, sender)) = self.socket.recv_from(&mut datagram).await else { continue };
            let Ok(Greeting { is_question, from }) = postcard::from_bytes(&datagram) else { continue };
            if from.network != own.network || from.name == own.name {
                continue;
            }
            if is_question {
                self.send(sender, false, own);
            }
            return Sighting {
                name: from.name,
                network: from.network,
                addresses: vec![(sender.ip(), from.port).into()],
            };
        }
    }

    /// A datagram that cannot go is lost, as on any radio.
    fn send(&self, to: SocketAddr, is_question: bool, own: &Announcement) {
        let mut datagram = [0; BYTES];
        postcard::to_slice(&Greeting { is_question, from: own.clone() }, &mut datagram)
            .expect("an announcement is short");
        _ = match self.networks.containing(to) {
            Some(network) => network.send(&self.socket, to, &datagram),
            None => self.socket.try_send_to(&datagram, to).map(drop),
        };
    }
}
