//! The client against gateways that misbehave on purpose.

mod calls;
mod foreign_answers;
mod fussy_proxies;
mod live;
mod outcomes;
mod plain_proxies;
mod routes;
mod scripted;
mod slow_links;
mod stamps;
mod upgrade;
mod values;
mod watch_paths;
mod watch_status;
mod watch_truth;
mod watches;
