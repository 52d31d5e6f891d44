//! Where a real cluster's nodes run, as an operator writes it down.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use roost_config::{Addresses, HostKey};

const FIRST_PORT: u16 = 7100;

/// `HOST` or `HOST:PORT`. A node serves clients on its port, and peers on the next.
#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    /// An IPv6 address keeps its brackets.
    pub name: String,
    pub port: Option<u16>,
}

impl FromStr for Host {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let (name, port) = match text.rsplit_once(':') {
            Some((name, port)) if !text.ends_with(']') => (name, Some(port)),
            _ => (text, None),
        };
        let is_dns = |byte: u8| byte.is_ascii_alphanumeric() || b"-.".contains(&byte);
        let is_numeric = |byte: u8| byte.is_ascii_digit() || byte == b'.';
        let is_usable = match name.strip_prefix('[').and_then(|name| name.strip_suffix(']')) {
            Some(ipv6) => ipv6.parse::<Ipv6Addr>().is_ok(),
            None if name.bytes().all(is_numeric) => name.parse::<Ipv4Addr>().is_ok(),
            None => name.bytes().all(is_dns),
        };
        ensure!(
            is_usable,
            "{text:?} is not an address like db1.example, 10.0.0.5:7100 or [fd00::5]"
        );
        ensure!(
            name != "0.0.0.0" && name != "[::]",
            "{name} is not an address that peers can call"
        );
        let parse = |port: &str| port.parse().ok().filter(|port| (1..u16::MAX).contains(port));
        let port = port.map(|port| parse(port).with_context(|| format!("{text:?} has a bad port")));
        Ok(Self { name: name.to_ascii_lowercase(), port: port.transpose()? })
    }
}

/// One node: `SITE=HOST[:PORT]`, or with spaces in place of the `=`.
#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    pub site: String,
    pub host: Host,
}

impl FromStr for Machine {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let words = text.split(|c: char| c == '=' || c.is_whitespace());
        match words.filter(|word| !word.is_empty()).collect::<Vec<_>>()[..] {
            [site, host] => Ok(Self { site: site.to_owned(), host: host.parse()? }),
            _ => bail!("{:?} is not a site and an address, such as nyc1=10.0.0.5", text.trim()),
        }
    }
}

/// One node on each line. `#` starts a comment.
pub fn parse_list(text: &str) -> Result<Vec<Machine>> {
    let lines = text.lines().map(|line| line.split('#').next().unwrap_or(line));
    (1..)
        .zip(lines)
        .filter(|(_, line)| !line.trim().is_empty())
        .map(|(number, line)| line.parse().with_context(|| format!("line {number}")))
        .collect()
}

/// Gives each host its pair of ports: those that it names, or else the first that are free.
pub fn assign_ports<'a>(
    hosts: &[Host],
    scheme: &str,
    existing: impl IntoIterator<Item = &'a Addresses>,
) -> Result<Vec<Addresses>> {
    let socket =
        |address: &str| (HostKey::of(address), address.rsplit(':').next().map(String::from));
    let mut taken: BTreeSet<_> = existing
        .into_iter()
        .flat_map(|addresses| [addresses.client(), &addresses.peer].map(socket))
        .collect();
    let mut claim = |name: &str, port: u16| {
        let pair = [port, port + 1].map(|port| format!("{name}:{port}"));
        let is_free = !pair.iter().any(|address| taken.contains(&socket(address)));
        is_free.then(|| {
            taken.extend(pair.iter().map(|address| socket(address)));
            let [client, peer] = pair;
            Addresses { url: format!("{scheme}://{client}"), peer }
        })
    };
    let mut named = Vec::new();
    for Host { name, port } in hosts {
        let clash = |port| format!("two nodes need {name}:{port} or the port after it");
        named.push(port.map(|port| claim(name, port).with_context(|| clash(port))).transpose()?);
    }
    let mut first_free =
        |name| (FIRST_PORT..u16::MAX).step_by(2).find_map(|port| claim(name, port));
    let assigned =
        hosts.iter().zip(named).map(|(host, named)| named.or_else(|| first_free(&host.name)));
    assigned.collect::<Option<_>>().context("a machine has run out of ports")
}

/// Where a node with these addresses listens, for clients and for peers: on every interface, unless
/// it is known by a loopback address.
pub fn listeners(addresses: &Addresses) -> Result<(SocketAddr, SocketAddr)> {
    let listener = |address: &str| -> Result<SocketAddr> {
        let Host { name, port } = address.parse()?;
        let interface = match name.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if name == "localhost" => Ipv4Addr::LOCALHOST.into(),
            // This takes IPv4 too, and a name may have addresses of either family.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        Ok(SocketAddr::new(interface, port.context("a node's address has a port")?))
    };
    Ok((listener(addresses.client())?, listener(&addresses.peer)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign(hosts: &[&str]) -> Result<Vec<String>> {
        let hosts: Vec<_> = hosts.iter().map(|host| host.parse().unwrap()).collect();
        Ok(assign_ports(&hosts, "https", [])?.into_iter().map(|node| node.url).collect())
    }

    #[test]
    fn nodes_that_share_a_machine_get_their_own_ports() {
        assert_eq!(
            assign(&["a", "a:7100", "[fd00::5]", "A"]).unwrap(),
            ["https://a:7102", "https://a:7100", "https://[fd00::5]:7100", "https://a:7104"]
        );
        assert!(assign(&["a:7100", "a:7101"]).unwrap_err().to_string().contains("a:7101"));
        assert!(assign(&["[fd00::5]:7100", "[fd00:0::5]:7100"]).is_err());
    }

    #[test]
    fn a_node_that_is_known_as_localhost_listens_only_there() {
        let addresses = assign_ports(&["localhost".parse().unwrap()], "http", []).unwrap();
        let (client, peer) = listeners(&addresses[0]).unwrap();
        assert!(client.ip().is_loopback() && peer.ip().is_loopback());
    }

    #[test]
    fn a_mistyped_ip_address_does_not_pass_for_a_name() {
        for host in ["10.0.1.300", "10.0.1", "10.0..1:7100", "7100", ""] {
            assert!(host.parse::<Host>().is_err(), "{host}");
        }
        assert!(["10.0.1.30", "10.db.example"].iter().all(|host| host.parse::<Host>().is_ok()));
    }

    #[test]
    fn a_list_may_have_comments_and_a_slip_is_named_by_its_line() {
        let list = "# east\r\nnyc1  a:7000\r\n\r\nnyc2 = b # rack 4\r\n";
        assert_eq!(
            parse_list(list).unwrap(),
            ["nyc1=a:7000".parse().unwrap(), "nyc2=b".parse().unwrap()]
        );
        let error = format!("{:#}", parse_list("nyc1 a\nnyc2 b:70000").unwrap_err());
        assert_eq!(error, "line 2: \"b:70000\" has a bad port");
    }
}
