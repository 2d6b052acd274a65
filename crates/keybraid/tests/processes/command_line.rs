//! The program among signals and pipes.

use std::fs::File;
use std::io::Write;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::*;

#[tokio::test]
async fn sighup_during_the_start_reloads_the_node_once_it_is_up() {
    let deployed = Deployed::bundle();
    let machine = deployed.machine("nodes/west");
    copy_folder(&deployed.dir.join("nodes/west"), &machine);
    // With a pipe for its storage key, the node waits in the middle of its start.
    let key_path = machine.join("storage.key");
    let key = std::fs::read(&key_path).unwrap();
    std::fs::remove_file(&key_path).unwrap();
    assert!(Command::new("mkfifo").arg(&key_path).status().unwrap().success());

    let mut node = deployed.start("node", "nodes/west");
    let mut pipe = File::options().write(true).open(&key_path).unwrap();
    node.signal(Signal::HUP);
    pipe.write_all(&key).unwrap();
    drop(pipe);
    until("it reloads", async || {
        assert!(!node.has_ended());
        std::fs::read_to_string(machine.join("node.log")).unwrap().contains("SIGHUP")
    })
    .await;
    assert!(node.end(Signal::TERM).await.success());
}

#[test]
fn a_command_finishes_when_nobody_reads_its_output() {
    let deployed = Deployed::bundle();
    let enrol =
        ["admin", "--dir", deployed.dir.to_str().unwrap(), "--offline", "enrol", "carol", "--node", "east"];
    for args in [&enrol[..], &["completions", "bash"]] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output = Command::new(KEYBRAID).args(args).stdout(writer).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    App::enrolled(&deployed.dir, "carol");
}

#[test]
fn admin_lists_its_commands_under_headings() {
    let help = keybraid(&["admin", "--help"]).succeeds().stdout;
    let under = |heading| help.split(heading).nth(1).unwrap().split("\n\n").next().unwrap();
    assert!(
        under("\nApplications:").contains("  revoke ") && under("\nCAs:").contains("  trust-ca "),
        "{help}"
    );
    assert!(under("\nOptions:").contains("--dir") && !help.contains("Commands:"), "{help}");
}
