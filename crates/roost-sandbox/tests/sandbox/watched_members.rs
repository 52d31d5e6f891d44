//! A watch of a TypeScript method runs again when a member that it used changes, and then always.

use std::sync::{Arc, Mutex};

use roost_client::Method;
use serde_json::{Value, json};

use crate::deployment::{Cluster, until};

/// Each reads the cell `row` in its own way.
const READS: [&str; 13] = [
    "row.a",
    "row.c ?? 'none'",
    "row.a % 2 === 0 ? row.b : row.c ?? -1",
    "row",
    "({ ...row })",
    "'c' in row",
    "Object.keys(row)",
    "JSON.stringify(row)",
    "Object.getOwnPropertyDescriptor(row, 'b')!.value",
    "(() => { try { return structuredClone([row]) } catch { return 'refused' } })()",
    "(row.a += 1, row.a + row.b)",
    "row.a + Object.values(this.row.get()).length",
    "row.hasOwnProperty('c')",
];

fn board(edition: u64) -> String {
    let read = |(nth, it)| {
        format!(
            "read{nth} = read({{}}, () => {{ const row = this.row.get(); return [{edition}, {it}]; }});"
        )
    };
    let reads: String = READS.iter().enumerate().map(read).collect();
    format!(
        r#"
        import {{ app, cell, read, t, write }} from "roost-sdk";
        const args = {{ name: t.enum("a", "b", "c", "unread"), to: t.optional(t.int()) }};
        class Board {{
          row = cell(
            t.object({{ a: t.int(), b: t.int(), c: t.optional(t.int()), unread: t.int() }}),
            {{ a: 0, b: 0, unread: 0 }},
          );
          set = write({{ args }}, ({{ name, to }}) => {{
            this.row.update((row) => ({{ ...row, [name]: name === "c" ? to : (to ?? 0) }}));
          }});
          later = write({{ args }}, (args, turn) => turn.setTimer("set", Date.now(), this.set, args));
          reset = write({{}}, () => void this.row.take());
          erase = write({{}}, (_, turn) => turn.delete());
          {reads}
        }}
        export default app({{ classes: {{ board: Board }} }});
        "#
    )
}

/// The latest answer of each watch.
type Shown = Arc<Mutex<Vec<Value>>>;

fn watch_the_first(cluster: &Cluster, count: usize) -> Shown {
    let shown = Shown::new(vec![Value::Null; count].into());
    for nth in 0..count {
        let board = cluster.client.object("board", "b");
        let (mut watch, shown) = (board.watch(&format!("read{nth}"), &()).unwrap(), shown.clone());
        tokio::spawn(async move {
            loop {
                let Ok(answer) = watch.next().await else { continue };
                shown.lock().unwrap()[nth] = answer.result;
            }
        });
    }
    shown
}

async fn until_all_show_what_a_read_gives(cluster: &Cluster, shown: &Shown, after: &str) {
    let (board, count) = (cluster.client.object("board", "b"), shown.lock().unwrap().len());
    let mut fresh = Vec::new();
    for nth in 0..count {
        fresh.push(board.read::<Value>(&format!("read{nth}"), &()).await.unwrap().result);
    }
    let what = format!("the watches show {fresh:?} after {after}");
    until(&what, async || *shown.lock().unwrap() == fresh).await;
}

#[tokio::test]
async fn watches_show_what_reads_give_through_writes_timers_deletes_deploys_and_moves() {
    let (cluster, mut random) = (Cluster::start(&[]).await, fastrand::Rng::with_seed(1));
    cluster.deploy(&board(0), &[]).await.unwrap();
    let (object, shown) =
        (cluster.client.object("board", "b"), watch_the_first(&cluster, READS.len()));
    for step in 1..60 {
        let to = Some(step).filter(|_| random.u8(..4) > 0);
        let args = json!({"name": random.choice(["a", "b", "c", "unread"]), "to": to});
        match step {
            20 => _ = cluster.deploy(&board(step), &[]).await.unwrap(),
            40 => _ = cluster.run(&["move", "board", "b", &cluster.nodes[3].site]).await.unwrap(),
            15 | 45 => _ = object.call::<()>("reset", &()).await.unwrap(),
            30 => _ = object.call::<()>("erase", &()).await.unwrap(),
            _ => {
                let method = if random.bool() { "set" } else { "later" };
                object.call::<()>(method, &args).await.unwrap();
            }
        }
        until_all_show_what_a_read_gives(&cluster, &shown, &format!("step {step}, {args}")).await;
    }
    cluster.stop().await;
}

async fn watch_runs(cluster: &Cluster) -> u64 {
    let page = cluster.client.request_bytes(Method::GET, "/metrics", &()).await.unwrap();
    let mut lines = str::from_utf8(&page).unwrap().lines();
    lines.find_map(|it| it.strip_prefix("roost_watch_runs_total ")).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_write_of_a_member_that_no_watch_used_runs_none() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&board(0), &[]).await.unwrap();
    let (object, shown) = (cluster.client.object("board", "b"), watch_the_first(&cluster, 3));
    let set = async |name, to: u64| {
        object.call::<()>("set", &json!({"name": name, "to": to})).await.unwrap();
    };
    // A move, or a copy that is filled again, may run them all.
    let mut round = 0;
    until("only the two that read `a` run", async || {
        round += 1;
        let before = watch_runs(&cluster).await;
        set("unread", round).await;
        set("a", round).await;
        until_all_show_what_a_read_gives(&cluster, &shown, "a write").await;
        watch_runs(&cluster).await - before == 2
    })
    .await;
    cluster.stop().await;
}
