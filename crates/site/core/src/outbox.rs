//! Commit, then act: holds each message until the members that need the writes it tells of have stored them.
//!
//! No sender decides that. A session's messages all pass through an [`Outbox`], which goes by their kinds, and a new kind
//! does not compile until [`awaits`] lists it. Only a [`Stored`] message passes at once whatever its kind.
//! Outside a session, a packet is either that or [`Unsealed`].

use std::collections::VecDeque;

use derive_more::From;

use crate::commit_order::Level;
use crate::journal::{Journal, Pending, Stored};
use crate::planted::{self, Bug};
use crate::wire::*;

/// What must have happened before a message leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaits {
    /// It tells of no write, or of one whose loss the next session mends.
    Nothing,
    /// It says what a key has become, which only [an heir](crate::commit_order::Step::Record) could contradict. Such
    /// a write is always hurried, so this adds no sync.
    Heirs,
    /// Every member has stored all that was written before it. A machine that has been replaced can finish no commit, so
    /// this is for word that the node lacks a key too.
    Commit,
    /// The same for what is done ahead of the calls, and so can wait for the view's heir.
    CommitInTime,
    /// And the witnesses have noted that.
    Witnesses,
}

fn awaits(message: &Message) -> Awaits {
    use Awaits::*;
    match message {
        Message::Unknown => Nothing,
        Message::Pool(message) => match message {
            PoolMessage::Grant(_) => Witnesses,
            PoolMessage::Granted => Commit,
            // Each session keeps only what both ends hold.
            PoolMessage::Holdings(_)
            | PoolMessage::Shelve(_)
            | PoolMessage::Discard(_)
            | PoolMessage::Unspent(_) => Nothing,
        },
        Message::Link(message) => match message {
            LinkMessage::Name(_) | LinkMessage::Recorded(_) => Commit,
            LinkMessage::Offer(_)
            | LinkMessage::Confirm { .. }
            | LinkMessage::Give(_)
            | LinkMessage::Gossip(..)
            | LinkMessage::AskGossip
            | LinkMessage::Doubtful(_)
            | LinkMessage::Recall { .. }
            | LinkMessage::Blind(..)
            | LinkMessage::Store(..) => Nothing,
        },
        // A working pool is never stored.
        Message::Relay(
            RelayMessage::Book(_)
            | RelayMessage::Declined { .. }
            | RelayMessage::Release(_)
            | RelayMessage::Frame(_)
            | RelayMessage::Unanswered { .. }
            | RelayMessage::Booked { .. },
        )
        | Message::Shipping(ShippingMessage::Arrived(..)) => Nothing,
        Message::Binding(message) => match message {
            BindingMessage::Bound(_) => CommitInTime,
            // No key is issued before both ends have stored it. The whole session waits for a change of pledge.
            BindingMessage::Bind(_) | BindingMessage::Renumber(_) | BindingMessage::Awaited => Nothing,
        },
        Message::Ledger(message) => match message {
            LedgerMessage::Owners(_) if planted::has(Bug::TellOwnersEarly) => Nothing,
            // An heir that knows of no issue may issue the key later.
            LedgerMessage::Owners(_) | LedgerMessage::Ages(_) | LedgerMessage::AgesTold(_) => Heirs,
            LedgerMessage::Recounted => Commit,
            // A key that has been read or has ended stays so, whatever this disk remembers.
            LedgerMessage::Finished(_)
            | LedgerMessage::Collected(_)
            | LedgerMessage::ReadUnder(_)
            | LedgerMessage::Dropped(_) => Nothing,
            // Each session compares afresh, and opens only with a standby's confirmation.
            LedgerMessage::Opening(_)
            | LedgerMessage::Newer(_)
            | LedgerMessage::More
            | LedgerMessage::Ask(_)
            | LedgerMessage::Answer(..)
            | LedgerMessage::Compared
            | LedgerMessage::Whose(_)
            | LedgerMessage::Skipped(_)
            | LedgerMessage::Laxer(_)
            | LedgerMessage::Forgotten(_)
            | LedgerMessage::AskAges(_)
            | LedgerMessage::Recount => Nothing,
            // They only make a call wait, and hold for one session.
            LedgerMessage::Expiring(_) | LedgerMessage::AskExpired(_) | LedgerMessage::Expired(_) => Nothing,
        },
        // The key's shipment has waited for its marks.
        Message::Restoring(RestoringMessage::Restore(..) | RestoringMessage::Wanted(..)) => Nothing,
        Message::Restoring(RestoringMessage::Found(..) | RestoringMessage::Awaited(_)) => Commit,
        Message::Forwarding(message) => match message {
            ForwardingMessage::Sighted(_, sighting, _) if sighting.is_coming() => Nothing,
            ForwardingMessage::Fates(fates) if fates.gone.is_empty() => Nothing,
            ForwardingMessage::Sighted(..)
            | ForwardingMessage::Fates(_)
            | ForwardingMessage::Unsalvageable(_)
            | ForwardingMessage::HandedOn(..)
            | ForwardingMessage::Noted(..)
            | ForwardingMessage::Withdrawn(_) => Commit,
            // As for `Finished`. A key is withdrawn only once the witnesses have noted that.
            ForwardingMessage::Visited(..)
            | ForwardingMessage::Strays(_)
            | ForwardingMessage::ReadOn(_)
            | ForwardingMessage::Withdraw(_) => Nothing,
            ForwardingMessage::Seek(..)
            | ForwardingMessage::Lasts(..)
            | ForwardingMessage::KnownMoves(_)
            | ForwardingMessage::Salvage(..)
            | ForwardingMessage::AskFates(..) => Nothing,
        },
        Message::Terms(
            TermsMessage::Lifetime(..)
            | TermsMessage::LongestLifetime(_)
            | TermsMessage::Blind(..)
            | TermsMessage::Upgraded(..),
        ) => Nothing,
        Message::Check(message) => match message {
            CheckMessage::Check(_) | CheckMessage::Checked(..) => Nothing,
            // It must not overtake its `Owners`.
            CheckMessage::StoreOwners(_) => Heirs,
            CheckMessage::OwnersStored(_) => Commit,
        },
        Message::Deposit(message) => match message {
            DepositMessage::Keep { .. } if planted::has(Bug::DepositEarly) => Nothing,
            // A check must not overtake a deposit, since its answer stands for that too.
            DepositMessage::Keep { .. } | DepositMessage::Check { .. } => Heirs,
            DepositMessage::Kept(_) | DepositMessage::Lacking(..) => Commit,
        },
    }
}

/// One session's messages that wait. They leave in order, and others may overtake them.
#[derive(Default)]
pub(crate) struct Outbox {
    /// Those that have come since the last [`release`](Self::release), which has the journal.
    new: Vec<(Awaits, Message)>,
    held: VecDeque<(Option<Pending>, Message)>,
    has_recounted: bool,
}

impl Outbox {
    /// Gives the message back if it need not wait.
    pub fn hold(&mut self, message: Message, leads: bool) -> Option<Message> {
        // A destination's later answers are only for a quota, which must not cost a sync for each refusal.
        let is_for_quota = matches!(message, Message::Ledger(LedgerMessage::Recounted))
            && std::mem::replace(&mut self.has_recounted, !leads);
        match awaits(&message) {
            awaited if awaited == Awaits::Nothing || is_for_quota => return Some(message),
            awaited => self.new.push((awaited, message)),
        }
        None
    }

    pub fn is_empty(&self) -> bool {
        self.new.is_empty() && self.held.is_empty()
    }

    /// The next whose wait is over. `for_heirs` is how far a commit must get before a wrap may leave the site.
    pub fn release(&mut self, journal: &mut Journal, for_heirs: Level) -> Option<Message> {
        for (awaited, message) in self.new.drain(..) {
            let wait = match awaited {
                Awaits::Nothing => None,
                Awaits::Heirs => Some(journal.once_hurried_reach(for_heirs, ())),
                Awaits::Commit => Some(journal.once_durable(())),
                Awaits::CommitInTime => Some(journal.once_durable_in_time(())),
                Awaits::Witnesses => Some(journal.once_witnessed(())),
            };
            self.held.push_back((wait, message));
        }
        self.held.pop_front_if(|(wait, _)| journal.is_over(wait)).map(|(_, message)| message)
    }
}

/// A packet that can go outside any session. But for `Stored`, none tells of a write.
#[derive(From)]
pub(crate) enum Unsealed {
    Hello(Hello),
    Seed(Offer),
    #[from(skip)]
    SeedRefused {
        block: BlockId,
        diverged: bool,
        lacking: bool,
        doubtful: bool,
    },
    #[from(skip)]
    Booked {
        ticket: Ticket,
        levels: Vec<u32>,
    },
    Hybrid(HybridMessage),
    /// A keeper gives a source back only what that has sent.
    Reclaim(ReclaimMessage),
    Stored(Stored<Packet>),
}

impl From<Unsealed> for Packet {
    fn from(packet: Unsealed) -> Self {
        match packet {
            Unsealed::Hello(hello) => Self::Hello(hello),
            Unsealed::Seed(offer) => Self::Seed(offer),
            Unsealed::SeedRefused { block, diverged, lacking, doubtful } => {
                Self::SeedRefused { block, diverged, lacking, doubtful }
            }
            Unsealed::Booked { ticket, levels } => Self::Booked { ticket, levels },
            Unsealed::Hybrid(message) => Self::Hybrid(message),
            Unsealed::Reclaim(message) => Self::Reclaim(message),
            Unsealed::Stored(packet) => packet.into_inner(),
        }
    }
}
