//! Nodes whose `node.toml` differs from the others', or from what `roost set` has put in its place. And
//! key sets that cannot be fetched, or that overlap.

use std::collections::{BTreeMap, BTreeSet};

use roost_config::{DEFAULT_TENANT, OwnSettings};

use super::Survey;
use crate::output::printable;
use crate::remote::Remote;

type List = BTreeSet<String>;

pub fn advice(remote: &Remote, survey: &Survey) -> Vec<String> {
    let agreed = &remote.config.settings;
    let nodes_by = |list: fn(&OwnSettings) -> Vec<String>| {
        let mut nodes = BTreeMap::<List, Vec<_>>::new();
        for (node, report) in survey.answers() {
            if let Some(own) = &report.own_settings {
                nodes.entry(List::from_iter(list(own))).or_default().push(node);
            }
        }
        nodes
    };
    let hosts = nodes_by(|it| it.private_hosts.clone());
    let is_unset = |tenant: &&String| !agreed.private_hosts.contains_key(*tenant);
    let sharing = Vec::from_iter(remote.config.tenants.keys().filter(is_unset).cloned());
    let is_shared =
        sharing.iter().any(|it| it != DEFAULT_TENANT) && hosts.keys().any(|it| !it.is_empty());
    let mut advice = Vec::from_iter(is_shared.then(|| {
        format!(
            "The private_hosts in node.toml are open to each of these tenants: {}. Give each its own \
             with `roost set private_hosts --tenant`.",
            sharing.join(" ")
        )
    }));
    let agreed_hosts = sharing.is_empty().then(|| agreed.private_hosts.values().flatten().cloned());
    for (name, agreed, mut nodes) in [
        ("cors_origins", agreed.cors_origins.clone(), nodes_by(|it| it.cors_origins.clone())),
        (
            "trusted_proxies",
            agreed.trusted_proxies.clone().map(Vec::from),
            nodes_by(|it| it.trusted_proxies.clone().into()),
        ),
        ("private_hosts", agreed_hosts.map(Vec::from_iter), hosts),
    ] {
        let verdict = match agreed.map(List::from_iter) {
            Some(agreed) => {
                nodes.retain(|own, _| !own.is_empty() && *own != agreed);
                "the cluster's, which holds. Remove it from the file"
            }
            None => {
                let usual = nodes.iter().max_by_key(|it| it.1.len()).map(|it| it.0.clone());
                nodes.retain(|own, _| Some(own) != usual.as_ref());
                "that of most nodes. `roost set` gives one to all"
            }
        };
        if !nodes.is_empty() {
            let names = remote.names(nodes.values().flatten());
            advice.push(format!("On {names}, {name} in node.toml differs from {verdict}."));
        }
    }
    advice
}

pub fn advice_on_key_sets(remote: &Remote, survey: &Survey) -> Vec<String> {
    let failures = survey.answers().flat_map(|(_, report)| report.key_set_failures.iter().cloned());
    let failures = BTreeMap::from_iter(failures).into_iter();
    let failures = failures.map(|(url, why)| format!("The key set at {url}: {}.", printable(&why)));
    let overlaps = remote.config.overlapping_sources().into_iter().map(|[one, other]| {
        let verdict = match (one.issuer, other.issuer) {
            (Some(_), None) | (None, Some(_)) => "It is for the one that names its issuer",
            _ => "It is refused",
        };
        format!(
            "One token can match both {} of `{}` and {} of `{}`. {verdict}. Add them again, each \
             with its own --issuer or --audience.",
            one.name, one.tenant, other.name, other.tenant
        )
    });
    failures.chain(overlaps).collect()
}
