//! Where each pair was at each time, so that a site's time down counts only against the pairs that it had then.

use std::collections::BTreeMap;

use keybraid_history::{Millis, Name, Span};

use crate::site::Site;

/// By master and slave: the sites that the pair was seen to have, from each time.
pub struct Stays<'a>(BTreeMap<[&'a Name; 2], BTreeMap<Millis, Vec<&'a Name>>>);

impl<'a> Stays<'a> {
    pub fn new(sites: impl Iterator<Item = &'a Site>) -> Self {
        let mut all = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for run in sites.flat_map(Site::runs) {
            let timed = run.stays.iter().map(|stay| (stay.names.each_ref(), stay.from, &stay.sites));
            // Release 0.3.0 gives no times.
            let lines = run.sheet.totals.iter().filter(|_| run.stays.is_empty());
            for (names, from, ends) in
                timed.chain(lines.map(|(it, _)| ([&it.master, &it.slave], 0, &it.sites)))
            {
                all.entry(names)
                    .or_default()
                    .entry(from)
                    .or_default()
                    .extend(ends.iter().filter(|it| !it.is_empty()));
            }
        }
        Self(all)
    }

    /// The first stay goes back to the start of time.
    pub fn of(&self, names: [&'a Name; 2]) -> Vec<(&'a Name, Span)> {
        let (mut stays, mut until) = (Vec::new(), Millis::MAX);
        for (index, (from, sites)) in
            self.0.get(&names).into_iter().flat_map(|it| it.iter().enumerate().rev())
        {
            let span = Span { from: if index == 0 { 0 } else { *from }, until };
            stays.extend(sites.iter().map(|site| (*site, span)));
            until = *from;
        }
        stays
    }
}
