//! Reads a URL's query as a method's arguments, by the types that the method declares.

use bytes::Bytes;
use serde::de::IgnoredAny;

use crate::call::Members;
use crate::{App, Failure};

impl App {
    /// Turns `buyer=123&limit=5` into `{"buyer":"123","limit":5}`. The query is still
    /// percent-encoded, and its `access_token` is no argument. Wrong names and types are left for
    /// the turn to refuse, as it does for a body.
    pub fn arguments_from_query(
        &self,
        class: &str,
        method: &str,
        query: &str,
    ) -> Result<Bytes, Failure> {
        let (_, method) = self.find(class, method)?;
        let parameters = || method.signature.iter().flat_map(|signature| &signature.parameters);
        let mut arguments = Members::default();
        let pairs = form_urlencoded::parse(query.as_bytes());
        for (name, text) in pairs.filter(|(name, _)| name != "access_token") {
            let textual = parameters().any(|known| known.name == name && known.textual);
            if !textual && serde_json::from_str::<IgnoredAny>(&text).is_ok() {
                arguments = arguments.with_json(&name, text.as_bytes());
            } else {
                arguments = arguments.with(&name, &text);
            }
        }
        Ok(arguments.close())
    }
}
