//! Decides when a key's changes are [stored](super::storage).

use super::{Ledger, pages};
use crate::env::Env;
use crate::journal::Records;
use crate::wire::{AFTER_0_4, StockId};
use crate::{KeyId, Micros};

const KEYS_PER_LAZY_COMMIT: usize = 1024;

impl Ledger {
    /// Has the next commit store all that is known of a key, if it is here.
    pub(super) fn store_alone(&mut self, env: &mut Env, stock: StockId, untagged: KeyId) {
        if let Some(held) = self.accounts.get_mut(stock, untagged) {
            held.has_own_record |=
                !env.config.topology.allows(AFTER_0_4) || !pages::can_hold(stock, untagged, &held.stored);
            // Only this stores a new token or pads.
            held.order_ties(env, (stock, untagged));
            if held.has_own_record {
                held.put_record(env, (stock, untagged));
            } else {
                self.storage.touch((stock, untagged));
                self.storage.hurry();
            }
            // Its reading, or its owner, may be news from another node.
            let is_read_here = held.stored.stage.is_read() && stock.destination == env.me();
            held.stored.issued.clone().filter(|_| is_read_here).inspect(|key| self.read.add_if_new(key));
            self.storage.keys_changed += 1;
            self.note_if_unowned(env, (stock, untagged));
            self.tell_deed(env, stock, untagged);
        }
    }

    /// Records erasures, and what has become of each key since it was bound.
    pub fn store_changes(&mut self, env: &mut Env) {
        self.unstored.sort_unstable();
        self.unstored.dedup();
        for (stock, untagged) in std::mem::take(&mut self.unstored) {
            self.store_alone(env, stock, untagged);
        }
        self.storage.store(env, &self.accounts);
        self.storage.keys_changed = 0;
    }

    /// The same as a run ends, after which no tick would erase its finished keys.
    pub fn store_all(&mut self, env: &mut Env) {
        self.store_changes(env);
        self.retries.store(env);
        self.storage.store_in_pages(env, &self.accounts);
        self.store_running_time(env, true);
    }

    /// Call in each turn, so that no lazy commit has a whole backlog's writes.
    pub fn commit_in_parts(&mut self, env: &mut Env) {
        if self.storage.keys_changed + self.unstored.len() >= KEYS_PER_LAZY_COMMIT {
            self.store_changes(env);
            env.journal.hurry();
        }
        self.storage.rewrite_due(env, &self.accounts);
    }

    /// Call on each poll, with the machine's copy of the records if it keeps one.
    pub fn pack_idle_pages(&mut self, now: Micros, records: Option<&Records>) {
        self.packing.step(now, &mut self.accounts, records);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::pages::id_at;
    use super::super::{Ending, HeldKey, StoredKey, TagKey};
    use super::*;
    use crate::stock::Preload;
    use crate::{Grade, IssueRequest, NodeId, Priority, Secret, journal};

    const GRADE: Grade = Grade { priority: Priority::Normal, shielded: false };
    const STOCK: StockId = StockId { source: NodeId(0), destination: NodeId(0), grade: GRADE };

    type Disk = journal::Records;

    fn bind(ledger: &mut Ledger, env: &mut Env, serials: std::ops::Range<u64>) {
        let tag_key = TagKey::random(env);
        let key = |serial: u64| {
            let stored = StoredKey::new(env.random_secret(16), &tag_key, serial.is_multiple_of(3));
            let paths = [([NodeId(serial as u16 / 5)].into(), 16)].into();
            (id_at(STOCK, serial), StoredKey { paths, ..stored })
        };
        let keys = serials.map(key).collect();
        let _ = ledger.bind(env, STOCK, keys, ());
    }

    fn commit(env: &mut Env, disk: &mut Disk, standby: &mut Preload) {
        for (name, value) in std::mem::take(&mut env.journal).into_batch().writes {
            standby.on_write(&name);
            _ = if let Some(value) = value { disk.insert(name, value.into()) } else { disk.remove(&name) };
        }
    }

    fn keys(ledger: &Ledger) -> Vec<(KeyId, Secret)> {
        let entries = ledger.accounts.values().flat_map(|account| account.entries.iter());
        entries.map(|(id, held)| (*id, crate::encoding::encode_secret(&held.stored))).collect()
    }

    /// Each key's own, at both ends.
    fn sums(ledger: &mut Ledger) -> [Vec<u128>; 2] {
        let account = ledger.account(STOCK);
        [true, false].map(|is_source| {
            let mut sums = super::super::Sums::new(account);
            while !sums.is_whole() {
                sums.extend(account, is_source, 50);
            }
            assert_eq!(sums.count(&(0..u64::MAX)), account.entries.len());
            (0..account.end()).map(|serial| sums.sum(&(serial..serial + 1))).collect()
        })
    }

    fn reload(env: &mut Env, disk: &Disk) -> Ledger {
        Preload::default().take(env.me(), disk).unwrap()
    }

    #[test]
    fn many_keys_share_a_record() {
        let (mut env, mut ledger, mut disk) = (Env::for_tests(), Ledger::default(), Disk::new());
        bind(&mut ledger, &mut env, 0..640);
        commit(&mut env, &mut disk, &mut Preload::default());
        assert_eq!(disk.len(), 11);
        assert_eq!(keys(&reload(&mut env, &disk)).len(), 640);
    }

    #[test]
    fn a_standby_loads_a_backlog_in_short_steps_and_leaves_none_for_the_takeover() {
        let (mut env, mut disk, mut standby) = (Env::for_tests(), Disk::new(), Preload::default());
        bind(&mut Ledger::default(), &mut env, 0..10_240);
        commit(&mut env, &mut disk, &mut standby);
        let steps = std::iter::successors(Some(0), |now| {
            Some(standby.step(*now, NodeId(0), Some(&disk))).filter(|next| *next < u64::MAX)
        });
        assert_eq!(steps.count(), 10);
        assert_eq!(keys(&standby.take(NodeId(0), &Disk::new()).unwrap()).len(), 10_240);
    }

    #[test]
    fn a_standby_that_misses_its_partner_loads_the_newest_keys_while_it_waits() {
        let (mut env, mut disk, mut standby) = (Env::for_tests(), Disk::new(), Preload::default());
        let mut ledger = Ledger::default();
        standby.step(0, NodeId(0), Some(&disk));
        for (now, loaded) in [(10, 64), (20, 128)] {
            bind(&mut ledger, &mut env, loaded - 64..loaded);
            commit(&mut env, &mut disk, &mut standby);
            standby.expect_start(now);
            let next = standby.step(now, NodeId(0), Some(&disk));
            assert_eq!((next, keys(standby.ledger().unwrap()).len() as u64), (now + 1, loaded - 64));
            standby.step(next, NodeId(0), Some(&disk));
            assert_eq!(keys(standby.ledger().unwrap()).len() as u64, loaded);
        }
    }

    fn issue(ledger: &mut Ledger, env: &mut Env, id: KeyId, token: Option<u8>) {
        let (master, slave) = (format!("master-{}", id.serial()).into(), "slave".into());
        let request = IssueRequest {
            retry: token.map(|it| [it; 16]),
            grade: GRADE,
            ..IssueRequest::new(master, slave, NodeId(0))
        };
        let _ = ledger.issue(env, &request, &[id]);
    }

    fn set_protocol(env: &mut Env, protocol: u32) {
        std::sync::Arc::make_mut(&mut env.config.topology).protocol = Some(protocol);
    }

    #[test]
    fn a_commit_of_many_issues_is_one_small_record_once_release_0_4_0_is_shut_out() {
        for (protocol, records) in [(AFTER_0_4 - 1, 50 + 2), (AFTER_0_4, 1)] {
            let (mut env, mut ledger) = (Env::for_tests(), Ledger::default());
            set_protocol(&mut env, protocol);
            bind(&mut ledger, &mut env, 0..100);
            env.journal = Default::default();
            (0..100).for_each(|n| {
                issue(&mut ledger, &mut env, id_at(STOCK, n.into()), (n % 2 == 0).then_some(n))
            });
            ledger.store_owners(&mut env);
            let writes = std::mem::take(&mut env.journal).into_batch().writes;
            assert_eq!(writes.len(), records);
            let logs = writes.iter().filter(|(name, _)| Preload::log_names().contains(name));
            assert!(logs.flat_map(|(_, log)| log).all(|log| protocol == AFTER_0_4 && log.len() < 100 * 50));
        }
    }

    #[test]
    fn an_idle_page_is_in_memory_once_and_a_look_at_it_changes_nothing() {
        let (mut env, mut ledger, mut disk) = (Env::for_tests(), Ledger::default(), Disk::new());
        bind(&mut ledger, &mut env, 0..640);
        (0..640).for_each(|n| issue(&mut ledger, &mut env, id_at(STOCK, n), Some(n as u8)));
        ledger.store_all(&mut env);
        commit(&mut env, &mut disk, &mut Preload::default());
        let before = keys(&ledger);
        (0..25).for_each(|tick| ledger.pack_idle_pages(tick * 200 * crate::MILLISECOND, Some(&disk)));
        assert_eq!(disk.values().filter(|page| std::sync::Arc::strong_count(page) == 2).count(), 10);
        sums(&mut ledger);
        assert!((0..25).all(|_| ledger.account(STOCK).entries.age().is_empty()), "a comparison unpacks none");
        assert_eq!(keys(&ledger), before);
    }

    #[test]
    fn a_standby_packs_a_page_as_it_loads_it_if_every_key_has_been_read() {
        let (mut env, mut ledger, mut disk) = (Env::for_tests(), Ledger::default(), Disk::new());
        bind(&mut ledger, &mut env, 0..640);
        (0..640).for_each(|n| issue(&mut ledger, &mut env, id_at(STOCK, n), Some(n as u8)));
        (0..600).for_each(|n| _ = ledger.on_read_under(STOCK, id_at(STOCK, n), [1; 16]));
        ledger.store_all(&mut env);
        commit(&mut env, &mut disk, &mut Preload::default());
        let loaded = reload(&mut env, &disk);
        assert_eq!(disk.values().filter(|page| std::sync::Arc::strong_count(page) == 2).count(), 9);
        assert_eq!(keys(&loaded), keys(&ledger));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// One run, which is finalised at some point. Its idle pages are packed, and a standby follows it.
        #[test]
        fn each_commit_leaves_what_the_ledger_has_and_each_tick_no_finished_key(
            steps in prop::collection::vec((0..12u8, 0..150u64), 1..150), finalised_at in 0..40usize,
        ) {
            let (mut env, mut ledger, mut disk) = (Env::for_tests(), Ledger::default(), Disk::new());
            let (mut next, mut gone, mut standby) = (200, Vec::new(), Preload::default());
            for (turn, (step, number)) in steps.into_iter().enumerate() {
                set_protocol(&mut env, AFTER_0_4 - u32::from(turn < finalised_at));
                let id = id_at(STOCK, next - 1 - number);
                let (key, is_ready) = ledger.get(STOCK, id).map(|it| (it.stored.key.clone(), !it.may_be_issued())).unwrap_or_default();
                match step {
                    0 => bind(&mut ledger, &mut env, std::mem::replace(&mut next, id.serial() + 1 + 2 * number)..next),
                    1..=3 if is_ready && key.is_some() => issue(&mut ledger, &mut env, id, (step > 1).then_some(turn as u8)),
                    4 if !is_ready => _ = ledger.on_read_under(STOCK, id, [number as u8; 16]),
                    5 => {
                        gone.extend(key);
                        ledger.finish(&mut env, STOCK, id, Ending::Reported);
                    }
                    6 if is_ready => {
                        gone.extend(key);
                        ledger.drop_bytes(&mut env, STOCK, id);
                    }
                    7 => ledger.mark_single_path(&mut env, STOCK, id),
                    8 => {
                        let held = |ledger: &Ledger| {
                            let entries = ledger.accounts.values().flat_map(|account| account.entries.values());
                            (keys(ledger), crate::encoding::encode(&Vec::from_iter(entries.map(HeldKey::unstored))))
                        };
                        let (before, unpacked_sums) = (held(&ledger), sums(&mut ledger));
                        for _ in 0..20 {
                            env.now += crate::SECOND;
                            ledger.pack_idle_pages(env.now, Some(&disk).filter(|_| number % 2 == 0));
                        }
                        prop_assert_eq!(unpacked_sums, sums(&mut ledger));
                        prop_assert_eq!(before, held(&ledger));
                    }
                    9.. => {
                        env.now += number * 10 * crate::MILLISECOND;
                        ledger.store_changes(&mut env);
                        if step == 9 {
                            ledger.storage.tick(&mut env, &ledger.accounts);
                        }
                        commit(&mut env, &mut disk, &mut standby);
                        prop_assert_eq!(keys(&reload(&mut env, &disk)), keys(&ledger));
                        standby.step(env.now, env.me(), Some(&disk));
                        if step == 10 {
                            standby.finish(env.me(), &disk).unwrap();
                            prop_assert_eq!(keys(standby.ledger().unwrap()), keys(&ledger));
                        }
                        let has = |value: &Secret, key: &Secret| value.expose().windows(16).any(|it| it == key.expose());
                        prop_assert!(step != 9 || !gone.iter().any(|key| disk.values().any(|value| has(value, key))));
                        let held = ledger.accounts.values().flat_map(|it| it.entries.values()).flat_map(|it| &it.stored.key);
                        let logs = || disk.range(Preload::log_names());
                        prop_assert!(!held.chain(&gone).any(|key| logs().any(|(_, log)| has(log, key))));
                    }
                    _ => {}
                }
            }
            ledger.store_all(&mut env);
            commit(&mut env, &mut disk, &mut standby);
            prop_assert_eq!(disk.range(Preload::log_names()).count(), 0);
        }

        #[test]
        fn the_disk_holds_just_the_keys_that_the_ledger_does(steps in prop::collection::vec((0..8u8, 0..40u64), 1..60)) {
            let (mut env, mut ledger, mut disk) = (Env::for_tests(), Ledger::default(), Disk::new());
            let (mut next, mut gone, mut standby) = (50, Vec::new(), Preload::default());
            for (step, number) in steps {
                let id = id_at(STOCK, next - 1 - number);
                let key = ledger.get(STOCK, id).and_then(|held| held.stored.key.clone());
                match step {
                    0 | 1 => bind(&mut ledger, &mut env, std::mem::replace(&mut next, id.serial() + 1 + 2 * number)..next),
                    2 | 3 => {
                        gone.extend(key);
                        ledger.finish(&mut env, STOCK, id, Ending::Unused);
                    }
                    4 => {
                        ledger.on_collected(STOCK, id);
                        ledger.store_alone(&mut env, STOCK, id);
                    }
                    5 => {
                        gone.extend(key);
                        ledger.restore(&mut env, STOCK, id, StoredKey::default());
                    }
                    6 => {
                        gone.extend(key);
                        ledger.drop_bytes(&mut env, STOCK, id);
                    }
                    _ => {
                        ledger.store_all(&mut env);
                        commit(&mut env, &mut disk, &mut standby);
                        env.now += number * 100 * crate::MILLISECOND;
                        standby.step(env.now, env.me(), Some(&disk));
                        let reloaded = reload(&mut env, &disk);
                        prop_assert_eq!(keys(&reloaded), keys(&std::mem::replace(&mut ledger, reload(&mut env, &disk))));
                        let stored = || disk.values().flat_map(|value| value.expose().windows(16));
                        prop_assert!(gone.iter().all(|key| stored().all(|bytes| bytes != key.expose())));
                    }
                }
            }
            prop_assert_eq!(keys(&standby.take(env.me(), &disk).unwrap()), keys(&reload(&mut env, &disk)));
        }
    }
}
