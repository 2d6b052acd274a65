//! Lets a commit end without a poll. Waking the engine costs a quiet machine more than the turn's own work, and most such
//! turns would do nothing, or only tell another machine that its writes are stored.

use super::api::Event;
use super::{Machine, State, SyncAnswer};
use crate::{Input, Now};

impl Machine {
    /// All that the end of the commit in flight would cause, or `None` if that needs a poll. It holds until the next event
    /// or poll. If the commit ends before then, the driver may send these, after the last poll's messages. It must then
    /// begin its next turn with [`on_quiet_sync`](Self::on_quiet_sync), in place of [`Input::Synced`].
    pub fn quiet_sync(&self) -> Option<Vec<SyncAnswer>> {
        let writes = self.parts.disk.writes_of_only_commit()?;
        match &self.state {
            _ if !self.news.awaits_disk => Some(self.parts.recordings.answers_once_synced().collect()),
            State::Following(it) => it.answer_once_synced(&self.parts, writes).map(|answer| vec![answer]),
            State::Active(it) => (writes == 1 && self.awaits_another_answer(it)).then(Vec::new),
            State::Waiting(_) => None,
        }
    }

    /// `now` is when the commit ended.
    pub fn on_quiet_sync(&mut self, now: Now) {
        let is_for_recordings = !self.news.awaits_disk;
        self.handle(now, Event::Node(Input::Synced));
        match &mut self.state {
            _ if is_for_recordings => self.parts.recordings.on_answered(),
            State::Following(it) => it.on_answered(&self.parts.disk),
            State::Active(_) | State::Waiting(_) => {}
        }
    }

    /// Whether the replies that wait for the node's commit also wait for a standby or a recorder that is about to answer.
    fn awaits_another_answer(&self, active: &super::Active) -> bool {
        let is_answer_due = match self.parts.port.has_partner() {
            true => active.report_due_by().is_some_and(|by| self.parts.port.time() < by),
            false => active.is_committing() && active.recorder.is_about_to_answer(&self.parts),
        };
        is_answer_due && active.node.as_ref().is_some_and(|node| !node.wants_commit())
    }
}
