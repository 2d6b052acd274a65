//! Shipments on their way in: waits for both lanes and the waybill, and then for a session with their sender.

use std::collections::BTreeMap;

use super::payload::Payload;
use super::shipping::ARRIVAL_TIMEOUT;
use crate::channel::Channel;
use crate::env::Env;
use crate::wire::{BlockId, HybridMessage, RunId, Ticket, Waybill};
use crate::{MILLISECOND, Micros, Path, Secret};

/// A waybill leaves with its lanes and has less far to go, so one that is this far behind is probably lost.
const ASK_AFTER: Micros = 5 * MILLISECOND;
/// Beyond this many shipments, a waybill that comes before its lanes is dropped. It is asked for again if they come.
const MAX_EXPECTED: usize = 256;

/// A shipment that took these paths is not what its sender packed.
pub(in crate::stock) struct Spoilt(pub Vec<Path>);

struct Parts {
    lanes: [Option<Secret>; 2],
    waybill: Option<Waybill>,
    at: Micros,
    ask_at: Micros,
}

struct Whole {
    payload: Payload,
    from_run: RunId,
    at: Micros,
}

#[derive(Default)]
pub(in crate::stock) struct Landing {
    parts: BTreeMap<BlockId, Parts>,
    whole: Vec<Whole>,
}

impl Landing {
    pub fn on_lane(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        ticket: Ticket,
        bytes: Secret,
    ) -> Result<(), Spoilt> {
        if let Some(lane) = self.parts_of(env.now, ticket.block).lanes.get_mut(usize::from(ticket.lane)) {
            *lane = Some(bytes);
        }
        self.open_if_whole(env, channel, ticket.block)
    }

    pub fn on_waybill(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        waybill: Waybill,
    ) -> Result<(), Spoilt> {
        let block = waybill.block();
        // This only bounds memory. The sender's map may have nodes that this one lacks.
        let nodes = env.config.topology.node_slots();
        let is_possible =
            matches!(waybill.paths.len(), 1 | 2) && waybill.paths.iter().all(|path| path.len() <= 2 * nodes);
        if is_possible && (self.parts.len() < MAX_EXPECTED || self.parts.contains_key(&block)) {
            self.parts_of(env.now, block).waybill = Some(waybill);
        }
        self.open_if_whole(env, channel, block)
    }

    fn parts_of(&mut self, now: Micros, block: BlockId) -> &mut Parts {
        let none = || Parts { lanes: [None, None], waybill: None, at: now, ask_at: now + ASK_AFTER };
        self.parts.entry(block).or_insert_with(none)
    }

    fn open_if_whole(&mut self, env: &mut Env, channel: &mut Channel, block: BlockId) -> Result<(), Spoilt> {
        let is_whole = |_: &BlockId, Parts { lanes, waybill, .. }: &mut Parts| {
            waybill.as_ref().is_some_and(|it| lanes.iter().take(it.paths.len()).all(Option::is_some))
        };
        let Some((_, Parts { lanes: [Some(first), second], waybill: Some(waybill), .. })) =
            self.parts.extract_if(block..=block, is_whole).next()
        else {
            return Ok(());
        };
        let second = second.filter(|_| waybill.paths.len() > 1);
        let Some(payload) = Payload::open(block, &waybill, first, second) else {
            return Err(Spoilt(waybill.paths));
        };
        let from_run = waybill.manifest.run;
        if let Some(secret) = payload.secret() {
            channel.install_secret(env, block, secret);
            if channel.peer_run() != Some(from_run) {
                channel.send_hello(env, None);
            }
        }
        self.whole.push(Whole { payload, from_run, at: env.now });
        Ok(())
    }

    /// Whether this block's waybill has come, with word of a secret, and its lanes have yet to.
    pub fn awaits_secret(&self, block: BlockId) -> bool {
        self.parts
            .get(&block)
            .and_then(|parts| parts.waybill.as_ref())
            .is_some_and(|it| it.manifest.has_secret)
    }

    pub fn lacks_waybills(&self) -> bool {
        self.parts.values().any(|parts| parts.waybill.is_none())
    }

    /// Each wait is longer than the last, since a relay can make up a lane that has no waybill.
    pub fn ask_for_waybills(&mut self, env: &mut Env, channel: &Channel) {
        for (&block, parts) in self.parts.iter_mut().filter(|(_, parts)| parts.waybill.is_none()) {
            if env.now >= parts.ask_at {
                parts.ask_at = env.now + ASK_AFTER + (env.now - parts.at) / 2;
                for (lane, _) in (0..).zip(&parts.lanes).filter(|(_, bytes)| bytes.is_some()) {
                    env.send(channel.peer, HybridMessage::AskWaybill(Ticket { block, lane }));
                }
            }
            env.wake_at(parts.ask_at);
        }
    }

    /// The payloads that this run of the peer sent.
    pub fn take_from(&mut self, run: Option<RunId>) -> impl Iterator<Item = Payload> + use<'_> {
        self.whole.extract_if(.., move |whole| Some(whole.from_run) == run).map(|whole| whole.payload)
    }

    pub fn expire(&mut self, now: Micros) {
        self.parts.retain(|_, parts| now < parts.at + ARRIVAL_TIMEOUT);
        self.whole.retain(|whole| now < whole.at + ARRIVAL_TIMEOUT);
    }
}
