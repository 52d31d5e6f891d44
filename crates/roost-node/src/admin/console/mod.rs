//! The console's files. They hold no data: the page asks each node for that, with an admin token.

use crate::reply::{Response, response};

/// The page holds an admin token, so it runs no script but its own, and in no other page's frame.
const POLICY: &str =
    "default-src 'self'; connect-src *; img-src 'self' data:; frame-ancestors 'none'";

pub fn file(path: &str) -> Option<Response> {
    let (content_type, text) = match path {
        "/console" | "/console/" => ("text/html; charset=utf-8", include_str!("index.html")),
        "/console/console.css" => ("text/css", include_str!("console.css")),
        "/console/console.js" => ("text/javascript", include_str!("console.js")),
        "/console/data.js" => ("text/javascript", include_str!("data.js")),
        "/console/map.js" => ("text/javascript", include_str!("map.js")),
        "/console/land.svg" => ("image/svg+xml", include_str!("land.svg")),
        _ => return None,
    };
    let mut file = response(content_type, text);
    file.headers.add_spelled("content-security-policy", POLICY);
    Some(file)
}
