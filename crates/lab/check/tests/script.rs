//! What a pair of applications does when its nodes are slow or fail.

use keybraid_check::script::{Answer, Call, News, Script, Step};
use keybraid_check::{Digest, Outcome};
use keybraid_core::{Grade, KeyId, MILLISECOND, NodeId, Refusal};
use keybraid_model::Pair;
use uuid::Uuid;

/// It rekeys at 0 s and at 1 s.
fn script(closed_loop_until_s: Option<f64>) -> Script {
    let (from, to, grade) = (NodeId(0), NodeId(1), Grade::default());
    let pair = Pair {
        recovery: [None; 2],
        index: 0,
        from,
        to,
        grade,
        priority: Default::default(),
        key_bits: 256,
        first_due_s: 0.0,
        jitter_s: 0.0,
        seed: 0,
        period_s: 1.0,
        rekeys: 2,
    };
    Script::new(pair, closed_loop_until_s)
}

fn id(number: u128) -> KeyId {
    KeyId(Uuid::from_u128(number))
}

fn key(number: u128) -> Answer {
    Answer::Key { id: id(number), digest: Digest(7), single_path: false, possible_repeat: false }
}

fn steps(script: &mut Script) -> Vec<String> {
    let describe = |step| match step {
        Step::Make(Call::Issue) => "issue".into(),
        Step::Make(Call::Collect(id)) => format!("collect {}", id.0.as_u128()),
        Step::Make(Call::Retry(id)) => format!("retry {}", id.0.as_u128()),
        Step::HangUp => "hang up".into(),
        Step::Tell(News::Unanswered { node, .. }) => format!("node {} is silent", node.0),
        Step::Tell(News::Ended { rekey, .. }) => format!("{:?} after {} ms", rekey.outcome, rekey.wait_ms),
        Step::Tell(News::Collected(id, _)) => format!("collected {}", id.0.as_u128()),
    };
    std::iter::from_fn(|| script.take_step()).map(describe).collect()
}

fn wake(script: &mut Script, at_ms: u64) -> Vec<String> {
    assert_eq!(script.wake_at(), Some(at_ms * MILLISECOND));
    script.wake(at_ms * MILLISECOND);
    steps(script)
}

fn answer(script: &mut Script, at_ms: u64, call: Call, answer: Answer) -> Vec<String> {
    script.answered(at_ms * MILLISECOND, call, answer);
    steps(script)
}

#[test]
fn a_master_hangs_up_after_a_second_and_a_slave_never_does() {
    let script = &mut script(None);
    assert_eq!(wake(script, 0), ["issue"]);
    assert_eq!(wake(script, 1000), ["hang up", "node 0 is silent", "Failed after 1000 ms", "issue"]);
    assert_eq!(answer(script, 1010, Call::Issue, key(1)), ["collect 1"]);
    assert_eq!(wake(script, 2010), ["node 1 is silent", "Failed after 1010 ms"]);
    assert!(script.is_busy());
    assert_eq!(answer(script, 9000, Call::Collect(id(1)), key(1)), ["collected 1"]);
    assert!(!script.is_busy() && script.wake_at().is_none());
}

#[test]
fn a_lost_key_does_not_hide_the_next_that_is_owed() {
    let (script, gone) = (&mut script(None), || Answer::Failed("400".into()));
    wake(script, 0);
    answer(script, 1, Call::Issue, key(1));
    assert_eq!(answer(script, 900, Call::Collect(id(1)), gone()), ["Failed after 900 ms"]);
    wake(script, 1000);
    answer(script, 1001, Call::Issue, key(2));
    answer(script, 1002, Call::Collect(id(2)), Answer::Refused(None));
    assert_eq!(wake(script, 1150), ["retry 1"]);
    answer(script, 1151, Call::Retry(id(1)), gone());
    assert_eq!(wake(script, 1401), ["retry 2"]);
    assert_eq!(answer(script, 1402, Call::Retry(id(2)), key(2)), ["collected 2", "retry 1"]);
    assert_eq!(wake(script, 2402), ["node 1 is silent"]);
}

#[test]
fn a_closed_loop_pauses_only_after_trouble() {
    let script = &mut script(Some(0.03));
    wake(script, 0);
    script.answered(MILLISECOND, Call::Issue, Answer::Refused(Some(Refusal::Quota)));
    let Some(Step::Tell(News::Ended { rekey, cause, .. })) = script.take_step() else {
        panic!("it did not end")
    };
    assert_eq!((rekey.outcome, rekey.refusal), (Outcome::Refused, Some(Refusal::Quota)));
    assert_eq!(cause.as_deref(), Some("enc_keys: 503 quota"));
    wake(script, 21);
    answer(script, 22, Call::Issue, key(1));
    assert_eq!(answer(script, 23, Call::Collect(id(1)), key(1)), ["Served after 2 ms"]);
    wake(script, 23);
    answer(script, 30, Call::Issue, Answer::Silence);
    assert_eq!(script.wake_at(), None);
}
