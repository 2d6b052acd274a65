//! The rule by which stored pad is used once, however many machines are bad. This is a model of the design, and drives
//! none of the core.
//!
//! It assumes of the [`register`](crate::register) only that a lineage never forks. So any view may be followed any
//! number of times in new lineages, as after a false `take-over`. There is one piece of pad.

use stateright::{Model, Property};

use crate::explore::{Bounded, breaks, holds};

const USED_ONCE: &str = "pad is used once";

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// Pad is used once it is erased, before a view's base is past that.
    GrantWithoutBase,
    /// Pad that was erased in one view is used although another run's view came next.
    GrantAfterRival,
    /// A disk of another lineage keeps its pad.
    IgnoreLineage,
    /// So does one that is below the base.
    IgnoreBase,
    /// Such a disk gives up its pad, but its view takes its position as the base.
    LowerBase,
}

#[derive(Clone, Copy)]
struct Grants {
    views: u8,
    /// Restarts, restores and copies are all alike here.
    starts: u8,
    flaw: Option<Flaw>,
}

/// A view's number, and a count of its commits.
type Position = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct View {
    number: u8,
    lineage: usize,
    base: Position,
    is_continued: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    position: Position,
    lineage: usize,
    has_pad: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Run {
    disk: Disk,
    /// The view that it takes itself to lead, and whether it may keep its pad there.
    leads: Option<(usize, bool)>,
    /// It has erased the pad, and holds it in memory.
    holds_pad: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    runs: Vec<Run>,
    views: Vec<View>,
    uses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Start { like: usize },
    Commit { run: usize, erases: bool },
    Lead { run: usize, after: usize, is_wide: bool },
}

impl Grants {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn commit(&self, state: &mut State, run: usize, erases: bool) -> Option<()> {
        let Run { disk, leads, holds_pad } = &mut state.runs[run];
        let (view, may_keep) = (*leads)?;
        let View { number, lineage, .. } = state.views[view];
        let has_pad = disk.has_pad && may_keep;
        (if erases { has_pad } else { disk.position < (number, 1) }).then_some(())?;
        *disk = Disk { position: (number, 1 + u8::from(erases)), lineage, has_pad: has_pad && !erases };
        match self.has(Flaw::GrantWithoutBase) {
            true => state.uses += u8::from(erases),
            false => *holds_pad |= erases,
        }
        Some(())
    }

    fn lead(&self, state: &mut State, run: usize, after: usize, is_wide: bool) -> Option<()> {
        let (index, it) = (state.views.len(), &mut state.runs[run]);
        let last = &mut state.views[after];
        let is_current = it.disk.position >= last.base || self.has(Flaw::IgnoreBase);
        (is_wide || !std::mem::replace(&mut last.is_continued, true)).then_some(())?;
        let lineage = if is_wide { index } else { last.lineage };
        let base = if self.has(Flaw::LowerBase) { it.disk.position } else { it.disk.position.max(last.base) };
        let may_keep = is_current && (it.disk.lineage == lineage || self.has(Flaw::IgnoreLineage));
        let is_unbroken = it.leads.is_some_and(|(view, _)| view == after) || self.has(Flaw::GrantAfterRival);
        state.uses += u8::from(std::mem::take(&mut it.holds_pad) && may_keep && is_unbroken);
        it.leads = Some((index, may_keep));
        let number = last.number.max(it.disk.position.0) + 1;
        state.views.push(View { number, lineage, base, is_continued: false });
        Some(())
    }
}

impl Model for Grants {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let run =
            Run { disk: Disk { has_pad: true, ..Disk::default() }, leads: Some((0, true)), holds_pad: false };
        vec![State { runs: vec![run], views: vec![View::default()], uses: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for run in 0..state.runs.len() {
            steps.extend((state.runs.len() <= self.starts.into()).then_some(Step::Start { like: run }));
            steps.extend([false, true].map(|erases| Step::Commit { run, erases }));
            for after in (0..state.views.len()).filter(|_| state.views.len() <= self.views.into()) {
                steps.extend([false, true].map(|is_wide| Step::Lead { run, after, is_wide }));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Start { like } => state.runs.push(Run { disk: before.runs[like].disk, ..Run::default() }),
            Step::Commit { run, erases } => self.commit(&mut state, run, erases)?,
            Step::Lead { run, after, is_wide } => self.lead(&mut state, run, after, is_wide)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(USED_ONCE, |_, state: &State| state.uses <= 1),
            Property::sometimes("pad outlasts a restart", |_, state: &State| {
                state.uses == 1 && state.runs[0].disk.has_pad
            }),
        ]
    }
}

impl Bounded for Grants {
    fn enlarge(&mut self) {
        self.starts += 1;
    }
}

const SOUND: Grants = Grants { views: 4, starts: 1, flaw: None };

#[test]
fn pad_is_used_once_whatever_is_copied() {
    holds(SOUND);
}

#[test]
fn each_weaker_rule_is_caught() {
    for flaw in [
        Flaw::GrantWithoutBase,
        Flaw::GrantAfterRival,
        Flaw::IgnoreLineage,
        Flaw::IgnoreBase,
        Flaw::LowerBase,
    ] {
        breaks(Grants { flaw: Some(flaw), ..SOUND }, USED_ONCE);
    }
}
