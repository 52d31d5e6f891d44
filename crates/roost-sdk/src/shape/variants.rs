//! An untagged enum reads a value as the first variant that will take it, which may not be the one
//! that wrote it. The writer must find that out, since a reader would blame another build.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{RoundTrip, Views, rewrite};

/// Fails if `T` would lose a member of `json`, which it has just written as `name`.
pub fn check_variants<T: Serialize + DeserializeOwned>(
    name: &str,
    json: &[u8],
    views: &Views,
) -> Result<(), String> {
    let trip = views.may_confuse_variants.then(|| RoundTrip::of(json, views, rewrite::<T>));
    let Some(trip) = trip.flatten() else { return Ok(()) };
    let Some(lost) = trip.find(|it| !it.is_null && !views.only_writes(it)) else { return Ok(()) };
    let paths = views.paths_of(lost, name);
    Err(format!("`{}` would be lost", paths.first().map_or(&*lost.name, String::as_str)))
}
