//! A machine's files may be as old as its disk, and it cannot tell. But it gives out no key until its witnesses have
//! admitted this run or its partner leads it, and each of those has first [greeted](super::greetings) it. So it serves
//! nobody while such a first greeting shows revocations that it may lack. No time ends that.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_config::Loaded;
use keybraid_core::{MILLISECOND, Machine, MachineId, Micros, NodeId};

const COMPARE_EVERY: Micros = 500 * MILLISECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Admission {
    /// Since the start.
    pub has_been_admitted: bool,
    /// A witness or the partner has shown an edition that has yet to come.
    pub is_behind: bool,
    times_behind: u32,
}

impl Admission {
    /// Whether a call that came in at `earlier` was checked against all that they had revoked.
    pub fn has_held_since(self, earlier: Self) -> bool {
        !earlier.is_behind && self.times_behind == earlier.times_behind
    }
}

/// The editions in a first greeting.
struct Shown {
    ids: Vec<String>,
    /// This machine has since taken from its sender all that it believes.
    is_compared: bool,
    compare_at: Micros,
}

#[derive(Default)]
pub(super) struct FirstGreetings {
    greeted: BTreeSet<MachineId>,
    /// Of any machine, since a later view may have other witnesses.
    ahead: BTreeMap<MachineId, Shown>,
    admission: Admission,
}

impl FirstGreetings {
    /// `ahead` has its editions, if they may revoke more than this machine's.
    pub fn on_greeting(&mut self, of: MachineId, ahead: Option<&[String]>) {
        if let (true, Some(ids)) = (self.greeted.insert(of), ahead) {
            self.ahead.insert(of, Shown { ids: ids.into(), is_compared: false, compare_at: 0 });
        }
    }

    pub fn on_compared(&mut self, with: MachineId) {
        self.ahead.entry(with).and_modify(|shown| shown.is_compared = true);
    }

    /// Call before any reply leaves. `compare` is given each machine whose editions are to be fetched.
    pub fn review(
        &mut self,
        now: Micros,
        config: &Loaded,
        machine: &Machine,
        mut compare: impl FnMut(MachineId),
    ) -> Admission {
        let held = &config.editions;
        self.ahead.retain(|of, shown| {
            shown.ids.iter().any(|id| !held.has_heard_of(id))
                && (!shown.is_compared || held.awaits_any())
                && config.other_machines(of.node).any(|it| it == *of)
        });
        let admits = |node: NodeId| {
            let lists = [machine.witnesses(), &config.core.witnesses];
            node == config.core.id
                || lists.iter().any(|list| list.contains(&node)) && !config.machines.gone.contains(&node)
        };
        let mut is_behind = false;
        for (of, shown) in self.ahead.iter_mut().filter(|(of, _)| admits(of.node)) {
            is_behind = true;
            if now >= shown.compare_at {
                shown.compare_at = now + COMPARE_EVERY;
                compare(*of);
            }
        }
        let last = self.admission;
        self.admission = Admission {
            has_been_admitted: last.has_been_admitted || machine.is_admitted(),
            is_behind,
            times_behind: last.times_behind + u32::from(is_behind && !last.is_behind),
        };
        self.admission
    }
}
