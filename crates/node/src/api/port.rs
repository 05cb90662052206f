//! The API's port and its token.

use std::io;
use std::net::SocketAddr;
use std::path::Path;

use tokio::net::{TcpListener, TcpSocket};

use super::Token;
use super::page_origin::PagePort;
use crate::{Error, files};

/// The connections that may wait for the API to accept them.
const BACKLOG: u32 = 1024;

/// A port that accepts connections. One token serves for as long as this process has it.
pub struct Port {
    listener: std::net::TcpListener,
    page: Option<PagePort>,
    token: Token,
}

impl Port {
    /// Takes the port, and writes its address and a new token in the data folder. Call it inside a runtime.
    pub(crate) fn open(address: SocketAddr, data: &Path) -> Result<Self, Error> {
        let refused = |error| Error::Api(address, error);
        // A client that can connect must find the token and the address written. For their order, see `files::read_api`.
        let socket = bind(address).map_err(refused)?;
        let page = PagePort::open(socket.local_addr()?).map_err(refused)?;
        files::write_api_address(data, socket.local_addr()?)?;
        files::write_page_port(data, page.as_ref().map(|page| page.number))?;
        let token = files::write_token(data)?;
        Ok(Self { listener: socket.listen(BACKLOG).and_then(TcpListener::into_std).map_err(refused)?, page, token })
    }

    /// Serves until the future is dropped. Later connections wait for the next call.
    pub(crate) async fn serve(&self, mut site: super::Site) -> io::Result<()> {
        let mut others = Vec::new();
        if let Some(page) = &self.page {
            site.open = site.open.merge(page.routes(self.listener.local_addr()?, &self.token.text));
            others = page.listeners.iter().map(share).collect::<io::Result<_>>()?;
        }
        site.serve_all(share(&self.listener)?, others, self.token.clone()).await
    }
}

fn share(listener: &std::net::TcpListener) -> io::Result<TcpListener> {
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener.try_clone()?)
}

/// A socket that has its port, and accepts no connections yet.
fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}
