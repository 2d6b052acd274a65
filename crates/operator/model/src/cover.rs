//! Which of a scenario's faults leave a node without a working machine.

use crate::{Fault, FaultKind, Scenario, Target};

impl Scenario {
    /// The faults as other nodes may feel them: none that a standby covers, and no `MachineIsolate`.
    pub fn uncovered_faults(&self) -> Vec<Fault> {
        let mut uncovered = Vec::new();
        for fault in &self.faults {
            match fault.kind.target() {
                Some((node, target)) if self.network.node(node).standby && target != Target::Both => {
                    // The standby is whichever machine has already failed, so only this strikes the other.
                    let earlier = self.faults.iter().filter(|earlier| {
                        let is_here = earlier.kind.target().is_some_and(|(struck, _)| struck == node);
                        is_here && !std::ptr::eq(*earlier, fault) && earlier.is_active(fault.at_s)
                    });
                    let both_down = earlier.filter(|_| target == Target::Active).map(|earlier| {
                        let for_s = earlier.end_s().min(fault.end_s()) - fault.at_s;
                        Fault { for_s: for_s.is_finite().then_some(for_s), ..whole_node(fault) }
                    });
                    uncovered.extend(both_down);
                }
                Some((_, Target::Standby)) => {}
                _ => uncovered.push(whole_node(fault)),
            }
        }
        uncovered
    }
}

fn whole_node(fault: &Fault) -> Fault {
    match fault.kind {
        FaultKind::MachineIsolate { node } => {
            Fault { kind: FaultKind::Partition { nodes: vec![node] }, ..*fault }
        }
        _ => fault.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Network;

    fn uncovered(faults: &str) -> Vec<(f64, f64, &'static str)> {
        let network = "node = [{ name = 'a', standby = true }, { name = 'b' }]\nlink = [{ ends = ['a', 'b'], kbps = 1.0 }]";
        let text = format!("duration_s = 100\nfault = [{faults}]");
        let scenario = Scenario::parse_on(Network::parse(network, "network.toml").unwrap(), &text).unwrap();
        scenario
            .uncovered_faults()
            .iter()
            .map(|fault| (fault.at_s, fault.end_s(), fault.kind.name()))
            .collect()
    }

    #[test]
    fn a_node_is_down_only_while_it_has_no_working_machine() {
        let fault = |at_s: u32, kind: &str, node: &str, machine: &str| {
            format!("{{ at_s = {at_s}, for_s = 10, kind = '{kind}', node = '{node}', {machine} }},")
                .replace(",  }", " }")
        };
        let kill = |at_s, machine: &str| fault(at_s, "node-kill", "a", &format!("machine = '{machine}'"));
        assert_eq!(uncovered(&(kill(0, "active") + &fault(20, "machine-isolate", "a", ""))), []);
        assert_eq!(uncovered(&(kill(0, "active") + &kill(4, "standby"))), []);
        assert_eq!(uncovered(&(kill(0, "standby") + &kill(4, "active"))), [(4.0, 10.0, "node-kill")]);
        assert_eq!(uncovered(&kill(0, "both")), [(0.0, 10.0, "node-kill")]);
        assert_eq!(uncovered(&fault(5, "machine-isolate", "b", "")), [(5.0, 15.0, "partition")]);
    }
}
