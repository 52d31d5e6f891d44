//! A node that may open few files.

use std::process::Command;

use futures_util::{StreamExt, stream};
use serde_json::json;

use crate::harness::{DEADLINE, NYC, ROOST};
use crate::known_bugs::holds_within;
use crate::payment_links::{AT_ONCE, check_out, hold_seats, shop};

/// The payment server answers none of 1,000 orders, and a node may open 256 files.
#[tokio::test]
async fn a_stalled_payment_server_ends_no_node() {
    let (mut cluster, _stalled) = shop("http://127.0.0.1").await;
    cluster.init().await;
    for name in NYC {
        let mut command = Command::new("sh");
        command.args(["-c", r#"ulimit -n 256 && exec "$0" node --dir "$1""#, ROOST]);
        cluster.start_as(name, command.arg(cluster.dir().join(name)));
    }
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    let (client, filler) = (cluster.client("nyc1-0"), cluster.strict_client("nyc4-0"));
    hold_seats(&client, 1000).await;

    let load = async {
        let order = async |buyer| _ = check_out(&client, buyer).await;
        stream::iter(0..1000).for_each_concurrent(AT_ONCE, order).await;
        // These bring on checkpoints, which open files.
        let value = json!({"value": "x".repeat(500_000)});
        for _ in 0..1000 {
            _ = filler.object("register", "filler@nyc4").call::<()>("put", &value).await;
        }
    };
    let failure = || {
        let logs = NYC.map(|name| cluster.log(name)).concat();
        logs.lines().find(|line| line.contains("the disk has failed")).map(String::from)
    };
    tokio::select! {
        () = load => {}
        _ = holds_within(DEADLINE.as_secs(), async || failure().is_some()) => {}
    }
    let failure = failure();
    assert!(failure.as_ref().is_none_or(|it| it.contains("Too many open files")), "{failure:?}");
    assert!(failure.is_none(), "{failure:?}");
}
