//! Builds that may follow each other do so under load, and those that may not never serve.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use futures_util::future::join_all;
use roost_config::{CONFIG_FILE, FAULTS_FILE};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::shop::second::Ticket;
use super::{founded_with, refusal_of, replace, restart_with, roll_out, start};
use crate::harness::{Cluster, NYC, call, copy_folder, get, read, roost, until};

const HALL: &str = "gig@nyc1";

#[tokio::test]
async fn purchases_reconcile_through_a_deploy_a_rollback_and_a_second_deploy() {
    let mut cluster = founded_with("first").await;
    let buyers = [("ann", "nyc2-0"), ("bob", "nyc4-0")];
    let buyers = buyers.map(|(name, gateway)| (name, cluster.roaming_client(gateway)));
    let client = cluster.roaming_client("nyc1-0");
    let hall = client.object("hall", HALL);
    // For each seat, who was told that they have it, and whether the door was to hear of it.
    let (sales, is_over) = (RefCell::new(Vec::new()), Cell::new(false));

    let buy = async |buyer: usize, seat: u32| {
        let (name, client) = &buyers[buyer];
        let args = json!({"seat": seat, "buyer": name});
        match client.object("hall", HALL).call::<bool>("buy", &args).await {
            Ok(reply) => Some((*name, reply.result)),
            Err(error) if error.refusal() == Some("taken") => None,
            Err(error) => panic!("{name} got no answer for seat {seat}: {error}"),
        }
    };
    let purchases = async {
        for seat in (0..).take_while(|_| !is_over.get()) {
            let (one, other) = tokio::join!(buy(0, seat), buy(1, seat));
            sales.borrow_mut().push(one.xor(other).expect("the seat has exactly one buyer"));
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    let deploys = async {
        roll_out(&mut cluster, "second").await;
        let scanned = hall.call::<usize>("scan_all", &()).await.unwrap().result;
        roll_out(&mut cluster, "first").await;
        let strict = cluster.strict_client("nyc1-0");
        until("a rewrite of the scanned tickets waits", async || {
            let all = json!({"from": 0});
            let error = strict.object("hall", HALL).call::<usize>("reprint", &all).await;
            error.unwrap_err().problem().filter(|problem| problem.code == "old_build").map(drop)
        })
        .await;
        let rest = json!({"from": scanned});
        let reprinted = scanned + hall.call::<usize>("reprint", &rest).await.unwrap().result;
        roll_out(&mut cluster, "second").await;
        is_over.set(true);
        (scanned, reprinted)
    };
    let ((), (scanned, reprinted)) = tokio::join!(purchases, deploys);

    let sales = sales.take();
    assert!(0 < scanned && scanned < reprinted && reprinted < sales.len());
    let ticket = |(seat, &(buyer, _)): (usize, &(&str, bool))| {
        let reprints = u32::from((scanned..reprinted).contains(&seat));
        let scanned = (seat < scanned).then_some(true);
        (seat as u32, Ticket { buyer: buyer.into(), reprints, scanned })
    };
    let expected: Vec<_> = sales.iter().enumerate().map(ticket).collect();
    assert_eq!(read::<Vec<(u32, Ticket)>>(&client, "hall", HALL, "tickets").await, expected);
    for (name, _) in buyers {
        let theirs = expected.iter().filter(|(_, ticket)| ticket.buyer == name);
        let theirs: Vec<_> = theirs.map(|&(seat, _)| seat).collect();
        let seats = async || Some(read::<Vec<u32>>(&client, "account", name, "seats").await);
        let all_told = async || seats().await.filter(|seats| seats.len() >= theirs.len());
        assert_eq!(until("the account has heard of every sale", all_told).await, theirs);
    }
    let guests = sales.iter().filter(|(_, is_expected)| *is_expected).count();
    let counted = async || Some(read::<usize>(&client, "door", "main", "guests").await);
    let all_told = async || counted().await.filter(|&counted| counted >= guests);
    assert_eq!(until("the door has heard of every guest", all_told).await, guests);
}

#[tokio::test]
async fn a_build_that_would_misread_and_the_wrong_binary_never_serve() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let config = cluster.dir().join("nyc1-0").join(CONFIG_FILE);
    let founding = fs::read(&config).unwrap();
    NYC.iter().for_each(|name| start(&mut cluster, name, "first"));
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    let client = cluster.roaming_client("nyc2-0");
    call(&client, "hall", HALL, "buy", json!({"seat": 7, "buyer": "ann"})).await;

    cluster.end(&["nyc1-0"], Signal::TERM).await;
    // The second time the node must learn the shapes from its peers.
    for is_config_stale in [false, true] {
        for (build, reason) in [
            ("wider keys", "`hall.tickets` is stored as Table<u32, _>, and is now Table<u64, _>"),
            ("stock", "it lacks the class `hall`"),
        ] {
            if is_config_stale {
                fs::remove_file(&config).unwrap();
                fs::write(&config, &founding).unwrap();
            }
            let log = refusal_of(&mut cluster, "nyc1-0", build).await;
            assert!(log.contains(reason), "{log}");
        }
    }

    start(&mut cluster, "nyc1-0", "first");
    cluster.until_healthy(&NYC).await;
    let args = json!({"seat": 7, "buyer": "bob"});
    let again = client.object("hall", HALL).call::<bool>("buy", &args).await;
    assert_eq!(again.unwrap_err().refusal(), Some("taken"));
}

#[tokio::test]
async fn what_only_another_build_has_is_retryable_until_it_is_retired() {
    let mut cluster = founded_with("first").await;
    replace(&mut cluster, "nyc5-0", "second").await;
    let fails_with = async |gateway: &str, [class, id, method]: [&str; 3], expected| {
        let client = cluster.strict_client(gateway);
        until(&format!("{class}.{method} at {gateway} is {expected:?}"), async || {
            let error = client.object(class, id).read::<Value>(method, &()).await.err()?;
            error.problem().filter(|it| (it.status, &it.code[..]) == expected).map(drop)
        })
        .await;
    };
    let (class, method) = (["door", "main@nyc1", "guests"], ["hall", HALL, "tickets"]);
    // First the gateway lacks them, and then only the owner.
    for gateway in ["nyc1-0", "nyc5-0"] {
        let waits = |call| fails_with(gateway, call, (503, "old_build"));
        tokio::join!(waits(class), waits(method));
    }
    let client = cluster.strict_client("nyc5-0");
    for (argument, status) in [("scanned", 503), ("scaned", 422)] {
        let args = json!({"seat": 1, "buyer": "ann", argument: true});
        let error = client.object("hall", HALL).call::<bool>("buy", &args).await.unwrap_err();
        assert_eq!(error.problem().map(|problem| problem.status), Some(status), "{error}");
    }
    fails_with("nyc1-0", ["hall", HALL, "tikets"], (404, "no_such_method")).await;

    let nodes = cluster.status().await["nodes"].take();
    let lacks = json!([
        "class door",
        "method scan_all of hall",
        "method tickets of hall",
        "property hall.tickets.scanned",
        "route GET /doors/{door}"
    ]);
    assert_eq!(cluster.status().await["healthy"], false);
    assert_eq!(nodes[0]["build_lacks"], lacks);
    assert!(nodes[0]["build"].as_str().unwrap().starts_with("roost-cli "));
    assert!(cluster.roost(&["status"]).await.ok().contains("It lacks class door"));

    assert!(cluster.roost(&["retire", "dor"]).await.error().contains("no build has had"));
    cluster.roost(&["retire", "door"]).await.ok();
    cluster.roost(&["retire", "hall.tickets()"]).await.ok();
    fails_with("nyc1-0", class, (404, "no_such_class")).await;
    fails_with("nyc1-0", method, (404, "no_such_method")).await;
}

#[tokio::test]
async fn after_a_rollback_nothing_of_the_newer_build_is_refused_for_good_or_erased() {
    let mut cluster = founded_with("first").await;
    restart_with(&mut cluster, "second").await;
    let ticket = json!({"seat": 1, "buyer": "ann", "scanned": true});
    call(&cluster.roaming_client("nyc1-0"), "hall", HALL, "buy", ticket).await;
    restart_with(&mut cluster, "first").await;

    let client = cluster.strict_client("nyc1-0");
    let metrics = client.request_bytes(roost_client::Method::GET, "/metrics", &()).await.unwrap();
    assert!(str::from_utf8(&metrics).unwrap().contains("\nroost_build_lacks 5\n"));
    let status_of = |error: roost_client::Error| error.problem().map(|problem| problem.status);
    for (path, status) in [("/doors/north", 503), ("/dors/north", 404)] {
        let reply = client.request_bytes(roost_client::Method::GET, path, &()).await;
        assert_eq!(reply.err().and_then(status_of), Some(status), "{path}");
    }
    let token = cluster.token(&["user", "ann"]).await;
    let ann = cluster.builder("nyc1-0").token(&token).without_retries().build().unwrap();
    for (argument, status) in [("scanned", 503), ("scaned", 422)] {
        let args = json!({"buyer": "ann", argument: true});
        let reply = ann.object("hall", HALL).read::<usize>("count", &args).await;
        assert_eq!(reply.err().and_then(status_of), Some(status), "{argument}");
    }
    let (hall, seats) = (client.object("hall", HALL), json!({"from": 1, "to": 2}));
    until("the scanned ticket waits to be moved", async || {
        let error = hall.call::<()>("reseat", &seats).await.unwrap_err();
        error.problem().filter(|problem| problem.code == "old_build").map(drop)
    })
    .await;
    cluster.roost(&["retire", "hall.tickets.scanned"]).await.ok();
    until("it is moved", async || hall.call::<()>("reseat", &seats).await.ok()).await;
}

#[tokio::test]
async fn an_export_that_the_cluster_would_misread_is_not_imported() {
    let (source, target) = tokio::join!(founded_with("first"), founded_with("wider keys"));
    call(&source.client("nyc1-0"), "hall", HALL, "buy", json!({"seat": 7, "buyer": "ann"})).await;
    let file = source.dir().join("export.jsonl");
    source.roost(&["export", file.to_str().unwrap()]).await.ok();
    let error = target.roost(&["import", file.to_str().unwrap()]).await.error();
    assert!(error.contains("nothing was imported") && error.contains("`hall.tickets`"), "{error}");
}

/// The configuration and the five data folders of a cluster that Roost 0.1.0 ran and stopped.
const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster-0.1.0");

/// When its hall was written.
const RELEASED_AT_MS: i64 = 1_799_162_336_938;

/// Not yet started.
pub async fn released_cluster(mode: &str) -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let config_in = |folder: &Path| -> Value {
        serde_json::from_slice(&fs::read(folder.join(CONFIG_FILE)).unwrap()).unwrap()
    };
    // Ports and certificates do not keep, so those are today's.
    let (mut config, today) =
        (config_in(RELEASED.as_ref()), config_in(&cluster.dir().join(NYC[0])));
    assert_eq!(config["format"], 1);
    for part in ["id", "addresses", "authorities", "token_keys"] {
        config[part] = today[part].clone();
    }
    config["mode"] = mode.into();
    for name in NYC {
        fs::write(cluster.dir().join(name).join(CONFIG_FILE), config.to_string()).unwrap();
        fs::remove_dir_all(cluster.data_dir(name)).unwrap();
        copy_folder(&Path::new(RELEASED).join(name), &cluster.data_dir(name));
    }
    cluster.roost(&["upgrade-folder", "--yes"]).await.ok();
    cluster
}

#[tokio::test]
async fn a_hall_that_the_first_release_wrote_an_hour_ahead_is_found_asleep_and_keeps_time() {
    let mut cluster = released_cluster("test_bed").await;
    let offset_ms = RELEASED_AT_MS - 3_600_000 - UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let clocks = BTreeMap::from(NYC.map(|name| (name, offset_ms)));
    let faults = json!({"clocks": clocks});
    for name in NYC {
        fs::write(cluster.dir().join(name).join(FAULTS_FILE), faults.to_string()).unwrap();
    }
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    until("it is found with no call to it", async || {
        let found = NYC.map(|name| cluster.metric(name, "roost_objects_ahead_total"));
        join_all(found).await.iter().any(|&count| count > 0.0).then_some(())
    })
    .await;

    let client = cluster.client("nyc3-0");
    let hold = json!({"buyer": "bob", "seats": [0], "ttl_ms": 500});
    call(&client, "seatmap", "hall", "hold", hold).await;
    until("a new hold lapses", async || {
        let counts: Value = read(&client, "seatmap", "hall", "counts").await;
        (counts == json!({"free": 9, "held": 0, "sold": 1})).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_cluster_of_the_first_release_opens_whole_and_takes_the_shapes_of_its_build() {
    let mut cluster = released_cluster("production").await;
    cluster.start(&NYC);
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;

    let client = cluster.client("nyc3-0");
    let counts: Value = read(&client, "seatmap", "hall", "counts").await;
    assert_eq!(counts, json!({"free": 9, "held": 0, "sold": 1}));
    for site in 1..=5 {
        assert_eq!(get(&client, &format!("r@nyc{site}")).await, json!({"site": site}));
    }
    assert!(cluster.roost(&["tenant", "list"]).await.ok().contains("acme"));

    let version = roost(&["--version"]).await.ok();
    let build = version.lines().find_map(|line| line.strip_prefix("app ")).unwrap();
    assert!(build.starts_with("larkspur "));
    assert_eq!(cluster.status().await["nodes"][0]["build"], build);
    cluster.end(&["nyc1-0"], Signal::TERM).await;
    assert!(
        refusal_of(&mut cluster, "nyc1-0", "first").await.contains("lacks the class `seatmap`")
    );
}

#[tokio::test]
async fn a_running_build_adds_its_details_to_the_record_of_an_old_release() {
    let mut cluster = released_cluster("production").await;
    let config = cluster.dir().join("nyc1-0").join(CONFIG_FILE);
    let has_details = || fs::read_to_string(&config).unwrap().contains("\"details\"");
    assert!(!has_details());
    cluster.start(&NYC);
    until("the details are on record", async || has_details().then_some(())).await;
}
