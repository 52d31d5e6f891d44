//! What follows from a method's types: its query's meaning, and its OpenAPI.

use roost_sdk::serde_json::{Value, json};
use roost_sdk::{App, Refusal, State, Table, class, data};

#[derive(State)]
struct Index {
    pages: Table<String, Hit>,
}

#[data]
struct Hit {
    page: u32,
}

#[data]
struct Shelf(String);

#[derive(Debug, thiserror::Error, Refusal)]
enum IndexRefusal {
    #[error("no such word")]
    NoSuchWord,
}

#[class]
impl Index {
    /// Looks a word up.
    pub fn find(
        &self,
        word: String,
        limit: Option<u32>,
        shelf: Option<Shelf>,
    ) -> Result<Hit, IndexRefusal> {
        let _ = (limit, shelf);
        self.pages.get(&word).ok_or(IndexRefusal::NoSuchWord)
    }

    #[roost(internal)]
    fn rebuild(&mut self) {}
}

fn arguments(query: &str) -> Value {
    let json = App::new().with_class::<Index>().arguments_from_query("index", "find", query);
    roost_sdk::serde_json::from_slice(&json.unwrap()).unwrap()
}

#[test]
fn query_is_read_by_the_declared_types() {
    let expected = json!({"word": "123", "limit": 5, "shelf": "null"});
    assert_eq!(arguments("word=123&limit=5&shelf=null&access_token=secret"), expected);
    assert_eq!(arguments(""), json!({}));
}

#[test]
fn text_in_a_query_stays_text() {
    assert_eq!(arguments("word=%22a+%C3%A9%22"), json!({"word": "\"a é\""}));
    assert_eq!(arguments("limit=1,%22word%22:2"), json!({"limit": "1,\"word\":2"}));
}

#[test]
fn json_for_all_the_arguments_is_taken_as_it_is_only_if_it_stands_alone() {
    let all = "roost-args=%7B%22shelf%22:null%7D";
    assert_eq!(arguments(&format!("access_token=secret&{all}")), json!({"shelf": null}));
    let mixed = json!({"roost-args": {"shelf": null}, "limit": 1});
    assert_eq!(arguments(&format!("{all}&limit=1")), mixed);
    assert_eq!(arguments(&format!("limit=1&{all}")), mixed);
    assert_eq!(arguments("roost-args=%7B"), json!({"roost-args": "{"}));
}

#[test]
fn openapi_describes_what_callers_can_reach() {
    let api = App::new().with_class::<Index>().openapi();
    assert_eq!(api["paths"].as_object().unwrap().len(), 1);
    let find = &api["paths"]["/v1/objects/index/{id}/find"];
    assert_eq!(find["get"]["description"], "Looks a word up.");
    assert_eq!(find["post"]["x-roost-refusals"], json!(["no_such_word"]));
    let schema = |body: &Value| body["content"]["application/json"]["schema"].clone();
    assert_eq!(schema(&find["post"]["requestBody"])["required"], json!(["word"]));
    let result = &schema(&find["post"]["responses"]["200"])["properties"]["result"];
    let hit = api.pointer(&result["$ref"].as_str().unwrap()[1..]).unwrap();
    assert_eq!(hit["properties"]["page"]["type"], "integer");
}
