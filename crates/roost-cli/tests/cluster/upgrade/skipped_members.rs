//! A build that stops writing a member is refused, though its digest is that of the one before it.

use std::fs;

use roost_config::{CONFIG_FILE, ClusterConfig};
use rustix::process::Signal;
use serde_json::Value;

use super::{refusal_of, restart_with, start};
use crate::harness::{Cluster, NYC, until};

macro_rules! desks {
    ($($module:ident #[$skip:meta])*) => {$(
        pub mod $module {
            use roost_sdk::{App, Cell, State, class, data};

            #[data]
            pub struct Order { row: char, #[$skip] note: Option<u8> }

            #[derive(State)]
            pub struct Desk { order: Cell<Option<Order>> }

            #[class]
            impl Desk {
                pub fn order(&self) -> Option<Order> {
                    self.order.get()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Desk>()
            }
        }
    )*};
}

desks! {
    writing #[serde(skip_serializing_if = "Option::is_none")]
    skipping #[serde(skip_serializing)]
}

#[tokio::test]
async fn a_build_from_before_the_upgrade_is_followed_by_none_that_drops_its_member() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let charters = NYC.map(|name| cluster.dir().join(name).join(CONFIG_FILE));
    for path in &charters {
        let mut charter: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        charter["map"]["wire_version"] = 6.into();
        fs::write(path, charter.to_string()).unwrap();
    }
    NYC.iter().for_each(|name| start(&mut cluster, name, "desk that writes notes"));
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    assert!(!fs::read_to_string(&charters[0]).unwrap().contains("restrictions"), "0.3.0 has none");

    cluster.roost(&["finish-upgrade"]).await.ok();
    let running = writing::app().description();
    until("the build's restrictions are recorded", async || {
        ClusterConfig::load(&charters[0]).ok()?.shapes.has_restrictions_of(&running).then_some(())
    })
    .await;
    cluster.end(&NYC[..1], Signal::TERM).await;
    let log = refusal_of(&mut cluster, NYC[0], "desk that skips notes").await;
    assert!(log.contains("roost retire desk.order.note") && !log.contains("order.row"), "{log}");

    start(&mut cluster, NYC[0], "desk that writes notes");
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["retire", "desk.order.note"]).await.ok();
    restart_with(&mut cluster, "desk that skips notes").await;
}
