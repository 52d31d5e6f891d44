//! Effects that set their own timeouts.

use std::future::pending;
use std::time::Duration;

use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

use crate::cluster::{Cluster, eventually};

pub fn add_to(app: App) -> App {
    let slowly = |_key, Patient {}| async {
        tokio::time::sleep(Duration::from_secs(11)).await;
        Ok(())
    };
    app.with_class::<Desk>().with_effect(slowly).with_effect(|_key, Hasty {}| pending())
}

#[data]
pub struct Patient {}

impl Effect for Patient {
    const NAME: &'static str = "patient";
    const MAX_ATTEMPTS: u32 = 1;
    const TIMEOUT: Duration = Duration::from_mins(10);
    type Output = ();
}

#[data]
pub struct Hasty {}

impl Effect for Hasty {
    const NAME: &'static str = "hasty";
    const MAX_ATTEMPTS: u32 = 1;
    const TIMEOUT: Duration = Duration::from_millis(50);
    type Output = ();
}

#[derive(State)]
pub struct Desk {
    heard: Cell<Vec<String>>,
}

#[class]
impl Desk {
    pub fn start(&mut self, turn: &mut Turn<Self>) {
        self.heard.set(&Vec::new());
        turn.run_then(Patient {}, Self::CALL.on_ended());
        turn.run_then(Hasty {}, Self::CALL.on_ended());
    }

    pub fn heard(&self) -> Vec<String> {
        self.heard.get()
    }

    #[roost(internal)]
    fn on_ended(&mut self, outcome: Outcome<()>) {
        let text = outcome.map_or_else(|why| why.to_string(), |()| "done".into());
        self.heard.update(|heard| heard.push(text));
    }
}

#[tokio::test]
async fn an_effect_gets_more_time_or_less_if_it_says_so() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    client.send("POST", "/v1/objects/desk/d@a/start", "").await.result();
    let heard = async || client.get("/v1/objects/desk/d@a/heard").await;
    eventually("both have ended", async || heard().await.json["result"][1].is_string()).await;
    let text = heard().await.text;
    assert!(text.contains("done") && text.contains("no result in 50ms"), "{text}");
}
