//! Makes the requests of a deployed app's `fetch`, and those for a tenant's key sets. They go to public
//! addresses, unless the operator allows more.
//!
//! Each request looks its host up and is checked afresh. It then goes to one of the addresses that were
//! checked, whether on a new connection or a kept one, so a name cannot change in between. A redirect is
//! not followed, and no write that may have been received is sent again. A read is, on a new connection, if
//! it has crossed the closing of a kept one.

mod connection;
mod kept;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::header::{ACCEPT, CONTENT_LENGTH, HOST, TRANSFER_ENCODING, USER_AGENT};
use http::{HeaderValue, Request, Response, StatusCode};
use http_body_util::Full;
use roost_config::{ClusterConfig, Mode, NodeFolder, Settings};
use roost_process::descriptors::Descriptors;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::sync::watch;
use tokio_rustls::TlsConnector;

use self::connection::{Connection, Unanswered};
use self::kept::{Kept, Origin};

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
    kept: Arc<Kept>,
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
        let kept = Kept::new(Descriptors::of_process().effects);
        Self { configs: folder.configs(), own_settings, tls: tls.into(), kept }
    }

    fn guard_of(&self, tenant: &str) -> Guard {
        let config = self.configs.borrow();
        Guard {
            private_hosts: config.settings.private_hosts(tenant, &self.own_settings).to_vec(),
            allows_loopback: config.mode == Mode::Dev,
        }
    }

    /// Whether the operator has vouched for the network between the nodes and this host.
    pub fn is_private(&self, tenant: &str, host: &str) -> bool {
        let guard = self.guard_of(tenant);
        guard.allows_loopback || guard.lists(host)
    }

    pub async fn send(self, tenant: String, request: Request<Bytes>) -> Result<Response<Bytes>> {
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
        head.headers.entry(USER_AGENT).or_insert(HeaderValue::from_static("roost"));
        head.headers.entry(ACCEPT).or_insert(HeaderValue::from_static("*/*"));
        let mut request = Request::from_parts(head, Full::new(body));

        let origin = Origin { tenant, is_secure, server: roost_dns::host_and_port(&url) };
        let addresses = roost_dns::SERVERS.resolve(&origin.server).await?;
        self.guard_of(&origin.tenant).check(authority.host(), &addresses)?;
        let mut may_reuse = true;
        loop {
            let kept = may_reuse.then(|| self.kept.take(&origin, &addresses)).flatten();
            let (is_new, mut connection) = match kept {
                Some(kept) => (false, kept),
                None => (true, self.connect(authority.host(), is_secure, &addresses).await?),
            };
            let repeat = (!is_new && request.method().is_safe()).then(|| request.clone());
            let ended = connection.exchange(request).await;
            if let Some(repeat) = repeat.filter(|_| may_have_crossed_closing(&ended)) {
                (request, may_reuse) = (repeat, false);
                continue;
            }
            match ended {
                Ok(response) => {
                    self.kept.keep(origin, connection, kept::lifetime(response.headers()));
                    return Ok(response);
                }
                Err(Unanswered::Unsent(unsent)) if !is_new => request = *unsent,
                Err(Unanswered::Unsent(_)) => bail!("the server closed the connection at once"),
                Err(Unanswered::Closed(why)) => return Err(why.into()),
                Err(Unanswered::Failed(why)) => return Err(why),
            }
        }
    }

    async fn connect(&self, host: &str, is_secure: bool, to: &[SocketAddr]) -> Result<Connection> {
        let roost_dns::Dialled { address, socket, .. } = roost_dns::dial(to.to_vec()).await?;
        if !is_secure {
            return Connection::over(socket, address).await;
        }
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        Connection::over(self.tls.connect(name, socket).await?, address).await
    }
}

/// Some servers write a 408 as they close an idle connection.
fn may_have_crossed_closing(ended: &Result<Response<Bytes>, Unanswered>) -> bool {
    match ended {
        Ok(response) => response.status() == StatusCode::REQUEST_TIMEOUT,
        Err(unanswered) => matches!(unanswered, Unanswered::Closed(_)),
    }
}

#[cfg(feature = "typescript")]
impl roost_sandbox::Fetch for GuardedFetch {
    /// Two tenants may run one loaded release, so this goes by whose handler is running.
    fn fetch(
        &self,
        request: Request<Bytes>,
    ) -> futures_util::future::BoxFuture<'static, Result<Response<Bytes>, roost_sdk::EffectError>>
    {
        let (fetcher, tenant) =
            (self.clone(), super::running::RUNNING_FOR.try_with(|it| it.name.clone()));
        Box::pin(async {
            let tenant = tenant?;
            // A route could charge or mail as well as an effect.
            if fetcher.configs.borrow().map.holds_effects(&tenant) {
                return Err("a restored copy calls no outside service until `roost resume`".into());
            }
            fetcher.send(tenant, request).await.map_err(|why| format!("{why:#}").into())
        })
    }
}

impl Guard {
    fn lists(&self, host: &str) -> bool {
        self.private_hosts.iter().any(|it| it.eq_ignore_ascii_case(host))
    }

    fn check(&self, host: &str, addresses: &[SocketAddr]) -> Result<()> {
        let is_open = |it: IpAddr| is_public(it) || self.allows_loopback && it.is_loopback();
        ensure!(
            addresses.iter().all(|it| is_open(it.ip().to_canonical())) || self.lists(host),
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
    use super::*;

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
