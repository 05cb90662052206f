//! What the Android app and its kiosk need of the program.

use serde_json::Value;

use super::{PATIENCE, Town};
use crate::rig::{Process, own_host};

fn http() -> reqwest::blocking::Client {
    reqwest::blocking::Client::builder().no_proxy().build().unwrap()
}

#[test]
fn a_kiosk_serves_the_app_and_nothing_else_of_its_folder() {
    let mut town = Town::new();
    town.write("kestrel-arm64.apk", "PK 64");
    assert!(town.complaint("serve-app .", "").contains("kestrel-armv7.apk"));
    town.write("kestrel-armv7.apk", "<html>");
    assert!(town.complaint("serve-app .", "").contains("no Android app"));
    town.write("kestrel-armv7.apk", "PK 32");
    let at = format!("{}:{}", own_host(), rand::random_range(20_000..30_000));
    town.nodes.push(Process::start(&mut town.command(&format!("serve-app . --serve-on {at}"))));
    let get = |path: &str| http().get(format!("http://{at}/{path}")).send();
    PATIENCE.until(|| get("").is_ok());
    let page = get("").unwrap().text().unwrap();
    for (name, bytes) in [("kestrel-arm64.apk", "PK 64"), ("kestrel-armv7.apk", "PK 32")] {
        let answer = get(name).unwrap();
        assert!(page.contains(name));
        assert_eq!(answer.headers()["content-type"], "application/vnd.android.package-archive");
        assert_eq!(answer.text().unwrap(), bytes);
    }
    for path in ["trace.csv", "net/keys/1.key", "assets/..%2Ftrace.csv", "v1/status"] {
        assert_eq!(get(path).unwrap().status(), 404, "{path}");
    }
}

#[test]
fn two_nodes_that_an_app_tells_of_each_other_get_one_link() {
    let mut town = Town::new();
    let nodes = [1, 2].map(|key| {
        let at = town.start(&format!("n{key}"), &format!("key = 'net/keys/{key}.key'\ndata = 'n{key}'"));
        (at, town.read(&format!("n{key}/api-token")))
    });
    let nearby = |(at, token): &(String, String), query: String| -> Value {
        let method = if query.is_empty() { reqwest::Method::GET } else { reqwest::Method::POST };
        let request = http().request(method, format!("http://{at}/v1/nearby?{query}")).bearer_auth(token);
        request.send().unwrap().error_for_status().unwrap().json().unwrap()
    };
    let introduce = |suffix: &str| {
        for (from, to) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
            let announced = nearby(from, String::new());
            let [name, network] = ["name", "network"].map(|field| announced[field].as_str().unwrap());
            assert!(from.0.ends_with(&format!(":{}", announced["port"])));
            nearby(to, format!("name={name}&address={}&network={network}{suffix}", from.0));
        }
    };
    let peers = || ["n1", "n2"].map(|name| town.json(&format!("status --config {name}.toml"))["peers"].as_u64());
    introduce("0");
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(peers(), [Some(0); 2], "another network was dialled");
    introduce("");
    PATIENCE.until(|| peers() == [Some(1); 2]);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(peers(), [Some(1); 2]);
}

#[test]
fn a_node_that_nobody_hears_dials_a_name_below_its_own() {
    let mut town = Town::new();
    let [phone, kiosk] =
        [1, 2].map(|key| town.start(&format!("n{key}"), &format!("key = 'net/keys/{key}.key'\ndata = 'n{key}'")));
    let call = |method, query: &str| -> Value {
        let request = http().request(method, format!("http://{phone}/v1/nearby?{query}"));
        request.bearer_auth(town.read("n1/api-token")).send().unwrap().json().unwrap()
    };
    let network = call(reqwest::Method::GET, "")["network"].take();
    PATIENCE.until(|| {
        call(reqwest::Method::POST, &format!("name=0&address={kiosk}&network={}", network.as_str().unwrap()));
        town.json("status --config n1.toml")["peers"] == 1
    });
}
