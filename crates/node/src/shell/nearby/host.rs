//! The calls by which an app announces and searches for this process, where only the system may use mDNS.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use tokio::sync::mpsc;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Announcement, Announcer, Sighting};
use crate::api::Site;

#[derive(Clone)]
struct Host {
    announcer: Announcer,
    sightings: mpsc::Sender<Sighting>,
}

pub(super) fn site(announcer: Announcer, sightings: mpsc::Sender<Sighting>) -> Site {
    let calls = OpenApiRouter::new().routes(routes!(announcement, sighting));
    Site { calls: calls.with_state(Host { announcer, sightings }), ..Site::default() }
}

/// What an app should announce by DNS-SD, as a `_kestrel._udp` service
#[utoipa::path(get, path = "/v1/nearby", responses((status = 200, description = "It changes daily", body = Announcement)))]
async fn announcement(State(host): State<Host>) -> Json<Announcement> {
    Json(host.announcer.on(super::today()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Found {
    name: String,
    /// `IP:PORT`.
    #[param(value_type = String)]
    address: SocketAddr,
    network: String,
}

/// Report a service that an app has found by DNS-SD
///
/// The node chooses whether to dial it, as with `--discover`. Report it again every half minute while it is there.
#[utoipa::path(post, path = "/v1/nearby", params(Found), responses(
    (status = 200, description = "It is noted, and this is the node's own announcement", body = Announcement),
    (status = 400, description = "That is no address"),
))]
async fn sighting(host: State<Host>, Query(Found { name, address, network }): Query<Found>) -> Json<Announcement> {
    _ = host.sightings.send(Sighting { name, network, addresses: vec![address] }).await;
    announcement(host).await
}
