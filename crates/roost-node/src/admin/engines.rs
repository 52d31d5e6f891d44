//! Which JavaScript engines a deployer may use. The sandbox trusts an engine's modules, so only an admin
//! can bring new ones.

use crate::client::Problem;
use crate::config::{Bundle, FileHash, TenantApp};

/// The modules of `quickjs-wasi`, in each version that the SDK has had.
const PUBLISHED: &[(&str, &str)] = &[
    ("crypto.so", "c5d2c0fd8de69fabc64a1663a0db410e786d007cb3147f7ccae40c8581ff7161"),
    ("encoding.so", "850092f892c0ff51bf5de41bbb7988b4671e15a413bd355fea24350e3d2b8904"),
    ("headers.so", "283d923e4fec67ae00b8d58499c7b129a69944f7815612a293c8992105baaf0d"),
    ("quickjs.wasm", "c1241b248bfb581220b8876206020ca88a746cc64e705116bbdf5e4db800a689"),
    ("structured-clone.so", "4b81f0ee6d848df3988024e0b4191241520496896b8569e46d1400644898ee7d"),
    ("url.so", "14903ad201eb9d418e204ea2720ae2f631cbc0aa2e68ee327b6bca8638f60e7c"),
];

pub fn require_known(app: Option<&TenantApp>, bundle: &Bundle) -> Result<(), Problem> {
    let is_known = |name: &str, hash: &FileHash| {
        let mut releases = app.iter().flat_map(|app| app.running().chain(&app.earlier));
        PUBLISHED.contains(&(name, hash.as_str()))
            || releases.any(|it| it.0.get(name) == Some(hash))
    };
    let mut modules = bundle.0.iter().filter(|(name, _)| Bundle::is_of_engine(name));
    modules.find(|(name, hash)| !is_known(name, hash)).map_or(Ok(()), |(name, _)| {
        let detail = format!(
            "{name} is not of the SDK's version of `quickjs-wasi`, so an admin must deploy it first"
        );
        Err(Problem::new(403, "forbidden", detail))
    })
}
