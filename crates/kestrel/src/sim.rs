//! `kestrel sim`, and what `--stay` adds: the checked mesh runs on, behind a page from which to play with it.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use kestrel_sim::mesh::Mesh;
use kestrel_sim::plan::{Node, Plan};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

const START_SECONDS: f64 = 120.0;

#[derive(clap::Args)]
#[group(id = "staying")]
pub struct Args {
    #[command(flatten)]
    run: kestrel_sim::Args,
    /// After the check, leave the mesh running until Ctrl-C, and print links to its pages
    #[arg(long, conflicts_with_all = ["json", "check", "hosts", "forge"])]
    stay: bool,
}

pub fn run(args: Args) -> Result<()> {
    kestrel_sim::run(args.run, |mesh| if args.stay { stay(mesh) } else { Ok(()) })
}

fn stay(mesh: Arc<Mesh>) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            served = serve(mesh) => served,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    })
}

async fn serve(mesh: Arc<Mesh>) -> Result<()> {
    println!("\nYour turn\n---------\nThe check read every disk, so the nodes were stopped. They are starting again.");
    mesh.heal_all()?;
    mesh.settle(START_SECONDS).await?;

    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.context("opening a port for the page")?;
    let token = kestrel_node::api::Token::random();
    let offer = |what: &str, link: &str| println!("  {what:<22}{link}");
    println!("Cut links, kill phones and stage a double spend on the map. Every wallet opens from there too.\n");
    offer("The map", &kestrel_web::link(listener.local_addr()?, &token.text));
    let phones = mesh.plan.all(Node::is_honest_phone);
    for node in [phones[0], phones[phones.len() - 1], Plan::LEDGER] {
        let owner = mesh.plan.person(node).unwrap_or(mesh.name(node));
        let what = if node == Plan::LEDGER { "The ledger's console".into() } else { format!("{owner}'s wallet") };
        offer(&what, &kestrel_web::sim::page_of(&mesh, node).context("a running node has no token")?);
    }
    println!("\nCtrl-C ends it all.");
    Ok(kestrel_web::sim::site(mesh).serve(listener, token).await?)
}
