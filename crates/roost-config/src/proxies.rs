//! The proxies whose word a node takes for a client's address.

use std::net::{IpAddr, SocketAddr};

use http::HeaderMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct TrustedProxies(Vec<IpNet>);

impl TrustedProxies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each proxy appends its own peer to `X-Forwarded-For`, and a client may have written the rest. So
    /// this goes back from the end for only as long as a trusted proxy vouches for the entry.
    pub fn client_behind(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        let lines = headers.get_all("x-forwarded-for").iter().rev();
        let mut entries = lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b','));
        let mut client = peer;
        while self.has(client)
            && let Some(earlier) = entries.next().and_then(address_in)
        {
            client = earlier.to_canonical();
        }
        client
    }

    /// The first in `X-Forwarded-Proto`, which is that of the proxy that the client reached.
    pub fn scheme_behind(&self, peer: IpAddr, headers: &HeaderMap) -> Option<&'static str> {
        let line = headers.get("x-forwarded-proto").filter(|_| self.has(peer))?;
        let first = line.to_str().ok()?.split(',').next()?.trim();
        ["http", "https"].into_iter().find(|scheme| scheme.eq_ignore_ascii_case(first))
    }

    fn has(&self, address: IpAddr) -> bool {
        self.0.iter().any(|&network| canonical(network).contains(&address))
    }
}

/// A peer's address is in its IPv4 form if it has one, so `::ffff:10.0.0.0/104` is `10.0.0.0/8`.
fn canonical(network: IpNet) -> IpNet {
    let IpNet::V6(mapped) = network else { return network };
    let parts = mapped.addr().to_ipv4_mapped().zip(mapped.prefix_len().checked_sub(96));
    parts.and_then(|(address, bits)| IpNet::new(address.into(), bits).ok()).unwrap_or(network)
}

/// Some proxies add the port, or brackets.
fn address_in(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry).ok()?.trim();
    text.trim_matches(['[', ']'])
        .parse()
        .or_else(|_| text.parse().map(|it: SocketAddr| it.ip()))
        .ok()
}

impl TryFrom<Vec<String>> for TrustedProxies {
    type Error = String;

    fn try_from(texts: Vec<String>) -> Result<Self, String> {
        let parse = |text: &String| {
            text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)).map_err(|_| {
                format!("{text:?} is neither an address nor a network such as \"10.0.0.0/8\"")
            })
        };
        texts.iter().map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl From<TrustedProxies> for Vec<String> {
    fn from(proxies: TrustedProxies) -> Self {
        proxies.0.iter().map(IpNet::to_string).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_trusted_proxies_have_appended_counts() {
        let proxies = TrustedProxies::try_from(vec!["10.0.0.0/8".into(), "::1".into()]).unwrap();
        let cases: [(&str, &[&str], &str); 7] = [
            ("192.0.2.1", &["198.51.100.7"], "192.0.2.1"),
            ("::1", &["[2001:db8::1]"], "2001:db8::1"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("10.0.0.1", &["198.51.100.7, 192.0.2.1:4711, 10.0.0.2"], "192.0.2.1"),
            ("::1", &["198.51.100.7", "[2001:db8::5]:80"], "2001:db8::5"),
            ("::1", &["é, 192.0.2.1, ::ffff:10.0.0.3"], "192.0.2.1"),
            ("10.0.0.1", &["198.51.100.7, unknown"], "10.0.0.1"),
        ];
        for (peer, lines, client) in cases {
            let mut headers = HeaderMap::new();
            lines.iter().for_each(|it| {
                _ = headers.append("x-forwarded-for", it.as_bytes().try_into().unwrap())
            });
            assert_eq!(proxies.client_behind(peer.parse().unwrap(), &headers).to_string(), client);
        }
        assert!(TrustedProxies::try_from(vec!["proxy.example".into()]).is_err());
    }

    #[test]
    fn an_ipv4_proxy_may_be_written_in_its_mapped_form() {
        for (entry, is_trusted) in [
            ("::ffff:10.0.0.1", true),
            ("::ffff:10.0.0.0/104", true),
            ("::ffff:10.0.0.2", false),
            ("::/0", false),
        ] {
            let proxies = TrustedProxies::try_from(vec![entry.into()]).unwrap();
            assert_eq!(proxies.has("10.0.0.1".parse().unwrap()), is_trusted, "{entry}");
        }
    }
}
