//! Packets fed to live nodes, and records fed to a starting one.

use std::sync::LazyLock;

use keybraid_core::wire::{Body, Envelope, Packet};
use keybraid_core::*;
use keybraid_model::{Network, Scenario};
use keybraid_sim::lab::Lab;
use keybraid_sim::world::{Crash, Delivery, DiskFate, Fault, Notice, Request};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::Target;
use crate::edit::{Edit, harmless};

/// Someone who has broken TLS alters packets. No promise may break.
pub const FORGED_PACKETS: Target = Target {
    name: "forged_packets",
    run: |input| {
        let mut run = Run::with_packets_edited(input);
        assert_eq!(run.lab.safety.finish().expect("nothing is spilled"), []);
        run.collected > 0
    },
    examples: late_edits,
    test_inputs: 500,
};

/// A peer that holds the right secrets sends nonsense. No node may panic or flood the others.
pub const FAULTY_PEER: Target = Target {
    name: "faulty_peer",
    run: |input| {
        // Only a build with debug assertions, as cargo-fuzz's is, can switch authentication off.
        #[cfg(debug_assertions)]
        planted::plant(Some(planted::Bug::SkipAuthentication));
        Run::with_packets_edited(input).collected > 0
    },
    examples: late_edits,
    test_inputs: 1500,
};

pub const STORED_RECORDS: Target =
    Target { name: "stored_records", run: start_from_edited_records, examples: harmless, test_inputs: 1000 };

/// Early forgeries rightly keep the links out of use for the whole run.
fn late_edits() -> Vec<Vec<u8>> {
    vec![Vec::new(), [255; 8].repeat(4)]
}

const RING: &str = r#"
node = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }]
link = [
  { ends = ["a", "b"], kbps = 40 }, { ends = ["b", "c"], kbps = 40 },
  { ends = ["c", "d"], kbps = 40 }, { ends = ["d", "a"], kbps = 40 },
]"#;
const MASTER_NODE: NodeId = NodeId(0);
const SLAVE_NODE: NodeId = NodeId(2);
const REKEY_PERIOD: Micros = 150 * MILLISECOND;
const REKEYS: u64 = 24;
/// Many times what an undisturbed run sends.
const MOST_PACKETS: u32 = 20_000;

static SCENARIO: LazyLock<Scenario> =
    LazyLock::new(|| Scenario::new(Network::parse(RING, "ring").expect("the ring is valid"), 10.0));

/// A few seconds on a ring, with plain and shielded keys, and a disk lost while keys wait on it.
struct Run {
    lab: Lab,
    collected: u32,
    uncollected: Vec<KeyId>,
}

fn issue(shielded: bool) -> IssueRequest {
    let (master, slave, grade) = ("m".into(), "s".into(), Grade { shielded, ..Grade::default() });
    let (slave_node, refuse_single_path) = (SLAVE_NODE, false);
    IssueRequest { grade, count: 2, refuse_single_path, ..IssueRequest::new(master, slave, slave_node) }
}

fn collect(ids: Vec<KeyId>) -> CollectRequest {
    CollectRequest { master: "m".into(), slave: "s".into(), ids, retry: None, ..Default::default() }
}

impl Run {
    /// Each edit lets some packets pass, and has a changed copy of the next delivered after it.
    fn with_packets_edited(input: &[u8]) -> Self {
        let mut run =
            Self { lab: Lab::new(&SCENARIO, Limits::default()), collected: 0, uncollected: Vec::new() };
        let crash = Crash { disk: DiskFate::Empty, ..Crash::default() };
        run.lab.world.plan(REKEYS / 2 * REKEY_PERIOD, REKEY_PERIOD, Fault::Kill(SLAVE_NODE, crash));
        let (mut edits, mut passed, mut issuing) = (Edit::list(input).peekable(), 0, Vec::new());
        let mut sent = 0;
        for rekey in 1..=REKEYS {
            let request = issue(rekey % 4 == 0);
            let call = run.lab.world.call(MASTER_NODE, Request::Issue(request.clone()), Delivery::Whole);
            issuing.push((call, request));
            while let Some((notice, packet)) = run.lab.run_until(rekey * REKEY_PERIOD) {
                match (notice, packet) {
                    (Notice::Sent { from, to, bytes }, Some(packet)) => {
                        (passed, sent) = (passed + 1, sent + 1);
                        assert!(sent < MOST_PACKETS, "the nodes keep answering each other");
                        // Most packets are bare heartbeats, which would use up the edits.
                        let is_worthwhile = |edit: &Edit| edit.flag() || !packet.messages().is_empty();
                        if let Some(edit) =
                            edits.next_if(|edit| passed > edit.subject() && is_worthwhile(edit))
                        {
                            passed = 0;
                            run.inject(from, to, Some(edited(packet, &bytes, edit)));
                        }
                    }
                    (Notice::Answered(call, Some(Ok(served))), _) => {
                        run.served(
                            issuing.iter().find(|asked| asked.0 == call).map(|asked| &asked.1),
                            &served,
                        );
                    }
                    _ => {}
                }
            }
        }
        run
    }

    fn inject(&mut self, from: NodeId, to: NodeId, bytes: Option<Vec<u8>>) {
        bytes.into_iter().for_each(|bytes| self.lab.world.inject(from, to, bytes));
    }

    /// The slave collects the first key of each reply. The second stays on the disks.
    fn served(&mut self, issued: Option<&IssueRequest>, served: &Served) {
        let Some(request) = issued else {
            self.collected += 1;
            return self.lab.collected(0, served);
        };
        self.lab.issued(0, MASTER_NODE, request, served, false);
        let mut ids = served.keys.iter().map(|(id, _)| *id);
        self.lab.world.call(
            SLAVE_NODE,
            Request::Collect(collect(ids.by_ref().take(1).collect())),
            Delivery::Whole,
        );
        self.uncollected.extend(ids);
    }
}

/// Moves the packet on in its stream, or it would be dropped as a repeat, and applies the edit.
fn edited(mut packet: Packet, sent: &[u8], edit: Edit) -> Vec<u8> {
    let tag = &sent[packet.encode().len()..];
    if let Packet::Sealed(Envelope { body: Body::Stream(segment), .. }) = &mut packet
        && !edit.flag()
    {
        segment.count += 1;
        segment.position += segment.messages.len() as u64;
    }
    let mut bytes = packet.encode();
    edit.apply(&mut bytes);
    bytes.extend(tag);
    bytes
}

/// What each end of the pair has on its disk after a run, and the keys that wait there.
type Disks = ([Vec<(RecordKey, Secret)>; 2], Vec<KeyId>, [Config; 2]);

static DISKS: LazyLock<Disks> = LazyLock::new(|| {
    let Run { lab, uncollected, .. } = Run::with_packets_edited(&[]);
    let disks = [MASTER_NODE, SLAVE_NODE].map(|node| {
        let mut records = Vec::from_iter(lab.world.disk(node).clone());
        records.sort_by(|a, b| a.0.cmp(&b.0));
        records
    });
    (disks, uncollected, [MASTER_NODE, SLAVE_NODE].map(|node| lab.world.config(node).clone()))
});

fn start_from_edited_records(input: &[u8]) -> bool {
    let (disks, uncollected, configs) = &*DISKS;
    let start = |(config, disk): (&Config, &Vec<(RecordKey, Secret)>)| {
        let mut records = disk.clone();
        for edit in Edit::list(input) {
            let (key, value) = &mut records[edit.subject() % disk.len()];
            let mut bytes = value.expose().to_vec();
            edit.apply(if edit.flag() { key } else { &mut bytes });
            *value = bytes.into();
        }
        let config = Config { limits: Limits::default(), ..config.clone() };
        let at = |micros: Micros| Now { micros, unix_ms: 1_800_000_000_000 + micros / MILLISECOND };
        let Ok(mut node) = Node::new(config, records, Box::new(StdRng::seed_from_u64(1)), at(0)) else {
            return false;
        };
        let mut inputs = vec![Input::Issue(RequestId(0), issue(false))];
        inputs.extend(
            uncollected.iter().zip(1..).map(|(&id, n)| Input::Collect(RequestId(n), collect(vec![id]))),
        );
        // The later times are past the life of a key and of the reserve.
        for now in [0, 1, 2, 3, 4000, 4001, 100_000].map(|seconds| at(seconds * SECOND)) {
            let mut outputs = Vec::new();
            inputs.drain(..).for_each(|input| node.handle(now, input));
            node.poll(now, &mut outputs);
            inputs.extend(
                outputs.iter().filter(|output| matches!(output, Output::Commit(_))).map(|_| Input::Synced),
            );
            node.status();
        }
        true
    };
    configs.iter().zip(disks).map(start).filter(|&started| started).count() == 2
}
