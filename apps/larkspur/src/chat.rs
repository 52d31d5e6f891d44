//! A sale's chat, in which everyone sees the same posts in the same order.

use roost_sdk::{Caller, Cell, Class, Events, List, ListPage, Refusal, State, Turn, class, data};

use crate::page::DEFAULT_PAGE;

/// Without it, a few huge posts would make `recent` too large for everyone.
const MAX_USER_POST_BYTES: usize = 4_000;

#[derive(State)]
pub struct Chat {
    posts: List<Post>,
    present: Cell<u64>,
}

#[data]
pub struct Post {
    pub user: String,
    pub text: String,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum ChatRefusal {
    #[error("a user's post may take {MAX_USER_POST_BYTES} bytes at most")]
    TooLong,
}

/// A room's posts, in order.
#[class]
impl Chat {
    /// Returns the post's position.
    #[roost(user = user)]
    pub fn post(
        &mut self,
        turn: &mut Turn<Self>,
        user: String,
        text: String,
    ) -> Result<u64, ChatRefusal> {
        if text.len() > MAX_USER_POST_BYTES && matches!(turn.caller(), Caller::User(_)) {
            return Err(ChatRefusal::TooLong);
        }
        Ok(self.posts.push(&Post { user, text }))
    }

    /// For a client's `follow`.
    #[roost(users)]
    pub fn posts(&self, from: Option<i64>) -> ListPage<Post> {
        self.posts.page(from)
    }

    /// Listen to it for the names of users as they type.
    #[roost(users)]
    pub fn typing(&self) -> Events<String> {
        Events::default()
    }

    #[roost(user = user, transient, priority = low)]
    pub fn types(&self, turn: &mut Turn<Self>, user: String) {
        turn.broadcast(Self::CALL.typing(), &user);
    }

    /// Attend it to be counted as present.
    #[roost(user = user, on_leave = left)]
    pub fn join(&mut self, user: String) {
        drop(user);
        self.present.update(|count| *count += 1);
    }

    #[roost(internal)]
    fn left(&mut self, user: String) {
        drop(user);
        self.present.update(|count| *count -= 1);
    }

    /// How many users are attending.
    #[roost(users)]
    pub fn present(&self) -> u64 {
        self.present.get()
    }

    /// The last `limit` posts, oldest first.
    #[roost(users)]
    pub fn recent(&self, limit: u64) -> Vec<Post> {
        self.posts.iter_from(self.posts.len().saturating_sub(limit)).collect()
    }

    /// The posts at `from` and after: 10,000 of them unless `limit` says otherwise.
    pub fn read(&self, from: Option<u64>, limit: Option<usize>) -> Vec<Post> {
        self.posts.iter_from(from.unwrap_or(0)).take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    pub fn length(&self) -> u64 {
        self.posts.len()
    }
}
