//! Times, and sets of spans.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use keybraid_history::{Millis, Span};
use serde::{Serialize, Serializer};

/// The last that RFC 3339 can write.
const LATEST: Millis = 253_402_300_799_999;

/// It is written in RFC 3339, which `--since` reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub Millis);

impl fmt::Display for Time {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(self.0.min(LATEST))).fmt(out)
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

/// In order, with those that are no more than `slack` apart made one.
pub fn joined(mut spans: Vec<Span>, slack: Millis) -> Vec<Span> {
    spans.sort_unstable();
    spans.dedup_by(|next, last| last.touches(*next, slack).then(|| last.cover(*next)).is_some());
    spans
}

/// The part of `span` that is in `period`.
pub fn within(span: Span, period: Span) -> Option<Span> {
    let part = Span { from: span.from.max(period.from), until: span.until.min(period.until) };
    (part.from <= part.until).then_some(part)
}

/// The parts of `period` that none of these cover.
pub fn gaps(spans: Vec<Span>, period: Span) -> Vec<Span> {
    let (mut gaps, mut from) = (Vec::new(), period.from);
    for span in joined(spans, 0).into_iter().filter_map(|it| within(it, period)) {
        gaps.push(Span { from: std::mem::replace(&mut from, span.until), until: span.from });
    }
    gaps.push(Span { from, until: period.until });
    gaps
}

/// The share of `period` that is not `lost`. Time that is `unknown` is no part of it.
pub fn share_without(lost: Vec<Span>, unknown: Vec<Span>, period: Span) -> Option<f64> {
    let left = |spans| gaps(spans, period).into_iter().map(Span::length).sum::<Millis>();
    let (kept, known) = (left([lost, unknown.clone()].concat()), left(unknown));
    (known > 0).then(|| 1.0 - (known - kept) as f64 / known as f64)
}
