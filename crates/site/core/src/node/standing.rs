//! What the [views](crate::view) have told a node: whether its disk is current, and which serials and grants are safe.

use crate::env::Env;
use crate::journal::{LAZY_DELAY, Pending};
use crate::planted::{self, Bug};
use crate::pool::Ruling;
use crate::serials::{Serials, clock_bound};
use crate::succession::Place;
use crate::view::register::View;
use crate::{AlarmKind, AlarmSubject, Micros, SECOND};

/// A rollback by less than this may go unseen, but only if no reserve was spent meanwhile.
const BASE_EVERY: Micros = 4 * SECOND;
const SILENT_AFTER: Micros = SECOND;
const SILENCE_ALARM_AFTER: Micros = 5 * SECOND;
const ROLLBACK_ALARM: Micros = 60 * SECOND;

/// Whether some commit waits for a view's base to reach it, and since when that has been so.
#[derive(Clone, Copy)]
enum Base {
    Awaited(Micros),
    Current(Micros),
}

pub(super) struct Standing {
    /// That of the last view. `None` until one has admitted this run.
    lineage: Option<u64>,
    base: Base,
    /// The commit with the ruling on a broken lineage. Until that is witnessed, the view may name runs that have ended,
    /// and the next break the lineage again.
    ruling: Option<Pending<()>>,
    alarm_until: Micros,
    /// When it last waited for its recorder alone, and so had asked the witnesses for no view.
    pub held_up_at: Micros,
}

impl Standing {
    pub fn new(now: Micros) -> Self {
        Self { lineage: None, base: Base::Awaited(now), ruling: None, alarm_until: 0, held_up_at: 0 }
    }

    /// Returns what becomes of the reserves, which the caller must apply before the next commit.
    #[must_use]
    pub fn on_view(
        &mut self,
        env: &mut Env,
        serials: &mut Serials,
        (view, disk): (&View, Place),
        has_abandoned_list: bool,
    ) -> Vec<Ruling> {
        serials.on_leased(view.serials.clone());
        let was_admitted = self.lineage.is_some();
        let rulings = match self.lineage.replace(view.lineage) {
            Some(lineage) if lineage == view.lineage => return Vec::new(),
            Some(_) if has_abandoned_list => vec![Ruling::Abandoned],
            // The witnesses may have forgotten a copy of this process, with its lease and its grants.
            Some(_) => {
                serials.on_rival(clock_bound(env.unix_ms));
                vec![Ruling::Unwitnessed]
            }
            None => self.admit(env, view.ruling(disk)),
        };
        self.ruling = Some(env.journal.once_witnessed(())).filter(|_| was_admitted);
        // A reserve that was locked stays so, or the key in memory would be put there just to be discarded.
        if !was_admitted || matches!(self.base, Base::Current(_)) {
            self.base = Base::Awaited(env.now);
        }
        rulings
    }

    fn admit(&mut self, env: &mut Env, ruling: Ruling) -> Vec<Ruling> {
        env.tenure.set_disk_may_be_old(ruling == Ruling::RolledBack);
        if matches!(ruling, Ruling::RolledBack | Ruling::Abandoned) {
            env.idle_keepers.admit_all(&mut env.journal, env.now);
        }
        match ruling {
            Ruling::RolledBack if planted::has(Bug::TrustOldDisk) => vec![Ruling::Thaw],
            Ruling::RolledBack => {
                self.alarm_until = env.now + ROLLBACK_ALARM;
                vec![ruling]
            }
            // A copy may have spent what this run has shelved while it waited.
            Ruling::Unvouched => vec![Ruling::Unwitnessed, ruling],
            _ => vec![ruling],
        }
    }

    pub fn on_witnessed(&mut self, env: &mut Env, commit: u64) {
        assert!(self.lineage.is_some(), "invariant 5: no grant ends before its disk has been judged");
        env.journal.on_witnessed(commit);
        self.ruling.take_if(|it| env.journal.is_done(it));
        if self.ruling.is_none() {
            self.base = Base::Current(env.now);
        }
    }

    pub fn advance(&mut self, env: &mut Env) {
        // It is not the witnesses that hold the base up, and a grant would end that.
        if let (Base::Awaited(since), true) = (&mut self.base, env.tenure.is_heir_awaited()) {
            *since = env.now.max(*since);
        }
        if let Base::Current(since) = self.base {
            if env.journal.awaits_witnesses() {
                self.base = Base::Awaited(env.now);
            } else if env.now + LAZY_DELAY >= since + BASE_EVERY {
                env.journal.witness_lazily(env.now);
                self.base = Base::Awaited(env.now + LAZY_DELAY);
            }
        }
        env.tenure.set_may_grant(self.wait(env.now) < SILENT_AFTER);
    }

    pub fn tick(&self, env: &mut Env) {
        let me = AlarmSubject::Node(env.me());
        env.set_alarm(AlarmKind::RolledBack, me, env.now < self.alarm_until);
        let for_witnesses = self.wait(env.now).min(env.now.saturating_sub(self.held_up_at));
        env.set_alarm(AlarmKind::NoWitnesses, me, for_witnesses >= SILENCE_ALARM_AFTER);
    }

    /// Whether the witnesses and the peers have had their chance to thaw key.
    pub fn has_settled(&self, env: &Env) -> bool {
        self.lineage.is_some() && env.now >= env.started_at + SILENCE_ALARM_AFTER
    }

    fn wait(&self, now: Micros) -> Micros {
        match self.base {
            Base::Awaited(since) => now.saturating_sub(since),
            Base::Current(_) => 0,
        }
    }
}
