//! The second half of a move: lets each application that has changed node have keys again.

use anyhow::Result;
use keybraid_cluster::{Deployment, OpenStay, Operator};
use keybraid_config::Application;
use keybraid_core::{NodeId, Unsettled};

/// Saves the ceilings that can be found, and returns whether all were. `stopped` names an application
/// whose old node, on the operator's word, has stopped.
pub async fn settle(deployment: &mut Deployment, offline: bool, stopped: Option<&str>) -> Result<bool> {
    let mut has_homes = true;
    for Application { name, node, .. } in deployment.homeless() {
        eprintln!(
            "not finished: {name:?} is at {node:?}, which is retired, and gets no key until you `move` it"
        );
        has_homes = false;
    }
    let stays = deployment.open_stays();
    if stays.is_empty() || offline {
        for OpenStay { application, .. } in &stays {
            println!(
                "{application:?} gets no key as a master until `admin sync` has reached the running nodes."
            );
        }
        return Ok(has_homes);
    }
    let operator = Operator::open(deployment.layout().root())?;
    let name = |node: &NodeId| &operator.map.nodes[node.index()].name;
    let findings = operator.inquire(&stays, |stay| Some(&*stay.application) == stopped).await?;
    for (stay, finding) in stays.iter().zip(&findings) {
        let (application, old, new) = (&stay.application, name(&stay.node), &stay.home);
        let waits = format!("not finished: {application:?} is at {new:?}, but gets no key as a master");
        match &finding.ceiling {
            Ok(ceiling) => {
                deployment.close_stay(stay, *ceiling, finding.debt)?;
                println!("{application:?} is at {new:?}, and its IDs carry on above those from {old:?}.");
            }
            Err(Unsettled::MayBeIssuing) => eprintln!(
                "{waits} while {old:?} may still issue them. Run `admin sync` when all of {old:?} answers, or make \
                 sure that it has stopped and run `admin move` again with --stopped"
            ),
            Err(Unsettled::SilentWitnesses(silent)) => eprintln!(
                "{waits} until most witnesses of {old:?} say how high its IDs got, and {:?} do not answer. \
                 Bring them back or retire them, and run the command again",
                Vec::from_iter(silent.iter().map(name))
            ),
        }
        match finding.sole_copies {
            _ if stay.is_shut_out => {}
            Some(0) => {}
            Some(count) => println!(
                "{old:?} has the only copy of up to {count} of its keys: keep it running until they are collected."
            ),
            None => println!(
                "Its keys that only {old:?} and other lost nodes held cannot be collected unless one comes back. \
                 Once those are retired, each that it asks for is recorded in the audit trail of {new:?}."
            ),
        }
    }
    if findings.iter().any(|finding| finding.ceiling.is_ok()) {
        deployment.save()?;
    }
    Ok(has_homes && findings.iter().all(|finding| finding.ceiling.is_ok()))
}
