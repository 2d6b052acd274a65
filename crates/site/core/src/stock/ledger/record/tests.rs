use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::*;
use crate::encoding::encode;
use crate::{KeyId, NodeId, StockId};

/// One key, as some node has it.
#[derive(Clone, Debug)]
enum Copy {
    Stored(Box<Facts>, Age, u8, u8),
    Deed(Box<Deed>),
    Visit(Visit),
    Claim,
}

fn issued(has_token: bool) -> Issued {
    Issued {
        id: KeyId::default(),
        master: "alice".into(),
        slave: "bob".into(),
        retry: has_token.then_some([9; 16]),
    }
}

fn tokens() -> impl Strategy<Value = Vec<[u8; 16]>> {
    prop::sample::subsequence(vec![[1; 16], [2; 16], [3; 16]], 0..=3).prop_shuffle()
}

/// A key's first wrap may have been under a mask, and its later ones not.
fn facts() -> impl Strategy<Value = Facts> {
    let wrap = |earlier| {
        let pad = (
            StockId { source: NodeId(0), destination: NodeId(1), grade: Default::default() },
            KeyId::default(),
        );
        Box::new(Wrap { former_pads: vec![pad; earlier], text: vec![1], ..Wrap::default() })
    };
    (any::<(Option<bool>, [bool; 6])>(), tokens(), prop::option::of(0..3usize)).prop_map(
        move |((has_token, flags), read_under, earlier)| Facts {
            issued: has_token.map(issued),
            revoked: [0; 2],
            refuses_single_path: flags[0],
            is_renewed: flags[1],
            is_in_reply: flags[2],
            is_handed_over: flags[3],
            read_under,
            single_path: flags[4],
            is_hybrid: earlier < Some(1),
            wrap: earlier.map(wrap),
            is_unseen: flags[5],
        },
    )
}

fn copies() -> impl Strategy<Value = Vec<Copy>> {
    let age = (any::<bool>(), 0..4u64, 0..4u64);
    let age = age.prop_map(|(is_issued, micros, lifetime_s)| Age { is_issued, micros, lifetime_s });
    let stored = (facts(), age, 0..4u8, 0..3u8);
    let copy = prop_oneof![
        3 => stored.prop_map(|(facts, age, promise, export)| Copy::Stored(facts.into(), age, promise, export)),
        3 => (facts(), 0..5u8, 0..4u64).prop_map(|(facts, seal, lifetime_s)| {
            let mut deed = Deed::new([seal; 16], facts);
            deed.rider.lifetime_s = lifetime_s;
            Copy::Deed(deed.into())
        }),
        2 => (any::<[bool; 3]>(), tokens()).prop_map(|([single_path, is_sent, is_finished], read_under)| {
            Copy::Visit(Visit { single_path, is_sent, read_under, is_finished })
        }),
        1 => Just(Copy::Claim),
    ];
    prop::collection::vec(copy, 1..6)
}

impl Copy {
    fn record(&self) -> KeyRecord<'_> {
        let promises = [Promise::AsIssued, Promise::Renewed, Promise::Withdrawn, Promise::Unseen];
        let exports = [Export::default(), Export::Refused, Export::Served];
        match self {
            Self::Stored(facts, age, promise, export) => KeyRecord {
                age: *age,
                promise: promises[usize::from(*promise)],
                export: exports[usize::from(*export)],
                ..facts.record()
            },
            Self::Deed(deed) => deed.record(),
            Self::Visit(visit) => visit.record(),
            Self::Claim => {
                let Issued { id, master, slave, .. } = issued(false);
                KeyClaim {
                    id,
                    master,
                    slave,
                    revoked: [0; 2],
                    retry: Some([7; 16]),
                    refuse_single_path: true,
                }
                .record()
            }
        }
    }
}

/// All of it. Its tokens are a set.
fn meaning(record: &KeyRecord) -> Vec<u8> {
    let KeyRecord { owner, stage, promise, export, single_path, refuses_single_path, wrap, age, is_finished } =
        record;
    let stage = (stage.may_be_delivered(), stage.is_handed_over(), BTreeSet::from_iter(stage.tokens()));
    encode(&(owner, stage, promise, export, single_path, refuses_single_path, wrap, age, is_finished))
}

fn merged<'a>(copies: impl IntoIterator<Item = &'a Copy>) -> KeyRecord<'a> {
    copies.into_iter().map(Copy::record).fold(KeyRecord::default(), KeyRecord::merge)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), cases: 2048, ..ProptestConfig::default() })]

    #[test]
    fn copies_merge_to_one_record_in_any_order_and_however_often(
        (copies, shuffled) in copies().prop_flat_map(|it| (Just(it.clone()), Just([it.clone(), it].concat()).prop_shuffle())),
        split in any::<prop::sample::Index>(),
    ) {
        let (first, second) = shuffled.split_at(split.index(shuffled.len()));
        prop_assert_eq!(meaning(&merged(&copies)), meaning(&merged(first).merge(merged(second))));
    }

    #[test]
    fn no_merge_brings_a_key_back_or_shortens_a_known_lifetime(copies in copies(), count in 0..2u32) {
        let revocations = Revocations::from(BTreeMap::from([("bob".into(), count)]));
        let all = merged(&copies);
        prop_assert_eq!(all.why_dead(&revocations), copies.iter().map(|it| it.record().why_dead(&revocations)).max().flatten());
        for one in copies.iter().map(Copy::record) {
            prop_assert!(all.progress() >= one.progress());
            prop_assert!(!one.age.is_issued || all.age.is_issued && all.age.lifetime_s >= one.age.lifetime_s);
        }
    }

    #[test]
    fn a_stored_key_learns_all_that_a_merge_gives(copies in copies()) {
        let mut stored = StoredKey { is_hybrid: true, ..StoredKey::default() };
        copies.iter().for_each(|copy| stored.learn(copy.record()));
        prop_assert_eq!(meaning(&stored.record()), meaning(&KeyRecord { is_finished: false, ..merged(&copies) }));
    }
}
