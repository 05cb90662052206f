//! The calls by which an app announces and searches for this process, where only the system may use mDNS.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use kestrel_link::{LocalNetwork, LocalNetworks};
use serde::Deserialize;
use tokio::sync::mpsc;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Announcement, Announcer, Report, Sighting};
use crate::api::{Problem, Site};

const MOST_NETWORKS: usize = 16;

#[derive(Clone)]
struct Host {
    announcer: Announcer,
    networks: LocalNetworks,
    reports: mpsc::Sender<Report>,
}

pub(super) fn site(announcer: Announcer, networks: LocalNetworks, reports: mpsc::Sender<Report>) -> Site {
    let calls = OpenApiRouter::new().routes(routes!(announcement, sighting)).routes(routes!(set_networks));
    Site { calls: calls.with_state(Host { announcer, networks, reports }), ..Site::default() }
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
    _ = host.reports.send(Report::Found(Sighting { name, network, addresses: vec![address] })).await;
    announcement(host).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Attached {
    /// Up to 16, with commas between them. Each is an interface's index and its IPv4 address, such as `5:192.168.1.23/24`.
    networks: String,
}

/// Name all the Wi-Fi networks and hotspots that this phone is on
///
/// Datagrams for those then leave by that interface, even if mobile data is the default route. While the node has no link, it
/// also looks for others there by broadcast.
#[utoipa::path(put, path = "/v1/nearby/networks", params(Attached), responses(
    (status = 200, description = "They replace the earlier ones, and this is the node's own announcement", body = Announcement),
    (status = 422, description = "That is no such list"),
))]
async fn set_networks(host: State<Host>, Query(attached): Query<Attached>) -> Result<Json<Announcement>, Problem> {
    let networks: Result<Vec<LocalNetwork>, _> = attached.networks.split_terminator(',').map(str::parse).collect();
    let networks = networks.map_err(|bad| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, bad))?;
    if networks.len() > MOST_NETWORKS {
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, format!("name at most {MOST_NETWORKS} networks")));
    }
    if networks != host.networks.list() {
        host.networks.set(networks);
        _ = host.reports.send(Report::NewNetworks).await;
    }
    Ok(announcement(host).await)
}
