//! One answer to `/metrics`, in Prometheus's text format 0.0.4. Every metric has a help line.

use std::fmt::{self, Debug};

use prometheus_client::encoding::text::encode_registry;
use prometheus_client::encoding::{EncodeGaugeValue, EncodeLabelSet, EncodeMetric, MetricEncoder};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::{Metric, Registry};

#[derive(Default)]
pub struct Page(String);

impl Page {
    pub fn counter(&mut self, name: &str, help: &str, total: u64) {
        self.add(name, help, ConstCounter::new(total));
    }

    pub fn gauge<V>(&mut self, name: &str, help: &str, value: V)
    where
        V: EncodeGaugeValue + Debug + Send + Sync + 'static,
    {
        self.add(name, help, ConstGauge::new(value));
    }

    /// One series for each set of labels, such as `[("kind", "write")]`. The library escapes the values.
    pub fn family<L, M>(&mut self, name: &str, help: &str, series: impl IntoIterator<Item = (L, M)>)
    where
        L: EncodeLabelSet + Debug + Send + Sync + 'static,
        M: Metric + TypedMetric,
    {
        self.add(name, help, Series(series.into_iter().collect()));
    }

    /// `name` is the whole name, so a counter's ends in `_total`.
    pub fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        let stem = name.trim_end_matches("_total");
        let is_counter = matches!(metric.metric_type(), MetricType::Counter);
        assert_eq!(is_counter, stem != name, "counters alone end in _total: {name}");
        let (mut registry, mut text) = (Registry::default(), String::new());
        // The library adds the full stop.
        registry.register(stem, help.trim_end_matches('.'), metric);
        encode_registry(&mut text, &registry).expect("a string takes any text");
        // It writes OpenMetrics, whose HELP and TYPE lines name a counter without `_total`. Readers
        // of the older format, `promtool` among them, would take such a counter for untyped.
        for keyword in ["# HELP", "# TYPE"] {
            text = text.replacen(&format!("{keyword} {stem}"), &format!("{keyword} {name}"), 1);
        }
        self.0 += &text;
    }

    pub fn into_text(self) -> String {
        self.0
    }
}

/// Unlike the library's `Family`, it keeps its order and is declared even while it is empty.
#[derive(Debug)]
struct Series<L, M>(Vec<(L, M)>);

impl<L: EncodeLabelSet, M: EncodeMetric + TypedMetric> EncodeMetric for Series<L, M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, metric)| metric.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_has_help_and_a_type_under_its_whole_name() {
        let mut page = Page::default();
        page.family("sales_total", "Seats sold.", [([("hall", "a")], ConstCounter::new(3_u64))]);
        let expected = "# HELP sales_total Seats sold.\n\
                        # TYPE sales_total counter\n\
                        sales_total{hall=\"a\"} 3\n";
        assert_eq!(page.into_text(), expected);
    }

    #[test]
    fn no_text_ends_its_label_or_its_line() {
        let (mut page, hall) = (Page::default(), "a\\\"} 1\nup");
        page.family("seats", "Seats.", [([("hall", hall)], ConstGauge::new(3))]);
        assert_eq!(page.into_text().lines().last(), Some(r#"seats{hall="a\\\"} 1\nup"} 3"#));
    }
}
