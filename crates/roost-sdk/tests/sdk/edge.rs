//! Edge handlers' rights, and what their failures say.

use roost_sdk::edge::{self, Edge, Problem, Response, Route};
use roost_sdk::http::Request;
use roost_sdk::testing::World;
use roost_sdk::{App, Class, List, State, class};

#[derive(State)]
struct Wall {
    words: List<String>,
}

#[class]
impl Wall {
    pub fn write(&mut self, word: String) -> String {
        let position = self.words.push(&word);
        format!("{position}: {word}")
    }

    pub fn length(&self) -> u64 {
        self.words.len()
    }
}

async fn write_as_caller(edge: Edge) -> Result<Response, Problem> {
    let word: String = edge.body()?;
    Ok(edge::json(&edge.call("a", Wall::CALL.write(&word)).await?))
}

async fn write_trusted(edge: Edge) -> Result<Response, Problem> {
    Ok(edge::json(&edge.call("a", Wall::CALL.write(edge.parameter("word"))).trusted().await?))
}

/// Writes first if the wall is empty, and then fails on a body that is not a word.
async fn begin_then_write(edge: Edge) -> Result<Response, Problem> {
    if edge.call("a", Wall::CALL.length()).await? == 0 {
        edge.call("a", Wall::CALL.write("title")).await?;
    }
    write_as_caller(edge).await
}

fn world() -> World {
    World::new(
        App::new()
            .with_class::<Wall>()
            .with_route(Route::post("/write").users(), write_as_caller)
            .with_route(Route::post("/open/{word}").users(), write_trusted)
            .with_route(Route::post("/closed/{word}"), write_trusted)
            .with_route(Route::post("/begin"), begin_then_write)
            .with_route(Route::get("/begin"), begin_then_write)
            .with_route(Route::post("/broken"), write_trusted),
    )
}

fn post(world: &World, path: &str, body: &'static str) -> (u16, String) {
    let response = world.request(Request::post(path).body(body).unwrap());
    (response.status().as_u16(), String::from_utf8(response.body().to_vec()).unwrap())
}

#[test]
fn handler_has_only_its_callers_rights_unless_it_asks_for_more() {
    let world = world();
    assert_eq!(post(&world, "/write", r#""hi""#), (200, r#""0: hi""#.into()));
    assert_eq!(post(&world.user("ann"), "/write", r#""hi""#).0, 403);
    assert_eq!(post(&world.user("ann"), "/open/a%2Fb", ""), (200, r#""1: a/b""#.into()));
    assert_eq!(post(&world.user("ann"), "/closed/hi", "").0, 403);
}

#[test]
fn bad_requests_and_panics_become_problems() {
    let world = world();
    assert_eq!(post(&world, "/write", "7").0, 422);
    assert_eq!(post(&world, "/write", "\"hi").0, 400);
    assert_eq!(post(&world, "/open/%FF", "").0, 400);
    assert_eq!(post(&world, "/nowhere", "").0, 404);
    let (status, body) = post(&world, "/broken", "");
    assert!(status == 500 && body.contains(r#""outcome":"unknown""#), "{body}");
    assert!(!body.contains("{word}"), "a panic's message may quote a secret");
}

#[test]
fn handler_that_fails_after_a_write_does_not_claim_that_nothing_changed() {
    let world = world();
    for outcome in [r#""outcome":"unknown""#, r#""outcome":"not_applied""#] {
        let answer = world.request(http::Request::get("/begin").body("7").unwrap());
        let body = String::from_utf8_lossy(answer.body());
        assert!(answer.status() == 422 && body.contains(outcome), "{body}");
    }
}

#[test]
fn nor_does_a_repeat_that_fails_before_any_write() {
    let world = world();
    let [_, (status, body)] = [(); 2].map(|()| post(&world, "/begin", "7"));
    assert!(status == 422 && body.contains(r#""outcome":"unknown""#), "{body}");
}

#[test]
#[should_panic(expected = "outside Roost's own paths")]
fn route_cannot_shadow_the_runtime() {
    App::new().with_route(Route::get("/v1/ids"), write_trusted);
}
