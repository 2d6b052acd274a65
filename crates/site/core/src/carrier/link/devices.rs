//! What one end of a link knows of each device that feeds the link, and the alarms that follow.

use std::collections::BTreeMap;

use super::block::{HEADER_BYTES, bytes_in};
use super::cadence::Cadence;
use super::probes::{Doubt, Probes};
use super::tally::Tally;
use super::window::Window;
use crate::decay::Fading;
use crate::wire::FarStore;
use crate::{DeviceKey, DeviceState, MAX_KEYS_PER_DRAW, Micros, SECOND};

/// Even a dead device answers a draw, with no keys. One that has not for this long was removed.
const REMOVED_AFTER: Micros = 120 * SECOND;
/// A device raises `repeated-ids` once it has lost more than one part in this many to repeats, for this long.
const REPEATS_PART: f64 = 4.0;
const REPEATS_ALARM_S: u64 = 5;
/// The far store must hold a block that is under way and the next, with room to spare.
const BLOCKS_PER_FAR_STORE: u64 = 3;
/// A far end waits this long for a late key, so this much of the link's rate may be on its way there.
const MOST_AHEAD: Micros = 3 * SECOND;
/// Once drawing ahead has overrun the far store, it stops for this long, and twice as long each time.
const AHEAD_PAUSE: Micros = 300 * SECOND;
/// Any amount of useless key may have piled up in a device, so each block of it throws away this many times more
/// than the last.
pub(super) const FLUSH_GROWTH: u32 = 8;
/// No block is tried meanwhile, so a flush lasts no longer than this, or one part in so many of the trouble so far.
const FLUSH_TIME: Micros = 2 * SECOND;
const FLUSH_TIME_PART: u64 = 4;
/// While the far end may lack this end's backlog, that is dropped at this many times the link's rate.
const DOUBTFUL_FLUSH_TIMES: u64 = 4;
/// A longer time between two tries was not all that device's doing.
const LONGEST_TRY: Micros = 60 * SECOND;
/// The most that one draw throws away.
pub(super) const MAX_FLUSH: u32 = 1 << 20;
/// A store with less than one part in this many free drops what it makes, or soon will.
const FULL_STORE_PART: u64 = 16;
/// A probe's result shows in the count this soon, with a margin.
const PROBE_LEAD: Micros = 7 * SECOND / 2;

pub(super) struct Device {
    pub state: DeviceState,
    last_answer: Micros,
    /// When its key becomes pad.
    confirmed: Cadence,
    /// When it makes key. A backlog in its store goes on being drawn long after the fibre is cut.
    made: Cadence,
    tally: Tally,
    probes: Probes,
    pub window: Window,
    /// The most that its unanswered draw may bring.
    asked_bytes: u32,
    repeated_bytes: Fading<REPEATS_ALARM_S>,
    pad_bytes: Fading<REPEATS_ALARM_S>,
    repeating_since: Option<Micros>,
    /// Keys that are in no block yet.
    pub gathered: Vec<DeviceKey>,
    /// When a block of its keys was last begun.
    pub last_block: Option<Micros>,
    /// What the follower has said of its end.
    far: FarStore,
    /// At the follower, what it has said in this session.
    pub told: Option<FarStore>,
    /// From when the far end lacks a block until one is good.
    flush: Option<Flush>,
    /// When the last block failed, if that was doubtful.
    doubted_at: Option<Micros>,
    /// The block under way holds keys that were drawn ahead.
    has_drawn_ahead: bool,
    /// How often that has overrun the far store, and when last.
    overruns: Option<(u32, Micros)>,
}

/// The far end has dropped some of this end's backlog, which is thrown away as it is drawn.
struct Flush {
    began: Micros,
    /// How much this try set out to throw away on a guess.
    guess: u64,
    bytes_left: u64,
    until: Micros,
}

impl Device {
    pub fn has_block(&self) -> bool {
        bytes_in(&self.gathered) >= HEADER_BYTES as usize
    }

    /// Whether a block of its keys may be begun.
    pub fn is_ready(&self, now: Micros) -> bool {
        self.has_block() && !self.window.is_paused(now)
    }

    /// How many of the gathered keys the next block takes.
    pub fn block_len(&self) -> usize {
        let mut room = self.window.bytes().map_or(usize::MAX, |bytes| bytes as usize);
        let fits = |key: &&DeviceKey| {
            let has_room = room > 0;
            room = room.saturating_sub(key.bytes.len());
            has_room
        };
        self.gathered.iter().take_while(fits).count()
    }

    /// Whether it has as much waiting as one block should hold.
    pub fn is_backed_up(&self, max_bytes: u32) -> bool {
        self.gathered.len() >= MAX_KEYS_PER_DRAW || bytes_in(&self.gathered) >= max_bytes as usize
    }

    /// What has been asked for or drawn, and is in no block yet.
    pub fn coming_bytes(&self) -> u64 {
        u64::from(self.asked_bytes) + bytes_in(&self.gathered) as u64
    }

    pub fn on_asked(&mut self, now: Micros, bytes: u32, is_probe: bool) {
        self.asked_bytes = self.asked_bytes.max(bytes);
        self.probes.on_asked(now, is_probe);
    }

    fn is_store_full(&self) -> bool {
        let DeviceState { store_bytes, stored_bytes, .. } = self.state;
        store_bytes > 0 && stored_bytes >= Some(store_bytes - store_bytes / FULL_STORE_PART)
    }

    fn doubt(&self, now: Micros) -> Option<Doubt> {
        // Some devices always count 0, and some stop at a number of their own. That shows once the count fails to fall.
        let is_uncounted = self.state.stored_bytes.is_none_or(|bytes| bytes == 0);
        let may_be_stuck =
            !self.tally.is_idle() && (self.tally.is_on_trust() || self.made.is_overdue(now + PROBE_LEAD));
        if is_uncounted || self.is_store_full() || may_be_stuck {
            Some(Doubt::Making)
        } else {
            self.probes.has_made.then_some(Doubt::FarEnd)
        }
    }

    /// How much a full link should draw now. While that is nothing, the silence is not the device's.
    pub fn probe(&mut self, now: Micros, bytes_per_s: u32) -> u32 {
        let doubt = self.doubt(now);
        // Only a good block ends a flush.
        let doubt = if self.flush.is_some() { Some(Doubt::Making) } else { doubt };
        if let Some(bytes) = doubt.and_then(|doubt| self.probes.due(now, doubt, bytes_per_s)) {
            return bytes;
        }
        if !self.probes.is_unconfirmed {
            self.confirmed.excuse_silence(now);
        }
        if doubt == Some(Doubt::Making) && self.probes.has_made && self.made.is_overdue(now + PROBE_LEAD) {
            self.made.excuse_silence(now);
        }
        0
    }

    /// Whether it makes key, and the last that it gave has become pad.
    pub fn is_sound(&self, now: Micros) -> bool {
        !self.probes.is_unconfirmed && !self.made.is_overdue(now)
    }

    /// How often it must be emptied for the sake of either end's store.
    pub fn draw_every(&self) -> Option<Micros> {
        self.state.draw_every.into_iter().chain(self.far.draw_every).min()
    }

    /// The most that one draw may take, if the far store is the smaller.
    pub fn block_limit(&self) -> Option<u32> {
        let (near, far) = (self.state.store_bytes, self.far.store_bytes);
        let limit = u32::try_from(far / BLOCKS_PER_FAR_STORE).unwrap_or(u32::MAX).max(HEADER_BYTES);
        (far > 0 && (near == 0 || far < near)).then_some(limit)
    }

    /// Whether more may be drawn for a small far store, while a block is under way and the next is waiting. Keys that
    /// reach it late take no room until then, so they may follow at the link's rate. If it is only slow, they overrun it.
    pub fn may_draw_ahead(&self, now: Micros, bytes_per_s: u32) -> bool {
        let under_way = self.last_block.map_or(0, |began| (now - began).min(MOST_AHEAD));
        self.overruns.is_none_or(|(count, at)| now >= at + (AHEAD_PAUSE << count.min(6)))
            && (bytes_in(&self.gathered) as u64) < u64::from(bytes_per_s) * under_way / SECOND
    }

    /// Takes what has been gathered, for a block.
    pub fn begin_block(&mut self, now: Micros) -> Vec<DeviceKey> {
        let keys = Vec::from_iter(self.gathered.drain(..self.block_len()));
        self.has_drawn_ahead = self.block_limit().is_some_and(|limit| bytes_in(&keys) > limit as usize);
        self.last_block = Some(now);
        keys
    }

    /// The far end could not fetch a block. If its store is small, it has dropped the keys that were drawn meanwhile.
    pub fn on_unavailable(&mut self, now: Micros, lost_bytes: u64, bytes_per_s: u32) {
        self.doubted_at = None;
        self.window.on_failed(now, lost_bytes, bytes_per_s);
        if self.draw_every().is_some() {
            self.gathered.clear();
        }
    }

    /// The far end may have dropped this end's backlog, or only be half out of service, and nothing tells which until the
    /// backlog has been passed. What is dropped goes by the time since the last try alone, so no restart can upset it.
    pub fn on_doubtful(&mut self, now: Micros, lost_bytes: u64, bytes_per_s: u32) {
        let time = self.doubted_at.map_or(0, |at| (now - at).min(LONGEST_TRY));
        self.on_unavailable(now, lost_bytes, bytes_per_s);
        self.doubted_at = Some(now);
        let mut bytes_left = DOUBTFUL_FLUSH_TIMES * u64::from(bytes_per_s) * time / SECOND;
        self.gathered.retain(|key| {
            let stays = bytes_left == 0;
            bytes_left = bytes_left.saturating_sub(key.bytes.len() as u64);
            stays
        });
        self.begin_flush(now, bytes_per_s.into(), bytes_left);
    }

    /// The far end has dropped some of a block, and so perhaps the keys behind it. A smaller store has dropped
    /// all that it could not hold. Of another nobody knows how much, so it starts with a few seconds of the link's rate.
    pub fn on_lacking(&mut self, now: Micros, bytes_per_s: u32) {
        self.window.on_answered();
        if self.has_drawn_ahead {
            self.overruns = Some((self.overruns.map_or(0, |(count, _)| count + 1), now));
        }
        let overflow =
            self.block_limit().and(self.state.stored_bytes).filter(|near| *near > self.far.store_bytes);
        let last = self.flush.as_ref().map_or(bytes_per_s.into(), |it| it.guess);
        let guess = last.saturating_mul(FLUSH_GROWTH.into());
        self.begin_flush(now, guess, guess.saturating_add(overflow.unwrap_or(0)));
        self.gathered.clear();
    }

    fn begin_flush(&mut self, now: Micros, guess: u64, bytes_left: u64) {
        let began = self.flush.as_ref().map_or(now, |it| it.began);
        let until = now + FLUSH_TIME.max((now - began) / FLUSH_TIME_PART);
        self.flush = Some(Flush { began, guess, bytes_left, until });
    }

    /// How much its next draw should throw away.
    pub fn flush_bytes(&self) -> Option<u32> {
        self.flush
            .as_ref()
            .map(|flush| flush.bytes_left.min(MAX_FLUSH.into()) as u32)
            .filter(|bytes| *bytes > 0)
    }

    pub fn on_repeats(&mut self, now: Micros, bytes: usize) {
        self.repeated_bytes.add(now, bytes as u32);
    }

    pub fn on_pad(&mut self, now: Micros, bytes: u32, bytes_per_s: u32) {
        (self.flush, self.doubted_at, self.probes.is_unconfirmed) = (None, None, false);
        self.window.on_confirmed(bytes + HEADER_BYTES, self.last_block.map_or(0, |began| now - began));
        self.confirmed.on_block(now, bytes, bytes_per_s);
        self.pad_bytes.add(now, bytes);
    }

    fn is_repeating(&mut self, now: Micros) -> bool {
        let (repeated, pad) = (self.repeated_bytes.per_second(now), self.pad_bytes.per_second(now));
        let is_losing = repeated >= 1.0 && REPEATS_PART * repeated > repeated + pad;
        self.repeating_since = is_losing.then(|| self.repeating_since.unwrap_or(now));
        self.repeating_since.is_some_and(|since| now >= since + REPEATS_ALARM_S * SECOND)
    }
}

#[derive(Default)]
pub(super) struct Devices {
    by_number: BTreeMap<u8, Device>,
    far_stores: BTreeMap<u8, FarStore>,
    made_bytes: u64,
    /// It can fall, and a total that is reported must not.
    most_made_bytes: u64,
}

impl Devices {
    pub fn on_drawn(&mut self, now: Micros, state: DeviceState, keys: Vec<DeviceKey>, bytes_per_s: u32) {
        let device = self.by_number.entry(state.number).or_insert_with(|| Device {
            state: DeviceState::default(),
            last_answer: now,
            confirmed: Cadence::new(now),
            made: Cadence::new(now),
            tally: Tally::default(),
            probes: Probes::default(),
            window: Window::default(),
            asked_bytes: 0,
            repeated_bytes: Fading::default(),
            pad_bytes: Fading::default(),
            repeating_since: None,
            gathered: Vec::new(),
            last_block: None,
            far: FarStore::default(),
            told: None,
            flush: None,
            doubted_at: None,
            has_drawn_ahead: false,
            overruns: None,
        });
        let drawn = bytes_in(&keys) as u64;
        let made = match (device.state.stored_bytes, state.stored_bytes) {
            (Some(before), Some(after)) => device.tally.on_drawn(before, after, drawn),
            _ => drawn as i64,
        };
        self.made_bytes = self.made_bytes.saturating_add_signed(made);
        self.most_made_bytes = self.most_made_bytes.max(self.made_bytes);
        if made > 0 {
            device.made.on_block(now, u32::try_from(made).unwrap_or(u32::MAX), bytes_per_s);
        }
        device.probes.on_drawn(drawn, made > 0);
        (device.state, device.last_answer, device.asked_bytes) = (state, now, 0);
        device.far = self.far_stores.get(&state.number).copied().unwrap_or_default();
        let is_stale = device.flush_bytes().is_some();
        // One block, or one second's key, is no backlog. The draw may have been a small one from before the flush.
        let held = drawn.max(state.stored_bytes.unwrap_or(0));
        let has_backlog = state.has_more || held > device.block_limit().unwrap_or(bytes_per_s).into();
        if let Some(Flush { bytes_left, until, .. }) = &mut device.flush {
            *bytes_left = if has_backlog && now < *until { bytes_left.saturating_sub(drawn) } else { 0 };
        }
        device.gathered.extend(keys.into_iter().filter(|_| !is_stale));
        self.by_number.retain(|_, device| now < device.last_answer + REMOVED_AFTER);
    }

    pub fn expect_bursts(&mut self, period: Option<Micros>) {
        self.all().for_each(|it| (it.confirmed.stated_period, it.made.stated_period) = (period, period));
    }

    pub fn on_far_store(&mut self, number: u8, store: FarStore) {
        self.far_stores.insert(number, store);
        self.get(number).into_iter().for_each(|device| device.far = store);
    }

    pub fn gathered_bytes(&self) -> u64 {
        self.by_number.values().map(|device| bytes_in(&device.gathered) as u64).sum()
    }

    /// What they have made so far, drawn or not. `None` if one does not count what it holds.
    pub fn made_bytes(&self) -> Option<u64> {
        self.by_number
            .values()
            .all(|device| device.state.stored_bytes.is_some())
            .then_some(self.most_made_bytes)
    }

    pub fn may_hide_a_cut(&self) -> bool {
        self.by_number
            .values()
            .any(|device| device.state.stored_bytes.is_none() || device.tally.is_on_trust())
    }

    /// Whether each would itself have dropped as much key as is drawn from it.
    pub fn are_overflowing(&self, now: Micros) -> bool {
        self.by_number.values().all(|device| device.is_store_full() && !device.made.is_overdue(now))
    }

    pub fn get(&mut self, number: u8) -> Option<&mut Device> {
        self.by_number.get_mut(&number)
    }

    pub fn all(&mut self) -> impl Iterator<Item = &mut Device> {
        self.by_number.values_mut()
    }

    pub fn excuse_silence(&mut self, now: Micros) {
        for device in self.by_number.values_mut() {
            device.confirmed.excuse_silence(now);
            device.made.excuse_silence(now);
        }
    }

    pub fn is_any_overdue(&self, now: Micros) -> bool {
        self.by_number.values().any(|device| device.confirmed.is_overdue(now) || device.made.is_overdue(now))
    }

    pub fn is_any_repeating(&mut self, now: Micros) -> bool {
        self.all().fold(false, |any, device| device.is_repeating(now) | any)
    }

    pub fn is_any_eavesdropped(&self) -> bool {
        self.by_number.values().any(|device| device.state.eavesdropping)
    }
}
