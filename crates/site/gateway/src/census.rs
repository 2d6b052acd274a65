//! Until `finalise`, a gateway of release 0.4.0 may be taking in IDs that no [register](crate::register) has. So every
//! gateway's book is asked, in a **census**.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use tokio::time::{Instant, timeout_at};
use uuid::Uuid;

use crate::errand::{Report, Task};
use crate::import::GRACE;
use crate::{Failure, Gateway, Machine, Pair, Route};

/// For a machine that answered its last errand.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

pub struct Census {
    /// The IDs that another pair has had.
    pub taken: BTreeSet<Uuid>,
    /// No other has been called `relayed` for another pair.
    pub is_whole: bool,
}

impl Gateway {
    /// It leaves this machine's book to the caller, and fails while another machine is taking one of the IDs in for
    /// another pair.
    pub(crate) async fn census(&self, route: &Route, ids: Vec<Uuid>) -> Result<Census, Failure> {
        let others = Vec::from_iter(self.state.registers.gateways().into_iter().filter(|it| !it.is_this_one));
        let is_due = |machine: &&Machine| !self.lines_to(machine, &route.peer).is_silent();
        let (mut due, began) = (Vec::from_iter(others.iter().filter(is_due)), Instant::now());
        let (mut answers, mut taken) = (self.ask_each(&others, route, &Task::Taken(ids)), BTreeSet::new());
        let mut unsure = others.len() + usize::from(self.state.copies.lacks_another_pairs(&route.pair));
        while let Ok(Some((machine, answer))) =
            timeout_at(began + if due.is_empty() { GRACE } else { LONGEST_WAIT }, answers.next()).await
        {
            due.retain(|it| **it != machine);
            match answer {
                Ok(Report { is_contested: true, .. }) => return Err(Failure::OVERLOADED),
                Ok(report) => {
                    taken.extend(report.taken);
                    unsure -= usize::from(!report.is_behind);
                }
                Err(_) => {}
            }
        }
        Ok(Census { taken, is_whole: unsure == 0 })
    }

    /// An intake lasts from before its census until its rows are stored. So of two at once, one at least meets the other.
    pub(crate) async fn serve_census(&self, pair: Pair, ids: Vec<Uuid>) -> Result<Report, Failure> {
        let is_contested = self.state.imports.is_taking_for_another(&pair, &ids);
        let is_behind = self.state.copies.lacks_another_pairs(&pair);
        let taken = self.state.book.run(move |table| table.taken(&pair, ids)).await?;
        Ok(Report { taken, is_contested, is_behind, ..Report::default() })
    }
}
