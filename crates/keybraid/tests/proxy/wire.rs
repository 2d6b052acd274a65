//! What the proxies put on the wire inside TLS, and what they take from it.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::rig::*;
use crate::tap::{Attack, VICTIM, tap};

/// The node gives one key under one ID throughout. Equal key streams would show an equal key and nonce.
#[tokio::test]
async fn no_key_and_nonce_repeat_across_connections_directions_and_crashes() {
    let mut rig = Rig::new(TAP);
    let (tap, crashes) = (tap(&rig), [&[ALICE][..], &[BOB], &[ALICE, BOB], &[ALICE], &[BOB], &[ALICE, BOB]]);
    for ends in crashes {
        let mut open = [rig.open().await, rig.open().await];
        for _ in 0..2 {
            for [near, far] in &mut open {
                for _ in 0..5 {
                    pass(near, far, &[0; 16]).await;
                    pass(far, near, &[0; 16]).await;
                }
            }
            rig.rekeys(1).await;
        }
        ends.iter().for_each(|end| rig.restart(*end));
    }
    let seen = &tap.lock().unwrap().key_streams;
    assert_eq!(seen.len(), crashes.len() * 40);
    assert_eq!(BTreeSet::from_iter(seen.iter().map(|it| it.1)).len(), seen.len());
    assert!(BTreeSet::from_iter(seen.iter().map(|it| it.0)).len() >= 2 * crashes.len());
}

#[tokio::test]
async fn a_record_that_was_meddled_with_resets_both_applications() {
    let rig = Rig::new(TAP);
    let tap = tap(&rig);
    rig.rekeys(2).await;
    let attacks = [
        Attack::Alter,
        Attack::Relabel,
        Attack::Replay,
        Attack::Drop,
        Attack::Reflect,
        Attack::Transplant,
        Attack::GoBack,
    ];
    for (sender, attack) in [ALICE, BOB].into_iter().flat_map(|sender| attacks.map(|attack| (sender, attack)))
    {
        println!("{attack:?} from {}", NAMES[sender]);
        tap.lock().unwrap().attack = Attack::None;
        // So that a reflected record has the number that is due, both sides have sent as many.
        let open = async || {
            let [mut near, mut far] = rig.open().await;
            pass(&mut far, &mut near, b"!").await;
            if sender == ALICE { [near, far] } else { [far, near] }
        };
        let ([mut from, mut to], judge) =
            (open().await, if attack == Attack::Reflect { sender } else { 1 - sender });
        pass(&mut from, &mut to, VICTIM).await;

        let ([mut from, mut to], before) = (open().await, rig.metric(judge, "bad_records_total").await);
        tap.lock().unwrap().attack = attack;
        from.write_all(VICTIM).await.unwrap();
        assert_eq!(until_reset(&mut to).await, if attack == Attack::Replay { VICTIM } else { b"" });
        assert_eq!(until_reset(&mut from).await, b"");
        rig.until_metric(judge, "bad_records_total", |now| now == before + 1.0).await;
    }
}

#[tokio::test]
async fn truncation_is_never_a_clean_close() {
    let rig = Rig::new(TAP);
    let tap = tap(&rig);
    for (sender, length) in
        [ALICE, BOB].into_iter().flat_map(|sender| (0..=34).map(move |length| (sender, length)))
    {
        let mut ends = rig.open().await;
        tap.lock().unwrap().attack = Attack::Truncate(length);
        ends[sender].write_all(VICTIM).await.unwrap();
        let _ = ends[sender].shutdown().await;
        assert_eq!(until_reset(&mut ends[1 - sender]).await, if length == 34 { VICTIM } else { b"" });
    }
}

#[tokio::test]
async fn forged_certificates_without_the_nodes_key_reach_no_target() {
    let rig = Rig::new(TAP);
    tap(&rig).lock().unwrap().attack = Attack::PassOn;
    let mut near = rig.connect(ACCEPT).await;
    near.write_all(VICTIM).await.unwrap();
    assert_eq!(until_reset(&mut near).await, b"");
    assert!(rig.metric(BOB, "bad_records_total").await >= 1.0);
    assert!(timeout(Duration::from_millis(100), rig.target.accept()).await.is_err());
}
