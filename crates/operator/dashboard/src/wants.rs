//! Who is going without key, and why. `status` and the page both show this, and work out nothing themselves.

use keybraid_config::admin_api::{RefusedGroup, RefusedPairs, ShutOut};
use keybraid_core::{NodeId, Priority, Refusal};
use serde::Serialize;

use crate::{NodeState, NodeView};

/// More stranded sites than this would hide the pairs, so they go last.
const MAX_SITES_FIRST: usize = 2;

#[derive(Clone, Debug, Default, Serialize)]
pub struct GoingWithout {
    /// A sentence for each kind of want.
    pub headline: Vec<String>,
    /// Such as `2 nodes, 14 pairs`.
    pub count: String,
    pub wants: Vec<Want>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Want {
    pub who: String,
    pub why: &'static str,
    pub detail: String,
    /// The other pairs that `who` stands for, as far as their node names them.
    pub others: Vec<String>,
    #[serde(flatten)]
    pub place: Place,
}

#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum Place {
    Node { node: String },
    Pair { from: NodeId, to: NodeId, priority: Priority },
}

impl GoingWithout {
    pub(crate) fn new(nodes: &[NodeView], refused: &RefusedPairs) -> Self {
        let name = |id: NodeId| nodes.get(id.index()).map_or("?", |node| &node.name);
        let is_blind = nodes.iter().all(|node| {
            matches!(node.state, NodeState::Unreachable | NodeState::Retired | NodeState::Elsewhere)
        });
        let stranded: Vec<_> = nodes.iter().filter(|node| node.strands_applications()).collect();
        let sites = stranded.iter().map(|node| Want {
            who: format!(
                "{} at {}",
                match node.dependants() {
                    Some(number) => count(number, "application"),
                    None if node.recovered.is_some() => "Any unrecovered applications".into(),
                    None => "Any applications".into(),
                },
                node.name
            ),
            why: match node.state {
                _ if node.is_cut_off => "no usable link",
                NodeState::Unreachable if is_blind => "unknown",
                NodeState::Unreachable => "node down",
                _ => "node not serving",
            },
            others: Vec::new(),
            detail: String::new(),
            place: Place::Node { node: node.name.clone() },
        });
        let shut_out =
            refused.shut_out.iter().map(|it @ ShutOut { application, node, why, ago_s, .. }| Want {
                who: format!("{application} at {}", name(*node)),
                why: if it.has_expired() { "fails the handshake" } else { "gets 401" },
                others: Vec::new(),
                detail: format!("{why} · {ago_s:.0} s ago"),
                place: Place::Node { node: name(*node).into() },
            });
        let pairs =
            refused.groups.iter().map(|group @ &RefusedGroup { nodes: [from, to], priority, .. }| Want {
                who: match group.pairs {
                    1 => first_named(group),
                    pairs => format!("{} and {} more", first_named(group), pairs - 1),
                },
                why: in_words(group.reason),
                others: group.named.iter().skip(1).map(|pair| pair.join(" → ")).collect(),
                detail: format!(
                    "{} → {} · {} · {:.0} s ago",
                    name(from),
                    name(to),
                    crate::word(priority),
                    group.ago_s
                ),
                place: Place::Pair { from, to, priority },
            });
        let mut wants: Vec<_> = sites.chain(pairs).chain(shut_out).collect();
        if stranded.len() > MAX_SITES_FIRST {
            wants.rotate_left(stranded.len());
        }

        let counts =
            [(stranded.len(), "node"), (refused.pairs, "pair"), (refused.shut_out.len(), "application")];
        let counts =
            counts.into_iter().filter(|(number, _)| *number > 0).map(|(number, noun)| count(number, noun));
        let headline = if is_blind {
            vec!["No node answers here: whether anyone gets keys is unknown".into()]
        } else {
            let (cut_off, down): (Vec<&NodeView>, Vec<_>) = stranded.iter().partition(|node| node.is_cut_off);
            [of_sites(&down), of_cut_off(&cut_off), of_pairs(refused), of_shut_out(&refused.shut_out)]
                .into_iter()
                .flatten()
                .collect()
        };
        Self { headline, count: Vec::from_iter(counts).join(", "), wants }
    }
}

impl NodeView {
    /// None of its machines serves or none of its links is usable, and some application may depend on it.
    fn strands_applications(&self) -> bool {
        (self.is_cut_off || self.state.is_down() && !self.is_out_of_sight()) && self.dependants() != Some(0)
    }
}

fn of_cut_off(sites: &[&NodeView]) -> Option<String> {
    Some(format!("{} without a usable link", subject(&sites.first()?.name, sites.len(), "more site")))
}

fn of_sites(stranded: &[&NodeView]) -> Option<String> {
    let (first, others) = stranded.split_first()?;
    let are_silent = stranded.iter().all(|node| node.state == NodeState::Unreachable);
    let state = if are_silent { "down" } else { "not serving" };
    let is_partial =
        |node: &&NodeView| node.recovered.is_some_and(|it| it > 0 || node.applications.is_none());
    let who = if stranded.iter().any(is_partial) { "unrecovered applications" } else { "applications" };
    Some(match others.len() {
        0 => format!("{} is {state}: its {who} get no keys", first.name),
        more => {
            format!("{} and {} are {state}: their {who} get no keys", first.name, count(more, "more site"))
        }
    })
}

fn of_pairs(RefusedPairs { pairs, groups, .. }: &RefusedPairs) -> Option<String> {
    let mut reasons: Vec<_> = groups.iter().map(|group| group.reason).collect();
    reasons.sort();
    reasons.dedup();
    let reasons = Vec::from_iter(reasons.into_iter().map(in_words)).join(", ");
    Some(format!("{} going without: {reasons}", subject(&first_named(groups.first()?), *pairs, "more pair")))
}

fn of_shut_out(all: &[ShutOut]) -> Option<String> {
    let how = if all.iter().any(ShutOut::has_expired) { "shut out" } else { "refused with 401" };
    Some(format!("{} {how}", subject(&all.first()?.application, all.len(), "more application")))
}

fn subject(first: &str, all: usize, noun: &str) -> String {
    if all > 1 { format!("{first} and {} are", count(all - 1, noun)) } else { format!("{first} is") }
}

fn first_named(group: &RefusedGroup) -> String {
    group.named.first().map_or(String::new(), |pair| pair.join(" → "))
}

pub(crate) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub(crate) fn in_words(reason: Refusal) -> &'static str {
    match reason {
        Refusal::Shortage => "short of key",
        Refusal::Quota => "at its quota",
        Refusal::RateLimit => "over its rate cap",
        Refusal::PeerUnreachable => "far end down",
        Refusal::CatchingUp => "node catching up",
        Refusal::WarmingUp => "first key on its way",
        Refusal::Overloaded => "node overloaded",
    }
}
