//! Names the links over which a shipment came that failed its check.

use std::collections::BTreeMap;

use crate::env::Env;
use crate::{AlarmKind, AlarmSubject, LinkEnds, Micros, Path, SECOND};

/// Long enough for the paths of several shipments to show which relay they have in common.
const ALARM_LASTS: Micros = 60 * SECOND;

/// When each link's alarm clears. Several stocks may have used it.
#[derive(Default)]
pub(in crate::stock) struct BadPaths(BTreeMap<LinkEnds, Micros>);

impl BadPaths {
    /// One check value covers both lanes, so either may be at fault.
    pub fn raise(&mut self, env: &mut Env, paths: &[Path]) {
        for hop in paths.iter().flat_map(|path| path.windows(2)) {
            if env.config.topology.link_index(hop[0], hop[1]).is_some() {
                let link = LinkEnds::new(hop[0], hop[1]);
                self.0.insert(link, env.now + ALARM_LASTS);
                env.set_alarm(AlarmKind::BadPath, AlarmSubject::Link(link), true);
            }
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        let now = env.now;
        for (link, _) in self.0.extract_if(.., |_, until| now >= *until) {
            env.set_alarm(AlarmKind::BadPath, AlarmSubject::Link(link), false);
        }
    }
}
