//! A build that stops writing a member is refused, though its digest is that of the one before it.

use rustix::process::Signal;

use super::{founded_with, refusal_of, restart_with, start};
use crate::harness::NYC;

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
async fn a_build_is_followed_by_none_that_drops_its_member() {
    let mut cluster = founded_with("desk that writes notes").await;
    cluster.end(&NYC[..1], Signal::TERM).await;
    let log = refusal_of(&mut cluster, NYC[0], "desk that skips notes").await;
    assert!(log.contains("roost retire desk.order.note") && !log.contains("order.row"), "{log}");

    start(&mut cluster, NYC[0], "desk that writes notes");
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["retire", "desk.order.note"]).await.ok();
    restart_with(&mut cluster, "desk that skips notes").await;
}
