//! The parts of a route's request. Most handlers read few of them, so each is made when it is asked for.

use http::header::HOST;
use http::uri::Authority;
use roost_sdk::edge::Edge;
use wasmtime::{Result, bail};

use super::TaskScope;
use super::fetch::Headers;
use crate::program::{caller_json, claims_json};
use crate::types::Data;
use crate::vm::{Arguments, Js, Value};

const HEAD: [&str; 7] = ["method", "url", "headers", "params", "caller", "site", "clientAddress"];

pub fn part(js: &mut Js, [name, ..]: Arguments) -> Result<Value> {
    let name = js.lossy_text(name)?;
    part_of(TaskScope::of(js)?.edge()?, &name)?.give(js, &[])
}

/// The head and the bytes, for a bundle whose SDK does not ask.
pub fn whole(edge: &Edge) -> [Data; 2] {
    let part = |name| part_of(edge, name).expect("a request has it");
    [Data::Map(HEAD.map(|name| (name.into(), part(name))).into()), part("bytes")]
}

fn part_of(edge: &Edge, name: &str) -> Result<Data> {
    let (request, text) = (edge.request(), |text: &str| Data::Text(text.into()));
    Ok(match name {
        "method" => text(request.method().as_str()),
        "url" => Data::Text(url(edge)),
        "headers" => Headers::data_of(request.headers()),
        "params" => {
            Data::Map(edge.parameters().iter().map(|(name, it)| (name.clone(), text(it))).collect())
        }
        "caller" => edge.caller().map_or(Ok(Data::Null), |it| Data::of(caller_json(it)))?,
        "claims" => Data::of(claims_json(edge.claims()))?,
        "site" => text(edge.site()),
        "clientAddress" => Data::Text(edge.client_address().to_string()),
        "bytes" => Data::Bytes(request.body().clone()),
        _ => bail!("a request has no `{name}`"),
    })
}

fn url(edge: &Edge) -> String {
    let request = edge.request();
    let named = || Authority::try_from(request.headers().get(HOST)?.as_bytes()).ok();
    let host = request.uri().authority().cloned().or_else(named);
    let host = host.as_ref().map_or("localhost", Authority::as_str);
    let path = request.uri().path_and_query().map_or("/", |it| it.as_str());
    format!("{}://{host}{path}", edge.scheme())
}
