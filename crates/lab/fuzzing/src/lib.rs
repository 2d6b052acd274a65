//! Feeds arbitrary bytes to each of Keybraid's parsers. A target panics if its parser does, or if
//! it accepts something that it should not. `libfuzzer/` runs the targets under libFuzzer, and this
//! crate's tests run them on seeded changes to their examples.

mod admin;
mod certificates;
mod cluster;
mod directory;
mod edit;
mod editions;
mod exchanges;
mod files;
mod gateway;
mod http;
mod machines;
mod proposals;
mod protocol;
mod proxy;
mod storage;
mod tunnel;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the input was accepted.
    pub run: fn(&[u8]) -> bool,
    /// Inputs that are accepted, for a fuzzer to start from.
    pub examples: fn() -> Vec<Vec<u8>>,
    /// How many inputs the seeded test tries.
    pub test_inputs: u32,
}

pub const TARGETS: [Target; 56] = [
    protocol::FORGED_PACKETS,
    protocol::FAULTY_PEER,
    protocol::STORED_RECORDS,
    machines::MACHINE_MESSAGES,
    storage::STORE_FILES,
    storage::AUDIT_EXPORT,
    storage::AUDIT_QUERY,
    admin::ADMIN_UPDATE,
    admin::THAW,
    admin::TESTIMONY,
    exchanges::CATCH_UP,
    exchanges::TRAIL_REFILL,
    editions::EDITION,
    editions::EDITION_ORDER,
    editions::DELTA,
    proposals::ORDER,
    proposals::PROPOSAL,
    proposals::PROPOSED_FILE,
    http::HTTP_REQUEST,
    http::ETSI_REQUEST,
    http::SKIP_REQUEST,
    http::DEVICE_REPLY,
    http::PEER_FRAMING,
    certificates::CERTIFICATE,
    certificates::IDENTITY_FILE,
    certificates::CA_FILE,
    certificates::CA_TERMS,
    certificates::SIGNING_REQUEST,
    files::NETWORK_FILE,
    files::SCENARIO_FILE,
    files::HISTORY,
    files::NODE_SETTINGS,
    files::NETWORK_MAP,
    files::DIRECTORY,
    files::LINKS_CONFIG,
    files::LINK_RECORD,
    files::MASK_FILE,
    cluster::INVENTORY,
    cluster::CLUSTER_FILE,
    cluster::LOAD_KIT,
    cluster::BACKUP,
    directory::RECORDS,
    directory::PLAN,
    gateway::SETTINGS,
    gateway::KEYS,
    gateway::VOID,
    gateway::ACKS,
    gateway::ERRAND,
    gateway::REPORT,
    proxy::CONFIG,
    proxy::RECORDS,
    tunnel::CONFIG,
    tunnel::MESSAGE,
    tunnel::VICI,
    tunnel::WIREGUARD_DUMP,
    tunnel::WIREGUARD_FILE,
];

pub fn target(name: &str) -> &'static Target {
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| panic!("no target is named {name}"))
}

fn texts(examples: &[&str]) -> Vec<Vec<u8>> {
    examples.iter().map(|&text| text.into()).collect()
}

/// For parsers that take a path.
fn in_file<T>(bytes: &[u8], read: impl FnOnce(&std::path::Path) -> T) -> T {
    let file = tempfile::NamedTempFile::new().expect("a temporary file");
    std::fs::write(&file, bytes).expect("room for the input");
    read(file.path())
}
