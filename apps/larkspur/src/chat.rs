//! A sale's chat, in which everyone sees the same posts in the same order.

use roost_sdk::{List, State, class, data};

use crate::DEFAULT_PAGE;

#[derive(State)]
pub struct Chat {
    posts: List<Post>,
}

#[data]
pub struct Post {
    pub user: String,
    pub text: String,
}

/// A room's posts, in order.
#[class]
impl Chat {
    /// Returns the post's position.
    #[roost(user = user)]
    pub fn post(&mut self, user: String, text: String) -> u64 {
        self.posts.push(&Post { user, text })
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
