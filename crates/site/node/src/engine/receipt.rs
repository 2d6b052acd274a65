//! Tells the core how far a reply with keys has got.

use keybraid_core::{Input, KeyId, Progress, RetryToken, Served};
use keybraid_https::Close;

/// Reports [`Progress::Unsent`] if it is dropped anywhere on the way to the caller's connection.
pub struct Receipt {
    ids: Vec<KeyId>,
    report: Box<dyn Fn(Input) + Send>,
    /// Of a reply to a master, the core needs to hear only that it was not sent.
    pub is_for_slave: bool,
    /// That of a slave's call.
    retry: Option<RetryToken>,
    /// No machine of release 0.4.0 can be left. One takes each token that it is told of for a call's.
    is_finalised: bool,
    written: bool,
    /// What is reported if it is not.
    pub if_dropped: Progress,
}

impl Receipt {
    pub(super) fn new(
        served: &Served,
        is_for_slave: bool,
        retry: Option<RetryToken>,
        is_finalised: bool,
        report: impl Fn(Input) + Send + 'static,
    ) -> Self {
        let ids = served.keys.iter().map(|(id, _)| *id).collect();
        Self {
            ids,
            report: Box::new(report),
            is_for_slave,
            retry,
            is_finalised,
            written: false,
            if_dropped: Progress::Unsent,
        }
    }

    pub fn written(&mut self) {
        if !std::mem::replace(&mut self.written, true) && self.is_for_slave {
            (self.report)(Input::Replied { ids: self.ids.clone(), progress: Progress::Written });
        }
    }

    pub fn read(mut self) {
        self.written();
        if self.is_for_slave {
            self.end(self.retry.map_or(Progress::Read, Progress::ReadUnder));
        }
    }

    pub fn closed(mut self, close: Close) {
        match (close, self.retry) {
            (Close::Prompt, Some(token)) if !self.is_finalised => self.end(Progress::ReadUnder(token)),
            (Close::Prompt, _) => self.end(Progress::CLOSED),
            (Close::Late, _) if self.is_finalised => self.end(Progress::CLOSED_LATE),
            (Close::Late, _) => {}
        }
    }

    fn end(&mut self, progress: Progress) {
        (self.report)(Input::Replied { ids: std::mem::take(&mut self.ids), progress });
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        if !self.written {
            self.end(self.if_dropped);
        }
    }
}
