//! Makes the requests of the table of promises in `apps/larkspur/web/test/promises.test.ts`. Each line
//! of its input is one, as JSON, and each line of its output says how one ended.

use std::collections::HashMap;
use std::time::Duration;

use roost_client::{Client, Error, Method, Outcome};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Step {
    trial: String,
    gateways: Vec<String>,
    timeout_ms: u64,
    way: String,
    method: String,
    id: String,
    key: Option<String>,
    #[serde(default)]
    snapshot: bool,
}

async fn call(client: &Client, step: &Step) -> Result<Value, Error> {
    let hall = client.object("hall", &step.id);
    let reply = match (&*step.method, &step.key) {
        ("sold", _) if step.snapshot => hall.snapshot("sold", &()).await,
        ("sold", _) => hall.read("sold", &()).await,
        (method, Some(key)) => hall.call_once(key, method, &()).await,
        (method, None) => hall.call(method, &()).await,
    };
    Ok(reply?.result)
}

async fn route(client: &Client, step: &Step) -> Result<Value, Error> {
    let path = format!("/halls/{}/{}", step.id.replace('/', "%2F"), step.method);
    match &*step.method {
        "sold" if step.snapshot => client.request_snapshot(&path).await,
        "sold" => client.request(Method::GET, &path, &()).await,
        _ => {
            let key = step.key.clone().unwrap_or_else(|| fastrand::u128(..).to_string());
            client.request_once(&key, Method::POST, &path, &()).await
        }
    }
}

fn describe(error: &Error) -> Value {
    let outcome = if error.outcome() == Outcome::Unknown { "unknown" } else { "not_applied" };
    json!({"code": error.problem().map_or("unanswered", |it| &it.code), "outcome": outcome})
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut clients = HashMap::new();
    while let Some(line) = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await? {
        let step: Step = serde_json::from_str(&line?)?;
        let name = (step.trial.clone(), step.gateways.clone(), step.timeout_ms);
        let client = clients.entry(name).or_insert_with(|| {
            let builder = Client::builder(&step.gateways);
            builder.patience(Duration::from_millis(step.timeout_ms)).build().expect("they are URLs")
        });
        let ending = match &*step.way {
            "call" => call(client, &step).await,
            _ => route(client, &step).await,
        };
        println!("{}", ending.map_or_else(|error| describe(&error), |it| json!({"value": it})));
    }
    Ok(())
}
