//! Deltas spread on the connections that are open anyway. A machine tells its contacts how far it has got, and one
//! that is behind asks one of them at a time, so that it is sent each delta once.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use keybraid_core::MachineId;

use crate::delta::Delta;
use crate::edition::Edition;

/// Messages about keys wait behind a batch. It has one delta at least.
const BATCH_BYTES: usize = 32 << 10;
/// How many revocations' heads go ahead of a gap at a time.
pub const MAX_OVERTAKING: usize = 16;
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Relay {
    /// The number of the last edition that each machine has told of.
    told: BTreeMap<MachineId, u64>,
    asked: Option<(MachineId, Instant)>,
}

/// The answer to a machine that is behind.
pub struct Batch {
    /// Empty if its edition is not one of these.
    pub next: Vec<Delta>,
    /// Later ones that revoke. Their heads go ahead, and hold at once.
    pub overtaking: Vec<Delta>,
}

impl Batch {
    /// The other machine has the edition `after` in force, and has heard of revocations up to the number `heard`.
    pub fn of(own: &Edition, after: &str, heard: u64) -> Self {
        let (mut next, mut bytes) = (own.deltas_after(after).unwrap_or_default(), 0);
        next.retain(|delta| (bytes < BATCH_BYTES, bytes += delta.text().len()).0);
        let heard = next.last().map_or(heard, |last| last.number().max(heard));
        let unheard = Vec::from_iter(own.deltas().rev().take_while(|delta| delta.number() > heard));
        let overtaking = unheard.into_iter().rev().filter(|delta| delta.revokes()).take(MAX_OVERTAKING);
        Self { next, overtaking: overtaking.cloned().collect() }
    }
}

impl Relay {
    pub fn hear(&mut self, machine: MachineId, number: u64) {
        self.told.insert(machine, number);
    }

    /// One that brought nothing is not asked again until it has more to tell.
    pub fn answered(&mut self, machine: MachineId, has_helped: bool) {
        self.asked.take_if(|(asked, _)| *asked == machine);
        if !has_helped {
            self.told.remove(&machine);
        }
    }

    /// Whom to ask for what follows the edition with this number.
    pub fn poll(&mut self, now: Instant, own: u64) -> Option<MachineId> {
        let silent = self.asked.take_if(|(_, until)| *until <= now).map(|(silent, _)| silent);
        self.told.retain(|_, number| *number > own);
        if self.asked.is_some() {
            return None;
        }
        silent.inspect(|silent| _ = self.told.remove(silent));
        // The nearest ahead, so that no machine can get itself asked every time by boasting.
        let (&machine, _) = self.told.iter().min_by_key(|(_, number)| **number)?;
        self.asked = Some((machine, now + ASK_ANOTHER_AFTER));
        Some(machine)
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.asked.map(|(_, until)| until)
    }
}
