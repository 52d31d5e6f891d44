//! A connection that all calls to one gateway share. It opens on first use, and again once it is
//! no longer usable.

use std::sync::{Mutex, MutexGuard};

use crate::Error;

/// A handle to the task that runs a connection.
pub(crate) trait Connection: Clone {
    fn is_usable(&mut self) -> bool;
}

pub(crate) struct Line<C> {
    open: Mutex<Option<C>>,
    opening: tokio::sync::Mutex<()>,
}

impl<C> Default for Line<C> {
    fn default() -> Self {
        Self { open: Mutex::default(), opening: Default::default() }
    }
}

impl<C: Connection> Line<C> {
    pub async fn get<F>(&self, connect: impl FnOnce() -> F) -> Result<C, Error>
    where
        F: Future<Output = Result<C, Error>>,
    {
        match self.usable() {
            Some(connection) => Ok(connection),
            // Boxed, so that no call carries the size of a handshake.
            None => Box::pin(self.reopen(connect())).await,
        }
    }

    async fn reopen(&self, connect: impl Future<Output = Result<C, Error>>) -> Result<C, Error> {
        let _alone = self.opening.lock().await;
        if let Some(connection) = self.usable() {
            return Ok(connection);
        }
        let connection = connect.await?;
        Ok(self.open().insert(connection).clone())
    }

    pub fn usable(&self) -> Option<C> {
        let mut open = self.open();
        open.take_if(|connection| !connection.is_usable());
        open.clone()
    }

    fn open(&self) -> MutexGuard<'_, Option<C>> {
        self.open.lock().expect("nothing panics under this lock")
    }
}
