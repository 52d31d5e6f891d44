//! The versions that a route's handler has seen, as its answer tells them.

use crate::call::ObjectKey;

#[derive(Default)]
pub(crate) struct RouteVersions {
    pub named: Vec<Named>,
    /// It has used an object that this client may not call.
    pub has_hidden: bool,
    /// It has used more objects than it can name.
    pub has_more: bool,
}

pub(crate) struct Named {
    pub object: ObjectKey,
    pub lowest: u64,
    pub highest: u64,
}

impl RouteVersions {
    pub fn parse(text: &str) -> Self {
        let mut all = Self::default();
        for entry in text.split('_').filter(|it| !it.is_empty()) {
            match Named::parse(entry) {
                Some(named) => all.named.push(named),
                None if entry == "hidden" => all.has_hidden = true,
                None => all.has_more = true,
            }
        }
        all
    }
}

impl Named {
    fn parse(entry: &str) -> Option<Self> {
        let mut parts = entry.split('.');
        let (object, highest) = (ObjectKey::from_hex(parts.next()?)?, parts.next()?.parse().ok()?);
        let lowest = parts.next().map_or(Some(highest), |it| it.parse().ok())?;
        Some(Self { object, lowest, highest })
    }
}
