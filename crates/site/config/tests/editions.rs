//! An edition's place in history, at the edges: a long history, and one that a revoked operator made up.

use keybraid_config::{Edition, Revocations};
use keybraid_tls::{Authority, Credentials, Role};

fn operator(name: &str) -> Credentials {
    Authority::create("test").unwrap().issue(Role::Operator, name, &[]).unwrap().credentials().unwrap()
}

fn after(parents: &[&Edition], signer: &Credentials, revocations: &Revocations) -> Edition {
    let parents: Vec<Edition> = parents.iter().copied().cloned().collect();
    let what = vec!["x".repeat(500)];
    Edition::sign_abridged(signer, &parents, what, &Default::default(), revocations.clone(), u64::MAX)
        .unwrap()
}

/// L736.
#[test]
fn an_edition_describes_every_change_that_the_trails_may_lack() {
    let (ann, mut last) = (operator("ann"), None);
    for _ in 0..1020 {
        let (what, (files, revoked)) = (vec!["x".repeat(200)], Default::default());
        last = Some(Edition::sign_abridged(&ann, last.as_slice(), what, &files, revoked, 10).unwrap());
    }
    let described = last.iter().flat_map(Edition::changes).filter(|(_, change)| !change.what.is_empty());
    assert!(described.map(|(_, change)| change.number).eq((11..=1020).rev()));
}

#[test]
fn an_edition_stays_small_and_still_follows_those_that_have_left_its_history() {
    let (ann, none) = (operator("ann"), Revocations::default());
    let first = after(&[], &ann, &none);
    let mut last = first.clone();
    for _ in 0..1100 {
        last = after(&[&last], &ann, &none);
    }
    assert!(last.number() == 1101 && last.history.len() == 1000 && last.to_text().len() < 300_000);
    assert!(last.supersedes(&first) && !first.follows(&last));

    // A rival from that long ago cannot be told from an ancestor, but its revocations are not dropped.
    let revoking = Revocations { nodes: ["north".into()].into(), ..Default::default() };
    assert!(!last.supersedes(&after(&[&first], &ann, &revoking)));
}

#[test]
fn settling_with_a_revoked_operators_edition_takes_nothing_from_it() {
    let (ann, mallory, none) = (operator("ann"), operator("mallory"), Revocations::default());
    let first = after(&[], &ann, &none);
    let mut made_up = first.clone();
    for _ in 0..20 {
        made_up =
            after(&[&made_up], &mallory, &Revocations { nodes: ["north".into()].into(), ..none.clone() });
    }
    let revoked = Revocations { certs: [mallory.identity.key_id.clone()].into(), ..none };
    let second = after(&[&first], &ann, &revoked);

    let settled = after(&[&second, &made_up], &ann, &revoked);
    assert!(settled.supersedes(&made_up) && settled.supersedes(&second));
    assert_eq!((settled.number(), settled.history.len()), (3, 3));
}

#[test]
fn whoever_passes_an_edition_on_cannot_change_its_signers_chain() {
    let edition = after(&[], &operator("ann"), &Revocations::default());
    let another_ca = serde_json::to_string(&Authority::create("revoked").unwrap().pem().cert).unwrap();
    let end = r#"-----END CERTIFICATE-----\n""#;
    let longer = edition.to_text().replace(end, &format!("{}{}", &end[..end.len() - 1], &another_ca[1..]));
    assert!(Edition::parse(&edition.to_text()).is_ok());
    assert!(Edition::parse(&longer).unwrap_err().to_string().contains("its certificates are not those"));
}

#[test]
fn a_large_change_is_still_described_to_a_node_that_gets_only_a_later_edition() {
    let (ann, none) = (operator("ann"), Revocations::default());
    let what = vec!["revoke application \"bob\"".to_string(); 10_000];
    let large = Edition::sign(&ann, &[], what.clone(), &Default::default(), none.clone()).unwrap();
    let later = after(&[&after(&[&large], &ann, &none)], &ann, &none);
    let (_, change) = later.changes().find(|(id, _)| *id == large.id()).unwrap();
    assert!(change.what == what);
}

/// L1261.
#[test]
fn a_description_of_megabytes_is_carried_only_until_the_trails_have_it() {
    let (ann, none) = (operator("ann"), Revocations::default());
    let (small, what) = (after(&[], &ann, &none), vec!["x".repeat(100); 30_000]);
    let large = Edition::sign(&ann, &[small], what, &Default::default(), none.clone()).unwrap();
    for (entered, lines) in [(1, [30_000, 0]), (2, [0, 1])] {
        let (parents, files) = (std::slice::from_ref(&large), Default::default());
        let next = Edition::sign_abridged(&ann, parents, Vec::new(), &files, none.clone(), entered).unwrap();
        assert!(next.history.iter().map(|(_, change)| change.what.len()).eq(lines), "{entered}");
    }
}
