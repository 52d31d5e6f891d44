//! The Rust client follows lists, listens and attends.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use roost_client::{Attendance, Client, Listener, Placement, Protocol, WatchStatus};
use roost_sdk::{App, Cell, Class, Events, List, ListPage, Refusal, State, Turn, class};
use rustix::process::Signal;
use serde_json::json;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, eventually};
use crate::links::set_faults;
use crate::streams;
use crate::tokens::{bearing, production};

#[derive(State)]
struct Room {
    log: List<String>,
    takes_guests: Cell<bool>,
}

#[derive(Debug, thiserror::Error, Refusal)]
enum No {
    #[error("not you")]
    Banned,
}

#[class]
impl Room {
    pub fn add(&mut self, count: u64, bytes: usize) {
        (0..count).for_each(|_| _ = self.log.push(&format!("{:bytes$}", self.log.len())));
    }

    pub fn log(&self, from: Option<i64>) -> ListPage<String> {
        self.log.page(from)
    }

    #[roost(owner)]
    pub fn numbers(&self) -> Events<u64> {
        Events::default()
    }

    pub fn say(&mut self, turn: &mut Turn<Self>) {
        turn.broadcast(Self::CALL.numbers(), &(self.log.push(&String::new()) + 1));
    }

    pub fn open(&mut self) {
        self.takes_guests.set(&true);
    }

    #[roost(user = user, on_leave = left)]
    pub fn join(&mut self, user: String) -> Result<(), No> {
        self.log.push(&format!("+{user}"));
        if user == "eve" || user == "guest" && !self.takes_guests.get() {
            Err(No::Banned)
        } else {
            Ok(())
        }
    }

    #[roost(internal)]
    fn left(&mut self, user: String) {
        self.log.push(&format!("-{user}"));
    }
}

pub fn add_to(app: App) -> App {
    app.with_class::<Room>()
}

const PROTOCOLS: [Protocol; 3] = [Protocol::Http1, Protocol::Http2, Protocol::WebSocket];

fn through(cluster: &Cluster, nodes: &[usize], protocol: Protocol) -> Client {
    let urls = nodes.iter().map(|&node| cluster.config.addresses[node].url.clone());
    Client::builder(urls).protocol(protocol).build().unwrap()
}

async fn add(client: &Client, count: u64, bytes: usize) {
    let args = json!({"count": count, "bytes": bytes});
    client.object("room", "r@a").call::<()>("add", &args).await.unwrap();
}

async fn move_to(client: &Client, site: &str) {
    let placement = Placement { site: Some(site.into()), pin: Some(true), confine: None };
    client.object("room", "r@a").place(&placement).await.unwrap();
}

#[tokio::test]
async fn followers_get_each_entry_once_through_a_move_and_the_loss_of_their_gateway_and_the_owner()
{
    let cluster = Cluster::start().await;
    let writer = through(&cluster, &[4], Protocol::Auto);
    add(&writer, 600, 1).await;
    let follow = async |(protocol, from)| {
        let client = through(&cluster, &[1, 3], protocol);
        let mut entries = client.object("room", "r@a").follow::<String>("log", &(), from).unwrap();
        for position in from as u64..1000 {
            let entry = entries.next().await.unwrap();
            assert_eq!((entry.position, entry.value.trim()), (position, &*position.to_string()));
        }
    };
    let write = async {
        for round in 0..100 {
            match round {
                20 => move_to(&writer, "c").await,
                40 => cluster.signal(1, Signal::KILL),
                60 => cluster.signal(2, Signal::KILL),
                80 => add(&writer, 300, 5000).await,
                _ => {}
            }
            add(&writer, 1, if round % 10 == 0 { 40_000 } else { 1 }).await;
        }
    };
    tokio::join!(join_all(PROTOCOLS.into_iter().zip([0, 590, 600]).map(follow)), write);
}

#[tokio::test]
async fn a_follower_is_told_if_its_list_is_replaced_even_by_one_with_equal_entries() {
    let cluster = Cluster::start().await;
    let client = through(&cluster, &[1], Protocol::Auto);
    let room = client.object("room", "r@a");
    for (count, bytes) in [(0, 2), (5, 2), (500, 2), (5, 1), (500, 1)] {
        room.delete().await.unwrap();
        add(&client, 3, 1).await;
        let mut entries = room.follow::<String>("log", &json!({}), -1).unwrap();
        assert_eq!(entries.next().await.unwrap().value, "2");
        room.delete().await.unwrap();
        add(&client, count, bytes).await;
        assert_eq!(entries.next().await.unwrap_err().problem().unwrap().code, "list_replaced");
    }
}

/// Any event may be lost, so it says rising numbers until each listener has heard some.
async fn say_until_heard(client: &Client, listeners: &mut [(Listener<u64>, u64)], said: &mut u64) {
    let first = *said + 10;
    let hear = listeners.iter_mut().map(async |(listener, last)| {
        while *last < first {
            let number = listener.next().await.unwrap();
            assert!(number > std::mem::replace(last, number), "{number} came twice or late");
        }
    });
    let say = async {
        loop {
            *said += 1;
            client.object("room", "r@a").call::<()>("say", &()).await.unwrap();
        }
    };
    tokio::select! { _ = join_all(hear) => {}, () = say => {} }
}

#[tokio::test]
async fn listeners_hear_an_unborn_object_and_go_on_after_a_move_and_the_loss_of_two_nodes() {
    let cluster = Cluster::start().await;
    let (speaker, mut said) = (through(&cluster, &[4], Protocol::Auto), 0);
    let listen = async |protocol| {
        let client = through(&cluster, &[1, 3], protocol);
        (client.object("room", "r@a").listen("numbers").await.unwrap(), 0)
    };
    let mut listeners = join_all(PROTOCOLS.map(listen)).await;
    say_until_heard(&speaker, &mut listeners, &mut said).await;
    move_to(&speaker, "c").await;
    say_until_heard(&speaker, &mut listeners, &mut said).await;
    [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::KILL));
    say_until_heard(&speaker, &mut listeners, &mut said).await;
}

/// A visitor, who may leave only once their attendance has stalled or ended.
struct Witness {
    user: String,
    until_stalled: JoinHandle<()>,
}

impl Witness {
    fn of(user: &str, attendance: &Attendance) -> Self {
        let mut status = attendance.status();
        let until_stalled = tokio::spawn(async move {
            let mut is_current = *status.borrow_and_update() == WatchStatus::Current;
            while is_current {
                let looked_at = Instant::now();
                sleep(Duration::from_millis(50)).await;
                // A client that was starved itself may have missed a stall.
                let has_watched = looked_at.elapsed() < Duration::from_secs(1);
                is_current = has_watched && status.has_changed().is_ok_and(|it| !it);
            }
        });
        Self { user: user.into(), until_stalled }
    }
}

/// Panics unless each user's joins and leaves take turns, and no witness has left without need.
async fn until_present(client: &Client, expected: &[&str], witnesses: &[Witness]) {
    eventually(&format!("just {expected:?} are present"), async || {
        let room = client.object("room", "r@a");
        let page = room.read::<ListPage<String>>("log", &json!({"from": 0})).await.unwrap().result;
        let mut present = std::collections::BTreeSet::new();
        for (sign, user) in page.entries.iter().map(|entry| entry.value.split_at(1)) {
            assert!(
                if sign == "+" { present.insert(user) } else { present.remove(user) },
                "{page:?}"
            );
        }
        for Witness { user, until_stalled } in witnesses {
            let has_left = page.entries.iter().any(|entry| entry.value == format!("-{user}"));
            assert!(!has_left || until_stalled.is_finished(), "{user} never stalled: {page:?}");
        }
        present.iter().eq(expected)
    })
    .await;
}

#[tokio::test]
async fn visitors_leave_with_their_connection_or_their_gateway_and_outlast_a_delete() {
    let cluster = Cluster::start().await;
    let observer = through(&cluster, &[4], Protocol::Auto);
    let mut witnesses = Vec::new();
    let mut attend = async |user, nodes: &[usize], protocol| {
        let client = through(&cluster, nodes, protocol);
        let attendance = client.object("room", "r@a").attend("join", &json!({"user": user})).await;
        attendance.inspect(|it| witnesses.push(Witness::of(user, it)))
    };
    let ann = attend("ann", &[2], Protocol::Http1).await.unwrap();
    let _bob = attend("bob", &[1], Protocol::Http2).await.unwrap();
    let cy = attend("cy", &[1, 3], Protocol::WebSocket).await.unwrap();
    for protocol in PROTOCOLS {
        assert_eq!(attend("eve", &[2], protocol).await.err().unwrap().refusal(), Some("banned"));
    }
    until_present(&observer, &["ann", "bob", "cy"], &witnesses).await;
    drop(ann);
    until_present(&observer, &["bob", "cy"], &witnesses).await;
    cluster.signal(1, Signal::KILL);
    until_present(&observer, &["cy"], &witnesses).await;
    observer.object("room", "r@a").delete().await.unwrap();
    until_present(&observer, &["cy"], &witnesses).await;
    drop(cy);
    until_present(&observer, &[], &[]).await;
}

#[tokio::test]
async fn a_version_that_a_client_has_seen_holds_up_no_topic_and_no_visit() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1).with("last-event-id", 1000);
    for path in ["r@a/numbers", "r@a/join?user=ann"] {
        let mut events =
            streams::Events::at(&client, &format!("/v1/objects/room/{path}"), "; renewals=on")
                .await;
        assert!(timeout(Duration::from_secs(60), events.next()).await.unwrap().is_some());
    }
}

#[tokio::test]
async fn a_user_needs_each_methods_right_and_cannot_make_a_gateways_calls() {
    let (cluster, signer, _) = production().await;
    let ann = bearing(&cluster.client(0), &signer.sign("user", "ann", "default", 600));
    let watcher = ann.with("accept", "text/event-stream; renewals=on");
    for (path, status) in [
        ("ann~1/numbers", 200),
        ("ann~1/numbers?extra=1", 422),
        ("bob~1/numbers", 403),
        ("r/join?user=ann", 200),
        ("r/join?user=bob", 403),
        ("r/log", 403),
        ("r/~presence", 404),
    ] {
        let reply = watcher.open("GET", &format!("/v1/objects/room/{path}"), "".into()).await;
        assert_eq!(reply.status(), status, "{path}");
    }
    assert_eq!(ann.get("/v1/objects/room/r/join?user=ann").await.status, 405);
    assert_eq!(ann.send("POST", "/v1/objects/room/r/join", r#"{"user":"ann"}"#).await.status, 422);
    assert_eq!(ann.send("POST", "/v1/objects/room/r/~presence", "{}").await.status, 404);
}

async fn open_and_attend_as_guest(client: &Client) -> Attendance {
    let room = client.object("room", "r@a");
    room.call::<()>("open", &()).await.unwrap();
    room.attend("join", &json!({"user": "guest"})).await.unwrap()
}

#[tokio::test]
async fn a_join_gets_no_refusal_from_before_it_was_asked_for() {
    let cluster = Cluster::start().await;
    let client = through(&cluster, &[1], Protocol::Auto);
    let room = client.object("room", "r@a");
    let mut other_tab = room.watch::<()>("join", &json!({"user": "guest"})).unwrap();
    assert_eq!(other_tab.next().await.unwrap_err().refusal(), Some("banned"));
    drop(open_and_attend_as_guest(&client).await);
}

#[tokio::test]
async fn a_visitor_who_is_refused_on_joining_again_is_not_current() {
    let cluster = Cluster::start().await;
    let client = through(&cluster, &[1], Protocol::Auto);
    let guest = open_and_attend_as_guest(&client).await;
    client.object("room", "r@a").delete().await.unwrap();
    eventually("it is stalled", async || *guest.status().borrow() == WatchStatus::Stalled).await;
    assert_eq!(guest.until_refused().await.refusal(), Some("banned"));
}

#[tokio::test]
async fn a_new_listener_at_a_far_node_hears_nothing_that_it_may_have_heard_at_a_near_one() {
    let cluster = Cluster::start().await;
    let [near, far] = [0, 4].map(|node| through(&cluster, &[node], Protocol::Auto));
    let listen =
        async |client: &Client| client.object("room", "r@a").listen("numbers").await.unwrap();
    add(&near, 1, 1).await;
    let (mut listeners, _stays) = ([(listen(&near).await, 0)], listen(&far).await);
    let links = ["a", "b", "c", "d"].map(|site| [site, "e"]);
    set_faults(&cluster, 0..5, json!({"slow": {"links": links, "rtt_ms": 400}})).await;
    let mut said = 0;
    say_until_heard(&near, &mut listeners, &mut said).await;
    listeners[0].0 = listen(&far).await;
    say_until_heard(&near, &mut listeners, &mut said).await;
}

#[tokio::test]
async fn an_attendance_is_not_current_once_its_gateway_has_been_cut_off_for_five_seconds() {
    let cluster = Cluster::start().await;
    let watcher = cluster.client(4).with("accept", "text/event-stream; renewals=on");
    let open = async || watcher.open("GET", "/v1/objects/room/r@a/join?user=bob", "".into()).await;
    let first_tab = open().await;
    assert_eq!(first_tab.status(), 200);
    (0..4).for_each(|node| cluster.signal(node, Signal::STOP));
    // The promise is of a time, and a busy machine only adds to it.
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(open().await.headers().get("roost-watch").is_some_and(|it| it == "stalled"));
}

#[tokio::test]
async fn an_attendee_who_gives_up_just_after_a_stall_has_ten_seconds_to_come_back() {
    let cluster = Cluster::start().await;
    let observer = through(&cluster, &[0], Protocol::Auto);
    let path = "/v1/objects/room/r@a/join?user=ann";
    let mut visit = streams::Events::at(&cluster.client(4), path, "; renewals=on").await;
    visit.next().await.unwrap();
    let mut until_told = async |word| while !visit.next_block().await.unwrap().contains(word) {};
    (0..4).for_each(|node| cluster.signal(node, Signal::STOP));
    until_told("stalled").await;
    let stalled_at = Instant::now();
    (0..4).for_each(|node| cluster.signal(node, Signal::CONT));
    until_told("current").await;
    // On a starved machine the stall may be long past.
    let is_just_after = stalled_at.elapsed() < Duration::from_secs(4);
    let gave_up_at = Instant::now();
    drop(visit);
    until_present(&observer, &[], &[]).await;
    assert!(!is_just_after || gave_up_at.elapsed() >= Duration::from_secs(10));
}

/// Joins on a runtime that then stands still, as a frozen process does, until the result is dropped.
async fn attend_and_freeze(cluster: &Cluster, protocol: Protocol) -> impl Sized + use<> {
    let url = cluster.config.addresses[1].url.clone();
    let ((joined, has_joined), (thaw, thawed)) = (oneshot::channel(), oneshot::channel::<()>());
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let _attendance = runtime.block_on(async {
            let client = Client::builder([url]).protocol(protocol).build().unwrap();
            let args = json!({"user": format!("frozen {protocol:?}")});
            client.object("room", "r@a").attend("join", &args).await.unwrap()
        });
        joined.send(()).unwrap();
        _ = thawed.blocking_recv();
    });
    has_joined.await.unwrap();
    thaw
}

#[tokio::test]
async fn a_visitor_whose_client_has_frozen_leaves_and_an_idle_one_stays() {
    let cluster = Cluster::start().await;
    let attend = async |protocol| {
        let (client, user) = (through(&cluster, &[1], protocol), format!("{protocol:?}"));
        let room = client.object("room", "r@a");
        let attendance = room.attend("join", &json!({"user": user})).await.unwrap();
        (Witness::of(&user, &attendance), attendance)
    };
    let (witnesses, _idle): (Vec<_>, Vec<_>) =
        join_all(PROTOCOLS.map(attend)).await.into_iter().unzip();
    let _frozen = join_all(PROTOCOLS.map(|protocol| attend_and_freeze(&cluster, protocol))).await;
    let observer = through(&cluster, &[4], Protocol::Auto);
    let mut log = observer.object("room", "r@a").follow::<String>("log", &(), 0).unwrap();
    let first_leaves = async { while !log.next().await.unwrap().value.starts_with("-frozen") {} };
    timeout(Duration::from_secs(120), first_leaves).await.expect("no frozen visitor has left");
    until_present(&observer, &["Http1", "Http2", "WebSocket"], &witnesses).await;
}

#[tokio::test]
async fn a_stream_that_offers_no_renewals_makes_nobody_present() {
    let cluster = Cluster::start().await;
    let plain = cluster.client(1).with("accept", "text/event-stream");
    let refused = plain.get("/v1/objects/room/r@a/join?user=curl").await;
    assert_eq!(refused.refusal(), (400, "renewals_needed"));
    let observer = through(&cluster, &[4], Protocol::Auto);
    let room = observer.object("room", "r@a");
    let page = room.read::<ListPage<String>>("log", &json!({"from": 0})).await.unwrap().result;
    assert!(page.entries.is_empty());
}
