//! A flood of calls, with a few of a high priority among them.

use roost_sdk::serde_json::{Value, json};
use roost_sdk::{App, Cell, State, class};

use crate::cluster::{Cluster, eventually};
use crate::streams::Socket;

pub fn add_to(app: App) -> App {
    app.with_class::<Booth>()
}

#[derive(State)]
pub struct Booth {
    served: Cell<u64>,
}

#[class]
impl Booth {
    pub fn browse(&mut self) {
        // Or a fast machine would serve the whole flood, and refuse nothing.
        std::thread::sleep(std::time::Duration::from_micros(50));
        self.served.update(|served| *served += 1);
    }

    #[roost(priority = high)]
    pub fn pay(&mut self) {
        self.browse();
    }

    pub fn served(&self) -> u64 {
        self.served.get()
    }
}

const BATCH: u64 = 500;
const IN_FLIGHT: u64 = 30_000;
const PAYERS: u64 = 100;

/// Each batch begins with a payer.
fn batch(first: u64) -> Vec<Value> {
    let method = |id| if id == first { "pay" } else { "browse" };
    let call = |id| json!({"id": id, "op": "call", "class": "booth", "object": "b@a", "method": method(id)});
    (first..first + BATCH).map(call).collect()
}

#[tokio::test]
async fn calls_of_a_high_priority_pass_a_flood_and_no_refused_call_is_applied() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1);
    let mut socket = Socket::open(&client, "").await;
    let (mut sent, mut ended, mut served, mut in_doubt) = (0, 0, 0, 0);
    // The calls that are judged were sent once the flood was being refused.
    let (mut first_judged, mut refused) = (u64::MAX / 2, [0, 0]);
    while ended < sent || sent == 0 {
        if sent - ended < IN_FLIGHT && sent < first_judged + PAYERS * BATCH {
            assert!(sent < 20_000_000, "nothing was ever refused");
            socket.send_together(&batch(sent)).await;
            sent += BATCH;
            continue;
        }
        let answer = socket.next().await;
        let (id, error) = (answer["id"].as_u64().unwrap(), &answer["error"]);
        ended += 1;
        served += u64::from(error.is_null());
        in_doubt += u64::from(error["outcome"] == "unknown");
        if error["status"] == 429 {
            first_judged = first_judged.min(sent);
            refused[usize::from(id % BATCH == 0)] += u64::from(id >= first_judged);
        }
    }
    let [browsers, payers] = refused;
    assert!(
        payers * BATCH * 10 <= browsers,
        "{payers} payers and {browsers} browsers were refused"
    );
    eventually("the booth answers", async || {
        client.get("/v1/objects/booth/b@a/served").await.status == 200
    })
    .await;
    let applied = client.get("/v1/objects/booth/b@a/served").await.result().as_u64().unwrap();
    assert!((served..=served + in_doubt).contains(&applied), "{applied} applied, {served} served");
}
