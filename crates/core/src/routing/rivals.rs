//! Simpler rules for the first path, to compare with. `KEYBRAID_RULE` picks one.

use std::sync::OnceLock;

use super::{Router, paths};
use crate::wire::Claim;
use crate::{NodeId, Refusal};

impl Router<'_> {
    pub(super) fn rival_path(&self) -> Option<Result<(Vec<NodeId>, Claim), Refusal>> {
        static RULE: OnceLock<Option<String>> = OnceLock::new();
        let count = match RULE.get_or_init(|| std::env::var("KEYBRAID_RULE").ok()).as_deref()? {
            "shortest" => 1,
            "thinnest" => 3,
            _ => return None,
        };
        let (mut taken, mut choices) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let free =
                |link, _| self.prices.level(link, self.now).filter(|_| !taken.contains(&link)).map(|_| 1.0);
            let Some(path) = paths::cheapest(&self.prices.topology, self.from, self.order.to, free) else {
                break;
            };
            taken.extend(self.links(&path).map(|(link, _)| link));
            let admitted =
                |(link, _)| self.admitted(link, self.order.to, self.order.claim, self.order.least).is_some();
            if self.links(&path).all(admitted) {
                choices.push((
                    self.links(&path).map(|(_, level)| u64::from(level) + 1).min().unwrap_or(1),
                    path,
                ));
            }
        }
        // Each shipment takes a path with a chance in proportion to its thinnest pool.
        let total: u64 = choices.iter().map(|(weight, _)| weight).sum();
        let mut draw = (self.now.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % total.max(1);
        let chosen = choices
            .into_iter()
            .find(|(weight, _)| draw.checked_sub(*weight).map(|left| draw = left).is_none());
        Some(chosen.map(|(_, path)| (path, self.order.claim)).ok_or(Refusal::Shortage))
    }
}
