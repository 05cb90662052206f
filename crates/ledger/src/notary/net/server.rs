//! Runs a notary as a process.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use kestrel_lattice::{Network, PublicKey, SecretKey};
use kestrel_link::{Event, Gate, LinkId, Links, Versions};
use kestrel_wallet::Credential;
use tokio::signal::unix::{SignalKind, signal};

use super::{Garbled, Reassembly, send};
use crate::{Notary, NotaryError, NotaryRequest, SqliteStore};

/// A new ledger key looks like any enrolled key until its first request. So many such links are kept, the newest.
const MOST_UNKNOWN_LINKS: usize = 16;

/// Why a notary could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// Its socket cannot be opened.
    #[error(transparent)]
    Links(#[from] kestrel_link::Error),
    /// Its disk failed.
    #[error(transparent)]
    Notary(#[from] NotaryError),
    /// A thread or a signal failed.
    #[error("the system failed")]
    System(#[from] io::Error),
}

/// Answers the ledger until SIGTERM, Ctrl-C or a failure of the disk.
pub fn serve_notary(notary: Notary<SqliteStore>, key: SecretKey, listen: SocketAddr) -> Result<(), ServeError> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let address = key.public().address();
        notary.store().set_owner(address).map_err(NotaryError::from)?;
        let (links, mut events) = Links::start(listen, NotaryGate { network: notary.network().clone(), key })?;
        tracing::info!(%address, checkpoint = notary.tip().number, "the notary has started");
        let (mut notary, mut callers) = (notary, Callers::default());
        loop {
            let event = tokio::select! {
                Some(event) = events.recv() => event,
                _ = terminate.recv() => break,
                _ = interrupt.recv() => break,
            };
            if let Some((link, key, request)) = callers.hear(&links, notary.network().ledger(), event) {
                notary = answer(notary, &links, link, key, request).await?;
            }
        }
        links.shutdown().await;
        Ok(())
    })
}

/// The disk is written on another thread, so that the links go on acknowledging meanwhile.
async fn answer(
    mut notary: Notary<SqliteStore>,
    links: &Links,
    link: LinkId,
    key: PublicKey,
    request: NotaryRequest,
) -> Result<Notary<SqliteStore>, NotaryError> {
    let work = tokio::task::spawn_blocking(move || (notary.handle(&key, request), notary));
    let (handled, notary) = work.await.expect("a panic in a notary ends the process");
    match handled {
        Ok(answer) => {
            let links = links.clone();
            tokio::spawn(async move { send(&links, link, &answer).await });
        }
        Err(NotaryError::NotTheLedger) => {
            tracing::debug!(peer = %key.address(), "hanging up on a key that is not the ledger's");
            links.close(link);
        }
        Err(error) => return Err(error),
    }
    Ok(notary)
}

/// Who is at the other end of each link, and what has arrived of its next request.
#[derive(Default)]
struct Callers(BTreeMap<LinkId, (PublicKey, Reassembly)>);

impl Callers {
    fn hear(
        &mut self,
        links: &Links,
        ledger: &PublicKey,
        event: Event<PublicKey>,
    ) -> Option<(LinkId, PublicKey, NotaryRequest)> {
        match event {
            Event::Up { link, peer, .. } => {
                self.0.insert(link, (peer, Reassembly::default()));
                let mut unknown = self.0.iter().rev().filter(|(_, (key, _))| key != ledger);
                if let Some((&oldest, _)) = unknown.nth(MOST_UNKNOWN_LINKS) {
                    self.hang_up(links, oldest);
                }
            }
            Event::Message { link, bytes } => {
                let (key, reassembly) = self.0.get_mut(&link)?;
                match reassembly.add(&bytes) {
                    Ok(Some(request)) => return Some((link, *key, request)),
                    Ok(None) if key == ledger => {}
                    Ok(None) | Err(Garbled) => self.hang_up(links, link),
                }
            }
            Event::Down { link } => _ = self.0.remove(&link),
            Event::Incompatible { .. } => tracing::warn!("a caller speaks another version of the protocol"),
        }
        None
    }

    fn hang_up(&mut self, links: &Links, link: LinkId) {
        self.0.remove(&link);
        links.close(link);
    }
}

/// A notary's key needs no voucher, since the roster names it.
struct NotaryGate {
    network: Network,
    key: SecretKey,
}

impl Gate for NotaryGate {
    type Peer = PublicKey;

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        let credential = Credential::returning(&self.key, &self.network, link_key);
        postcard::to_stdvec(&credential).expect("plain data always serialises")
    }

    fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<PublicKey> {
        postcard::from_bytes::<Credential>(proof).ok()?.check(&self.network, link_key)
    }

    fn versions(&self) -> Versions {
        kestrel_node::VERSIONS
    }
}
