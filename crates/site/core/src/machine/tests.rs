//! Two machines whose dials have crossed, so that they have two connections. The simulator has only one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use rand::SeedableRng;

use super::*;
use crate::stock::MAX_STOCK_KEYS;
use crate::{Denied, Input, IssueRequest, Limits, MILLISECOND, Output, Refusal, RequestId, Side};

const NODE: NodeId = NodeId(0);

fn start(side: Side) -> Machine {
    let (topology, moves, revocations, limits) = Default::default();
    let config = Config { id: NODE, topology, moves, revocations, witnesses: vec![], limits, own_mask: None };
    let machines = Machines { side, paired: Arc::new(BTreeSet::from([NODE])), ..Machines::default() };
    let mut seeds = rand_chacha::ChaCha8Rng::seed_from_u64(side as u64);
    let entropy = move || Box::new(rand_chacha::ChaCha8Rng::from_rng(&mut seeds)) as _;
    Machine::new(config, machines, Vec::new(), entropy, Now { micros: 0, unix_ms: 0 }).unwrap()
}

/// A message goes on the `newest` connection unless it names another.
fn settle(machines: &mut [Machine; 2], ms: u64, newest: u64, event: Option<Event>) {
    let (now, mut actions) = (Now { micros: ms * MILLISECOND, unix_ms: ms }, Vec::new());
    let mut queue = VecDeque::from([(0, event), (1, None)]);
    while let Some((at, event)) = queue.pop_front() {
        event.into_iter().for_each(|event| machines[at].handle(now, event));
        machines[at].poll(now, &mut actions);
        queue.extend(actions.drain(..).filter_map(|action| match action {
            Action::ToPartner { line, bytes } => {
                let from = Line { machine: machines[at].parts.port.me(), serial: line.unwrap_or(newest) };
                Some((1 - at, Some(Event::Message { from, bytes: bytes.expose().to_vec() })))
            }
            Action::Node(Output::Commit(_)) => Some((at, Some(Event::Node(Input::Synced)))),
            _ => None,
        }));
    }
}

#[test]
fn a_hand_over_works_although_the_session_began_on_an_older_connection() {
    let mut machines = [Side::First, Side::Second].map(start);
    for machine in &mut machines {
        let line = Line { machine: machine.parts.port.me().partner(), serial: 1 };
        machine.handle(Now { micros: 0, unix_ms: 0 }, Event::Connected(line));
    }
    (0..200).for_each(|ms| settle(&mut machines, ms, 1, None));
    assert_eq!(machines.each_ref().map(Machine::role), [Role::Active, Role::Standby]);

    settle(&mut machines, 200, 2, Some(Event::HandOver));
    (201..210).for_each(|ms| settle(&mut machines, ms, 2, None));
    assert_eq!(machines.each_ref().map(Machine::role), [Role::Standby, Role::Active]);
}

#[test]
#[ignore = "needs 2 GB of memory"]
fn a_full_stock_refuses_even_a_pair_that_has_no_keys() {
    let (id, mut now) = (NodeId(0), Now { micros: 0, unix_ms: 0 });
    let (topology, moves, revocations) = Default::default();
    let config = Config {
        id,
        topology,
        moves,
        revocations,
        witnesses: vec![],
        limits: Limits::default(),
        own_mask: None,
    };
    let entropy = || Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0)) as _;
    let mut machine = Machine::new(config, Machines::default(), Vec::new(), entropy, now).unwrap();
    let mut ask = |number: usize| {
        let request = IssueRequest {
            count: 128,
            ..IssueRequest::new(format!("master {number}").into(), "bob".into(), id)
        };
        machine.handle(now, Event::Node(Input::Issue(RequestId(number as u64), request)));
        let (mut actions, mut reply) = (Vec::new(), None);
        loop {
            machine.poll(now, &mut actions);
            if actions.is_empty() {
                now.micros = machine.wake_at();
            }
            for action in actions.drain(..) {
                match action {
                    Action::Node(Output::Commit(_)) => machine.handle(now, Event::Node(Input::Synced)),
                    Action::Node(Output::Reply(_, answer)) => reply = Some(answer.map(drop)),
                    _ => {}
                }
            }
            if let Some(reply) = reply {
                return reply;
            }
        }
    };
    let batches = MAX_STOCK_KEYS / 128;
    assert_eq!((0..batches).try_for_each(&mut ask), Ok(()));
    assert_eq!(ask(batches), Err(Denied::Refused(Refusal::Quota)));
}
