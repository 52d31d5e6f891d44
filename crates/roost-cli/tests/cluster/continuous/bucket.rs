//! The same backup in a real S3 server: SeaweedFS, on loopback and with its telemetry off.

use std::process::{Child, Command, Stdio};

use serde_json::json;
use tempfile::TempDir;

use crate::harness::{Cluster, shell, until};

const KEY: [&str; 2] = ["roost", "only-for-this-test"];

struct Seaweed {
    process: Child,
    url: String,
    _folder: TempDir,
}

impl Seaweed {
    /// The cluster keeps its ports from other tests.
    fn start(cluster: &mut Cluster) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let credentials = [json!({"accessKey": KEY[0], "secretKey": KEY[1]})];
        let user = json!({"name": "roost", "credentials": credentials, "actions": ["Admin"]});
        let users = json!({"identities": [user]}).to_string();
        std::fs::write(folder.path().join("users.json"), users).unwrap();
        let mut weed = Command::new(std::env::var("ROOST_WEED").unwrap_or("weed".into()));
        weed.current_dir(&folder).stdout(Stdio::null()).stderr(Stdio::null());
        weed.args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
        weed.args(["-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=30"]);
        weed.args(["-s3", "-s3.config=users.json", "-s3.port.iceberg=0"]);
        weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        let mut address = String::new();
        for part in ["master", "volume", "filer", "s3"] {
            address = cluster.free_address();
            let port: u16 = address.rsplit(':').next().unwrap().parse().unwrap();
            weed.args([format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 1)]);
        }
        Self { process: weed.spawn().unwrap(), url: format!("http://{address}"), _folder: folder }
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[tokio::test]
#[ignore = "needs SeaweedFS: `weed` on the path, or named by ROOST_WEED"]
async fn a_bad_write_is_undone_from_a_bucket() {
    const STORE: &str = "s3://backups/our roost";
    let mut cluster = Cluster::production().await;
    let server = Seaweed::start(&mut cluster);
    cluster.command_environment = vec![
        ("AWS_ENDPOINT_URL_S3", server.url.clone()),
        ("AWS_ACCESS_KEY_ID", KEY[0].into()),
        ("AWS_SECRET_ACCESS_KEY", KEY[1].into()),
        ("AWS_SESSION_TOKEN", String::new()),
    ];
    let make_bucket = format!(
        "curl -sf -m 5 -X PUT --aws-sigv4 aws:amz:us-east-1:s3 -u {} \
         -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' {}/backups",
        KEY.join(":"),
        server.url
    );
    let is_made = async || shell(cluster.dir(), &make_bucket).await.has_succeeded().then_some(());
    until("the bucket is made", is_made).await;
    let start = async |cluster: &Cluster| cluster.roost(&["backup", "start", STORE]).await;
    until("the server takes files", async || start(&cluster).await.has_succeeded().then_some(()))
        .await;

    cluster.command_environment.push(("AWS_SECRET_ACCESS_KEY", "mistyped".into()));
    assert!(start(&cluster).await.error().contains("cannot back up"));
    cluster.command_environment.pop();
    super::undo_a_bad_write(cluster, STORE).await;
}
