//! A command that is killed, or that cannot write, changes all of the directory or none of it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use keybraid_cluster::IdentityFiles;

use crate::harness::*;

fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    files_under(dir).into_iter().map(|file| (file.clone(), std::fs::read(file).unwrap())).collect()
}

fn admin(program: &[&str], dir: &Path, words: &str) -> Command {
    let mut command = Command::new(program[0]);
    command.args(&program[1..]).args(["admin", "--offline", "--dir"]).arg(dir).args(words.split(' '));
    command
}

/// Kills the command once `is_time` holds, unless it has ended first.
fn kill_when(dir: &Path, words: &str, mut is_time: impl FnMut() -> bool) {
    let mut child = admin(&[KEYBRAID], dir, words).stdout(Stdio::null()).spawn().unwrap();
    while !is_time() && child.try_wait().unwrap().is_none() {
        std::thread::yield_now();
    }
    child.kill().and_then(|()| child.wait()).unwrap();
}

fn with_many_applications() -> Net {
    let names: String = (0..300).map(|n| format!("'app{n}', ")).collect();
    Net::prepare(&chain(3, 20.0).replace("['alice']", &format!("[{names}'alice']")), Default::default())
}

#[test]
fn a_killed_renewal_renews_every_certificate_or_none() {
    let net = with_many_applications();
    let (dir, mut outcomes) = (net.dir(), Vec::new());
    // While it prepares, and then as one key after another is replaced.
    for watched in
        ["scratch.tmp/0", "scratch.tmp/300", "apps/alice.key", "apps/app200.key", "nodes/n1/node.key"]
    {
        let before = contents(dir);
        let path = dir.join(watched);
        kill_when(dir, "renew", || std::fs::read(&path).ok().as_ref() != before.get(&path));
        net.run("admin certs").succeeds();

        let after = contents(dir);
        let keys = before.keys().filter(|path| path.extension() == Some("key".as_ref()));
        let keys: Vec<_> = keys
            .filter(|key| !["storage.key", "mask.key", "authority.key"].iter().any(|it| key.ends_with(it)))
            .collect();
        let renewed = keys.iter().filter(|key| before[**key] != after[**key]).count();
        assert!(after == before || renewed == keys.len(), "{renewed} of {} after {watched}", keys.len());
        for key in keys {
            IdentityFiles { cert: key.with_extension("pem"), key: key.clone() }
                .read()
                .unwrap()
                .credentials()
                .unwrap();
        }
        keybraid_node::check(&net.layout().node("n1").config(), None).unwrap();
        outcomes.push(renewed > 0);
    }
    assert_eq!(outcomes[2..], [true; 3]);
}

#[test]
fn a_killed_restore_leaves_a_whole_directory_or_room_for_another_try() {
    let (net, scratch) = (with_many_applications(), Scratch::new());
    let file = scratch.path().join("backup.tar");
    net.run(&format!("admin backup {}", file.display())).succeeds();
    let restore = format!("admin restore {}", file.display());
    for (watched, n) in ["restoring.tmp/apps", "scratch.tmp", "apps", "apps/alice.key"].into_iter().zip(0..) {
        let dir = scratch.path().join(format!("restored{n}"));
        kill_when(&dir, &restore["admin ".len()..], || dir.join(watched).exists());
        if run_in(&dir, "admin certs").code != Some(0) {
            run_in(&dir, &restore).succeeds();
        }
        assert_eq!(files_under(&dir.join("apps")).len(), files_under(&net.dir().join("apps")).len());
        keybraid_node::check(&dir.join("nodes/n2/node.toml"), None).unwrap();
    }
}

#[test]
fn a_write_that_fails_changes_nothing() {
    let net = Net::prepare(SMALL, Default::default());
    for change in ["add-ca", "renew", "enrol carol --node east", "replace north", "retire-node south"] {
        let (before, mut failures) = (contents(net.dir()), 0);
        // Larger and larger files can be written, so that each in turn is the one to fail.
        for blocks in 0.. {
            let limited = format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" \"$@\"");
            let output = admin(&["sh", "-c", &limited, KEYBRAID], net.dir(), change).output().unwrap();
            if output.status.success() {
                break;
            }
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.code() == Some(2) && message.contains("nothing was changed"), "{message}");
            assert!(contents(net.dir()) == before, "{change} left a trace at {blocks} blocks");
            failures += 1;
        }
        assert!(failures > 2 && contents(net.dir()) != before, "{change}");
    }
}
