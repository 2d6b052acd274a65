//! The page's words for the names that CSV and JSON have.

use keybraid_types::Refusal;

/// Of a table or a column.
pub fn heading(name: &str) -> String {
    let words = match name {
        "episodes" => "who was refused",
        "events" => "outages and alarms",
        "caller" => "who called",
        "calls" | "refused" => "calls refused",
        "reason" => "why",
        "links" => "scarce links",
        "keys" => "keys issued",
        "unseen" => "keys that no master got",
        "in_doubt" => "counts may be off by",
        "available_percent" => "available, %",
        "down_s" => "seconds down",
        "record_begins" => "record begins",
        "waits" => "how long calls took",
        "p50_ms" => "median, ms",
        "p99_ms" => "99% within, ms",
        "p999_ms" => "99.9% within, ms",
        "over_200_ms" => "calls over 200 ms",
        other => other,
    };
    words[..1].to_uppercase() + &words[1..]
}

pub fn in_words<'a>(column: &str, cell: &'a str) -> &'a str {
    match (column == "reason").then(|| serde_json::from_value(cell.into()).ok()).flatten() {
        Some(Refusal::Shortage) => "The links had too little key",
        Some(Refusal::PeerUnreachable) => "The other site could not be reached",
        Some(Refusal::CatchingUp) => "The site was catching up after a fault or a change",
        Some(Refusal::Quota) => "Too many of the pair's keys were uncollected",
        Some(Refusal::Overloaded) => "The site had more calls than it could answer in time",
        Some(Refusal::RateLimit) => "The master was over its cap",
        Some(Refusal::WarmingUp) => "The first key for that site was still on its way",
        None => cell,
    }
}
