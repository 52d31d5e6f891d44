//! The tenant's code crashes or hangs in each way and place that it can, and the rest serves on.
//! Nothing here starts a node that has ended.

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::BTreeSet;
use std::hint::black_box;
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use roost_client::{Client, Error, Method, Target, WatchStatus};
use roost_node::StackChecked;
use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::{App, Caller, Cell, Class, Effect, Outcome, State, Turn, class, data};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket};

use super::{founded_with, restart_with, start, start_from};
use crate::harness::{Cluster, DEADLINE, NYC, Writers, call, read, until};
use crate::known_bugs::holds_within;

/// In the cluster's folder. As a handler begins to hang, it makes this a link to its thread.
const HANGING: &str = "hanging";
/// In the cluster's folder. While it is there, no handler misbehaves.
const CURED: &str = "cured";

/// In its deepest frame it always holds a lock that the node needs. A real allocator does so by chance.
struct LockingAllocator;

#[expect(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]
unsafe impl GlobalAlloc for LockingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        #[inline(never)]
        fn use_stack() {
            black_box(&mut [0_u8; 4096]);
        }

        let _needed_by_the_log = std::io::stderr().lock();
        use_stack();
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

#[expect(unsafe_code, reason = "to call an allocator that is not the global one")]
fn descend_through_allocator() -> usize {
    let block = unsafe { StackChecked(LockingAllocator).alloc(Layout::new::<u8>()) };
    if black_box(true) { black_box(descend_through_allocator()) ^ block.addr() } else { 0 }
}

fn misbehave(how: &str) {
    struct PanicsAgain;

    impl Drop for PanicsAgain {
        fn drop(&mut self) {
            panic!("in a drop");
        }
    }

    fn descend() -> u64 {
        if black_box(true) { black_box(descend()) + 1 } else { 0 }
    }

    let file = |name| Path::new(&std::env::var("FOLDER").unwrap()).with_file_name(name);
    if std::env::var("BUILD").unwrap() == "sound" || file(CURED).exists() {
        return;
    }
    match how.trim_end_matches(char::is_numeric) {
        "overflow" => drop(descend()),
        "overflow in allocator" => drop(descend_through_allocator()),
        "abort" => std::process::abort(),
        "deadlock" => {
            let _needed_by_the_log = std::io::stderr().lock();
            std::process::abort();
        }
        "thread" => std::thread::spawn(|| misbehave("abort")).join().unwrap(),
        "allocate" => drop(black_box(Vec::<u8>::with_capacity(black_box(1 << 60)))),
        "drop" => {
            let _again = PanicsAgain;
            panic!("once");
        }
        #[expect(unsafe_code, reason = "to write to an address that is never mapped")]
        "segfault" => unsafe { std::ptr::dangling_mut::<u64>().write_volatile(1) },
        "segfault together" => {
            let gathered = file("gathered");
            std::fs::create_dir_all(gathered.join(std::process::id().to_string())).unwrap();
            while gathered.read_dir().unwrap().count() < 3 {
                std::thread::sleep(Duration::from_millis(10));
            }
            misbehave("segfault");
        }
        "exit" => std::process::exit(3),
        "hang" => {
            let thread = std::fs::read_link("/proc/thread-self").unwrap();
            let _ = std::os::unix::fs::symlink(thread, file(HANGING));
            std::thread::sleep(Duration::MAX);
        }
        _ => {}
    }
}

#[derive(State)]
struct Trap {
    armed: Cell<String>,
    survived: Cell<u64>,
}

#[data]
struct Spring {
    how: String,
}

impl Effect for Spring {
    const NAME: &'static str = "spring";
    const MAX_ATTEMPTS: u32 = 1;
    type Output = ();
}

#[class]
impl Trap {
    #[roost(users)]
    pub fn look(&self, how: String) {
        misbehave(&how);
    }

    #[roost(users)]
    pub fn spring(&mut self, how: String) -> u64 {
        self.survived.update(|count| *count += 1);
        misbehave(&how);
        self.survived.get()
    }

    pub fn survived(&self) -> u64 {
        misbehave(&self.armed.get());
        self.survived.get()
    }

    pub fn arm(&mut self, how: String) {
        self.armed.set(&how);
    }

    pub fn later(&mut self, turn: &mut Turn<Self>, by: String, how: String) {
        match &by[..] {
            "timer" => turn.set_timer("t", turn.now(), Self::CALL.spring(&how)),
            "message" => turn.send("receiver@nyc2", Self::CALL.spring(&how)),
            "effect" => turn.run_then(Spring { how }, Self::CALL.hear("")),
            _ => turn.run_then(Spring { how: String::new() }, Self::CALL.hear(&how)),
        }
    }

    #[roost(internal)]
    fn hear(&mut self, how: String, outcome: Outcome<()>) {
        outcome.unwrap();
        self.spring(how);
    }
}

pub fn app() -> App {
    larkspur::app()
        .with_class::<Trap>()
        .with_effect(async |_, Spring { how }| {
            tokio::task::yield_now().await;
            match &how[..] {
                "spawn" => tokio::spawn(async { misbehave("overflow") }).await?,
                _ => misbehave(&how),
            }
            Ok(())
        })
        .with_route(Route::get("/me").users(), async |edge: Edge| {
            if let Some(Caller::User(subject)) = edge.caller() {
                misbehave(subject);
            }
            Ok(edge::json(&()))
        })
        .with_route(Route::get("/spawn"), async |_| {
            tokio::task::spawn_blocking(|| misbehave("abort")).await.unwrap();
            Ok(edge::json(&()))
        })
        .with_route(Route::get("/spring/{how}").public(), async |edge: Edge| {
            let call = edge.call("hot@nyc1", Trap::CALL.spring(edge.parameter("how")));
            Ok(edge::json(&call.trusted().await?))
        })
        .with_route(Route::get("/open").public(), async |edge: Edge| {
            misbehave(edge.request().uri().query().unwrap_or_default());
            Ok(edge::json(&()))
        })
        .with_route(Route::get("/trap/{how}"), async |edge: Edge| {
            misbehave(edge.parameter("how"));
            Ok(edge::json(&()))
        })
}

async fn spring(client: &Client, id: &str, how: &str) -> Result<u64, Error> {
    Ok(client.object("trap", id).call("spring", &json!({"how": how})).await?.result)
}

#[track_caller]
fn assert_blocked(result: Result<impl std::fmt::Debug, Error>) {
    let error = result.unwrap_err();
    assert!(error.problem().is_some_and(|it| it.code == "blocked" && !it.retryable), "{error}");
}

async fn start_times(cluster: &Cluster) -> Vec<f64> {
    join_all(NYC.map(|name| cluster.metric(name, "process_start_time_seconds"))).await
}

/// The node of each crash, by a list that all the nodes have saved.
async fn crashed_nodes(cluster: &Cluster) -> Vec<String> {
    let list_of = |name| {
        let saved = std::fs::read(cluster.dir().join(name).join("blocks.json")).ok()?;
        serde_json::from_slice::<Value>(&saved).unwrap()["crashes"].as_object().cloned()
    };
    let crashes = until("the nodes agree on the crashes", async || {
        let mut lists = Vec::from(NYC.map(list_of));
        lists.dedup();
        lists.pop().filter(|_| lists.is_empty())
    });
    let node_of = |crash: &Value| crash["node"].as_str().unwrap().to_owned();
    crashes.await.unwrap_or_default().values().map(node_of).collect()
}

/// Waits until each node that has crashed has restarted by itself, and counts the crashes.
async fn until_recovered(cluster: &Cluster, started: &[f64]) -> usize {
    let crashed = crashed_nodes(cluster).await;
    let expected = NYC.map(|name| crashed.iter().any(|it| it == name));
    until("just the nodes that crashed have restarted", async || {
        let now = start_times(cluster).await;
        now.iter().zip(started).map(|(now, then)| now != then).eq(expected).then_some(())
    })
    .await;
    cluster.until_healthy(&NYC).await;
    crashed_nodes(cluster).await.len()
}

async fn blocks(cluster: &Cluster) -> Vec<Value> {
    cluster.status().await["blocks"].as_array().unwrap().clone()
}

async fn until_kept(cluster: &Cluster, count: usize) {
    until(&format!("{count} pieces of work are kept"), async || {
        let listed = cluster.roost(&["failed", "list", "--json"]).await;
        let listed = listed.has_succeeded().then(|| listed.json())?;
        let is_blocked = |it: &Value| it["error"].as_str().unwrap().contains("is blocked");
        let listed = listed.as_array().unwrap();
        (listed.len() == count && listed.iter().all(is_blocked)).then_some(())
    })
    .await;
}

/// No `DELETE` passes a timer that is due, until an operator has discarded it.
async fn delete_past_blocked_timer(cluster: &Cluster, client: &Client, id: &str) {
    let refusal = client.object("trap", id).delete().await.unwrap_err();
    assert_eq!(refusal.problem().unwrap().code, "blocked");
    cluster.roost(&["failed", "discard", "trap", id, "--all"]).await.ok();
    client.object("trap", id).delete().await.unwrap();
}

async fn until_survived(client: &Client, id: &str, count: u64) {
    let has = async || (read::<u64>(client, "trap", id, "survived").await == count).then_some(());
    until(&format!("{id} has run {count} times"), has).await;
}

/// Returns the id of the thread that hangs.
async fn until_hanging(cluster: &Cluster) -> Pid {
    let link = cluster.dir().join(HANGING);
    let thread = until("a handler hangs", async || std::fs::read_link(&link).ok()).await;
    std::fs::remove_file(link).unwrap();
    Pid::from_raw(thread.file_name().unwrap().to_str().unwrap().parse().unwrap()).unwrap()
}

#[tokio::test]
async fn a_call_that_crashes_in_any_way_is_named_and_refused_while_all_else_serves() {
    let cluster = founded_with("crashing").await;
    let writers = Writers::start(&cluster, &NYC);
    let client = cluster.roaming_client("nyc5-0");
    for (site, how, fault) in [
        (1, "overflow", "stack_overflow"),
        (2, "abort", "abort"),
        (3, "allocate", "abort"),
        (4, "drop", "abort"),
        (5, "segfault", "trap"),
        (1, "exit", "exit"),
        (2, "deadlock", "abort"),
    ] {
        let (id, started) = (format!("{how}@nyc{site}"), start_times(&cluster).await);
        assert_eq!(spring(&client, &id, "").await.unwrap(), 1);
        assert_blocked(spring(&client, &id, how).await);
        for name in NYC {
            assert_blocked(spring(&cluster.client(name), &id, how).await);
        }
        assert_eq!(spring(&client, &id, "").await.unwrap(), 2, "{how} changed nothing");
        assert!((1..=2).contains(&until_recovered(&cluster, &started).await), "{how}");

        let [block] = &blocks(&cluster).await[..] else { panic!("{how} has not just one block") };
        let named = json!([block["handler"], block["id"], block["crash"]["fault"]]);
        assert_eq!(named, json!(["trap.spring", id, fault]));
        assert_eq!(cluster.metric("nyc3-0", r#"roost_blocks{cause="crash"}"#).await, 1.0);
        cluster.roost(&["unblock", "trap.spring"]).await.ok();
    }
    writers.verify(&client).await;
}

#[tokio::test]
async fn a_watch_and_a_route_that_crash_on_every_node_at_once_restart_them_in_turn() {
    let cluster = founded_with("crashing").await;
    let (started, clients) =
        (start_times(&cluster).await, NYC.map(|it| cluster.roaming_client(it)));
    let writers = Writers::start(&cluster, &NYC);
    spring(&clients[0], "w@nyc1", "").await.unwrap();
    let mut watches = clients
        .each_ref()
        .map(|it| it.object("trap", "w@nyc1").watch::<u64>("survived", &()).unwrap());
    for watch in &mut watches {
        assert_eq!(watch.next().await.unwrap().result, 1);
    }
    call(&clients[0], "trap", "w@nyc1", "arm", json!({"how": "overflow in allocator"})).await;
    let get = async |client: &Client| client.request::<()>(Method::GET, "/trap/abort", &()).await;
    join_all(clients.iter().map(get)).await.into_iter().for_each(assert_blocked);
    until("both are blocked", async || (blocks(&cluster).await.len() == 2).then_some(())).await;
    for client in &clients {
        assert_blocked(client.object("trap", "w@nyc1").snapshot::<u64>("survived", &()).await);
        client.request::<()>(Method::GET, "/trap/none", &()).await.unwrap();
    }
    until_recovered(&cluster, &started).await;
    for name in crashed_nodes(&cluster).await {
        assert!(cluster.log(&name).contains("to be rid of a thread"), "{name} did not drain first");
    }
    writers.verify(&clients[0]).await;

    call(&clients[0], "trap", "w@nyc1", "arm", json!({"how": ""})).await;
    spring(&clients[0], "w@nyc1", "").await.unwrap();
    cluster.roost(&["unblock"]).await.ok();
    for watch in &mut watches {
        while watch.next().await.unwrap().result != 2 {}
    }
}

#[tokio::test]
async fn a_snapshot_read_that_crashes_a_client_thread_is_named_and_blocked() {
    let cluster = founded_with("crashing").await;
    let (started, client) = (start_times(&cluster).await, cluster.client("nyc1-0"));
    let trap = client.object("trap", "a@nyc1");
    let look = async |how: &str| trap.snapshot::<()>("look", &json!({"how": how})).await;
    spring(&client, "a@nyc1", "").await.unwrap();
    until("a client thread answers", async || {
        look("none").await.unwrap();
        let answered = cluster.metric("nyc1-0", "roost_snapshot_reads_on_client_threads_total");
        (answered.await > 0.0).then_some(())
    })
    .await;

    assert_blocked(look("overflow").await);
    look("none").await.unwrap();
    until_recovered(&cluster, &started).await;
    assert_blocked(look("overflow").await);
}

#[tokio::test]
async fn a_node_that_its_shards_cannot_spare_serves_on_after_a_crash() {
    let mut cluster = founded_with("crashing").await;
    let (started, client) = (start_times(&cluster).await, cluster.client("nyc1-0"));
    cluster.kill(&NYC[3..]).await;
    for (id, how) in [("a@nyc1", "abort1"), ("a@nyc1", "abort2"), ("b@nyc1", "abort")] {
        assert_blocked(
            client.object("trap", id).snapshot::<()>("look", &json!({"how": how})).await,
        );
    }
    let look =
        async |id, how| client.object("trap", id).read::<()>("look", &json!({"how": how})).await;
    assert_blocked(look("a@nyc1", "none").await);
    look("b@nyc1", "none").await.unwrap();
    assert_blocked(look("c@nyc1", "abort").await);
    assert_blocked(look("d@nyc2", "none").await);
    let has_put_it_off = async || cluster.log("nyc1-0").find("once its shards can do without it");
    until("the node has put off its restart", has_put_it_off).await;
    assert_eq!(spring(&client, "a@nyc1", "").await.unwrap(), 1);

    NYC[3..].iter().for_each(|name| start(&mut cluster, name, "crashing"));
    let has_restarted = async || (start_times(&cluster).await[0] != started[0]).then_some(());
    until("the node has restarted", has_restarted).await;
}

#[tokio::test]
async fn one_users_crashes_shut_no_object_method_or_route_for_others() {
    let cluster = founded_with("crashing").await;
    let as_user = async |subject| {
        let token = cluster.token(&["user", subject]).await;
        cluster.builder("nyc5-0").token(token).build().unwrap()
    };
    let (unlucky, ann) = (as_user("abort").await, as_user("ann").await);
    for (id, how) in [("hot", "abort1"), ("hot", "abort2"), ("b", "abort"), ("c", "abort")] {
        assert_blocked(spring(&unlucky, &format!("{id}@nyc1"), how).await);
        spring(&ann, "hot@nyc1", "").await.unwrap();
    }
    assert_blocked(spring(&unlucky, "d@nyc1", "").await);

    assert_blocked(unlucky.request::<()>(Method::GET, "/me", &()).await);
    ann.request::<()>(Method::GET, "/me", &()).await.unwrap();
}

#[tokio::test]
async fn nor_do_one_servers() {
    let cluster = founded_with("crashing").await;
    let token = cluster.token(&["server", "batch"]).await;
    let unlucky = cluster.builder("nyc5-0").token(token).build().unwrap();
    for how in ["abort1", "abort2", ""] {
        assert_blocked(spring(&unlucky, "hot@nyc1", how).await);
    }
    assert_eq!(spring(&cluster.client("nyc5-0"), "hot@nyc1", "").await.unwrap(), 1);
}

/// One user starts two watches that crash. Returns that user's client, and another caller's.
async fn crash_two_watches(cluster: &Cluster, gateway: &str, how: &str) -> (Client, Client) {
    let (token, other) = (cluster.token(&["user", "eve"]).await, cluster.roaming_client("nyc5-0"));
    let unlucky = cluster.builder(gateway).token(token).build().unwrap();
    spring(&other, "hot@nyc1", "").await.unwrap();
    for count in [1, 2] {
        let (trap, how) = (unlucky.object("trap", "hot@nyc1"), format!("{how}{count}"));
        let mut watch = trap.watch::<()>("look", &json!({"how": how})).unwrap();
        let has_crashed = async || {
            let saved = std::fs::read(cluster.dir().join("nyc5-0/blocks.json")).ok()?;
            let saved = serde_json::from_slice::<Value>(&saved).unwrap();
            let crashes = saved["crashes"].as_object()?.values();
            let calls = BTreeSet::from_iter(crashes.map(|it| it["culprit"]["arguments"].as_u64()));
            (calls.len() == count).then_some(())
        };
        tokio::select! {
            () = until("the watch has crashed", has_crashed) => {}
            Ok(answer) = watch.next() => panic!("{answer:?}"),
        }
    }
    (unlucky, other)
}

#[tokio::test]
async fn nor_do_one_users_watches() {
    let cluster = founded_with("crashing").await;
    let (unlucky, other) = crash_two_watches(&cluster, "nyc5-0", "abort").await;
    let (trap, sound) = (other.object("trap", "hot@nyc1"), json!({"how": ""}));
    until("another caller is served", async || trap.read::<()>("look", &sound).await.ok()).await;
    assert_blocked(unlucky.object("trap", "hot@nyc1").read::<()>("look", &sound).await);
}

#[tokio::test]
async fn one_users_watches_that_restart_their_gateway_shut_no_object_for_others() {
    let cluster = founded_with("crashing").await;
    let (_, other) = crash_two_watches(&cluster, "nyc1-0", "segfault").await;
    cluster.until_healthy(&NYC).await;
    assert!(crashed_nodes(&cluster).await.len() >= 2);
    let read = other.object("trap", "hot@nyc1").read::<()>("look", &json!({"how": ""})).await;
    read.unwrap();
}

/// A client with no token, whose connections a relay makes from this address on loopback.
async fn visitor_from(cluster: &Cluster, host: u8) -> Client {
    let node = cluster.node("nyc5-0").url.trim_start_matches("https://").parse().unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", relay.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = relay.accept().await {
            tokio::spawn(async move {
                let socket = TcpSocket::new_v4()?;
                socket.bind(([127, 0, 0, host], 0).into())?;
                copy_bidirectional(&mut near, &mut socket.connect(node).await?).await
            });
        }
    });
    let target = Target { token: None, ..cluster.target.clone() };
    target.client([&url]).patience(DEADLINE).build().unwrap()
}

#[tokio::test]
async fn nor_do_one_visitors_in_a_trusted_call_or_in_a_route() {
    let cluster = founded_with("crashing").await;
    spring(&cluster.client("nyc5-0"), "hot@nyc1", "").await.unwrap();
    let (unlucky, other) = (visitor_from(&cluster, 2).await, visitor_from(&cluster, 3).await);
    for path in ["/spring/", "/open?"] {
        let get = async |client: &Client, how| {
            client.request::<Value>(Method::GET, &format!("{path}{how}"), &()).await
        };
        for how in ["abort1", "abort2", "none"] {
            assert_blocked(get(&unlucky, how).await);
        }
        get(&other, "none").await.expect(path);
    }
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_bad_calls_that_a_server_passes_on_shut_no_object_for_others() {
    let cluster = founded_with("crashing").await;
    let server = cluster.client("nyc5-0");
    for how in ["abort1", "abort2"] {
        assert_blocked(spring(&server, "hot@nyc1", how).await);
    }
    spring(&server, "hot@nyc1", "").await.expect("KNOWN BUG: a sound call is blocked");
}

#[tokio::test]
async fn a_visitor_with_two_addresses_shuts_no_route_for_others() {
    let cluster = founded_with("crashing").await;
    let get = async |host, path| {
        visitor_from(&cluster, host).await.request::<()>(Method::GET, path, &()).await
    };
    assert_blocked(get(2, "/open?abort1").await);
    assert_blocked(get(3, "/open?abort2").await);
    get(4, "/open?none").await.unwrap();
}

#[tokio::test]
async fn assumed_a_crash_on_a_routes_own_thread_names_no_caller_and_blocks_everyone() {
    let cluster = founded_with("crashing").await;
    let (unlucky, other) = (visitor_from(&cluster, 2).await, visitor_from(&cluster, 3).await);
    assert_blocked(unlucky.request::<()>(Method::GET, "/open?thread", &()).await);
    assert_blocked(other.request::<()>(Method::GET, "/open", &()).await);
}

#[tokio::test]
async fn a_client_that_tries_each_gateway_with_a_bad_address_restarts_only_the_first() {
    // If its connection closed at once, the client would outrun the news unless it stalled.
    for path in ["/trap/segfault"; 20].into_iter().chain(["/trap/exit"]) {
        let cluster = founded_with("crashing").await;
        let clients = NYC.map(|name| cluster.strict_client(name));
        let started = start_times(&cluster).await;
        for client in &clients {
            client.request::<()>(Method::GET, "/trap/none", &()).await.unwrap();
        }
        clients[0].request::<()>(Method::GET, path, &()).await.unwrap_err();
        for client in &clients[1..] {
            let error = client.request::<()>(Method::GET, path, &()).await.unwrap_err();
            assert!(error.problem().is_some(), "a second node has restarted: {error}");
        }
        until("it has restarted", async || (start_times(&cluster).await != started).then_some(()))
            .await;
        cluster.until_healthy(&NYC).await;
        assert_eq!(start_times(&cluster).await[1..], started[1..]);
    }
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_bad_address_that_reaches_three_gateways_at_once_does_not_restart_them_all() {
    let cluster = founded_with("crashing").await;
    let started = start_times(&cluster).await;
    let get = async |name: &&str| {
        cluster.client(name).request::<()>(Method::GET, "/trap/segfault%20together", &()).await
    };
    join_all(NYC[..3].iter().map(get)).await;
    let restarted = async || {
        start_times(&cluster).await.iter().zip(&started).filter(|(now, then)| now != then).count()
    };
    let have_all = holds_within(60, async || restarted().await >= 3).await;
    assert!(!have_all, "KNOWN BUG: each crashed before any could tell the others");
}

#[tokio::test]
async fn work_that_crashes_is_kept_until_a_fixed_build_runs_it_once() {
    let mut cluster = founded_with("crashing").await;
    let (started, client) = (start_times(&cluster).await, cluster.roaming_client("nyc5-0"));
    let work = ["timer@nyc1", "message@nyc1", "effect@nyc1", "callback@nyc2", "timer@nyc2"];
    for id in work {
        let by = id.split('@').next();
        call(&client, "trap", id, "later", json!({"by": by, "how": "overflow"})).await;
    }
    until_kept(&cluster, work.len()).await;
    assert!(until_recovered(&cluster, &started).await <= 2 * work.len());
    delete_past_blocked_timer(&cluster, &client, "timer@nyc2").await;

    let crashes = crashed_nodes(&cluster).await;
    restart_with(&mut cluster, "crashing").await;
    until_kept(&cluster, work.len() - 1).await;
    assert_eq!(crashed_nodes(&cluster).await, crashes, "the blocks outlast every node");
    let status = cluster.roost(&["status"]).await.ok();
    let line = r#"one call of effect(spring) on "effect@nyc1" (tenant default) is blocked, since it overflowed"#;
    assert!(status.contains(line), "{status}");

    // A build is known by the hash of its file. Another process writes it, so that no child of this
    // one can hold it open.
    let fixed = cluster.dir().join("fixed");
    let mut copy = std::process::Command::new("sh");
    copy.args(["-c", r#"cp "$0" "$1" && echo >> "$1""#]).arg(std::env::current_exe().unwrap());
    assert!(copy.arg(&fixed).status().unwrap().success());
    for name in NYC {
        cluster.end(&[name], Signal::TERM).await;
        start_from(&fixed, &mut cluster, name, "sound");
        cluster.until_healthy(&NYC).await;
    }
    until_kept(&cluster, 0).await;
    for id in ["timer@nyc1", "receiver@nyc2", "effect@nyc1", "callback@nyc2"] {
        until_survived(&client, id, 1).await;
    }
    until_survived(&client, "timer@nyc2", 0).await;
    assert!(blocks(&cluster).await.is_empty());
}

#[tokio::test]
async fn a_crash_in_a_spawned_task_blocks_the_handler_that_spawned_it_and_no_other() {
    let cluster = founded_with("crashing").await;
    let (started, client) = (start_times(&cluster).await, cluster.roaming_client("nyc5-0"));
    assert_blocked(client.request::<()>(Method::GET, "/spawn", &()).await);
    client.request::<()>(Method::GET, "/trap/none", &()).await.unwrap();
    call(&client, "trap", "e@nyc1", "later", json!({"by": "effect", "how": "spawn"})).await;
    until_kept(&cluster, 1).await;
    assert_eq!(until_recovered(&cluster, &started).await, 2);
    let name = |block: &Value| json!([block["handler"], block["id"]]);
    let named = Value::from_iter(blocks(&cluster).await.iter().map(name));
    assert_eq!(named, json!([["GET /spawn", null], ["effect(spring)", null]]));
}

#[tokio::test]
async fn a_crash_on_a_thread_that_a_route_starts_is_blocked() {
    let cluster = founded_with("crashing").await;
    let client = cluster.strict_client("nyc1-0");
    let error = client.request::<()>(Method::GET, "/trap/thread", &()).await.unwrap_err();
    assert_eq!(error.problem().expect("the node has ended").code, "blocked");
    assert_blocked(client.request::<()>(Method::GET, "/trap/thread", &()).await);
    client.request::<()>(Method::GET, "/open", &()).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_crash_on_a_thread_that_a_method_starts_is_blocked() {
    let cluster = founded_with("crashing").await;
    let error = spring(&cluster.strict_client("nyc1-0"), "a@nyc1", "thread").await.unwrap_err();
    assert!(
        error.problem().is_some_and(|it| it.code == "blocked"),
        "KNOWN BUG: the node has ended"
    );
}

#[tokio::test]
async fn after_a_crash_a_node_stops_for_good_if_told_to_and_restarts_if_it_serves_nothing() {
    let mut cluster = founded_with("crashing").await;
    let started = start_times(&cluster).await;
    cluster.kill(&NYC[2..]).await;
    for (name, path) in [("nyc1-0", "/trap/abort1"), ("nyc2-0", "/trap/abort2")] {
        assert_blocked(cluster.client(name).request::<()>(Method::GET, path, &()).await);
    }
    cluster.signal("nyc2-0", Signal::TERM);
    assert_eq!(cluster.exit_code("nyc2-0").await, Some(0));
    until("the other node has restarted", async || {
        (cluster.metric("nyc1-0", "process_start_time_seconds").await != started[0]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_signal_from_outside_ends_the_node_and_blames_no_call() {
    let mut cluster = founded_with("crashing").await;
    for signal in [Signal::KILL, Signal::ABORT, Signal::SEGV] {
        let client = cluster.strict_client("nyc1-0");
        let end_node = async {
            // Given a thread's id, the kernel prefers that thread for the process's signal.
            kill_process(until_hanging(&cluster).await, signal).unwrap();
            assert_eq!(cluster.exit_code("nyc1-0").await, None);
        };
        tokio::join!(client.request::<()>(Method::GET, "/trap/hang", &()), end_node).0.unwrap_err();
        start(&mut cluster, "nyc1-0", "crashing");
        cluster.until_healthy(&NYC).await;
        assert!(crashed_nodes(&cluster).await.is_empty(), "{signal:?}");
    }
}

#[tokio::test]
async fn an_operators_block_frees_objects_that_hang_and_reaches_a_node_that_was_down() {
    let mut cluster = founded_with("crashing").await;
    let client = cluster.client("nyc1-0");
    for id in ["a@nyc1", "b@nyc2"] {
        call(&client, "trap", id, "later", json!({"by": "timer", "how": "hang"})).await;
        until_hanging(&cluster).await;
    }
    let (other, args) = (client.object("trap", "other@nyc1"), json!({"how": ""}));
    cluster.kill(&["nyc5-0"]).await;
    cluster.roost(&["block", "trap.spring", "--id", "a@nyc1"]).await.ok();
    until_survived(&client, "a@nyc1", 0).await;
    assert_eq!(other.call_once::<u64>("first", "spring", &args).await.unwrap().result, 1);

    assert!(cluster.roost(&["block", "trap.spring()"]).await.remarks().contains("nyc5-0"));
    cluster.roost(&["block", "GET /trap/{how}"]).await.ok();
    delete_past_blocked_timer(&cluster, &client, "b@nyc2").await;
    assert_eq!(other.call_once::<u64>("first", "spring", &args).await.unwrap().result, 1);
    assert_blocked(other.call_once::<u64>("second", "spring", &args).await);
    start(&mut cluster, "nyc5-0", "crashing");
    cluster.until_healthy(&NYC).await;
    assert_blocked(cluster.client("nyc5-0").request::<()>(Method::GET, "/trap/none", &()).await);
    assert_eq!(cluster.metric("nyc5-0", r#"roost_blocks{cause="operator"}"#).await, 2.0);
    until_kept(&cluster, 1).await;

    for (command, error) in [
        (&["block", "trap.sprung"][..], "no node's build has"),
        (&["block", "roost_ledger.append"], "no node's build has"),
        (&["block", "trap.spring", "--id", ""], "an id has"),
        (&["block", "trap.spring", "--tenant", "nobody"], "no tenant"),
        (&["unblock", "trap.look"], "not blocked"),
        (&["unblock", "trap.spring", "--id", "a@nyc1"], "all of trap.spring is blocked"),
    ] {
        assert!(cluster.roost(command).await.error().contains(error), "{command:?}");
    }
    std::fs::write(cluster.dir().join(CURED), "").unwrap();
    cluster.roost(&["unblock", "trap.spring"]).await.ok();
    until_survived(&client, "a@nyc1", 1).await;
    assert_eq!(other.call_once::<u64>("second", "spring", &args).await.unwrap().result, 2);
    assert_eq!(blocks(&cluster).await.len(), 1);

    let mut watch = other.watch::<u64>("survived", &()).unwrap();
    assert_eq!(watch.next().await.unwrap().result, 2);
    cluster.roost(&["block", "trap.survived"]).await.ok();
    assert_eq!(spring(&client, "other@nyc1", "").await.unwrap(), 3);
    let mut status = watch.status();
    let unblock_once_stalled = async {
        status.wait_for(|it| *it == WatchStatus::Stalled).await.unwrap();
        cluster.roost(&["unblock", "trap.survived"]).await.ok();
    };
    let resumed = async { tokio::join!(watch.next(), unblock_once_stalled).0.unwrap().result };
    assert_eq!(tokio::time::timeout(DEADLINE, resumed).await, Ok(3));
}
