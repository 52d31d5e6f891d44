//! Reaches PostgreSQL by a URL as `psql` takes it. TLS always checks the certificate and its name.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

/// Each end gives up a peer whose machine has been silent for about twice this.
const SILENCE: Duration = Duration::from_secs(15);
const PROBES: u32 = 3;

pub struct Database {
    config: Config,
    tls: MakeRustlsConnect,
}

impl Database {
    /// No error shows the URL, which may have a password.
    pub fn named(url: &str) -> Result<Self> {
        let is_url = ["postgres://", "postgresql://"].iter().any(|it| url.starts_with(it));
        ensure!(is_url, "--postgres is such as postgres://USER@HOST/NAME");
        // The client lacks some of the options for TLS.
        let (place, query) = url.rsplit_once('?').unwrap_or((url, ""));
        let (mut mode, mut authority, mut others) = (None, None, Vec::new());
        for pair in query.split('&') {
            match form_urlencoded::parse(pair.as_bytes()).next() {
                Some((name, value)) if name == "sslmode" => mode = Some(value),
                Some((name, value)) if name == "sslrootcert" => authority = Some(value),
                _ => others.push(pair),
            }
        }
        let rest = format!("{place}?{}", others.join("&"));
        let config = rest.trim_end_matches('?').parse();
        let mut config: Config = config.context("cannot read the URL of --postgres")?;
        let mode = match mode.as_deref() {
            None if authority.is_none() && is_on_this_machine(&config) => SslMode::Disable,
            None | Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
            Some("prefer") => SslMode::Prefer,
            Some("disable") => SslMode::Disable,
            Some(_) => bail!("sslmode is disable, prefer, require, verify-ca or verify-full"),
        };
        config.ssl_mode(mode);
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        if config.get_application_name().is_none() {
            config.application_name("roost changes");
        }
        config.keepalives_idle(SILENCE).keepalives_interval(SILENCE / PROBES);
        config.keepalives_retries(PROBES);
        // No keepalive is sent while bytes wait for their acknowledgement.
        config.tcp_user_timeout(config.get_tcp_user_timeout().copied().unwrap_or(2 * SILENCE));
        // Or a silent host would use up the time of those after it.
        config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(SILENCE));
        let tls = ClientConfig::builder_with_provider(roost_tls::provider_for_any_server())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(authorities(authority.as_deref())?);
        Ok(Self { config, tls: MakeRustlsConnect::new(tls.with_no_client_auth()) })
    }

    pub async fn connect(&self) -> Result<Client> {
        let patience = self.config.get_connect_timeout().copied().unwrap_or(SILENCE);
        let tries = self.config.get_hosts().len() as u32 + 1;
        let connect = tokio::time::timeout(patience * tries, self.config.connect(self.tls.clone()));
        let (client, connection) = match connect.await.ok().context("it does not answer")? {
            Err(error) if error.to_string().contains("TLS") => Err(error).context(
                "name its authority with `?sslrootcert=FILE`, or go without TLS by `?sslmode=disable`",
            )?,
            connected => connected?,
        };
        // Its errors reach the client's calls.
        tokio::spawn(connection);
        // Or the lock of a reader whose machine has gone would last for hours.
        let (idle, interval) = (SILENCE.as_secs(), (SILENCE / PROBES).as_secs());
        // PostgreSQL has the last setting from release 12 on.
        let unanswered_ms = 2 * SILENCE.as_millis();
        let probe = format!(
            "set tcp_keepalives_idle = {idle}; set tcp_keepalives_interval = {interval}; \
             set tcp_keepalives_count = {PROBES}; \
             select set_config(name, '{unanswered_ms}', false) from pg_settings \
             where name = 'tcp_user_timeout'"
        );
        client.batch_execute(&probe).await?;
        let encoding: String = client.query_one("show server_encoding", &[]).await?.try_get(0)?;
        // The second stores whatever bytes it is given. Any other lacks some of users' letters.
        ensure!(
            ["UTF8", "SQL_ASCII"].contains(&&*encoding),
            "the database's encoding must be UTF8, not {encoding}"
        );
        Ok(client)
    }
}

fn is_on_this_machine(config: &Config) -> bool {
    let is_local = |host: &Host| match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        Host::Unix(_) => true,
    };
    config.get_hosts().iter().all(is_local)
        && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

/// Those of the file alone, or else the system's and the built-in ones.
fn authorities(file: Option<&str>) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    if let Some(file) = file.filter(|&it| it != "system") {
        let read =
            CertificateDer::pem_file_iter(file).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        roots.add_parsable_certificates(read.with_context(|| format!("cannot read {file}"))?);
        ensure!(!roots.is_empty(), "{file} has no certificate");
    } else {
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    }
    Ok(roots)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keepalives are sent only on an idle connection, and a reader's never is for long.
    #[test]
    fn a_silent_machine_is_given_up_though_bytes_are_in_flight_and_the_next_is_tried() {
        let limits = |url| {
            let config = Database::named(url).unwrap().config;
            [config.get_tcp_user_timeout(), config.get_connect_timeout()].map(|it| it.copied())
        };
        assert_eq!(limits("postgres://u@one,two/shop"), [Some(2 * SILENCE), Some(SILENCE)]);
        let own = limits("postgres://u@one/shop?tcp_user_timeout=5000&connect_timeout=5");
        assert_eq!(own, [Some(Duration::from_secs(5)); 2]);
    }

    #[test]
    fn another_machine_is_reached_by_tls_unless_the_url_says_otherwise() {
        for (url, mode) in [
            ("postgres://u:a?b@db.example/shop", SslMode::Require),
            ("postgres://u@localhost,db.example/shop", SslMode::Require),
            ("postgres://u@localhost/shop?sslmode=verify-full&port=1", SslMode::Require),
            ("postgres://u@db.example/shop?sslmode=disable", SslMode::Disable),
            ("postgresql://u@[::1]:5432/shop", SslMode::Disable),
            ("postgres:///shop?host=/run/postgresql", SslMode::Disable),
        ] {
            assert_eq!(Database::named(url).unwrap().config.get_ssl_mode(), mode, "{url}");
        }
        let error = Database::named("postgres://u:secret@db/shop?mistyped=1").err().unwrap();
        let error = format!("{error:#}");
        assert!(error.contains("mistyped") && !error.contains("secret"), "{error}");
    }
}
