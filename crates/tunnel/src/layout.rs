//! Tunnels of one device whose subnets nest. The firewall cannot tell which of them takes a packet, so `--check`
//! refuses them, and an agent bars the packets that both can match.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use ipnet::IpNet;
use unicode_normalization::UnicodeNormalization;

use crate::config::Config;
use crate::devices::rules::{Flow, Gate, Rules, Verdict, is_inside, listed, without};

/// One flow of a tunnel that the firewall guards.
#[derive(Clone)]
struct Lane {
    tunnel: String,
    peer: String,
    is_master: bool,
    gate: Gate,
    /// What it leaves to others. An IPsec policy has no such part.
    except: Vec<IpNet>,
    flow: Flow,
    /// Its place among the file's lanes.
    place: usize,
    /// A new child, for packets that the lane in that place has had to give up and no other has.
    is_added: bool,
}

impl Lane {
    fn meets(&self, other: &Self) -> bool {
        self.flow.meets(&other.flow) && self.gate == other.gate && self.tunnel != other.tunnel
    }

    /// The other's far subnets that lie inside this one's.
    fn encloses(&self, other: &Self) -> Vec<IpNet> {
        let inner = nested(&other.flow.far, &self.flow.far).into_iter();
        inner.filter(|it| !without(*it, &self.except).is_empty()).collect()
    }

    /// The packets that both can match, and the other names more closely.
    fn contests(&self, other: &Self) -> Option<Flow> {
        let inner = self.meets(other).then(|| self.encloses(other)).filter(|it| !it.is_empty())?;
        let far = Vec::from_iter(inner.into_iter().flat_map(|it| without(it, &other.except)));
        let near = less(&other.flow.near, &less(&other.flow.near, &self.flow.near));
        Some(Flow { near, far, ..Flow::default() })
    }
}

fn less(subnets: &[IpNet], holes: &[IpNet]) -> Vec<IpNet> {
    subnets.iter().flat_map(|it| without(*it, holes)).collect()
}

fn nested(inner: &[IpNet], outer: &[IpNet]) -> Vec<IpNet> {
    inner.iter().copied().filter(|it| outer.iter().any(|outer| is_inside(it, outer))).collect()
}

/// A subnet keeps what it names as closely as a hole does.
fn around(subnets: &[IpNet], holes: impl Iterator<Item = IpNet>) -> Vec<IpNet> {
    let holes = Vec::from_iter(holes);
    subnets.iter().flat_map(|it| without(*it, &nested(&holes, &[*it]))).collect()
}

/// The packets of `flow` that none of the `others` has.
fn left_out(flow: &Flow, others: &[Flow]) -> Vec<Flow> {
    let cut = |part: Flow, other: &Flow| {
        if !part.meets(other) {
            return vec![part];
        }
        let near = less(&part.near, &other.near);
        let common = Flow { near: less(&part.near, &near), far: less(&part.far, &other.far), ..part.clone() };
        vec![Flow { near, ..part }, common]
    };
    // A source and a destination of different families make no packet.
    let has_packets = |it: &Flow| {
        it.near.iter().any(|near| it.far.iter().any(|far| near.addr().is_ipv4() == far.addr().is_ipv4()))
    };
    others.iter().fold(vec![flow.clone()], |parts, other| {
        parts.into_iter().flat_map(|part| cut(part, other)).filter(has_packets).collect()
    })
}

/// As the other end has them.
fn turned(mut lanes: Vec<Lane>) -> Vec<Lane> {
    lanes.iter_mut().for_each(|Lane { flow, .. }| std::mem::swap(&mut flow.near, &mut flow.far));
    lanes
}

/// The lanes, each less what another tunnel names more closely, and new children for what none of them then has.
fn cut(lanes: Vec<Lane>) -> Vec<Lane> {
    let mut safe = lanes.clone();
    // The pieces of one tunnel's subnet can lie inside the same subnet of another, which then gives them up.
    loop {
        let before = safe.clone();
        for lane in &mut safe {
            let rivals = before.iter().filter(|other| lane.meets(other));
            lane.flow.far = around(&lane.flow.far, rivals.flat_map(|other| lane.encloses(other)));
        }
        if safe.iter().zip(&before).all(|(now, before)| now.flow == before.flow) {
            break;
        }
    }
    let changed =
        lanes.iter().zip(&safe).filter(|(lane, safe)| lane.gate == Gate::Ipsec && lane.flow != safe.flow);
    let mut changed = Vec::from_iter(changed.map(|(lane, _)| lane));
    // Packets that no child would have go to the tunnel that named their destination most closely.
    changed.sort_by_key(|lane| Reverse(lane.flow.far.iter().map(IpNet::prefix_len).max()));
    for lane in changed {
        let rest = left_out(&lane.flow, &Vec::from_iter(safe.iter().map(|it| it.flow.clone())));
        safe.extend(rest.into_iter().map(|flow| Lane { flow, is_added: true, ..lane.clone() }));
    }
    safe
}

/// If each end of the IPsec tunnels to one agent cut by its own `remote_ts`, they would give some packets to different
/// tunnels, and then neither has those. So both work out the same cuts: by the master of the first tunnel by name, and
/// then by its slave.
fn cut_as_both_ends_do(mut lanes: Vec<Lane>) -> Vec<Lane> {
    lanes.sort_by(|a, b| (&a.tunnel, &a.flow.child).cmp(&(&b.tunnel, &b.flow.child)));
    if lanes[0].is_master { turned(cut(turned(cut(lanes)))) } else { cut(turned(cut(turned(lanes)))) }
}

/// By the tunnel that names them more closely.
fn contested(lanes: &[Lane]) -> impl Iterator<Item = (&str, Flow)> {
    lanes
        .iter()
        .flat_map(|inner| lanes.iter().filter_map(|outer| Some((&*inner.tunnel, outer.contests(inner)?))))
}

/// Lanes of one device that nest nowhere, and have all the packets of these. Those that are added come last.
fn disjoint(lanes: &[Lane]) -> Vec<Lane> {
    let mut by_peer = BTreeMap::<_, Vec<Lane>>::new();
    lanes.iter().for_each(|lane| by_peer.entry(&lane.peer).or_default().push(lane.clone()));
    let agreed = by_peer.into_values().flat_map(|lanes| {
        let nest = lanes[0].gate == Gate::Ipsec && contested(&lanes).next().is_some();
        if nest { cut_as_both_ends_do(lanes) } else { lanes }
    });
    let mut safe = cut(agreed.collect());
    safe.sort_by_key(|lane| (lane.is_added, lane.place));
    safe
}

pub(crate) struct Layout {
    lanes: Vec<Lane>,
}

impl Layout {
    pub fn new(config: &Config) -> Result<Self> {
        let mut lanes = Vec::new();
        for tunnel in &config.tunnels {
            let Some(Rules { gate, flows, except, .. }) = tunnel.firewall_rules()? else { continue };
            lanes.extend(flows.into_iter().zip(lanes.len()..).map(|(flow, place)| Lane {
                place,
                is_added: false,
                tunnel: tunnel.name.clone(),
                peer: tunnel.peer.nfc().collect(),
                is_master: tunnel.connect.is_some(),
                gate: gate.clone(),
                except: if gate == Gate::Ipsec { Vec::new() } else { except.clone() },
                flow,
            }));
        }
        Ok(Self { lanes })
    }

    /// Whether a live IPsec child takes another tunnel's packets that its own does not list, as one from an earlier
    /// file can.
    pub fn trespasses(&self, tunnel: &str, live: &Flow) -> bool {
        let ipsec = || self.lanes.iter().filter(|lane| lane.gate == Gate::Ipsec);
        !ipsec().any(|lane| lane.tunnel == tunnel && lane.flow.covers(live))
            && ipsec().any(|lane| lane.tunnel != tunnel && live.meets(&lane.flow))
    }

    /// The packets of each IPsec child that meets another tunnel's, if the layout is refused.
    pub fn to_rewrite(&self) -> Vec<(String, Flow)> {
        let ipsec = Vec::from_iter(self.lanes.iter().filter(|it| it.gate == Gate::Ipsec).cloned());
        let is_refused = contested(&ipsec).next().is_some();
        let meeting = ipsec.iter().filter(|lane| is_refused && ipsec.iter().any(|other| lane.meets(other)));
        meeting.map(|lane| (lane.tunnel.clone(), lane.flow.clone())).collect()
    }

    /// Those of an IPsec child's packets that no tunnel guards.
    pub fn unguarded(&self, flow: &Flow) -> Vec<Flow> {
        let guarded = self.lanes.iter().map(|lane| match lane.gate {
            Gate::Ipsec => lane.flow.clone(),
            Gate::WireGuard(_) => Flow { far: less(&lane.flow.far, &lane.except), ..flow.clone() },
        });
        left_out(flow, &Vec::from_iter(guarded))
    }

    pub fn verdict(&self, gate: &Gate) -> Verdict {
        let lanes = Vec::from_iter(self.lanes.iter().filter(|it| it.gate == *gate).cloned());
        let mut verdict = Verdict::default();
        contested(&lanes).for_each(|(tunnel, flow)| verdict.bar(tunnel, flow));
        if verdict.barred.is_empty() {
            return verdict;
        }
        let safe = disjoint(&lanes);
        let (kept, added) = safe.split_at(lanes.len());
        for (lane, Lane { flow: kept, .. }) in lanes.iter().zip(kept) {
            let added = added.iter().filter(|it| it.place == lane.place).map(|it| &it.flow);
            let added = Vec::from_iter(added.filter(|it| !it.near.is_empty() && !it.far.is_empty()));
            if *kept != lane.flow {
                verdict.refusals.push(self.refusal(lane, kept, &added));
            }
        }
        verdict
    }

    fn refusal(&self, lane: &Lane, Flow { child, near, far, .. }: &Flow, rest: &[&Flow]) -> String {
        let rivals = self.lanes.iter().filter(|other| lane.meets(other));
        let names = Vec::from_iter(BTreeSet::from_iter(rivals.map(|other| format!("{:?}", other.tunnel))));
        let advice = String::from_iter(rest.iter().map(|Flow { near, far, .. }| {
            format!(
                ". Add a child with local_ts = {} and remote_ts = {}, and its mirror at the other end, or those \
                 packets will leave in clear",
                listed(near),
                listed(far)
            )
        }));
        let remedy = match &lane.gate {
            Gate::WireGuard(_) if far.is_empty() => "Give it another interface".into(),
            Gate::WireGuard(_) => format!(
                "Give it another interface, or use these for its peer's `AllowedIPs` and for subnets = {}",
                listed(far)
            ),
            Gate::Ipsec if near.is_empty() || far.is_empty() => format!("Remove its child {child:?}"),
            Gate::Ipsec => {
                format!(
                    "In its child {child:?}, use local_ts = {} and remote_ts = {}",
                    listed(near),
                    listed(far)
                )
            }
        };
        format!(
            "tunnel {:?} can match the same packets as {}. {remedy}{advice}",
            lane.tunnel,
            names.join(" and ")
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::devices::rules::subnets;

    fn flow(near: &str, far: &str) -> Flow {
        let [near, far] = [near, far].map(|text| subnets(text.split_whitespace()).unwrap());
        Flow { child: if near.is_empty() { "" } else { "net" }.into(), near, far, reqid: 0 }
    }

    fn lanes(tunnels: impl IntoIterator<Item = (Gate, Flow)>, is_master: bool) -> Vec<Lane> {
        let lane = |(place, (name, (gate, flow))): (_, (&str, _))| Lane {
            place,
            is_added: false,
            tunnel: name.into(),
            peer: "bob".into(),
            is_master,
            gate,
            except: Vec::new(),
            flow,
        };
        ["office", "plant", "lab"].into_iter().zip(tunnels).enumerate().map(lane).collect()
    }

    fn layout(tunnels: impl IntoIterator<Item = (Gate, Flow)>) -> Layout {
        Layout { lanes: lanes(tunnels, true) }
    }

    fn ipsec(flows: [Flow; 2]) -> Layout {
        layout(flows.map(|flow| (Gate::Ipsec, flow)))
    }

    impl Layout {
        fn refusals(&self) -> Vec<String> {
            let gates = BTreeSet::from_iter(self.lanes.iter().map(|it| &it.gate));
            gates.into_iter().flat_map(|gate| self.verdict(gate).refusals).collect()
        }
    }

    /// K1282
    #[test]
    fn ipsec_tunnels_are_refused_only_if_one_names_a_common_packet_more_closely() {
        let beside_office =
            |near, far| ipsec([flow("10.1.0.0/16", "10.2.0.0/16"), flow(near, far)]).refusals();
        for (near, far) in
            [("10.1.0.0/16", "10.3.0.0/16"), ("10.9.0.0/16", "10.2.7.0/24"), ("10.1.0.0/24", "10.2.0.0/16")]
        {
            assert_eq!(beside_office(near, far), [""; 0]);
        }
        assert_eq!(
            beside_office("10.1.0.0/17", "10.2.0.0/18"),
            [
                r#"tunnel "office" can match the same packets as "plant". In its child "net", use local_ts = ["10.1.0.0/16"] and remote_ts = ["10.2.64.0/18", "10.2.128.0/17"]. Add a child with local_ts = ["10.1.128.0/17"] and remote_ts = ["10.2.0.0/18"], and its mirror at the other end, or those packets will leave in clear"#
            ]
        );
    }

    /// K948
    #[test]
    fn wireguard_tunnels_may_nest_only_on_different_interfaces() {
        let refusals = |interfaces: [&str; 2]| {
            let gates = interfaces.map(|name| Gate::WireGuard(name.into()));
            layout(gates.into_iter().zip([flow("", "fd00::/126"), flow("", "fd00::/127")])).refusals()
        };
        assert_eq!(refusals(["wg0", "wg1"]), [""; 0]);
        assert!(refusals(["wg0", "wg0"])[0].ends_with(r#"subnets = ["fd00::2/127"]"#));
    }

    #[test]
    fn the_subnets_to_use_give_each_address_to_a_tunnel_that_names_it_most_closely() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let mut subnet =
                || IpNet::new([10, 2, 0, rng.random_range(0..32)].into(), rng.random_range(27..=32));
            let mut far = || format!("{} {}", subnet().unwrap().trunc(), subnet().unwrap().trunc());
            let nested = layout([(); 3].map(|()| (Gate::Ipsec, flow("10.1.0.0/16", &far()))));
            let cut = Vec::from_iter(disjoint(&nested.lanes).iter().map(|lane| lane.flow.clone()));
            for host in 0..32 {
                let address = IpNet::new([10, 2, 0, host].into(), 32).unwrap();
                let bits = |flow: &Flow| {
                    flow.far.iter().filter(|it| it.contains(&address)).map(IpNet::prefix_len).max()
                };
                let named = Vec::from_iter(nested.lanes.iter().map(|lane| bits(&lane.flow)));
                for (own, cut) in named.iter().zip(&cut) {
                    assert!(bits(cut).is_none() || own.is_some() && Some(own) == named.iter().max());
                }
                assert_eq!(cut.iter().any(|it| bits(it).is_some()), named.iter().any(Option::is_some));
            }
            assert_eq!(layout(cut.into_iter().map(|flow| (Gate::Ipsec, flow))).refusals(), [""; 0]);
        }
    }

    /// S1301
    #[test]
    fn both_ends_give_a_common_packet_to_the_same_tunnel() {
        let at_west = [flow("10.1.0.0/16", "10.2.0.0/16"), flow("10.1.0.0/24", "0.0.0.0/0")];
        let turned =
            |Flow { child, near, far, reqid }| (Gate::Ipsec, Flow { child, near: far, far: near, reqid });
        let (west, east) = (ipsec(at_west.clone()), Layout { lanes: lanes(at_west.map(turned), false) });
        for (ours, theirs) in disjoint(&west.lanes).iter().zip(&disjoint(&east.lanes)) {
            assert!(turned(ours.flow.clone()).1 == theirs.flow);
        }
        let packet = flow("10.1.0.1", "10.2.0.1");
        assert_eq!(
            Vec::from_iter(disjoint(&west.lanes).iter().map(|it| it.flow.covers(&packet))),
            [true, false]
        );
        assert_eq!([west, east].map(|it| it.refusals().len()), [1, 1]);
    }

    /// K1282, K1744, S1745
    #[test]
    fn random_layouts_bar_each_contested_packet_and_are_mended_alike_at_both_ends() {
        let (mut rng, mut mended_at_both) = (StdRng::seed_from_u64(2), 0);
        for _ in 0..500 {
            let mut subnet = |site| {
                let address = [10, site, 0, rng.random_range(0..8)];
                IpNet::new(address.into(), rng.random_range(29..=32)).unwrap().trunc().to_string()
            };
            let mut west = lanes([(); 3].map(|()| (Gate::Ipsec, flow(&subnet(1), &subnet(2)))), true);
            west.iter_mut().for_each(|lane| lane.is_master = rng.random());
            let mut east = turned(west.iter().rev().cloned().collect());
            east.iter_mut().for_each(|lane| lane.is_master ^= true);
            let verdict = Layout { lanes: west.clone() }.verdict(&Gate::Ipsec);
            assert_eq!(verdict.refusals.is_empty(), verdict.barred.is_empty());
            mended_at_both += usize::from(contested(&west).next().and(contested(&east).next()).is_some());
            let mended = [disjoint(&west), disjoint(&east)];
            assert!(mended.iter().all(|lanes| contested(lanes).next().is_none()));
            let mended = [mended[0].clone(), turned(mended[1].clone())];
            for (from, to) in (0..8).flat_map(|from| (0..8).map(move |to| (from, to))) {
                let packet = flow(&format!("10.1.0.{from}"), &format!("10.2.0.{to}"));
                let takers = |lanes: &[Lane]| {
                    Vec::from_iter(lanes.iter().filter(|it| it.flow.covers(&packet)).cloned())
                };
                let sizes = BTreeSet::from_iter(takers(&west).iter().map(|it| it.flow.far[0].prefix_len()));
                assert_eq!(verdict.barred.values().flatten().any(|it| it.covers(&packet)), sizes.len() > 1);
                let [ours, theirs] = [takers(&mended[0]), takers(&mended[1])];
                let agree = ours.iter().any(|one| theirs.iter().any(|other| one.tunnel == other.tunnel));
                assert_eq!(agree, !sizes.is_empty(), "10.1.0.{from} to 10.2.0.{to}");
            }
        }
        assert!(mended_at_both > 100);
    }

    #[test]
    fn a_session_from_an_earlier_file_may_stay_unless_it_reaches_into_another_tunnel() {
        let layout = ipsec([flow("10.1.0.0/16", "10.2.0.0/22"), flow("10.1.0.0/16", "10.2.7.0/24")]);
        let trespasses = |far| layout.trespasses("office", &flow("10.1.0.0/16", far));
        assert_eq!(
            ["10.2.0.0/16", "10.2.7.0/25", "10.2.0.0/24", "10.9.0.0/16"].map(trespasses),
            [true, true, false, false]
        );
    }
}
