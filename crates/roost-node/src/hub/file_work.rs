//! Keeps the node's own files, such as its configuration, off the threads that serve.

use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::Room;

/// Callers take turns in order, so a disk that hangs keeps one thread and no more.
static TURN: Mutex<()> = Mutex::const_new(());

impl<State: Sync> Room<State> {
    /// Runs `work`, which may read, write and sync files, on a thread that serves nobody.
    pub(crate) async fn with_files<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (turn, node) = (TURN.lock().await, self.clone());
        beside(move || (work(&node), turn).0).await
    }
}

/// For work that would hold up the calls of this thread.
pub async fn beside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await, // The node is stopping.
    }
}
