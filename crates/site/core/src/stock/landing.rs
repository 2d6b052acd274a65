//! Shipments on their way in: waits for both lanes, and then for a session with their sender.

use std::collections::BTreeMap;

use super::payload::{Payload, Spoilt};
use super::shipping::ARRIVAL_TIMEOUT;
use crate::channel::Channel;
use crate::env::Env;
use crate::wire::{BlockId, Manifest, RunId, Ticket};
use crate::{Micros, Secret};

struct Half {
    lane: u8,
    bytes: Secret,
    at: Micros,
}

struct Whole {
    payload: Payload,
    from_run: RunId,
    at: Micros,
}

#[derive(Default)]
pub(super) struct Landing {
    halves: BTreeMap<BlockId, Half>,
    whole: Vec<Whole>,
}

impl Landing {
    pub fn on_lane(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        ticket: Ticket,
        manifest: Manifest,
        bytes: Secret,
    ) -> Result<(), Spoilt> {
        let (first, second) = if manifest.lanes <= 1 {
            (bytes, None)
        } else if let Some(other) = self.halves.remove(&ticket.block).filter(|half| half.lane != ticket.lane)
        {
            if ticket.lane == 0 { (bytes, Some(other.bytes)) } else { (other.bytes, Some(bytes)) }
        } else {
            self.halves.insert(ticket.block, Half { lane: ticket.lane, bytes, at: env.now });
            return Ok(());
        };
        let payload = Payload::open(ticket.block, manifest, first, second)?;
        if let Some(secret) = payload.secret() {
            channel.install_secret(env, ticket.block, secret);
            if channel.peer_run() != Some(manifest.run) {
                channel.send_hello(env, false);
            }
        }
        self.whole.push(Whole { payload, from_run: manifest.run, at: env.now });
        Ok(())
    }

    /// The payloads that this run of the peer sent.
    pub fn take_from(&mut self, run: Option<RunId>) -> impl Iterator<Item = Payload> + use<'_> {
        self.whole.extract_if(.., move |whole| Some(whole.from_run) == run).map(|whole| whole.payload)
    }

    pub fn expire(&mut self, now: Micros) {
        self.halves.retain(|_, half| now < half.at + ARRIVAL_TIMEOUT);
        self.whole.retain(|whole| now < whole.at + ARRIVAL_TIMEOUT);
    }
}
