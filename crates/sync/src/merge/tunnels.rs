//! How a device that keeps everything catches up when all its neighbours have pruned what it lacks.
//!
//! It opens a *tunnel* towards the ledger. Pruned phones pass its bytes on, and the first device with the whole history
//! answers. To both ends the tunnel is one more neighbour to merge with. Neither knows who the other is, so blocks
//! travel only away from the ledger, and only while they are needed.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Lattice, Shelf};
use serde::{Deserialize, Serialize};

use super::neighbour::Neighbour;
use super::{Merge, Message};
use crate::Peer;
use crate::swarm::Depot;

/// Counting hops to a ledger that is gone stops here.
const MOST_HOPS: u8 = 48;
const MOST_TUNNELS_A_PEER: usize = 4;
const REOPEN: Duration = Duration::from_secs(2);
/// A tunnel is given up when it has brought its opener nothing for this long, and forgotten by others when silent.
const STALL: Duration = Duration::from_secs(90);

/// What is said about one tunnel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Passage {
    /// Find me the whole history up to this checkpoint.
    Open {
        /// Its number.
        checkpoint: u64,
        /// The shortest way has failed, so take any.
        wanders: bool,
    },
    /// A message from one end to the other.
    Carry(Vec<u8>),
    /// It leads nowhere.
    Closed,
}

#[derive(Default)]
pub(super) struct Tunnels {
    open: BTreeMap<u64, Tunnel>,
    /// How many have ended here. They are numbered as peers from the top down, where no link is.
    ends: u64,
    /// Ours, with the last checkpoint that counted and when it last brought anything.
    ours: Option<(u64, u64, Duration)>,
    attempts: u32,
    open_at: Duration,
}

#[derive(Clone, Copy)]
struct Tunnel {
    /// The peer on the opener's side, and the one on the ledger's.
    sides: [Peer; 2],
    used_at: Duration,
}

impl Tunnels {
    /// Whether this is no link, but the far end of a tunnel.
    pub fn leads_to(&self, peer: Peer) -> bool {
        u64::MAX - peer.0 < self.ends
    }

    /// Whether this is the far end of a tunnel that another device has opened.
    pub fn serves(&self, peer: Peer) -> bool {
        self.leads_to(peer) && self.open.values().any(|tunnel| tunnel.sides[1] == peer)
    }
}

impl<D: Depot> Merge<D> {
    /// The neighbours that say that they can reach the ledger, nearest first.
    pub(super) fn ways_to_ledger(&self) -> Vec<Peer> {
        let mut ways: Vec<(u8, Peer)> = self.hops_of_neighbours().collect();
        ways.sort_unstable();
        ways.into_iter().map(|(_, peer)| peer).collect()
    }

    /// How many links away the ledger is.
    pub(super) fn hops(&self) -> Option<u8> {
        if self.packer.is_ledger() { Some(0) } else { self.hops_of_neighbours().map(|(hops, _)| hops + 1).min() }
    }

    fn hops_of_neighbours(&self) -> impl Iterator<Item = (u8, Peer)> {
        let links = self.neighbours.iter().filter(|(peer, _)| !self.tunnels.leads_to(**peer));
        links.filter_map(|(peer, neighbour)| Some((neighbour.reach()?.hops.filter(|hops| *hops < MOST_HOPS)?, *peer)))
    }

    /// Opens our own tunnel or ends it, and forgets those that have fallen silent.
    pub(super) fn tend_tunnels<S: Shelf>(&mut self, now: Duration, lattice: &Lattice<S>) {
        self.close_tunnels(now, |_, tunnel| now > tunnel.used_at + STALL);
        let counted = lattice.last_checkpoint().0;
        let keeps_all = self.retention().budget.is_none() && lattice.floor() == 0;
        let checkpoint = self.out_of_reach(now).filter(|_| keeps_all);
        if let Some((id, before, at)) = self.tunnels.ours {
            let end = self.tunnels.open[&id].sides[0];
            let is_busy = counted > before || self.is_labouring || self.swarm.is_bringing(now, end);
            self.tunnels.ours = Some((id, counted, if is_busy { now } else { at }));
            self.owe(end);
            if checkpoint.is_none() || !is_busy && now > at + STALL {
                self.close_tunnels(now, |other, _| other == id);
            }
        } else if let Some(checkpoint) = checkpoint.filter(|_| now >= self.tunnels.open_at)
            && !self.neighbours.keys().any(|peer| self.swarm.is_bringing(now, *peer))
        {
            let (mut id, wanders) = ([0; 8], self.tunnels.attempts % 2 == 1);
            self.keys.fill(&mut id);
            let id = u64::from_le_bytes(id);
            let Some(way) = self.way_on(id, wanders, None) else { return };
            let end = self.end_tunnel(now, way, true);
            self.tunnels.open.insert(id, Tunnel { sides: [end, way], used_at: now });
            (self.tunnels.ours, self.tunnels.attempts) = (Some((id, counted, now)), self.tunnels.attempts + 1);
            self.out.push((way, Message::Tunnel(id, Passage::Open { checkpoint, wanders })));
        }
    }

    /// Returns a message that has come to the end of its tunnel, and from whom.
    pub(super) fn take_passage<S: Shelf>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        peer: Peer,
        (id, passage): (u64, Passage),
    ) -> Option<(Peer, Message)> {
        let known = self.tunnels.open.get(&id).copied().filter(|tunnel| tunnel.sides.contains(&peer));
        match (passage, known) {
            (Passage::Carry(bytes), Some(tunnel)) => {
                self.tunnels.open.insert(id, Tunnel { used_at: now, ..tunnel });
                let other = tunnel.sides[usize::from(tunnel.sides[0] == peer)];
                if self.tunnels.leads_to(other) {
                    let message = postcard::from_bytes(&bytes).ok();
                    return Some((other, message.filter(|it| may_pass(it, self.tunnels.serves(other)))?));
                }
                self.out.push((other, Message::Tunnel(id, Passage::Carry(bytes))));
            }
            (Passage::Closed, Some(_)) => self.close_tunnels(now, |other, _| other == id),
            (Passage::Closed, None) | (Passage::Open { .. }, Some(_)) => {}
            (Passage::Open { checkpoint, wanders }, None) if self.has_room_for_tunnel(id, peer) => {
                let has_it = lattice.floor() == 0 && lattice.last_checkpoint().0 >= checkpoint;
                let on =
                    if has_it { Some(self.end_tunnel(now, peer, false)) } else { self.way_on(id, wanders, Some(peer)) };
                self.tunnels.open.extend(on.map(|on| (id, Tunnel { sides: [peer, on], used_at: now })));
                let onward = on.map_or((peer, Passage::Closed), |on| (on, Passage::Open { checkpoint, wanders }));
                self.out.extend((!has_it).then_some((onward.0, Message::Tunnel(id, onward.1))));
            }
            (_, None) => self.out.push((peer, Message::Tunnel(id, Passage::Closed))),
        }
        None
    }

    /// Puts a message for the far end of a tunnel on the link that leads there.
    pub(super) fn route(&self, peer: Peer, message: Message) -> Option<(Peer, Message)> {
        if !self.tunnels.leads_to(peer) {
            return Some((peer, message));
        }
        let (id, tunnel) = self.tunnels.open.iter().find(|(_, tunnel)| tunnel.sides.contains(&peer))?;
        let bytes = postcard::to_stdvec(&message).expect("plain data always serialises");
        let link = tunnel.sides[usize::from(tunnel.sides[0] == peer)];
        may_pass(&message, !self.tunnels.serves(peer)).then_some((link, Message::Tunnel(*id, Passage::Carry(bytes))))
    }

    pub(super) fn close_tunnels_of(&mut self, now: Duration, peer: Peer) {
        self.close_tunnels(now, |_, tunnel| tunnel.sides.contains(&peer));
    }

    fn close_tunnels(&mut self, now: Duration, is_over: impl Fn(u64, &Tunnel) -> bool) {
        let over: Vec<_> = self.tunnels.open.extract_if(.., |id, tunnel| is_over(*id, tunnel)).collect();
        for (id, side) in over.into_iter().flat_map(|(id, tunnel)| tunnel.sides.map(|side| (id, side))) {
            if self.tunnels.ours.take_if(|(ours, ..)| *ours == id).is_some() {
                self.tunnels.open_at = now + REOPEN;
            }
            if self.tunnels.leads_to(side) {
                self.forget(now, side);
            } else if self.neighbours.contains_key(&side) {
                self.out.push((side, Message::Tunnel(id, Passage::Closed)));
            }
        }
    }

    fn has_room_for_tunnel(&self, id: u64, peer: Peer) -> bool {
        let theirs = self.tunnels.open.values().filter(|tunnel| tunnel.sides[0] == peer);
        !self.tunnels.open.contains_key(&id) && theirs.count() < MOST_TUNNELS_A_PEER
    }

    fn way_on(&self, id: u64, wanders: bool, from: Option<Peer>) -> Option<Peer> {
        let mut ways = self.ways_to_ledger();
        ways.retain(|way| Some(*way) != from);
        ways.get(if wanders { id as usize % ways.len().max(1) } else { 0 }).copied()
    }

    /// The far end draws on the budgets of the neighbour that it speaks through.
    fn end_tunnel(&mut self, now: Duration, link: Peer, is_ours: bool) -> Peer {
        let (end, key) = (Peer(u64::MAX - self.tunnels.ends), self.neighbours[&link].key);
        self.tunnels.ends += 1;
        // An end that hushed the opener would be expected to begin the next talk, and only the opener begins any.
        self.neighbours.entry(end).or_insert(Neighbour::new(now, key, is_ours, super::watch::Watch::Mesh)).hush =
            is_ours;
        self.swarm.link_up(now, end, key);
        end
    }
}

fn may_pass(message: &Message, is_from_opener: bool) -> bool {
    match message {
        Message::Pulse(_) | Message::Word { .. } | Message::Again(..) | Message::Swarm(_) => true,
        Message::Plea(..) | Message::WantStrays(_) => is_from_opener,
        Message::Mend(..) | Message::Strays(_) | Message::StrayRuns(_) => !is_from_opener,
        _ => false,
    }
}
