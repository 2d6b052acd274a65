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

/// Runs a short scenario with one pair, from `west` to `to`.
fn run_scenario(command: &str, network: &str, to: &str, rest: &str) -> Outcome {
    let scratch = Scratch::new();
    let (traffic, path) =
        (format!("traffic = [{{ from = 'west', to = '{to}', pairs = 1 }}]"), scratch.path().join("s.toml"));
    std::fs::write(scratch.path().join("n.toml"), network).unwrap();
    std::fs::write(&path, format!("network = 'n.toml'\nhead_start_s = 3\nduration_s = 2\n{traffic}\n{rest}"))
        .unwrap();
    keybraid(&[command, path.to_str().unwrap()])
}

#[test]
fn a_fault_that_could_not_happen_is_refused() {
    let cut = "fault = [{ at_s = 1, kind = 'link-cut', link = ['west', 'north'], for_s = 0 }]";
    run_scenario("simulate", SMALL, "east", cut).fails(2, "longer than 0 s");
    let kill = "fault = [{ at_s = 1, kind = 'node-kill', node = 'west', machine = 'standby' }]";
    run_scenario("simulate", SMALL, "east", kill).fails(2, "which has none");
}

#[tokio::test]
async fn a_measurement_outlasts_the_gap_between_a_links_blocks() {
    let plan = Net::start(SMALL).await.run("plan --seconds 1 --json").succeeds();
    assert!(!plan.stderr.contains("yields no key"), "{plan:?}");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&plan.stdout).unwrap()["phases"][0]["to_s"], 3.0);
}

#[test]
fn a_file_finds_a_node_by_either_spelling_of_its_name() {
    let network = "node = [{ name = 'west' }, { name = 'zo\u{eb}' }]\nlink = [{ ends = ['west', 'zoe\u{308}'], kbps = 2 }]";
    run_scenario("plan", network, "zoe\u{308}", "").succeeds();
}

#[test]
fn a_network_without_links_can_be_drilled() {
    let drilled = run_scenario("drill", "node = [{ name = 'west' }]", "west", "");
    assert_ne!(drilled.code, Some(2), "{drilled:?}");
}

#[tokio::test]
async fn up_tidies_up_when_its_terminal_closes() {
    let scratch = Scratch::new();
    let (network, dir) = (scratch.path().join("n.toml"), scratch.path().join("net"));
    std::fs::write(&network, SMALL).unwrap();
    let command = [
        "env",
        "--default-signal=HUP",
        KEYBRAID,
        "up",
        network.to_str().unwrap(),
        "--dir",
        dir.to_str().unwrap(),
    ];
    let up = Daemon::start(&command, &scratch.path().join("up.log"));
    until("it is up", async || dir.join("cluster.json").exists()).await;
    assert!(up.end(rustix::process::Signal::HUP).await.success());
    assert!(!dir.join("cluster.json").exists());
}

#[tokio::test]
async fn a_plan_does_not_count_a_retired_node() {
    let net = Net::start(SMALL).await;
    net.run("admin retire-node north").succeeds();
    let plan = net.run("plan --seconds 1").succeeds().stdout;
    assert!(plan.contains(": 3 nodes"), "{plan}");
}

#[tokio::test]
async fn status_says_that_an_auditors_folder_lacks_a_node() {
    let (net, scratch) = (Net::start(SMALL).await, Scratch::new());
    net.run("admin add-auditor eve").succeeds();
    copy_folder(&net.dir().join("auditors/eve"), &scratch.path().join("eve"));
    net.run("admin add-node centre");
    let status = run_in(&scratch.path().join("eve"), "status --seconds 1");
    assert!(status.code == Some(1) && status.stdout.contains("machines that are newer"), "{status:?}");
}

#[test]
fn a_pkcs11_uri_with_a_pin_is_refused_and_that_is_never_printed() {
    const URI: &str = "pkcs11:token=bank;object=west?pin-value=918273";
    let deployed = Deployed::bundle();
    let (west, layout) =
        (deployed.dir.join("nodes/west/node.toml"), keybraid_cluster::Layout::new(&deployed.dir).unwrap());
    let (settings, alice) = (std::fs::read_to_string(&west).unwrap(), layout.application("alice"));
    let is_refused = |outcome: Outcome| {
        assert!(!format!("{outcome:?}").contains("918273"), "{outcome:?}");
        outcome.fails(2, "HSM");
    };
    is_refused(run_in(&deployed.dir, &format!("admin --offline add-ca --ca-cert ca.pem --ca-key={URI}")));
    let help = Command::new(KEYBRAID).args(["key", "--help"]).env("KEYBRAID_KEY", URI).output().unwrap();
    assert!(!format!("{help:?}").contains("918273"), "{help:?}");
    // The second is no valid TOML, whose errors quote their line.
    for value in [format!("\"{URI}\""), URI.into()] {
        std::fs::write(&west, settings.replace("\"node.key\"", &value)).unwrap();
        is_refused(keybraid(&["node", "--check", "--config", west.to_str().unwrap()]));
    }
    std::fs::write(&west, format!("# key = \"{URI}\"\n{settings}")).unwrap();
    keybraid(&["node", "--check", "--config", west.to_str().unwrap()]).succeeds();
    let opened =
        keybraid_client::Client::open("https://127.0.0.1:1", layout.ca(), alice.cert, deployed.dir.join(URI));
    let cause = opened.err().unwrap();
    assert!(cause.to_string().contains("HSM") && !format!("{cause:?}").contains("918273"), "{cause:?}");
}
