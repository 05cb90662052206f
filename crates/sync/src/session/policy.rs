//! The transitions that no message brings about: when to start or join a session, whom to ask, and whose turn it is
//! for the job permit. These decisions depend on the other peers, so they are made for all of them together.

use kestrel_lattice::{BlockStore, Lattice};

use super::admission::{MOST_RECONCILING, SOURCES};
use super::job::{Job, Outcome};
use super::machine::{Download, Phase, Upload};
use super::pack::{self, Order, Packed};
use super::unpack::{self, Origin};
use super::{Context, Link, Message, Output, Request, Sessions};
use crate::bundle::Error;
use crate::reconcile::{self, Asker};
use crate::transfer::{Fate, PieceStore};
use crate::{Peer, Role, Timer};

impl<D: PieceStore> Sessions<D> {
    /// Does what is due. Call it after each batch of events, and when the clock's wake-up comes.
    pub fn poll<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        self.poll_transfers(cx);
        self.poll_repairs(cx);
        self.begin_unpacking(cx);
        self.control_admission(cx);
        self.roll_ups.poll(cx, &self.packer.key);
        self.gaps.poll(cx, self.is_admitting);
        cx.budgets.capped.forget_lapsed(cx.lattice);
        let digest = digest(cx.lattice);
        self.poll_carry(cx, digest);
        // The ledger starts sessions one at a time, so whoever has waited longest goes first.
        let mut peers: Vec<Peer> = self.links.keys().copied().collect();
        peers.sort_by_key(|peer| self.links[peer].trigger.started_at);
        self.read_archive(cx, &peers);
        for &peer in &peers {
            self.tell_of_caps(cx, peer);
            self.follow_transfer(cx, peer);
            self.start_or_join(cx, peer, digest);
            self.request(cx, peer);
            self.link(peer).session.ask_for_heads(cx);
            self.begin_packing(cx, peer);
        }
        self.review_descriptions(cx);
        // A new peer must hear of the bundles that are under way before it gets its first status.
        self.poll_transfers(cx);
        for peer in peers {
            let is_busy = self.is_busy_for(cx, peer);
            let status = self.link(peer).trigger.status(cx, digest, is_busy);
            cx.out.extend(status.map(|status| Output::Send(peer, Message::Status(status))));
        }
    }

    /// Gives one slice to the first of these peers whose reconciliation is reading the archive.
    fn read_archive<S: BlockStore>(&mut self, cx: &mut Context<S>, peers: &[Peer]) {
        let Some(&peer) = peers.iter().find(|peer| self.links[peer].session.is_reading()) else { return };
        if self.reconcile(cx, peer, None).is_err() {
            self.abort(cx, peer);
        }
        cx.clock.wake_after(Timer::NextSlice);
    }

    fn poll_transfers<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        let messages = self.transfers.poll(cx.clock, cx.lattice);
        cx.out.extend(messages.into_iter().map(|(peer, message)| Output::Send(peer, Message::Transfer(message))));
    }

    fn poll_repairs<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        let holders = |origin: &Origin| match origin {
            Origin::Inline(peer) => self.links.contains_key(peer).then_some(*peer).into_iter().collect(),
            Origin::Transfer(id, _) => self.transfers.holders(*id),
            Origin::Resumed(_) => Vec::new(),
        };
        let is_permit_wanted = || self.transfers.complete() > 1 || self.links.values().any(Link::awaits_permit);
        for incoming in self.repairs.poll(cx, holders, is_permit_wanted, || self.transfers.has_waiting()) {
            self.refused(cx, incoming, Error::Unproved);
        }
    }

    /// Starts on a large bundle that has all arrived, if the permit is free, or goes on with one that was out of room.
    fn begin_unpacking<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        if cx.health.has_room
            && let Some(incoming) = self.awaiting_room.take()
        {
            cx.out.push(Output::Run(Job::yielding(Outcome::Unpack(unpack::Step::Admitting(incoming)))));
        }
        let Some(permit) = self.permits.acquire().filter(|_| cx.health.has_room) else { return };
        let has_budget = |packer: &_| {
            let has_some = cx.budgets.bundles.left(cx.clock.now(), packer) > 0;
            if !has_some {
                cx.clock.wake_after(Timer::Retry);
            }
            has_some
        };
        if let Some((id, packer, bytes)) = self.transfers.next_complete(cx.clock, has_budget) {
            cx.budgets.bundles.spend(cx.clock.now(), packer, 1);
            unpack::start(cx, Origin::Transfer(id, permit), packer, bytes);
        }
    }

    fn tell_of_caps<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        let (capped, link) = (Vec::from_iter(cx.budgets.capped.accounts(cx.clock.now())), self.link(peer));
        if link.told_capped != capped {
            link.told_capped.clone_from(&capped);
            cx.send(peer, Message::Capped(capped));
        }
    }

    /// Ends a download whose transfer is over.
    fn follow_transfer<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        let Download::Transferring(id, _) = self.links[&peer].session.download else { return };
        match self.transfers.fate(peer, id) {
            Fate::Pending => {}
            Fate::Admitted(blocks) => self.finish_download(cx, peer, Some(blocks)),
            Fate::Dropped => self.finish_download(cx, peer, None),
        }
    }

    fn start_or_join<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, digest: [u8; 8]) {
        let (is_bringing, last_uplink) = (self.transfers.is_bringing(cx.clock, peer), self.last_uplink);
        let Link { session, trigger, .. } = self.link(peer);
        trigger.pause_gossip |= is_bringing;
        trigger.has_withheld = session.has_withheld;
        trigger.observe(cx, digest, last_uplink);
        trigger.watch_finality(cx, session.is_idle());
        if session.has_timed_out(cx.clock, trigger.theirs.is_some_and(|status| status.busy)) {
            self.abort(cx, peer);
        }
        // An honest peer keeps to the same limit, so it does this only while an earlier link of its is dying.
        if matches!(self.links[&peer].session.phase, Phase::Invited { .. }) && !self.key_may_reconcile(cx, peer, false)
        {
            self.abort(cx, peer);
        }

        let Link { session, trigger, .. } = &self.links[&peer];
        let is_steady = !self.is_admitting && !matches!(session.download, Download::Unpacking(_));
        let is_crowded = self.admission.as_ref().is_some_and(|admission| admission.is_crowded);
        let joins = matches!(session.phase, Phase::Invited { .. }) && is_steady && !is_crowded && trigger.may_join(cx);
        let joins = joins && self.has_room_to_reconcile(cx, peer, false) && !self.waits_for_feed(peer);
        let is_free = session.is_idle() && is_steady && !is_bringing && cx.health.has_room && !self.must_wait(cx, peer);
        let is_free = is_free && self.has_room_to_reconcile(cx, peer, true);
        let starts = self.link(peer).trigger.is_due(cx, is_free);
        let backlog = self.backlog_of(peer).unwrap_or(0);
        if !(starts || joins) || self.admission.as_mut().is_some_and(|admission| !admission.take_turn(cx, backlog)) {
            return;
        }

        // If the peer has the blocks of a bundle that has stalled here, a reconciliation as of the moment when that was
        // requested makes it pack the very same one. Even a fork point that has come since would change every byte.
        let earlier = self.transfers.stalled_mark(cx.clock, peer).filter(|mark| *mark < cx.lattice.len());
        let Link { session, trigger, has_rewound, .. } = self.links.get_mut(&peer).expect("the link is up");
        let earlier = earlier.filter(|_| !std::mem::replace(has_rewound, true));
        let mark = earlier.unwrap_or(cx.lattice.len());
        cx.out.extend(earlier.is_none().then_some(Output::Started(peer)));
        trigger.started(cx.clock.now(), mark);
        // A session that speaks of an earlier moment leaves out every block since, so another must follow it.
        trigger.is_owed = earlier.is_some();
        if trigger.is_to_ledger() {
            self.last_uplink = cx.clock.now();
        }
        // The feed has brought a gateway much since it invited us, and its reconciliation would call all that missing.
        let is_outdated = self.admission.is_some() && session.blocks_since_invitation(cx) > cx.config.large_blocks / 2;
        if starts || is_outdated {
            let mut key = reconcile::Key::default();
            self.secrets.fill(&mut key);
            let asker = match Role::of(cx.lattice.network(), &session.address) {
                _ if self.role.answers_all() => Asker::Follower,
                theirs if theirs.answers_all() => Asker::Leader,
                _ => Asker::Both,
            };
            session.start(cx, mark, key, asker);
        } else if self.join(cx, peer, mark).is_err() {
            self.abort(cx, peer);
        }
        if self.links[&peer].session.is_reading() {
            cx.clock.wake_after(Timer::NextSlice);
        }
    }

    /// A reconciliation holds about 65 bytes for each account until it ends, which a peer can put off. So only a few may
    /// be open, and one key has a third of them. Those that this end leads are counted apart from those that it joins,
    /// or two devices could each wait for the other to join.
    fn has_room_to_reconcile<S: BlockStore>(&self, cx: &Context<S>, peer: Peer, leads: bool) -> bool {
        let open = self.links.values().filter(|link| link.session.leads_reconciliation() == Some(leads));
        let has_room = if self.admission.is_some() {
            !self.is_ledger_full(cx)
        } else {
            open.count() < 3 * reconciliations_a_key(cx)
        };
        has_room && self.key_may_reconcile(cx, peer, leads)
    }

    /// Gateways that stall must not keep the others out, so only the recent reconciliations count.
    fn is_ledger_full<S: BlockStore>(&self, cx: &Context<S>) -> bool {
        let open = self.links.values().filter(|link| link.session.leads_reconciliation().is_some());
        let started = open.filter_map(|link| link.trigger.started_at);
        started.filter(|at| !cx.clock.expired(Timer::SlowReconciliation, *at)).count()
            >= MOST_RECONCILING * reconciliations_a_key(cx)
    }

    fn key_may_reconcile<S: BlockStore>(&self, cx: &Context<S>, peer: Peer, leads: bool) -> bool {
        let address = self.links[&peer].session.address;
        let sessions = self.links.values().map(|link| &link.session).filter(|session| session.address == address);
        sessions.filter(|it| it.leads_reconciliation() == Some(leads)).count() < reconciliations_a_key(cx)
    }

    /// Whether a session that is due had better start later.
    fn must_wait<S: BlockStore>(&self, cx: &Context<S>, peer: Peer) -> bool {
        // Reconciling is dear between a device that has admitted a large bundle and one that has not yet.
        let is_recent = |at| !cx.clock.expired(Timer::SlowPeer, at);
        let is_slower = self.transfers.is_behind(cx.clock, peer)
            && (!self.links[&peer].trigger.pause_gossip || self.admitted_at.is_some_and(is_recent));
        // What a gateway has to settle does not wait for the ledger's hold, unless others are sending much of it.
        let is_active =
            |other: &Peer| !self.links[other].session.is_idle() || self.transfers.is_bringing(cx.clock, *other);
        let is_source = || {
            self.may_have_news(cx, peer)
                && self.transfers.overlapping_peers(cx.lattice, peer).filter(is_active).count() < SOURCES
        };
        let is_slower = is_slower || self.transfers.shares_slices(cx.clock, peer);
        is_slower || self.transfers.is_introducing(cx.clock, peer) || self.is_busy_for(cx, peer) && !is_source()
    }

    /// Tells the peer whether to send what we lack, unless another that may bring the same has yet to answer.
    fn request<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        let session = &self.links[&peer].session;
        let Download::Missing(blocks) = session.download else { return };
        let is_much = |blocks: u32| blocks > cx.config.gossip_blocks / 4;
        let is_alike = |other: u32| is_much(other) && other.abs_diff(blocks) < blocks / 4;
        let may_bring_it = |link: &Link| match link.session.download {
            Download::Requested(other, at) => is_alike(other) && !cx.clock.expired(Timer::OtherAnswer, at),
            Download::Unpacking(it) => is_alike(it.blocks) && !cx.clock.expired(Timer::OtherAnswer, it.at),
            Download::Transferring(_, it) => is_alike(it.blocks) && !cx.clock.expired(Timer::OtherHolders, it.at),
            Download::Idle | Download::Missing(_) => false,
        };
        // Neighbours mostly have the same news, but each gateway has its own catchment's, and so the ledger asks all. Large
        // near-duplicates are then fetched once, and equal bundles over all their links together.
        let is_ledger = self.admission.is_some();
        let may_overlap = !is_ledger && is_much(blocks);
        if may_overlap && self.links.values().any(may_bring_it) {
            return;
        }
        let compares_manifests = is_ledger && blocks as usize > cx.config.large_blocks;
        let is_needless = may_overlap && self.is_stale(cx, peer, blocks)
            || !compares_manifests && self.transfers.is_bringing(cx.clock, peer);
        let can_take = cx.health.has_room && cx.budgets.bundles.left(cx.clock.now(), &session.address) > 0;
        let request = match can_take && !is_needless {
            false => Request::Nothing,
            true if self.links.len() > 1 || self.admission.is_some() => Request::Manifest,
            true => Request::Bundle,
        };
        let Link { session, trigger, .. } = self.link(peer);
        trigger.is_owed |= request == Request::Nothing;
        session.request(cx, blocks, request);
    }

    /// Whether another's bundle may have brought most of these blocks since the session with this peer started.
    pub(super) fn is_stale<S: BlockStore>(&self, cx: &Context<S>, peer: Peer, blocks: u32) -> bool {
        let known = self.links[&peer].session.known;
        self.admitted_len > known && cx.lattice.len() - known > blocks / 2
    }

    /// Starts on what a peer has requested, unless that must wait for the permit.
    fn begin_packing<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        let has_others = self.links.len() > 1;
        let session = &mut self.links.get_mut(&peer).expect("the link is up").session;
        let Upload::Queued(offer, _) = &mut session.upload else { return };
        let mut permit = None;
        if !self.role.anchors() && crate::takes_roll_ups(cx.lattice.network(), &session.address) {
            offer.allow_roll_ups(cx, &self.roll_ups);
        }
        if offer.is_large {
            let refusal =
                self.admission.as_ref().is_some_and(|admission| admission.is_holding).then_some(Packed::REFUSED);
            if let Some(packed) = refusal.or_else(|| self.packer.answer_at_once(cx, &mut self.transfers, peer, offer)) {
                session.begin_packing();
                return session.answer(cx, session.id, packed);
            }
            let Some(free) = self.permits.acquire() else { return };
            permit = Some(free);
        }
        let (offer, request) = session.begin_packing();
        // Another peer of ours may be packed the same blocks, and only manifests show the two that they are.
        let (is_large, needs_manifest) = (offer.is_large, has_others || request == Request::Manifest);
        // The ledger anchors a bundle as it goes in, and would anchor the receives that wait for later slices.
        let may_slice = is_large && !Role::of(cx.lattice.network(), &session.address).anchors();
        let step =
            pack::Step::Queued(Order { peer, session: session.id, offer, needs_manifest, may_slice, _permit: permit });
        if is_large {
            // What has just been said should leave before the device is taken up with copying.
            cx.out.push(Output::Run(Job::yielding(Outcome::Pack(step))));
        } else {
            self.pack(cx, step);
        }
    }

    fn control_admission<S: BlockStore>(&mut self, cx: &Context<S>) {
        let Some(mut admission) = self.admission.take() else { return };
        let queued = self.links.values().filter(|link| link.awaits_permit()).count();
        admission.update(cx, queued, || {
            self.progress(cx.clock.now()).is_some() || self.links.keys().any(|peer| self.may_have_news(cx, *peer))
        });
        self.admission = Some(admission);
    }

    /// Whether the ledger tells this gateway to start no session, and to wait in the one that it has.
    fn is_busy_for<S: BlockStore>(&self, cx: &Context<S>, peer: Peer) -> bool {
        let (Some(admission), Link { session, trigger, .. }) = (&self.admission, &self.links[&peer]) else {
            return false;
        };
        let is_packing = matches!(session.upload, Upload::Queued(..) | Upload::Packing);
        // A gateway that has restarted would start a session before its news of its bundle had been answered.
        let is_bringing = || trigger.theirs.is_none() || self.transfers.is_bringing(cx.clock, peer);
        let awaits_turn = matches!(session.phase, Phase::Invited { .. }) && self.is_ledger_full(cx);
        let is_loaded = admission.is_holding || admission.is_crowded;
        is_loaded || is_packing || awaits_turn || self.waits_for_feed(peer) || is_bringing()
    }

    /// Whether this is the ledger, and reconciles with a gateway only once steps have brought that level. The frames would queue
    /// behind the steps. A gateway that is kept waiting announces its own blocks meanwhile.
    fn waits_for_feed(&self, peer: Peer) -> bool {
        let Link { session, trigger, .. } = &self.links[&peer];
        let has_not_begun = session.is_idle() || matches!(session.phase, Phase::Invited { .. });
        self.admission.is_some() && trigger.is_left_to_feed && has_not_begun
    }

    /// A gateway whose bundle is all here has no news, though its link is new and no session has shown that.
    fn may_have_news<S: BlockStore>(&self, cx: &Context<S>, peer: Peer) -> bool {
        self.links[&peer].trigger.pause_gossip && !self.transfers.has_given_all(cx.lattice, peer)
    }
}

impl Link {
    fn awaits_permit(&self) -> bool {
        matches!(&self.session.upload, Upload::Queued(offer, _) if offer.is_large)
    }
}

fn reconciliations_a_key<S: BlockStore>(cx: &Context<S>) -> usize {
    (cx.config.reconciled_accounts / cx.lattice.store().addresses().max(1)).max(1) as usize
}

fn digest<S: BlockStore>(lattice: &Lattice<S>) -> [u8; 8] {
    *lattice.fingerprint().0.first_chunk().expect("a hash has 32 bytes")
}
