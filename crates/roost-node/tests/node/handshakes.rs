//! Crowds of new TLS clients, and clients that come back.

use std::sync::Arc;

use futures_util::future::join_all;
use roost_config::{Https, Identity, Mode};
use rustls::HandshakeKind::{self, Full, Resumed};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, SupportedProtocolVersion};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::client::Client;
use crate::cluster::{Cluster, eventually};

/// The first two nodes show the same certificate, as behind one public name, and the third another.
struct Shop {
    cluster: Cluster,
    public: [Identity; 2],
    _folder: TempDir,
}

impl Shop {
    async fn open() -> Self {
        let folder = TempDir::new().unwrap();
        let public = ["shared", "other"].map(|name| {
            let made = rcgen::generate_simple_self_signed(["shop.test".into(), "127.0.0.1".into()])
                .unwrap();
            let identity =
                Identity { certificate: made.cert.pem(), key: made.signing_key.serialize_pem() };
            identity.save(folder.path(), name).unwrap();
            identity
        });
        let mut cluster = Cluster::plan(Mode::Production, 0.0).launch().await;
        for (node, (name, identity)) in
            [("shared", 0), ("shared", 0), ("other", 1)].into_iter().enumerate()
        {
            assert!(cluster.stop(node).await);
            let [certificate, key] =
                ["crt", "key"].map(|it| folder.path().join(name).with_extension(it));
            cluster.settings[node].https = Some(Https { certificate, key });
            cluster.settings[node].save(&cluster.folder(node)).unwrap();
            cluster.spawn(node);
            let client =
                Client::new(cluster.settings[node].listen, Some(&public[identity].certificate));
            eventually("the node listens", async || client.connect().await.is_ok()).await;
        }
        Self { cluster, public, _folder: folder }
    }

    fn buyer(&self, version: &'static SupportedProtocolVersion) -> TlsConnector {
        let mut roots = RootCertStore::empty();
        for public in &self.public {
            roots
                .add(CertificateDer::from_pem_slice(public.certificate.as_bytes()).unwrap())
                .unwrap();
        }
        let config = ClientConfig::builder_with_provider(roost_tls::provider())
            .with_protocol_versions(&[version])
            .unwrap();
        Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into()
    }

    /// Reads a whole reply, since tickets come after the handshake.
    async fn visit(&self, buyer: &TlsConnector, node: usize, name: &'static str) -> HandshakeKind {
        let socket = TcpStream::connect(self.cluster.settings[node].listen).await.unwrap();
        let mut link = buyer.connect(name.try_into().unwrap(), socket).await.unwrap();
        link.write_all(b"GET /v1/time HTTP/1.1\r\nHost: shop\r\nConnection: close\r\n\r\n")
            .await
            .unwrap();
        link.flush().await.unwrap();
        let mut reply = String::new();
        link.read_to_string(&mut reply).await.unwrap();
        assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
        link.get_ref().1.handshake_kind().unwrap()
    }
}

#[tokio::test]
async fn tls_13_resumes_wherever_the_certificate_is_the_same_and_tls_12_only_where_it_began() {
    let shop = Shop::open().await;
    // A client sends no name to an address, which changes what its ticket holds.
    for name in ["shop.test", "127.0.0.1"] {
        for (version, at_neighbour) in [(&TLS13, Resumed), (&TLS12, Full)] {
            let buyer = shop.buyer(version);
            for (node, expected) in [(0, Full), (0, Resumed), (1, at_neighbour), (2, Full)] {
                assert_eq!(shop.visit(&buyer, node, name).await, expected, "{version:?} at {node}");
            }
        }
    }
}

#[tokio::test]
async fn a_crowd_is_served_whole_past_clients_that_never_finish_their_handshakes() {
    let shop = Shop::open().await;
    let stall = async |nth: usize| {
        let mut socket = TcpStream::connect(shop.cluster.settings[0].listen).await.unwrap();
        // Nothing at all, or the start of a hello.
        socket.write_all(&[22, 3, 1, 2][..nth % 5]).await.unwrap();
        socket
    };
    let mut stalled = join_all((0..50).map(stall)).await;
    let buyers = [(); 300].map(|()| shop.buyer(&TLS13));
    let visits = join_all(buyers.iter().map(|buyer| shop.visit(buyer, 0, "shop.test"))).await;
    assert_eq!(visits, [Full; 300]);
    // They were not waited out, and they are closed in the end.
    assert!(stalled.iter().all(|socket| socket.try_read(&mut [0]).is_err()));
    for socket in &mut stalled {
        assert_eq!(socket.read(&mut [0]).await.unwrap_or(0), 0);
    }
}
