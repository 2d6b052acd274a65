use uuid::Uuid;

use super::*;
use crate::host::Pair;

const ID: Uuid = Uuid::from_u128(1);

fn pair(slave: &str) -> Pair {
    Pair { master: "zoe".into(), slave: slave.into() }
}

fn entry(number: u128) -> Entry {
    let (id, pad) = (Uuid::from_u128(number), Uuid::from_u128(number + 100));
    Entry { id, pad, hidden: vec![7; 32].into(), revoked: Some([0, 0]), ..Entry::default() }
}

fn put(entry: Entry) -> Change {
    Change::Put { entries: vec![entry], keep_s: 60 }
}

struct Opened(Connection, Seal);

impl Opened {
    fn table(&self) -> Table<'_> {
        Table::of(&self.0, &self.1).unwrap()
    }

    fn execute_batch(&self, statements: &str) -> rusqlite::Result<()> {
        self.0.execute_batch(statements)
    }
}

fn open(database: Connection, storage_key: &str, is_finalised: bool) -> Opened {
    let seal = Table::prepare(&database, &Sealing::new(storage_key.as_bytes(), is_finalised)).unwrap();
    Opened(database, seal)
}

fn new_book() -> Opened {
    open(Connection::open_in_memory().unwrap(), "own", true)
}

/// `None` if it met a damaged row.
fn apply(database: &Opened, slave: &str, change: Change) -> Option<Vec<Row>> {
    let table = database.table();
    let rows =
        Chapter { table: &table, pair: &pair(slave), peer: "abroad", has_caught_up: true }.apply(change);
    Some(rows.unwrap()).filter(|_| !table.has_lost_a_row.get())
}

/// W678.
#[test]
fn a_row_with_any_column_changed_is_dropped() {
    for damage in [
        "keys SET master = 'zof'",
        "keys SET slave = CAST(x'ff' AS TEXT)",
        "keys SET id = zeroblob(16)",
        "keys SET fate = 2",
        "keys SET until = 0",
        "keys SET pad = zeroblob(16)",
        "keys SET hidden = zeroblob(32)",
        "keys SET hidden = NULL",
        "keys SET expires = 1",
        "keys SET has_twin = 1",
        "keys SET print = 1.5",
        "keys SET run = 0",
        "keys SET was_copied = 1",
        "notes SET slave_revoked = 1",
        "seals SET seal = zeroblob(16)",
        "seals SET seal = NULL",
        "seals SET extension = '{}'",
    ] {
        let database = new_book();
        apply(&database, "alice", put(entry(1))).unwrap();
        database.execute_batch(&format!("UPDATE {damage}")).unwrap();
        let look = || apply(&database, "alice", Change::Look(vec![ID, Uuid::nil()]));
        assert_eq!((look(), look()), (None, Some(Vec::new())), "{damage}");
    }
}

/// K664.
#[test]
fn an_id_belongs_to_the_first_pair_that_has_a_key_under_it() {
    let database = new_book();
    let fate = |slave, change| apply(&database, slave, change).unwrap()[0].fate;
    let void = || Change::Void { ids: vec![ID], keep_s: 60 };
    assert_eq!(fate("carol", void()), Fate::Barred);
    assert_eq!(fate("alice", put(entry(1))), Fate::Held);
    assert_eq!(fate("bob", put(entry(1))), Fate::Barred);
    assert_eq!(fate("bob", void()), Fate::Barred);
    assert_eq!(fate("alice", void()), Fate::Voided);
    assert_eq!(fate("dave", put(entry(1))), Fate::Barred);
}

/// A950. The statements are that release's.
#[test]
fn release_0_3_0_can_take_the_book_back_and_return_it() {
    let database = new_book();
    apply(&database, "alice", put(entry(1))).unwrap();
    database
        .execute_batch("UPDATE clock SET run = run + 1; UPDATE keys SET fate = 1, was_copied = 1")
        .unwrap();
    let old = "INSERT INTO keys VALUES ('zoe', 'alice', ?, 0, (SELECT now FROM clock) + 60, ?, ?, 0, 0, zeroblob(16),
               (SELECT run FROM clock), 0) ON CONFLICT DO UPDATE SET has_twin = 1 WHERE excluded.pad != pad";
    let Entry { id, pad, hidden, .. } = entry(2);
    database.0.execute(old, (id.as_bytes(), pad.as_bytes(), hidden.expose())).unwrap();
    let database = open(database.0, "own", false);
    let rows = apply(&database, "alice", Change::Look(vec![ID, id])).unwrap();
    let found = Vec::from_iter(rows.into_iter().map(|row| (row.fate, row.entry.unwrap())));
    assert_eq!(found, [(Fate::Claimed, entry(1)), (Fate::Stale, Entry { revoked: None, ..entry(2) })]);
}

/// A662.
#[test]
fn a_revocation_owes_a_void_for_each_of_the_earlier_holders_keys() {
    let database = new_book();
    let entries = (1..=1500).map(entry).chain([Entry { revoked: Some([0, 1]), ..entry(1501) }]).collect();
    apply(&database, "alice", Change::Put { entries, keep_s: 60 }).unwrap();
    let table = database.table();
    let earlier = table.tenants().unwrap().remove(0);
    while let ids @ [_, ..] = &table.keys_of(&earlier, 1024).unwrap()[..] {
        assert!(table.evict_abroad(&earlier, ids, 60).unwrap());
    }
    let ([queue], mut owed) = (<[Queue; 1]>::try_from(table.queues().unwrap()).unwrap(), Vec::new());
    while let Some((_, Some(Duty::Void(ids)))) = table.duties(&queue, 0).unwrap().into_iter().next() {
        assert!(!table.settle_voids(&queue.pair, "elsewhere", &ids).unwrap());
        assert!(table.settle_voids(&queue.pair, "abroad", &ids).unwrap());
        owed.extend(ids);
    }
    assert_eq!(owed, Vec::from_iter((1..=1500).rev().map(Uuid::from_u128)));
    assert_eq!(Vec::from_iter(table.tenants().unwrap().iter().map(|it| it.revoked)), [[0, 1]]);
}

/// A991.
#[test]
fn an_acknowledgement_settles_only_the_keys_that_it_names() {
    let (database, ids) = (new_book(), [3, 2, 1].map(Uuid::from_u128));
    let table = database.table();
    table.owe(&pair("alice"), "abroad", &Duty::Void(ids.into()), 60).unwrap();
    assert!(table.settle_voids(&pair("alice"), "abroad", &ids[..2]).unwrap());
    let queue = Queue { pair: pair("alice"), peer: "abroad".into(), calls_peer: true };
    let owed = Vec::from_iter(table.duties(&queue, 0).unwrap().into_iter().filter_map(|(_, duty)| duty));
    assert_eq!(owed, [Duty::Void(ids[2..].into())]);
}

/// L629.
#[tokio::test]
async fn the_clock_does_not_race_after_a_pause() {
    let folder = tempfile::tempdir().unwrap();
    let (book, now) = (Book::new(folder.path(), Sealing::new(b"own", true)), |table: &Table| Ok(table.now));
    book.run(|table| table.owe(&pair("alice"), "abroad", &Duty::End(vec![ID]), 600)).await.unwrap();
    book.run(|_| {
        std::thread::sleep(5 * TICK);
        Ok(())
    })
    .await
    .unwrap();
    let (began, first) = (Instant::now(), book.run(now).await.unwrap());
    for _ in 0..5 {
        let counted = book.run(now).await.unwrap() - first;
        assert!(counted as u64 <= began.elapsed().as_secs() + 1, "{counted} s in {:?}", began.elapsed());
    }
}

/// W678.
#[test]
fn a_row_of_release_0_3_0_is_dropped_if_another_book_has_other_bytes() {
    for (revoked, is_kept) in [(None, false), (Some([0, 0]), true)] {
        let database = new_book();
        let mut rows = apply(&database, "alice", put(Entry { revoked, ..entry(1) })).unwrap();
        rows[0].entry.as_mut().unwrap().hidden.expose_mut()[0] ^= 1;
        apply(&database, "alice", Change::Merge(rows)).unwrap();
        let found = apply(&database, "alice", Change::Look(vec![ID])).unwrap().remove(0).entry;
        assert_eq!(found, is_kept.then(|| entry(1)));
    }
}

#[test]
fn a_repeat_of_a_forgotten_key_is_marked() {
    keybraid_bugs::open_bug("K677", "taken for a new key", || {
        let database = new_book();
        let rows = apply(&database, "alice", put(entry(1))).unwrap();
        database.execute_batch("UPDATE clock SET now = now + 61").unwrap();
        database.table().forget(&pair("alice"), &rows).unwrap();
        let again = apply(&database, "alice", put(Entry { pad: Uuid::max(), ..entry(1) })).unwrap();
        assert!(again[0].entry.as_ref().is_none_or(|entry| entry.has_twin), "it was taken for a new key");
    });
}

#[test]
fn a_void_that_is_repeated_is_stored_once() {
    let (database, duty) = (new_book(), Duty::End(vec![ID]));
    let table = database.table();
    let [_, last] = [(); 2].map(|()| table.owe(&pair("alice"), "abroad", &duty, 60).unwrap());
    assert_eq!(table.duties(&table.queues().unwrap()[0], 0).unwrap(), [(last, Some(duty))]);
}

#[tokio::test]
async fn a_change_of_storage_key_keeps_every_row_and_leaves_nothing_that_the_old_key_opens() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("crossings.db");
    let rows = |sealing: Sealing| {
        let (copy, ids) = (tempfile::tempdir().unwrap(), Change::Look(vec![ID]));
        for name in ["crossings.db", "crossings.db-wal"] {
            let _ = std::fs::copy(folder.path().join(name), copy.path().join(name));
        }
        let database = Connection::open(copy.path().join("crossings.db")).unwrap();
        let seal = Table::prepare(&database, &sealing).unwrap();
        apply(&Opened(database, seal), "alice", ids).unwrap().len()
    };
    let both = || Sealing::new(b"own", true).or_under(Some(b"next"));
    let database = open(Connection::open(&path).unwrap(), "own", true);
    apply(&database, "alice", put(entry(1))).unwrap();
    let wrapped: Vec<u8> = database.0.query_row("SELECT wrapped FROM sealing", [], |row| row.get(0)).unwrap();
    drop(database);
    assert_eq!(rows(both()), 1);

    let book = Book::new(folder.path(), both());
    book.change_storage_key(b"next").await.unwrap();
    assert_eq!([both(), Sealing::new(b"next", true), Sealing::new(b"own", true)].map(rows), [1, 1, 0]);
    for file in std::fs::read_dir(folder.path()).unwrap() {
        let bytes = std::fs::read(file.unwrap().path()).unwrap();
        assert!(!bytes.windows(wrapped.len()).any(|part| part == wrapped));
    }
}

/// W790. The forger makes it look as release 0.3.0 or 0.4.0 would have left it.
#[test]
fn after_finalise_no_row_is_believed_without_the_storage_key() {
    for (forgery, storage_key) in [
        ("UPDATE clock SET run = run + 1; DELETE FROM notes; DELETE FROM seals", "own"),
        ("DROP TABLE notes; DROP TABLE seals; DROP TABLE sealing", "own"),
        ("UPDATE sealing SET wrapped = zeroblob(40)", "own"),
        ("", "another"),
    ] {
        let database = new_book();
        apply(&database, "alice", put(entry(1))).unwrap();
        database.execute_batch(forgery).unwrap();
        let rows = apply(&open(database.0, storage_key, true), "alice", Change::Look(vec![ID]));
        assert_eq!(rows.unwrap_or_default(), [], "{forgery}");
    }
}

/// W790 and K664.
#[test]
fn the_rows_of_release_0_4_0_are_sealed_and_registered_unless_their_checksums_fail() {
    let (database, ids) = (new_book(), [1, 2, 3].map(Uuid::from_u128));
    apply(&database, "alice", Change::Put { entries: [1, 2, 3].map(entry).into(), keep_s: 60 }).unwrap();
    apply(&database, "alice", Change::Void { ids: vec![ids[1]], keep_s: 60 }).unwrap();
    database.execute_batch("DROP TABLE seals; DROP TABLE sealing; DROP TABLE ids").unwrap();
    database.execute_batch("UPDATE keys SET hidden = zeroblob(32) WHERE rowid = 3").unwrap();
    let database = open(open(database.0, "own", false).0, "own", true);
    let rows = apply(&database, "alice", Change::Look(ids.into())).unwrap();
    assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.entry)), [Some(entry(1)), None]);
    let find = |slave| database.table().find_ids(&pair(slave), [0, 0], &ids).unwrap();
    let (own, other, both) = (find("alice"), find("bob"), [ids[0], ids[1]].into());
    assert!(own.seen == both && own.taken.is_empty() && other.taken == both && !other.has_any);
}

/// W790.
#[test]
fn a_print_is_stored_hidden() {
    let (database, print) = (new_book(), Print::of(ID, &vec![1; 32].into()));
    apply(&database, "alice", put(Entry { print: Some(print), ..entry(1) })).unwrap();
    let stored: [u8; 16] = database.0.query_row("SELECT print FROM keys", [], |row| row.get(0)).unwrap();
    assert!(!stored.ends_with(&print.0.to_be_bytes()));
    let rows = apply(&open(database.0, "own", true), "alice", Change::Look(vec![ID])).unwrap();
    assert_eq!(rows[0].entry.as_ref().unwrap().print, Some(print));
}

#[test]
fn a_register_drops_a_damaged_id_and_forgets_an_old_one() {
    for (change, is_damage) in [("ids SET owner = zeroblob(16)", true), ("clock SET now = 61", false)] {
        let database = new_book();
        database.table().list_id(Listing(ID, Owner::of(&pair("alice"), Some([0, 0])), 60)).unwrap();
        database.execute_batch(&format!("UPDATE {change}")).unwrap();
        let table = database.table();
        table.tick().unwrap();
        assert_eq!((table.page_of_ids(0).unwrap().len(), table.has_lost_a_row.get()), (0, is_damage));
    }
}
