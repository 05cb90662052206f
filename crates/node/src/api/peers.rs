//! Adding and removing peers while the node runs, for a program that finds them by its own means.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use kestrel_phone::{PeerAddress, Peers};
use serde::Serialize;
use utoipa::ToSchema;

use super::Problem;

#[derive(Serialize, ToSchema)]
pub struct AddedPeers {
    /// Each `IP:PORT` that has been added since the start, and not removed.
    peers: Vec<String>,
}

/// Keep a link to the node at `IP:PORT`, until it is removed or this node restarts
#[utoipa::path(put, path = "/v1/peers/{address}", operation_id = "add_peer", responses(
    (status = 200, description = "It is being dialled", body = AddedPeers),
    (status = 422, description = "That is no address that this node can dial, or 64 peers have been added"),
))]
pub async fn add(State(peers): State<Peers>, Path(address): Path<String>) -> Result<Json<AddedPeers>, Problem> {
    peers.add(parse(&address)?).map_err(|error| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error))?;
    Ok(list(&peers))
}

/// Undo that, and end the links to that address
#[utoipa::path(delete, path = "/v1/peers/{address}", operation_id = "remove_peer", responses(
    (status = 200, description = "It is removed, or had not been added", body = AddedPeers),
    (status = 422, description = "That is no address"),
))]
pub async fn remove(State(peers): State<Peers>, Path(address): Path<String>) -> Result<Json<AddedPeers>, Problem> {
    peers.remove(parse(&address)?);
    Ok(list(&peers))
}

fn parse(address: &str) -> Result<PeerAddress, Problem> {
    let refusal = |_| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "a peer's address must be IP:PORT");
    address.parse().map(PeerAddress::Udp).map_err(refusal)
}

fn list(peers: &Peers) -> Json<AddedPeers> {
    let addresses = peers.list().into_iter().filter_map(|peer| match peer {
        PeerAddress::Udp(address) => Some(address.to_string()),
        PeerAddress::Radio(_) => None,
    });
    Json(AddedPeers { peers: addresses.collect() })
}
