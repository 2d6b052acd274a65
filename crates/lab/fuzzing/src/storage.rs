//! A node's data folder, and the queries and export of its audit trail.

use std::ffi::OsString;
use std::fs;
use std::sync::LazyLock;

use keybraid_core::{AuditEntry, AuditEvent, Batch, KeyId, NodeId, Secret};
use keybraid_store::audit::{Block, Signatures, Verifier};
use keybraid_store::{AuditPage, AuditQuery, ExportPage, ExportQuery, Retention, Store};
use keybraid_tls::{Authority, Role, Trust};

use crate::edit::{Edit, harmless};
use crate::{Target, texts};

/// A damaged folder may be refused, but must never yield a record that was not written.
pub const STORE_FILES: Target =
    Target { name: "store_files", run: open_edited_files, examples: harmless, test_inputs: 200 };

/// A signed export that passes must be exactly what the node wrote.
pub const AUDIT_EXPORT: Target = Target {
    name: "audit_export",
    run: |input| {
        let mut lines: Vec<_> =
            FOLDER.export.iter().map(|block| serde_json::to_vec(block).expect("plain data")).collect();
        Edit::list(input).for_each(|edit| edit.apply(&mut lines[edit.subject() % FOLDER.export.len()]));
        let blocks: Vec<Block> = lines.iter().filter_map(|line| serde_json::from_slice(line).ok()).collect();
        let (mut verifier, mut signatures) =
            (Verifier::default(), Signatures::new(Some(&FOLDER.trust), false));
        let mut findings: Vec<_> = blocks
            .iter()
            .flat_map(|block| verifier.check(block).into_iter().chain(signatures.check(block)))
            .collect();
        findings.extend(signatures.finish().map(|(_, finding)| finding));
        let passes =
            !blocks.is_empty() && findings.iter().map(ToString::to_string).collect::<String>().is_empty();
        // The signature's own text can be written in more than one way.
        let content = |block: &Block| Block { attestation: None, ..block.clone() };
        assert!(!passes || blocks.iter().map(content).eq(FOLDER.export.iter().map(content)));
        blocks
            .into_iter()
            .for_each(|block| AuditQuery::default().search(block, 0, &mut AuditPage::default()));
        passes
    },
    examples: harmless,
    test_inputs: 5000,
};

/// The body of either audit call. Its pages must end, and hold just the entries that it asks for.
pub const AUDIT_QUERY: Target = Target {
    name: "audit_query",
    run: query_trail,
    examples: || {
        texts(&[
            r#"{"from": 3}"#,
            r#"{"events": ["refused"]}"#,
            r#"{"master": "m1", "slave": "s", "since_ms": 4611686018427387906, "until_ms": 4611686018427387912}"#,
            r#"{"id": "00000000-0000-0000-0000-000000000000", "from": 0, "slave": null}"#,
        ])
    },
    test_inputs: 1000,
};

const IDENTITY: [u8; 32] = [7; 32];
const RECORDS: u8 = 12;

struct Folder {
    files: Vec<(OsString, Vec<u8>)>,
    export: Vec<Block>,
    trust: Trust,
}

fn value_of(key: u8) -> Secret {
    vec![key; 40 * usize::from(key)].into()
}

pub fn entry_of(key: u8) -> AuditEntry {
    AuditEntry {
        unix_ms: u64::MAX / 4 + u64::from(key),
        event: AuditEvent::Issued,
        id: KeyId::default(),
        master: format!("m{}", key % 2).into(),
        slave: "s".into(),
        key_bits: 256,
        paths: [[NodeId(0), NodeId(1)].into()].into(),
        path_bits: [8].into(),
        hybrid: true,
        certificate: key.is_multiple_of(2).then_some(keybraid_core::ShortFingerprint([key; 8])),
    }
}

/// As a crash leaves it: half of the records are in the database, and half in a journal.
static FOLDER: LazyLock<Folder> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("a temporary folder");
    let (store, _) = Store::open(dir.path(), &IDENTITY, Retention::default()).expect("a new store");
    let mut export = ExportPage::default();
    for key in 1..=RECORDS {
        store
            .commit(&Batch { writes: vec![(vec![key], Some(value_of(key)))], audit: vec![entry_of(key)] })
            .expect("a commit");
        if key <= RECORDS / 2 {
            export = store.audit().export(&ExportQuery::default()).expect("an export");
        }
    }
    // The reserve is never read, so an edit to it would be wasted.
    let entries =
        fs::read_dir(dir.path()).expect("the folder").flatten().filter(|file| file.file_name() != "reserve");
    let mut files: Vec<_> =
        entries.map(|file| (file.file_name(), fs::read(file.path()).expect("a file"))).collect();
    files.sort();
    let authority = Authority::create("fuzz").expect("a CA");
    let node = authority.issue(Role::Node, "west", &[]).and_then(|pem| pem.credentials()).expect("a node");
    export
        .attest(&ExportQuery::default(), true, vec!["west".into(), "east".into()], None, &node)
        .expect("a signature");
    Folder { files, export: export.blocks, trust: authority.trust().expect("a CA") }
});

fn edited_folder(edits: &[u8]) -> tempfile::TempDir {
    let (dir, mut files) = (tempfile::tempdir().expect("a temporary folder"), FOLDER.files.clone());
    Edit::list(edits).for_each(|edit| edit.apply(&mut files[edit.subject() % FOLDER.files.len()].1));
    files
        .iter()
        .for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).expect("room for the files"));
    dir
}

/// A new store with a short trail.
pub fn sample_store() -> (tempfile::TempDir, Store) {
    let dir = edited_folder(&[]);
    let store = open(&dir);
    (dir, store)
}

pub fn open(dir: &tempfile::TempDir) -> Store {
    Store::open(dir.path(), &IDENTITY, Retention::default()).expect("an undamaged store").0
}

fn query_trail(input: &[u8]) -> bool {
    let Ok(query) = serde_json::from_slice::<AuditQuery>(input) else { return false };
    let (_dir, store) = sample_store();
    let all = store.audit().query(&AuditQuery::default()).expect("the whole trail").entries;
    assert_eq!(all.len(), usize::from(RECORDS));
    let is_wanted = |(number, entry): &&(u64, AuditEntry)| {
        *number >= query.from
            && query.events.is_none()
            && query.id.unwrap_or(entry.id) == entry.id
            && *query.master.as_ref().unwrap_or(&entry.master) == entry.master
            && *query.slave.as_ref().unwrap_or(&entry.slave) == entry.slave
            && (query.since_ms.unwrap_or(0)..query.until_ms.unwrap_or(u64::MAX)).contains(&entry.unix_ms)
    };
    let page = store.audit().query(&query).expect("a page");
    assert!(page.next.is_none() && page.entries.iter().eq(all.iter().filter(is_wanted)), "{page:?}");
    if let Ok(export) = serde_json::from_slice::<ExportQuery>(input) {
        let page = store.audit().export(&export).expect("a page");
        let is_exported = |number| {
            page.blocks.iter().any(|block| (block.first..).take(block.entries.len()).any(|n| n == number))
        };
        assert!(page.next.is_none() && all.iter().filter(is_wanted).all(|(number, _)| is_exported(*number)));
    }
    true
}

fn open_edited_files(input: &[u8]) -> bool {
    let dir = edited_folder(input);
    let Ok((store, records)) = Store::open(dir.path(), &IDENTITY, Retention::default()) else { return false };
    for (key, value) in &records {
        assert!(matches!(key[..], [key] if *value == value_of(key)), "record {key:?} was never written so");
    }
    let audit = store.audit();
    audit.query(&AuditQuery::default()).is_ok() & audit.export(&ExportQuery::default()).is_ok()
}
