//! A revocation does not wait for a whole edition (P195). Here the test holds the directory's lock, as making one does.

use std::fs::File;
use std::io::Write;
use std::process::{Child, Command, Stdio};

use super::deltas::large;
use super::*;

fn lock(net: &Running) -> File {
    let file = File::open(net.dir().join("edit.lock")).unwrap();
    file.lock().map(|()| file).unwrap()
}

fn begin(net: &Running, words: &[&str]) -> Child {
    command(net, words).spawn().unwrap()
}

fn command(net: &Running, words: &[&str]) -> Command {
    let mut command = Command::new(KEYBRAID);
    command.arg("admin").args(words).arg("--dir").arg(net.dir()).stdin(Stdio::piped());
    command
}

/// Returns once the nodes have nothing but the directory's last edition.
async fn until_taken_in(net: &Running) {
    let id = last_edition(net.dir()).0.id().to_owned();
    for node in NODES {
        until("it is taken in", async || net.report(node).await.revision.editions == [id.clone()]).await;
        until("it awaits nothing", async || !net.has_alarm(node, AlarmKind::ConfigBehind).await).await;
    }
}

#[tokio::test]
async fn a_revocation_holds_at_once_and_is_taken_in_by_the_next_change_even_if_its_command_is_killed() {
    let mut net = large().await;
    for (times, next) in (1..).zip([None, Some("cap app1 1000"), Some("drain north"), Some("sync")]) {
        let (carol, held) = (App::enrolled(net.dir(), "carol"), lock(&net));
        until("she is let in", async || is_admitted(&carol).await).await;
        let mut revoke = begin(&net, &["revoke", "carol"]);
        until("she is shut out", async || !is_admitted(&carol).await).await;
        assert!(!net.has_alarm("east", AlarmKind::ConfigConflict).await);
        if let Some(next) = next {
            revoke.kill().and_then(|()| revoke.wait()).unwrap();
            drop(held);
            run_in(net.dir(), &format!("admin {next}")).succeeds();
        } else {
            drop(held);
            assert!(revoke.wait().unwrap().success());
        }
        assert_eq!(last_edition(net.dir()).0.revocations.applications["carol"], times, "{next:?}");
        until_taken_in(&net).await;
        run_in(net.dir(), "admin enrol carol --node east").succeeds();
        net.kill("east").await;
        net.revive("east");
        Pair::enrolled(net.dir(), "alice", "carol").rekey().await;
        assert!(!is_admitted(&carol).await);
    }
}

#[tokio::test]
async fn in_a_stream_a_revocation_overtakes_only_the_changes_to_others() {
    let net = large().await;
    let ([bob, carol], held) = (["bob", "carol"].map(|name| App::enrolled(net.dir(), name)), lock(&net));
    let mut stream = begin(&net, &["batch", "-"]);
    let lines = "cap bob 1000\nrevoke bob\nrevoke carol\nenrol carol --node east\n";
    stream.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
    until("she is shut out", async || !is_admitted(&carol).await).await;
    assert!(is_admitted(&bob).await);
    drop(held);
    assert!(stream.wait().unwrap().success() && !is_admitted(&bob).await);
    until_taken_in(&net).await;
    Pair::enrolled(net.dir(), "alice", "carol").rekey().await;
}

#[tokio::test]
async fn a_revocation_goes_ahead_before_a_whole_edition_has_its_sorted_copy() {
    let net = large().await;
    let path = net.dir().join("edition/lookup");
    let before = std::fs::read(&path).unwrap();
    ["admin enrol dave --node east", "admin sync"]
        .iter()
        .for_each(|words| _ = run_in(net.dir(), words).succeeds());
    std::fs::write(path, before).unwrap();
    let (dave, held) = (App::enrolled(net.dir(), "dave"), lock(&net));
    assert!(is_admitted(&dave).await);
    let mut revoke = begin(&net, &["revoke", "dave"]);
    until("he is shut out", async || !is_admitted(&dave).await).await;
    drop(held);
    assert!(revoke.wait().unwrap().success());
}

#[track_caller]
fn assert_fails_and_names_carol(command: Child) {
    let output = command.wait_with_output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Outcome { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
        .fails(1, r#"the revocations of ["carol"] went ahead"#);
}

/// W2160.
#[tokio::test]
async fn a_stream_that_fails_names_the_revocation_that_has_gone_ahead() {
    let net = large().await;
    let (carol, held) = (App::enrolled(net.dir(), "carol"), lock(&net));
    until("she is let in", async || is_admitted(&carol).await).await;
    let mut stream = command(&net, &["batch", "-"]).stderr(Stdio::piped()).spawn().unwrap();
    stream.stdin.take().unwrap().write_all(b"enrol dave --node nowhere\nrevoke carol\n").unwrap();
    until("she is shut out", async || !is_admitted(&carol).await).await;
    drop(held);
    assert_fails_and_names_carol(stream);
    run_in(net.dir(), "admin enrol dave --node nowhere").fails(2, "nowhere");
}

/// W2160.
#[tokio::test]
async fn so_does_a_lone_revocation() {
    let net = large().await;
    let (carol, held) = (App::enrolled(net.dir(), "carol"), lock(&net));
    until("she is let in", async || is_admitted(&carol).await).await;
    let revoke = command(&net, &["revoke", "carol"]).stderr(Stdio::piped()).spawn().unwrap();
    until("she is shut out", async || !is_admitted(&carol).await).await;
    std::fs::write(keybraid_cluster::Layout::new(net.dir()).unwrap().map(), "[").unwrap();
    drop(held);
    assert_fails_and_names_carol(revoke);
}
