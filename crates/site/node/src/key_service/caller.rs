//! What the service keeps about one connection from call to call.
//!
//! Among thousands of callers, most of what a call costs is fetching memory that has gone cold: its certificate, the
//! directory's entries and the pair's records. A caller nearly always asks the same again, so the answers are kept
//! beside its connection, for as long as what they rest on is unchanged.

use std::ops::Range;
use std::sync::Arc;

use keybraid_config::{Enrolment, Loaded};
use keybraid_core::{AppName, ShortFingerprint};
use keybraid_https::Turn;
use keybraid_tls::{Identity, now_unix_s};

use super::KeyService;
use super::excess::Excess;
use crate::current::Current;

pub struct CallerState {
    current: Current,
    /// Only during a request, or an idle connection would keep an old one alive.
    config: Option<Arc<Loaded>>,
    admitted: Option<(Application, Range<i64>)>,
    /// The last caller and peer that were looked up.
    listed: [Option<(AppName, Enrolment)>; 2],
    pub(super) excess: Excess,
}

/// Who a certificate stands for.
#[derive(Clone)]
pub struct Application {
    pub name: AppName,
    pub certificate: Option<ShortFingerprint>,
}

impl CallerState {
    pub(super) fn new(current: Current) -> Self {
        Self { current, config: None, admitted: None, listed: Default::default(), excess: Excess::new() }
    }

    /// The configuration in force. The other methods must be given the last that this returned.
    pub fn config(&mut self) -> &Arc<Loaded> {
        if !self.is_current() {
            self.config = None;
        }
        self.config.get_or_insert_with(|| {
            let config = self.current.borrow_and_update();
            if config.has_changed() {
                (self.admitted, self.listed) = Default::default();
                self.excess.forget_call();
            }
            config.clone()
        })
    }

    fn is_current(&self) -> bool {
        self.current.has_changed().is_ok_and(|has_changed| !has_changed)
    }

    /// As [`Loaded::admit_application`]. A connection has one `identity`.
    pub(super) fn admit(&mut self, config: &Loaded, identity: &Identity) -> anyhow::Result<Application> {
        let now = now_unix_s();
        if let Some((application, _)) = self.admitted.as_ref().filter(|(_, holds)| holds.contains(&now)) {
            return Ok(application.clone());
        }
        let name = config.admit_application(identity)?;
        let application = Application { name, certificate: ShortFingerprint::of(&identity.fingerprint) };
        self.admitted = Some((application.clone(), now..config.trust.next_date(identity, now)));
        Ok(application)
    }

    /// The directory's entries for the caller and its peer.
    pub(super) fn listed(&mut self, config: &Loaded, names: [&AppName; 2]) -> [Option<Enrolment>; 2] {
        [0, 1].map(|side| {
            let (name, known) = (names[side], &mut self.listed[side]);
            if known.as_ref().is_none_or(|(last, _)| last != name) {
                *known = config.directory.find(name).map(|enrolment| (name.clone(), enrolment));
            }
            known.as_ref().map(|(_, enrolment)| *enrolment)
        })
    }
}

impl KeyService {
    /// Call it first for every request. Like requests have the same `digest`. If it returns true, the request is
    /// refused as `overloaded`.
    pub fn sheds_unread(&self, caller: &mut CallerState, digest: Option<u64>, turn: &Turn) -> bool {
        if !caller.is_current() {
            caller.excess.forget_call();
        }
        self.sheds_repeat(&mut caller.excess, digest, turn)
    }

    /// Call it last for every request. It ends when the reply may leave, with any pause that the reply should ask for.
    pub async fn finish(&self, caller: &mut CallerState) -> Option<u32> {
        caller.config = None;
        self.pause_after(&mut caller.excess).await
    }
}
