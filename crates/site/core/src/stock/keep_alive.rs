//! Probes a quiet peer while it shares unfinished keys, in case it has restarted and lost them.

use crate::channel::Channel;
use crate::env::Env;
use crate::stock::ledger::Account;
use crate::{MILLISECOND, Micros, SECOND};

/// How long the source bears silence while issued keys are uncollected.
pub(super) const SOURCE_PATIENCE: Micros = 2800 * MILLISECOND;
/// The destination cannot tell which keys are issued, so it probes too, but less often.
const DESTINATION_PATIENCE: Micros = 8 * SECOND;
/// With no session, or with keys to be sent again.
const RECOVERY_PATIENCE: Micros = SECOND / 2;

#[derive(Default)]
pub(super) struct KeepAlive {
    next_probe: Micros,
}

impl KeepAlive {
    pub fn tick(&mut self, env: &mut Env, channel: &mut Channel, account: &Account) {
        let Some(patience) = patience(channel, account) else { return };
        let is_quiet = !channel.is_open() || env.now >= channel.heard + patience;
        if is_quiet && env.now >= self.next_probe {
            self.next_probe = env.now + patience.min(SECOND);
            channel.probe(env);
        }
    }
}

fn patience(channel: &Channel, account: &Account) -> Option<Micros> {
    if !account.holds_keys() {
        None
    } else if !channel.is_open() || account.missing > 0 {
        Some(RECOVERY_PATIENCE)
    } else if channel.leads {
        (account.issued > 0).then_some(SOURCE_PATIENCE)
    } else {
        Some(DESTINATION_PATIENCE)
    }
}
