//! An active run that has no standby in step has a **recorder** as its view's second member: a witness that is sent its
//! [facts](crate::facts), and confirms each reply. So has any whose view is [guarded](crate::machine::recovery).
//! Beside any other standby, a recorder keeps the facts in case both disks are lost, and the site can do without it.
//!
//! | Part | Is |
//! |---|---|
//! | [`Recordings`] | What a machine keeps for the nodes that name it |
//! | [`Session`] | An active run's side, with the witness of its [choice](crate::machine::roles::choice) |
//! | [`Route`](route::Route) | Whether that session's entries go through the standby |
//! | [`Recall`] | A successor's side: it seals the recorder, and fetches what its own disk lacks |
//! | [`Deferred`](deferred::Deferred) | What it leaves of that until its node serves |

mod deferred;
mod deliveries;
mod fact;
mod page_size;
mod recall;
mod recordings;
mod route;
mod session;

pub(in crate::machine) use page_size::PageSize;
pub(in crate::machine) use recall::Recall;
pub(in crate::machine) use recordings::{Page, Period, Recordings};
pub(in crate::machine) use session::Session;

use crate::MachineId;
use crate::machine::port::Port;
pub(in crate::machine) use crate::repeating::repeat_at;
use crate::wire::{MachineMessage, RecorderMessage};

/// Facts go in messages of about this size, so that no confirmation waits long behind one on a slow line.
const PART_BYTES: usize = 8 << 10;
/// A backlog goes in pages of this size after its first part, since each takes a round trip.
const PAGE_BYTES: usize = 64 << 10;
/// An answer that has digests in place of deeds covers up to so many pages.
pub(in crate::machine) const PAGES_PER_DIGESTS: usize = 8;

fn send(port: &mut Port, to: MachineId, line: Option<u64>, message: RecorderMessage) {
    port.send(to, line, MachineMessage::Recorder(message.into()));
}
