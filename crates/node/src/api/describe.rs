//! `/openapi.json`. Each handler describes itself; this adds what is true of them all.

use serde_json::{Value, json};
use utoipa::PartialSchema;
use utoipa::openapi::OpenApi;

use super::problem::{MEDIA_TYPE, Problem};

pub fn complete(calls: &OpenApi) -> Value {
    let mut api = json!(calls);
    api["info"] = json!({
        "title": "Kestrel",
        "version": env!("CARGO_PKG_VERSION"),
        "description": "Amounts are whole cents. The token is the text of `api-token` in the node's data folder.",
    });
    api["security"] = json!([{ "token": [] }]);
    api["components"]["securitySchemes"] = json!({ "token": { "type": "http", "scheme": "bearer" } });
    api["components"]["schemas"]["Problem"] = json!(Problem::schema());

    for (_, operation) in members(&mut api["paths"]).flat_map(|(_, path)| members(path)) {
        let responses = &mut operation["responses"];
        responses["401"] = json!({ "description": "The token is missing or wrong" });
        responses["default"] = json!({ "description": "Any other error" });
        for (_, error) in members(responses).filter(|(status, _)| !status.starts_with('2')) {
            error["content"] = json!({ MEDIA_TYPE: { "schema": { "$ref": "#/components/schemas/Problem" } } });
        }
    }
    api
}

fn members(object: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    object.as_object_mut().into_iter().flatten()
}
