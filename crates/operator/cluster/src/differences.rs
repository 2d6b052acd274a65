//! Puts what an edit changes into words, for the operator and for each node's audit trail.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_config::{Application, Approvals, MapLink, MapNode, NetworkMap};
use keybraid_tls::is_from_a_crl;
use serde::Serialize;
use serde_json::Value;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    pub text: String,
    /// It takes something away, and cannot simply be undone.
    pub is_removal: bool,
}

impl Difference {
    pub(crate) fn new(text: String) -> Self {
        Self { text, is_removal: false }
    }

    pub(crate) fn removal(text: String) -> Self {
        Self { text, is_removal: true }
    }
}

/// An edition's history has this line, by which a merge knows of the removal when no node has that edition's files.
pub(crate) fn removal_of_standby(node: &str) -> String {
    format!("remove the standby of node {node:?}")
}

/// Likewise.
pub(crate) fn replacement_of(machine: &str) -> String {
    format!("replace machine {machine:?}")
}

pub(crate) fn of_relay_only(node: &str, was: bool, is: bool) -> Option<Difference> {
    (was != is).then(|| Difference::new(format!("change node {node:?}: relay_only {was} -> {is}")))
}

pub(crate) fn of_maps(old: &NetworkMap, new: &NetworkMap) -> Vec<Difference> {
    // Every member is listed, so that a new one cannot be overlooked.
    let NetworkMap {
        formats,
        finalised_by,
        approvals,
        name: _,
        nodes: _,
        links: _,
        guarantees: _,
        revoked_certs: _,
        withdrawn: _,
        only_auditor_keys: _,
        format: _,
        is_upgrading: _,
    } = new;
    let mut found = of_rules(old.approvals.as_ref(), approvals.as_ref());
    if (old.formats, old.finalised_by) != (*formats, *finalised_by) {
        found.push(Difference::new(format!("finalise an upgrade: {} -> {formats}", old.formats)));
    }
    if old.name != new.name {
        found.push(Difference::new(format!("rename the network {:?}", new.name)));
    }
    for (place, node) in new.nodes.iter().enumerate() {
        let subject = format!("node {:?}", node.name);
        found.extend(match old.nodes.get(place) {
            was if node.retired && !was.is_some_and(|was| was.retired) => {
                Some(Difference::removal(format!("retire {subject}")))
            }
            Some(was) => {
                of_members(&subject, &MapNode { standby: node.standby.clone(), ..was.clone() }, node)
            }
            None => Some(Difference::new(format!("add {subject} at {}", node.address))),
        });
        let subject = format!("the standby of {subject}");
        found.extend(match (old.nodes.get(place).and_then(|was| was.standby.as_ref()), &node.standby) {
            (Some(was), Some(standby)) => of_members(&subject, was, standby),
            (None, Some(standby)) => Some(Difference::new(format!("add {subject} at {}", standby.address))),
            (Some(_), None) => Some(Difference::removal(removal_of_standby(&node.name))),
            (None, None) => None,
        });
    }
    let (old_links, new_links) = (by_subject(&old.links), by_subject(&new.links));
    let retired = old_links.keys().filter(|link| !new_links.contains_key(*link));
    found.extend(retired.map(|link| Difference::removal(format!("retire {link}"))));
    for (subject, link) in &new_links {
        if old_links.get(subject).is_some_and(|was| was.generation != link.generation) {
            found.push(Difference::removal(format!("replace the devices of {subject}, and erase their key")));
        }
        found.extend(match old_links.get(subject) {
            Some(was) => of_members(
                subject,
                &MapLink { kbps: was.kbps, burst_s: was.burst_s, ..(*link).clone() },
                link,
            ),
            None => Some(Difference::new(format!("add {subject} at {} kbit/s", link.kbps))),
        });
    }
    found.extend(crate::deployment::guarantees::differences(&old.guarantees, new));
    let (listed, named): (Vec<_>, Vec<_>) =
        new.revoked_certs.difference(&old.revoked_certs).partition(|name| is_from_a_crl(name));
    let (was, is) = (&old.withdrawn, &new.withdrawn);
    let revoked = (named.iter().map(|cert| format!("revoke certificate {cert}")))
        .chain(listed.first().map(|_| format!("revoke what CRLs list: {} more", listed.len())))
        .chain(is.auditors.beyond(&was.auditors).map(|name| format!("revoke auditor {name:?}")));
    found.extend(revoked.map(Difference::removal));
    found
}

fn of_rules(old: Option<&Approvals>, new: Option<&Approvals>) -> Vec<Difference> {
    let (none, mut lines) = (Approvals { needed: 1, ..Approvals::default() }, Vec::new());
    let (was, is) = (old.unwrap_or(&none), new.unwrap_or(&none));
    let Approvals { needed, operators: _, machines, applications, auditors } = is;
    if was.needed != *needed {
        lines.push(format!("change approvals: {} -> {needed}", was.needed));
    }
    for (verb, these, others) in [("stop counting", was, is), ("count", is, was)] {
        let only = these.operators.iter().filter(|(name, key)| others.operators.get(*name) != Some(key));
        lines.extend(only.map(|(name, key)| format!("{verb} operator {name:?}, key {key}")));
    }
    // When the rule begins, there is one for every holder.
    let pins = [
        ("node", Some(&was.machines), Some(machines)),
        ("application", Some(&was.applications), Some(applications)),
        ("auditor", was.auditors.as_ref(), auditors.as_ref()),
    ];
    for (kind, before, after) in pins.into_iter().filter(|_| old.is_some()) {
        for (name, keys) in after.into_iter().flatten() {
            let known = before.and_then(|it| it.get(name));
            let added = keys.iter().filter(|key| known.is_none_or(|known| !known.contains(*key)));
            lines.extend(added.map(|key| format!("accept key {key} of {kind} {name:?}")));
        }
    }
    lines.into_iter().map(Difference::new).collect()
}

fn by_subject(links: &[MapLink]) -> BTreeMap<String, &MapLink> {
    let subject = |[a, b]: &[String; 2]| format!("link {:?} to {:?}", a.min(b), a.max(b));
    links.iter().map(|link| (subject(&link.ends), link)).collect()
}

pub(crate) fn of_applications(old: &[Application], new: &[Application]) -> Vec<Difference> {
    let old: BTreeMap<&str, &Application> = old.iter().map(|app| (app.name.as_str(), app)).collect();
    let mut found = Vec::new();
    for app in new {
        let (was, subject) = (old.get(app.name.as_str()).copied(), format!("application {:?}", app.name));
        let is_revoked_anew = app.times_revoked() > was.map_or(0, Application::times_revoked);
        // Such an enrolment always raises the count, although the name is vacant.
        let is_only_shut = app.version_4_ids && !app.revoked && was.is_none_or(|was| was.revoked);
        if is_revoked_anew && !is_only_shut {
            found.push(Difference::removal(format!("revoke {subject}")));
        }
        match was.filter(|was| !was.revoked && !is_revoked_anew) {
            _ if app.revoked => {}
            Some(was) => {
                let Application { node, moved_from, evacuated_from, recovery_since, .. } = app.clone();
                if was.node != node {
                    found.push(Difference::new(format!("move {subject} from {:?} to {node:?}", was.node)));
                } else if was.evacuated_from != evacuated_from {
                    found.push(Difference::new(format!("make {node:?} the home of {subject}")));
                } else if was.moved_from != moved_from && was.recovery == app.recovery {
                    found.push(Difference::new(format!(
                        "record how high the IDs of {subject} got before it moved"
                    )));
                }
                found.extend(of_members(
                    &subject,
                    &Application { node, moved_from, evacuated_from, recovery_since, ..was.clone() },
                    app,
                ));
            }
            None => {
                let plain =
                    Application { name: app.name.clone(), node: app.node.clone(), ..Default::default() };
                let plain = Application {
                    only_certs: app.only_certs.clone(),
                    revoked_before: app.revoked_before,
                    recovery_since: app.recovery_since,
                    moved_from: app.moved_from.clone(),
                    ..plain
                };
                let terms: String =
                    members(&plain, app).map(|(key, _, is)| format!(", {key} {is}")).collect();
                found.push(Difference::new(format!("enrol {subject} at {:?}{terms}", app.node)));
            }
        }
    }
    found
}

/// Goes by the JSON, so that a member added later is described too.
fn of_members<T: Serialize + PartialEq>(subject: &str, old: &T, new: &T) -> Option<Difference> {
    (old != new).then(|| {
        let changes: Vec<_> =
            members(old, new).map(|(key, was, is)| format!("{key} {was} -> {is}")).collect();
        Difference::new(format!("change {subject}: {}", changes.join(", ")))
    })
}

/// Each member that differs, with its old and its new value.
fn members<T: Serialize>(old: &T, new: &T) -> impl Iterator<Item = (String, String, String)> + use<T> {
    let [old, new] = [old, new].map(|value| serde_json::to_value(value).expect("plain data"));
    let keys: BTreeSet<String> =
        [&old, &new].into_iter().filter_map(Value::as_object).flat_map(|all| all.keys().cloned()).collect();
    keys.into_iter().filter_map(move |key| {
        let [was, is] = [&old, &new].map(|all| all.get(&key).map_or("default".into(), Value::to_string));
        (was != is).then_some((key, was, is))
    })
}
