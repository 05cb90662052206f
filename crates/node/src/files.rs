//! The small files that a node starts from: the network, a key, and the API's token.

use std::fs;
use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use kestrel_device::notice::SignedNotice;
use kestrel_lattice::{Enrolment, Network, NodeCertificate, PublicKey};
use kestrel_phone::atomic_file::create;
pub use kestrel_phone::atomic_file::replace;
use kestrel_wallet::Identity;
use kestrel_wallet::keystore::Secret;
use serde::{Deserialize, Serialize};

use crate::api::{Token, page_host};

/// A file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct BadFile {
    path: PathBuf,
    cause: io::Error,
}

#[derive(Serialize, Deserialize)]
struct NetworkFile {
    #[serde(with = "in_hex")]
    agency: PublicKey,
    #[serde(with = "in_hex")]
    ledger: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    forged_blocks: Option<u32>,
    #[serde(default)]
    founded_with_debts: bool,
}

/// A key file. Only its secret is ever locked, so a kiosk can enrol it without the passphrase.
#[derive(Serialize, Deserialize)]
pub struct KeyFile {
    /// For people to read.
    address: String,
    /// The public half.
    #[serde(with = "in_hex")]
    pub public: PublicKey,
    /// Its voucher, once it has one.
    #[serde(with = "in_hex")]
    pub enrolment: Option<Enrolment>,
    /// The agency's certificate, if a full node that runs with this key is a certified node.
    #[serde(with = "in_hex", default, skip_serializing_if = "Option::is_none")]
    pub node_certificate: Option<NodeCertificate>,
    #[serde(with = "in_hex")]
    secret: Secret,
}

impl KeyFile {
    /// The file of this identity, under a passphrase if one is given.
    pub fn new(identity: &Identity, passphrase: Option<&str>) -> Self {
        Self {
            address: identity.address().to_string(),
            public: identity.key.public(),
            enrolment: identity.enrolment.clone(),
            node_certificate: None,
            secret: Secret::keep(&identity.key, passphrase, rand::random()),
        }
    }

    /// Reads one.
    pub fn read(path: &Path) -> Result<Self, BadFile> {
        at(path, || {
            let file = serde_json::from_slice(&fs::read(path)?)?;
            if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
                tracing::warn!("others may read the key in {0}: run `chmod 600 {0}`", path.display());
            }
            Ok(file)
        })
    }

    /// Writes it so that only its owner can read it.
    pub fn write(&self, path: &Path) -> Result<(), BadFile> {
        at(path, || replace(path, 0o600, &serde_json::to_vec_pretty(self)?))
    }

    /// [`KeyFile::write`] for a new key. It never overwrites a file.
    pub fn create(&self, path: &Path) -> Result<(), BadFile> {
        at(path, || create(path, 0o600, &serde_json::to_vec_pretty(self)?))
    }

    /// Whether [`KeyFile::open`] needs a passphrase.
    pub fn is_locked(&self) -> bool {
        matches!(self.secret, Secret::Locked { .. })
    }

    /// The identity in it, unless the passphrase is wrong or the file is damaged.
    pub fn open(&self, passphrase: &str) -> Option<Identity> {
        let key = self.secret.open(passphrase).filter(|key| key.public() == self.public)?;
        Some(Identity { key, enrolment: self.enrolment.clone() })
    }
}

/// Reads `network.json`.
pub fn read_network(path: &Path) -> Result<Network, BadFile> {
    at(path, || {
        let file: NetworkFile = serde_json::from_slice(&fs::read(path)?)?;
        let network = Network::new(file.agency, file.ledger);
        Ok(if file.founded_with_debts { network } else { network.founded_before_debts() })
    })
}

/// How many of the agency's first blocks `kestrel forge` signed, if this is a test network. No programme paid those, so
/// they are no sign of a lost disk, although no wallet log has them.
pub fn read_forged_blocks(path: &Path) -> Result<u32, BadFile> {
    at(path, || Ok(serde_json::from_slice::<NetworkFile>(&fs::read(path)?)?.forged_blocks.unwrap_or(0)))
}

/// Writes `network.json`. Only a test network has [forged blocks](read_forged_blocks).
pub fn write_network(path: &Path, network: &Network, forged_blocks: Option<u32>) -> Result<(), BadFile> {
    let founded_with_debts = !network.predates_debts();
    let file =
        NetworkFile { agency: *network.agency(), ledger: *network.ledger_for(0), forged_blocks, founded_with_debts };
    at(path, || replace(path, 0o644, &serde_json::to_vec_pretty(&file)?))
}

/// Writes a new `api-token`.
pub(crate) fn write_token(data: &Path) -> Result<Token, BadFile> {
    let path = data.join("api-token");
    let token = Token::random();
    // A full disk has no room for a draft.
    let bytes = token.text.as_bytes();
    at(&path, || replace(&path, 0o600, bytes).or_else(|_| overwrite(&path, 0o600, bytes)))?;
    Ok(token)
}

/// Writes `api-address`, by which commands find a running node.
pub(crate) fn write_api_address(data: &Path, address: SocketAddr) -> Result<(), BadFile> {
    let path = data.join("api-address");
    at(&path, || overwrite(&path, 0o666, reachable(address).to_string().as_bytes()))
}

/// Where this machine reaches a socket that is bound to `address`.
pub(crate) fn reachable(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    address
}

/// Writes `page-port`, which is `none` if the pages have no [host name of their own](crate::api::page_host).
pub(crate) fn write_page_port(data: &Path, port: Option<u16>) -> Result<(), BadFile> {
    let path = data.join("page-port");
    let text = port.map_or("none".into(), |port| port.to_string());
    at(&path, || match overwrite(&path, 0o666, text.as_bytes()) {
        // A full disk has no room for a new file, and must not keep the node from starting.
        Err(error) if fs::read(&path).unwrap_or_default().is_empty() => {
            tracing::warn!(%error, "page-port cannot be written, so no link to the page can be printed");
            Ok(())
        }
        written => written,
    })
}

/// The `HOST:PORT` for a link to the pages, given what [`read_api`] has just returned.
pub fn read_page_address(data: &Path, api_address: &str, token: &str) -> Result<String, BadFile> {
    let path = data.join("page-port");
    at(&path, || match fs::read_to_string(&path)?.as_str() {
        "none" => Ok(api_address.into()),
        port => Ok(format!("{}:{}", page_host(token), port.parse::<u16>().map_err(io::Error::other)?)),
    })
}

/// Writes a small file in place. It is not emptied first, since a full disk may not give that room back.
fn overwrite(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<()> {
    let mut file = fs::File::options().write(true).create(true).truncate(false).mode(mode).open(path)?;
    file.write_all(bytes)?;
    file.set_len(bytes.len() as u64)
}

/// The address and the token of the API of the node that last ran in this folder.
///
/// A start writes the address and then the token, and this reads them in the other order. So a token that works is never
/// paired with a port that the node has left to another program.
pub fn read_api(data: &Path) -> Result<(String, String), BadFile> {
    let read = |name| at(&data.join(name), || fs::read_to_string(data.join(name)));
    let token = read("api-token")?;
    Ok((read("api-address")?, token))
}

/// Waits until no other process has this file locked, and locks it until the result is dropped. A command that reads a
/// file in order to replace it takes this first, so that two at once do not lose each other's change.
pub fn lock(path: &Path) -> Result<fs::File, BadFile> {
    at(path, || {
        loop {
            let file = fs::File::open(path)?;
            rustix::fs::flock(&file, rustix::fs::FlockOperation::LockExclusive)?;
            // The last holder may have replaced the file.
            if file.metadata()?.ino() == fs::metadata(path)?.ino() {
                return Ok(file);
            }
        }
    })
}

pub(crate) fn at<T>(path: &Path, work: impl FnOnce() -> io::Result<T>) -> Result<T, BadFile> {
    work().map_err(|cause| BadFile { path: path.into(), cause })
}

/// A field as the hex of its postcard.
mod in_hex {
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &impl Serialize, out: S) -> Result<S::Ok, S::Error> {
        hex::serialize(postcard::to_stdvec(value).expect("plain data always serialises"), out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(input: D) -> Result<T, D::Error> {
        let bytes: Option<Vec<u8>> = hex::deserialize(input).ok();
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or(D::Error::custom("a key in it is malformed"))
    }
}

/// The name of a key file with a suffix added. Symbolic links are followed, so that every path to one key gives one name.
pub(crate) fn beside_key(key_file: &Path, suffix: &str) -> Result<PathBuf, BadFile> {
    let mut name = at(key_file, || key_file.canonicalize())?.into_os_string();
    name.push(suffix);
    Ok(name.into())
}

/// `KEY.notice`, the copy of the agency's notice that outlasts a lost data folder.
pub(crate) fn notice_copy(key_file: &Path) -> Result<PathBuf, BadFile> {
    beside_key(key_file, ".notice")
}

/// Keeps the notice that has come with this key's voucher, for the node's next start.
pub fn store_notice(key_file: &Path, network: &Network, notice: &SignedNotice) -> Result<(), BadFile> {
    let copy = notice_copy(key_file)?;
    at(&copy, || kestrel_phone::store_notice(&copy, network, notice))
}
