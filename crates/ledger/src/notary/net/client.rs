//! The ledger's thread that keeps a link to each notary, and watches the roster's file.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::Thread;
use std::time::{Duration, Instant};

use kestrel_lattice::Network;
use kestrel_link::{Event, Gate, LinkId, Links, Versions};
use kestrel_wallet::{Credential, Identity};
use tokio::sync::{Notify, mpsc};
use tokio::task::AbortHandle;

use super::{Garbled, Reassembly, send};
use crate::driver::Shared;
use crate::{Member, Proposer, Rosters};

const READ_ROSTER_EVERY: Duration = Duration::from_secs(1);

/// A roster, and the file in which the operator may put a later one.
#[derive(Clone)]
pub struct RosterFile {
    path: PathBuf,
    /// What it held when it was last read.
    pub rosters: Rosters,
    /// Why the file could not be read last time, so that this is logged once.
    complaint: Option<String>,
}

impl RosterFile {
    /// Reads the file, and checks the agency's signature.
    pub fn read(path: &Path, network: &Network) -> Result<Self, String> {
        let json = std::fs::read(path).map_err(|error| format!("{}: {error}", path.display()))?;
        let rosters = Rosters::from_json(network, &json).map_err(|error| format!("{}: {error}", path.display()))?;
        Ok(Self { path: path.into(), rosters, complaint: None })
    }

    /// The roster in the file, if it has changed.
    fn reread(&mut self, network: &Network) -> Option<Rosters> {
        match Self::read(&self.path, network) {
            Ok(file) => {
                let before = std::mem::replace(self, file);
                if before.rosters == self.rosters { None } else { Some(self.rosters.clone()) }
            }
            Err(complaint) => {
                if self.complaint.as_ref() != Some(&complaint) {
                    tracing::error!("{complaint}; keeping the present notaries");
                }
                self.complaint = Some(complaint);
                None
            }
        }
    }
}

pub(crate) struct Client {
    pub settlement: Shared,
    pub started: Instant,
    pub network: Network,
    pub identity: Identity,
    /// The links leave from this address.
    pub local_ip: IpAddr,
    pub roster_file: RosterFile,
    /// Notified when the settlement may have something to send.
    pub wake: Arc<Notify>,
    /// Unparked when the notaries have given the database something to do.
    pub database_thread: Thread,
}

/// A socket that dials one notary. Dropping it closes the socket.
struct Dial {
    links: Links,
    link: Option<LinkId>,
    reassembly: Reassembly,
    forwarder: AbortHandle,
}

impl Drop for Dial {
    fn drop(&mut self) {
        self.forwarder.abort();
    }
}

type Dials = BTreeMap<Member, Dial>;

impl Client {
    /// Runs for as long as the process does.
    pub async fn run(mut self) {
        let (forward, mut events) = mpsc::channel(16);
        let (mut dials, mut roster_timer) = (Dials::new(), tokio::time::interval(READ_ROSTER_EVERY));
        roster_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some((member, event)) = events.recv() => {
                    self.hear(&mut dials, &member, event);
                    self.send_requests(&dials);
                }
                () = self.wake.notified() => self.send_requests(&dials),
                _ = roster_timer.tick() => {
                    if let Some(rosters) = self.roster_file.reread(&self.network) {
                        tracing::info!(serial = rosters.latest.serial(), "the roster's file has changed");
                        self.with_proposer(|proposer| proposer.appoint(rosters));
                    }
                    self.review_dials(&mut dials, &forward);
                }
            }
        }
    }

    fn with_proposer<T>(&self, work: impl FnOnce(&mut Proposer) -> T) -> T {
        work(self.settlement.lock().notaries())
    }

    fn hear(&self, dials: &mut Dials, member: &Member, event: Event<()>) {
        let Some(dial) = dials.get_mut(member) else { return };
        match event {
            Event::Up { link, .. } => {
                (dial.link, dial.reassembly) = (Some(link), Reassembly::default());
                self.with_proposer(|proposer| proposer.link_up(member));
            }
            Event::Down { link } if dial.link == Some(link) => {
                dial.link = None;
                self.with_proposer(|proposer| proposer.link_down(member));
            }
            Event::Message { link, bytes } if dial.link == Some(link) => match dial.reassembly.add(&bytes) {
                Ok(Some(answer)) => self.with_proposer(|proposer| {
                    proposer.hear(member, answer, self.started.elapsed());
                    if proposer.has_work_for_database() {
                        self.database_thread.unpark();
                    }
                }),
                Ok(None) => {}
                Err(Garbled) => dial.links.close(link),
            },
            Event::Incompatible { .. } => {
                tracing::error!(notary = %member, "a notary speaks another version of the protocol")
            }
            Event::Down { .. } | Event::Message { .. } => {}
        }
    }

    fn send_requests(&self, dials: &Dials) {
        for (member, request) in self.with_proposer(|proposer| proposer.poll(self.started.elapsed())) {
            if let Some(Dial { links, link: Some(link), .. }) = dials.get(&member) {
                let (links, link) = (links.clone(), *link);
                tokio::spawn(async move { send(&links, link, &request).await });
            }
        }
    }

    /// Dials the notaries that the proposer needs now, and ends the links that it has given up on.
    fn review_dials(&self, dials: &mut Dials, forward: &mpsc::Sender<(Member, Event<()>)>) {
        let members = self.with_proposer(|proposer| Vec::from_iter(proposer.members().cloned()));
        dials.retain(|member, dial| {
            members.contains(member) && dial.link.is_some() == self.with_proposer(|proposer| proposer.is_linked(member))
        });
        for member in members {
            if dials.contains_key(&member) {
                continue;
            }
            match self.dial(&member, forward.clone()) {
                Ok(dial) => _ = dials.insert(member, dial),
                Err(error) => tracing::error!(notary = %member, "cannot dial a notary: {error}"),
            }
        }
    }

    fn dial(&self, member: &Member, forward: mpsc::Sender<(Member, Event<()>)>) -> Result<Dial, kestrel_link::Error> {
        let gate = CallerGate::new(&self.network, &self.identity, member);
        let (links, mut events) = Links::start((self.local_ip, 0).into(), gate)?;
        links.dial(member.host.clone());
        let member = member.clone();
        let forwarder = tokio::spawn(async move {
            while let Some(event) = events.recv().await {
                _ = forward.send((member.clone(), event)).await;
            }
        });
        Ok(Dial { links, link: None, reassembly: Reassembly::default(), forwarder: forwarder.abort_handle() })
    }
}

/// Lets in only the one notary.
pub(super) struct CallerGate {
    network: Network,
    identity: Identity,
    notary: Member,
    reset_salt: [u8; 16],
}

impl CallerGate {
    pub fn new(network: &Network, identity: &Identity, notary: &Member) -> Self {
        Self {
            network: network.clone(),
            identity: identity.clone(),
            notary: notary.clone(),
            reset_salt: rand::random(),
        }
    }
}

impl Gate for CallerGate {
    type Peer = ();

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        postcard::to_stdvec(&self.identity.credential(&self.network, link_key)).expect("plain data always serialises")
    }

    fn reset_salt(&self) -> &[u8] {
        &self.reset_salt
    }

    fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<()> {
        let found = postcard::from_bytes::<Credential>(proof).ok()?.check_returning(&self.network, link_key)?.address();
        if found != self.notary.address {
            tracing::error!(notary = %self.notary, %found, "another key than the roster's answers for a notary");
            return None;
        }
        Some(())
    }

    fn versions(&self) -> Versions {
        kestrel_node::VERSIONS
    }
}
