//! The `expireAfter` spans that an app's deploys have cut short.
//!
//! A longer span applies at once, and a shorter one from each object's next write. An object records only
//! the span of its last write, so what it was given after that is kept here.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Share, TenantApp};

/// By class.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastSpans(BTreeMap<String, Vec<PastSpan>>);

/// What the objects of one class had been given when a deploy came. [`Duration::MAX`] is for ever.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastSpan {
    /// It holds for the objects that have had no write after this.
    pub until: Timestamp,
    pub span: Duration,
    /// What the objects of a trial had instead.
    pub trial: Option<(Share, Duration)>,
}

/// The span of each class of one release. [`Duration::MAX`] is for ever.
pub type ReleaseSpans = BTreeMap<String, Duration>;

/// The spans that an app's objects are being given.
pub struct RunningSpans {
    pub live: ReleaseSpans,
    pub trial: Option<(Share, ReleaseSpans)>,
}

impl RunningSpans {
    /// The spans of each class of which some object would get a shorter one from `next`. A class that
    /// is dropped may come back with any span, so that counts too.
    pub fn cut_short_by(&self, next: &Self, until: Timestamp) -> PastSpans {
        let mut ended = PastSpans::default();
        for (class, &own) in self.releases().flatten() {
            let trial =
                self.trial.as_ref().and_then(|(share, it)| Some((share.clone(), *it.get(class)?)));
            let past = PastSpan { until, span: *self.live.get(class).unwrap_or(&own), trial };
            let shortest = next.releases().filter_map(|it| it.get(class)).min();
            if shortest.is_none_or(|&it| it < past.longest()) {
                ended.add(class, past);
            }
        }
        ended
    }

    fn releases(&self) -> impl Iterator<Item = &ReleaseSpans> {
        [&self.live].into_iter().chain(self.trial.iter().map(|it| &it.1))
    }
}

impl PastSpan {
    pub fn longest(&self) -> Duration {
        self.trial.as_ref().map_or(self.span, |it| it.1.max(self.span))
    }

    fn of(&self, class: &str, id: &str) -> Duration {
        self.trial.as_ref().filter(|it| it.0.has(class, id)).map_or(self.span, |it| it.1)
    }

    /// Whether it gives every object as long as the other does.
    fn covers(&self, other: &Self) -> bool {
        let shortest = self.trial.as_ref().map_or(self.span, |it| it.1.min(self.span));
        self == other || self.until >= other.until && shortest >= other.longest()
    }
}

impl PastSpans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Zero if no deploy has shortened the class's span since the object was `written`.
    pub fn longest_since(&self, class: &str, id: &str, written: Timestamp) -> Duration {
        let since = self.0.get(class).into_iter().flatten().filter(|it| written <= it.until);
        since.map(|it| it.of(class, id)).max().unwrap_or_default()
    }

    pub fn add(&mut self, class: &str, past: PastSpan) {
        let known = self.0.entry(class.into()).or_default();
        if !known.iter().any(|it| it.covers(&past)) {
            known.retain(|it| !past.covers(it));
            known.push(past);
        }
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&str) -> bool) {
        self.0.retain(|class, _| is_wanted(class));
    }

    pub fn extend(&mut self, other: &Self) {
        for (class, spans) in &other.0 {
            spans.iter().for_each(|it| self.add(class, it.clone()));
        }
    }
}

impl TenantApp {
    pub fn past_spans_with_notes(&self) -> PastSpans {
        let mut all = self.past_spans.clone();
        for (class, note) in self.shapes.span_notes() {
            serde_json::from_str(note).into_iter().for_each(|span| all.add(class, span));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn past(until: u64, seconds: u64) -> PastSpan {
        PastSpan { until: Timestamp(until), span: Duration::from_secs(seconds), trial: None }
    }

    #[test]
    fn an_object_has_the_longest_span_that_ended_after_its_write() {
        let mut spans = PastSpans::default();
        for it in [past(100, 5), past(200, 60), past(300, 30), past(200, 60)] {
            spans.add("cart", it);
        }
        assert_eq!(spans.0["cart"], [past(200, 60), past(300, 30)]);
        let since = |written| spans.longest_since("cart", "ann", Timestamp(written)).as_secs();
        assert_eq!([50, 200, 201, 301].map(since), [60, 60, 30, 0]);
        assert_eq!(spans.longest_since("hall", "ann", Timestamp(50)), Duration::ZERO);
    }

    #[test]
    fn a_span_that_0_4_noted_beside_nodes_of_0_3_still_counts() {
        let mut shapes = serde_json::to_value(TenantApp::default().shapes).unwrap();
        let note = r#"cart.~span {"until":200,"span":{"secs":60,"nanos":0},"trial":null}"#;
        shapes["retired"] = vec![note].into();
        let app =
            TenantApp { shapes: serde_json::from_value(shapes).unwrap(), ..Default::default() };
        assert_eq!(app.past_spans_with_notes().0["cart"], [past(200, 60)]);
    }

    #[test]
    fn the_span_of_a_trial_stays_with_its_own_objects() {
        let (share, mut spans) = (Share { release: "a".into(), percent: 50 }, PastSpans::default());
        spans.add("cart", PastSpan { trial: Some((share.clone(), Duration::MAX)), ..past(100, 5) });
        for id in (0..100).map(|it| it.to_string()) {
            let is_for_ever = spans.longest_since("cart", &id, Timestamp(0)) == Duration::MAX;
            assert_eq!(is_for_ever, share.has("cart", &id));
        }
    }
}
