//! Certificates are replaced while a node serves, and their ends can be seen coming.

use std::path::Path;

use rcgen::{CertificateParams, KeyPair, date_time_ymd};
use roost_config::{Https, Identity, Mode, expiry_of, files};
use rustix::process::Signal;

use crate::client::Client;
use crate::cluster::{Cluster, eventually};

/// As a public authority would issue it, but trusted by itself.
fn certificate_until(year: i32) -> Identity {
    let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    params.not_after = date_time_ymd(year, 1, 1);
    let key = KeyPair::generate().unwrap();
    Identity { certificate: params.self_signed(&key).unwrap().pem(), key: key.serialize_pem() }
}

/// Its first node shows `public`, which lies in `folder`.
async fn cluster_showing(public: &Identity, folder: &Path) -> Cluster {
    public.save(folder, "public").unwrap();
    let mut cluster = Cluster::plan(Mode::Production, 0.0).launch().await;
    assert!(cluster.stop(0).await);
    let (certificate, key) = (folder.join("public.crt"), folder.join("public.key"));
    cluster.settings[0].https = Some(Https { certificate, key });
    cluster.settings[0].save(&cluster.folder(0)).unwrap();
    cluster.spawn(0);
    until_shown(&cluster, public).await;
    cluster
}

async fn until_shown(cluster: &Cluster, public: &Identity) -> Client {
    let client = Client::new(cluster.settings[0].listen, Some(&public.certificate));
    eventually("the node shows the certificate", async || client.connect().await.is_ok()).await;
    client
}

#[tokio::test]
async fn a_renewed_https_certificate_is_shown_once_both_its_files_are_there() {
    let (folder, [old, new]) = (tempfile::tempdir().unwrap(), [2100, 2101].map(certificate_until));
    let cluster = cluster_showing(&old, folder.path()).await;

    files::write(&folder.path().join("public.crt"), &new.certificate).unwrap();
    eventually("it has read half", async || cluster.log(0).contains("keeping the HTTPS")).await;
    until_shown(&cluster, &old).await;
    new.save(folder.path(), "public").unwrap();
    until_shown(&cluster, &new).await;
}

#[tokio::test]
async fn the_end_of_every_certificate_is_a_metric() {
    let (folder, public) = (tempfile::tempdir().unwrap(), certificate_until(2100));
    let cluster = cluster_showing(&public, folder.path()).await;
    let client = until_shown(&cluster, &public).await;
    let own = Identity::load(&cluster.folder(0), "node").unwrap();
    for (kind, identity) in
        [("node", &own), ("https", &public), ("authority", &cluster.authority.0)]
    {
        let series = format!("roost_certificate_expiry_timestamp_seconds{{kind=\"{kind}\"}}");
        assert_eq!(client.metric(&series).await, expiry_of(&identity.certificate).unwrap() as f64);
    }
}

#[tokio::test]
async fn a_node_outlives_sighup() {
    let mut cluster = Cluster::start().await;
    cluster.signal(0, Signal::HUP);
    assert_eq!(cluster.client(0).add("c@a", 1).await, 1);
    assert!(cluster.stop(0).await);
}
