//! A member that was retired is guarded again once a build has it, though no shape showed it at first.

use roost_sdk::App;
use serde_json::json;

use super::{founded_with, restart_with};
use crate::harness::{Cluster, put, read, until};

macro_rules! tills {
    ($($module:ident: $hidden:ty { $($note:tt)* })*) => {$(
        pub mod $module {
            use roost_sdk::{Cell, Class, State, Turn, class, serde_json};

            #[roost_sdk::data]
            pub struct Shown { $($note)* }

            #[roost_sdk::data]
            #[serde(tag = "state")]
            pub enum Hidden { Paid { $($note)* } }

            #[derive(State)]
            pub struct Till { shown: Cell<Option<Shown>>, hidden: Cell<Option<$hidden>> }

            #[class]
            impl Till {
                pub fn put(&mut self, field: String) {
                    let json = r#"{"state": "Paid", "note": 1}"#;
                    match &field[..] {
                        "shown" => self.shown.set(&serde_json::from_str(json).unwrap()),
                        _ => self.hidden.set(&serde_json::from_str(json).unwrap()),
                    }
                }

                pub fn remind(&mut self, turn: &mut Turn<Self>) {
                    let at = turn.now() + std::time::Duration::from_hours(1);
                    turn.set_timer("ring", at, Self::CALL.ring(self.hidden.get().unwrap()));
                }

                #[roost(internal)]
                fn ring(&mut self, about: $hidden) {
                    self.hidden.set(&Some(about));
                }

                pub fn count(&self) -> usize {
                    let rows = serde_json::to_string(&(self.shown.get(), self.hidden.get()));
                    rows.unwrap().matches(r#""note":1"#).count()
                }
            }

            pub fn app() -> super::App {
                larkspur::app().with_class::<Till>()
            }
        }
    )*};
}

tills! {
    bare: Hidden {}
    noted: Hidden { note: Option<u8> }
    opaque: roost_sdk::Opaque<Hidden> { note: Option<u8> }
}

/// Whether the write is done. If not, it waits for another build.
async fn is_put(cluster: &Cluster, field: &str) -> bool {
    let (client, args) = (cluster.strict_client("nyc1-0"), json!({"field": field}));
    until("the owner answers", async || {
        match client.object("till", "t").call::<()>("put", &args).await {
            Ok(_) => Some(true),
            Err(error) => error.problem().filter(|it| it.code == "old_build").map(|_| false),
        }
    })
    .await
}

async fn retire_and_bring_back(cluster: &mut Cluster) {
    let fields = ["shown", "hidden"];
    for is_last in [false, true] {
        for field in fields {
            until("the note is written", async || is_put(cluster, field).await.then_some(())).await;
        }
        restart_with(cluster, "bare till").await;
        for field in fields {
            assert!(!is_put(cluster, field).await, "the note in `{field}` was erased");
            if !is_last {
                cluster.roost(&["retire", &format!("till.{field}.note")]).await.ok();
                until("it is freed", async || is_put(cluster, field).await.then_some(())).await;
            }
        }
        restart_with(cluster, "till with notes").await;
    }
    let client = cluster.roaming_client("nyc1-0");
    assert_eq!(read::<usize>(&client, "till", "t", "count").await, fields.len());
}

#[tokio::test]
async fn a_retired_member_that_no_shape_shows_is_guarded_when_it_comes_back() {
    retire_and_bring_back(&mut founded_with("till with hidden notes").await).await;
}

#[tokio::test]
async fn an_import_retires_a_hidden_member_only_where_no_object_can_hold_it() {
    let (source, mut live, fresh) = tokio::join!(
        founded_with("till with hidden notes"),
        founded_with("till with hidden notes"),
        founded_with("bare till")
    );
    for cluster in [&source, &live] {
        assert!(is_put(cluster, "hidden").await);
    }
    for path in ["till.shown.note", "till.hidden.note"] {
        source.roost(&["retire", path]).await.ok();
    }
    let [tills, logs] = ["till", "log"].map(|it| source.dir().join(it).display().to_string());
    source.roost(&["export", "--class", "till", &tills]).await.ok();
    source.roost(&["export", "--class", "log", &logs]).await.ok();

    put(&fresh.client("nyc1-0"), "of another class", 1).await;
    fresh.roost(&["import", &tills]).await.ok();
    fresh.resume().await;
    until("the restored row is free", async || is_put(&fresh, "hidden").await.then_some(())).await;

    let notice = live.roost(&["import", &logs]).await.remarks();
    live.resume().await;
    // Its namesake would hold the write up too.
    live.roost(&["retire", "till.shown.note"]).await.ok();
    restart_with(&mut live, "bare till").await;
    assert!(!is_put(&live, "hidden").await, "the rollback erased the note");
    assert!(notice.contains("roost retire 'till.hidden.note'"), "{notice}");
}
