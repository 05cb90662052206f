//! The names that the books have for some accounts, to print beside their addresses.

use reqwest::Method;
use serde_json::{Map, Value, json};

use crate::client::api::Api;
use crate::client::words::text;

const MOST_AT_ONCE: usize = 200;

pub struct Names(Map<String, Value>);

impl Names {
    /// It has none if the node gives none, as when the agency has staff, who must sign in on the console.
    pub fn of<'a>(api: &Api, addresses: impl Iterator<Item = &'a Value>) -> Self {
        let mut names = Map::new();
        for some in Vec::from_iter(addresses).chunks(MOST_AT_ONCE) {
            if let Ok(Value::Object(found)) =
                api.send(api.request(Method::POST, "names").json(&json!({ "addresses": some })))
            {
                names.extend(found);
            }
        }
        Self(names)
    }

    pub fn has(&self, address: &str) -> bool {
        self.0.contains_key(address)
    }

    /// In quotes, or else the address.
    pub fn get(&self, address: &str) -> String {
        match self.0.get(address).map(|it| (text(&it["name"]), text(&it["place"]))) {
            None => address.to_owned(),
            Some(("", _)) => "an erased household".to_owned(),
            Some((name, "")) => format!("{name:?}"),
            Some((name, place)) => format!("{name:?} of {place:?}"),
        }
    }
}
