//! Whether a watch is current.
//!
//! The watch's task cannot say that it is not while that task stands still, as on a machine that
//! sleeps. So each reading of the status checks the age of the watch's proof itself.

use std::ops::Deref;
use std::sync::Weak;
use std::time::Duration;

use tokio::sync::watch;
use tokio::sync::watch::error::RecvError;
use tokio::time::timeout;

use super::mailbox::Mailbox;

/// No timer fires because a machine has woken, so those who wait look this often.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Whether a watch's latest result can be taken for the present one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WatchStatus {
    /// No result has come yet.
    #[default]
    Starting,
    Current,
    /// The object may have changed without the watch hearing of it.
    Stalled,
}

/// Follows a watch's status. Its methods work as those of Tokio's [`watch::Receiver`] do, and fail
/// once the watch has been dropped.
#[derive(Clone, Debug)]
pub struct StatusReceiver {
    pub(super) mailbox: Weak<Mailbox>,
    pub(super) published: watch::Receiver<WatchStatus>,
}

/// A status as it was read. Unlike Tokio's `Ref`, it holds no lock.
#[derive(Clone, Copy, Debug)]
pub struct StatusRef(WatchStatus);

impl Deref for StatusRef {
    type Target = WatchStatus;

    fn deref(&self) -> &WatchStatus {
        &self.0
    }
}

impl StatusReceiver {
    /// The status at this moment.
    pub fn borrow(&self) -> StatusRef {
        self.refresh();
        StatusRef(*self.published.borrow())
    }

    /// The same, which then counts as seen.
    pub fn borrow_and_update(&mut self) -> StatusRef {
        self.refresh();
        StatusRef(*self.published.borrow_and_update())
    }

    /// Whether the status has changed since it was last seen.
    pub fn has_changed(&self) -> Result<bool, RecvError> {
        self.refresh();
        self.published.has_changed()
    }

    /// Waits for a change that has not been seen, which then counts as seen.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        loop {
            self.refresh();
            if let Ok(changed) = timeout(LOOK_EVERY, self.published.changed()).await {
                return changed;
            }
        }
    }

    /// Waits for a status that `is_wanted`, which may be the present one.
    pub async fn wait_for(
        &mut self,
        mut is_wanted: impl FnMut(&WatchStatus) -> bool,
    ) -> Result<StatusRef, RecvError> {
        loop {
            let status = self.borrow_and_update();
            if is_wanted(&status) {
                return Ok(status);
            }
            self.changed().await?;
        }
    }

    fn refresh(&self) {
        self.mailbox.upgrade().inspect(|mailbox| mailbox.publish_status());
    }
}
