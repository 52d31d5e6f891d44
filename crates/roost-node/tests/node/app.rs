//! The classes, effects and routes that the nodes run.

use std::thread::sleep;
use std::time::Duration;

use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::serde_json::{Value, json};
use roost_sdk::{App, Cell, Class, Effect, Outcome, Refusal, State, Turn, class, data};

pub fn app() -> App {
    crate::trusted_keys::add_to(crate::effect_backlogs::add_to(crate::edge_answers::add_to(
        crate::memory_shares::add_to(crate::slow_handlers::add_to(crate::dropped_headers::add_to(
            crate::protocols::add_to(crate::priorities::add_to(crate::route_sessions::add_to(
                crate::pages::add_to(App::new()),
            ))),
        ))),
    )))
    .with_class::<Counter>()
    .with_effect(|_key, Double { number }| async move { Ok(2 * number) })
    .with_effect(|_key, Fail {}| async move {
        tracing::info!("the effect runs");
        Err("out of order".into())
    })
    .with_route(Route::post("/relay/{id}"), |edge: Edge| async move {
        Ok(edge::json(&edge.call(edge.parameter("id"), Counter::CALL.relay(2)).await?))
    })
    .with_route(Route::post("/bump/{id}").users(), |edge: Edge| async move {
        let total = edge.call(edge.parameter("id"), Counter::CALL.add(1)).trusted().await?;
        Ok(edge::json(&total))
    })
    .with_route(Route::get("/total/{id}"), |edge: Edge| async move {
        Ok(edge::json(&edge.call(edge.parameter("id"), Counter::CALL.total()).await?))
    })
    .with_route(
        Route::post("/echo"),
        |edge: Edge| async move { Ok(edge::json(&edge.body::<Value>()?)) },
    )
    .with_route(
        Route::get("/whence/{*rest}").public().returns::<String>().doc("Says who asks."),
        |edge: Edge| async move {
            Ok(edge::json(&format!("{} at {}", edge.client_address(), edge.site())))
        },
    )
    .with_route(Route::get("/logo"), |_| async {
        let mut logo = edge::respond("image/svg+xml", "<svg/>");
        logo.headers_mut().insert("cache-control", "max-age=60".parse().unwrap());
        Ok(logo)
    })
    .with_route(Route::get("/cookies"), |edge: Edge| async move {
        let mut answer = edge::json(&edge.request().headers()["cookie"].to_str().unwrap());
        answer.headers_mut().insert("content-length", 3.into());
        Ok(answer)
    })
    .with_route(Route::get("/block").public(), |_| async {
        sleep(Duration::from_secs(3600));
        Ok(edge::json(&()))
    })
}

#[data]
pub struct Double {
    number: u64,
}

impl Effect for Double {
    const NAME: &'static str = "double";
    type Output = u64;
}

#[data]
pub struct Fail {}

impl Effect for Fail {
    const NAME: &'static str = "fail";
    const MAX_ATTEMPTS: u32 = 2;
    type Output = ();
}

#[derive(State)]
pub struct Counter {
    total: Cell<u64>,
    note: Cell<Value>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum CounterRefusal {
    #[error("the total would overflow")]
    Overflow,
}

#[class]
impl Counter {
    pub fn add(&mut self, amount: u64) -> Result<u64, CounterRefusal> {
        let total = self.total.get().checked_add(amount).ok_or(CounterRefusal::Overflow)?;
        self.total.set(&total);
        Ok(total)
    }

    #[roost(users)]
    pub fn total(&self) -> u64 {
        self.total.get()
    }

    #[roost(user = name)]
    pub fn greet(&self, name: String) -> String {
        format!("hello {name}")
    }

    pub fn write_note(&mut self, note: Value) {
        self.note.set(&note);
    }

    pub fn write_number(&mut self, note: f64) {
        self.note.set(&note.into());
    }

    pub fn note(&self) -> Value {
        self.note.get()
    }

    pub fn echo(&self, any: Value, text: Option<String>, access_token: Option<u64>) -> Value {
        json!({"any": any, "text": text, "access_token": access_token})
    }

    pub fn stall(&mut self, millis: u64) {
        sleep(Duration::from_millis(millis));
        self.total.set(&millis);
    }

    pub fn hang_on_a_shard_thread(&mut self) {
        if std::thread::current().name().is_some_and(|name| name.ends_with("shard")) {
            sleep(Duration::from_secs(3600));
        }
    }

    pub fn ponder(&self, millis: u64) -> u64 {
        sleep(Duration::from_millis(millis));
        self.total.get()
    }

    pub fn tell_to_stall(&mut self, turn: &mut Turn<Self>, id: String, millis: u64) {
        turn.send(&id, Self::CALL.stall(millis));
    }

    pub fn tell_to_panic(&mut self, turn: &mut Turn<Self>, id: String) {
        turn.send(&id, Self::CALL.panic());
    }

    pub fn panic(&mut self) {
        self.total.set(&13);
        panic!("a secret of the object");
    }

    pub fn double(&mut self, turn: &mut Turn<Self>) {
        turn.run_then(Double { number: self.total.get() }, Self::CALL.on_doubled());
    }

    /// Passes two messages on, so that one waits for the other, and ends in an effect that fails.
    pub fn relay(&mut self, turn: &mut Turn<Self>, hops: u64) {
        self.total.set(&hops);
        if hops == 0 {
            return turn.run_then(Fail {}, Self::CALL.on_failed());
        }
        let next = format!("relay{hops}@e");
        turn.send(&next, Self::CALL.add(1));
        turn.send(&next, Self::CALL.relay(hops - 1));
    }

    #[roost(internal)]
    fn on_failed(&mut self, outcome: Outcome<()>) {
        outcome.unwrap();
    }

    #[roost(internal)]
    fn on_doubled(&mut self, outcome: Outcome<u64>) {
        self.total.set(&outcome.unwrap());
    }
}
