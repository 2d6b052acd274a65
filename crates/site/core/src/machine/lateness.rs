//! How late this machine has been running, and what it does about that.
//!
//! A machine that is short of CPU probably shares the trouble with its partner. A change of role would only
//! add to it, so the machine waits longer for one that shows a [pulse](super::health::pulse), and sends it fewer messages.
//! A healthy machine
//! allows nothing, and still replaces a partner that is starved, or whose line loses packets.

use std::ops::RangeInclusive;

use crate::{MILLISECOND, Micros, SECOND};

const MS: f64 = MILLISECOND as f64;
const MEMORY: Micros = 2 * SECOND;
/// What one episode moves the estimate by, and the most that it counts for at first. One pause says
/// little about the next moment.
const WEIGHT: f64 = 1.0 / 8.0;
const FIRST_EPISODE: f64 = 20.0 * MS;
/// Timers and networks are this late at the best of times.
const USUAL: f64 = 3.0 * MS;
/// A machine that is two thirds busy is less late than this, and its replies should not wait.
const STARVED: f64 = 7.0 * MS;
/// The longest stalls of a starved process are this many times its common ones.
const TAIL: f64 = 40.0;
const MAX_ALLOWANCE: Micros = 5 * SECOND;
const MAX_SPACING: Micros = 20 * MILLISECOND;
/// A machine that has rested this long, and then woken on time, had nothing waiting that was older than `READ_WITHIN`.
const REST: Micros = MILLISECOND;
const READ_WITHIN: Micros = 8 * MILLISECOND;
/// After a late message it wakes this often, to see whether it is itself to blame for the next.
const CHECK_EVERY: Micros = 10 * MILLISECOND;
/// The quickest message is sought in the last one or two of these, since clocks drift, and may stop in a pause.
const WINDOW: Micros = SECOND;
/// A partner whose message was this overdue was nearly or needlessly given up on, and a margin would prevent that.
const FALSE_ALARM: RangeInclusive<Micros> = 40 * MILLISECOND..=75 * MILLISECOND;
/// Lines and hosts that have stalled like that do so again. So the partner gets this margin, for that long.
const MARGIN: Micros = 25 * MILLISECOND;
const MARGIN_LASTS: Micros = 30 * SECOND;
/// But noticeable silences that come closer together than that are lost packets, and a lossy partner is best left soon.
const NOTICEABLE: Micros = 25 * MILLISECOND;
const STALLS_APART: Micros = SECOND / 2;

#[derive(Default)]
pub(super) struct Lateness {
    estimate: f64,
    longest: f64,
    at: Micros,
    last_episode_ended: Micros,
    rested_until: Micros,
    checks_until: Micros,
    /// The line has held a message up, so until then it is blamed for delays that are too short to tell.
    line_suspect_until: Micros,
    margin_until: Micros,
    silence_ended: Micros,
}

impl Lateness {
    /// The machine last ran at `ran_at`, and was to run again at `due`.
    pub fn on_woken(&mut self, now: Micros, ran_at: Micros, due: Micros) {
        if now >= ran_at + REST && now.checked_sub(due).is_some_and(|late| (late as f64) < USUAL) {
            self.rested_until = now;
        }
        self.note(now, now.saturating_sub(due));
    }

    /// A message from the partner has come this `late`. If this machine has been idle since it was due, the line held it up.
    /// Returns whether it did.
    pub fn on_message(&mut self, now: Micros, late: Micros) -> bool {
        if late > READ_WITHIN {
            self.checks_until = now + MEMORY;
        }
        let was_held_up = self.rested_until >= now.saturating_sub(late) + READ_WITHIN;
        if was_held_up {
            self.line_suspect_until = now + MEMORY;
        } else if late > READ_WITHIN + CHECK_EVERY || now >= self.line_suspect_until {
            self.note(now, late);
        }
        was_held_up
    }

    /// The partner has spoken, this long after it should have.
    pub fn on_silence_ended(&mut self, now: Micros, overdue: Micros) {
        // All that was held up together is one silence.
        if overdue < NOTICEABLE || now < self.silence_ended + overdue {
            return;
        }
        if now < self.silence_ended + overdue + STALLS_APART {
            self.margin_until = 0;
        } else if FALSE_ALARM.contains(&overdue) {
            self.margin_until = now + MARGIN_LASTS;
        }
        self.silence_ended = now;
    }

    /// What to add to a wait for the partner, whatever this machine's own lateness.
    pub fn margin(&self, now: Micros) -> Micros {
        if (self.silence_ended + STALLS_APART..self.margin_until).contains(&now) { MARGIN } else { 0 }
    }

    pub fn next_check(&self, now: Micros) -> Micros {
        if now < self.checks_until { (now + 1).next_multiple_of(CHECK_EVERY) } else { Micros::MAX }
    }

    /// Something that was due `late` ago has only now been seen to.
    fn note(&mut self, now: Micros, late: Micros) {
        let fading = (-((now - self.at) as f64) / MEMORY as f64).exp();
        self.estimate *= fading;
        self.longest = (self.longest * fading).max(late as f64);
        self.at = now;
        let counted = (late as f64).min(FIRST_EPISODE + 4.0 * self.estimate);
        // All that piled up in one stall is one episode.
        if counted > self.estimate && now.saturating_sub(late) >= self.last_episode_ended {
            self.estimate += WEIGHT * (counted - self.estimate);
            self.last_episode_ended = now;
        }
    }

    /// What to add to a wait for another machine.
    pub fn allowance(&self) -> Micros {
        ((TAIL * (self.estimate - USUAL)) as Micros).min(MAX_ALLOWANCE)
    }

    /// What to add to a wait for a partner that shows no pulse. A host that stops whole processes, as under a quota,
    /// stops that one for about as long as this one.
    pub fn like_own_stalls(&self) -> Micros {
        self.allowance().min((1.5 * self.longest) as Micros)
    }

    /// What a round trip to another node may take on top of the usual, if that one is as late.
    pub fn round_trip(&self) -> Micros {
        self.allowance() / 8
    }

    /// How long replies may gather for one confirmation.
    pub fn spacing(&self) -> Micros {
        ((8.0 * (self.estimate - STARVED)) as Micros).min(MAX_SPACING)
    }
}

/// Tells how much longer than the quickest each of the partner's messages took to be read. A standby has
/// no other measure, since its timers seldom fire.
#[derive(Default)]
pub(super) struct Transit {
    window: u64,
    /// The least difference between the two clocks, in this window and the one before.
    quickest: [Option<i128>; 2],
}

impl Transit {
    /// `sent_at` is by the partner's clock, or 0 if it does not say.
    pub fn delay(&mut self, now: Micros, sent_at: Micros) -> Micros {
        if sent_at == 0 {
            return 0;
        }
        if std::mem::replace(&mut self.window, now / WINDOW) != now / WINDOW {
            self.quickest = [None, self.quickest[0]];
        }
        let took = i128::from(now) - i128::from(sent_at);
        self.quickest[0] = Some(self.quickest[0].map_or(took, |least| least.min(took)));
        let least = self.quickest.into_iter().flatten().fold(took, i128::min);
        (took - least).try_into().unwrap_or(Micros::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_pause_earns_no_allowance_however_much_piled_up() {
        let mut lateness = Lateness::default();
        (0..200).for_each(|message| lateness.note(60 * SECOND, 9 * SECOND - message * 45 * MILLISECOND));
        assert_eq!((lateness.allowance(), lateness.spacing()), (0, 0));
    }

    #[test]
    fn the_allowance_outgrows_repeated_stalls_and_ends_with_them() {
        let (mut lateness, stall) = (Lateness::default(), 100 * MILLISECOND);
        (1..=10).for_each(|nth| lateness.note(nth * stall, stall));
        assert!(lateness.allowance() > 10 * stall);
        lateness.note(8 * SECOND, 0);
        assert_eq!(lateness.allowance(), 0);
    }

    #[test]
    fn a_clock_that_drifts_or_stops_for_a_while_is_no_lasting_delay() {
        let mut transit = Transit::default();
        let mut delay = |n: Micros, late| transit.delay(n * 10_001 + late, 77 * SECOND + n * 10_000);
        assert!((0..100_000).all(|n| delay(n, 0) < MILLISECOND));
        assert!((8_000..9_000).contains(&delay(100_000, 8_000)));
        assert!(Vec::from_iter((100_001..100_300).map(|n| delay(n, 5 * SECOND))).last() < Some(&MILLISECOND));
    }
}
