//! An ID belongs to one pair in the whole network. A book sees to that among its own rows, and a **census** asks the others.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures_util::StreamExt;
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

use crate::errand::{Answers, Report, Task};
use crate::import::GRACE;
use crate::{Failure, Gateway, Host, Machine, Pair, Route, lock};

/// For a machine that answered its last errand, while no other can speak for it.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// The machines that keep a pair's books together, or did until it was revoked.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct District {
    pub gateway: Vec<Machine>,
    pub home: Vec<Machine>,
    /// Those, and any keepers.
    pub holders: Vec<Machine>,
}

impl District {
    pub(crate) fn of(route: Route) -> (Pair, Self) {
        let holders = route.holders().cloned().collect();
        (route.pair, Self { gateway: route.gateway, home: route.home, holders })
    }

    /// A relayed key is in two books, among them one of the gateway's and one of the slave's node.
    fn is_known_to(&self, heard: &HashSet<Machine>) -> bool {
        [&self.gateway, &self.home].iter().any(|node| node.iter().all(|machine| heard.contains(machine)))
            || self.holders.iter().filter(|machine| !heard.contains(machine)).count() < 2
    }
}

#[derive(Default)]
pub struct Districts {
    gateways: Vec<Machine>,
    /// Those with no pair left. The directory may not say who could speak for them.
    unpaired: Vec<Machine>,
    /// Each with one of its inward pairs, and again with a second if it has one.
    all: Vec<(Pair, District)>,
}

impl Districts {
    pub fn new(host: &dyn Host, routes: Vec<Route>) -> Self {
        let gateways = host.gateways();
        let is_unpaired = |it: &&Machine| routes.iter().all(|route| !route.gateway.contains(it));
        let unpaired = gateways.iter().filter(is_unpaired).cloned().collect();
        let present = routes.into_iter().filter(|route| route.is_inward).map(District::of);
        let mut pairs = HashMap::<District, HashSet<Pair>>::new();
        let is_needed = |(pair, district): &(Pair, District)| {
            let pairs = pairs.entry(district.clone()).or_default();
            pairs.len() < 2 && pairs.insert(pair.clone())
        };
        Self { gateways, unpaired, all: present.chain(host.revoked_districts()).filter(is_needed).collect() }
    }
}

pub struct Census {
    /// The IDs that another pair has had.
    pub taken: HashSet<Uuid>,
    /// No other has been called `relayed` for another pair.
    pub is_whole: bool,
}

/// One that is under way.
#[derive(Default)]
struct Count {
    answers: Answers,
    asked: HashSet<Machine>,
    /// Those that have yet to answer, but did last time.
    awaited: HashSet<Machine>,
    /// Those whose books have caught up.
    heard: HashSet<Machine>,
    taken: HashSet<Uuid>,
}

impl Count {
    /// Returns whether one more has ended in time.
    async fn hear(&mut self, deadline: Instant) -> Result<bool, Failure> {
        let Ok(Some((machine, answer))) = timeout_at(deadline, self.answers.next()).await else {
            return Ok(false);
        };
        self.awaited.remove(&machine);
        match answer {
            Ok(Report { is_contested: true, .. }) => return Err(Failure::OVERLOADED),
            Ok(Report { taken, is_behind, .. }) => {
                self.taken.extend(taken);
                self.heard.extend((!is_behind).then_some(machine));
            }
            Err(_) => {}
        }
        Ok(true)
    }
}

impl Gateway {
    /// Asks every gateway's machines, and then the other holders in place of any that are slow or behind. It leaves this
    /// machine's book to the caller, and fails while another machine is taking one of the IDs in for another pair.
    pub(crate) async fn census(&self, route: &Route, ids: Vec<Uuid>) -> Result<Census, Failure> {
        let (districts, task) = (lock(&self.state.districts).clone(), Task::Taken(ids));
        let Districts { gateways, unpaired, all } = &*districts;
        let others = Vec::from_iter(all.iter().filter(|(pair, _)| *pair != route.pair).map(|(_, it)| it));
        let unknown =
            |count: &Count| Vec::from_iter(others.iter().filter(|it| !it.is_known_to(&count.heard)));
        let is_whole =
            |count: &Count| unknown(count).is_empty() && unpaired.iter().all(|it| count.heard.contains(it));
        let ask = |count: &mut Count, machine: &Machine| {
            if !machine.is_this_one && count.asked.insert(machine.clone()) {
                count
                    .awaited
                    .extend((!self.lines_to(machine, &route.peer).is_silent()).then(|| machine.clone()));
                count.answers.extend(self.ask_each(std::slice::from_ref(machine), route, &task));
            }
        };
        let (mut count, began) = (Count::default(), Instant::now());
        if !self.state.copies.lacks_another_pairs(&route.pair) {
            count.heard.extend(route.gateway.iter().find(|machine| machine.is_this_one).cloned());
        }
        gateways.iter().for_each(|machine| ask(&mut count, machine));
        while !count.awaited.is_empty() && count.hear(began + GRACE).await? {}

        unknown(&count).into_iter().flat_map(|it| &it.holders).for_each(|machine| ask(&mut count, machine));
        let deadline = |count: &Count| began + if count.awaited.is_empty() { GRACE } else { LONGEST_WAIT };
        while !is_whole(&count) && count.hear(deadline(&count)).await? {}
        Ok(Census { is_whole: is_whole(&count), taken: count.taken })
    }

    /// An intake lasts from before its census until its rows are stored. So of two at once, one at least meets the other.
    pub(crate) async fn serve_census(&self, pair: Pair, ids: Vec<Uuid>) -> Result<Report, Failure> {
        let is_contested = self.state.imports.is_taking_for_another(&pair, &ids);
        let is_behind = self.state.copies.lacks_another_pairs(&pair);
        let taken = self.state.book.run(move |table| table.taken(&pair, ids)).await?;
        Ok(Report { taken, is_contested, is_behind, ..Report::default() })
    }
}
