//! The origin at which a browser on this machine gets the pages: a new host name for each start.
//!
//! While a node is down, another program can serve a page at its address and leave a service worker there. That worker would
//! answer for the origin before the node is asked, and read the next link. Nobody can know the next name in advance.
//! See journal/page-origin.md.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};

use axum::routing::get;
use axum::{Json, Router};
use rustix::io::Errno;
use serde_json::json;

/// Browsers resolve every name under `localhost` to this machine by themselves.
pub(super) const DOMAIN: &str = ".kestrel.localhost";
/// A browser may connect to either for such a name, so the node must have both.
const LOCALHOST: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];
const MOST_FREE_PORTS_TRIED: usize = 20;

/// The host name of the start that has this token. It does not lead to the token.
pub fn page_host(token: &str) -> String {
    let name = blake3::derive_key("kestrel page host name", token.as_bytes());
    format!("{}{DOMAIN}", hex::encode(&name[..8]))
}

/// A port that this process has on both addresses of `localhost`.
pub(super) struct PagePort {
    pub number: u16,
    /// For the addresses on which the API does not listen already.
    pub listeners: Vec<TcpListener>,
}

impl PagePort {
    /// Takes the API's own port number if it can, or else a free one. An API that is only on a network's address gets none,
    /// since browsers allow no service worker there.
    pub fn open(api: SocketAddr) -> io::Result<Option<Self>> {
        let listeners = match api.ip() {
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Some(Vec::new()),
            IpAddr::V4(Ipv4Addr::UNSPECIFIED | Ipv4Addr::LOCALHOST) => listen_if_free(LOCALHOST[1], api.port())?,
            IpAddr::V6(Ipv6Addr::LOCALHOST) => listen_if_free(LOCALHOST[0], api.port())?,
            other if other.is_loopback() => None,
            _ => return Ok(None),
        };
        match listeners {
            Some(listeners) => Ok(Some(Self { number: api.port(), listeners })),
            None => Self::free().map(Some),
        }
    }

    fn free() -> io::Result<Self> {
        for _ in 0..MOST_FREE_PORTS_TRIED {
            let first = TcpListener::bind((LOCALHOST[0], 0))?;
            let number = first.local_addr()?.port();
            if let Some(mut listeners) = listen_if_free(LOCALHOST[1], number)? {
                listeners.push(first);
                return Ok(Self { number, listeners });
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }

    /// Tells a page both of the node's origins, so that it can move what a browser has stored at the API's address.
    /// The name need only be unknown until the node has the port.
    pub fn routes(&self, api: SocketAddr, token: &str) -> Router {
        let api = crate::files::reachable(api);
        let origins = json!({ "host": page_host(token), "port": self.number, "api": api });
        Router::new().route("/origins.json", get(move || std::future::ready(Json(origins.clone()))))
    }
}

/// `None` if another program has the port. A machine that lacks the address needs no listener.
fn listen_if_free(ip: IpAddr, port: u16) -> io::Result<Option<Vec<TcpListener>>> {
    match TcpListener::bind((ip, port)) {
        Ok(listener) => Ok(Some(vec![listener])),
        Err(error) => match Errno::from_io_error(&error) {
            Some(Errno::ADDRINUSE) => Ok(None),
            Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT) => Ok(Some(Vec::new())),
            _ => Err(error),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_program_can_listen_where_the_page_host_leads() {
        for (api, is_other_family_taken) in [("127.0.0.1:0", false), ("127.0.0.1:0", true), ("0.0.0.0:0", false)] {
            let listener = TcpListener::bind(api).unwrap();
            let api = listener.local_addr().unwrap();
            let squatter =
                if is_other_family_taken { TcpListener::bind((LOCALHOST[1], api.port())).ok() } else { None };
            let port = PagePort::open(api).unwrap().unwrap();
            assert_eq!(port.number == api.port(), squatter.is_none());
            assert!(LOCALHOST.iter().all(|&ip| TcpListener::bind((ip, port.number)).is_err()));
        }
    }

    #[test]
    fn an_api_on_a_network_address_opens_no_other_port() {
        assert!(PagePort::open("192.0.2.1:7780".parse().unwrap()).unwrap().is_none());
    }
}
