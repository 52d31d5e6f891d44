//! Describes every method that callers can reach as OpenAPI 3.1, from the classes' own types.

use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Map, Value, json};

use crate::App;
use crate::class::{MethodDefinition, Parameter, Signature};
use crate::edge::Problem;
use crate::limits::{ID_BYTES, IDEMPOTENCY_KEY_BYTES};
use crate::runtime::Access;

impl App {
    pub fn openapi(&self) -> Value {
        self.openapi_with(&|_| true, None)
    }

    /// With only the classes that are open, and with those of a deployed app too.
    #[doc(hidden)]
    pub fn openapi_with(&self, is_open: &dyn Fn(&str) -> bool, other: Option<&Self>) -> Value {
        let own = || self.classes.iter().filter(|(info, _)| is_open(info.name));
        let classes = || own().chain(other.into_iter().flat_map(|it| &it.classes));
        let mut schemas = SchemaSettings::draft2020_12()
            .for_serialize()
            .with(|settings| settings.definitions_path = "/components/schemas".into())
            .into_generator();
        let mut paths = Map::new();
        for (info, class) in classes() {
            for method in &class.methods {
                let Some(signature) = &method.signature else { continue };
                let path = format!("/v1/objects/{}/{{id}}/{}", info.name, method.name);
                paths.insert(path, path_item(info.name, method, signature, &mut schemas));
            }
        }
        let reachable = |method: &MethodDefinition| method.signature.is_some();
        let tags = classes().filter(|(_, class)| class.methods.iter().any(reachable));
        let tags = tags.map(|(info, class)| json!({"name": info.name, "description": class.doc}));
        json!({
            "openapi": "3.1.0",
            "info": {"title": "Roost objects", "version": "1"},
            "tags": tags.collect::<Vec<_>>(),
            "paths": paths,
            "security": [{"token": []}],
            "components": {
                "schemas": schemas.take_definitions(true),
                "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            },
        })
    }
}

fn path_item(
    class: &str,
    method: &MethodDefinition,
    signature: &Signature,
    schemas: &mut SchemaGenerator,
) -> Value {
    let responses = responses(signature, schemas);
    let operation = |verb: &str, parameters: Vec<Value>| {
        json!({
            "operationId": format!("{verb}_{class}_{}", method.name),
            "tags": [class],
            "description": method.doc,
            "parameters": parameters,
            "responses": responses,
            "x-roost-users": method.audience.access() == Access::Users,
            "x-roost-refusals": signature.refusals,
        })
    };
    let id = json!({"name": "id", "in": "path", "required": true, "schema": text(ID_BYTES)});
    let mut key = header("Idempotency-Key", text(IDEMPOTENCY_KEY_BYTES));
    // The empty key again, in quotes.
    key["schema"]["not"] = json!({"const": r#""""#});
    let mut item = json!({"parameters": [id], "post": operation("call", vec![key])});
    let arguments = arguments(&signature.parameters, schemas);
    item["post"]["requestBody"] = json!({"content": {"application/json": {"schema": arguments}}});
    if method.read_only {
        let query = signature.parameters.iter().map(|parameter| in_query(parameter, schemas));
        let headers = [
            header("Roost-Read", json!({"enum": ["snapshot"]})),
            header("Roost-Min-Version", json!({"type": "integer", "minimum": 0})),
        ];
        item["get"] = operation("read", query.chain(headers).collect());
    }
    item
}

fn arguments(parameters: &[Parameter], schemas: &mut SchemaGenerator) -> Value {
    let schema =
        |parameter: &Parameter| (parameter.name.into(), json!((parameter.schema)(schemas)));
    let required = parameters.iter().filter(|parameter| parameter.required);
    json!({
        "type": "object",
        "properties": parameters.iter().map(schema).collect::<Map<_, _>>(),
        "required": required.map(|parameter| parameter.name).collect::<Vec<_>>(),
        "additionalProperties": false,
    })
}

fn in_query(parameter: &Parameter, schemas: &mut SchemaGenerator) -> Value {
    let mut described =
        json!({"name": parameter.name, "in": "query", "required": parameter.required});
    let schema = (parameter.schema)(schemas);
    if parameter.textual {
        described["schema"] = json!(schema);
    } else {
        described["content"] = json!({"application/json": {"schema": schema}});
    }
    described
}

/// A schema counts characters, so text beyond ASCII meets the limit sooner than it says.
fn text(max_bytes: usize) -> Value {
    json!({"type": "string", "minLength": 1, "maxLength": max_bytes})
}

fn header(name: &str, schema: Value) -> Value {
    json!({"name": name, "in": "header", "schema": schema})
}

fn responses(signature: &Signature, schemas: &mut SchemaGenerator) -> Value {
    let success = json!({
        "type": "object",
        "properties": {"result": (signature.result)(schemas), "version": {"type": "integer"}},
        "required": ["result", "version"],
    });
    let problem =
        json!({"application/problem+json": {"schema": schemas.subschema_for::<Problem>()}});
    json!({
        "200": {"description": "The result", "content": {"application/json": {"schema": success}}},
        "default": {"description": "A refusal (409) or another error", "content": problem},
    })
}
