//! Altered messages between a node's two machines, and between them and their witness.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use keybraid_core::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::Target;
use crate::edit::{Edit, harmless};

/// Only TLS protects these, so nothing is promised but that no machine panics or floods another.
pub const MACHINE_MESSAGES: Target =
    Target { name: "machine_messages", run: run_with_messages_edited, examples: harmless, test_inputs: 3000 };

const PAIRED: NodeId = NodeId(0);
const WITNESS: NodeId = NodeId(1);
const STEP: Micros = 20 * MILLISECOND;
const STEPS: u64 = 40;
const HAND_OVER_AT: u64 = 10;
/// From then on the second machine is not heard, so the first takes over again.
const SILENT_FROM: u64 = 20;
const MOST_EVENTS: u32 = 20_000;

pub fn start(id: MachineId) -> Machine {
    let witnesses = vec![if id.node == PAIRED { WITNESS } else { PAIRED }];
    let config = Config {
        own_mask: None,
        id: id.node,
        topology: Arc::default(),
        witnesses,
        limits: Limits::default(),
        moves: Default::default(),
        revocations: Default::default(),
    };
    let machines =
        Machines { side: id.side, paired: Arc::new(BTreeSet::from([PAIRED])), ..Machines::default() };
    let mut seeds = StdRng::seed_from_u64(u64::from(id.node.0) << 1 | id.side as u64);
    let entropy = move || Box::new(StdRng::from_rng(&mut seeds)) as _;
    Machine::new(config, machines, Vec::new(), entropy, Now { micros: 0, unix_ms: 0 })
        .expect("there are no records")
}

fn local_request() -> IssueRequest {
    IssueRequest::new("alice".into(), "bob".into(), PAIRED)
}

/// Returns whether the first machine serves in the end.
fn run_with_messages_edited(input: &[u8]) -> bool {
    let ids = [MachineId::first(PAIRED), MachineId::first(PAIRED).partner(), MachineId::first(WITNESS)];
    let (mut machines, mut edits) = (ids.map(start), Edit::list(input).peekable());
    let (mut unedited, mut events, mut actions) = (0, 0, Vec::new());
    for step in 0..STEPS {
        let now = Now { micros: step * STEP, unix_ms: step * STEP / MILLISECOND };
        let call = Event::Node(Input::Issue(RequestId(step), local_request()));
        let mut queue = VecDeque::from([(0, None), (2, None), (1, Some(call))]);
        queue.extend((step == HAND_OVER_AT).then_some((0, Some(Event::HandOver))));
        while let Some((at, event)) = queue.pop_front() {
            events += 1;
            assert!(events < MOST_EVENTS, "the machines flood one another");
            event.into_iter().for_each(|event| machines[at].handle(now, event));
            machines[at].poll(now, &mut actions);
            for action in actions.drain(..) {
                let (to, mut bytes) = match action {
                    Action::Send { to, bytes, .. } => (to, bytes),
                    Action::ToPartner { bytes, .. } => (ids[at].partner(), bytes.expose().to_vec()),
                    Action::Node(Output::Commit(_)) => {
                        queue.push_back((at, Some(Event::Node(Input::Synced))));
                        continue;
                    }
                    _ => continue,
                };
                unedited += 1;
                if let Some(edit) = edits.next_if(|edit| edit.subject() < unedited) {
                    edit.apply(&mut bytes);
                    unedited = 0;
                }
                let message = Event::Message { from: Line { machine: ids[at], serial: at as u64 }, bytes };
                let receiver = ids.iter().position(|id| *id == to).filter(|_| at != 1 || step < SILENT_FROM);
                queue.extend(receiver.map(|receiver| (receiver, Some(message))));
            }
        }
    }
    machines[0].role() == Role::Active
}
