//! The Tidewater files, built in so that they can be run by name anywhere.

use std::path::Path;

macro_rules! tidewater {
    ($name:literal) => {
        include_str!(concat!("../../../../tidewater/", $name, ".toml"))
    };
}

const SCENARIOS: [(&str, &str); 10] = [
    ("steady", tidewater!("steady")),
    ("busy-link-dies", tidewater!("busy-link-dies")),
    ("crashes", tidewater!("crashes")),
    ("lost-site", tidewater!("lost-site")),
    ("lumpy", tidewater!("lumpy")),
    ("saturation", tidewater!("saturation")),
    ("shortage", tidewater!("shortage")),
    ("slow-links", tidewater!("slow-links")),
    ("takeovers", tidewater!("takeovers")),
    ("tampering", tidewater!("tampering")),
];

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Network,
    Scenario,
}

pub fn scenario_names() -> impl Iterator<Item = &'static str> {
    SCENARIOS.iter().map(|(name, _)| *name)
}

/// The name and text of the built-in file that `path` means. A bare `network.toml` is not one: a
/// user who mislaid their own must not silently get Tidewater's.
pub(crate) fn find(path: &Path, kind: Kind) -> Option<(&'static str, &'static str)> {
    let path = path.to_str()?;
    let name = path.strip_suffix(".toml").unwrap_or(path);
    match (kind, name) {
        (Kind::Network, "tidewater" | "tidewater/network") => Some(("network", tidewater!("network"))),
        (Kind::Network, _) => None,
        (Kind::Scenario, "tidewater") => Some(SCENARIOS[0]),
        (Kind::Scenario, _) => {
            let name = name.strip_prefix("tidewater/").unwrap_or(name);
            SCENARIOS.into_iter().find(|(known, _)| *known == name)
        }
    }
}

pub(crate) fn names(kind: Kind) -> String {
    match kind {
        Kind::Network => "tidewater".into(),
        Kind::Scenario => scenario_names().collect::<Vec<_>>().join(", "),
    }
}
