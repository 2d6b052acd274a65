//! What is wrong, and the step that mends it, with commands that work when pasted.

use std::collections::HashSet;
use std::path::Path;

use keybraid_core::AlarmKind;
use serde::Serialize;

use crate::{AlarmView, NodeState, NodeView, word};

/// An alarm, or a state in which a node may raise none.
#[derive(Clone, Debug, Serialize)]
pub struct Trouble {
    pub kind: String,
    /// A node, or a link's two ends.
    pub about: Vec<String>,
    pub raised_by: Vec<String>,
    /// Text and commands by turns.
    pub advice: Vec<String>,
}

pub(crate) fn troubles(nodes: &[NodeView], alarms: &[AlarmView], directory: &Path) -> Vec<Trouble> {
    let dir = format!("--dir {}", quoted(&directory.to_string_lossy()));
    let trouble = |kind: String, about: &[String], raised_by: &[String], text: &str, names: &[&str]| {
        let fill = |(at, part): (usize, &str)| match at % 2 {
            0 => part.into(),
            _ => command(part, &dir, names),
        };
        let advice = text.split('`').enumerate().map(fill).collect();
        Trouble { kind, about: about.into(), raised_by: raised_by.into(), advice }
    };

    let about = |kind: AlarmKind| -> HashSet<_> {
        alarms.iter().filter(|alarm| alarm.kind == kind).flat_map(|alarm| &alarm.about).collect()
    };
    let (uncovered, waiting) = (about(AlarmKind::NoCover), about(AlarmKind::NoActive));
    // Such a site can neither issue keys nor be heard by its neighbours, and `no-active` says why.
    let waits = |node: &NodeView| node.state == NodeState::CatchingUp && waiting.contains(&node.name);
    let explained: HashSet<_> = nodes.iter().filter(|node| waits(node)).map(|node| &node.name).collect();
    let is_blind = nodes.iter().all(|node| node.version.is_none());
    let states = nodes.iter().filter_map(|node| {
        let (kind, text) = match node.state {
            _ if waits(node) => return None,
            NodeState::Unreachable if node.is_heard => ("out-of-sight".into(), OUT_OF_SIGHT),
            NodeState::Unreachable if is_blind => ("out-of-sight".into(), NONE_ANSWERS),
            NodeState::Unreachable if node.covered.is_some() => (word(node.state), BOTH_UNREACHABLE),
            NodeState::Unreachable => (word(node.state), UNREACHABLE),
            NodeState::CatchingUp => (word(node.state), CATCHING_UP),
            _ if node.covered == Some(false) && !uncovered.contains(&node.name) => {
                (word(AlarmKind::NoCover), advice(AlarmKind::NoCover))
            }
            _ => return None,
        };
        let strands = [UNREACHABLE, BOTH_UNREACHABLE].contains(&text) && node.dependants() != Some(0);
        let text = [text, if strands { EVACUATE } else { "" }].concat();
        Some(trouble(kind, std::slice::from_ref(&node.name), &[], &text, &[&node.name]))
    });

    let silent: HashSet<_> =
        nodes.iter().flat_map(|node| &node.silent_witnesses).map(|id| id.index()).collect();
    // Naming a node is the operator's word that it has stopped, so one that answers is never named.
    let is_gone = |at: &usize| silent.contains(at) && nodes[*at].state == NodeState::Unreachable;
    let silent: Vec<_> = (0..nodes.len()).filter(is_gone).map(|at| &*nodes[at].name).collect();
    let alarms =
        alarms.iter().filter(|it| it.kind != AlarmKind::PeerDown || !explained.contains(&it.about[0]));
    let alarms = alarms.map(|AlarmView { kind, about, raised_by }| {
        let named = if *kind == AlarmKind::Recovered { about } else { raised_by };
        let names = if *kind == AlarmKind::NoWitnesses { &silent[..] } else { &[&*named[0]] };
        trouble(word(kind), about, raised_by, advice(*kind), names)
    });
    // It is no alarm, since an earlier release's commands could not read a status that had a new kind.
    let doubts = nodes.iter().flat_map(|node| {
        let homes = node.doubted_tokens.iter().filter_map(|home| nodes.get(home.index()));
        homes.map(|NodeView { name, .. }| {
            let (about, raised_by) = ([name.clone()], [node.name.clone()]);
            trouble("tokens-in-doubt".into(), &about, &raised_by, TOKENS_IN_DOUBT, &[name])
        })
    });
    states.chain(alarms).chain(doubts).collect()
}

fn command(pattern: &str, dir: &str, names: &[&str]) -> String {
    let end_of_options = names.iter().any(|name| name.starts_with('-')).then_some("--".into());
    let names =
        Vec::from_iter(end_of_options.into_iter().chain(names.iter().map(|name| quoted(name)))).join(" ");
    let fill = |word| match word {
        "DIR" => dir,
        "NAMES" => &names,
        word => word,
    };
    format!("keybraid {}", Vec::from_iter(pattern.split(' ').map(fill)).join(" "))
}

pub(crate) fn quoted(text: &str) -> String {
    shlex::try_quote(text).expect("no name or path holds a NUL").into()
}

const UNREACHABLE: &str =
    "Start what has stopped, or mend the network to it. For a dead machine, run `admin DIR replace NAMES`.";
const BOTH_UNREACHABLE: &str = "Start its two machines, or mend the network to them. If only one comes back, it waits, \
    and the next step shows here. If neither will, replace each, as \"Replace a dead machine\" in the manual says.";
const EVACUATE: &str = " To serve its applications at another NODE meanwhile, make sure that it has stopped, and run \
    `admin DIR evacuate --stopped --to NODE NAMES`.";
const TOKENS_IN_DOUBT: &str = "Masters have left it while it was stopped, and its recorders may lack their tokens. So a new \
    Idempotency-Key of theirs gets catching_up, for as long as its keys can last: an hour, or its longest key_lifetime_s. \
    Start it. Or, if it is lost and a retry may get new keys, run `admin DIR retire-node --force NAMES`.";
const OUT_OF_SIGHT: &str = "Its neighbours hear it, so it runs. Check your own DNS, route and certificate.";
const NONE_ANSWERS: &str = "Check your own DNS, route and certificate. If those are sound, start the nodes.";
const CATCHING_UP: &str =
    "It cannot issue keys yet. If this lasts, start its other machine if it has one, and its witnesses.";

/// Commands are in backticks.
fn advice(kind: AlarmKind) -> &'static str {
    match kind {
        AlarmKind::NoKey => {
            "The link yields no key. Both ends' logs say which device fails. If none does, check the fibre."
        }
        AlarmKind::Eavesdropping => {
            "A device reports a high error rate. Treat it as a security incident, and inspect the fibre."
        }
        AlarmKind::Divergence => {
            "The two ends get different bits, which are dropped unused. Check both devices."
        }
        AlarmKind::RepeatedIds => {
            "A device's key IDs have been taken before, so its keys are dropped. If two devices count their IDs \
             alike, give each its own id_series."
        }
        AlarmKind::BadFrame => {
            "A message failed authentication. Renew and revoke the certificates of the nodes involved, and \
             examine their machines."
        }
        AlarmKind::BadPath => {
            "A shipment that crossed this link was altered, and dropped. Drain the relays that these alarms name, \
             one at a time, and examine the one at which they stop."
        }
        AlarmKind::PeerDown => {
            "Its neighbours do not hear it. Mend the network between them. Their logs name a bad certificate."
        }
        AlarmKind::SinglePath => "Keys take one path, since no second has key. Repair the other path.",
        AlarmKind::Shortage => {
            "More key is asked for than the links can carry. Repair or add links, or cut demand. \
             `plan DIR` names the best upgrade."
        }
        AlarmKind::GuaranteeAtRisk => {
            "The loss of one more link could stop a guaranteed pair. `status DIR` names it, and the link. Repair or add links, \
             or lower a guarantee."
        }
        AlarmKind::Quota => {
            "A slave has left too many keys uncollected. Bring it back, or revoke it, which erases them."
        }
        AlarmKind::RolledBack => {
            "It started from an old or empty disk. That is expected after a replacement, or if take-over was forced \
             on a machine that was behind. Otherwise find who restored the disk, and destroy the copy."
        }
        AlarmKind::OneCopy => {
            "One of the two lost its disk, and is being sent its keys again. Until this clears, keep the other's \
             disk. If it lasts, mend the links between them. If both are one node, its own keys wait for link key, \
             or it has keys whose other node is retired: keep its disk until they are collected or expire."
        }
        AlarmKind::NoWitnesses => {
            "Too few witnesses answer, so reserves go unused. Bring them back. If they are gone for good, \
             run `admin DIR replace-witnesses NAMES`."
        }
        AlarmKind::FrozenKey => {
            "Nodes cannot tell their disks from restored copies, so stored key goes unused. If any disk was \
             restored, or you are unsure, run `admin DIR thaw --discard`. If none was, run `admin DIR thaw`."
        }
        AlarmKind::Recovered => {
            "Its applications are at their recovery nodes. Once it is ready again, bring them home with `admin DIR evacuate --back NAMES`."
        }
        AlarmKind::OldMask => {
            "It cannot renew mask.key. Bring back or retire each silent neighbour, former neighbour and recovery node."
        }
        AlarmKind::TrailGap => {
            "Its audit trail has lost entries, which `audit verify DIR` names. Check its disk."
        }
        AlarmKind::HsmDown => {
            "Its HSM does not answer, and its log says how. Do not restart it until that is mended."
        }
        AlarmKind::NoMask => "Run `admin DIR sync`, which sends it a mask.key.",
        AlarmKind::ConfigConflict => "Two changes raced. Run `admin DIR pull`.",
        AlarmKind::ConfigBehind => {
            "It lacks a signed change. If this lasts, run `admin DIR sync`, which names the cause."
        }
        AlarmKind::CertificateExpiring => {
            "Run `admin DIR renew`, or under approvals sign a request. For a CA, move to the next one."
        }
        AlarmKind::SecondCopy => {
            "Two processes have run as one machine, and the one that lost serves no more. Stop one for good, and \
             restart the other if it is the one that lost."
        }
        AlarmKind::NoCover => {
            "The node would stop if its active machine failed now. Bring back its other machine, or its witnesses."
        }
        AlarmKind::NoActive => {
            "It waits for its partner, its recorder or a vote, and refuses every call. Start them, or let them reach it. If every machine that \
             does not answer is off, run `admin DIR take-over --all`. This machine may be behind its partner: \
             that then discards its reserves, and can lose keys between the site's own applications."
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W2896.
    #[test]
    fn the_alarm_that_follows_an_advised_takeover_names_that_as_a_cause() {
        assert!(advice(AlarmKind::NoActive).contains("take-over"));
        assert!(advice(AlarmKind::RolledBack).contains("take-over"));
    }
}
