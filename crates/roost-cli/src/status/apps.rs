//! The deployed apps whose work waits, and what to do about each.

use std::collections::{BTreeMap, BTreeSet};

use roost_node::exec::releases::AppTrouble;

use super::Survey;
use crate::output::printable;
use crate::remote::Remote;

pub fn troubles(remote: &Remote, survey: &Survey) -> Vec<String> {
    let mut nodes_with: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (node, report) in survey.answers() {
        report.app_troubles.iter().for_each(|it| nodes_with.entry(it).or_default().push(node));
    }
    let advice = nodes_with.into_iter().map(|((tenant, trouble), nodes)| match trouble {
        AppTrouble::CannotLoad(why) => format!(
            "The app of `{tenant}` does not load on {}, so its objects wait there: {why}",
            remote.names(&nodes)
        ),
        AppTrouble::LacksMembers(members) => format!(
            "The release that `{tenant}` runs lacks {}, so calls that could lose such a property wait. Deploy a \
             release that has it, or `roost retire --tenant {tenant}` what is gone for good.",
            members.join(", ")
        ),
    });
    let claims = remote.config.apps.iter().flat_map(|(tenant, app)| {
        app.closed_by_claims().map(move |class| {
            format!(
                "A deploy for `{tenant}` is asking for the name `{class}`, so calls of the compiled-in class \
                 wait. If that command has ended, the nodes soon give its claim up."
            )
        })
    });
    advice.chain(claims).map(|it| printable(&it)).collect()
}

/// It is no trouble in itself, since there may be no work for what is lacking.
pub fn lacks(survey: &Survey) -> Vec<String> {
    let mut lacks: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (tenant, parts) in survey.answers().flat_map(|(_, report)| &report.app_lacks) {
        lacks.entry(tenant).or_default().extend(parts.iter().map(String::as_str));
    }
    let advice = lacks.into_iter().map(|(tenant, parts)| {
        format!(
            "A release that `{tenant}` runs lacks what others have: {}. Any work for those waits for a \
             release that has them. `roost retire --tenant {tenant}` what is gone for good.",
            Vec::from_iter(parts).join(", ")
        )
    });
    advice.map(|it| printable(&it)).collect()
}
