//! The follower's part: fetches and records the keys that the leader names, and then compares its digest.

use std::mem::take;

use super::{Intake, strike};
use crate::carrier::link::block::{Block, HEADER_BYTES, Kind, Pad};
use crate::carrier::spent::SpentKeys;
use crate::channel::Channel;
use crate::env::Env;
use crate::journal::{Pending, Stored};
use crate::outbox::Unsealed;
use crate::wire::{BlockId, Confirmation, FarStore, LinkMessage, Message, Naming, Offer, Packet, Recorded};
use crate::{DrawSizes, FetchFailure, Micros, Output, SECOND, Secret};

/// How often the devices are asked how they are. A link that is tapped may go dry, and then nothing is fetched.
const INSPECT_EVERY: Micros = 2 * SECOND;

/// The keys of a block that this end has not had before.
struct Fresh {
    kind: Kind,
    naming: Naming,
    repeats: Vec<u32>,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    /// Waiting for the device to be free.
    Named(Kind, Naming),
    Fetching(Fresh),
    Fetched(Fresh, Secret),
    /// The keys' spend is on its way to disk.
    Recording(Pending<(Fresh, Secret)>),
    /// Waiting for the leader's digest.
    Recorded(Naming, Secret),
}

#[derive(Default)]
pub(super) struct Following {
    step: Step,
    /// The block that the device is fetching, which may have been abandoned.
    fetching: Option<BlockId>,
}

impl Following {
    pub fn awaits_disk(&self) -> bool {
        matches!(self.step, Step::Recording(_))
    }

    pub fn abandon(&mut self) {
        self.step = Step::Idle;
    }
}

impl Intake {
    pub fn on_named(&mut self, kind: Kind, naming: Naming) {
        let step = &mut self.following.entry((naming.device, kind)).or_default().step;
        // A slow device would otherwise have each seed replaced before it had fetched it.
        if kind == Kind::Pad || matches!(step, Step::Idle | Step::Recorded(..)) {
            *step = Step::Named(kind, naming);
        }
    }

    pub fn on_fetched(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        device: u8,
        block: BlockId,
        bytes: Result<Secret, FetchFailure>,
    ) {
        let Some(following) = self
            .following
            .range_mut((device, Kind::Pad)..=(device, Kind::Seed))
            .map(|(_, it)| it)
            .find(|it| it.fetching == Some(block))
        else {
            return;
        };
        following.fetching = None;
        match (take(&mut following.step), bytes) {
            (Step::Fetching(fresh), Ok(bytes)) => following.step = Step::Fetched(fresh, bytes),
            (Step::Fetching(fresh), Err(FetchFailure::Lacking)) => {
                refuse(env, channel, block, fresh.kind, Confirmation::Lacking)
            }
            (Step::Fetching(fresh), Err(FetchFailure::Other)) => {
                refuse(env, channel, block, fresh.kind, Confirmation::Unavailable)
            }
            (Step::Fetching(Fresh { kind: Kind::Seed, .. }), Err(FetchFailure::Doubtful)) => env.send(
                channel.peer,
                Unsealed::SeedRefused { block, diverged: false, lacking: false, doubtful: true },
            ),
            (Step::Fetching(fresh), Err(FetchFailure::Doubtful)) => {
                channel.send(Message::Link(LinkMessage::Doubtful(block)));
                refuse(env, channel, block, fresh.kind, Confirmation::Unavailable)
            }
            (newer, _) => following.step = newer,
        }
    }

    pub(super) fn follow(&mut self, env: &mut Env, channel: &mut Channel, spent: &mut SpentKeys) {
        let mut all = take(&mut self.following);
        for Following { step, fetching } in all.values_mut() {
            *step = match take(step) {
                Step::Named(kind, mut naming) if fetching.is_none() => {
                    let repeats =
                        spent.repeats(&mut env.journal, self.origin(channel, &naming), &naming.device_ids);
                    strike(&mut naming.device_ids, &repeats);
                    if let Some(recorded) = Stored::if_empty(&naming, &repeats) {
                        answer(env, channel, kind, recorded);
                        Step::Idle
                    } else {
                        let (device, block, ids) = (naming.device, naming.block, naming.device_ids.clone());
                        *fetching = Some(block);
                        env.out.push(Output::Fetch { peer: channel.peer, device, block, ids });
                        Step::Fetching(Fresh { kind, naming, repeats })
                    }
                }
                Step::Fetched(fresh, bytes) => {
                    let (origin, Naming { block, device_ids, store_bytes, .. }) =
                        (self.origin(channel, &fresh.naming), &fresh.naming);
                    if spent.record(&mut env.journal, origin, device_ids, bytes.len(), *store_bytes) {
                        Step::Recording(env.journal.once_durable_in_time((fresh, bytes)))
                    } else {
                        refuse(env, channel, *block, fresh.kind, Confirmation::Unavailable);
                        Step::Idle
                    }
                }
                Step::Recording(recording) => match env.journal.release(recording) {
                    Ok(stored) => {
                        let (Fresh { kind, naming, repeats }, _) = &*stored;
                        let recorded = Recorded { block: naming.block, repeats: repeats.clone() };
                        answer(env, channel, *kind, stored.vouch_for(recorded));
                        let (Fresh { naming, .. }, bytes) = stored.into_inner();
                        Step::Recorded(naming, bytes)
                    }
                    Err(recording) => Step::Recording(recording),
                },
                unchanged => unchanged,
            };
        }
        self.following = all;
    }

    /// Returns the block's pad if both ends now hold it.
    pub fn on_offer(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        kind: Kind,
        offer: Offer,
    ) -> Option<Pad> {
        let id = offer.block;
        let is_it = |step: &&mut Step| {
            matches!(step, Step::Recorded(naming, bytes) if (naming.block, &naming.device_ids) == (id, &offer.device_ids)
                && bytes.len() >= HEADER_BYTES as usize)
        };
        let step = self.following.get_mut(&(offer.device, kind)).map(|following| &mut following.step);
        let Some(Step::Recorded(_, bytes)) = step.filter(is_it).map(take) else {
            refuse(env, channel, id, kind, Confirmation::Unavailable);
            return None;
        };
        let block = Block { kind, offer, bytes };
        if !block.matches_offer() {
            self.on_diverged(env);
            refuse(env, channel, id, kind, Confirmation::Diverged);
            return None;
        }
        match kind {
            Kind::Seed => {
                self.install_secret(env, channel, &block);
                channel.send_hello(env, None);
                None
            }
            Kind::Pad => {
                channel
                    .send(Message::Link(LinkMessage::Confirm { block: id, outcome: Confirmation::Matches }));
                Some(self.accept(env, channel, &block))
            }
        }
    }

    /// Only the leader can keep a small store here from overflowing.
    pub(super) fn tell_stores(&mut self, channel: &mut Channel) {
        if channel.leads || !channel.is_open() {
            return;
        }
        for device in self.devices.all() {
            let store =
                FarStore { store_bytes: device.state.store_bytes, draw_every: device.state.draw_every };
            if device.told.replace(store) != Some(store) {
                channel.send(Message::Link(LinkMessage::Store(device.state.number, store)));
            }
        }
    }

    pub fn inspect(&mut self, env: &mut Env, channel: &Channel) {
        if self.pace.last_draw.is_none_or(|last| env.now >= last + INSPECT_EVERY) {
            self.pace.last_draw = Some(env.now);
            env.out.push(Output::Draw { peer: channel.peer, sizes: DrawSizes::default() });
        }
    }
}

fn answer(env: &mut Env, channel: &mut Channel, kind: Kind, recorded: Stored<Recorded>) {
    match kind {
        Kind::Seed => env.send(channel.peer, recorded.map(Packet::SeedRecorded)),
        Kind::Pad => channel.send_stored(recorded.map(|it| LinkMessage::Recorded(it).into())),
    }
}

fn refuse(env: &mut Env, channel: &mut Channel, block: BlockId, kind: Kind, outcome: Confirmation) {
    match kind {
        Kind::Seed => {
            let (diverged, lacking) = (outcome == Confirmation::Diverged, outcome == Confirmation::Lacking);
            env.send(channel.peer, Unsealed::SeedRefused { block, diverged, lacking, doubtful: false });
        }
        Kind::Pad => channel.send(Message::Link(LinkMessage::Confirm { block, outcome })),
    }
}
