//! A run is the same on any number of threads.

use keybraid_model::{Network, Scenario};
use keybraid_sim::generate::{Recipe, Shape, Trouble};
use keybraid_sim::scenario::{Settings, simulate};
use keybraid_sim::world::Noise;

/// One thread takes every turn in order, so it is the reference.
fn assert_same_on_any_threads(scenario: &Scenario, settings: Settings) {
    let folder = tempfile::tempdir().unwrap();
    let run_on = |threads: usize| {
        let [history, traffic, levels] =
            ["history", "traffic", "levels"].map(|name| folder.path().join(name));
        let settings = Settings {
            threads: threads.try_into().unwrap(),
            history: Some(history.clone()),
            levels_every: Some(250_000),
            itemise_traffic: true,
            ..settings.clone()
        };
        let run = simulate(scenario, settings, |_| {}).unwrap();
        run.traffic.write_csv(&traffic).unwrap();
        run.levels.write_csv(&levels).unwrap();
        let [history, traffic, levels] =
            [history, traffic, levels].map(|path| std::fs::read_to_string(path).unwrap());
        ([("history", history), ("traffic", traffic), ("levels", levels), ("report", run.to_string())], run)
    };
    let (expected, alone) = run_on(1);
    assert!(alone.report.rekeys.served > 500 && alone.turns.ahead == 0, "{alone}");
    let counts = [2, 5].map(|threads| {
        let (outputs, run) = run_on(threads);
        for ((name, output), (_, expected)) in outputs.iter().zip(&expected) {
            let difference = output.lines().zip(expected.lines()).find(|(a, b)| a != b);
            assert!(output == expected, "the {name} on {threads} threads: {difference:?}");
        }
        run.turns
    });
    for turns in counts {
        assert_eq!(turns.ahead + turns.in_order, alone.turns.in_order);
        assert!(turns.ahead > turns.in_order && turns.overlapping > 0, "little ran at once: {turns:?}");
    }
}

/// The sites are no distance apart, so messages take the least time that they can.
fn close_sites(lists: &str) -> Scenario {
    let network = "node = [{ name = 'a', standby = true }, { name = 'b', standby = true }, { name = 'c' }, { name = 'd' },
                { name = 'e' }]
        link = [{ ends = ['a', 'b'], kbps = 200 }, { ends = ['b', 'c'], kbps = 200 }, { ends = ['c', 'd'], kbps = 200 },
                { ends = ['d', 'e'], kbps = 200 }, { ends = ['e', 'a'], kbps = 200 }, { ends = ['b', 'd'], kbps = 200 }]";
    let traffic = "traffic = [{ from = 'a', to = 'c', pairs = 60 }, { from = 'd', to = 'b', pairs = 60, aligned = true },
        { from = 'e', to = 'c', pairs = 40 }]";
    let text = format!("head_start_s = 3\nduration_s = 10\n{traffic}\n{lists}");
    Scenario::parse_on(Network::parse(network, "network.toml").unwrap(), &text).unwrap()
}

#[test]
fn when_machines_fail() {
    let scenario = close_sites(
        "fault = [{ at_s = 1, for_s = 1, kind = 'node-kill', node = 'a' },
            { at_s = 3, for_s = 1, kind = 'node-pause', node = 'b' },
            { at_s = 4, for_s = 1, kind = 'node-kill', node = 'c', disk = 'old' },
            { at_s = 6, for_s = 1, kind = 'machine-isolate', node = 'a' },
            { at_s = 8, for_s = 1, kind = 'partition', nodes = ['d'] }]",
    );
    assert_same_on_any_threads(&scenario, Settings { idempotent: true, ..Settings::default() });
}

#[test]
fn on_bad_lines_under_attack() {
    let scenario = close_sites(
        "line = [{ nodes = ['b'], round_trip_ms = 4, jitter_ms = 2, mbit_s = 5, loss = 0.02 }, { nodes = ['e'], mbit_s = 50 }]
        fault = [{ at_s = 3, for_s = 2, kind = 'line', node = 'd', loss = 1 }]",
    );
    let noise = Noise { loss: 0.01, duplicate: 0.01, reorder: 0.01, replay: 0.01, forge: 0.01 };
    assert_same_on_any_threads(&scenario, Settings { noise, sync_time: 20, ..Settings::default() });
}

#[test]
fn in_cities() {
    let faults = vec![Trouble::Cut, Trouble::Kill, Trouble::Isolate];
    let recipe = Recipe {
        nodes: 40,
        pairs: Some(400),
        faults,
        duration_s: 10.0,
        head_start_s: 3.0,
        ..Recipe::new(Shape::Cities)
    };
    assert_same_on_any_threads(&recipe.generate().unwrap(), Settings::default());
}
