//! What a restored tenant lacks of what it had. `roost resume` names each such thing, and fails.

use std::collections::BTreeSet;

use anyhow::Result;
use roost_config::{DEFAULT_AUDIENCE, Missing, Restore, TenantSetup, TokenKey};
use roost_node::control::catalog::Name;

use super::own_state::{Needs, OwnState};
use crate::doubts::{Doubt, Doubts};
use crate::remote::Remote;

const MOST_NAMED: usize = 5;

pub fn doubt_import(tenant: &str, restore: &Restore, leftovers: &[Name], doubts: &Doubts) {
    let mut reason = match restore {
        Restore::Empty => format!(
            "nothing has been imported into `{tenant}` since it was shut. Run `roost import` again"
        ),
        Restore::Filling(files) => format!(
            "the import of the export of {} into `{tenant}` has not ended, or has left objects out. Run it until all are in",
            Vec::from_iter(files.iter().map(|it| &*it.began)).join(" and of ")
        ),
        Restore::Whole | Restore::Reconciling | Restore::Rehearsal => return,
    };
    if !leftovers.is_empty() {
        let first = Vec::from_iter(leftovers.iter().take(MOST_NAMED).map(Name::to_string));
        reason += &format!(
            ". Otherwise {} more objects, which wait for its end, will be deleted and their work lost, such as {}",
            leftovers.len(),
            first.join(", ")
        );
    }
    doubts.raise(Doubt::UnfinishedImport, reason);
}

pub async fn doubt_setup(
    remote: &Remote,
    own: &OwnState,
    tenant: &str,
    accepts_repeats: bool,
    doubts: &Doubts,
) -> Result<()> {
    let Needs { setup, unknown, is_unfinished } =
        own.needs(tenant).await?.unwrap_or_else(Needs::unknown);
    if is_unfinished {
        let reason = format!(
            "`{tenant}` was exported in the middle of an import, and may lack any of its objects"
        );
        doubts.raise(Doubt::UnfinishedImport, reason);
    }
    for what in unknown {
        let reason = format!(
            "the import did not say what `{tenant}` had of {what}. Set those again yourself"
        );
        doubts.raise(Doubt::UnknownSetup, reason);
    }
    let secrets: BTreeSet<String> = match setup.secrets.is_empty() {
        true => BTreeSet::new(),
        false => crate::apps::ask(remote, tenant, "secret-names", &()).await?,
    };
    // Any node may get a request or run an effect, so each must have the settings.
    let mut each = Vec::new();
    for (_, report) in remote.reports_of(remote.config.nodes()).await {
        let settings = report.ok().and_then(|it| it.own_settings);
        each.extend(settings.filter(|it| !each.contains(it)));
    }
    each.extend(each.is_empty().then(Default::default));
    for settings in each {
        let mut now = remote.config.setup_of(tenant, &[settings], secrets.clone());
        // With other terms, a key lets others in.
        let terms = |it: &TokenKey| (it.id.clone(), options_of(it));
        now.token_keys.retain(|key| setup.token_keys.iter().any(|it| terms(it) == terms(key)));
        now.key_sets.retain(|it| setup.key_sets.contains(it));
        for missing in setup.missing_from(tenant, &now) {
            let (doubt, what, command) = match missing {
                Missing::Release => {
                    (Doubt::NoRelease, "a release".into(), format!("deploy --tenant {tenant}"))
                }
                Missing::Trial(_) if accepts_repeats => continue,
                Missing::Trial(id) => {
                    let what =
                        format!("the release {id} on trial, whose effects only it may reconcile");
                    (Doubt::Repeats, what, format!("deploy --tenant {tenant}"))
                }
                Missing::Backup => {
                    (Doubt::NoBackup, "a continuous backup".into(), "backup start NEW-STORE".into())
                }
                Missing::Key(id) => {
                    let command = format!("key add {tenant} {}", key_arguments(&setup, &id));
                    let what = format!("the key {id}, which must have the same options again");
                    (Doubt::MissingKeys, what, command)
                }
                Missing::Secret(name) => {
                    let command = format!("secret set {name} --tenant {tenant}");
                    (Doubt::MissingSecrets, format!("the secret {name}"), command)
                }
                Missing::Setting(command) => {
                    (Doubt::MissingSettings, "another setting".into(), command)
                }
            };
            doubts.raise(doubt, format!("`{tenant}` had {what}: run `roost {command}`"));
        }
    }
    Ok(())
}

/// What `roost key add` takes for the key with that id, or the key set with that URL.
fn key_arguments(setup: &TenantSetup, id: &str) -> String {
    if let Some(set) = setup.key_sets.iter().find(|it| it.url == id) {
        let issuer = issuer_option(set.issuer.as_ref());
        return format!("--jwks {id} --audience {}{issuer}", set.audience);
    }
    let key = setup.token_keys.iter().find(|it| it.id == id);
    format!("FILE{}", key.map(options_of).unwrap_or_default())
}

fn options_of(key: &TokenKey) -> String {
    let servers = if key.users_only { "" } else { " --servers" };
    let audience = key.audience.as_deref().unwrap_or(DEFAULT_AUDIENCE);
    format!(" --audience {audience}{}{servers}", issuer_option(key.issuer.as_ref()))
}

fn issuer_option(issuer: Option<&String>) -> String {
    issuer.map(|it| format!(" --issuer {it}")).unwrap_or_default()
}
