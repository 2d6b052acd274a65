//! What a log collector gets: a trail that it can follow, and alarms with fields.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::*;

/// Whole ones only, since the file may be growing.
fn lines(path: &Path) -> Vec<Value> {
    let text = fs::read_to_string(path).unwrap();
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap_or_else(|_| panic!("{line}"))).collect()
}

#[tokio::test]
async fn a_followed_trail_has_each_entry_once_through_restarts_of_both_ends_and_goes_on_after_a_lost_disk() {
    let mut net = Net::start(SMALL).await;
    let (mut pair, [dir, cursor, out]) = (net.pair(), ["", "cursor", "out"].map(|name| net.dir().join(name)));
    let export = format!("audit export --dir {} --node west --cursor {}", dir.display(), cursor.display());
    let follow = format!("{KEYBRAID} {export} --follow --log error");
    let follow = || Daemon::start(&Vec::from_iter(follow.split(' ')), &out);
    let mut rekey_and_see_it = async || {
        let id = pair.issue().await.0.id.to_string();
        until("the key is exported", async || fs::read_to_string(&out).unwrap().contains(&id)).await;
    };

    let follower = follow();
    rekey_and_see_it().await;
    assert!(follower.end(Signal::TERM).await.success());
    let follower = follow();
    rekey_and_see_it().await;
    net.kill("west");
    net.restart("west");
    rekey_and_see_it().await;
    assert!(follower.end(Signal::TERM).await.success());
    lines(&out).iter().fold(0, |next, block| {
        assert_eq!(block["first"], next);
        next + block["entries"].as_array().unwrap().len()
    });
    let (ca, file) = (net.layout().ca(), out.to_str().unwrap());
    keybraid(&["audit", "verify", "--allow-partial", "--ca", ca.to_str().unwrap(), file]).succeeds();

    let follower = follow();
    net.kill("west");
    fs::remove_dir_all(net.layout().node("west").data()).unwrap();
    net.restart("west");
    rekey_and_see_it().await;
    assert!(follower.end(Signal::TERM).await.success());
    assert_eq!(lines(&out).iter().filter(|block| block["first"] == 0).count(), 2);

    fs::write(&cursor, "my notes").unwrap();
    keybraid(&Vec::from_iter(export.split(' '))).fails(2, "is not a cursor");
    assert_eq!(fs::read_to_string(&cursor).unwrap(), "my notes");
}

/// S370. A limit on the file's size ends the export at a chosen byte.
#[tokio::test]
async fn an_export_that_crashes_in_the_middle_of_a_line_resumes_to_a_file_that_verifies() {
    let net = Net::start(SMALL).await;
    let (mut pair, [dir, cursor, out]) = (net.pair(), ["", "cursor", "out"].map(|name| net.dir().join(name)));
    let export = format!("audit export --dir {} --node west", dir.display());
    let (mut ids, mut whole) = (Vec::new(), String::new());
    for _ in 0..4 {
        ids.push(pair.issue().await.0.id.to_string());
        whole = keybraid(&Vec::from_iter(export.split(' '))).stdout;
    }
    let append = |prefix: &str| {
        let line = format!("{prefix} {KEYBRAID} {export} --cursor {} >>{}", cursor.display(), out.display());
        std::process::Command::new("sh").args(["-c", &line]).output().unwrap().status.success()
    };
    let (ca, file) = (net.layout().ca(), out.to_str().unwrap());
    let verify = || keybraid(&["audit", "verify", "--allow-partial", "--ca", ca.to_str().unwrap(), file]);

    // The limit must leave room for the draft.
    fs::write(&out, " ".repeat(1 << 20)).unwrap();
    let in_third_line = (1 << 20) + whole.match_indices('\n').nth(1).unwrap().0 + 100;
    assert!(!append(&format!("prlimit --core=0 --fsize={in_third_line}")));
    verify().fails(2, "line 3");
    assert!(append(""));
    verify().succeeds();
    let found =
        keybraid(&["audit", "query", "--json", "--ca", ca.to_str().unwrap(), "--export", file]).stdout;
    assert!(ids.iter().all(|id| found.matches(id).count() == 1), "{found}");

    // S735. It may be torn within a character, or by a power cut.
    for torn in [&b"{\"node\":\"b\xc3"[..], b"{\"node\0\0\0"] {
        fs::write(&out, [torn, b"\n", whole.as_bytes()].concat()).unwrap();
        verify().succeeds();
    }

    // W1300. The next run may write a new file, or the first may be rotated within a part.
    let (second_line, third_line) = (whole.find('\n').unwrap() + 1, in_third_line - (1 << 20) - 99);
    let other = keybraid(&Vec::from_iter(export.replace("west", "east").split(' '))).stdout;
    let check = |texts: &[&str]| {
        let files = Vec::from_iter((0..texts.len()).map(|number| format!("{file}.{number}")));
        files.iter().zip(texts).for_each(|(file, text)| fs::write(file, text).unwrap());
        ["verify --allow-partial", "query --export"].map(|verb| {
            let line = format!("audit {verb} {} --ca {}", files.join(" "), ca.display());
            keybraid(&Vec::from_iter(line.split(' '))).code == Some(0)
        })
    };
    for end in [50, second_line, third_line, third_line + 50] {
        assert_eq!(check(&[&whole[..end], &whole]), [true; 2], "{end}");
        assert_eq!(check(&[&whole[..end], &other, &whole[..second_line], &whole]), [true; 2], "{end}");
        assert_eq!(check(&[&whole[..end], &other]), [false; 2], "nothing repeats the first {end} bytes");
    }
    assert_eq!(check(&[&whole[..third_line], &whole[third_line..]]), [true; 2]);
    assert_eq!(check(&[&whole[..second_line], &whole[third_line..]]), [false; 2]);

    // A torn line that is not written again is still a gap.
    let tear = |(number, line): (usize, &str)| format!("{}\n", if number == 1 { &line[..100] } else { line });
    fs::write(&out, String::from_iter(whole.lines().enumerate().map(tear))).unwrap();
    assert_eq!(verify().code, Some(1));
}

#[tokio::test]
async fn an_alarm_has_fields_in_the_log_as_it_comes_and_as_it_goes() {
    let mut net = Net::start(SMALL).await;
    net.kill("west");
    let (config, log) = (net.layout().node("west").config(), net.dir().join("json.log"));
    let _west = Daemon::start(
        &[KEYBRAID, "node", "--log-format", "json", "--config", config.to_str().unwrap()],
        &log,
    );
    let is_logged = |raised: bool| {
        let fields = |line: &Value| json!(["alarm", "raised", "machine", "node"].map(|field| &line[field]));
        lines(&log).iter().any(|line| fields(line) == json!(["peer-down", raised, "west", "north"]))
    };
    net.kill("north");
    until("it is raised", async || is_logged(true)).await;
    net.restart("north");
    until("it is cleared", async || is_logged(false)).await;
}
