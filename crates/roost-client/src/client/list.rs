//! The ids of a class, a page at a time.

use http::Method;
use percent_encoding::utf8_percent_encode;
use serde::Deserialize;

use crate::call::{ESCAPED, path_of};
use crate::{Client, Error};

/// Which ids [`Client::list`] gives.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListOptions<'a> {
    pub prefix: &'a str,
    /// The `next` of the page before.
    pub after: Option<&'a str>,
    /// 1,000 by default, and 10,000 at most.
    pub limit: Option<u32>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct IdPage {
    /// In the order of their bytes. There may be fewer than the limit, even none, before the last page.
    pub ids: Vec<String>,
    /// `None` on the last page.
    pub next: Option<String>,
}

impl Client {
    /// A page of the ids of the class's objects. It needs a server's token, and asks every shard.
    pub async fn list(&self, class: &str, options: ListOptions<'_>) -> Result<IdPage, Error> {
        let [prefix, after] = [options.prefix, options.after.unwrap_or("")]
            .map(|it| utf8_percent_encode(it, ESCAPED));
        let limit = options.limit.map(|limit| format!("&limit={limit}")).unwrap_or_default();
        let path =
            format!("{}?prefix={prefix}&after={after}{limit}", path_of("/v1/objects", &[class]));
        self.request(Method::GET, &path, &()).await
    }
}
