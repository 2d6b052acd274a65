//! When to repeat a question that something waits for.

use crate::{MILLISECOND, Micros, SECOND};

/// It is repeated after the first, and then ever less often, up to the second.
const REPEAT: [Micros; 2] = [20 * MILLISECOND, 200 * MILLISECOND];
/// A page that took longer was held up by more than its line.
const SLOWEST_PAGE: Micros = 2 * SECOND;

/// For a question that has been open `since` then, and was `last` put then.
pub(crate) fn repeat_at(since: Micros, last: Micros) -> Micros {
    last + (last.saturating_sub(since) / 2).clamp(REPEAT[0], REPEAT[1])
}

/// The same for a page, when the one before it `took` so long. Each repeat has the whole page sent again, which on a
/// far or slow line would hold up the next.
pub(crate) fn repeat_page_at(since: Micros, last: Micros, took: Micros) -> Micros {
    repeat_at(since, last).max(last + 2 * took.min(SLOWEST_PAGE))
}
