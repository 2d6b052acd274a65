//! The score of each kind of rekey.

use std::fmt;

use serde::Serialize;

use super::Waits;
use super::words::{grouped, plain_name};

/// A pair is **far** from a round trip of 3 ms, and **slow** if it asks every 10 s or less often. A rekey is **cold** in
/// the first second that its two sites have traffic of its class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Near,
    NearSlow,
    NearCold,
    Far,
    FarSlow,
    FarCold,
}

/// Of rekeys that were not excused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Score {
    pub asked: u64,
    pub served: u64,
    pub refused: u64,
    pub possible_repeats: u64,
    /// Of those that were not refused.
    pub wait_ms: Waits,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&plain_name(*self).replace('_', " and "))
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [asked, served, refused, marked] =
            [self.asked, self.served, self.refused, self.possible_repeats].map(grouped);
        let Waits { p50, p999, .. } = self.wait_ms;
        write!(f, "{served} of {asked} in time, {refused} refused, {marked} marked; ")?;
        write!(f, "median {p50:.2} ms, p99.9 {p999:.2} ms")
    }
}
