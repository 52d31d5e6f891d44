//! Reads a reply as its callback will, while the turn that made it can still be undone.
//!
//! `(&&Reply::<T>::TYPE).check(..)` resolves to the first trait below whose bounds hold. A result
//! need not be readable at all, but then no callback can await it.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::outcome;
use crate::shape::{Views, check_variants};

pub struct Reply<T>(PhantomData<T>);

impl<T> Reply<T> {
    pub const TYPE: Self = Self(PhantomData);
}

pub trait Readable {
    fn check(self, json: &[u8], views: fn() -> &'static Views) -> Result<(), String>;
}

impl<T: Serialize + DeserializeOwned> Readable for &&Reply<T> {
    fn check(self, json: &[u8], views: fn() -> &'static Views) -> Result<(), String> {
        // A mark is read only in front of a member or an item.
        let outcome = format!(r#"{{"Ok":{}}}"#, String::from_utf8_lossy(json));
        let read = outcome::read::<Result<T, ()>>(&outcome);
        read.map_err(|error| error.to_string())
            .and_then(|_| check_variants::<T>("result", json, views()))
            .map_err(|why| format!("a callback could not read the result back: {why}"))
    }
}

pub trait Unreadable: Sized {
    fn check(self, _: &[u8], _: fn() -> &'static Views) -> Result<(), String> {
        Ok(())
    }
}

impl<T> Unreadable for &Reply<T> {}
