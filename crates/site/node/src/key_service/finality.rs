//! A 400 or 401 tells an application to stop trying, and this machine's directory may be old. So such an answer
//! is given only once it has reached the editions of the machines that could know better, and no delta on the way has
//! touched the names in the call.
//!
//! Every contact is asked, and one that does not answer is done without. These must answer:
//!
//! | The call                                     | Needs                          |
//! |----------------------------------------------|--------------------------------|
//! | is from an application that lives elsewhere  | that node                      |
//! | names keys                                   | the nodes that issued them     |
//! | is for finished keys                         | nobody                         |
//! | is any other                                 | some other node                |
//!
//! It gives none while it knows of a rival directory, or has only the head of an edition. A revoked certificate, or a key that
//! a name had when it was revoked, needs none of this.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keybraid_config::Loaded;
use keybraid_core::wire::AFTER_0_5;
use keybraid_core::{NodeId, Refuge, Refusal};
use unicode_normalization::UnicodeNormalization;

use super::{KeyService, Rejection};
use crate::engine::Doubt;

const UNSURE: Rejection = Rejection::Refused(Refusal::CatchingUp);
/// Counted from when the call came.
const DEADLINE: Duration = Duration::from_millis(180);
const LEAST_WAIT: Duration = Duration::from_millis(4);

pub(super) enum Needs {
    /// Their word is welcome, and the answer stands without it.
    Nobody(Vec<NodeId>),
    EachOf(Vec<NodeId>),
    /// The same, where one is the master's recovery node, and must know of no recovery that has moved it there.
    Unrecovered(Vec<NodeId>, Refuge),
    AnyOther,
}

/// Whether the name's present holder lives or has lived at that node. Keys from any other are denied on the directory's
/// word alone.
pub(super) fn is_home(config: &Loaded, name: &str, node: NodeId) -> bool {
    config.directory.find(name).is_some_and(|enrolment| enrolment.node == node)
        || config.core.moves.of(name).is_some_and(|history| history.former_homes().any(|home| home == node))
}

impl KeyService {
    /// Fails with `catching_up` if an answer that was decided under `config` may be wrong. It rests on these `names`.
    pub(super) async fn confirm(
        &self,
        config: &Loaded,
        waited: Duration,
        needs: Needs,
        names: &[&str],
    ) -> Result<(), Rejection> {
        if config.has_rival_directory() || !config.editions.awaited.is_empty() {
            return Err(UNSURE);
        }
        let machines = |node: &NodeId| Vec::from_iter(config.other_machines(*node));
        let mut asked: BTreeSet<_> = config.contacts();
        let others = Vec::from_iter(asked.iter().copied().filter(|machine| machine.node != config.core.id));
        let mut needed = match &needs {
            Needs::Nobody(nodes) => {
                asked.extend(nodes.iter().flat_map(machines));
                Vec::new()
            }
            _ if config.is_behind() => return Err(UNSURE),
            // A machine of release 0.5.0 may answer ahead of its word of a recovery.
            Needs::Unrecovered(..) if !config.formats.allows(AFTER_0_5) => return Err(UNSURE),
            Needs::EachOf(nodes) | Needs::Unrecovered(nodes, _) => {
                let nodes = BTreeSet::from_iter(nodes.iter().filter(|node| **node != config.core.id));
                // A node that is not in the map may have been added since.
                nodes
                    .into_iter()
                    .map(|node| Some(machines(node)).filter(|own| !own.is_empty()).unwrap_or(others.clone()))
                    .collect()
            }
            Needs::AnyOther => vec![others],
        };
        needed.retain(|group| !group.is_empty());
        asked.extend(needed.iter().flatten());
        let within = DEADLINE.saturating_sub(waited).max(LEAST_WAIT).as_micros() as u64;
        let unrecovered = if let Needs::Unrecovered(_, refuge) = needs { Some(refuge) } else { None };
        let is_latest = self
            .engine
            .has_latest(Doubt { asked: asked.into_iter().collect(), needed, unrecovered, within })
            .await;
        let now: Arc<Loaded> = self.config.borrow().clone();
        let matters = |changed: &str| names.iter().any(|name| name.nfc().eq(changed.nfc()));
        match is_latest && now.agrees_with(config, matters) {
            true => Ok(()),
            false => Err(UNSURE),
        }
    }
}
