//! The build in service restores an export from before a part of the app was retired or migrated.

use roost_sdk::{App, Cell, State, class};
use serde_json::json;

use super::{founded_with, restart_with};
use crate::harness::{call, read};

macro_rules! builds {
    ($($module:ident { $field:ident })*) => {$(
        pub mod $module {
            use super::*;

            #[derive(State)]
            struct Counter { count: Cell<u64>, $field: Cell<String> }

            #[class]
            impl Counter {
                pub fn add(&mut self, text: String) {
                    self.count.update(|count| *count += 1);
                    self.$field.set(&text);
                }

                pub fn get(&self) -> (u64, String) {
                    (self.count.get(), self.$field.get())
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Counter>()
            }
        }
    )*};
}

builds! { with_notes { notes } with_tags { tags } }

#[tokio::test]
async fn a_field_that_only_the_file_has_is_retired_as_the_refusal_advises() {
    let (source, target) =
        tokio::join!(founded_with("counter with notes"), founded_with("counter with tags"));
    call(&source.client("nyc1-0"), "counter", "c", "add", json!({"text": "old"})).await;
    let file = source.dir().join("export.jsonl");
    let file = file.to_str().unwrap();
    source.roost(&["export", file]).await.ok();

    let error = target.roost(&["import", file]).await.error();
    assert!(error.contains("`counter.notes` is gone") && error.contains("--retire"), "{error}");
    let error = target.roost(&["import", file, "--retire", "counter.note"]).await.error();
    assert!(error.contains("nothing was imported: the file has no"), "{error}");
    target.roost(&["import", file, "--retire", "counter.notes"]).await.ok();
    target.resume().await;
    let restored: (u64, String) = read(&target.client("nyc1-0"), "counter", "c", "get").await;
    assert_eq!(restored, (1, String::new()));
}

#[tokio::test]
async fn an_object_that_is_put_back_is_migrated_once_and_never_reaches_an_earlier_schema() {
    let (mut cluster, behind) = tokio::join!(founded_with("old"), founded_with("old"));
    let [dollars, cents] = ["1", "2"].map(|it| cluster.dir().join(it).display().to_string());
    call(&cluster.client("nyc1-0"), "wallet", "ann", "deposit", json!({"dollars": 3})).await;
    cluster.roost(&["export", &dollars]).await.ok();
    restart_with(&mut cluster, "new").await;
    let client = cluster.roaming_client("nyc1-0");
    let put_back = |file| ["import", file, "--only", "wallet/ann", "--replace"];
    for _ in 0..2 {
        call(&client, "wallet", "ann", "deposit", json!({"dollars": 1})).await;
        assert_eq!(read::<u64>(&client, "wallet", "ann", "cents").await, 400);
        cluster.roost(&put_back(&dollars)).await.ok();
        assert_eq!(read::<u64>(&client, "wallet", "ann", "cents").await, 300);
    }

    call(&client, "wallet", "ann", "deposit", json!({"dollars": 1})).await;
    cluster.roost(&["export", &cents]).await.ok();
    let error = behind.roost(&put_back(&cents)).await.error();
    assert!(error.contains("nothing was changed") && error.contains("earlier schema"), "{error}");
}
