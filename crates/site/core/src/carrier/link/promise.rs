//! Watches whether a link could carry the guarantees that are booked on it.

use super::Link;
use crate::env::Env;
use crate::{AlarmKind, AlarmSubject, Micros, SECOND};

/// A takeover, or a link that is coming up, is no risk.
const ALARM_AFTER: Micros = 3 * SECOND;
/// Its yield is measured over this long, or over so many bursts.
const MEASURED_FOR: Micros = 20 * SECOND;
const MEASURED_BURSTS: u64 = 8;

#[derive(Default)]
pub(super) struct Promise {
    /// When the measurement began, and the link's intake by then.
    began: Option<(Micros, u64)>,
    is_slow: bool,
    failing_since: Option<Micros>,
}

impl Link {
    pub(super) fn review_promise(&mut self, env: &mut Env) {
        let (now, booked) =
            (env.now, env.config.topology.guarantees.bits_per_s_on(self.spec.ends).div_ceil(8));
        self.strain.for_guarantees.bytes_per_s = booked.min(self.spec.bytes_per_s.into()) as u32;
        self.strain.for_guarantees.pairs = env.config.topology.guarantees.pairs_on(self.spec.ends);
        let is_up = self.is_usable(now) && !(self.leads() && self.intake.cadence.is_overdue(now));
        let span = self.intake.cadence.period().map(|period| MEASURED_FOR.max(MEASURED_BURSTS * period));
        let promise = &mut self.promise;
        // Only the leader draws, and a full link draws less than it could.
        if booked == 0 || !is_up || !self.channel.leads || self.was_full {
            (promise.began, promise.is_slow) = (None, false);
        } else if let (at, intake) = *promise.began.get_or_insert((now, self.intake_bytes))
            && span.is_some_and(|span| now >= at + span)
        {
            promise.is_slow = (self.intake_bytes - intake) * SECOND < booked * (now - at);
            promise.began = Some((now, self.intake_bytes));
        }
        let is_failing = booked > 0 && (!is_up || promise.is_slow);
        promise.failing_since = is_failing.then(|| promise.failing_since.unwrap_or(now));
        let is_at_risk = promise.failing_since.is_some_and(|since| now >= since + ALARM_AFTER);
        env.set_alarm(AlarmKind::GuaranteeAtRisk, AlarmSubject::Link(self.spec.ends), is_at_risk);
    }
}
