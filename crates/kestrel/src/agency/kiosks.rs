//! `kestrel kiosks`.

use anyhow::Result;
use reqwest::Method;
use serde_json::Value;

use crate::client::words::{list, text};

#[derive(clap::Args)]
pub struct Args {
    /// Ask them for their lists now. The node does that by itself each minute, from ten minutes after its start
    #[arg(long)]
    fetch_lists: bool,
    #[command(flatten)]
    node: super::Node,
}

pub fn run(Args { fetch_lists, node }: &Args) -> Result<()> {
    let api = node.api()?;
    let (method, path) = if *fetch_lists { (Method::POST, "enrolments/fetch") } else { (Method::GET, "kiosks") };
    let kiosks = super::patiently(|| api.send(api.request(method.clone(), path)))?;
    let console = api.get("console")?;
    for listed in list(&kiosks) {
        let kiosk = &listed["kiosk"];
        let name = if kiosk["name"] == "" { "(no name)" } else { text(&kiosk["name"]) };
        println!("{name} {}", text(&kiosk["address"]));
        let health = if listed["account"] == "closed" {
            "Closed".to_owned()
        } else {
            health(&listed["contact"], &console["now"])
        };
        println!("  {health}. It has enrolled {}, and the register has {}.", listed["enrolled"], kiosk["households"]);
    }
    let in_touch = list(&kiosks).filter(|listed| listed["contact"]["in_touch"] == true).count();
    println!("{in_touch} of {} kiosks are in touch.", list(&kiosks).count());
    if console["halt"] == "no-uplink" {
        println!("This node has no uplink, so it hears none of them.");
    } else if *fetch_lists {
        println!("Their lists are on their way.");
    }
    Ok(())
}

fn health(contact: &Value, now: &Value) -> String {
    let Some(time) = contact["time"].as_u64() else { return "Never heard by the uplink".to_owned() };
    let state = if contact["in_touch"] == true { "In touch" } else { "SILENT" };
    let minutes = now.as_u64().unwrap_or(time).saturating_sub(time) / 60;
    let disk =
        contact["free_bytes"].as_u64().map_or("unknown".to_owned(), |bytes| format!("{:.1} GB", bytes as f64 / 1e9));
    format!(
        "{state}, last heard {minutes} min ago: version {}, backlog {}, free disk {disk}, records to fetch {}",
        text(&contact["version"]),
        contact["backlog"],
        contact["unfetched"]
    )
}
