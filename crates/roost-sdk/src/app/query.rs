//! Reads a URL's query as a method's arguments, by the types that the method declares.

use bytes::Bytes;
use roost_api::json_text::Members;
use serde::de::IgnoredAny;

use crate::{App, Failure};

/// Holds all the arguments as JSON. No parameter can have this name.
const ALL_ARGUMENTS: &str = "roost-args";

impl App {
    /// Turns `buyer=123&limit=5` into `{"buyer":"123","limit":5}`. The query is still
    /// percent-encoded, and its `access_token` is no argument. Wrong names and types are left for
    /// the turn to refuse, as it does for a body.
    ///
    /// A caller that does not know the types sends `roost-args=JSON` alone, which is taken as it is.
    pub fn arguments_from_query(
        &self,
        class: &str,
        method: &str,
        query: &str,
    ) -> Result<Bytes, Failure> {
        let (_, method) = self.find(class, method)?;
        let parameters = || method.signature.iter().flat_map(|signature| &signature.parameters);
        let is_json = |text: &str| serde_json::from_str::<IgnoredAny>(text).is_ok();
        let mut arguments = Members::default();
        let pairs = form_urlencoded::parse(query.as_bytes());
        let mut pairs = pairs.filter(|(name, _)| name != "access_token").enumerate().peekable();
        while let Some((nth, (name, text))) = pairs.next() {
            if name == ALL_ARGUMENTS && nth == 0 && pairs.peek().is_none() && is_json(&text) {
                return Ok(text.into_owned().into());
            }
            let textual = parameters().any(|known| known.name == name && known.textual);
            if !textual && is_json(&text) {
                arguments = arguments.with_json(&name, text.as_bytes());
            } else {
                arguments = arguments.with(&name, &text);
            }
        }
        Ok(arguments.close())
    }
}
