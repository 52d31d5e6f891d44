//! A stored sequence that only grows.

use std::convert::Infallible;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Field, ListPage};
use crate::shape::describe::Stored;

pub const LIST_LAYOUT: &str = "List";

/// An append-only sequence with one row for each item, and one for its length.
pub struct List<T>(Field, PhantomData<T>);

impl<T> From<Field> for List<T> {
    fn from(field: Field) -> Self {
        Self(field, PhantomData)
    }
}

impl<T> Stored for List<T> {
    type Value = T;

    fn layout() -> String {
        LIST_LAYOUT.into()
    }
}

impl<T: Serialize + DeserializeOwned> List<T> {
    pub fn len(&self) -> u64 {
        self.0.length()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, position: u64) -> Option<T> {
        self.0.get(&position)
    }

    /// Appends `item` and returns its position, counting from 0.
    pub fn push(&mut self, item: &T) -> u64 {
        self.0.push_json(self.0.encode(item))
    }

    /// Clients can follow the list through a read-only method that takes `from` and returns this.
    ///
    /// A negative `from` counts back from the end. With none, it gives the last few entries.
    pub fn page(&self, from: Option<i64>) -> ListPage<T> {
        let decode = |key_bytes, json: &[u8]| Ok::<_, Infallible>(self.0.decode(key_bytes, json));
        let Ok(page) = self.0.page(from, <[u8]>::len, decode);
        page
    }

    /// The items at `position` and after, read as they are asked for.
    pub fn iter_from(&self, position: u64) -> impl DoubleEndedIterator<Item = T> {
        self.0.range(position..).map(|(_, item)| item)
    }
}
