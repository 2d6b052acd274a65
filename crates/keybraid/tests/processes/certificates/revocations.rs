//! A revocation covers every key from before it, and no race, restore or other command takes it back.

use std::fs::{copy, read_to_string, write};
use std::path::{Path, PathBuf};

use keybraid_cluster::{Layout, Operator};
use keybraid_config::admin_api::{CONFIGURATION_PATH, STATUS_PATH, Update};
use keybraid_config::{ASIDE_FILE, Edition, Editions, NetworkMap, SharedFile, directory_text};
use keybraid_etsi::Request;
use keybraid_tls::{Credentials, is_from_a_crl, replace_file};
use serde_json::{Value, json};

use super::access::{at_west, is_alice, is_served};
use super::bank::*;
use crate::harness::*;

/// Sets `$ca` to `openssl ca`, for the bank's issuing CA.
const OPENSSL_CA: &str = "printf '[ca]\\ndefault_ca=own\\n[own]\\ndatabase=index\\ndefault_md=sha256\\n' > ca.cnf
    printf 'serial=serial\\nnew_certs_dir=.\\npolicy=any\\n[any]\\ncommonName=supplied\\n' >> ca.cnf; touch index
    ca='openssl ca -config ca.cnf -cert issuing.pem -keyfile issuing.key'";

/// With a second copy of the directory.
async fn start() -> (Fleet, PathBuf, Bank) {
    let fleet = Fleet::start(SMALL).await;
    let second = fleet.copy();
    (fleet, second, Bank::new())
}

fn last_edition(dir: &Path) -> Edition {
    Editions::read(&dir.join("edition")).unwrap().in_force.unwrap()
}

fn own(dir: &Path, name: &str) -> Credentials {
    Credentials::load(&dir.join(format!("{name}.pem")), &dir.join(format!("{name}.key"))).unwrap()
}

async fn may_read(dir: &Path, reader: &Credentials) -> bool {
    is_served(&at_west(dir, reader.clone()), Request::get(STATUS_PATH)).await
}

/// Tells `west` of an edition, without its files. Returns the status of the answer.
async fn offer(fleet: &Fleet, edition: Edition) -> u16 {
    let body = serde_json::to_vec(&Update::shared(vec![edition], [])).unwrap();
    let operator = at_west(&fleet.dir, own(&fleet.dir, "operator"));
    operator.send(&Request::post(CONFIGURATION_PATH, body)).await.unwrap().status.as_u16()
}

/// `holds` is asked before the loser's changes, when `west` has only heard of them, and once `pull` has settled it.
async fn lose_a_race(fleet: &Fleet, loser: &Path, holds: impl AsyncFn() -> bool) {
    assert!(!holds().await);
    assert_eq!(offer(fleet, last_edition(loser)).await, 409);
    assert!(holds().await, "it does not hold at a node that has heard of it");
    fleet.admin("pull").succeeds();
    assert_eq!(fleet.report("west").await.revision.editions.len(), 1);
    assert!(holds().await, "`pull` took it back");
}

#[tokio::test]
async fn a_crl_holds_although_it_lost_a_race_or_was_taken_out_of_the_file() {
    let (fleet, second, bank) = start().await;
    let [lost, kept] = ["lost", "kept"].map(|name| bank.caller(name, "issuing", "/CN=alice", ""));
    bank.sh(
        "printf '[ca]\\ndefault_ca=own\\n[own]\\ndatabase=index\\ndefault_md=sha256\\n' > ca.cnf; touch index
             ca='openssl ca -config ca.cnf -cert issuing.pem -keyfile issuing.key'
             $ca -revoke lost.pem; $ca -gencrl -crldays 9 | cat chain.pem - > listed.pem",
    );
    bank.run(&fleet.dir, "admin trust-ca @chain.pem").succeeds();
    run_in(&second, "admin pull").succeeds();
    let without_list = read_to_string(second.join("ca.pem")).unwrap();
    bank.run(&second, "admin --offline trust-ca @listed.pem").succeeds();
    write(second.join("ca.pem"), without_list).unwrap();
    run_in(&second, "admin --offline sync").succeeds();
    fleet.admin("drain north").succeeds();
    lose_a_race(&fleet, &second, async || !is_alice(&fleet.dir, lost.clone()).await).await;
    assert!(is_alice(&fleet.dir, kept).await);
}

#[tokio::test]
async fn a_role_that_is_taken_from_a_ca_stays_so_after_a_race_until_it_is_given_again() {
    let (fleet, second, bank) = start().await;
    let olga = bank.caller("olga", "issuing", "/OU=keybraid-operator/CN=olga", "");
    bank.run(&fleet.dir, "admin trust-ca @chain.pem --role operator").succeeds();
    run_in(&second, "admin pull").succeeds();
    bank.run(&second, "admin --offline trust-ca @chain.pem --role application").succeeds();
    fleet.admin("drain north").succeeds();
    lose_a_race(&fleet, &second, async || !may_read(&fleet.dir, &olga).await).await;

    // Every edition still carries the word that introduced the CA.
    let (last, path) = (last_edition(&fleet.dir), |file: SharedFile| second.join(file.name()));
    let files = [(SharedFile::Map, read_to_string(path(SharedFile::Map)).unwrap())].into();
    let replay = Edition::sign(&olga, std::slice::from_ref(&last), vec![], &files, last.revocations.clone());
    assert_eq!(offer(&fleet, replay.unwrap()).await, 400);

    bank.run(&fleet.dir, "admin trust-ca @chain.pem --yes").succeeds();
    assert!(!may_read(&fleet.dir, &olga).await);
    assert!(is_alice(&fleet.dir, bank.caller("alice", "issuing", "/CN=alice", "")).await);
    bank.run(&fleet.dir, "admin trust-ca @chain.pem --role operator").succeeds();
    assert!(may_read(&fleet.dir, &olga).await);
}

#[tokio::test]
async fn an_edition_that_gives_a_role_again_does_not_shut_out_whoever_brings_its_files() {
    let (fleet, _, bank) = start().await;
    let olga = bank.caller("olga", "issuing", "/OU=keybraid-operator/CN=olga", "");
    bank.run(&fleet.dir, "admin trust-ca @chain.pem --role operator").succeeds();
    for role in ["application", "operator"] {
        bank.run(&fleet.dir, &format!("admin --offline trust-ca @chain.pem --role {role} --yes")).succeeds();
    }
    offer(&fleet, last_edition(&fleet.dir)).await;
    assert_eq!(fleet.report("west").await.revision.editions.len(), 2, "it should wait for the files");
    assert!(may_read(&fleet.dir, &olga).await);
}

#[tokio::test]
async fn an_operator_moves_to_another_ca_only_once_the_nodes_have_been_told_of_it() {
    let (fleet, _, bank) = start().await;
    bank.caller("olga", "issuing", "/OU=keybraid-operator/CN=olga", "");
    bank.run(&fleet.dir, "admin --offline trust-ca @chain.pem --role operator").succeeds();
    let install = || bank.run(&fleet.dir, "admin install-cert @olga.pem --key @olga.key");
    install().fails(2, "Run `sync` first");
    fleet.admin("sync").succeeds();
    install().succeeds();
}

#[tokio::test]
async fn enrolling_again_does_not_answer_another_operators_revocation() {
    let (fleet, second, _) = start().await;
    run_in(&second, "admin --offline revoke alice").succeeds();
    for change in ["revoke alice", "enrol alice --node west"] {
        fleet.admin(change).succeeds();
    }
    lose_a_race(&fleet, &second, async || !is_alice(&fleet.dir, own(&fleet.dir, "apps/alice")).await).await;
    fleet.admin("enrol alice --node west").succeeds();
    assert!(is_alice(&fleet.dir, own(&fleet.dir, "apps/alice")).await);
}

#[tokio::test]
async fn a_link_stays_retired_after_a_race() {
    let (fleet, second, _) = start().await;
    run_in(&second, "admin --offline retire-link west north").succeeds();
    fleet.admin("cap bob 100000").succeeds();
    lose_a_race(&fleet, &second, async || fleet.report("west").await.status.links.len() == 1).await;
    fleet.admin("add-link west north --kbps 20").succeeds();
    assert_eq!(fleet.report("west").await.status.links.len(), 2);
}

#[tokio::test]
async fn an_auditor_whom_a_colleague_has_renewed_is_shut_out_by_the_file_in_ones_own_directory() {
    let fleet = Fleet::start(SMALL).await;
    fleet.admin("add-auditor eve").succeeds();
    let second = fleet.copy();
    run_in(&second, "admin renew --auditor eve").succeeds();
    let eve = own(&second, "auditors/eve/auditor");
    assert!(may_read(&fleet.dir, &eve).await);
    fleet.admin("pull").succeeds();
    fleet.admin(&format!("revoke-cert {}/auditors/eve/auditor.pem", fleet.dir.display())).succeeds();
    assert!(!may_read(&fleet.dir, &eve).await);
}

#[tokio::test]
async fn a_revoked_auditor_loses_every_key_even_one_from_a_change_that_raced() {
    let (fleet, second, _) = start().await;
    let (dir, eve) = (&fleet.dir, || own(&fleet.dir, "auditors/eve/auditor"));
    fleet.admin("add-auditor eve").succeeds();
    let first = eve();
    fleet.admin("renew --auditor eve").succeeds();
    run_in(&second, "admin pull").succeeds();
    let latest = dir.join("auditors/eve/auditor.pem");
    run_in(&second, &format!("admin --offline revoke-cert {}", latest.display())).succeeds();
    fleet.admin("renew --auditor eve").succeeds();
    let raced = eve();
    lose_a_race(&fleet, &second, async || !may_read(dir, &first).await && !may_read(dir, &raced).await).await;

    fleet.admin("add-auditor eve").succeeds();
    assert!(may_read(dir, &eve()).await && !may_read(dir, &first).await && !may_read(dir, &raced).await);
}

#[tokio::test]
async fn an_operators_earlier_keys_are_revoked_with_a_later_one() {
    let (fleet, _, bank) = start().await;
    let first = own(&fleet.dir, "operator");
    fleet.admin("renew --operator").succeeds();
    copy(fleet.dir.join("operator.pem"), bank.path("leaked.pem")).unwrap();
    fleet.admin("renew --operator").succeeds();
    assert!(may_read(&fleet.dir, &first).await);
    bank.run(&fleet.dir, "admin revoke-cert @leaked.pem").succeeds();
    assert!(!may_read(&fleet.dir, &first).await);
}

#[tokio::test]
async fn an_earlier_operator_key_that_another_copy_has_is_spared_and_named() {
    let (fleet, copied, bank) = start().await;
    let (first, restored) = (own(&fleet.dir, "operator"), bank.path("restored"));
    fleet.admin("drain north").succeeds();
    bank.run(&fleet.dir, "admin backup @backup.tar").succeeds();
    bank.run(&restored, "admin restore @backup.tar").succeeds();
    // Each offline, so that neither learns from the other that the key is shared.
    run_in(&copied, "admin pull").succeeds();
    for dir in [&copied, &restored] {
        run_in(dir, "admin --offline renew --operator").succeeds();
        copy(dir.join("operator.pem"), bank.path("leaked.pem")).unwrap();
        let leaked = own(dir, "operator");
        run_in(dir, "admin --offline renew --operator").succeeds();
        let said = bank.run(dir, "admin --offline revoke-cert @leaked.pem").succeeds().stdout;
        assert_eq!(last_edition(dir).revocations.certs, [leaked.identity.key_id.clone()].into());
        assert!(said.contains(&format!("{:.16} still works", first.identity.key_id)), "{said}");
    }
    run_in(&copied, "admin sync").succeeds();
    assert!(may_read(&fleet.dir, &first).await);
}

#[tokio::test]
async fn a_revoked_certificate_that_was_never_installed_cannot_be_installed() {
    let (fleet, _, bank) = start().await;
    let leaked = bank.caller("leaked", "issuing", "/CN=alice", "");
    bank.caller("unseen", "issuing", "/CN=alice", "");
    bank.sh(&format!(
        "{OPENSSL_CA}; echo 01 > serial
         $ca -batch -notext -extfile <(echo basicConstraints=CA:FALSE) -in unseen.csr -startdate 20200101000000Z -days 9 -out old.pem"
    ));
    bank.run(&fleet.dir, "admin trust-ca @chain.pem").succeeds();
    assert!(is_alice(&fleet.dir, leaked.clone()).await);
    for change in ["revoke alice", "enrol alice --node west"] {
        fleet.admin(change).succeeds();
    }
    bank.run(&fleet.dir, "admin install-cert @leaked.pem --yes").fails(2, "when it was revoked");
    bank.run(&fleet.dir, "admin install-cert @old.pem --yes").fails(2, "dates from before");
    let fresh = bank.caller("fresh", "issuing", "/CN=alice", "");
    bank.run(&fleet.dir, "admin install-cert @fresh.pem --yes").succeeds();
    assert!(is_alice(&fleet.dir, fresh).await && !is_alice(&fleet.dir, leaked).await);
}

#[tokio::test]
async fn a_certificate_from_just_before_a_revocation_is_installed_only_on_the_operators_word() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    let admin = |words: &str| bank.run(&deployed.dir, &format!("admin --offline {words}"));
    bank.caller("unseen", "issuing", "/CN=alice", "");
    admin("trust-ca @chain.pem").succeeds();
    // Certificates are dated to the second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    for change in ["revoke alice", "enrol alice --node west"] {
        admin(change).succeeds();
    }
    admin("install-cert @unseen.pem --yes").fails(2, "dates from before");
    admin("install-cert @unseen.pem --yes --force").succeeds();
}

#[tokio::test]
async fn a_revocation_by_hand_ends_the_key_that_the_application_calls_with() {
    let (fleet, _, bank) = start().await;
    let (leaked, list) =
        (bank.caller("leaked", "issuing", "/CN=alice", ""), fleet.dir.join("applications.jsonl"));
    bank.run(&fleet.dir, "admin trust-ca @chain.pem").succeeds();
    assert!(is_alice(&fleet.dir, leaked).await);
    let mut apps = fleet.operator().applications().unwrap().unwrap();
    apps.iter_mut().for_each(|app| app.revoked = app.name == "alice");
    std::fs::remove_file(&list).unwrap();
    write(list, directory_text(&apps)).unwrap();
    for change in ["sync", "enrol alice --node west"] {
        fleet.admin(change).succeeds();
    }
    bank.run(&fleet.dir, "admin install-cert @leaked.pem --yes --force").fails(2, "when it was revoked");
}

/// Writes `listed.pem`: the chain, and a CRL of one certificate.
fn list_one(bank: &Bank) {
    bank.caller("lost", "issuing", "/CN=alice", "");
    bank.sh(&format!(
        "{OPENSSL_CA}; $ca -revoke lost.pem; $ca -gencrl -crldays 9 | cat chain.pem - > listed.pem"
    ));
}

#[tokio::test]
async fn a_crl_is_not_sent_again_for_each_link_simulator_but_every_copy_gives_it_to_them() {
    let (fleet, second, bank) = start().await;
    list_one(&bank);
    bank.run(&fleet.dir, "admin trust-ca @listed.pem").succeeds();
    let entry = last_edition(&fleet.dir).revocations.certs.first().unwrap().clone();
    assert!(!read_to_string(fleet.dir.join("edition/records.json")).unwrap().contains(&entry));
    run_in(&second, "admin pull").succeeds();
    for dir in [&fleet.dir, &second] {
        let folder = std::fs::read_dir(dir.join("links")).unwrap().next().unwrap().unwrap().path();
        assert!(
            keybraid_links::Config::load(&folder.join("links.toml")).unwrap().revoked_certs.contains(&entry)
        );
    }
}

/// One long entry of this CA's stands for many. It is sent twice, in the map and in the edition.
fn add_entry(dir: &Path, ca: usize, mib: usize) {
    let path = dir.join("map.json");
    let mut map = NetworkMap::parse(&read_to_string(&path).unwrap()).unwrap();
    map.revoked_certs.insert(format!("{ca:02}/{}", "0".repeat(mib << 20)));
    write(path, map.to_text()).unwrap();
}

#[test]
fn a_name_can_be_revoked_after_long_crls_have_raced() {
    let deployed = Deployed::bundle_in(Scratch::large());
    let sides = [0, 1, 2].map(|side| {
        let dir = deployed.machine(&format!("side-{side}"));
        copy_folder(&deployed.dir, &dir);
        add_entry(&dir, side, 11);
        run_in(&dir, "admin --offline enrol carol --node west").succeeds();
        dir
    });
    // As `pull` leaves the losers' editions for the next change.
    let revoke_after = |loser: &Path, name: &str| {
        let aside = serde_json::to_string(&[last_edition(loser)]).unwrap();
        write(sides[0].join("edition").join(ASIDE_FILE), aside).unwrap();
        run_in(&sides[0], &format!("admin --offline revoke {name}"))
    };
    revoke_after(&sides[1], "alice").succeeds();
    revoke_after(&sides[2], "bob").succeeds();
}

#[test]
fn a_crl_too_many_is_refused_and_no_other_change_is() {
    let (deployed, bank) = (Deployed::bundle_in(Scratch::large()), Bank::new());
    let admin = |words: &str| bank.run(&deployed.dir, &format!("admin --offline {words}"));
    list_one(&bank);
    add_entry(&deployed.dir, 0, 13);
    ["revoke alice", "enrol carol --node west"].iter().for_each(|change| _ = admin(change).succeeds());
    let last = last_edition(&deployed.dir);
    admin("trust-ca @listed.pem").fails(2, "the limit is 12 MiB");
    assert_eq!(last_edition(&deployed.dir).id(), last.id());
}

/// From the operator to `west`, from that to `east`, and from those to a second operator.
#[tokio::test]
async fn a_change_that_is_too_large_for_one_request_travels_in_pieces() {
    let deployed = Deployed::bundle_in(Scratch::large());
    let (second, bob) = (deployed.machine("second"), App::enrolled(&deployed.dir, "bob"));
    copy_folder(&deployed.dir, &second);
    copy_folder(&deployed.dir.join("nodes/east"), &deployed.machine("nodes/east"));
    let _west = deployed.install("node", "nodes/west");
    let alice = App::enrolled(&deployed.dir, "alice");
    once_listening(async || alice.send(&Request::status("bob")).await).await.unwrap();
    add_entry(&deployed.dir, 0, 33);
    assert!(run_in(&deployed.dir, "admin revoke bob").stdout.contains("In force on 1 of"));

    let _east = deployed.start("node", "nodes/east");
    let status = async || ask_status(&bob, "alice").await.unwrap().status;
    until("he is shut out", async || status().await != 503).await;
    assert_eq!(status().await, 401);
    run_in(&second, "admin pull").fails(1, "north");
    assert_eq!(last_edition(&second).id(), last_edition(&deployed.dir).id());
}

/// Signs an edition as an earlier release did, with this CRL in the CA file alone.
fn inherit_crl(dir: &Path, crl: &str) {
    let (signed, last) = (dir.join("edition"), last_edition(dir));
    let ca = read_to_string(dir.join("ca.pem")).unwrap() + crl;
    [dir, &signed].iter().for_each(|folder| replace_file(&folder.join("ca.pem"), &ca).unwrap());
    let files = SharedFile::ALL.map(|file| (file, read_to_string(signed.join(file.name())).unwrap())).into();
    let revoked = last.revocations.clone();
    let edition = Edition::sign(&own(dir, "operator"), &[last], Vec::new(), &files, revoked).unwrap();
    replace_file(&signed.join("edition.json"), &edition.to_text()).unwrap();
}

#[test]
fn a_directory_that_an_earlier_release_gave_a_very_long_crl_can_still_revoke() {
    let (deployed, bank) = (Deployed::bundle_in(Scratch::large()), Bank::new());
    let admin = |words: &str| bank.run(&deployed.dir, &format!("admin --offline {words}"));
    // Long serial numbers stand for many.
    let crl = |entries: usize| {
        let line = |n| format!("R\t400101000000Z\t240101000000Z\t01{n:02000x}\tunknown\t/CN=gone\n");
        write(bank.path("index"), String::from_iter((0..entries).map(line))).unwrap();
        bank.sh(&format!("{OPENSSL_CA}; $ca -gencrl -crldays 9"))
    };
    admin("trust-ca @chain.pem").succeeds();
    let without_list = read_to_string(deployed.dir.join("ca.pem")).unwrap();
    inherit_crl(&deployed.dir, &crl(13_000));
    admin("revoke alice").succeeds();
    assert!(last_edition(&deployed.dir).revocations.applications.contains_key("alice"));

    // What leaves the file stays revoked.
    replace_file(&deployed.dir.join("ca.pem"), &(without_list + &crl(12_997))).unwrap();
    admin("sync").succeeds();
    assert_eq!(
        last_edition(&deployed.dir).revocations.certs.iter().filter(|it| is_from_a_crl(it)).count(),
        3
    );
}

#[tokio::test]
async fn no_copy_of_the_directory_certifies_a_key_that_a_revoked_name_once_had() {
    let (fleet, second, bank) = start().await;
    let request = |key: &str| {
        let printed = keybraid(&["request", "bob", "--key", bank.path(key).to_str().unwrap()]).succeeds();
        write(bank.path("bob.csr"), printed.stdout).unwrap();
    };
    fleet.admin("renew --app bob").succeeds();
    copy(fleet.dir.join("apps/bob.key"), bank.path("handed.key")).unwrap();
    request("own.key");
    bank.run(&fleet.dir, "admin sign @bob.csr --out @first.pem").succeeds();
    for change in ["pull", "revoke bob", "enrol bob --node east"] {
        run_in(&second, &format!("admin {change}")).succeeds();
    }
    for key in ["own.key", "handed.key"] {
        request(key);
        bank.run(&second, "admin sign @bob.csr --out @second.pem").fails(2, "when it was revoked");
    }
    bank.run(&second, "admin install-cert @first.pem --yes").fails(2, "when it was revoked");
    request("fresh.key");
    bank.run(&second, "admin sign @bob.csr --out @second.pem").succeeds();
}

#[tokio::test]
async fn only_the_operators_word_undoes_what_a_revoked_key_has_revoked() {
    let (mut fleet, restored, bank) = start().await;
    let alice = own(&fleet.dir, "apps/alice");
    for change in ["revoke alice", "enrol carol --node east", "add-link north south --kbps 9"] {
        fleet.admin(change).succeeds();
    }
    let carol = App::enrolled(&fleet.dir, "carol");
    fleet.dir = restored;
    copy(fleet.dir.join("operator.pem"), bank.path("lost.pem")).unwrap();
    for change in ["renew --operator", "revoke-cert @lost.pem"] {
        bank.run(&fleet.dir, &format!("admin --offline {change}")).succeeds();
    }
    let links =
        || keybraid_links::Config::load(&fleet.folder(SIMULATOR).join("links.toml")).unwrap().links.len();
    fleet.admin("sync").fails(1, "pull");
    assert_eq!(links(), 5, "the link simulator was rolled back");
    fleet.admin("pull").fails(2, "lets back in: application \"alice\"");
    assert!(!is_alice(&fleet.dir, alice.clone()).await);

    fleet.admin("pull --revoked-operator keep").succeeds();
    assert!(!is_alice(&fleet.dir, alice).await && is_served(&carol, Request::status("bob")).await);
    fleet.admin("drain north").succeeds();
}

#[tokio::test]
async fn a_node_and_a_directory_that_missed_the_operators_move_to_another_ca_follow_it() {
    let (mut fleet, second, bank) = start().await;
    let alice = own(&fleet.dir, "apps/alice");
    bank.caller("olga", "issuing", "/OU=keybraid-operator/CN=olga", "");
    run_in(&second, "admin renew --operator").succeeds();
    fleet.admin("pull").succeeds();
    copy(fleet.dir.join("operator.pem"), bank.path("earlier.pem")).unwrap();
    fleet.kill(&["west"]);
    for change in [
        "trust-ca @chain.pem --role operator",
        "install-cert @olga.pem --key @olga.key",
        "revoke-cert @earlier.pem",
        "revoke alice",
    ] {
        bank.run(&fleet.dir, &format!("admin {change}")).fails(1, "node \"west\"");
    }
    fleet.revive_and_wait(&["west"]).await;
    assert!(!is_alice(&fleet.dir, alice).await);
    fleet.admin("sync").succeeds();

    run_in(&second, "admin drain north").fails(2, "pull");
    for change in ["pull", "drain north"] {
        run_in(&second, &format!("admin {change}")).succeeds();
    }
}

#[tokio::test]
async fn a_ca_that_the_operator_introduced_to_another_network_is_not_believed() {
    let (fleet, _, bank) = start().await;
    let (olga, last) =
        (bank.caller("olga", "issuing", "/OU=keybraid-operator/CN=olga", ""), last_edition(&fleet.dir));
    let files = [(SharedFile::Ca, read_to_string(bank.path("issuing.pem")).unwrap())].into();
    let elsewhere = Edition::sign(&own(&fleet.dir, "operator"), &[], vec![], &files, Default::default());
    let replay = Edition::sign(&olga, &[elsewhere.unwrap(), last], vec![], &files, Default::default());
    assert_eq!(offer(&fleet, replay.unwrap()).await, 400);
}

#[tokio::test]
async fn an_auditor_whom_an_earlier_release_revoked_loses_the_earlier_keys_too() {
    let (fleet, _, _) = start().await;
    let (dir, eve) = (&fleet.dir, || own(&fleet.dir, "auditors/eve/auditor"));
    fleet.admin("add-auditor eve").succeeds();
    let first = eve();
    fleet.admin("renew --auditor eve").succeeds();
    // As that release's `revoke-cert` left them.
    let edit = |name: &str, edit: &dyn Fn(&mut Value)| {
        let mut value = serde_json::from_str(&read_to_string(dir.join(name)).unwrap()).unwrap();
        edit(&mut value);
        write(dir.join(name), value.to_string()).unwrap();
    };
    edit("inventory.json", &|it| (it["auditors"], it["keys"]) = (json!([]), json!({})));
    edit("map.json", &|it| (it["format"], it["revoked_certs"]) = (json!(0), json!([eve().identity.key_id])));
    fleet.admin("sync").succeeds();
    assert!(!may_read(dir, &first).await);
}

#[tokio::test]
async fn a_directory_that_missed_the_nodes_move_to_another_ca_follows_it() {
    let (fleet, second, _) = start().await;
    for change in ["add-ca", "renew"] {
        fleet.admin(change).succeeds();
    }
    for change in ["pull", "drain north"] {
        run_in(&second, &format!("admin {change}")).succeeds();
    }
}

#[tokio::test]
async fn an_export_that_a_revoked_machine_signed_passes_only_under_a_ca_that_is_named() {
    let (fleet, _, bank) = start().await;
    Pair::enrolled(&fleet.dir, "alice", "bob").rekey().await;
    let file = bank.path("west.jsonl").display().to_string();
    let audit =
        |words: &[&str]| keybraid(&[&["audit"], words, &["--dir", fleet.dir.to_str().unwrap()]].concat());
    write(&file, audit(&["export", "--node", "west"]).succeeds().stdout).unwrap();
    copy(fleet.folder("west").join("node.pem"), bank.path("leaked.pem")).unwrap();
    fleet.admin("renew --node west").succeeds();
    audit(&["query", "--export", &file]).succeeds();

    bank.run(&fleet.dir, "admin revoke-cert @leaked.pem").succeeds();
    audit(&["query", "--export", &file]).fails(2, "is revoked");
    let verdict = audit(&["verify", &file]);
    assert!(verdict.code == Some(1) && verdict.stdout.contains("is revoked"), "{verdict:?}");
    audit(&["query", "--export", &file, "--ca", fleet.dir.join("ca.pem").to_str().unwrap()]).succeeds();
}

#[tokio::test]
async fn a_node_is_certified_only_for_a_key_that_it_has_and_never_asks_for_one_twice() {
    let (fleet, _, bank) = start().await;
    let request = |folder: PathBuf| {
        let printed =
            keybraid(&["request", "--config", folder.join("node.toml").to_str().unwrap()]).succeeds();
        write(bank.path("west.csr"), printed.stdout).unwrap();
    };
    let sign = |out| bank.run(&fleet.dir, &format!("admin sign @west.csr --role node --out @{out}"));
    request(Layout::new(&fleet.dir).unwrap().node("west").folder);
    sign("first.pem").fails(2, "has its private key");

    request(fleet.folder("west"));
    sign("first.pem").succeeds();
    for change in ["renew --node west", "revoke-cert @first.pem"] {
        bank.run(&fleet.dir, &format!("admin {change}")).succeeds();
    }
    request(fleet.folder("west"));
    sign("second.pem").succeeds();
}

#[test]
fn a_name_that_is_enrolled_again_gets_its_files_limits_and_is_listed_as_waiting_for_its_ca() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    let admin = |words: &str| bank.run(&deployed.dir, &format!("admin --offline {words}"));
    for change in ["restrict alice bob", "cap alice 5000"] {
        admin(change).succeeds();
    }
    write(bank.path("network.toml"), admin("export").succeeds().stdout).unwrap();
    std::fs::remove_file(deployed.dir.join("authority.key")).unwrap();
    for change in ["revoke alice", "enrol alice --node west", "apply --yes @network.toml"] {
        admin(change).succeeds();
    }
    let alice = Operator::open(&deployed.dir).unwrap().applications().unwrap().unwrap().swap_remove(0);
    assert!(alice.peers == Some(vec!["bob".into()]) && alice.max_bits_per_s.is_some(), "{alice:?}");
    let listed = admin("certs");
    assert!(listed.code == Some(1) && listed.stdout.contains("waits for the CA"), "{listed:?}");
}

/// An earlier release's node skips what it does not know in `ca.pem`, but obeys an edition's `format`.
#[test]
fn an_edition_that_limits_a_ca_has_a_format_that_earlier_nodes_refuse() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    run_in(&deployed.dir, "admin --offline revoke alice").succeeds();
    assert_eq!(last_edition(&deployed.dir).format, 1);
    bank.run(&deployed.dir, "admin --offline trust-ca @chain.pem").succeeds();
    assert_eq!(last_edition(&deployed.dir).format, 2);
}
