//! A shortage justifies refusals, but not that callers are kept waiting for them.

use std::collections::BTreeMap;

use super::{Finding, Keyless};

/// One refusal may take a rekey's whole time, as when a link is asked in vain. Most must come within this, which
/// leaves room for a busy machine.
const AT_ONCE_MS: f32 = 50.0;

/// Takes back the shedding of the slow refusals of each shortage in which they are the greater part.
pub(super) fn unshed(rekeys: &mut [Keyless]) {
    let mut by_shortage = BTreeMap::<_, Vec<_>>::new();
    for rekey in rekeys {
        if let Finding::Shed(class, start) = rekey.finding {
            by_shortage.entry((class, start)).or_default().push(rekey);
        }
    }
    for mut shed in by_shortage.into_values() {
        let all = shed.len();
        shed.retain(|rekey| rekey.wait_ms > AT_ONCE_MS);
        if 2 * shed.len() > all {
            shed.into_iter().for_each(|rekey| rekey.finding = Finding::Open);
        }
    }
}
