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

fn new_book() -> Connection {
    let database = Connection::open_in_memory().unwrap();
    Table::prepare(&database).unwrap();
    database
}

/// `None` if it met a damaged row.
fn apply(database: &Connection, slave: &str, change: Change) -> Option<Vec<Row>> {
    let table = Table::of(database).unwrap();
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
        "notes SET sum = zeroblob(8)",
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
    database.execute(old, (id.as_bytes(), pad.as_bytes(), hidden.expose())).unwrap();
    Table::prepare(&database).unwrap();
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
    let table = Table::of(&database).unwrap();
    let earlier = table.tenants().unwrap().remove(0);
    while let ids @ [_, ..] = &table.keys_of(&earlier).unwrap()[..] {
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
    let table = Table::of(&database).unwrap();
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
    let (book, now) = (Book::new(folder.path()), |table: &Table| Ok(table.now));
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
        Table::of(&database).unwrap().forget(&pair("alice"), &rows).unwrap();
        let again = apply(&database, "alice", put(Entry { pad: Uuid::max(), ..entry(1) })).unwrap();
        assert!(again[0].entry.as_ref().is_none_or(|entry| entry.has_twin), "it was taken for a new key");
    });
}

#[test]
fn a_void_that_is_repeated_is_stored_once() {
    let (database, duty) = (new_book(), Duty::End(vec![ID]));
    let table = Table::of(&database).unwrap();
    let [_, last] = [(); 2].map(|()| table.owe(&pair("alice"), "abroad", &duty, 60).unwrap());
    assert_eq!(table.duties(&table.queues().unwrap()[0], 0).unwrap(), [(last, Some(duty))]);
}
