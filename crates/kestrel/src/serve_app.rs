//! `kestrel serve-app`. It has a port of its own, since a kiosk's API must stay off the Wi-Fi.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kestrel_node::api::Token;
use kestrel_web::download::App;

/// What `mobile/build` makes. Nearly every phone takes the first.
const BUILDS: [(&str, &str); 2] = [("Android", "kestrel-arm64.apk"), ("Android 32-bit", "kestrel-armv7.apk")];

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `mobile/build` has filled
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The TCP address that newcomers open in a browser
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:8080")]
    serve_on: SocketAddr,
}

pub fn run(Args { folder, serve_on }: Args) -> Result<()> {
    let mut apps = Vec::new();
    for (label, name) in BUILDS {
        let path = folder.join(name);
        let apk = std::fs::read(&path).with_context(|| path.display().to_string())?;
        ensure!(apk.starts_with(b"PK"), "{}: that is no Android app", path.display());
        apps.push(App { label, name, apk });
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = tokio::net::TcpListener::bind(serve_on).await;
        let listener = listener.with_context(|| format!("cannot listen on TCP {serve_on}"))?;
        println!("http://{}/", listener.local_addr()?);
        Ok(kestrel_web::download::site(apps).serve(listener, Token::random()).await?)
    })
}
