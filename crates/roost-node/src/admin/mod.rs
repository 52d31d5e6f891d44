//! Administering the cluster.

use bytes::Bytes;

use crate::Handle;
use crate::http::{Problem, Response};

pub fn start(_node: &Handle) {}

pub async fn serve(_node: Handle, _request: http::Request<Bytes>) -> Result<Response, Problem> {
    Err(Problem::not_found())
}
