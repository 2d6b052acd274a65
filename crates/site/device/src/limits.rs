//! What a device can be asked for: its own account, doubted, and overridden by the operator's.

use keybraid_etsi::{Status, extension};
use serde::{Deserialize, Serialize};

/// The most that one request asks for, whatever the device allows.
const MAX_KEYS: u32 = 1024;
const MAX_KEY_BYTES: u32 = 1 << 20;
const USUAL_KEY_BYTES: u32 = 32;

/// An operator's corrections to what a device's status says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeviceLimits {
    /// Ask for keys of this size only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_bits: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_keys_per_request: Option<u32>,
    /// How many keys the device holds before it discards new ones.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub store_keys: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Profile {
    /// Sizes that we ask for are multiples of this.
    pub unit_bytes: u32,
    pub max_key_bytes: u32,
    pub max_keys: u32,
    /// What it can hold, or 0 if its status cannot be believed.
    pub store_bytes: u64,
    /// The most that it could hold by any reading of its status, or 0 if that cannot be believed.
    pub largest_claim_bytes: u64,
    /// What it holds now, if its status can be believed.
    pub stored_bytes: Option<u64>,
    pub serves_partial: bool,
    pub eavesdropping: bool,
}

impl Profile {
    pub fn new(status: &Status, limits: DeviceLimits) -> Self {
        let whole_bytes =
            |bits: u32| (bits > 0 && bits.is_multiple_of(8)).then_some((bits / 8).min(MAX_KEY_BYTES));
        let fixed_bytes = limits.key_bits.and_then(whole_bytes);
        let unit_bytes = fixed_bytes.or(whole_bytes(status.key_size)).unwrap_or(USUAL_KEY_BYTES);
        let consistent = status.key_size > 0
            && (status.min_key_size..=status.max_key_size).contains(&status.key_size)
            && status.max_key_count >= status.stored_key_count.max(1);
        let any_size = consistent && fixed_bytes.is_none();
        let bytes_of = |keys: u32| u64::from(keys) * u64::from(status.key_size) / 8;
        Self {
            unit_bytes,
            max_key_bytes: if any_size { status.max_key_size / 8 } else { 0 }
                .clamp(unit_bytes, MAX_KEY_BYTES),
            max_keys: limits.max_keys_per_request.unwrap_or(status.max_key_per_request).clamp(1, MAX_KEYS),
            store_bytes: match limits.store_keys {
                Some(keys) => u64::from(keys) * u64::from(unit_bytes),
                None if consistent => bytes_of(status.max_key_count),
                None => 0,
            },
            largest_claim_bytes: match limits.store_keys {
                Some(keys) => u64::from(keys) * u64::from(unit_bytes),
                None if consistent => bytes_of(status.max_key_count)
                    .max(u64::from(status.max_key_count) * u64::from(unit_bytes)),
                None => 0,
            },
            stored_bytes: consistent.then(|| bytes_of(status.stored_key_count)),
            serves_partial: any_size && status.flag(extension::PARTIAL),
            eavesdropping: status.flag(extension::EAVESDROPPING),
        }
    }

    /// What it holds now, unless it says that it is empty or full.
    pub fn counted_bytes(&self) -> Option<u64> {
        self.stored_bytes.filter(|stored| (1..self.store_bytes).contains(stored))
    }

    /// The count and size of the fewest keys that come close to `bytes`, and at least one key.
    pub fn batch(&self, bytes: u64, max_keys: u32) -> (u32, u32) {
        let units = (bytes / u64::from(self.unit_bytes)).max(1);
        let most_per_key = u64::from(self.max_key_bytes / self.unit_bytes);
        let count = units.div_ceil(most_per_key).min(max_keys.into());
        (count as u32, (units / count).min(most_per_key) as u32 * self.unit_bytes)
    }
}
