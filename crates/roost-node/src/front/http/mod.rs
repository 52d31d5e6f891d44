//! The node as clients see it: HTTP/1.1, HTTP/2, server-sent events and a WebSocket.
//!
//! Bad input is refused here, before it costs another node anything. Whatever a client can make the
//! node hold is bounded: connections, requests, bytes and watches.

mod accept;
mod access;
mod arriving;
mod call;
mod closing;
mod cors;
mod date;
mod door;
mod echo;
mod edge;
mod events;
mod half_close;
mod handshakes;
mod head;
mod health;
mod http2;
mod inlet;
mod intake;
mod listing;
mod objects;
mod on_behalf;
mod placing;
mod plain_calls;
mod query_headers;
pub mod renewal;
mod repeats;
mod route_calls;
mod route_run;
mod route_versions;
mod route_work;
mod routes;
mod seldom;
mod sent_path;
mod server;
mod socket;
mod socket_calls;
mod socket_frames;
mod socket_meter;
mod socket_watches;
mod stamps;
mod upload;
mod visitors;
mod watching;

pub(crate) use door::serve;
