//! The small files that a node starts from: the network, a key, and the API's token.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use kestrel_lattice::{Network, SecretKey};
use kestrel_wallet::Identity;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct BadFile {
    path: PathBuf,
    cause: io::Error,
}

#[derive(Serialize, Deserialize)]
struct NetworkFile {
    agency: String,
    ledger: String,
}

#[derive(Serialize, Deserialize)]
struct KeyFile {
    /// For people to read.
    address: String,
    secret: String,
    enrolment: Option<String>,
}

/// Reads `network.json`.
pub fn read_network(path: &Path) -> Result<Network, BadFile> {
    at(path, || {
        let file: NetworkFile = serde_json::from_slice(&fs::read(path)?)?;
        Ok(Network::new(from_hex(&file.agency)?, from_hex(&file.ledger)?))
    })
}

/// Writes `network.json`.
pub fn write_network(path: &Path, network: &Network) -> Result<(), BadFile> {
    let file = NetworkFile { agency: to_hex(network.agency()), ledger: to_hex(network.ledger()) };
    at(path, || replace(path, 0o644, &serde_json::to_vec_pretty(&file)?))
}

/// Reads a key file.
pub fn read_identity(path: &Path) -> Result<Identity, BadFile> {
    at(path, || {
        let file: KeyFile = serde_json::from_slice(&fs::read(path)?)?;
        let enrolment = file.enrolment.as_deref().map(from_hex).transpose()?;
        Ok(Identity { key: SecretKey::from_seed(from_hex(&file.secret)?), enrolment })
    })
}

/// Writes a key file that only its owner can read.
pub fn write_identity(path: &Path, identity: &Identity) -> Result<(), BadFile> {
    let file = KeyFile {
        address: identity.address().to_string(),
        secret: to_hex(&identity.key.seed()),
        enrolment: identity.enrolment.as_ref().map(to_hex),
    };
    at(path, || replace(path, 0o600, &serde_json::to_vec_pretty(&file)?))
}

/// Writes `api-token`, and returns its text. A token that this key made is kept, so that clients outlive a restart;
/// deleting the file revokes it.
pub(crate) fn write_token(data: &Path, key: &SecretKey) -> Result<String, BadFile> {
    let path = data.join("api-token");
    let old = fs::read_to_string(&path).unwrap_or_default();
    let token_of = |salt: &str| format!("{salt}{}", &blake3::keyed_hash(&key.seed(), salt.as_bytes()).to_hex()[..32]);
    if old.get(..16).is_some_and(|salt| token_of(salt) == old) {
        return Ok(old);
    }
    let token = token_of(&hex::encode(rand::random::<[u8; 8]>()));
    at(&path, || replace(&path, 0o600, token.as_bytes())).map(|()| token)
}

/// A reader sees the old file or the new one, never a part.
fn replace(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let mut file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, path)
}

fn at<T>(path: &Path, work: impl FnOnce() -> io::Result<T>) -> Result<T, BadFile> {
    work().map_err(|cause| BadFile { path: path.into(), cause })
}

fn to_hex(value: &impl Serialize) -> String {
    hex::encode(postcard::to_stdvec(value).expect("plain data always serialises"))
}

fn from_hex<T: DeserializeOwned>(text: &str) -> io::Result<T> {
    let value = hex::decode(text).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
    value.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a key in it is malformed"))
}
