//! Runs a model to its end.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};

/// How many of each a history may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Allowance {
    pub views: u8,
    pub calls: u8,
    pub restarts: u8,
    pub copies: u8,
}

pub trait Bounded:
    Model<State: Hash + Clone + Debug + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Send
    + Sync
    + 'static
{
    fn enlarge(&mut self);
}

/// Every invariant holds in every state, and every case of interest is reached.
pub fn holds(mut model: impl Bounded) {
    let size: u8 = std::env::var("KEYBRAID_MODEL_SIZE")
        .map_or(0, |size| size.parse().expect("KEYBRAID_MODEL_SIZE is a small whole number"));
    (0..size).for_each(|_| model.enlarge());
    let threads = std::thread::available_parallelism().unwrap().get();
    let checker =
        model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{}: {} states", std::thread::current().name().unwrap(), checker.unique_state_count());
    checker.assert_properties();
}

/// Some order of events breaks this invariant. The shortest is printed.
pub fn breaks(model: impl Bounded, invariant: &'static str) {
    let checker = Only { invariant: model.property(invariant), model }.checker().spawn_bfs().join();
    let steps = checker.assert_any_discovery(invariant).into_actions();
    println!("{}: {} steps, {steps:?}", std::thread::current().name().unwrap(), steps.len());
}

/// A model with just one of its invariants, which is quicker to search.
struct Only<M: Model> {
    model: M,
    invariant: Property<M>,
}

impl<M: Bounded> Model for Only<M> {
    type State = M::State;
    type Action = M::Action;

    fn init_states(&self) -> Vec<M::State> {
        self.model.init_states()
    }

    fn actions(&self, state: &M::State, steps: &mut Vec<M::Action>) {
        self.model.actions(state, steps);
    }

    fn next_state(&self, state: &M::State, step: M::Action) -> Option<M::State> {
        self.model.next_state(state, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(self.invariant.name, |only: &Self, state| {
            (only.invariant.condition)(&only.model, state)
        })]
    }
}
