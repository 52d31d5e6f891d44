//! Knows a TypeScript bundle whose SDK is older than 0.4.0. Such an SDK loses some writes in silence, and
//! an app commits its SDK, so upgrading the nodes does not replace it.

/// The file of a bundle that has the app's code and its SDK.
pub const CODE_FILE: &str = "app.js";

/// No bundle states its SDK's version. These words of `link.ts` came with the checks of 0.4.0.
const MARK: &str = "make it a cell with a plain name, or a constant outside the class";

#[derive(Debug, thiserror::Error)]
#[error(
    "its SDK is older than 0.4.0, and can lose writes: copy `roost-sdk/` from a new app, run \
     `npm install`, and deploy it again"
)]
pub struct OldSdk;

pub fn check(code: &[u8]) -> Result<(), OldSdk> {
    String::from_utf8_lossy(code).contains(MARK).then_some(()).ok_or(OldSdk)
}
