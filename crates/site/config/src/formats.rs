//! What machines send and store. A release keeps to the formats in the map until `admin finalise` raises them, so that
//! the release before it can still run beside it, or in its place.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use anyhow::{Result, ensure};
use keybraid_core::wire::{AFTER_0_4, PROTOCOL_VERSION};
use serde::{Deserialize, Serialize};

static NEWEST: OnceLock<Formats> = OnceLock::new();

/// Neither falls from one release to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Formats {
    pub protocol: u32,
    pub store: i32,
}

impl Default for Formats {
    /// Those of a map that names none. They never change.
    fn default() -> Self {
        Self { protocol: 4, store: 6 }
    }
}

impl std::fmt::Display for Formats {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "protocol {} and store format {}", self.protocol, self.store)
    }
}

impl Formats {
    pub const OF_THIS_RELEASE: Self = Self { protocol: PROTOCOL_VERSION, store: keybraid_store::FORMAT };

    /// The last that this program knows.
    pub fn newest() -> Self {
        *NEWEST.get_or_init(|| Self::OF_THIS_RELEASE)
    }

    /// For the first line of a program that stands in for a later release.
    pub fn make_newest(self) {
        NEWEST.set(self).expect("nothing has asked yet");
    }

    /// Whether what came with this protocol may be sent, stored and signed.
    pub fn allows(self, protocol: u32) -> bool {
        self.protocol >= protocol
    }

    /// Whether 0.5.0 has been finalised. This release cannot keep to earlier formats, so it then runs beside no earlier one.
    fn can_be_kept(self) -> bool {
        self.allows(AFTER_0_4)
    }

    /// Whether 0.4.0 has never been finalised.
    pub fn are_of_0_3_0(self) -> bool {
        self == Self::default()
    }

    pub fn check_known(self) -> Result<()> {
        let newest = Self::newest();
        ensure!(
            self.protocol <= newest.protocol && self.store <= newest.store,
            "the network was finalised with {self}, so it needs a later release of Keybraid"
        );
        let oldest = Self::default();
        ensure!(
            self.protocol >= oldest.protocol && self.store >= oldest.store,
            "this release cannot keep to {self}"
        );
        Ok(())
    }

    /// Whether `finalise` takes every step on the way to these, if its own release has the formats of `command`.
    /// An earlier release's signs whatever the machines know, and leaves out the steps that it has never heard of.
    pub fn can_be_finalised_by(self, command: Option<Self>) -> bool {
        command >= Some(self.min(Self::OF_THIS_RELEASE))
    }

    /// Those that this program speaks while these are in force.
    pub fn protocols(self) -> RangeInclusive<u32> {
        self.kept().protocol..=Self::newest().protocol
    }

    /// Those in which it leaves a data folder. It gives any other the first.
    pub fn stores(self) -> RangeInclusive<i32> {
        self.kept().store..=Self::newest().store
    }

    /// A data folder of an earlier format is converted only once the rest of the network is known to be upgraded.
    pub fn oldest_to_serve_from(self) -> i32 {
        if self.can_be_kept() { Self::default().store } else { Self::OF_THIS_RELEASE.store }
    }

    fn kept(self) -> Self {
        if self.can_be_kept() { self } else { Self::OF_THIS_RELEASE }
    }
}
