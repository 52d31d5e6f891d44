//! One stored value.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Field;
use crate::shape::describe::Stored;

pub const CELL_LAYOUT: &str = "Cell";

/// One value, which is its type's default until it is set. It is read and written whole, so
/// whatever grows belongs in a [`Table`](super::Table) or a [`List`](super::List).
pub struct Cell<T>(Field, PhantomData<T>);

impl<T> From<Field> for Cell<T> {
    fn from(field: Field) -> Self {
        Self(field, PhantomData)
    }
}

impl<T> Stored for Cell<T> {
    type Value = T;

    fn layout() -> String {
        CELL_LAYOUT.into()
    }
}

impl<T: Serialize + DeserializeOwned + Default> Cell<T> {
    pub fn get(&self) -> T {
        self.0.get(&()).unwrap_or_default()
    }

    pub fn set(&mut self, value: &T) {
        self.0.set(&(), value);
    }

    /// Changes the value in place, and returns what `change` returns.
    pub fn update<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        let mut value = self.get();
        let returned = change(&mut value);
        self.set(&value);
        returned
    }

    /// Returns the value and frees its row.
    pub fn take(&mut self) -> T {
        let value = self.get();
        self.0.remove(&());
        value
    }
}
