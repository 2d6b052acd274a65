//! What nodes send one another apart from the core's messages: editions, and pages of the audit trail.

use std::ops::Range;
use std::sync::LazyLock;

use keybraid_config::spread::{Pieces, Step, Transfer, Word};
use keybraid_config::{Application, Loaded, SharedFile, Update, Vouched, expecting};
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
        let (next, wanted) = (&editions[0], json!(first_edition().digest(SharedFile::Map)));
        let head = next.head().expect("a head");
        let word = serde_json::to_string(&[head]).expect("plain data");
        let word = format!(r#"{{"holds":["{}"],"heads":{word}}}"#, next.id());
        let pieces = lines([json!(next.piece(&head.pieces[0].sha256)), json!(directory), wanted.clone()]);
        vec![
            lines([json!({}), wanted.clone()]),
            lines([json!({"holds": [next.id()]}), json!(next.to_text()), json!(directory), wanted]),
            [word.into_bytes(), pieces].join(&b'\n'),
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
    let theirs: Word = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;
    let bundle = copy_of("nodes/a");
    let path = bundle.path().join("node.toml");
    let (mut node, mut pieces) = (Loaded::read(&path).expect("a node"), Pieces::default());
    node = expecting(&theirs.heads, &node).expect("heads change no file").unwrap_or(node);
    assert!(node.editions.awaited.iter().all(|head| head.is_signed_under(&node.trust)));
    let mut transfer = Transfer::new(&node.editions, &theirs, |head| node.believes(head));
    loop {
        match transfer.next(&mut pieces) {
            Step::Ask(asked) => {
                transfer.got(&mut pieces, &asked, RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?)
            }
            Step::Offer(whole) => {
                let update = whole.into_update(&node.editions).ok()?;
                node = offer(&path, node, update);
                transfer.lacks(&node.editions, |file, digest| node.revision.digest(file) == digest);
            }
            Step::End => break,
        }
    }
    node.check_whole().expect("its files are those that were signed");
    assert!(node.editions.all().all(|held| held.is_signed_under(&node.trust)));

    let wanted: String = RUNTIME.block_on(receive_json(&mut stream, 1 << 20)).ok()?;
    let is_signed = SharedFile::ALL.iter().any(|file| node.revision.digest(*file) == wanted)
        || node.editions.all().any(|held| held.piece(&wanted).is_some());
    assert_eq!(node.piece(&wanted).is_some(), is_signed);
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
