//! What the tasks of topics and visitors need of their node.

use roost_core::request::{Request, Response};
use roost_sdk::runtime::DeployNumber;

pub trait Gateway: Clone + Send + Sync + 'static {
    fn call(&self, request: Request) -> impl Future<Output = Response> + Send;
    fn latest_deploy(&self) -> DeployNumber;
    fn is_stopping(&self) -> bool;
}
