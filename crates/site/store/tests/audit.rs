//! The audit trail: queries, retention, and what an export shows.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use keybraid_core::{AuditEntry, AuditEvent, Batch, KeyId, NodeId, ShortFingerprint};
use keybraid_store::audit::{Block, Entry, Event, Finding, GapCause, Owner, Signatures, Verifier};
use keybraid_store::{AuditQuery, ExportQuery, Retention, Store};
use keybraid_tls::{Authority, Credentials, Role, Trust};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};
use uuid::Uuid;

fn open(dir: &Path, retention: Retention) -> Store {
    Store::open(dir, &[7; 32], retention).unwrap().0
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn entry(index: u64, start_ms: u64) -> AuditEntry {
    AuditEntry {
        unix_ms: start_ms + index,
        event: AuditEvent::Issued,
        // Like a real ID: a serial number, and a tag that cannot be compressed.
        id: KeyId(Uuid::from_u64_pair(index, ChaCha8Rng::seed_from_u64(index).next_u64())),
        master: format!("master-{}", index % 20).into(),
        slave: format!("slave-{}", index % 3).into(),
        key_bits: 256,
        paths: [[NodeId(1), NodeId(2)].into(), [NodeId(1), NodeId(3), NodeId(2)].into()].into(),
        path_bits: [248, 8].into(),
        hybrid: false,
        certificate: None,
    }
}

fn record(store: &Store, indices: std::ops::Range<u64>, start_ms: u64) {
    store
        .commit(&Batch { writes: vec![], audit: indices.map(|index| entry(index, start_ms)).collect() })
        .unwrap();
}

fn search(store: &Store, mut query: AuditQuery) -> Vec<AuditEntry> {
    let mut found = Vec::new();
    loop {
        let page = store.audit().query(&query).unwrap();
        found.extend(page.entries.into_iter().map(|(_, entry)| entry));
        let Some(next) = page.next else { return found };
        query.from = next;
    }
}

fn export(store: &Store) -> Vec<Block> {
    let (mut blocks, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let page = store.audit().export(&ExportQuery { from, ..ExportQuery::default() }).unwrap();
        blocks.extend(page.blocks);
        next = page.next;
    }
    blocks
}

fn findings(exports: &[&[Block]]) -> Vec<Finding> {
    let mut verifier = Verifier::default();
    exports.concat().iter().flat_map(|block| verifier.check(block)).filter(Finding::is_break).collect()
}

#[test]
fn queries_by_id_pair_and_time_agree_with_a_plain_filter() {
    let (dir, start, count) = (tempdir().unwrap(), now_ms(), 230_000);
    let store = open(dir.path(), Retention::default());
    record(&store, 0..count, start);
    let those =
        |wanted: fn(&u64) -> bool| (0..count).filter(wanted).map(|i| entry(i, start)).collect::<Vec<_>>();
    let any = AuditQuery::default;
    assert!(search(&store, any()) == those(|_| true));
    let by_id = AuditQuery { id: Some(entry(222_222, 0).id), ..any() };
    assert_eq!(search(&store, by_id), those(|index| *index == 222_222));
    let by_pair = AuditQuery { master: Some("master-1".into()), slave: Some("slave-1".into()), ..any() };
    assert!(search(&store, by_pair) == those(|index| index % 60 == 1));
    let by_time = AuditQuery { since_ms: Some(start + 990), until_ms: Some(start + 1010), ..any() };
    assert_eq!(search(&store, by_time), those(|index| (990..1010).contains(index)));
    assert_eq!(search(&store, AuditQuery { from: count, ..any() }), [entry(count - 1, start)]);
    assert_eq!(search(&store, AuditQuery { from: u64::MAX, since_ms: Some(u64::MAX), ..any() }), []);
    assert_eq!(search(&store, AuditQuery { master: Some("' OR 1 --".into()), ..any() }), []);
}

#[test]
fn an_export_can_start_at_a_time() {
    let (dir, start) = (tempdir().unwrap(), now_ms() + 60_000);
    let store = open(dir.path(), Retention::default());
    record(&store, 0..2999, start);
    let first = |since_ms| {
        let query = ExportQuery { since_ms: Some(since_ms), ..ExportQuery::default() };
        store.audit().export(&query).unwrap().blocks[0].first
    };
    assert_eq!([0, start + 1500, u64::MAX].map(first), [0, 1000, 2000]);
}

#[test]
fn the_size_limit_drops_the_oldest_and_leaves_no_gap() {
    let dir = tempdir().unwrap();
    let store = open(dir.path(), Retention { megabytes: 1, ..Retention::default() });
    for round in 0..160 {
        record(&store, round * 2500..(round + 1) * 2500, now_ms());
        store.audit().export(&ExportQuery { from: u64::MAX, ..ExportQuery::default() }).unwrap();
    }
    let blocks = export(&store);
    // About 13 bytes an entry. Uncompressed, each would take over 50.
    assert!((320_000..330_000).contains(&blocks[0].first), "kept from {}", blocks[0].first);
    assert_eq!(blocks.last().unwrap().end(), 400_001);
    assert_eq!(findings(&[&blocks]), []);
    assert!(fs::metadata(dir.path().join("store.db")).unwrap().len() < 1_300_000);
}

#[test]
fn a_copied_trail_does_not_push_out_later_entries() {
    let dir = tempdir().unwrap();
    let store = open(dir.path(), Retention { megabytes: 1, ..Retention::default() });
    let (live, yesterday_ms) = (entry(1 << 20, now_ms()), now_ms() - 86_400_000);
    store.commit(&Batch { writes: vec![], audit: vec![live.clone()] }).unwrap();
    for page in 0..40 {
        store
            .audit()
            .merge((page * 2500..(page + 1) * 2500).map(|index| entry(index, yesterday_ms)).collect())
            .unwrap();
    }
    let found = search(&store, AuditQuery { id: Some(live.id), ..AuditQuery::default() });
    assert_eq!(found.len(), 1, "the latest entry was dropped");
}

/// The trail holds about 75,000 entries.
#[test]
fn nor_does_one_whose_copy_stood_still_for_a_while() {
    let dropped = |live: u64| {
        let (dir, start_ms, yesterday_ms) = (tempdir().unwrap(), now_ms(), now_ms() - 86_400_000);
        let store = open(dir.path(), Retention { megabytes: 1, ..Retention::default() });
        record(&store, 0..live, start_ms);
        for page in 0..32 {
            let copied = (0..2500).map(|index| entry((1 << 20) + page * 2500 + index, yesterday_ms));
            store.audit().merge(copied.collect()).unwrap();
        }
        let (later, earlier): (Vec<_>, Vec<_>) =
            search(&store, AuditQuery::default()).into_iter().partition(|it| it.unix_ms >= start_ms);
        assert!(earlier.len() > 40_000, "most of the copy is kept");
        assert!(earlier.len() + later.len() < 80_000, "the trail is full");
        live - later.len() as u64
    };
    assert_eq!([2500, 20_000, 30_000].map(dropped), [0; 3], "later entries went before yesterday's");
}

/// Each round ends in a restart, so some entries are due to be stored again just after a stop.
#[test]
fn entries_made_during_a_copy_outlast_it_and_then_leave_in_their_turn() {
    const PAGES: u64 = 28;
    let (dir, keep) = (tempdir().unwrap(), Retention { megabytes: 1, ..Retention::default() });
    let (yesterday_ms, start_ms) = (now_ms() - 86_400_000, now_ms() - 3_600_000);
    let (mut store, mut archive, mut next) = (open(dir.path(), keep), Vec::new(), 0);
    let mut add = |store: &Store, count| {
        record(store, next..next + count, start_ms);
        next += count;
    };
    let order = Event { unix_ms: start_ms, ..Event::new("hand-over", "ann") };
    store.audit().record([order.clone()]).unwrap();
    for page in 0..PAGES {
        add(&store, 50);
        let copied = (0..2500).map(|index| entry((1 << 20) + page * 2500 + index, yesterday_ms));
        store.audit().merge(copied.collect()).unwrap();
    }
    let since =
        |since_ms, until_ms| AuditQuery { since_ms: Some(since_ms), until_ms, ..AuditQuery::default() };
    for _ in 0..4 * PAGES {
        add(&store, 2500);
        store.note_stop().unwrap();
        drop(store);
        store = open(dir.path(), keep);
        assert!(!gaps(&store, since(0, None)).contains(&GapCause::Crash));
        if search(&store, since(0, Some(start_ms))).len() >= 5000 {
            let mut live = search(&store, since(start_ms, Some(start_ms + PAGES * 50)));
            live.sort_by_key(|it| it.unix_ms);
            assert!(live == Vec::from_iter((0..PAGES * 50).map(|index| entry(index, start_ms))));
            let orders = AuditQuery { events: Some(vec!["hand-over".into()]), ..AuditQuery::default() };
            assert!(matches!(&store.audit().query(&orders).unwrap().events[..], [(_, it)] if *it == order));
        }
        let from = archive.last().map_or(0, Block::end);
        archive.extend(export(&store).into_iter().filter(|block| block.first >= from));
    }
    assert_eq!(findings(&[&archive]), []);
    let keys = archive.iter().flat_map(|block| &block.entries).filter_map(|entry| match entry {
        Entry::Key(key) if key.unix_ms >= start_ms + PAGES * 50 => Some(key.unix_ms),
        _ => None,
    });
    assert!(
        keys.is_sorted_by(|earlier, later| earlier < later),
        "an entry from after the copy was stored again"
    );
    assert_eq!(search(&store, since(0, Some(start_ms + PAGES * 50))), []);
    assert!(fs::metadata(dir.path().join("store.db")).unwrap().len() < 1_300_000);
}

#[test]
fn the_age_limit_drops_old_entries() {
    let dir = tempdir().unwrap();
    let store = open(dir.path(), Retention { days: 0, ..Retention::default() });
    record(&store, 0..999, now_ms() - 60_000);
    let tomorrow = now_ms() + 86_400_000;
    record(&store, 999..1000, tomorrow);
    std::thread::sleep(std::time::Duration::from_millis(2));
    let kept = search(&store, AuditQuery { since_ms: Some(tomorrow), ..AuditQuery::default() });
    assert_eq!(kept, [entry(999, tomorrow)]);
    assert!(export(&store)[0].first > 0);
}

#[test]
fn an_export_shows_removed_and_altered_entries() {
    let dir = tempdir().unwrap();
    record(&open(dir.path(), Retention::default()), 0..2999, now_ms());
    let blocks = export(&open(dir.path(), Retention::default()));
    assert!(matches!(blocks[0].entries[0], Entry::Created { .. }));
    assert!(matches!(blocks.last().unwrap().entries[..], [Entry::Restarted { .. }, Entry::Event(_)]));
    assert_eq!(findings(&[&blocks[..2], &blocks[1..]]), []);

    let (first, end) = (blocks[1].first, blocks[1].end());
    assert_eq!(findings(&[&blocks[..1], &blocks[2..]]), [Finding::Missing { first, end }]);
    assert_eq!(findings(&[&blocks[2..], &blocks[..1]]), [Finding::Missing { first, end }]);
    let mut altered = blocks.clone();
    altered[1].entries[5] = Entry::Key(entry(0, 0));
    assert_eq!(findings(&[&altered]), [Finding::Altered { first }]);
    altered[1].entries.pop();
    assert_eq!(findings(&[&altered]), [Finding::Altered { first }, Finding::Missing { first: end - 1, end }]);
}

#[test]
fn exports_show_an_old_or_empty_disk() {
    let (dir, old, empty) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
    record(&open(dir.path(), Retention::default()), 0..10, now_ms());
    for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), old.path().join(file.file_name())).unwrap();
    }
    let store = open(dir.path(), Retention::default());
    record(&store, 10..20, now_ms());
    let before = export(&store);

    let store = open(old.path(), Retention::default());
    record(&store, 20..25, now_ms());
    assert!(matches!(findings(&[&before, &export(&store)])[..], [Finding::Forked { .. }]));
    store.note_rollback().unwrap();
    assert_eq!(findings(&[&export(&store)]), [Finding::RolledBack { number: 18 }]);

    let after = export(&open(empty.path(), Retention::default()));
    assert_eq!(findings(&[&before, &after]), [Finding::NewTrail { trail: after[0].trail }]);
}

fn gaps(store: &Store, query: AuditQuery) -> Vec<GapCause> {
    store.audit().query(&query).unwrap().gaps.iter().map(|gap| gap.cause).collect()
}

#[test]
fn a_search_names_every_gap_that_could_hide_a_match() {
    use GapCause::*;
    let (dir, any, last_week) = (tempdir().unwrap(), AuditQuery::default, now_ms() - 7 * 86_400_000);
    open(dir.path(), Retention::default()).note_stop().unwrap();
    let store = open(dir.path(), Retention::default());
    assert_eq!(gaps(&store, any()), [Beginning], "a stop in good order loses nothing");
    record(&store, 0..10, last_week);
    drop(store);

    let store = open(dir.path(), Retention::default());
    let lost = || AuditQuery { id: Some(entry(10, 0).id), ..any() };
    assert_eq!(gaps(&store, lost()), [Beginning, Crash]);
    // The node was down for a week, and the crash is recorded at its end.
    assert_eq!(gaps(&store, AuditQuery { until_ms: Some(last_week + 100), ..lost() }), [Beginning, Crash]);
    assert_eq!(gaps(&store, AuditQuery { until_ms: Some(last_week), ..lost() }), [Beginning]);
    store.note_rollback().unwrap();
    assert_eq!(gaps(&store, AuditQuery { until_ms: Some(last_week), ..lost() }), [Beginning, OldDisk]);
    assert_eq!(gaps(&store, AuditQuery { since_ms: Some(now_ms() + 1), ..lost() }), []);
    drop(store);

    let store = open(dir.path(), Retention { megabytes: 0, ..Retention::default() });
    assert_eq!(gaps(&store, lost()), [Beginning], "retention has dropped everything");
}

#[test]
fn events_are_found_by_kind_and_apart_from_keys() {
    let dir = tempdir().unwrap();
    let store = open(dir.path(), Retention::default());
    let events = [Event::new("enrolled", "ann").with("name", "é".repeat(9000)), Event::new("revoked", "ann")];
    store.audit().record(events.clone()).unwrap();
    record(&store, 0..3, now_ms());
    let find = |kinds: &[&str]| {
        let events = Some(kinds.iter().map(ToString::to_string).collect());
        let page = store.audit().query(&AuditQuery { events, ..AuditQuery::default() }).unwrap();
        assert_eq!(page.entries, []);
        page.events.into_iter().map(|(_, event)| event).collect::<Vec<_>>()
    };
    assert_eq!((find(&[]), find(&["revoked"])), (events.to_vec(), events[1..].to_vec()));
    assert!(events[0].details["name"].len() < 1100);
    assert_eq!(store.audit().query(&AuditQuery::default()).unwrap().events, []);
}

fn signed_export(store: &Store, authority: &Authority, role: Role) -> Vec<Block> {
    let node = authority.issue(role, "west", &[]).unwrap().credentials().unwrap();
    export_in_parts(store, &node, false, || ())
}

fn export_in_parts(
    store: &Store,
    node: &Credentials,
    in_parts: bool,
    between_pages: impl Fn(),
) -> Vec<Block> {
    let (mut blocks, mut next) = (Vec::<Block>::new(), Some(0));
    while let Some(from) = next {
        let signed = blocks.last().and_then(|block| block.attestation.as_ref());
        let start = signed.map(|it| it.start).or(blocks.first().map(|block| block.first));
        let query = ExportQuery { from, start, since_ms: None };
        let mut page = store.audit().export(&query).unwrap();
        page.attest(&query, in_parts, vec!["west".into()], None, node).unwrap();
        blocks.extend(page.blocks);
        next = page.next;
        between_pages();
    }
    blocks
}

fn forgeries(blocks: &[Block], trust: &Trust) -> Vec<Finding> {
    let mut signatures = Signatures::new(Some(trust), false);
    let found: Vec<_> = blocks.iter().filter_map(|block| signatures.check(block)).collect();
    let ends = signatures.finish().map(|(_, finding)| finding);
    let all = found.into_iter().chain(ends).chain(findings(&[blocks]));
    all.filter(Finding::is_forgery).collect()
}

/// Makes every hash right again, as the manual says that they are made.
fn rehash(blocks: &mut [Block]) {
    let mut previous = blocks[0].previous;
    for block in blocks {
        let body = postcard::to_stdvec(
            &block.entries.iter().map(keybraid_store::audit::Stored::from).collect::<Vec<_>>(),
        )
        .unwrap();
        let parts = [block.trail.as_bytes(), &block.first.to_be_bytes()[..], &previous.0, &body].concat();
        let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &parts);
        (block.previous, block.hash.0) = (previous, digest.as_ref().try_into().unwrap());
        previous = block.hash;
    }
}

#[test]
fn a_callers_certificate_is_kept_beside_entries_with_none_and_cannot_be_changed() {
    let (dir, authority) = (tempdir().unwrap(), Authority::create("test").unwrap());
    let (store, trust) = (open(dir.path(), Retention::default()), authority.trust().unwrap());
    let (digits, start_ms) = ("00112233445566ff", now_ms());
    let audit = Vec::from_iter((0..4).map(|index| AuditEntry {
        hybrid: index % 2 == 0,
        certificate: ShortFingerprint::of(digits).filter(|_| index >= 2),
        ..entry(index, start_ms)
    }));
    store.commit(&Batch { writes: vec![], audit: audit.clone() }).unwrap();
    assert_eq!(search(&store, AuditQuery::default()), audit);

    let text = serde_json::to_string(&signed_export(&store, &authority, Role::Node)).unwrap();
    let with = |other: &str| serde_json::from_str::<Vec<Block>>(&text.replace(&format!("{digits:?}"), other));
    assert_eq!(forgeries(&with(r#""00112233445566ff""#).unwrap(), &trust), []);
    for other in [r#""00112233445566fe""#, "null"] {
        assert_ne!(forgeries(&with(other).unwrap(), &trust), [], "{other}");
    }
    for other in [r#""00112233445566ff00""#, r#""00""#, r#""00112233445566fé""#] {
        assert!(with(other).unwrap_err().to_string().contains("16 hex digits"), "{other}");
    }
}

#[test]
fn a_signed_export_cannot_be_rewritten_or_shortened() {
    let (dir, authority) = (tempdir().unwrap(), Authority::create("test").unwrap());
    let (store, trust) = (open(dir.path(), Retention::default()), authority.trust().unwrap());
    record(&store, 0..12_000, now_ms());
    let blocks = signed_export(&store, &authority, Role::Node);
    let after = |change: &dyn Fn(&mut Vec<Block>)| {
        let mut changed = blocks.clone();
        change(&mut changed);
        forgeries(&changed, &trust)
    };
    let is_badly_signed = |found: Vec<Finding>| matches!(found[..], [Finding::BadSignature { .. }]);
    assert_eq!(after(&|blocks| rehash(blocks)), []);
    assert_eq!(after(&|blocks| blocks.extend(blocks.clone())), [], "two exports may share a file");
    let repeat_early = |blocks: &mut Vec<Block>| drop(blocks.splice(5..5, blocks[2..5].to_vec()));
    assert_eq!(after(&repeat_early), [], "an export resumes after a crash");
    assert_eq!(
        after(&|blocks| blocks.extend_from_within(2..)),
        [],
        "or after one that follows the signature"
    );
    let slip_in = |blocks: &mut Vec<Block>| {
        repeat_early(blocks);
        blocks[3].entries[5] = Entry::Key(entry(0, 0));
        rehash(&mut blocks[..5]);
    };
    assert_eq!(after(&slip_in), [Finding::NotAsSigned], "only the same lines may come again");

    assert_eq!(after(&|blocks| drop(blocks.pop())), [Finding::CutShort]);
    assert_eq!(after(&|blocks| drop(blocks.remove(0))), [Finding::NotAsSigned]);
    assert_eq!(after(&|blocks| drop(blocks.remove(5))), [Finding::NotAsSigned]);
    let rewrite = |blocks: &mut Vec<Block>, end| {
        blocks[3].entries[5] = Entry::Key(entry(0, 0));
        rehash(&mut blocks[..end]);
    };
    assert_eq!(after(&|blocks| rewrite(blocks, 4)), [Finding::NotAsSigned]);
    assert!(is_badly_signed(after(&|changed| rewrite(changed, blocks.len()))));
    assert!(is_badly_signed(after(&|blocks| {
        let attestation = blocks.pop().unwrap().attestation;
        blocks.last_mut().unwrap().attestation = attestation;
    })));
    assert!(is_badly_signed(after(&|blocks| {
        blocks.last_mut().unwrap().attestation.as_mut().unwrap().names[0] = "east".into();
    })));
    let strip =
        |blocks: &mut Vec<Block>| blocks.iter_mut().for_each(|b| (b.node, b.attestation) = (None, None));
    assert_eq!(after(&strip), [Finding::Unsigned { was_signed: false }]);

    let stranger = Authority::create("other").unwrap();
    for (authority, role) in [(&stranger, Role::Node), (&authority, Role::Operator)] {
        assert!(is_badly_signed(forgeries(&signed_export(&store, authority, role), &trust)));
    }
}

/// W724.
#[test]
fn an_export_that_retention_overtakes_has_a_gap_and_still_cannot_be_shortened() {
    let (dir, authority) = (tempdir().unwrap(), Authority::create("test").unwrap());
    let (store, trust) =
        (open(dir.path(), Retention { megabytes: 1, ..Retention::default() }), authority.trust().unwrap());
    let (node, once) =
        (authority.issue(Role::Node, "west", &[]).unwrap().credentials().unwrap(), std::sync::Once::new());
    record(&store, 0..30_000, now_ms());
    let overtake = || once.call_once(|| record(&store, 30_000..95_000, now_ms()));
    let blocks = export_in_parts(&store, &node, true, overtake);
    assert!(matches!(findings(&[&blocks])[..], [Finding::Missing { .. }]));
    assert_eq!(forgeries(&blocks, &trust), []);

    let ends = Vec::from_iter((1..=blocks.len()).filter(|end| blocks[end - 1].attestation.is_some()));
    let keeping = |parts: &[&[Block]]| forgeries(&parts.concat(), &trust);
    assert_eq!(keeping(&[&blocks[..ends[2]]]), [Finding::CutShort]);
    assert_eq!(keeping(&[&blocks[ends[1]..]])[0], Finding::NotAsSigned);
    assert_eq!(keeping(&[&blocks[..ends[1]], &blocks[ends[2]..]])[0], Finding::NotAsSigned);
    assert_eq!(keeping(&[&blocks[..ends[2]], &blocks[ends[1]..]]), [], "a page is written twice");
    assert_eq!(keeping(&[&blocks[..ends[1] + 2], &blocks[ends[1]..]]), [], "or a part of one");
    let mut ended = blocks[..ends[2]].to_vec();
    ended.last_mut().unwrap().attestation.as_mut().unwrap().more = false;
    assert!(matches!(forgeries(&ended, &trust)[0], Finding::BadSignature { .. }));
}

/// W732.
#[test]
fn a_name_is_found_in_either_spelling() {
    let spellings = [["zo\u{eb}", "zoe\u{308}"], ["Kim", "\u{212a}im"]];
    for [stored, asked] in spellings.into_iter().flat_map(|[one, other]| [[one, other], [other, one]]) {
        let dir = tempdir().unwrap();
        let store = open(dir.path(), Retention::default());
        export(&store);
        let key = AuditEntry { slave: stored.into(), ..entry(0, now_ms()) };
        store.commit(&Batch { writes: vec![], audit: vec![key.clone()] }).unwrap();
        assert_eq!(search(&store, AuditQuery { slave: Some(asked.into()), ..AuditQuery::default() }), [key]);
    }
}

/// W720 and W1492.
#[test]
fn a_trail_that_has_lost_its_tip_says_so_once_unless_its_machine_was_replaced() {
    let [dir, old, empty, wiped, replaced] = [(); 5].map(|()| tempdir().unwrap());
    record(&open(dir.path(), Retention::default()), 0..10, now_ms());
    for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), old.path().join(file.file_name())).unwrap();
    }
    let store = open(dir.path(), Retention::default());
    record(&store, 10..20, now_ms());
    export(&store);
    let (none, first) = (BTreeSet::new(), BTreeSet::from(["first".to_owned()]));
    let tip = store.audit().tip(None, Owner { key_id: "first", revoked: &none }).unwrap();
    let losses = |store: Store, revoked| {
        record(&store, 20..90, now_ms());
        export(&store);
        store.audit().tip(Some(tip.clone()), Owner { key_id: "second", revoked }).unwrap();
        gaps(&store, AuditQuery::default()).iter().filter(|it| **it == GapCause::OldDisk).count()
    };
    let same_key = |dir: &TempDir| open(dir.path(), Retention::default());
    let new_key = |dir: &TempDir| Store::open(dir.path(), &[8; 32], Retention::default()).unwrap().0;
    assert_eq!(losses(store, &none), 0);
    assert_eq!(losses(same_key(&old), &none), 1);
    assert_eq!(losses(same_key(&old), &none), 1, "a later run entered the same loss");
    assert_eq!(losses(same_key(&empty), &first), 1, "only its certificate is new");
    assert_eq!(losses(new_key(&wiped), &none), 1, "nobody replaced it");
    assert_eq!(losses(new_key(&replaced), &first), 0);
}

#[test]
fn a_witness_could_not_make_up_an_end_that_the_trail_lacks() {
    let (dir, revoked) = (tempdir().unwrap(), BTreeSet::new());
    let (store, owner) = (open(dir.path(), Retention::default()), Owner { key_id: "own", revoked: &revoked });
    let mut tip = serde_json::to_value(store.audit().tip(None, owner).unwrap()).unwrap();
    tip["end"] = 1000.into();
    store.audit().tip(Some(serde_json::from_value(tip).unwrap()), owner).unwrap();
    let is_old = gaps(&store, AuditQuery::default()).contains(&GapCause::OldDisk);
    keybraid_bugs::open_bug("W3681", "is believed", || assert!(!is_old, "the witness is believed"));
}

/// W1561.
#[test]
fn no_writer_can_make_an_orderly_stop_look_like_a_crash() {
    let (dir, start_ms) = (tempdir().unwrap(), now_ms());
    let store = open(dir.path(), Retention::default());
    let trail = store.audit();
    store.note_stop().unwrap();
    let late =
        [trail.record([Event::new("imported", "zoe")]).err(), trail.merge(vec![entry(0, start_ms)]).err()];
    trail.refused(keybraid_store::audit::Caller::Known("eve".into()), "revoked");
    drop((store, trail));
    let store = open(dir.path(), Retention::default());
    assert!(!gaps(&store, AuditQuery::default()).contains(&GapCause::Crash));
    assert!(late.iter().all(Option::is_some), "a writer was told that its entry is durable");
}

/// A trail of 1 MB holds about 30 rounds.
fn flood(store: &Store, rounds: std::ops::Range<u64>) {
    for round in rounds {
        let copy = |index| AuditEntry { event: AuditEvent::IssuedCopy, unix_ms: now_ms(), ..entry(index, 0) };
        let audit = (round * 2500..(round + 1) * 2500).map(copy).collect();
        store.commit(&Batch { writes: vec![], audit }).unwrap();
        store.audit().fold().unwrap();
    }
}

/// W2446. Half of the limit holds about 9,000 before compression.
#[test]
fn copies_from_another_node_do_not_push_out_a_nodes_latest_own_entries() {
    for count in [1, 5000, 70_000] {
        let (dir, start_ms) = (tempdir().unwrap(), now_ms() - (1 << 20));
        let store = open(dir.path(), Retention { megabytes: 1, ..Retention::default() });
        record(&store, 0..count, start_ms);
        flood(&store, 0..60);
        let (mut own, copies): (Vec<_>, Vec<_>) =
            search(&store, AuditQuery::default()).into_iter().partition(|it| it.event == AuditEvent::Issued);
        own.sort_by_key(|it| it.unix_ms);
        let latest = Vec::from_iter((count.saturating_sub(5000)..count).map(|index| entry(index, start_ms)));
        assert!(own.ends_with(&latest), "{} of its {count} own entries are left", own.len());
        assert!(own.is_sorted_by(|a, b| a.unix_ms + 1 == b.unix_ms), "its own entries have a hole");
        assert!(copies.len() > 50_000, "only {} copies are left", copies.len());
        assert!(fs::metadata(dir.path().join("store.db")).unwrap().len() < 1_300_000);
    }
}

/// The first of them are stored again behind the second, and the third then take the whole share.
#[test]
fn own_entries_beyond_their_share_would_leave_oldest_first() {
    let (dir, start_ms) = (tempdir().unwrap(), now_ms() - (1 << 20));
    let store = open(dir.path(), Retention { megabytes: 1, ..Retention::default() });
    for (own, rounds) in [(0..1000, 0..16), (1000..2000, 16..36), (2000..22_000, 36..44)] {
        record(&store, own, start_ms);
        flood(&store, rounds);
    }
    let has = |index| search(&store, AuditQuery::default()).contains(&entry(index, start_ms));
    let kept = [has(0), has(1500)];
    keybraid_bugs::open_bug("W3787", "has gone first", || {
        assert!(kept != [true, false], "a later entry has gone first")
    });
}

/// W3783.
#[test]
fn copies_make_no_trail_repeat_an_old_disk() {
    let dir = tempdir().unwrap();
    let store = open(dir.path(), Retention { megabytes: 1, ..Retention::default() });
    store.note_rollback().unwrap();
    flood(&store, 0..60);
    assert_eq!(findings(&[&export(&store)]), []);
}

/// W3780.
#[test]
fn a_new_trail_that_is_found_behind_says_so_unless_a_witness_knew_its_predecessor() {
    let (old, revoked) = (tempdir().unwrap(), BTreeSet::from(["first".to_owned()]));
    let owner = |key_id| Owner { key_id, revoked: &revoked };
    let tip = open(old.path(), Retention::default()).audit().tip(None, owner("first")).unwrap();
    for (shown, is_old) in [(None, true), (Some(tip), false)] {
        let dir = tempdir().unwrap();
        let store = Store::open(dir.path(), &[8; 32], Retention::default()).unwrap().0;
        store.audit().on_found_behind().unwrap();
        store.audit().tip(shown, owner("second")).unwrap();
        store.audit().on_witnessed().unwrap();
        assert_eq!(gaps(&store, AuditQuery::default()).contains(&GapCause::OldDisk), is_old);
    }
}

/// W3782.
#[test]
fn a_machine_with_new_keys_and_the_same_trail_is_no_replacement() {
    let (dir, revoked) = (tempdir().unwrap(), BTreeSet::from(["first".to_owned()]));
    let (store, owner) =
        (open(dir.path(), Retention::default()), |key_id| Owner { key_id, revoked: &revoked });
    let tip = store.audit().tip(None, owner("first")).unwrap();
    store.audit().key_changer().change_to(&[8; 32]).unwrap();
    store.audit().tip(Some(tip), owner("second")).unwrap();
    let mut verifier = Verifier::default();
    assert_eq!(Vec::from_iter(export(&store).iter().flat_map(|block| verifier.check(block))), []);
}

/// L3553. So many later entries follow them that they are outside the machine's own share.
#[test]
fn starts_stops_and_gaps_outlast_older_entries_that_were_fetched_after_them() {
    use GapCause::*;
    let (dir, keep) = (tempdir().unwrap(), Retention { megabytes: 1, ..Retention::default() });
    let (start_ms, yesterday_ms) = (now_ms(), now_ms() - 86_400_000);
    open(dir.path(), keep).note_stop().unwrap();
    drop(open(dir.path(), keep));
    let store = open(dir.path(), keep);
    store.note_rollback().unwrap();
    record(&store, 0..20_000, now_ms() + 1);
    let since = || AuditQuery { since_ms: Some(start_ms), ..AuditQuery::default() };
    let runs = || {
        let query = AuditQuery { events: Some(vec!["started".into(), "stopped".into()]), ..since() };
        let page = store.audit().query(&query).unwrap();
        Vec::from_iter(page.events.into_iter().map(|(_, event)| event))
    };
    let before = runs();
    assert!(before.len() >= 3);
    for page in 0..60 {
        let fetched = (0..2500).map(|index| entry((1 << 20) + page * 2500 + index, yesterday_ms));
        store.audit().add_as_copies(fetched.collect()).unwrap();
    }
    let blocks = export(&store);
    assert!(blocks[0].first > 90_000, "the trail has not turned over");
    assert_eq!(runs(), before);
    let earlier = AuditQuery { id: Some(entry(0, 0).id), until_ms: Some(start_ms), ..since() };
    assert!(gaps(&store, earlier).ends_with(&[Beginning, Crash, OldDisk]));
    assert!(matches!(findings(&[&blocks])[..], [Finding::RolledBack { .. }]));
}
