//! Tells the core how far a reply with keys has got.

use keybraid_core::Progress;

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
