//! The guarantees of a network file and of a scenario's traffic, and how they are put into words.

use std::collections::{BTreeSet, HashMap};
use std::num::NonZeroU32;

use keybraid_core::{BOOKABLE, Guarantee, Guarantees, Lanes, LinkEnds, NodeId, Placement, Topology};
use serde::{Deserialize, Serialize};

use crate::network::{App, Network};
use crate::scenario::Scenario;

/// A rate that a network file guarantees to a pair of its applications.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WantedRate {
    pub master: String,
    pub slave: String,
    pub bits_per_s: NonZeroU32,
}

impl Scenario {
    /// Those of its traffic.
    pub fn wanted_rates(&self) -> Vec<WantedRate> {
        let guaranteed = self.pairs().into_iter().filter(|pair| pair.is_guaranteed());
        let wanted = guaranteed.map(|pair| WantedRate {
            master: pair.master_name(),
            slave: pair.slave_name(),
            bits_per_s: NonZeroU32::new((f64::from(pair.key_bits) / pair.period_s - 1e-9).ceil() as u32)
                .unwrap_or(NonZeroU32::MIN),
        });
        wanted.collect()
    }

    /// Its network's and its traffic's, each with what room it could get.
    pub fn guarantees(&self) -> Vec<Guarantee> {
        let mut all = self.network.unbooked_guarantees();
        if self.traffic.iter().any(|traffic| traffic.guaranteed) {
            let pairs = self.pairs().into_iter().filter(|pair| pair.is_guaranteed());
            all.extend(pairs.zip(self.wanted_rates()).map(
                |(pair, WantedRate { master, slave, bits_per_s })| {
                    let lanes = Lanes::of(pair.grade.shielded, false);
                    Guarantee::new([master, slave], [pair.from, pair.to], lanes, bits_per_s.get())
                        .with_recovery(pair.recovery)
                },
            ));
        }
        if !all.is_empty() {
            keybraid_core::book(&self.network.topology(), &mut all);
        }
        all
    }
}

impl Network {
    fn unbooked_guarantees(&self) -> Vec<Guarantee> {
        let apps = self.node_ids().flat_map(|id| self.node(id).apps.iter().map(move |app| (id, app)));
        let apps: HashMap<&str, (NodeId, &App)> =
            apps.map(|(id, app)| (app.name.as_str(), (id, app))).collect();
        let ids: HashMap<&str, NodeId> =
            self.node_ids().map(|id| (self.node(id).name.as_str(), id)).collect();
        let new = |WantedRate { master, slave, bits_per_s }: &WantedRate| {
            let ((from, a), (to, b)) = (apps.get(master.as_str())?, apps.get(slave.as_str())?);
            let lanes = Lanes::of(a.shielded || b.shielded, a.refuse_single_path || b.refuse_single_path);
            let recovery = [a, b].map(|app| ids.get(app.recovery.as_deref()?).copied());
            let new = Guarantee::new([master.clone(), slave.clone()], [*from, *to], lanes, bits_per_s.get());
            Some(new.with_recovery(recovery))
        };
        self.guarantees.iter().filter_map(new).collect()
    }
}

/// Why a guarantee would not survive the loss of a link, or a recovery, if so. `name` gives a node's.
pub fn why_unprotected(guarantee: &Guarantee, name: impl Fn(NodeId) -> String) -> Option<String> {
    let lack = |nodes: [NodeId; 2], short: Option<LinkEnds>, [no_way, backup]: [&str; 2]| {
        let [from, to] = nodes.map(&name);
        match short.map(|link| [link.leader, link.follower].map(&name)) {
            Some([a, b]) => format!("link {a}–{b} is short of room{no_way}"),
            None if guarantee.lanes == Lanes::One => format!("no links join {from} to {to}"),
            None => format!("it needs two separate paths from {from} to {to}{backup}"),
        }
    };
    if !guarantee.is_protected() {
        let words = [", or has no way around it", ", and a third in reserve"];
        return Some(lack(guarantee.nodes, guarantee.short, words));
    }
    let Placement { nodes, short, .. } = *guarantee.unbooked_recovery()?;
    let [master, slave] = nodes.map(&name);
    Some(format!(
        "once a recovery has put the pair at {master} and {slave}, {}",
        lack(nodes, short, ["", ""])
    ))
}

/// Fails for the first of these that would not survive the loss of a link, or a recovery.
pub fn check_promised<'a>(
    guarantees: impl IntoIterator<Item = &'a Guarantee>,
    name: impl Fn(NodeId) -> String,
) -> Result<(), String> {
    guarantees.into_iter().try_for_each(|it| {
        let Guarantee { master, slave, bits_per_s, .. } = it;
        let refusal = |cause| {
            format!("{bits_per_s} bits a second cannot be guaranteed from {master:?} to {slave:?}: {cause}")
        };
        why_unprotected(it, &name).map(refusal).map_or(Ok(()), Err)
    })
}

/// What `plan` and `status` say of a network's guarantees.
#[derive(Clone, Debug, Default, Serialize)]
pub struct GuaranteeReport {
    /// Those at risk come first.
    pub pairs: Vec<GuaranteedPair>,
    pub fullest_link: Option<[String; 2]>,
    /// The share that is taken of what it can book.
    pub fullest_share: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct GuaranteedPair {
    pub master: String,
    pub slave: String,
    pub bits_per_s: u32,
    /// Whether it outranks the classes.
    pub in_force: bool,
    pub risk: Option<String>,
}

impl GuaranteeReport {
    pub const COLUMNS: &[&str] = &["master", "slave", "bits/s", "standing"];

    /// `failing` links do not give what is booked on them, and `recovered` applications are at their recovery nodes.
    pub fn new(
        topology: &Topology,
        all: &[Guarantee],
        failing: &BTreeSet<LinkEnds>,
        recovered: &BTreeSet<String>,
        name: impl Fn(NodeId) -> String,
    ) -> Self {
        let names = |link: LinkEnds| [link.leader, link.follower].map(&name);
        let pair = |it: &Guarantee| {
            let (master, slave) = (it.master.clone(), it.slave.clone());
            let (in_force, risk) = match [&master, &slave].into_iter().find(|it| recovered.contains(*it)) {
                Some(away) => {
                    let placement = it.placement([&master, &slave].map(|it| recovered.contains(it)));
                    let has_room = placement.is_some_and(|it| !it.bookings.is_empty());
                    (has_room, Some(format!("{away:?} is at its recovery node")))
                }
                None => {
                    let link = it.links().find(|link| failing.contains(link));
                    let fails =
                        |link| format!("link {} gives less than is booked on it", names(link).join("–"));
                    (!it.bookings.is_empty(), why_unprotected(it, &name).or(link.map(fails)))
                }
            };
            GuaranteedPair { master, slave, bits_per_s: it.bits_per_s, in_force, risk }
        };
        let (mut pairs, booked) = (Vec::from_iter(all.iter().map(pair)), Guarantees::new(all));
        pairs.sort_by_key(|pair| pair.risk.is_none());
        let shares = topology.links().iter().map(|link| {
            (
                booked.bits_per_s_on(link.ends) as f64 / (BOOKABLE * 8.0 * f64::from(link.bytes_per_s)),
                link.ends,
            )
        });
        let fullest = shares.filter(|(share, _)| *share > 0.0).max_by(|a, b| a.0.total_cmp(&b.0));
        Self {
            pairs,
            fullest_link: fullest.map(|it| names(it.1)),
            fullest_share: fullest.map_or(0.0, |it| it.0),
        }
    }

    pub fn summary(&self) -> String {
        let kbps = self.pairs.iter().map(|pair| f64::from(pair.bits_per_s)).sum::<f64>() / 1000.0;
        let at_risk = self.pairs.iter().filter(|pair| pair.risk.is_some()).count();
        let fullest = self.fullest_link.as_ref().map(|link| {
            format!(
                " The fullest link, {}, has {:.0}% of its room booked.",
                link.join("–"),
                100.0 * self.fullest_share
            )
        });
        format!(
            "{} for {kbps:.1} kbit/s, {at_risk} at risk.{}",
            self.pairs.len(),
            fullest.unwrap_or_default()
        )
    }

    pub fn rows(&self) -> Vec<Vec<String>> {
        let row = |pair: &GuaranteedPair| {
            let standing = match &pair.risk {
                None => "survives the loss of any link".into(),
                Some(risk) if pair.in_force => format!("at risk: {risk}"),
                Some(risk) => format!("not in force: {risk}"),
            };
            vec![pair.master.clone(), pair.slave.clone(), pair.bits_per_s.to_string(), standing]
        };
        self.pairs.iter().map(row).collect()
    }
}
