//! One case's figures, as a row of a Markdown table.

use std::fmt;

use serde_json::Value;

/// Reads a drill's JSON report, as an outside script would.
pub struct Row {
    pub(super) case: &'static str,
    pub(super) report: Value,
}

impl Row {
    pub const HEADER: &str = "\
        | Case | Rekeys/s | Missed | Violations | Wait p50 / p99 / p99.9 / max (ms) | First rekeys, max (ms) \
        | Cores used by nodes / links / generator | Median node (MB) | Ready (s) | Cores allowed \
        | Cores busy with other work | Sync median / max (ms) | Also |\n|---|---|---|---|---|---|---|---|---|---|---|---|---|";

    pub fn passed(&self) -> bool {
        let has_served = match self.report["overload"]["unmet"].as_array() {
            Some(unmet) => unmet.is_empty(),
            None => self.number("/rekeys/missed") == 0.0,
        };
        has_served && self.list("violations").is_empty()
    }

    pub(super) fn rekeys_per_s(&self) -> f64 {
        self.number("/rekeys/served") / self.number("/duration_s")
    }

    fn overload(&self) -> Option<String> {
        let unmet = self.report["overload"]["unmet"].as_array()?.iter().filter_map(Value::as_str);
        let [capacity, share, after_s] = ["capacity", "served_share", "normal_after_s"]
            .map(|name| self.number(&format!("/overload/{name}")));
        let [slow, made] = ["slow", "made"].map(|name| self.number(&format!("/generator/calls/{name}")));
        let share =
            (share > 0.0).then(|| format!("served {:.0}% of a capacity of {capacity:.0}", 100.0 * share));
        let figures =
            [format!("{slow} of {made} calls took over 200 ms"), format!("normal after {after_s:.1} s")];
        let parts = share.into_iter().chain(figures).chain(unmet.map(|unmet| format!("**{unmet}**")));
        Some(Vec::from_iter(parts).join("; "))
    }

    fn number(&self, pointer: &str) -> f64 {
        self.report.pointer(pointer).and_then(Value::as_f64).unwrap_or(f64::NAN)
    }

    fn numbers(&self, pointers: impl IntoIterator<Item = String>, decimals: usize) -> String {
        let texts: Vec<_> =
            pointers.into_iter().map(|pointer| format!("{:.decimals$}", self.number(&pointer))).collect();
        texts.join(" / ")
    }

    fn list(&self, name: &str) -> &[Value] {
        self.report[name].as_array().map_or(&[], Vec::as_slice)
    }

    fn largest(&self, list: &str, pointer: &str) -> Option<f64> {
        self.list(list).iter().filter_map(|entry| entry.pointer(pointer)?.as_f64()).reduce(f64::max)
    }

    fn remarks(&self) -> String {
        let worst = self.largest("faults", "/worst_second/max_wait_ms");
        let (restart, behind) =
            (self.largest("restarts", "/served_after_s"), self.number("/generator/behind"));
        let remarks = [
            self.overload(),
            (self.case == "hub").then(|| {
                let us = 1e6 * self.number("/resources/node_cores/max") / self.rekeys_per_s();
                format!("the busiest machine took {us:.0} µs for each rekey")
            }),
            worst.map(|wait_ms| format!("worst wait after a fault {wait_ms:.0} ms")),
            restart.map(|after_s| format!("restarted nodes served within {after_s:.2} s")),
            (behind > 0.0).then(|| format!("the generator fell behind on {behind} rekeys")),
        ];
        remarks.into_iter().flatten().collect::<Vec<_>>().join("; ")
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let resource = |name: &str| self.number(&format!("/resources/{name}"));
        let cells = [
            self.case.into(),
            format!("{:.0}", self.rekeys_per_s()),
            self.number("/rekeys/missed").to_string(),
            self.list("violations").len().to_string(),
            self.numbers(["p50", "p99", "p999", "max"].map(|name| format!("/wait_ms/{name}")), 2),
            format!("{:.1}", self.number("/first_wait_ms/max")),
            self.numbers(
                ["nodes", "link_simulator", "generator"].map(|part| format!("/resources/{part}/cores")),
                2,
            ),
            format!("{:.0}", resource("node_memory_mb/median")),
            format!("{:.1}", resource("ready_s")),
            format!("{} of {}", resource("cores_allowed"), resource("machine_cores")),
            format!("{:.1}", resource("others_cores")),
            self.numbers(["median", "max"].map(|name| format!("/resources/sync_ms/{name}")), 1),
            self.remarks(),
        ];
        // A case without nodes has no figures for them.
        write!(
            f,
            "| {} |",
            cells.map(|cell| if cell.contains("NaN") { String::new() } else { cell }).join(" | ")
        )
    }
}
