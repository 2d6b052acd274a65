//! What nodes send one another apart from the core's messages: editions, and pages of the audit trail.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::LazyLock;

use keybraid_config::{Application, Edition, Loaded, SharedFile, Update};
use keybraid_core::AuditEntry;
use keybraid_node::{receive_json, send_json};
use keybraid_store::audit::{Finding, Verifier};
use keybraid_store::{AuditQuery, ExportQuery};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

use crate::cluster::copy_of;
use crate::editions::{first_edition, offer, sign};
use crate::{Target, storage};

/// All that the other node sends in one exchange. This one takes only signed files, and gives only those.
pub const CATCH_UP: Target = Target {
    name: "catch_up",
    run: |input| catch_up(input).is_some() | catch_up(&framed(input)).is_some(),
    examples: || {
        let app = Application { name: "carol".into(), node: "a".into(), ..Default::default() };
        let Update { editions, directory, .. } = sign(&[first_edition()], &[app]);
        let wanted = json!({"map": first_edition().digest(SharedFile::Map)});
        let held = json!([first_edition().id()]);
        vec![
            lines([json!([]), json!([]), json!({}), held.clone(), wanted.clone()]),
            [
                lines([json!([editions[0].id()])]),
                serde_json::to_vec(&editions).expect("plain data"),
                lines([json!({"directory": directory}), held, wanted]),
            ]
            .join(&b'\n'),
        ]
    },
    test_inputs: 1000,
};

/// A request for a page, and then a page. Each entry is added once, and the trail stays sound.
pub const TRAIL_REFILL: Target = Target {
    name: "trail_refill",
    run: |input| refill(input).is_some() | refill(&framed(input)).is_some(),
    examples: || {
        let entries = [3, 40, 41].map(storage::entry_of);
        let early = AuditEntry { unix_ms: 5, ..storage::entry_of(1) };
        let endless = AuditEntry { unix_ms: u64::MAX, ..storage::entry_of(2) };
        vec![
            lines([json!([{"start": 0, "end": u64::MAX}, 0]), json!([entries, null])]),
            lines([json!([{"start": 9, "end": 7}, 3]), json!([[early, endless], 12])]),
        ]
    },
    test_inputs: 3000,
};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_time().build().expect("a runtime"));

fn lines<const N: usize>(messages: [Value; N]) -> Vec<u8> {
    messages.map(|message| message.to_string()).join("\n").into()
}

/// Each line as a message, since few changes to a stream would leave its lengths right.
fn framed(lines: &[u8]) -> Vec<u8> {
    let frame = |line: &[u8]| [&(line.len() as u32).to_le_bytes(), line].concat();
    lines.split(|byte| *byte == b'\n').flat_map(frame).collect()
}

fn catch_up(mut stream: &[u8]) -> Option<()> {
    let _shown: Vec<String> = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;
    let editions: Vec<Edition> = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;
    let files: BTreeMap<SharedFile, String> = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;
    let _held: BTreeSet<String> = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;
    let wanted: BTreeMap<SharedFile, String> = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;

    let bundle = copy_of("nodes/a");
    let path = bundle.path().join("node.toml");
    let node = offer(&path, Loaded::read(&path).expect("a node"), Update::shared(editions, []));
    let node = offer(&path, node, Update::shared(Vec::new(), files));
    node.check_whole().expect("its files are those that were signed");
    assert!(node.editions.all().all(|held| held.is_signed_under(&node.trust)));
    for (file, digest) in wanted {
        let given = node.shared_file(file, &digest);
        assert_eq!(given.is_some(), node.revision.digest(file) == digest);
    }
    Some(())
}

fn refill(mut stream: &[u8]) -> Option<()> {
    let (time_ms, from): (Range<u64>, u64) = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;
    let (page, _): (Vec<AuditEntry>, Option<u64>) =
        RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;

    let (dir, store) = storage::sample_store();
    let given = store.audit().keys(time_ms.clone(), from).expect("a page");
    assert!(given.0.iter().all(|entry| time_ms.contains(&entry.unix_ms)));
    RUNTIME.block_on(send_json(&mut Vec::new(), &given)).expect("it can be sent");

    let count = |store: &keybraid_store::Store| {
        store.audit().query(&AuditQuery::default()).expect("the trail").entries.len()
    };
    let expected = count(&store) + store.audit().merge(page.clone()).expect("room for the page");
    drop(store);
    let store = storage::open(&dir);
    assert_eq!((count(&store), store.audit().merge(page).expect("the trail")), (expected, 0));
    let (export, mut verifier) = (store.audit().export(&ExportQuery::default()), Verifier::default());
    let blocks = export.expect("an export").blocks;
    assert_eq!(blocks.iter().flat_map(|block| verifier.check(block)).find(Finding::is_break), None);
    Some(())
}
