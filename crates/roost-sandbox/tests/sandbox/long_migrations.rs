//! A plainly written migration of an object that no turn could pass through.

use serde_json::json;

use crate::deployment::{Cluster, until};

const SEATS: u64 = 20_000;

fn hall(more: &str) -> String {
    format!(
        r#"
        import {{ app, cell, migration, read, t, table, write }} from "roost-sdk";
        class Hall {{
          seats = table(t.int(), t.object({{ buyer: t.string() }}));
          fill = write({{ args: {{ from: t.int() }} }}, ({{ from }}) => {{
            for (let seat = from; seat < from + 250; seat++) this.seats.set(seat, {{ buyer: `b${{seat}}` }});
          }});
          {more}
        }}
        export default app({{ classes: {{ hall: Hall }} }});
        "#
    )
}

fn indexed(at_the_end: &str) -> String {
    hall(&format!(
        r#"
        byBuyer = table(t.string(), t.int());
        count = cell(t.int(), 0);
        migrate = migration({{ schema: 2 }}, () => {{
          let count = 0;
          for (const [seat, {{ buyer }}] of this.seats) this.byBuyer.set(buyer, seat), count++;
          this.count.set(count);
          {at_the_end}
        }});
        facts = read({{}}, () => [this.count.get(), this.byBuyer.get("b19999") ?? 0]);
        "#
    ))
}

#[tokio::test]
async fn a_long_migration_that_fails_shows_in_the_status_and_a_mended_one_ends() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&hall("facts = read({}, () => [0, 0]);"), &[]).await.unwrap();
    let stadium = cluster.client.object("hall", "stadium");
    for from in (0..SEATS).step_by(250) {
        stadium.call::<()>("fill", &json!({"from": from})).await.unwrap();
    }
    let mut watch = stadium.watch::<(u64, u64)>("facts", &()).unwrap();
    assert_eq!(watch.next().await.unwrap().result, (0, 0));

    cluster.deploy(&indexed("for (;;);"), &[]).await.unwrap();
    let status = async || cluster.run(&["status"]).await.unwrap();
    until("the watch has begun the migration, and that has failed", async || {
        status().await.contains(" default/hall/stadium: the migration failed: stopped at its limit")
    })
    .await;
    assert!(status().await.contains("WORK OF AN APP WAITS"));

    cluster.deploy(&indexed(""), &[]).await.unwrap();
    while !watch.next().await.is_ok_and(|it| it.result != (0, 0)) {}
    assert_eq!(stadium.read::<(u64, u64)>("facts", &()).await.unwrap().result, (SEATS, SEATS - 1));
    assert!(!status().await.contains("migrat"));
    cluster.stop().await;
}

/// Runs this for each seat, as a migration that then stores how many seats it has seen.
async fn assert_migration_ends(for_each_seat: &str) {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&hall(""), &[]).await.unwrap();
    let stadium = cluster.client.object("hall", "stadium");
    for from in (0..SEATS).step_by(250) {
        stadium.call::<()>("fill", &json!({"from": from})).await.unwrap();
    }
    let migrated = hall(&format!(
        r#"
        codes = cell(t.record(t.int()), {{}});
        count = cell(t.int(), 0);
        migrate = migration({{ schema: 2 }}, () => {{
          let count = 0;
          for (const [seat] of this.seats) {{ {for_each_seat}; count++; }}
          this.count.set(count);
        }});
        seen = read({{}}, () => this.count.get());
        "#
    ));
    cluster.deploy(&migrated, &[]).await.unwrap();
    let seen = loop {
        match stadium.read::<u64>("seen", &()).await {
            Err(error) if error.is_passing() => {}
            seen => break seen.unwrap().result,
        }
    };
    assert_eq!(seen, SEATS);
    cluster.stop().await;
}

#[tokio::test]
async fn a_long_migration_keeps_no_name_of_the_records_that_it_has_used() {
    let name = r#"`${seat}`.padEnd(2000, "x")"#;
    assert_migration_ends(&format!("this.codes.set({{ [{name}]: 1 }}), this.codes.get()")).await;
}

#[tokio::test]
async fn a_long_migration_is_not_charged_for_collecting_its_cycles() {
    assert_migration_ends(
        "const order = { lines: [] as object[] }; for (let n = 0; n < 24; n++) order.lines.push({ order, seat })",
    )
    .await;
}
