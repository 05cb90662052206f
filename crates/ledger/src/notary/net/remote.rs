//! Reads a running notary as if its disk were at hand.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use kestrel_lattice::{Address, Network};
use kestrel_link::{Event, LinkId, Links};
use kestrel_wallet::Identity;
use tokio::runtime::Runtime;
use tokio::sync::mpsc::Receiver;

use super::client::CallerGate;
use super::{Reassembly, send};
use crate::notary::history::read_only;
use crate::notary::message::Step;
use crate::{DatabaseError, Entry, Member, NotaryAnswer, NotaryRequest, NotaryStore};

/// A notary that has sent nothing for this long counts as away.
const SILENCE: Duration = Duration::from_secs(15);
/// A notary hangs up on a key that may not read. A link also ends if the caller leaves it unattended for long.
const MOST_BROKEN_LINKS: usize = 2;

pub(crate) struct RemoteStore {
    host: String,
    call: Call,
    /// The rest of the last batch.
    entries: VecDeque<Entry>,
    runtime: Runtime,
}

struct Call {
    links: Links,
    events: Receiver<Event<()>>,
    link: Option<LinkId>,
}

impl RemoteStore {
    /// `identity` is the agency's or the ledger's.
    pub fn dial(network: &Network, identity: &Identity, notary: &Member) -> Result<Self, DatabaseError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let has_ipv4 = notary.host.to_socket_addrs()?.any(|address| address.is_ipv4());
        let local: SocketAddr =
            if has_ipv4 { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
        let call = runtime.block_on(async {
            let (links, events) = Links::start(local, CallerGate::new(network, identity, notary))?;
            links.dial(notary.host.clone());
            Ok(Call { links, events, link: None })
        });
        let call = call.map_err(|error: kestrel_link::Error| DatabaseError::Failed(error.to_string()))?;
        Ok(Self { host: notary.host.clone(), call, entries: VecDeque::new(), runtime })
    }

    fn ask(&mut self, step: Step) -> Result<NotaryAnswer, DatabaseError> {
        let answer = self.runtime.block_on(self.call.ask(&NotaryRequest { handover: None, progress: None, step }));
        answer.ok_or_else(|| DatabaseError::Failed(format!("the notary at {} does not answer", self.host)))
    }
}

impl Call {
    async fn ask(&mut self, request: &NotaryRequest) -> Option<NotaryAnswer> {
        let (mut reassembly, mut broken_links) = (Reassembly::default(), 0);
        if let Some(link) = self.link {
            send(&self.links, link, request).await;
        }
        while broken_links < MOST_BROKEN_LINKS {
            match tokio::time::timeout(SILENCE, self.events.recv()).await.ok()?? {
                Event::Up { link, .. } => {
                    (self.link, reassembly) = (Some(link), Reassembly::default());
                    send(&self.links, link, request).await;
                }
                Event::Down { link } if self.link == Some(link) => {
                    self.link = None;
                    broken_links += 1;
                }
                Event::Message { link, bytes } if self.link == Some(link) => {
                    if let Some(answer) = reassembly.add(&bytes).ok()? {
                        return Some(answer);
                    }
                }
                Event::Incompatible { .. } => return None,
                Event::Down { .. } | Event::Message { .. } => {}
            }
        }
        None
    }
}

impl NotaryStore for RemoteStore {
    fn record(&mut self) -> Result<Option<Vec<u8>>, DatabaseError> {
        Ok(self.ask(Step::SendRecord)?.record)
    }

    fn save(&mut self, _: &[u8], _: Address, _: &[(u64, Vec<u8>)]) -> Result<(), DatabaseError> {
        Err(read_only())
    }

    fn entry(&mut self, _: Address, number: u64) -> Result<Vec<u8>, DatabaseError> {
        if self.entries.front().is_none_or(|next| next.checkpoint().number != number) {
            self.entries = self.ask(Step::SendEntries(number))?.entries.into();
        }
        let lacking = || DatabaseError::Corrupt(format!("the notary at {} lacks entry {number}", self.host));
        Ok(self.entries.pop_front().ok_or_else(lacking)?.encode())
    }
}
