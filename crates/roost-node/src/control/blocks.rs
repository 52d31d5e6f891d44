//! Keeps a running node's [blocks](crate::exec::blocks) saved and told, and answers `roost block`.

use std::time::Duration;

use anyhow::Result;
use roost_sdk::App;
use roost_sdk::runtime::Classes;
use roost_sdk::shape::Manifest;

use crate::control::Control;
use crate::hub::inbox::Event;

const RETRY_SAVE_AFTER: Duration = Duration::from_secs(10);

/// After each change, wakes the links so that they tell it, and saves it.
pub(crate) async fn follow_changes(node: Control) {
    let mut states = node.exec.blocks.changes();
    if node.exec.blocks.revision() > 0 {
        states.mark_changed();
    }
    let mut unsaved = states.clone();
    let tell = async {
        while states.changed().await.is_ok() {
            node.inbox.push(Event::Wake);
        }
    };
    let keep = async {
        while unsaved.changed().await.is_ok() {
            while let Err(why) = save(&node).await {
                tracing::warn!(%why, "cannot save the blocks");
                tokio::time::sleep(RETRY_SAVE_AFTER).await;
            }
        }
    };
    tokio::join!(tell, keep);
}

pub(crate) async fn save(node: &Control) -> Result<()> {
    node.with_files(|node| node.exec.blocks.save(node.folder())).await
}

/// Whether the tenant's app has a handler by that name. Roost's own classes cannot be blocked.
pub(crate) fn has_handler(node: &Control, name: &str) -> bool {
    let mut deployed = node.exec.releases.all().into_iter();
    is_in(node.exec.app(), &node.exec.build.description.manifest, name)
        || deployed.any(|it| is_in(&it.app, &it.app.manifest(), name))
}

fn is_in(app: &App, manifest: &Manifest, name: &str) -> bool {
    let is_method = |(class, method): (&str, &str)| {
        manifest.classes.contains_key(class)
            && app.class(class).is_some_and(|class| class.method(method).is_some())
    };
    let effect = name.strip_prefix("effect(").and_then(|rest| rest.strip_suffix(')'));
    name.rsplit_once('.').is_some_and(is_method)
        || effect.is_some_and(|effect| app.has_effect(effect))
        || manifest.routes.contains(name)
}
