//! `admin`, `up` and `bundle` check a whole change before they make any of it.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use keybraid_cluster::Operator;
use keybraid_config::{NetworkMap, parse_directory};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;

fn read(path: impl AsRef<Path>) -> String {
    std::fs::read_to_string(path).unwrap()
}

fn edit(path: impl AsRef<Path>, change: impl FnOnce(String) -> String) {
    let (old, path) = (read(&path), path.as_ref());
    let new = change(old.clone());
    assert_ne!(new, old);
    std::fs::write(path, new).unwrap();
}

/// The edit is refused, and once it is undone the directory works again.
fn is_refused(net: &Net, file: &str, change: impl FnOnce(String) -> String, words: &str, cause: &str) {
    let (path, edition) = (net.dir().join(file), net.dir().join("edition/edition.json"));
    let (good, signed) = (read(&path), read(&edition));
    edit(&path, change);
    net.run(words).fails(2, cause);
    assert_eq!(read(&edition), signed);
    std::fs::write(path, good).unwrap();
    net.run(words).succeeds();
}

#[test]
fn settings_and_maps_that_a_node_would_refuse_are_not_signed() {
    let net = Net::prepare(SMALL, Default::default());
    let (west, sync) = ("nodes/west/node.toml", "admin --offline sync");
    let witness =
        |name| move |text: String| text.replace("witnesses = [", &format!("witnesses = [{name:?}, "));
    is_refused(&net, west, witness("nowhere"), sync, "no node called \"nowhere\"");
    is_refused(&net, west, witness("west"), sync, "witnesses must be other nodes");
    is_refused(&net, west, |text| text + "[dial]\n'east.standby' = 'a:1'", sync, "east.standby");
    is_refused(&net, west, |text| text.replace("name = \"west\"", "name = \"east\""), sync, "must stay");
    let sorted = |text: String| {
        let mut map = NetworkMap::parse(&text).unwrap();
        map.nodes.sort_by_key(|node| node.name.clone());
        map.to_text()
    };
    is_refused(&net, "map.json", sorted, sync, "not remove or move them");
}

#[test]
fn a_device_is_not_added_twice_even_by_a_directory_that_lacks_its_key() {
    let (net, scratch) = (Net::prepare(SMALL, Default::default()), Scratch::new());
    let (file, dir) = (scratch.path().join("device.toml"), net.dir().display());
    let end = |name| {
        let own = format!("{dir}/nodes/{name}/node");
        format!(
            "{{ url = 'https://{name}.example', sae_id = '{name}', cert = '{own}.pem', key = '{own}.key' }}"
        )
    };
    std::fs::write(&file, format!("ca = '{dir}/ca.pem'\nends = [{}, {}]", end("south"), end("north")))
        .unwrap();
    let add = format!("admin --offline add-link south north --kbps 9 --device {}", file.display());
    net.run(&add).succeeds();
    net.run(&add).fails(2, "is listed twice");
    for key in ["south/devices/north/client.key", "north/devices/south/client.key"] {
        std::fs::remove_file(net.dir().join("nodes").join(key)).unwrap();
    }
    net.run(&add).fails(2, "is listed twice");
    net.run("admin --offline drain north").succeeds();
}

#[tokio::test]
async fn a_running_nodes_port_cannot_change_but_a_stopped_ones_can() {
    let mut net = Net::start(&chain(2, 20.0)).await;
    let without_monitor = |text: String| text.replace("monitor_listen", "# monitor_listen");
    is_refused(&net, "nodes/n0/node.toml", without_monitor, "admin sync", "while the node runs");
    net.kill("n0");
    edit(net.layout().node("n0").config(), without_monitor);
    net.run("admin sync").fails(1, "node \"n0\"");
}

#[test]
fn a_hand_edit_cannot_bring_back_a_revoked_certificate() {
    let net = Net::prepare(SMALL, Default::default());
    let (file, sync, cause) = ("applications.jsonl", "admin --offline sync", "undo the revocation");
    net.run("admin --offline revoke bob").succeeds();
    is_refused(&net, file, |text| text.replace("\"revoked\":true", "\"revoked_before\":1"), sync, cause);
    net.run("admin --offline enrol bob --node east").succeeds();
    let dropped = |text: String| {
        let mut all = Vec::from_iter(parse_directory(&text).map(|line| line.unwrap().1));
        all.iter_mut().for_each(|app| app.only_certs = None);
        keybraid_config::directory_text(&all)
    };
    is_refused(&net, file, dropped, sync, cause);
    is_refused(&net, file, |text| text.replace("\"only_certs\":[", "\"only_certs\":[\"00\","), sync, cause);
}

#[test]
fn a_move_after_a_hand_edit_remembers_where_the_application_really_was() {
    let net = Net::prepare(&ring(4, 20.0), Default::default());
    edit(net.layout().applications(), |text| text.replace("n0", "n1"));
    net.run("admin --offline move alice --node n3").succeeds();
    let alice = Operator::open(net.dir()).unwrap().applications().unwrap().unwrap().remove(0);
    assert_eq!((&*alice.node, &*alice.moved_from[0].node), ("n3", "n0"));
}

#[test]
fn a_machine_that_leaves_takes_its_dial_lines_with_it() {
    let net = Net::prepare(&SMALL.replace("apps =", "standby = true, apps ="), Default::default());
    let north = net.layout().node("north").config();
    edit(&north, |text| text + "[dial]\n'west.standby' = 'a:1'\n'east.standby' = 'a:2'\n");
    net.run("admin --offline remove-standby west").succeeds();
    assert_eq!(Vec::from_iter(net.cluster.settings("north").unwrap().dial.into_keys()), ["east.standby"]);
    keybraid_node::check(&north, None).unwrap();
}

#[test]
fn a_users_own_files_are_not_overwritten() {
    const MINE: &str = "the only copy";
    let scratch = Scratch::new();
    let network = scratch.path().join("network.toml");
    std::fs::write(&network, SMALL).unwrap();
    let names = ["ca.pem", "authority.key", "apps/alice.key", "cluster.json", "nodes/west/data/notes"];
    for (name, n) in names.into_iter().zip(0..) {
        let dir = scratch.path().join(format!("{n}"));
        std::fs::create_dir_all(dir.join(name).parent().unwrap()).unwrap();
        std::fs::write(dir.join(name), MINE).unwrap();
        for command in ["bundle --hosts a.example", "up"] {
            run_in(&dir, &format!("{command} {}", network.display())).fails(2, "would overwrite");
            assert!(read(dir.join(name)) == MINE && !dir.join("inventory.json").exists());
        }
    }
    let net = Net::prepare(SMALL, Default::default());
    std::fs::write(net.dir().join("apps/dave.key"), MINE).unwrap();
    net.run("admin --offline enrol dave --node east").succeeds();
    assert_eq!(read(net.dir().join("apps/dave.key.old1")), MINE);
}

/// Each file is synced before it gets its name, and its folder afterwards.
#[test]
#[ignore = "needs strace"]
fn an_identity_is_on_the_disk_before_its_command_ends() {
    let (net, scratch) = (Net::prepare(SMALL, Default::default()), Scratch::new());
    let (dir, trace) = (net.dir().display(), scratch.path().join("trace"));
    for (words, file) in [
        (format!("admin --offline --dir {dir} enrol dave --node east"), "dave.key"),
        (format!("request erin --key {dir}/apps/erin.key"), "erin.key"),
    ] {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-y", "-e", "trace=fsync,/^rename", "-o"]).arg(&trace).arg(KEYBRAID);
        assert!(strace.args(words.split(' ')).output().unwrap().status.success());
        let calls = read(&trace);
        let (before, after) = calls.split_once(&format!("{dir}/apps/{file}\"")).unwrap();
        let source = before.rsplit('"').nth(2).unwrap().replace("committed.tmp", "scratch.tmp");
        assert!(
            before.contains(&format!("<{source}>")) && after.contains(&format!("<{dir}/apps>")),
            "{calls}"
        );
    }
}

#[tokio::test]
async fn a_revocation_does_not_wait_for_a_hung_link_simulator() {
    let net = Net::start(&chain(2, 20.0)).await;
    let (alice, simulator) =
        (net.app("alice"), Pid::from_raw(net.cluster.simulator_pid().unwrap() as i32).unwrap());
    kill_process(simulator, Signal::STOP).unwrap();
    let command = [KEYBRAID, "admin", "revoke", "alice", "--dir", net.dir().to_str().unwrap()];
    let log = net.dir().join("revoke.log");
    let mut revoke = Daemon::start(&command, &log);
    until("she is refused", async || matches!(alice.enc_keys_status("bob").await, None | Some(401))).await;
    // The command has not given up on the simulator yet.
    kill_process(simulator, Signal::CONT).unwrap();
    until("the command ends", async || revoke.has_ended()).await;
    assert!(read(&log).contains("In force on 3 of 3"), "{}", read(&log));
}

#[test]
fn a_change_of_ca_never_deletes_the_last_ones_key() {
    let net = Net::prepare(SMALL, Default::default());
    let (own, key) = (net.layout().authority(), read(net.layout().authority().key));
    net.run(&format!("admin --offline add-ca --ca-cert {}", own.cert.display())).succeeds();
    net.run("admin --offline enrol dave --node east").succeeds();
    assert!(read(&own.key) == key && net.layout().application("dave").cert.exists());
    net.run("admin --offline add-ca").succeeds();
    assert!(read(&own.key) != key && read(net.dir().join("authority.key.old1")) == key);
}

#[test]
fn an_offline_change_of_ca_cannot_lock_the_operator_out() {
    let deployed = Deployed::bundle();
    let admin = |words: &str| run_in(&deployed.dir, &format!("admin --offline {words}"));
    for change in ["renew", "add-ca", "renew --node west"] {
        admin(change).succeeds();
    }
    for change in ["renew", "drop-old-cas"] {
        admin(change).fails(2, "could not be reached again");
        admin(&format!("{change} --force")).succeeds();
    }
}

#[test]
fn either_spelling_of_a_name_is_that_name() {
    let (composed, decomposed) = ("zo\u{eb}", "zoe\u{308}");
    let network = SMALL.replace("alice", composed).replace("north", &format!("{composed}s"));
    let (net, scratch) = (Net::prepare(&network, Default::default()), Scratch::new());
    let file = scratch.path().join("network.toml");
    std::fs::write(&file, network.replace(composed, decomposed)).unwrap();
    let shown = net.run(&format!("admin --offline apply --dry-run {}", file.display())).succeeds().stdout;
    assert!(shown.starts_with("Changes: 0."), "{shown}");
    for change in ["drain ?s", "restrict bob ?", "cap ? 9999", "move ? --node east", "revoke ?"] {
        net.run(&format!("admin --offline {}", change.replace('?', decomposed))).succeeds();
    }
    assert!(!read(net.layout().applications()).contains(decomposed));
}

#[tokio::test]
async fn a_node_that_answers_is_not_taken_to_have_stopped() {
    let mut net = Net::start(&chain(3, 20.0).replacen("name =", "standby = true\nname =", 1)).await;
    net.run("admin replace-witnesses n1").fails(2, "answers");
    let first = keybraid_core::MachineId::first(net.id("n0"));
    [first, first.partner()].into_iter().for_each(|machine| net.cluster.kill(machine).unwrap());
    net.run("admin take-over --all").fails(1, "neither machine");
}

#[tokio::test]
async fn a_question_holds_up_no_other_change_and_its_answer_is_for_what_was_shown() {
    use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
    let (net, scratch) = (Net::prepare(SMALL, Default::default()), Scratch::new());
    let (file, log) = (scratch.path().join("network.toml"), scratch.path().join("apply.log"));
    std::fs::write(&file, SMALL.replace("\"bob\"", "")).unwrap();
    let keyboard = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
    grantpt(&keyboard).and_then(|()| unlockpt(&keyboard)).unwrap();
    let terminal = File::open(ptsname(&keyboard, []).unwrap().to_str().unwrap()).unwrap();
    let mut apply = tokio::process::Command::new(KEYBRAID);
    apply.args(["admin", "--offline", "--dir"]).arg(net.dir()).arg("apply").arg(&file).kill_on_drop(true);
    let mut apply = apply.stdin(terminal).stdout(File::create(&log).unwrap()).spawn().unwrap();
    until("it asks", async || read(&log).contains("Go ahead?")).await;

    assert!(File::open(net.dir().join("edit.lock")).unwrap().try_lock().is_ok());
    net.run("admin --offline enrol carol --node east").succeeds();
    rustix::io::write(&keyboard, b"y\n").unwrap();
    assert_eq!(apply.wait().await.unwrap().code(), Some(2));
    assert!(!read(net.layout().applications()).contains("revoked"));
}

#[test]
fn a_saved_change_ends_with_1_if_its_output_is_lost_and_a_pipe_is_not_remembered() {
    let net = Net::prepare(SMALL, Default::default());
    let shell = |script: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", script, KEYBRAID]).env("KEYBRAID_DIR", net.dir()).output().unwrap().status.code()
    };
    assert_eq!(shell("\"$0\" admin --offline enrol dave --node east > /dev/full"), Some(1));
    assert!(read(net.layout().applications()).contains("dave"));
    assert_eq!(
        shell(
            "file=$(\"$0\" admin --offline export); echo \"$file\" | \"$0\" admin --offline apply /dev/stdin"
        ),
        Some(0)
    );
    assert!(!net.dir().join("applied-from.json").exists());
}

#[tokio::test]
async fn a_node_does_not_start_under_another_number_than_its_data_has() {
    let mut net = Net::start(&chain(2, 20.0)).await;
    net.kill("n0");
    let bundle = net.layout().node("n0");
    let mut map = Operator::open(net.dir()).unwrap().map;
    map.nodes.reverse();
    keybraid_tls::replace_file(&bundle.folder.join("map.json"), &map.to_text()).unwrap();
    let mut node = Daemon::start(&bundle.start_command(KEYBRAID.as_ref()), &bundle.log());
    until("it has refused", async || node.has_ended()).await;
    assert!(read(bundle.log()).contains("back in order"));
}
