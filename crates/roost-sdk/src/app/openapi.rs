//! Describes every method and route that callers can reach as OpenAPI 3.1, from their own types.

use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Map, Value, json};

use crate::App;
use crate::class::{MethodDefinition, Parameter, SchemaFn, Signature};
use crate::edge::{Audience, Problem, Route};
use crate::limits::{ID_BYTES, IDEMPOTENCY_KEY_BYTES};
use crate::runtime::Access;

/// OpenAPI 3.1 can describe no other.
const VERBS: [&str; 8] = ["get", "put", "post", "delete", "options", "head", "patch", "trace"];

impl App {
    pub fn openapi(&self) -> Value {
        self.openapi_with(&|_| true, true, None)
    }

    /// With only the classes and routes that are open, and with those of a deployed app too.
    #[doc(hidden)]
    pub fn openapi_with(
        &self,
        is_open: &dyn Fn(&str) -> bool,
        are_routes_open: bool,
        other: Option<&Self>,
    ) -> Value {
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
        for route in are_routes_open
            .then_some(self)
            .into_iter()
            .chain(other)
            .flat_map(|it| &it.router.routes)
        {
            let verb = route.method.as_str().to_lowercase();
            if VERBS.contains(&&*verb) {
                let item = paths.entry(route.path.replace("{*", "{")).or_insert(json!({}));
                item[verb] = route_operation(route, &mut schemas);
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
    let access = method.audience.access();
    let operation = |verb: &str, parameters: Vec<Value>| {
        let mut operation = json!({
            "operationId": format!("{verb}_{class}_{}", method.name),
            "tags": [class],
            "description": method.doc,
            "parameters": parameters,
            "responses": responses,
            "x-roost-users": matches!(access, Access::Users | Access::Anyone),
            "x-roost-refusals": signature.refusals,
        });
        if access == Access::Anyone {
            operation["security"] = optional_token();
        }
        operation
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

fn optional_token() -> Value {
    json!([{}, {"token": []}])
}

fn route_operation(route: &Route, schemas: &mut SchemaGenerator) -> Value {
    // A doubled brace stands for itself.
    let path = route.path.replace("{{", "");
    let names = path.split('{').skip(1).filter_map(|rest| rest.split_once('}'));
    let parameters = names.map(|(name, _)| {
        let name = name.trim_start_matches('*');
        json!({"name": name, "in": "path", "required": true, "schema": {"type": "string"}})
    });
    let mut operation = json!({
        "description": route.doc,
        "parameters": Vec::from_iter(parameters),
        "responses": {"200": {"description": "The handler's response"}, "default": problem(schemas)},
        "x-roost-users": route.audience != Audience::Servers,
    });
    let mut content = |schema: &SchemaFn| json!({"application/json": {"schema": schema(schemas)}});
    if let Some(body) = &route.body {
        operation["requestBody"] = json!({"required": true, "content": content(body)});
    }
    if let Some(result) = &route.result {
        operation["responses"]["200"]["content"] = content(result);
    }
    if route.audience == Audience::Anyone {
        operation["security"] = optional_token();
    }
    operation
}

fn problem(schemas: &mut SchemaGenerator) -> Value {
    let content =
        json!({"application/problem+json": {"schema": schemas.subschema_for::<Problem>()}});
    json!({"description": "A refusal (409) or another error", "content": content})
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
    json!({
        "200": {"description": "The result", "content": {"application/json": {"schema": success}}},
        "default": problem(schemas),
    })
}
