//! A node's data folder, and the export of its audit trail.

use std::ffi::OsString;
use std::fs;
use std::sync::LazyLock;

use keybraid_core::{AuditEntry, AuditEvent, Batch, KeyId, NodeId, Secret};
use keybraid_store::audit::{Block, Verifier};
use keybraid_store::{AuditQuery, ExportQuery, Retention, Store};

use crate::Target;
use crate::edit::{Edit, harmless};

/// A damaged folder may be refused, but must never yield a record that was not written.
pub const STORE_FILES: Target =
    Target { name: "store_files", run: open_edited_files, examples: harmless, test_inputs: 200 };

/// An export that passes must hold only blocks that the node wrote.
pub const AUDIT_EXPORT: Target = Target {
    name: "audit_export",
    run: |input| {
        let mut lines: Vec<_> =
            FOLDER.export.iter().map(|block| serde_json::to_vec(block).expect("plain data")).collect();
        Edit::list(input).for_each(|edit| edit.apply(&mut lines[edit.subject() % FOLDER.export.len()]));
        let blocks: Vec<Block> = lines.iter().filter_map(|line| serde_json::from_slice(line).ok()).collect();
        let mut verifier = Verifier::default();
        let findings: Vec<_> =
            blocks.iter().flat_map(|block| verifier.check(block)).map(|f| f.to_string()).collect();
        assert!(!findings.is_empty() || blocks.iter().all(|block| FOLDER.export.contains(block)));
        findings.is_empty() && blocks.len() == lines.len()
    },
    examples: harmless,
    test_inputs: 5000,
};

const IDENTITY: [u8; 32] = [7; 32];
const RECORDS: u8 = 12;

struct Folder {
    files: Vec<(OsString, Vec<u8>)>,
    export: Vec<Block>,
}

fn value_of(key: u8) -> Secret {
    vec![key; 40 * usize::from(key)].into()
}

/// As a crash leaves it: half of the records are in the database, and half in a journal.
static FOLDER: LazyLock<Folder> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("a temporary folder");
    let (store, _) = Store::open(dir.path(), &IDENTITY, Retention::default()).expect("a new store");
    let mut export = Vec::new();
    for key in 1..=RECORDS {
        let entry = AuditEntry {
            unix_ms: u64::MAX / 4,
            event: AuditEvent::Issued,
            id: KeyId::default(),
            master: "m".into(),
            slave: "s".into(),
            key_bits: 256,
            paths: vec![[NodeId(0), NodeId(1)].into()],
        };
        store
            .commit(&Batch { writes: vec![(vec![key], Some(value_of(key)))], audit: vec![entry] })
            .expect("a commit");
        if key <= RECORDS / 2 {
            export = store.audit().export(&ExportQuery::default()).expect("an export").blocks;
        }
    }
    let entries = fs::read_dir(dir.path()).expect("the folder").flatten();
    let mut files: Vec<_> =
        entries.map(|file| (file.file_name(), fs::read(file.path()).expect("a file"))).collect();
    files.sort();
    Folder { files, export }
});

fn open_edited_files(input: &[u8]) -> bool {
    let (dir, mut files) = (tempfile::tempdir().expect("a temporary folder"), FOLDER.files.clone());
    Edit::list(input).for_each(|edit| edit.apply(&mut files[edit.subject() % FOLDER.files.len()].1));
    files
        .iter()
        .for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).expect("room for the files"));
    let Ok((store, records)) = Store::open(dir.path(), &IDENTITY, Retention::default()) else { return false };
    for (key, value) in &records {
        assert!(matches!(key[..], [key] if *value == value_of(key)), "record {key:?} was never written so");
    }
    let audit = store.audit();
    audit.query(&AuditQuery::default()).is_ok() & audit.export(&ExportQuery::default()).is_ok()
}
