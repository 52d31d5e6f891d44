//! The HTTP/2 connections of the watches at one gateway.
//!
//! A watch keeps its stream for good, and a connection has only so many: 128 at nginx. So watches
//! never use the connection of the calls, and another opens whenever theirs are full.

use std::sync::{Mutex, MutexGuard};

use super::http2::Http2;
use super::line::Connection;
use crate::Error;

#[derive(Default)]
pub(crate) struct WatchLines {
    open: Mutex<Vec<Http2>>,
    opening: tokio::sync::Mutex<()>,
}

impl WatchLines {
    /// A connection on which a stream is kept free for the handle that is returned.
    pub async fn get(
        &self,
        connect: impl Future<Output = Result<Http2, Error>>,
    ) -> Result<Http2, Error> {
        if let Some(connection) = self.with_room() {
            return Ok(connection);
        }
        let _alone = self.opening.lock().await;
        if let Some(connection) = self.with_room() {
            return Ok(connection);
        }
        let connection = Box::pin(connect).await?;
        self.open().push(connection.clone());
        Ok(connection)
    }

    fn with_room(&self) -> Option<Http2> {
        let mut open = self.open();
        open.retain_mut(Http2::is_usable);
        open.iter().find(|connection| connection.has_room()).cloned()
    }

    fn open(&self) -> MutexGuard<'_, Vec<Http2>> {
        self.open.lock().expect("nothing panics under this lock")
    }
}
