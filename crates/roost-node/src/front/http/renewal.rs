//! Shows clients a renewed HTTPS certificate, with no restart and no connection dropped.
//!
//! A renewal writes two files, one after the other. Until they make a pair the old one is shown.

use std::time::Duration;

use tokio::signal::unix::Signal;
use tokio::time::timeout;

use crate::front::Front;

const READ_EVERY: Duration = Duration::from_secs(2);

/// Reads the files now and then, and at once on each of `hangups`.
pub async fn follow_https_files(node: Front, mut hangups: Signal) {
    let mut last_trouble = None;
    while node.folder().settings.https.is_some() {
        let _ = timeout(READ_EVERY, hangups.recv()).await;
        let reloaded = node.with_files(|node| node.folder().reload_https()).await;
        let trouble = reloaded.err().map(|error| format!("{error:#}"));
        if let Some(why) = trouble.as_ref().filter(|_| trouble != last_trouble) {
            tracing::warn!(why, "keeping the HTTPS certificate, since its files are unusable");
        }
        last_trouble = trouble;
    }
}
