//! After a rollback, no kind of read gives a client a value that it could write back without a member.

use roost_client::{Error, Method, Target};
use serde_json::{Value, json};

use crate::deployment::{Cluster, until};

/// A method takes a whole ticket, and none takes a gate.
fn halls(more: &str) -> String {
    r#"
    import { app, cell, read, route, t, write } from "roost-sdk";
    const hall = (name) => t.object({ cents: t.int(), ...(MORE && { [name]: t.optional(t.boolean()) }) });
    const [ticket, gate] = [hall("scanned"), hall("open")];
    class Hall {
      ticket = cell(ticket, { cents: 0 });
      gate = cell(gate, { cents: 0 });
      put = write({ args: { ticket } }, ({ ticket }) => this.ticket.set(ticket));
      unlock = write({}, () => this.gate.set({ cents: 1, open: true }));
      getTicket = read({ returns: ticket }, () => this.ticket.get());
      getGate = read({ returns: gate }, () => this.gate.get());
    }
    const show = route({ method: "GET", path: "/ticket", allow: "anyone" }, async (_, edge) =>
      Response.json(await edge.object(Hall, "h", { trusted: true }).getTicket()));
    export default app({ classes: { hall: Hall }, routes: [show] });
    "#
    .replace("MORE", more)
}

/// On a busy machine, a try may run out of time first.
async fn is_told_to_wait(read: impl AsyncFn() -> Error) {
    let is_told = async || read().await.problem().is_some_and(|it| it.code == "old_build");
    until("the read is told to wait", is_told).await;
}

#[tokio::test]
async fn a_rollback_holds_up_only_the_reads_that_a_client_could_write_back() {
    let (cluster, newer) = (Cluster::start(&[]).await, halls("true"));
    cluster.deploy(&halls("false"), &[]).await.unwrap();
    cluster.deploy(&newer, &[]).await.unwrap();
    let (hall, ticket) = (cluster.client.object("hall", "h"), json!({"cents": 9, "scanned": true}));
    hall.call::<()>("put", &json!({"ticket": ticket})).await.unwrap();
    hall.call::<()>("unlock", &()).await.unwrap();
    cluster.run(&["rollback"]).await.unwrap();

    let hasty = Target::dev(cluster.path("")).discover().await.unwrap().client();
    let hasty = hasty.without_retries().build().unwrap();
    let seen = hasty.object("hall", "h");
    tokio::join!(
        is_told_to_wait(async || seen.read::<Value>("getTicket", &()).await.unwrap_err()),
        is_told_to_wait(async || seen.snapshot::<Value>("getTicket", &()).await.unwrap_err()),
        is_told_to_wait(async || hasty
            .request::<Value>(Method::GET, "/ticket", &())
            .await
            .unwrap_err()),
    );
    assert_eq!(hall.call::<Value>("getGate", &()).await.unwrap().result, json!({"cents": 1}));

    let mut watch = hall.watch::<Value>("getTicket", &()).unwrap();
    let (first, deployed) = tokio::join!(watch.next(), cluster.deploy(&newer, &[]));
    deployed.unwrap();
    assert_eq!(first.unwrap().result, ticket);
    cluster.stop().await;
}

/// The newer build keeps `scanned` in a cell of its own.
fn tills(more: &str) -> String {
    r#"
    import { app, cell, read, route, t, write } from "roost-sdk";
    const ticket = t.object({ cents: t.int(), ...(MORE && { scanned: t.optional(t.boolean()) }) });
    class Till {
      cents = cell(t.int(), 0);
      OWN_CELL
      put = write({ args: { ticket } }, ({ ticket }) => {
        this.cents.set(ticket.cents);
        if (ticket.scanned) this.mark.set(true);
      });
      get = read({ returns: ticket }, () => ({ cents: this.cents.get(), ...(MORE && { scanned: this.mark.get() }) }));
    }
    const show = route({ method: "GET", path: "/ticket", allow: "anyone" }, async (_, edge) =>
      Response.json(await edge.object(Till, "scanned", { trusted: true }).get()));
    export default app({ classes: { till: Till }, routes: [show] });
    "#
    .replace("OWN_CELL", if more == "true" { "mark = cell(t.boolean(), false);" } else { "" })
    .replace("MORE", more)
}

#[tokio::test]
async fn a_field_that_the_build_lacks_holds_up_only_the_objects_that_have_data_in_it() {
    let (cluster, newer) = (Cluster::start(&[]).await, tills("true"));
    cluster.deploy(&tills("false"), &[]).await.unwrap();
    cluster.deploy(&newer, &[]).await.unwrap();
    let [scanned, plain] = ["scanned", "plain"].map(|id| cluster.client.object("till", id));
    let ticket = json!({"cents": 9, "scanned": true});
    scanned.call::<()>("put", &json!({"ticket": ticket})).await.unwrap();
    plain.call::<()>("put", &json!({"ticket": {"cents": 1}})).await.unwrap();
    cluster.run(&["rollback"]).await.unwrap();

    let hasty = Target::dev(cluster.path("")).discover().await.unwrap().client();
    let hasty = hasty.without_retries().build().unwrap();
    let seen = hasty.object("till", "scanned");
    tokio::join!(
        is_told_to_wait(async || seen.read::<Value>("get", &()).await.unwrap_err()),
        is_told_to_wait(async || seen.snapshot::<Value>("get", &()).await.unwrap_err()),
        is_told_to_wait(async || hasty
            .request::<Value>(Method::GET, "/ticket", &())
            .await
            .unwrap_err()),
    );
    assert_eq!(plain.call::<Value>("get", &()).await.unwrap().result, json!({"cents": 1}));

    let mut watch = scanned.watch::<Value>("get", &()).unwrap();
    let (first, deployed) = tokio::join!(watch.next(), cluster.deploy(&newer, &[]));
    deployed.unwrap();
    assert_eq!(first.unwrap().result, ticket);

    cluster.run(&["rollback"]).await.unwrap();
    cluster.run(&["retire", "till.mark"]).await.unwrap();
    assert_eq!(scanned.call::<Value>("get", &()).await.unwrap().result, json!({"cents": 9}));
    cluster.stop().await;
}

/// Only the type of a result tells the two releases apart.
fn drawers(more: &str) -> String {
    r#"
    import { app, callback, cell, read, t, write } from "roost-sdk";
    const ticket = t.object({ cents: t.int(), ...(MORE && { scanned: t.optional(t.boolean()) }) });
    class Drawer {
      row = cell(t.json(), null);
      put = write({ args: { given: t.json() } }, ({ given }) => this.row.set(given));
      get = read({ returns: ticket }, () => this.row.get());
      raw = read({}, () => this.row.get());
      answer = callback({ args: {}, outcome: t.json(), returns: t.json() }, ({ outcome }) => outcome.value);
      find = write({ allow: "internal", returns: ticket }, () => this.row.get());
      fetch = write({}, (_, turn) => turn.ask(Drawer, "d", this.answer).find({}));
    }
    export default app({ classes: { drawer: Drawer } });
    "#
    .replace("MORE", more)
}

#[tokio::test]
async fn a_result_that_lacks_a_member_of_any_json_waits_and_status_says_why() {
    let (cluster, newer) = (Cluster::start(&[]).await, drawers("true"));
    cluster.deploy(&drawers("false"), &[]).await.unwrap();
    cluster.deploy(&newer, &[]).await.unwrap();
    let [drawer, front] = ["d", "front"].map(|id| cluster.client.object("drawer", id));
    let ticket = json!({"cents": 9, "scanned": true});
    drawer.call::<()>("put", &json!({"given": ticket})).await.unwrap();
    cluster.run(&["rollback"]).await.unwrap();

    let hasty = Target::dev(cluster.path("")).discover().await.unwrap().client();
    let hasty = hasty.without_retries().build().unwrap();
    let seen = hasty.object("drawer", "d");
    is_told_to_wait(async || seen.read::<Value>("get", &()).await.unwrap_err()).await;
    assert_eq!(drawer.read::<Value>("raw", &()).await.unwrap().result, ticket);
    let is_named =
        async || format!("{:?}", cluster.run(&["status"]).await).contains("drawer.get().scanned");
    until("status names the member", is_named).await;

    let roll_forward = async {
        let is_kept =
            async || format!("{:?}", cluster.run(&["failed", "list"]).await).contains("drawer");
        until("the ask is kept", is_kept).await;
        cluster.deploy(&newer, &[]).await.unwrap();
    };
    let (fetched, ()) = tokio::join!(front.call::<Value>("fetch", &()), roll_forward);
    assert_eq!(fetched.unwrap().result, ticket);
    cluster.stop().await;
}
