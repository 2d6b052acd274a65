//! Joins the refusals of several hours, runs and machines into episodes.

use std::collections::BTreeMap;

use keybraid_history::{Condition, EPISODE_GAP, GIVEN_UP_AFTER, Name, Refusals, SAMPLE_EVERY, Span};
use keybraid_types::Refusal;

use crate::site::Site;
use crate::time::joined;
use crate::{Episode, Time};

/// Those at this site that touch the period.
pub fn episodes(site: &Site, period: Span) -> Vec<Episode> {
    let kind = |it: &Refusals| (it.pair.master.clone(), it.pair.slave.clone(), it.is_slave, it.reason);
    let mut pieces = Vec::from_iter(site.sheets().flat_map(|sheet| sheet.refusals.iter().cloned()));
    pieces.sort_by_cached_key(|it| (kind(it), it.span));
    let up = site.up();
    // A machine that does not serve ends each piece early, since another may be serving.
    let is_down_between = |last: Span, next: Span| {
        let first_after = up.get(up.partition_point(|it| it.until <= last.until));
        last.touches(next, GIVEN_UP_AFTER) && first_after.is_none_or(|it| it.from >= next.from)
    };
    pieces.dedup_by(|next, last| {
        let is_one = kind(next) == kind(last)
            && (next.goes_on
                || last.span.touches(next.span, EPISODE_GAP)
                || is_down_between(last.span, next.span));
        if is_one {
            last.span.cover(next.span);
            last.calls += next.calls;
        }
        is_one
    });
    pieces.retain(|it| it.span.until >= period.from && it.span.from < period.until);

    let mut scarce: BTreeMap<&Name, BTreeMap<&[Name; 2], Vec<Span>>> = BTreeMap::new();
    for (condition, span) in site.conditions() {
        if let Condition::Scarce { site, link } = condition {
            scarce.entry(site).or_default().entry(link).or_default().push(*span);
        }
    }
    scarce
        .values_mut()
        .flat_map(BTreeMap::values_mut)
        .for_each(|spans| *spans = joined(std::mem::take(spans), 0));
    let links = |it: &Refusals| {
        let was_scarce = |spans: &[Span]| {
            let first = spans.partition_point(|span| span.until + SAMPLE_EVERY < it.span.from);
            spans.get(first).is_some_and(|span| span.touches(it.span, 2 * SAMPLE_EVERY))
        };
        let candidates = scarce.get(&it.pair.sites[1]).into_iter().flatten();
        candidates.filter(|(_, spans)| was_scarce(spans)).map(|(link, _)| (*link).clone()).collect()
    };
    let episode = |it: Refusals| Episode {
        links: (it.reason == Refusal::Shortage).then(|| links(&it)),
        master: it.pair.master,
        slave: it.pair.slave,
        class: it.pair.class,
        caller: if it.is_slave { "slave" } else { "master" },
        from: Time(it.span.from),
        until: Time(it.span.until),
        calls: it.calls,
        reason: it.reason,
    };
    pieces.into_iter().map(episode).collect()
}
