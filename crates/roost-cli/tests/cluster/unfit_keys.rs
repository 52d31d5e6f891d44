//! Keys that are exposed, or meant for something else, are refused.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde_json::json;

use crate::harness::{Cluster, NYC};

/// The operator's token key has mode 640.
#[tokio::test]
async fn a_secret_that_its_group_can_read_is_refused() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let is_refused = async |mode| {
        let key = cluster.dir().join("operator/token.key");
        fs::set_permissions(key, Permissions::from_mode(mode)).unwrap();
        cluster.roost(&["token", "server", "shop"]).await.failure().is_some()
    };
    assert!(!is_refused(0o600).await && is_refused(0o604).await);
    assert!(is_refused(0o640).await, "other users of its group can read it");
}

/// A tenant's RSA key says that it is for encryption.
#[tokio::test]
async fn a_key_that_is_not_for_signatures_is_not_trusted_for_tokens() {
    let cluster = Cluster::production().await;
    let (file, modulus) = (cluster.dir().join("key.json"), URL_SAFE_NO_PAD.encode([0xc5; 256]));
    let add = async |purpose| {
        let key = json!({"kid": purpose, "use": purpose, "kty": "RSA", "n": modulus, "e": "AQAB"});
        fs::write(&file, key.to_string()).unwrap();
        cluster.roost(&["key", "add", "default", file.to_str().unwrap()]).await
    };
    add("sig").await.ok();
    assert!(add("enc").await.failure().is_some(), "it now vouches for tokens");
}

#[tokio::test]
async fn a_key_for_another_algorithm_or_operation_is_not_trusted_for_tokens() {
    let cluster = Cluster::production().await;
    let (file, modulus) = (cluster.dir().join("key.json"), URL_SAFE_NO_PAD.encode([0xc5; 256]));
    let cases =
        [("PS256", "verify", false), ("RS256", "encrypt", false), ("RS256", "verify", true)];
    for (alg, operation, is_taken) in cases {
        let key = json!({"kid": "k", "alg": alg, "key_ops": [operation], "kty": "RSA", "n": modulus, "e": "AQAB"});
        fs::write(&file, key.to_string()).unwrap();
        let added = cluster.roost(&["key", "add", "default", file.to_str().unwrap()]).await;
        assert_eq!(added.failure().is_none(), is_taken, "{key}");
    }
}

/// Kubernetes does this to a volume at each mount, under `fsGroup`.
#[tokio::test]
async fn a_node_starts_on_a_folder_that_is_open_to_its_own_group() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let mut chmod = std::process::Command::new("chmod");
    chmod.args(["-R", "g+rwX"]).args(NYC.map(|name| cluster.dir().join(name)));
    assert!(chmod.status().unwrap().success());
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
}
