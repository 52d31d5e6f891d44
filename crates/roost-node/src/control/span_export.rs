//! Sends the node's spans to the collector, as OTLP's protobuf over HTTP, from a thread of its own.
//!
//! One batch is under way at a time, and none is sent twice. So a collector that is slow, down or
//! overloaded costs only spans, which are counted.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::Request;
use http::header::CONTENT_TYPE;
use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTraceServiceRequest, ExportTraceServiceResponse,
};
use opentelemetry_proto::tonic::common::v1::InstrumentationScope;
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span};
use prost::Message;
use roost_process::side_thread;
use tokio::runtime::Builder;
use tokio::time::{sleep, timeout};

use crate::control::Control;
use crate::exec::releases::fetch::GuardedFetch;
use crate::hub::spans::{self, DROPPED, SENT, text_attribute};

/// These two bound the work of exporting, whatever the load.
const SEND_EVERY: Duration = Duration::from_millis(200);
const MAX_BATCH: usize = 1024;
const ANSWERS_WITHIN: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// The thread starts with the first collector.
pub async fn follow_settings(node: Control) {
    let (mut configs, mut has_thread) = (node.folder().configs(), false);
    loop {
        let config = configs.borrow_and_update().clone();
        let (agreed, own) = (&config.settings, &node.folder().settings);
        let is_on = agreed.trace_collector(own).is_some();
        spans::sample(is_on.then(|| agreed.trace_one_in(own)));
        if is_on && !has_thread {
            match side_thread::start("spans", Builder::new_current_thread().enable_all()) {
                Ok(runtime) => (_, has_thread) = (runtime.spawn(export(node.clone())), true),
                Err(error) => tracing::warn!(%error, "cannot start the thread that sends spans"),
            }
        }
        drop(config);
        if configs.changed().await.is_err() {
            return;
        }
    }
}

async fn export(node: Control) {
    let (fetcher, mut is_failing) = (GuardedFetch::of(node.folder()), false);
    loop {
        sleep(if is_failing { PAUSE_AFTER_FAILURE } else { SEND_EVERY }).await;
        let batch = spans::take(MAX_BATCH);
        let count = batch.len() as u64;
        if count == 0 {
            continue;
        }
        let refused = send(&node, fetcher.clone(), batch).await;
        let was_failing = std::mem::replace(&mut is_failing, refused.is_err());
        if let (Err(error), false) = (&refused, was_failing) {
            tracing::warn!(error = format!("{error:#}"), "cannot send spans, so they are dropped");
        }
        let dropped = refused.unwrap_or(count).min(count);
        DROPPED.fetch_add(dropped, Relaxed);
        SENT.fetch_add(count - dropped, Relaxed);
    }
}

/// Returns how many the collector has refused.
async fn send(node: &Control, fetcher: GuardedFetch, spans: Vec<Span>) -> Result<u64> {
    let config = node.folder().config();
    let collector = config.settings.trace_collector(&node.folder().settings);
    let request = Request::post(collector.context("there is no collector now")?)
        .header(CONTENT_TYPE, "application/x-protobuf")
        .body(Bytes::from(request_of(node, spans).encode_to_vec()))?;
    let sending = timeout(ANSWERS_WITHIN, fetcher.send_for_operator(request));
    let answer = sending.await.context("the collector gave no answer")??;
    ensure!(answer.status().is_success(), "the collector answered {}", answer.status());
    let answer = ExportTraceServiceResponse::decode(answer.into_body()).unwrap_or_default();
    Ok(answer.partial_success.map_or(0, |it| it.rejected_spans.max(0) as u64))
}

fn request_of(node: &Control, spans: Vec<Span>) -> ExportTraceServiceRequest {
    let map = node.map();
    let attributes = [
        ("service.name", "roost"),
        ("service.version", env!("CARGO_PKG_VERSION")),
        ("service.instance.id", &node.folder().settings.name),
        ("roost.site", &map.site_of(node.me()).name),
    ];
    let attributes = attributes.map(|(key, text)| text_attribute(key, text)).into();
    let scope = InstrumentationScope { name: "roost".into(), ..Default::default() };
    let spans = ResourceSpans {
        resource: Some(Resource { attributes, ..Default::default() }),
        scope_spans: vec![ScopeSpans { scope: Some(scope), spans, ..Default::default() }],
        ..Default::default()
    };
    ExportTraceServiceRequest { resource_spans: vec![spans] }
}
