//! Whether a poll need visit every part. A quarter of a quiet machine's turns only record for other nodes, and the rest of
//! a poll would cost more than that does, since it finds nothing in the cache.

use super::api::Event;
use crate::Input;

#[derive(Default)]
pub(super) struct News {
    /// Since the last poll: all events, and those that concern only the recordings.
    events: u32,
    for_recordings: u32,
    /// The last full poll left some write that was not durable.
    pub awaits_disk: bool,
}

impl News {
    pub fn on_event(&mut self, event: &Event) {
        self.events += 1;
        self.for_recordings += u32::from(!self.awaits_disk && matches!(event, Event::Node(Input::Synced)));
    }

    /// The last event has turned out to be another node's next entry.
    pub fn on_record(&mut self) {
        self.for_recordings += 1;
    }

    /// Whether any other part may have something to do.
    pub fn take(&mut self, is_timer_due: bool) -> bool {
        let (events, for_recordings) =
            (std::mem::take(&mut self.events), std::mem::take(&mut self.for_recordings));
        is_timer_due || events == 0 || events != for_recordings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_entry_or_a_sync_that_nothing_else_awaits_spares_the_other_parts() {
        let is_for_all = |events: &[Event], records: u32, awaits_disk, is_timer_due| {
            let mut news = News { awaits_disk, ..News::default() };
            events.iter().for_each(|event| news.on_event(event));
            (0..records).for_each(|_| news.on_record());
            news.take(is_timer_due)
        };
        let (synced, other) = ([Event::Node(Input::Synced)], [Event::HandOver, Event::HandOver]);
        assert!(!is_for_all(&synced, 0, false, false) && !is_for_all(&other, 2, true, false));
        assert!(is_for_all(&synced, 0, true, false) && is_for_all(&synced, 0, false, true));
        assert!(is_for_all(&other, 1, false, false) && is_for_all(&[], 0, false, false));
    }
}
