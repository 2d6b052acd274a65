//! Reads the JSON reports of one scenario at several loads, and prints a chart of them as SVG.

use keybraid_plan::plot::Chart;
use serde::Deserialize;

#[derive(Deserialize)]
struct Run {
    duration_s: f64,
    rekeys: Rekeys,
    bound_share: f64,
}

#[derive(Deserialize)]
struct Rekeys {
    asked: f64,
    served: f64,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut runs: Vec<Run> = Vec::new();
    for path in std::env::args_os().skip(1) {
        runs.push(serde_json::from_slice(&std::fs::read(path)?)?);
    }
    runs.sort_by(|a, b| a.rekeys.asked.total_cmp(&b.rekeys.asked));
    // In overload the mix of keys served changes, so only the lightest run gives the traffic's bound.
    let lightest = runs.first().ok_or("usage: load_plot REPORT.json...")?;
    let bound = lightest.rekeys.served / lightest.bound_share;
    let per_s = |count: &dyn Fn(&Rekeys) -> f64| {
        runs.iter()
            .map(|run| (run.rekeys.asked / run.duration_s, count(&run.rekeys) / run.duration_s))
            .collect()
    };
    let chart = Chart::new("Keys served against load", "rekeys asked per second", "rekeys served per second")
        .line("served", per_s(&|rekeys| rekeys.served))
        .dashed("bound for this traffic", per_s(&|_| bound))
        .dashed("asked", per_s(&|rekeys| rekeys.asked));
    println!("{}", chart.svg());
    Ok(())
}
