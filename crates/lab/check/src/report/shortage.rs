//! How supply stood against demand, and how fairly each shortage was shared.

use keybraid_core::Priority;
use serde::Serialize;

/// The moment at which all the key released so far was the smallest multiple of all that was asked.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Margin {
    /// That multiple. Under 1, no routing could have served every rekey.
    pub supply: f64,
    pub at_s: f64,
}

/// A time in which no routing could have served every rekey, and some were refused.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ShortageReport {
    /// When demand began to run ahead of supply.
    pub from_s: f64,
    /// When even the best routing would have run out of stored key.
    pub dry_s: f64,
    /// When supply returned.
    pub to_s: f64,
    /// Supply over demand in this time, where it was least.
    pub supply: f64,
    pub scarce_links: Vec<[String; 2]>,
    pub first_refusal_s: f64,
    /// Rekeys of pairs that need the scarce links.
    pub refused: u64,
    /// Rekeys of pairs that do not.
    pub refused_elsewhere: u64,
    pub refused_site_pairs: usize,
    /// A node at which every refused pair has an end.
    pub common_end: Option<String>,
    /// The time for which a class was refused while a lower one was spared.
    pub class_inversion_s: f64,
    /// From `to_s` to the last refusal of a pair that needs the scarce links. `None` if it did not end.
    pub recovery_s: Option<f64>,
    /// The rest is measured from here to `to_s`, since stored key hides a shortage at first.
    pub shares_from_s: f64,
    /// Of the scarcest links' key, the share that carried served keys.
    pub delivered_share: Option<f64>,
    pub least_fair_share: Option<FairShare>,
    pub least_application_share: Option<FairShare>,
    /// Worst first. Those that were due all that they asked for, and got it, are left out.
    pub site_shares: Vec<FairShare>,
    pub application_shares: Vec<FairShare>,
    /// A routing was found for all but this fraction of the fair shares.
    pub share_error: f64,
}

/// What two sites or two applications got, against their max-min fair share.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FairShare {
    /// `got_bits` over `share_bits`.
    pub fraction: f64,
    pub priority: Priority,
    pub sites: [String; 2],
    /// For a pair of applications, its number.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pair: Option<u32>,
    pub asked_bits: u64,
    pub share_bits: u64,
    pub got_bits: u64,
}
