//! `roost changes --postgres`, against a real server that has TLS and a password.

use std::fs::Permissions;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use roost_client::Method;
use rustix::process::{Pid, Signal, getuid, kill_process};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

use super::changes::{Rows, backed_up, follower, name_of, rows_of};
use crate::harness::{Cluster, Ran, Writers, call, put, until};

/// PostgreSQL does not run as root.
const NOBODY: u32 = 65534;

struct Postgres {
    folder: TempDir,
    port: String,
    process: Option<Child>,
}

impl Postgres {
    /// The cluster keeps its port from other tests.
    async fn create(cluster: &mut Cluster, encoding: &str) -> Self {
        let port = cluster.free_address().rsplit(':').next().unwrap().into();
        let mut server = Self { folder: tempfile::tempdir().unwrap(), port, process: None };
        let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        server.write("server.crt", &identity.cert.pem());
        server.write("server.key", &identity.signing_key.serialize_pem());
        server.write("hba.conf", "local all all trust\nhostssl all all 127.0.0.1/32 scram-sha-256");
        give_away(server.folder.path());
        let options = ["-D", "data", "-U", "admin", "-E", encoding, "--no-locale", "--no-sync"];
        assert!(server.command("initdb").args(options).status().unwrap().success());
        server.start().await;
        let user = "create user feed password 'p@ss'; grant create on database postgres to feed";
        server.admin().await.batch_execute(user).await.unwrap();
        server
    }

    fn write(&self, name: &str, contents: &str) {
        let file = self.folder.path().join(name);
        std::fs::write(&file, contents).unwrap();
        std::fs::set_permissions(&file, Permissions::from_mode(0o600)).unwrap();
        give_away(&file);
    }

    /// From Debian's folder for it, or else from the path.
    fn command(&self, program: &str) -> Command {
        let versions = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let found =
            versions.map(|it| it.path().join("bin")).filter(|it| it.join("initdb").exists());
        let mut command = Command::new(found.max().unwrap_or_else(PathBuf::new).join(program));
        command.current_dir(&self.folder).stdout(Stdio::null());
        if getuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    async fn start(&mut self) {
        let (mut command, folder) = (self.command("postgres"), self.folder.path().display());
        command.args(["-D", "data", "-h", "127.0.0.1", "-l", "-p", &self.port]);
        for (setting, file) in [
            ("unix_socket_directories", ""),
            ("hba_file", "hba.conf"),
            ("ssl_cert_file", "server.crt"),
            ("ssl_key_file", "server.key"),
        ] {
            command.arg(format!("--{setting}={folder}/{file}"));
        }
        self.process = Some(command.spawn().unwrap());
        self.admin().await;
    }

    /// As in a crash: nothing is finished, and the next start recovers from the log.
    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = kill_process(Pid::from_child(&process), Signal::QUIT);
            _ = process.wait();
        }
    }

    fn url(&self) -> String {
        let (port, folder) = (&self.port, self.folder.path().display());
        format!("postgres://feed:p%40ss@localhost:{port}/postgres?sslrootcert={folder}/server.crt")
    }

    async fn admin(&self) -> Client {
        let (port, folder) = (&self.port, self.folder.path().display());
        let place = format!("host={folder} port={port} user=admin dbname=postgres");
        let connect = async || tokio_postgres::connect(&place, NoTls).await.ok();
        let (client, connection) = until("PostgreSQL serves", connect).await;
        tokio::spawn(connection);
        client
    }

    /// Each row of the answer, as JSON.
    async fn query(&self, query: &str) -> Option<Vec<Value>> {
        let query = format!("select row_to_json(it)::text from ({query}) it");
        let rows = self.admin().await.query(&query, &[]).await.ok()?;
        Some(rows.iter().map(|row| serde_json::from_str(row.get(0)).unwrap()).collect())
    }

    async fn rows(&self) -> Rows {
        let mut all = Rows::new();
        for it in self.query("select unnest(classes) as class from roost._feed").await.unwrap() {
            let class = it["class"].as_str().unwrap();
            let query = format!("select '{class}' as class, * from roost.\"{class}\"");
            for mut row in self.query(&query).await.unwrap() {
                assert_eq!(all.insert(name_of(&row), row["value"].take()), None);
            }
        }
        all
    }

    async fn until_it_has(&self, time: &str) {
        let query = format!("select 1 from roost._feed where time >= '{time}'");
        until("the tables have that time", async || self.query(&query).await?.pop()).await;
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.kill();
    }
}

fn give_away(path: &Path) {
    if getuid().is_root() {
        chown(path, Some(NOBODY), Some(NOBODY)).unwrap();
    }
}

async fn sync(cluster: &Cluster, url: &str, options: &[&str]) -> Ran {
    cluster.roost(&[&["changes", "--postgres", url], options].concat()).await
}

#[tokio::test]
#[ignore = "needs PostgreSQL: Debian's package, or `initdb` on the path"]
async fn the_tables_match_the_cluster_after_readers_nodes_and_the_database_are_killed() {
    let mut cluster = Cluster::test_bed().await;
    let (mut server, _store) =
        (Postgres::create(&mut cluster, "UTF8").await, backed_up(&cluster).await);
    let (client, url) = (cluster.roaming_client("nyc2-0"), server.url());
    let writers = Writers::start(&cluster, &["nyc1-0", "nyc2-0"]);
    for (round, site) in ["nyc3", "nyc4", "nyc1"].into_iter().enumerate() {
        let mut reader = follower(&cluster, &["--postgres", &url], Stdio::null());
        for cart in ["kept", "deleted", "put-back"] {
            call(&client, "cart", cart, "add", json!({"item": site, "qty": 1})).await;
        }
        let then = super::moment().await;
        server.until_it_has(&then).await;
        server.kill();
        call(&client, "cart", "put-back", "add", json!({"item": "undone", "qty": round + 1})).await;
        cluster.roost(&["restore", "cart", "put-back", "--at", &then]).await.ok();
        call(&client, "cart", "kept", "remove", json!({"item": "nyc3"})).await;
        client.object("cart", "deleted").delete().await.unwrap();
        cluster.roost(&["move", "log", "shared", site]).await.ok();
        let victim = [format!("{site}-0")];
        cluster.kill(&victim).await;
        writers.make_progress(20).await;
        let missed = super::moment().await;
        server.start().await;
        cluster.start(&victim);
        cluster.until_healthy(&victim).await;
        server.until_it_has(&missed).await;
        reader.kill().await.unwrap();
    }
    writers.verify(&client).await;
    sync(&cluster, &url, &[]).await.ok();
    let rows = rows_of(&cluster, &[]).await;
    assert!(rows.len() > 100 && server.rows().await == rows);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: Debian's package, or `initdb` on the path"]
async fn a_resync_replaces_every_row_and_a_second_reader_is_refused() {
    let mut cluster = Cluster::test_bed().await;
    let (server, store) = (Postgres::create(&mut cluster, "UTF8").await, backed_up(&cluster).await);
    let (client, url) = (cluster.client("nyc1-0"), server.url());
    let untrusted = url.split('?').next().unwrap().to_owned() + "?sslmode=require";
    assert!(sync(&cluster, &untrusted, &[]).await.error().contains("sslrootcert"));
    put(&client, "gone", 1).await;
    let mut reader = follower(&cluster, &["--postgres", &url], Stdio::null());
    server.until_it_has(&super::moment().await).await;
    let view = "create view ids as select id from roost.register; drop table roost.cart";
    server.admin().await.batch_execute(view).await.unwrap();
    assert!(sync(&cluster, &url, &[]).await.error().contains("another reader"));

    cluster.roost(&["backup", "stop"]).await.ok();
    client.object("register", "gone").delete().await.unwrap();
    call(&client, "cart", "new", "add", json!({"item": "hat", "qty": 1})).await;
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    assert!(!reader.wait().await.unwrap().success());
    assert_eq!(server.query("select * from ids").await.unwrap(), [json!({"id": "gone"})]);
    sync(&cluster, &url, &["--resync"]).await.ok();
    assert_eq!(server.rows().await, rows_of(&cluster, &[]).await);
    assert_eq!(server.query("select * from ids").await.unwrap(), [Value::Null; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: Debian's package, or `initdb` on the path"]
async fn tenants_with_the_same_ids_stay_apart() {
    let mut cluster = Cluster::production().await;
    let (server, _store) =
        (Postgres::create(&mut cluster, "UTF8").await, backed_up(&cluster).await);
    cluster.roost(&["tenant", "set", "rival", "--compiled-in", "yes"]).await.ok();
    let token = cluster.token(&["server", "shop", "--tenant", "rival"]).await;
    let (ours, theirs) = (cluster.client("nyc1-0"), cluster.builder("nyc1-0").token(token).build());
    let (theirs, url) = (theirs.unwrap(), server.url());
    put(&ours, "r", "ours").await;
    put(&theirs, "r", "theirs").await;
    let before = super::moment().await;
    put(&ours, "later", "ours").await;
    ours.object("register", "r").delete().await.unwrap();
    sync(&cluster, &url, &["--from", &before]).await.ok();
    assert_eq!(server.rows().await, rows_of(&cluster, &[]).await);
    sync(&cluster, &url, &["--from", &before, "--tenant", "rival", "--schema", "rival"]).await.ok();
    let rows = server.query("select tenant, value from rival.register").await.unwrap();
    assert_eq!(rows, [json!({"tenant": "rival", "value": "theirs"})]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: Debian's package, or `initdb` on the path"]
async fn no_text_of_a_user_stops_the_feed_or_is_lost() {
    tokio::join!(store_odd_texts("UTF8"), store_odd_texts("SQL_ASCII"));
}

async fn store_odd_texts(encoding: &str) {
    const ID: &str = "'); drop table roost.register; -- \\ \" é";
    let mut cluster = Cluster::test_bed().await;
    let (server, _store) =
        (Postgres::create(&mut cluster, encoding).await, backed_up(&cluster).await);
    let client = cluster.client("nyc1-0");
    put(&client, ID, json!({"name": "a\0b", "text": "\\u0000", "count": u64::MAX})).await;
    let long = |last| String::from_iter((0..3000).map(|_| fastrand::alphanumeric()).chain([last]));
    let items = ["\0".into(), "\u{fffd}".into(), long('a'), long('b')];
    for item in &items {
        call(&client, "cart", "c", "add", json!({"item": item, "qty": 1})).await;
    }
    let huge = RawValue::from_string(r#"{"value":1e999999}"#.into()).unwrap();
    let is_stored =
        client.request_bytes(Method::POST, "/v1/objects/register/huge/put", &huge).await.is_ok();
    let escaped = RawValue::from_string(r#"{"value":"\u00e9\ud83d\ude00"}"#.into()).unwrap();
    client.request_bytes(Method::POST, "/v1/objects/register/z/put", &escaped).await.unwrap();
    sync(&cluster, &server.url(), &["--schema", "back \"office\""]).await.ok();

    let query = async |what: &str, class: &str, rest: &str| {
        let query = format!("select {what} from \"back \"\"office\"\"\".{class} {rest}");
        server.query(&query).await.unwrap()
    };
    let found = query("id, value, exact", "register", "where value is not null order by id").await;
    let mended = json!({"name": "a\u{fffd}b", "text": "\\u0000", "count": u64::MAX});
    assert_eq!((&found[0]["id"], &found[0]["value"]), (&json!(ID), &mended));
    let exact: Value = serde_json::from_str(found[0]["exact"].as_str().unwrap()).unwrap();
    assert_eq!(exact["name"], "a\0b");
    assert_eq!(found[1], json!({"id": "z", "value": "é😀", "exact": null}));
    let unfit = query("exact", "register", "where value is null").await;
    assert_eq!(unfit, Vec::from_iter(is_stored.then(|| json!({"exact": "1e999999"}))));
    let mut keys = items.map(|item| json!({"key": item.replace('\0', "\u{fffd}")}));
    keys.sort_by_key(Value::to_string);
    assert_eq!(query("key", "cart", "order by key").await, keys);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: Debian's package, or `initdb` on the path"]
async fn a_row_that_an_operators_index_refuses_holds_up_no_other() {
    let mut cluster = Cluster::test_bed().await;
    let (server, _store) =
        (Postgres::create(&mut cluster, "UTF8").await, backed_up(&cluster).await);
    let (client, url) = (cluster.client("nyc1-0"), server.url());
    put(&client, "long", json!({"email": "short at first"})).await;
    sync(&cluster, &url, &[]).await.ok();
    let indexes = "create unique index on roost.register ((value->>'email')); \
        create index on roost.register (((value->>'age')::int)); create index on roost.cart (key)";
    server.admin().await.batch_execute(indexes).await.unwrap();
    let long = String::from_iter((0..3000).map(|_| fastrand::alphanumeric()));
    let values = [
        ("long", json!({"email": long})),
        ("odd", json!({"age": "old"})),
        ("plain", json!({"email": "zoe@example.com"})),
    ];
    for (id, value) in &values {
        put(&client, id, value).await;
    }
    call(&client, "cart", "c", "add", json!({"item": long, "qty": 1})).await;
    let [long_value, odd, plain] = values.map(|it| it.1);
    let registers = [(Value::Null, long_value), (Value::Null, odd), (plain, Value::Null)];
    let registers = registers.map(|(value, exact)| json!({"value": value, "exact": exact}));
    for options in [&[][..], &["--resync"]] {
        assert!(sync(&cluster, &url, options).await.remarks().contains(r#""odd""#));
        let query = "select value, exact::jsonb from roost.register order by id";
        assert_eq!(server.query(query).await.unwrap(), registers);
        let carts = server.query("select key, exact_key, exact from roost.cart").await.unwrap();
        assert_eq!(carts, [json!({"key": null, "exact_key": long, "exact": "1"})]);
    }
    // A constraint is the operator's own order to refuse the row.
    put(&client, "twin", json!({"email": "zoe@example.com"})).await;
    assert!(sync(&cluster, &url, &[]).await.error().contains(r#""twin""#));
}

#[tokio::test]
#[ignore = "needs PostgreSQL: Debian's package, or `initdb` on the path"]
async fn it_writes_to_a_database_that_publishes_all_its_tables() {
    let mut cluster = Cluster::test_bed().await;
    let (server, _store) =
        (Postgres::create(&mut cluster, "UTF8").await, backed_up(&cluster).await);
    // The second is as an earlier release left its table.
    for (value, order) in [
        "create publication everything for all tables",
        "alter table roost._feed replica identity default",
    ]
    .into_iter()
    .enumerate()
    {
        server.admin().await.batch_execute(order).await.unwrap();
        put(&cluster.client("nyc1-0"), "r", value).await;
        sync(&cluster, &server.url(), &[]).await.ok();
        assert_eq!(server.rows().await, rows_of(&cluster, &[]).await);
    }
}
