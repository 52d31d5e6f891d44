//! The deployed apps whose work waits, and what to do about each.

use std::collections::BTreeMap;

use roost_node::releases::AppTrouble;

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
            "The release that `{tenant}` runs lacks {}, so writes to rows with such a member wait. Deploy a \
             release that has it, or `roost retire --tenant {tenant}` what is gone for good.",
            members.join(", ")
        ),
    });
    advice.map(|it| printable(&it)).collect()
}
