//! The API's port and its token.

use std::io;
use std::net::SocketAddr;
use std::path::Path;

use tokio::net::{TcpListener, TcpSocket};

use super::Token;
use crate::{Error, files};

/// The connections that may wait for the API to accept them.
const BACKLOG: u32 = 1024;

/// A port that accepts connections. One token serves for as long as this process has it.
pub struct Port {
    listener: std::net::TcpListener,
    token: Token,
}

impl Port {
    /// Takes the port, and writes its address and a new token in the data folder. Call it inside a runtime.
    pub(crate) fn open(address: SocketAddr, data: &Path) -> Result<Self, Error> {
        let refused = |error| Error::Api(address, error);
        // A client that can connect must find the token and the address written. For their order, see `files::read_api`.
        let socket = bind(address).map_err(refused)?;
        files::write_api_address(data, socket.local_addr()?)?;
        let token = files::write_token(data)?;
        Ok(Self { listener: socket.listen(BACKLOG).and_then(TcpListener::into_std).map_err(refused)?, token })
    }

    /// Serves until the future is dropped. Later connections wait for the next call.
    pub(crate) async fn serve(&self, site: super::Site) -> io::Result<()> {
        site.serve(TcpListener::from_std(self.listener.try_clone()?)?, self.token.clone()).await
    }
}

/// A socket that has its port, and accepts no connections yet.
fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}
