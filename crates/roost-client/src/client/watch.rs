//! A live view of a read-only method. It is current, or its status says that it is not.
//!
//! A task of its own follows the object whatever the user is doing, and leaves the newest answer in
//! a mailbox. An answer is handed out only if the session has seen nothing newer by then.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::follower::Follower;
use super::mailbox::Mailbox;
use super::status::StatusReceiver;
use crate::call::ObjectKey;
use crate::{Client, Error, Object, Reply};

/// The results of a read-only method: the present one, then one after each change. Changes that
/// come faster than they are read are merged.
pub struct Watch<R> {
    object: ObjectKey,
    /// Its answers are of the object's versions, so they count in the session.
    has_versions: bool,
    follower: Arc<Follower>,
    /// Ends with an error that no retry would mend.
    task: Option<JoinHandle<Error>>,
    result: PhantomData<fn() -> R>,
}

impl<R: DeserializeOwned> Watch<R> {
    pub(crate) fn new(client: Client, names: [&str; 3], args: Option<Box<RawValue>>) -> Self {
        let object = ObjectKey::new(names[0], names[1]);
        let lacks_floor = !client.session().begin_watch(object, Instant::now().into_std());
        let (names, mailbox) = (names.map(str::to_owned), Arc::default());
        let (lacks_floor, is_live) = (lacks_floor.into(), false.into());
        let follower = Follower { client, names, args, mailbox, lacks_floor, is_live };
        Self {
            object,
            has_versions: true,
            follower: Arc::new(follower),
            task: None,
            result: PhantomData,
        }
    }

    pub(super) fn without_versions(mut self) -> Self {
        self.has_versions = false;
        self.follower.mailbox.stall_on_errors();
        self.follower.lacks_floor.store(false, Relaxed);
        self.follower.is_live.store(true, Relaxed);
        self
    }

    pub(super) fn mailbox(&self) -> &Arc<Mailbox> {
        &self.follower.mailbox
    }

    /// Its object, method and arguments.
    pub(super) fn subject(&self) -> (Object<'_>, &str, Option<&RawValue>) {
        let Follower { client, names: [class, id, method], args, .. } = &*self.follower;
        (client.object(class, id), method, args.as_deref())
    }

    /// Waits for the next result. A broken or stalled watch is resumed, on another gateway if need be.
    /// After an error, calling this again goes on. A refusal is the result at its version. Nothing is
    /// lost if the future is dropped.
    pub async fn next(&mut self) -> Result<Reply<R>, Error> {
        let Follower { client, mailbox, .. } = &*self.follower;
        loop {
            let may_show = |version| !self.has_versions || client.show(self.object, version);
            if let Some(answer) = mailbox.take(may_show) {
                return answer?.parse();
            }
            let is_new = self.task.is_none();
            let task = self.task.get_or_insert_with(|| tokio::spawn(self.follower.clone().run()));
            let ended = tokio::select! {
                biased;
                () = mailbox.filled() => continue,
                ended = task => ended,
            };
            self.task = None;
            match ended {
                Ok(error) => return Err(error),
                Err(failure) if failure.is_panic() => {
                    std::panic::resume_unwind(failure.into_panic())
                }
                Err(_) if is_new => return Err(Error::Invalid("the runtime has ended".to_owned())),
                // It ended with an earlier runtime.
                Err(_) => {}
            }
        }
    }

    /// Follows whether the watch is current, from the first call of `next` on.
    pub fn status(&self) -> StatusReceiver {
        self.follower.mailbox.status()
    }

    /// How often the watch has lost its connection.
    pub fn reconnects(&self) -> u64 {
        self.follower.mailbox.losses()
    }
}

impl<R> Drop for Watch<R> {
    fn drop(&mut self) {
        self.task.as_ref().inspect(|task| task.abort());
        self.follower.client.session().end_watch(self.object);
    }
}
