//! Deploys the TypeScript on-sale for `roost bench --typescript`, with no need of Node.js.
//! `scripts/bundle-on-sale` makes its release from `apps/on-sale/src`.

use std::time::Instant;

use anyhow::{Result, ensure};
use include_dir::{Dir, include_dir};
use roost_client::Target;

use super::deploy::deploy_files;
use super::{Files, Tenant};
use crate::remote::Remote;

static RELEASE: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../apps/on-sale/release");

/// An app that the tenant has is never replaced. If it has the on-sale's classes, they take the load.
pub async fn provide(target: Target) -> Result<()> {
    let (began, mut remote) = (Instant::now(), Remote::connect_agreed_for_app(target).await?);
    let tenant = Tenant { name: None }.name_in(&remote.config)?;
    let files = RELEASE.files().map(|it| (it.path().display().to_string(), it.contents().into()));
    let files = Files::of(files.collect());
    let Some(app) = remote.config.apps.get(&tenant).filter(|app| app.files().next().is_some())
    else {
        eprintln!("{}", deploy_files(&mut remote, &tenant, &files, 100, began).await?);
        return Ok(());
    };
    ensure!(
        roost_bench::typescript_classes().all(|class| app.owns(class)),
        "the tenant `{tenant}` has another app, which the on-sale would replace: use another cluster"
    );
    if app.live != Some(files.bundle()) {
        eprintln!(
            "The tenant `{tenant}` has its own release of the on-sale, which takes the load."
        );
    }
    Ok(())
}
