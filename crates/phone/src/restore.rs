//! Getting a lost phone's voucher back.
//!
//! A recovery phrase holds the key and no more, and a link needs a voucher. But every full node has that voucher, in
//! the account's `open`, and a light wallet can ask one. So a returning key is turned away while the neighbour looks it up, and is let in when
//! it dials again. A key that was never enrolled never gets a link.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::{Body, Enrolment, Network, PublicKey, SecretKey};
use kestrel_link::{Event, Links};
use kestrel_sync::gossip::{self, Answer, Form, Name, Want};
use kestrel_wallet::Credential;
use tokio::sync::mpsc;

use crate::{Handle, StartError};

/// How many returning keys may wait to be looked up, and how many are remembered afterwards.
const AT_ONCE: usize = 16;
/// How many neighbours' vouchers may wait for the device.
const QUEUED_VOUCHERS: usize = 128;

type Found = Arc<Mutex<VecDeque<PublicKey>>>;

/// The gate's half. It cannot wait for the device's thread.
pub struct Returning {
    found: Found,
    asked: mpsc::Sender<PublicKey>,
    shown: mpsc::Sender<Enrolment>,
}

/// The half that asks the device.
pub struct LookUps {
    found: Found,
    asked: mpsc::Receiver<PublicKey>,
    shown: mpsc::Receiver<Enrolment>,
}

impl Returning {
    pub fn new() -> (Self, LookUps) {
        let (found, (ask, asked)) = (Found::default(), mpsc::channel(AT_ONCE));
        let (show, shown) = mpsc::channel(QUEUED_VOUCHERS);
        (Self { found: found.clone(), asked: ask, shown: show }, LookUps { found, asked, shown })
    }

    /// A neighbour has linked with this voucher, and may return without it.
    pub fn note_voucher(&self, voucher: Enrolment) {
        _ = self.shown.try_send(voucher);
    }

    pub fn admits(&self, key: &PublicKey) -> bool {
        let is_found = self.found.lock().unwrap_or_else(PoisonError::into_inner).contains(key);
        if !is_found {
            _ = self.asked.try_send(*key);
        }
        is_found
    }
}

impl LookUps {
    pub async fn run(mut self, handle: Handle) {
        loop {
            tokio::select! {
                Some(key) = self.asked.recv() => self.look_up(&handle, key).await,
                Some(voucher) = self.shown.recv() => {
                    _ = handle.with(|device| device.keep_voucher(voucher)).await;
                }
                else => return,
            }
        }
    }

    async fn look_up(&self, handle: &Handle, key: PublicKey) {
        let voucher = handle.with(move |device| device.look_up_voucher(&key.address()));
        if let Ok(Some(_)) = voucher.await {
            let mut found = self.found.lock().unwrap_or_else(PoisonError::into_inner);
            found.push_front(key);
            found.truncate(AT_ONCE);
        }
    }
}

/// Asks these `HOST:PORT`s for the voucher of `key`, and gives up after `patience`.
pub fn fetch_voucher(
    network: &Network,
    key: &SecretKey,
    peers: &[String],
    patience: Duration,
) -> Result<Option<Enrolment>, StartError> {
    let needs_v6 = peers.iter().flat_map(|peer| peer.to_socket_addrs()).flatten().any(|address| address.is_ipv6());
    let any: SocketAddr = if needs_v6 { (Ipv6Addr::UNSPECIFIED, 0).into() } else { (Ipv4Addr::UNSPECIFIED, 0).into() };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (links, mut events) = Links::start(any, WithoutVoucher { network: network.clone(), key: key.clone() })?;
        peers.iter().for_each(|peer| _ = links.dial(peer.clone()));
        let open = Want { name: Name::Whole(network.open_id(key.public().address())), from: 0, form: Form::Full };
        let want = Message::Gossip(gossip::Message::Want(vec![open]));
        let asking = async {
            loop {
                match events.recv().await? {
                    Event::Up { link, .. } => links.send(link, crate::lane(&want), want.encode()),
                    Event::Message { bytes, .. } => {
                        if let Some(ours) = voucher_in(&bytes).filter(|it| it.key == key.public() && network.enrols(it))
                        {
                            return Some(ours);
                        }
                    }
                    Event::Incompatible { versions, .. } => {
                        tracing::warn!("a peer speaks protocol version {versions}, and this build {}", crate::VERSIONS)
                    }
                    Event::Down { .. } => {}
                }
            }
        };
        let voucher = crate::awake::timeout(patience, asking).await.flatten();
        links.shutdown().await;
        Ok(voucher)
    })
}

/// The enrolment in a message that answers a request for an `open`.
fn voucher_in(bytes: &[u8]) -> Option<Enrolment> {
    let Message::Gossip(gossip::Message::Runs(mut answers)) = Message::decode(bytes)? else { return None };
    let (_, Answer::Full(mut run)) = answers.pop()? else { return None };
    if let Body::Open(enrolment) = run.bodies.pop()? { Some(*enrolment) } else { None }
}

struct WithoutVoucher {
    network: Network,
    key: SecretKey,
}

impl kestrel_link::Gate for WithoutVoucher {
    type Peer = PublicKey;

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        postcard::to_stdvec(&Credential::returning(&self.key, &self.network, link_key))
            .expect("plain data always serialises")
    }

    fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<PublicKey> {
        postcard::from_bytes::<Credential>(proof).ok()?.check(&self.network, link_key)
    }

    fn versions(&self) -> kestrel_link::Versions {
        crate::VERSIONS
    }
}
