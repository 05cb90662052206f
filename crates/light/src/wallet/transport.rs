//! The three calls by which a wallet uses the transport.

use kestrel_lattice::Address;
use kestrel_sync::{Clock, Peer};

use super::{LightWallet, Received};
use crate::{Answer, Exchange, Transport};

/// How an answer has come.
#[derive(Debug, Clone, Copy)]
pub enum Via {
    /// Back along the query's route, on this link.
    Route(Peer),
    /// Back along a flood.
    Flood,
}

/// # The transport
impl LightWallet {
    /// Takes note of which nodes are claimed to be in reach, and which are proved to be.
    pub fn follow(&mut self, clock: &Clock, transport: &Transport) {
        self.follow_route(clock, &transport.router, &transport.shortcuts, &transport.floor);
    }

    /// Hands over the queries that are due. They may leave once the owner's wallet log is synced.
    pub fn ask(&mut self, clock: &Clock, transport: &mut Transport, exchange: &mut Exchange) {
        self.ask_along_routes(clock, &transport.router, &mut transport.relay, exchange);
        self.flood(clock, &mut transport.floor);
        self.set_flooded_errands(transport.floor.lost_chain_errands());
    }

    /// Takes an authentic answer to one of them, which this neighbour has brought.
    pub fn hear_answer(&mut self, clock: &Clock, via: Via, neighbour: Address, answer: Answer) -> Received {
        match via {
            Via::Route(peer) => self.hear_report(clock, (peer, neighbour), answer),
            Via::Flood => self.hear_flooded_report(clock, neighbour, answer),
        }
    }
}
