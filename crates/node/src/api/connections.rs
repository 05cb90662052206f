//! Accepting connections. Anybody can reach the port, so what a caller with no token can hold is bounded.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;

use super::{Token, guard};

/// Beyond so many connections that have shown no token, the oldest is closed. That is a quarter of the usual limit on
/// descriptors.
const MOST_STRANGERS: usize = 256;
/// A connection's buffer, and so the largest head of a request.
const BUFFER: usize = 32 << 10;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(10);

struct Connection {
    task: AbortHandle,
    has_shown_token: Arc<AtomicBool>,
}

/// Serves for ever.
pub async fn serve(mut listeners: Vec<TcpListener>, routes: Router, token: Arc<Token>) -> ! {
    let mut strangers: VecDeque<Connection> = VecDeque::new();
    loop {
        // Each takes its turn at being asked first.
        listeners.rotate_left(1);
        let accepted = poll_fn(|cx| {
            listeners.iter().map(|listener| listener.poll_accept(cx)).find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        strangers.retain(|it| !it.task.is_finished() && !it.has_shown_token.load(Ordering::Relaxed));
        // An error is most likely a lack of descriptors.
        if (accepted.is_err() || strangers.len() >= MOST_STRANGERS)
            && let Some(oldest) = strangers.pop_front()
        {
            oldest.task.abort();
        }
        match accepted {
            Ok((stream, _)) => strangers.push_back(Connection::start(stream, routes.clone(), token.clone())),
            #[expect(clippy::disallowed_methods, reason = "a sleep only puts off the next try")]
            Err(_) => tokio::time::sleep(PAUSE_AFTER_ERROR).await,
        }
        // The owner's request must be read before a burst of later connections makes hers the oldest.
        tokio::task::yield_now().await;
    }
}

impl Connection {
    fn start(stream: TcpStream, routes: Router, token: Arc<Token>) -> Self {
        _ = stream.set_nodelay(true);
        let (routes, has_shown_token) = (TowerToHyperService::new(routes), Arc::new(AtomicBool::new(false)));
        let shown = has_shown_token.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            shown.fetch_or(guard::has_token(request.headers(), &token), Ordering::Relaxed);
            routes.call(request)
        });
        let connection = http1::Builder::new().max_buf_size(BUFFER).serve_connection(TokioIo::new(stream), service);
        Self { task: tokio::spawn(connection).abort_handle(), has_shown_token }
    }
}
