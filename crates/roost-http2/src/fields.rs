//! The head of a message to send, in borrowed pieces.

use std::marker::PhantomData;

use libnghttp2_sys::{NGHTTP2_NV_FLAG_NO_INDEX, NGHTTP2_NV_FLAG_NONE, nghttp2_nv, nghttp2_nv_flag};
use smallvec::SmallVec;

/// Pseudo-headers must come first. Nothing is checked, and the peer resets a stream with a bad field.
#[derive(Default)]
pub struct Fields<'a> {
    pub(crate) list: SmallVec<[nghttp2_nv; 12]>,
    borrowed: PhantomData<&'a [u8]>,
}

impl<'a> Fields<'a> {
    #[inline]
    pub fn add(&mut self, name: &'a (impl AsRef<[u8]> + ?Sized), value: &'a [u8]) {
        self.push(name.as_ref(), value, NGHTTP2_NV_FLAG_NONE);
    }

    /// Keeps it out of the table of recent fields: for a secret, or a value that seldom repeats and
    /// would only push out those that do.
    #[inline]
    pub fn add_unindexed(&mut self, name: &'a (impl AsRef<[u8]> + ?Sized), value: &'a [u8]) {
        self.push(name.as_ref(), value, NGHTTP2_NV_FLAG_NO_INDEX);
    }

    #[inline]
    fn push(&mut self, name: &'a [u8], value: &'a [u8], flags: nghttp2_nv_flag) {
        // The library only reads through these pointers.
        self.list.push(nghttp2_nv {
            name: name.as_ptr().cast_mut(),
            value: value.as_ptr().cast_mut(),
            namelen: name.len(),
            valuelen: value.len(),
            flags: flags as u8,
        });
    }
}
