//! What the tasks of topics and visitors need of their node.

use roost_core::ids::ObjectKey;
use roost_core::request::{Operation, Rank, Request, Response};
use roost_core::wire::broadcast::renewer;
use roost_sdk::runtime::DeployNumber;

pub trait Gateway: Clone + Send + Sync + 'static {
    fn call(&self, request: Request) -> impl Future<Output = Response> + Send;
    fn latest_deploy(&self) -> DeployNumber;
    fn is_stopping(&self) -> bool;
}

/// It ranks above all calls: a crowd that kept it out would drop those who were there before.
pub fn renewal(object: ObjectKey, operation: Operation) -> Request {
    Request { rank: Rank::HighUnderWay, ..Request::new(object, operation, renewer()) }
}
