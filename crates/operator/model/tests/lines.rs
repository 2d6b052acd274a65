//! Lines in scenario files, and what TCP makes of them.

use keybraid_core::{MILLISECOND, MachineId, Micros, NodeId, SECOND};
use keybraid_model::{Conditions, Flow, Lines, Network, Place, Route, Scenario, Target};
use proptest::prelude::*;

const PERFECT: Conditions = Conditions { round_trip_ms: 0.0, jitter_ms: 0.0, mbit_s: None, loss: 0.0 };
const FAR: Conditions = Conditions { round_trip_ms: 20.0, ..PERFECT };

fn route(from: u16, to: u16) -> Route {
    Route { from: MachineId::first(NodeId(from)), to: MachineId::first(NodeId(to)), delay: 0 }
}

/// Connections from node 0 to nodes 1 and 2.
struct Bench {
    lines: Lines,
    flows: [Flow<usize>; 2],
    now: Micros,
    arrived: Vec<(usize, Micros)>,
}

impl Bench {
    fn new(conditions: Conditions, seed: u64) -> Self {
        let mut lines = Lines::new(seed);
        lines.lay(0, conditions.at(Place::Everywhere), Vec::new());
        Self { flows: [1, 2].map(|to| Flow::new(route(0, to), &lines)), lines, now: 0, arrived: Vec::new() }
    }

    fn run_until(&mut self, until: Micros) {
        while self.now < until {
            for flow in &mut self.flows {
                self.arrived
                    .extend(flow.poll(self.now, &mut self.lines).into_iter().map(|it| (it, self.now)));
            }
            self.now = self.flows.iter().filter_map(Flow::wake_at).fold(until, Micros::min);
        }
    }
}

#[test]
fn a_lost_packet_waits_for_a_timeout_unless_another_follows() {
    for (follows, expected_ms) in [(false, vec![(0, 230)]), (true, vec![(0, 35), (1, 35)])] {
        let mut bench = Bench::new(FAR, 0);
        bench.lines.lay(1, Conditions { loss: 1.0, ..PERFECT }.at(Place::Everywhere), Vec::new());
        bench.flows[0].write(100, 0);
        bench.run_until(5 * MILLISECOND);
        bench.lines.lift(1);
        if follows {
            bench.flows[0].write(100, 1);
        }
        bench.run_until(SECOND);
        assert_eq!(Vec::from_iter(bench.arrived.iter().map(|(it, at)| (*it, at / MILLISECOND))), expected_ms);
    }
}

#[test]
fn a_long_message_fills_a_slow_line_and_delays_others_only_by_its_queue() {
    let mut bench = Bench::new(Conditions { mbit_s: Some(10.0), ..FAR }, 0);
    bench.flows[0].write(5_000_000, 0);
    bench.run_until(SECOND);
    bench.flows[0].write(100, 1);
    bench.flows[1].write(100, 2);
    bench.run_until(10 * SECOND);
    let [(2, beside), (0, long), (1, _)] = bench.arrived[..] else { panic!("{:?}", bench.arrived) };
    assert!((1020..1065).contains(&(beside / MILLISECOND)), "{beside}");
    assert!((4000..4400).contains(&(long / MILLISECOND)), "{long}");
}

#[test]
fn each_place_takes_in_the_routes_that_it_should() {
    let partner = Route { to: MachineId::first(NodeId(0)).partner(), ..route(0, 0) };
    for (place, expected) in [
        (Place::Everywhere, [true, true, true, false]),
        (Place::Sites(vec![NodeId(0)]), [true, true, false, false]),
        (Place::Between(vec![NodeId(0)], vec![NodeId(1)]), [true, false, false, false]),
        (Place::Interface(NodeId(0), Target::Standby), [false, false, false, true]),
    ] {
        let mut lines = Lines::new(0);
        lines.lay(0, FAR.at(place), vec![partner.to]);
        for (route, is_far) in [route(0, 1), route(0, 2), route(1, 2), partner].into_iter().zip(expected) {
            let arrivals = [route, route.back()].map(|way| lines.carry(0, way, 100));
            assert_eq!(arrivals, [Some(Micros::from(is_far) * 10 * MILLISECOND); 2], "{route:?}");
        }
    }
}

proptest! {
    #[test]
    fn every_message_arrives_once_and_in_order(
        sizes in prop::collection::vec(0..20_000usize, 1..30),
        loss in 0.0..0.5,
        jitter_ms in 0.0..600.0,
        mbit_s in prop::option::of(0.01..10.0),
        seed: u64,
    ) {
        let mut bench = Bench::new(Conditions { loss, jitter_ms, mbit_s, ..FAR }, seed);
        for (number, bytes) in sizes.iter().enumerate() {
            bench.flows[0].write(*bytes, number);
            bench.run_until(bench.now + 30 * MILLISECOND);
        }
        bench.run_until(Micros::MAX);
        prop_assert!(bench.arrived.iter().map(|(number, _)| *number).eq(0..sizes.len()));
    }
}

fn parse(lists: &str) -> Result<Scenario, String> {
    let network = Network::parse(
        "node = [{ name = 'a', standby = true }, { name = 'b' }]\nlink = [{ ends = ['a', 'b'], kbps = 1 }]",
        "n.toml",
    )
    .unwrap();
    Scenario::parse_on(network, &format!("duration_s = 9\n{lists}")).map_err(|error| error.to_string())
}

#[test]
fn lines_survive_being_written() {
    for place in ["", "nodes = ['a'],", "nodes = ['a'], to = ['b'],", "node = 'a', machine = 'standby',"] {
        let line = format!("{place} round_trip_ms = 60, jitter_ms = 2, mbit_s = 10, loss = 0.01");
        let scenario =
            parse(&format!("line = [{{ {line} }}]\nfault = [{{ at_s = 1, kind = 'line', {line} }}]"))
                .unwrap();
        let conditions = Conditions { round_trip_ms: 60.0, jitter_ms: 2.0, mbit_s: Some(10.0), loss: 0.01 };
        assert!(scenario.all_lines().map(|line| line.conditions).eq([conditions; 2]));
        assert_eq!(
            Scenario::parse_on(scenario.network.clone(), &scenario.to_toml("n.toml")).unwrap(),
            scenario
        );
    }
}

#[test]
fn a_mistake_in_a_line_is_named() {
    for (line, cause) in [
        ("node = 'a'", "a line needs"),
        ("loss = 40", "`loss`"),
        ("mbit_s = 0", "`mbit_s`"),
        ("jitter_ms = nan", "`jitter_ms`"),
        ("loss = 0.1, nodes = []", "must name a node"),
        ("loss = 0.1, to = ['a']", "`to` needs `nodes`"),
        ("loss = 0.1, nodes = ['a'], to = ['a']", "in both"),
        ("loss = 0.1, node = 'a', nodes = ['b']", "has no `nodes`"),
        ("loss = 0.1, machine = 'standby'", "`machine` needs `node`"),
    ] {
        let error = parse(&format!("line = [{{ {line} }}]")).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
    let error = parse("fault = [{ at_s = 1, kind = 'node-pause', node = 'a', loss = 0.1 }]").unwrap_err();
    assert!(error.contains("has no `loss`"), "{error}");
}
