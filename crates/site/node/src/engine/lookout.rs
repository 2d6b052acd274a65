//! News of an edition comes from the operator and from contacts, on new connections. A machine that may get neither
//! asks in turn those that it is still connected to: one whose key is in a token, or that has lost every contact.

use keybraid_config::Loaded;
use keybraid_core::{MILLISECOND, MachineId, Micros};

use crate::peers::Peers;

/// What an answer shows has this long to come by itself.
const ASK_EVERY: Micros = 200 * MILLISECOND;

#[derive(Default)]
pub(super) struct Lookout {
    /// A contact, and another machine.
    asked: [Option<MachineId>; 2],
    ask_at: Micros,
    is_needed: bool,
}

impl Lookout {
    /// When it is time, returns the machines that were last asked, and those to ask now.
    pub fn poll(
        &mut self,
        now: Micros,
        config: &Loaded,
        peers: &Peers,
    ) -> Option<[[Option<MachineId>; 2]; 2]> {
        if now < self.ask_at {
            return None;
        }
        self.ask_at = now + ASK_EVERY;
        let contacts = config.contacts();
        let is_at_hand = |it: &MachineId| it.node != config.core.id && peers.is_connected(*it);
        self.is_needed = config.credentials.is_in_token || !contacts.iter().any(is_at_hand);
        let last = self.asked;
        self.asked = [0, 1].map(|list| {
            let all = || peers.connected().filter(|it| contacts.contains(it) == (list == 0));
            self.is_needed.then(|| all().filter(|it| Some(*it) > last[list]).min().or_else(|| all().min()))?
        });
        Some([last, self.asked])
    }

    pub fn wake_at(&self) -> Micros {
        if self.is_needed { self.ask_at } else { Micros::MAX }
    }
}
