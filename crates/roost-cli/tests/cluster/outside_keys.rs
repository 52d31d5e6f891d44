//! A key from outside the cluster signs for users only, unless an admin says otherwise.

use std::fs;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rcgen::{KeyPair, SigningKey};
use serde_json::{Value, json};

use crate::harness::{Cluster, NYC, call};

pub struct Service(&'static str, KeyPair);

impl Service {
    pub fn new(id: &'static str) -> Self {
        Self(id, KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap())
    }

    pub async fn register(&self, cluster: &Cluster, options: &[&str]) -> Option<String> {
        let (x, file) =
            (URL_SAFE_NO_PAD.encode(self.1.public_key_raw()), cluster.dir().join("jwk"));
        let key = json!({"kid": self.0, "kty": "OKP", "crv": "Ed25519", "x": x});
        fs::write(&file, key.to_string()).unwrap();
        let line = [&["key", "add", "default", file.to_str().unwrap()], options].concat();
        cluster.roost(&line).await.failure()
    }

    fn sign_in(&self, cluster: &mut Cluster, mut claims: Value) {
        (claims["sub"], claims["aud"], claims["exp"]) = ("ann".into(), "roost".into(), 1e10.into());
        let parts = [json!({"alg": "EdDSA", "kid": self.0}), claims];
        let signed = parts.map(|it| URL_SAFE_NO_PAD.encode(it.to_string())).join(".");
        let signature = URL_SAFE_NO_PAD.encode(self.1.sign(signed.as_bytes()).unwrap());
        cluster.target.token = Some(format!("{signed}.{signature}"));
    }

    /// The statuses of a read that is open to users, and of one that is for servers.
    async fn statuses(&self, cluster: &mut Cluster, claims: Value) -> [u16; 2] {
        self.sign_in(cluster, claims);
        let client = cluster.client(NYC[1]);
        let hall = client.object("seatmap", "hall");
        let status = async |method| match hall.read::<Value>(method, &()).await {
            Ok(_) => 200,
            Err(why) => why.problem().unwrap().status,
        };
        [status("counts").await, status("sold").await]
    }
}

const AS_USER: [u16; 2] = [200, 403];
const AS_SERVER: [u16; 2] = [200, 200];

async fn make_hall(cluster: &Cluster) {
    call(&cluster.client(NYC[0]), "seatmap", "hall", "create", json!({"seats": 2})).await;
}

#[tokio::test]
async fn a_second_sign_in_service_shares_the_firsts_names_only_if_that_is_accepted() {
    let (cluster, [first, next, other]) =
        (Cluster::production().await, ["first", "next", "other"].map(Service::new));
    for key in [first, next] {
        assert_eq!(key.register(&cluster, &["--issuer", "one"]).await, None);
    }
    let doubt = other.register(&cluster, &["--issuer", "two"]).await.expect("names may clash");
    assert!(doubt.contains("--accept shared-names"), "{doubt}");
    let accepted = ["--issuer", "two", "--accept", "shared-names"];
    assert_eq!(other.register(&cluster, &accepted).await, None);
}

#[tokio::test]
async fn a_sign_in_services_own_claims_give_no_right_and_shut_nobody_out() {
    let (mut cluster, service) = (Cluster::production().await, Service::new("sso"));
    make_hall(&cluster).await;
    assert_eq!(service.register(&cluster, &[]).await, None);
    for value in [json!("server"), json!("admin"), json!("member"), json!(["buyer"]), json!(null)] {
        for claims in [json!({"role": value}), json!({"tenant": value})] {
            assert_eq!(service.statuses(&mut cluster, claims.clone()).await, AS_USER, "{claims}");
        }
    }
    for (servers, expected) in [("yes", AS_SERVER), ("no", AS_USER)] {
        cluster.roost(&["key", "set", "sso", "--servers", servers]).await.ok();
        assert_eq!(service.statuses(&mut cluster, json!({"role": "server"})).await, expected);
    }
}

#[tokio::test]
async fn a_key_of_0_4_goes_on_signing_for_servers_only_once_an_operator_says_so() {
    let mut cluster = Cluster::production().await;
    make_hall(&cluster).await;
    let [own, outside] = ["own", "sso"].map(Service::new);
    for service in [&own, &outside] {
        assert_eq!(service.register(&cluster, &["--servers"]).await, None);
    }
    cluster.end(&NYC, rustix::process::Signal::TERM).await;
    for path in NYC.map(|name| cluster.dir().join(name).join("charter.json")) {
        let mut config: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        config["map"]["wire_version"] = 7.into();
        fs::write(path, config.to_string()).unwrap();
    }
    let notice = cluster.roost(&["upgrade-folder"]).await.error();
    assert!(notice.contains(r#"`roost key set "sso" --servers yes`"#), "{notice}");
    cluster.roost(&["upgrade-folder", "--yes"]).await.ok();
    cluster.start(&NYC);
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;

    let server = || json!({"role": "server"});
    // As a user, a server that repeats a keyed write would have it applied again.
    own.sign_in(&mut cluster, server());
    let client = cluster.strict_client(NYC[1]);
    let refusal = client.object("seatmap", "hall").read::<Value>("counts", &()).await.unwrap_err();
    assert!(refusal.problem().unwrap().detail.contains("signs for servers"), "{refusal}");
    assert_eq!(outside.statuses(&mut cluster, json!({})).await, AS_USER);
    cluster.roost(&["key", "set", "own", "--servers", "yes"]).await.ok();
    let refusal = cluster.roost(&["finish-upgrade"]).await.error();
    assert!(refusal.contains("sso") && !refusal.contains("own"), "{refusal}");
    cluster.roost(&["key", "set", "sso", "--servers", "no"]).await.ok();
    cluster.roost(&["finish-upgrade"]).await.ok();
    assert_eq!(outside.statuses(&mut cluster, server()).await, AS_USER);
    assert_eq!(own.statuses(&mut cluster, server()).await, AS_SERVER);
}
