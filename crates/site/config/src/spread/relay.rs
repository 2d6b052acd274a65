//! Deltas spread on the connections that are open anyway. A machine tells its contacts how far it has got, and one
//! that is behind asks one of them at a time, so that it is sent each delta once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use keybraid_core::MachineId;
use keybraid_core::wire::EditionsMessage;

use crate::delta::Delta;
use crate::edition::Edition;
use crate::editions::Editions;
use crate::head::Head;

/// Messages about keys wait behind a batch. It has one delta at least.
const BATCH_BYTES: usize = 32 << 10;
/// How many revocations' heads go ahead of a gap at a time.
const MAX_OVERTAKING: usize = 16;
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(300);
/// An operator who has brought deltas here may be bringing them to the contacts too.
const OPERATORS_LEAD: Duration = Duration::from_millis(50);
/// Batches that wait for a hung disk. Each has had its revocations enforced.
const MAX_UNSAVED: usize = 16;

#[derive(Default)]
pub struct Relay {
    /// The number of the last edition that each machine has told of.
    told: BTreeMap<MachineId, u64>,
    /// That of the last head that each has sent ahead. One from elsewhere says nothing of those before it.
    heard: BTreeMap<MachineId, u64>,
    asked: Option<(MachineId, Instant)>,
    /// The ID that this machine last told of.
    own_word: String,
    tell_at: Option<Instant>,
    taking: usize,
}

/// What to do about the machine that sent a message.
pub enum Reaction {
    Answer(EditionsMessage),
    /// Deltas alone cannot bring the two level.
    Compare,
    /// Await the heads, put the deltas in force, and then call [`Relay::taken`].
    Take(Unread),
}

pub struct Unread {
    next: Vec<String>,
    heads: Vec<String>,
}

impl Unread {
    /// Checks the heads' signatures, which is slow.
    pub fn read(self) -> Result<(Vec<Head>, Vec<Delta>)> {
        let heads = self.heads.iter().take(MAX_OVERTAKING).map(|head| serde_json::from_str(head));
        Ok((
            heads.collect::<Result<_, _>>()?,
            self.next.iter().map(|line| Delta::parse(line)).collect::<Result<_>>()?,
        ))
    }
}

/// The answer to a machine that is behind.
pub(super) struct Batch {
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
    /// Returns the messages to send. Call it after each event, and at [`wake_at`](Self::wake_at).
    pub fn poll(
        &mut self,
        now: Instant,
        held: &Editions,
        contacts: impl FnOnce() -> BTreeSet<MachineId>,
    ) -> Vec<(BTreeSet<MachineId>, EditionsMessage)> {
        let (Some(own), mut out) = (&held.in_force, Vec::new()) else { return Vec::new() };
        if own.deltas_bytes() > 0 && own.id() != self.own_word {
            self.tell_at.get_or_insert(if self.taking == 0 { now + OPERATORS_LEAD } else { now });
        }
        if self.tell_at.take_if(|at| *at <= now).is_some() {
            self.own_word = own.id().into();
            out.push((contacts(), EditionsMessage::Reached(own.number(), own.id().into())));
        }
        if let Some(peer) = self.whom_to_ask(now, own.number()) {
            let heard = self.heard.get(&peer).map_or(own.number(), |heard| own.number().max(*heard));
            out.push(([peer].into(), EditionsMessage::After(own.id().into(), heard)));
        }
        out
    }

    pub fn on_message(
        &mut self,
        held: &Editions,
        from: MachineId,
        message: EditionsMessage,
    ) -> Option<Reaction> {
        let own = held.in_force.as_ref()?;
        match message {
            EditionsMessage::Reached(number, _) if number > own.number() => {
                self.told.insert(from, number);
                None
            }
            EditionsMessage::Reached(number, id) => {
                (!own.has_reached(&id, number, None)).then_some(Reaction::Compare)
            }
            // A connection has opened, as when a cut has healed. Revocations go first, without being asked for.
            EditionsMessage::These(_, ids) => {
                let lacked = own.deltas_after(ids.first()?)?;
                let revoking = lacked.iter().filter(|delta| delta.revokes()).take(MAX_OVERTAKING);
                let heads = Vec::from_iter(revoking.map(|delta| delta.head_text().into()));
                (!heads.is_empty()).then(|| Reaction::Answer(EditionsMessage::Deltas(Vec::new(), heads)))
            }
            EditionsMessage::After(id, heard) => {
                let Batch { next, overtaking } = Batch::of(own, &id, heard);
                let next = next.iter().map(|delta| delta.text().into()).collect();
                let heads = overtaking.iter().map(|delta| delta.head_text().into()).collect();
                Some(Reaction::Answer(EditionsMessage::Deltas(next, heads)))
            }
            EditionsMessage::Deltas(next, heads) if self.taking < MAX_UNSAVED => {
                self.taking += 1;
                Some(Reaction::Take(Unread { next, heads }))
            }
            _ => None,
        }
    }

    /// Ends a [`Reaction::Take`]. Compare editions with a machine whose deltas have not helped. If it brought no new
    /// head either, it is not asked again until it has more to tell.
    pub fn taken(&mut self, machine: MachineId, last_head: Option<u64>, has_helped: bool) {
        self.taking -= 1;
        self.asked.take_if(|(asked, _)| *asked == machine);
        if let Some(number) = last_head.filter(|number| Some(number) > self.heard.get(&machine)) {
            self.heard.insert(machine, number);
        } else if !has_helped {
            self.told.remove(&machine);
        }
    }

    fn whom_to_ask(&mut self, now: Instant, own: u64) -> Option<MachineId> {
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
        self.asked.map(|(_, until)| until).into_iter().chain(self.tell_at).min()
    }
}
