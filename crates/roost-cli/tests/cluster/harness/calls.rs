//! Calls that must succeed.

use roost_client::Client;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub async fn call(client: &Client, class: &str, id: &str, method: &str, args: Value) {
    client.object(class, id).call::<Value>(method, &args).await.unwrap();
}

/// An owner read, of a method that needs no arguments.
pub async fn read<R: DeserializeOwned>(client: &Client, class: &str, id: &str, method: &str) -> R {
    client.object(class, id).read(method, &()).await.unwrap().result
}

pub async fn put(client: &Client, register: &str, value: impl Serialize) {
    client.object("register", register).call::<()>("put", &json!({"value": value})).await.unwrap();
}

pub async fn get(client: &Client, register: &str) -> Value {
    read(client, "register", register, "get").await
}
