//! Why a pair gets no keys, from its sites' states and their record of its refusals.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, SystemTime};

use keybraid_config::NetworkMap;
use keybraid_config::admin_api::StatusReport;
use keybraid_core::{AlarmKind, MachineId, NodeId, Refusal};
use keybraid_history::timings::LASTING_S;
use keybraid_history::{Name, Span};
use keybraid_report::{Episode, Report};

use crate::advice::quoted;
use crate::diagnosis::{Cause, Finding};

/// The alarms by which a link gives no key.
const FAILURES: [&str; 4] = ["no-key", "eavesdropping", "divergence", "repeated-ids"];

pub(super) struct Case<'a> {
    pub map: &'a NetworkMap,
    pub pair: &'a [Name; 2],
    /// The master's and the slave's.
    pub nodes: [NodeId; 2],
    /// Whether each has a move that is unfinished.
    pub is_moving: [bool; 2],
    /// Of their machines and those at scarce links, now.
    pub statuses: &'a [(MachineId, Option<StatusReport>)],
    /// With only this pair's episodes.
    pub history: &'a Report,
    pub period: Span,
}

fn dir_option(directory: &Path) -> String {
    format!("--dir {}", quoted(&directory.to_string_lossy()))
}

impl Case<'_> {
    fn site(&self, side: usize) -> &str {
        &self.map.nodes[self.nodes[side].index()].name
    }

    fn reports(&self, side: usize) -> impl Iterator<Item = &StatusReport> {
        self.statuses.iter().filter(move |(id, _)| id.node == self.nodes[side]).flat_map(|(_, report)| report)
    }

    /// Its machines were asked, and none answered.
    fn is_silent(&self, node: &str) -> bool {
        let mut asked =
            self.statuses.iter().filter(|(id, _)| self.map.nodes[id.node.index()].name == node).peekable();
        asked.peek().is_some() && asked.all(|(_, report)| report.is_none())
    }

    fn finding(&self, cause: Cause, side: usize, at: &str, what: String, step: String) -> Finding {
        Finding { cause, site: self.site(side).into(), at: vec![at.into()], what, step }
    }

    fn unfinished_move(&self, side: usize, dir: &str) -> Finding {
        let (application, lacked) = (&self.pair[side], ["as a master", "from before the move"][side]);
        let what =
            format!("{application}'s move to {} is unfinished, so it gets no key {lacked}.", self.site(side));
        let step = format!(
            "Approve the move's second proposal, if one waits, or run `keybraid admin {dir} sync`. Its old node must answer."
        );
        self.finding(Cause::Forbidden, side, application, what, step)
    }

    /// What stops it without leaving a refusal in the record.
    pub fn standing(&self, may_pair: bool, directory: &Path) -> Vec<Finding> {
        let ([master, slave], dir, mut found) = (self.pair, dir_option(directory), Vec::new());
        if !may_pair {
            let what = format!("{master} may not pair with {slave}, so their calls get 401.");
            found.push(self.finding(
                Cause::Forbidden,
                0,
                master,
                what,
                "Add each to the other's `peers`.".into(),
            ));
        }
        for (side, application) in self.pair.iter().enumerate() {
            let (site, step) = (self.site(side), format!("`keybraid status {dir}` gives the step."));
            let down = self.history.events.iter().filter(|it| it.kind == "down" && it.node == site);
            let what = match (self.reports(side).next(), down.map(|it| it.until.0 - it.from.0).sum::<u64>()) {
                (None, _) => Some(format!("No machine of {site} answers.")),
                _ if !self.reports(side).any(|it| it.status.ready) => {
                    Some(format!("No machine of {site} can issue keys."))
                }
                (_, 0) => None,
                (_, ms) => Some(format!("No machine of {site} served for {:.0} s.", ms as f64 / 1000.0)),
            };
            found.extend(what.map(|what| self.finding(Cause::Down, side, site, what, step)));
            // A slave that moves still collects new keys, so it counts only if it is refused.
            found.extend((side == 0 && self.is_moving[0]).then(|| self.unfinished_move(side, &dir)));
            let mut shut_out = self.reports(side).flat_map(|it| &it.refused.shut_out);
            let since = SystemTime::UNIX_EPOCH + Duration::from_millis(self.period.from);
            let is_recent = |ago_s: f64| since.elapsed().is_ok_and(|it| ago_s <= it.as_secs_f64());
            if let Some(it) =
                shut_out.find(|it| may_pair && it.application == *application && is_recent(it.ago_s))
            {
                let what = format!("{application} is shut out at {site}: {}.", it.why);
                let step = "Give it its present certificate, and its own node's address.".into();
                found.push(self.finding(Cause::Forbidden, side, application, what, step));
            }
        }
        found
    }

    /// A finding for each reason that it was refused for: those that need a step, and those that pass by themselves.
    /// `slowness` has what is known of the sites' machines.
    pub fn refusals(&self, slowness: &[Finding], directory: &Path) -> (Vec<Finding>, Vec<Finding>) {
        let mut by_reason = BTreeMap::<_, Vec<&Episode>>::new();
        for episode in &self.history.episodes {
            by_reason
                .entry((episode.reason, usize::from(episode.caller == "slave")))
                .or_default()
                .push(episode);
        }
        let ([master, slave], dir) = (self.pair, dir_option(directory));
        let (mut lasting, mut passing) = (Vec::new(), Vec::new());
        for ((reason, side), episodes) in by_reason {
            let (site, other) = (self.site(side), self.site(1 - side));
            let finding = match reason {
                Refusal::Shortage => self.shortage(&episodes, &dir),
                Refusal::Quota => {
                    let full = self.reports(0).flat_map(|it| &it.status.full_quotas);
                    let left = full
                        .filter(|it| [&it.master, &it.slave] == [master, slave])
                        .map(|it| it.uncollected_keys)
                        .max();
                    let left = left.map_or("too many".into(), |keys| keys.to_string());
                    let what =
                        format!("Full quota at {site}: {slave} left {left} of {master}'s keys uncollected.");
                    let step = format!(
                        "Bring {slave} back, or see that it is given the IDs. Revoking it erases the keys."
                    );
                    self.finding(Cause::Quota, side, slave, what, step)
                }
                Refusal::RateLimit => {
                    let step = format!("Have {master} ask for less, or raise its `max_bits_per_s`.");
                    self.finding(
                        Cause::RateLimit,
                        side,
                        master,
                        format!("{master} asked for more than its cap."),
                        step,
                    )
                }
                Refusal::Overloaded if slowness.iter().any(|it| it.cause.is_of_a_part()) => {
                    continue;
                }
                Refusal::Overloaded => {
                    let what = format!("{site} had more calls than it could answer in time.");
                    let step = format!("Give {site} more cores, or give {master} a higher priority.");
                    self.finding(Cause::Cpu, side, site, what, step)
                }
                Refusal::PeerUnreachable => {
                    let step = format!(
                        "Start {other}, or mend the network between the two. Their logs name a bad certificate."
                    );
                    self.finding(
                        Cause::Down,
                        1 - side,
                        other,
                        format!("{site} could not reach {other}."),
                        step,
                    )
                }
                Refusal::CatchingUp if self.is_moving[side] => self.unfinished_move(side, &dir),
                Refusal::CatchingUp => {
                    let what = format!(
                        "{site} refused calls while it caught up, as after a start, a takeover or a move, or without its witnesses."
                    );
                    self.finding(
                        Cause::Takeover,
                        side,
                        site,
                        what,
                        format!("If that goes on, `keybraid status {dir}` gives the step."),
                    )
                }
                Refusal::WarmingUp => {
                    let what = format!("The first key between {site} and {other} was still on its way.");
                    let step =
                        "A call for `status` a second ahead has key fetched for the first rekey.".into();
                    self.finding(Cause::OtherSite, side, other, what, step)
                }
            };
            let refused_ms: u64 = episodes.iter().map(|it| it.until.0 - it.from.0).sum();
            let passes = matches!(reason, Refusal::WarmingUp | Refusal::CatchingUp | Refusal::Overloaded);
            if passes && refused_ms < 1000 * LASTING_S { &mut passing } else { &mut lasting }.push(finding);
        }
        (lasting, passing)
    }

    fn shortage(&self, episodes: &[&Episode], dir: &str) -> Finding {
        let scarce = BTreeSet::from_iter(episodes.iter().flat_map(|it| it.links.iter().flatten()));
        let is_scarce =
            |[a, b]: &[String; 2]| scarce.iter().any(|[c, d]| [a, b] == [c, d] || [a, b] == [d, c]);
        let mut links = Vec::from_iter(self.map.links.iter().filter(|link| is_scarce(&link.ends)));
        links.sort_by(|a, b| a.kbps.total_cmp(&b.kbps));
        let dead = BTreeSet::from_iter(links.iter().flat_map(|it| &it.ends).filter(|it| self.is_silent(it)));
        if !dead.is_empty() {
            let at = Vec::from_iter(dead.into_iter().cloned());
            return Finding {
                cause: Cause::Down,
                site: self.site(0).into(),
                what: format!("Too little link key, since no machine of {} answers.", at.join(" or ")),
                step: format!("`keybraid status {dir}` gives the step."),
                at,
            };
        }
        let alarms = self.statuses.iter().flat_map(|(_, report)| report).flat_map(|it| &it.status.alarms);
        let is_frozen = alarms.into_iter().any(|it| it.kind == AlarmKind::FrozenKey);
        let failure = |[a, b]: &[String; 2]| {
            let is_raised = |kind: &&str| {
                let details = [format!("{kind}: {a} to {b}"), format!("{kind}: {b} to {a}")];
                self.history.events.iter().any(|it| it.kind == "alarm" && details.contains(&it.detail))
            };
            FAILURES.into_iter().find(is_raised)
        };
        let described = Vec::from_iter(links.iter().map(|link| match failure(&link.ends) {
            Some(alarm) => format!("{} (failed: {alarm})", link.ends.join(" - ")),
            None => format!("{} ({} kbit/s)", link.ends.join(" - "), link.kbps),
        }));
        let on = if links.is_empty() { String::new() } else { format!(", on {}", described.join(", ")) };
        let step = match links.iter().any(|link| failure(&link.ends).is_some()) {
            true => format!("Repair what has failed. `keybraid status {dir}` says how."),
            false if is_frozen => {
                format!(
                    "Their reserves are frozen, since nodes have restarted together. Run `keybraid admin {dir} thaw`, with `--discard` if a disk may be a restored copy."
                )
            }
            false => format!(
                "Add or upgrade links, cut demand, or raise {}'s priority. `keybraid plan {dir}` names the best upgrade.",
                self.pair[0]
            ),
        };
        Finding {
            cause: Cause::Link,
            site: self.site(0).into(),
            at: links.iter().map(|link| link.ends.join(" - ")).collect(),
            what: format!("Too little link key between {} and {}{on}.", self.site(0), self.site(1)),
            step,
        }
    }
}
