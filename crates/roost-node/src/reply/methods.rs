//! Notes the methods that a path takes as they are tried, so that a 405's `Allow` is always true.

use http::Method;

use super::Problem;

pub struct Methods<'a> {
    asked: &'a Method,
    allowed: Vec<Method>,
}

impl<'a> Methods<'a> {
    pub fn new(asked: &'a Method) -> Self {
        Self { asked, allowed: Vec::new() }
    }

    /// Whether the request has this method, which its path takes. `HEAD` passes for `GET`.
    pub fn take(&mut self, method: Method) -> bool {
        let head = (method == Method::GET).then_some(Method::HEAD);
        if *self.asked == method || Some(self.asked) == head.as_ref() {
            return true;
        }
        self.allowed.extend([method].into_iter().chain(head));
        false
    }

    /// A 404 if the path takes no method at all.
    pub fn refusal(self) -> Problem {
        match Vec::from_iter(self.allowed.iter().map(Method::as_str)).join(", ") {
            allowed if allowed.is_empty() => Problem::not_found(),
            allowed => Problem::wrong_method(&allowed),
        }
    }
}
