//! Makes the requests of a deployed app's `fetch`, to public addresses unless the operator allows more.
//!
//! The addresses that are checked are the ones that are dialled, so a name cannot change in between. A
//! redirect is not followed, and no connection is used twice.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::header::{CONTENT_LENGTH, HOST, TRANSFER_ENCODING};
use http::{Request, Response};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper_util::rt::TokioIo;
use roost_config::{ClusterConfig, Mode, NodeFolder, Settings};
use roost_sandbox::Fetch;
use roost_sdk::EffectError;
use roost_sdk::limits::RESULT_BYTES;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio_rustls::TlsConnector;

use super::running::{RUNNING_FOR, Tenant};

const MAX_HEADERS: usize = 1000;

/// Networks that are private, local, shared, reserved or for groups, each with its prefix's length.
const NOT_PUBLIC: [([u8; 4], u32); 13] = [
    ([0, 0, 0, 0], 8),
    ([10, 0, 0, 0], 8),
    ([100, 64, 0, 0], 10),
    ([127, 0, 0, 0], 8),
    ([169, 254, 0, 0], 16),
    ([172, 16, 0, 0], 12),
    ([192, 0, 0, 0], 24),
    ([192, 0, 2, 0], 24),
    ([192, 168, 0, 0], 16),
    ([198, 18, 0, 0], 15),
    ([198, 51, 100, 0], 24),
    ([203, 0, 113, 0], 24),
    ([224, 0, 0, 0], 3),
];

#[derive(Clone)]
pub struct GuardedFetch {
    configs: watch::Receiver<Arc<ClusterConfig>>,
    own_settings: Arc<Settings>,
    tls: TlsConnector,
}

struct Guard {
    private_hosts: Vec<String>,
    /// Under `roost dev`, where an app's services are mocks on the same machine.
    allows_loopback: bool,
}

impl GuardedFetch {
    pub fn of(folder: &NodeFolder) -> Self {
        let roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
        let tls = ClientConfig::builder_with_provider(roost_tls::provider_for_any_server())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions");
        let tls = Arc::new(tls.with_root_certificates(roots).with_no_client_auth());
        let own_settings = folder.settings.clone().into();
        Self { configs: folder.configs(), own_settings, tls: tls.into() }
    }

    /// Two tenants may run one loaded release, so this goes by whose handler is running.
    fn guard_of_running_handler(&self) -> Guard {
        let config = self.configs.borrow();
        let hosts_of = |tenant: &Arc<Tenant>| {
            config.settings.private_hosts(&tenant.name, &self.own_settings).to_vec()
        };
        Guard {
            private_hosts: RUNNING_FOR.try_with(hosts_of).unwrap_or_default(),
            allows_loopback: config.mode == Mode::Dev,
        }
    }

    async fn send(self, guard: Guard, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let (mut head, body) = request.into_parts();
        let url = std::mem::take(&mut head.uri);
        let is_secure = match url.scheme_str() {
            Some("https") => true,
            Some("http") => false,
            _ => bail!("a URL starts with https:// or http://"),
        };
        let authority = url.authority().context("the URL has no host")?;
        ensure!(!authority.as_str().contains('@'), "a URL may not hold a name or a password");
        head.uri = url.path_and_query().map_or("/", |it| it.as_str()).parse()?;
        // The app may not name another host at that address, nor say that its body ends elsewhere.
        head.headers.insert(HOST, authority.as_str().parse()?);
        head.headers.remove(TRANSFER_ENCODING);
        head.headers.remove(CONTENT_LENGTH);
        if body.is_empty() && ["POST", "PUT", "PATCH"].contains(&head.method.as_str()) {
            head.headers.insert(CONTENT_LENGTH, 0.into());
        }
        let request = Request::from_parts(head, Full::new(body));

        let addresses = roost_dns::SERVERS.resolve(&roost_dns::host_and_port(&url)).await?;
        guard.check(authority.host(), &addresses)?;
        let socket = roost_dns::dial(addresses).await?.socket;
        if !is_secure {
            return exchange(socket, request).await;
        }
        let name = ServerName::try_from(authority.host().trim_matches(['[', ']']).to_owned())?;
        exchange(self.tls.connect(name, socket).await?, request).await
    }
}

impl Fetch for GuardedFetch {
    fn fetch(
        &self,
        request: Request<Bytes>,
    ) -> BoxFuture<'static, Result<Response<Bytes>, EffectError>> {
        let sending = self.clone().send(self.guard_of_running_handler(), request);
        Box::pin(async { sending.await.map_err(|why| format!("{why:#}").into()) })
    }
}

/// It spawns no task, so dropping it closes the connection.
async fn exchange(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<Full<Bytes>>,
) -> Result<Response<Bytes>> {
    let mut http1 = hyper::client::conn::http1::Builder::new();
    http1.max_headers(MAX_HEADERS).allow_obsolete_multiline_headers_in_responses(true);
    let (mut sender, connection) = http1.handshake(TokioIo::new(socket)).await?;
    let answer = async move {
        let (head, body) = sender.send_request(request).await?.into_parts();
        match Limited::new(body, RESULT_BYTES).collect().await {
            Ok(body) => Ok(Response::from_parts(head, body.to_bytes())),
            Err(why) if why.is::<LengthLimitError>() => {
                bail!("an answer has at most {} MiB", RESULT_BYTES >> 20)
            }
            Err(why) => Err(anyhow!(why).context("the answer broke off")),
        }
    };
    // A connection that breaks fails the answer too.
    let carry = async {
        drop(connection.await);
        std::future::pending().await
    };
    tokio::select! { answer = answer => answer, never = carry => never }
}

impl Guard {
    fn check(&self, host: &str, addresses: &[SocketAddr]) -> Result<()> {
        let is_open = |it: IpAddr| is_public(it) || self.allows_loopback && it.is_loopback();
        ensure!(
            addresses.iter().all(|it| is_open(it.ip().to_canonical()))
                || self.private_hosts.iter().any(|it| it.eq_ignore_ascii_case(host)),
            "`{host}` has an address that is not public, and is not among the tenant's `private_hosts`"
        );
        Ok(())
    }
}

fn is_public(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => !NOT_PUBLIC.iter().any(|&(network, length)| {
            (address.to_bits() ^ Ipv4Addr::from(network).to_bits()) >> (32 - length) == 0
        }),
        // Global addresses, but for the tunnels to IPv4 and the blocks for protocols and examples.
        IpAddr::V6(address) => match address.segments() {
            [0x2002, ..] | [0x2001, ..0x200 | 0xdb8, ..] => false,
            [first, ..] => first >> 13 == 1,
        },
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    async fn read(answer: String) -> Result<Response<Bytes>> {
        let (ours, mut theirs) = duplex(1 << 16);
        let serve = async move {
            theirs.read_u8().await.unwrap();
            theirs.write_all(answer.as_bytes()).await.unwrap();
        };
        tokio::join!(exchange(ours, Request::default()), serve).0
    }

    #[tokio::test]
    async fn an_answer_may_have_many_or_folded_headers_and_one_that_is_cut_says_so() {
        let fields = "x-many: 1\r\n".repeat(120) + "x-folded: a\r\n b\r\ncontent-length: 2\r\n";
        let with_body = |body| read(format!("HTTP/1.1 200 OK\r\n{fields}\r\n{body}"));
        assert_eq!(with_body("ok").await.unwrap().headers()["x-folded"], "a b");
        assert_eq!(with_body("o").await.unwrap_err().to_string(), "the answer broke off");
    }

    /// It opens no socket.
    fn admits(guard: &Guard, host: &str, addresses: &[&str]) -> bool {
        let addresses = addresses.iter().map(|it| SocketAddr::new(it.parse().unwrap(), 443));
        guard.check(host, &Vec::from_iter(addresses)).is_ok()
    }

    #[test]
    fn only_public_addresses_are_open_unless_the_operator_names_the_host() {
        let guard = Guard { private_hosts: vec!["Bank.test".into()], allows_loopback: false };
        for public in ["11.0.0.1", "172.32.0.1", "100.128.0.1", "2606::1", "::ffff:11.0.0.1"] {
            assert!(admits(&guard, "shop.test", &[public]), "{public}");
        }
        let v4 = "0.0.0.0 10.1.2.3 100.64.0.1 127.0.0.2 169.254.1.1 172.31.0.1 192.168.0.1 255.255.255.255";
        let v6 =
            ":: ::1 ::ffff:10.0.0.1 64:ff9b::a00:1 2002:a00:1:: 2001::1 fc00::1 fe80::1 ff02::1";
        for closed in v4.split(' ').chain(v6.split(' ')) {
            assert!(!admits(&guard, "shop.test", &["11.0.0.1", closed]), "{closed}");
            assert!(admits(&guard, "bank.test", &[closed]), "{closed}");
        }
    }

    #[test]
    fn each_closed_network_ends_where_it_should() {
        let edges = "10.0.0.0-10.255.255.255 100.64.0.0-100.127.255.255 127.0.0.0-127.255.255.255 \
            169.254.0.0-169.254.255.255 172.16.0.0-172.31.255.255 192.168.0.0-192.168.255.255 \
            198.18.0.0-198.19.255.255";
        for (first, last) in edges.split(' ').map(|it| it.split_once('-').unwrap()) {
            let [low, high] = [first, last].map(|it| it.parse::<Ipv4Addr>().unwrap().to_bits());
            let around = [low - 1, low, high, high + 1].map(Ipv4Addr::from_bits);
            assert_eq!(
                around.map(|it| is_public(it.into())),
                [true, false, false, true],
                "{first}"
            );
        }
    }

    #[test]
    fn a_dev_cluster_reaches_its_own_machine_and_no_other_private_address() {
        let guard = Guard { private_hosts: Vec::new(), allows_loopback: true };
        assert!(admits(&guard, "localhost", &["127.0.0.1", "::1"]));
        assert!(!admits(&guard, "printer", &["192.168.0.9"]));
    }
}
