//! Tells the core how far a reply with collected keys has got.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// The reply was dropped before all of it had been written.
    Unsent,
    Written,
    /// There is evidence that the caller has read it.
    Read,
}

/// Reports [`Progress::Unsent`] if it is dropped anywhere on the way to the caller's connection.
pub struct Receipt {
    report: Box<dyn Fn(Progress) + Send>,
    written: bool,
}

impl Receipt {
    pub fn new(report: impl Fn(Progress) + Send + 'static) -> Self {
        Self { report: Box::new(report), written: false }
    }

    pub fn written(&mut self) {
        if !std::mem::replace(&mut self.written, true) {
            (self.report)(Progress::Written);
        }
    }

    pub fn read(mut self) {
        self.written();
        (self.report)(Progress::Read);
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        if !self.written {
            (self.report)(Progress::Unsent);
        }
    }
}
