//! What the servers of calls, watches and admin requests share: replies and refusals, and the
//! bounds on connections and memory.

mod body;
pub mod budget;
pub mod connections;
mod methods;
pub mod reply;

pub use body::{content, parse};
pub use budget::{Budget, SMALL_BODY_BYTES, Share};
pub use connections::{Connections, Place};
pub use methods::Methods;
pub use reply::{Problem, Response, json, response, write_success};
