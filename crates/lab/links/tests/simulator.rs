//! The simulator as nodes and operators see it.

use std::path::PathBuf;
use std::time::Duration;

use keybraid_core::Secret;
use keybraid_device::{Device, DeviceLimits, DeviceName};
use keybraid_etsi::{Endpoint, Request};
use keybraid_links::record::{self, Event};
use keybraid_links::{Config, Control, LinkConfig, Simulator};
use keybraid_model::LinkFault;
use keybraid_tls::{Authority, Credentials, Role, api_client};
use tokio::time::{Instant, sleep, timeout};

/// Only a hang takes this long.
const HANG: Duration = Duration::from_secs(60);

struct Lab {
    dir: tempfile::TempDir,
    ca: Authority,
    url: String,
}

fn link(a: &str, b: &str, kbps: f64) -> LinkConfig {
    LinkConfig { ends: [a.into(), b.into()], kbps, swing: 0.15, burst_s: None, index: None, number: 0 }
}

impl Lab {
    fn start(kbps: f64, config: Config) -> Self {
        let (dir, ca) = (tempfile::tempdir().unwrap(), Authority::create("test").unwrap());
        let file = |name| dir.path().join(name);
        let links = vec![link("a", "b", kbps), link("b", "c", kbps)];
        let config = Config { listen: "127.0.0.1:0".parse().unwrap(), links, ..config };
        ca.issue(Role::Device, "links", &["127.0.0.1"])
            .unwrap()
            .write(&file("cert.pem"), &file("key.pem"))
            .unwrap();
        std::fs::write(file("ca.pem"), &ca.pem().cert).unwrap();
        std::fs::write(file("links.toml"), config.to_toml().unwrap()).unwrap();

        let simulator = Simulator::open(&file("links.toml")).unwrap();
        let url = format!("https://{}", simulator.address().unwrap());
        tokio::spawn(simulator.run());
        Self { dir, ca, url }
    }

    fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn credentials(&self, role: Role, name: &str) -> Credentials {
        self.ca.issue(role, name, &[]).unwrap().credentials().unwrap()
    }

    fn endpoint(&self, role: Role, name: &str) -> Endpoint {
        let tls = api_client(&self.credentials(role, name), &self.ca.trust().unwrap(), Role::Device);
        Endpoint::new(&self.url, tls.unwrap()).unwrap()
    }

    fn control(&self, role: Role) -> Control {
        Control::new(&self.url, &self.credentials(role, "a"), &self.ca.trust().unwrap()).unwrap()
    }

    fn ends(&self, a: &str, b: &str) -> [Device; 2] {
        [(a, b), (b, a)].map(|(own, peer)| {
            Device::new(self.endpoint(Role::Node, own), peer, DeviceName::default(), DeviceLimits::default())
        })
    }
}

/// Waits for some key, and returns it as each end got it.
async fn next_key([leader, follower]: &mut [Device; 2]) -> [Secret; 2] {
    let keys = eventually(async || Some(leader.draw(u32::MAX).await).filter(|keys| !keys.is_empty())).await;
    let ids: Vec<_> = keys.iter().map(|key| key.id.clone()).collect();
    let drawn = Secret::concat(&keys.iter().map(|key| key.bytes.expose()).collect::<Vec<_>>());
    [drawn, follower.fetch(&ids).await.unwrap()]
}

async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(HANG, poll).await.expect("it happens in the end")
}

#[tokio::test]
async fn both_ends_get_every_byte_that_a_slow_or_fast_link_makes_and_the_record_agrees() {
    for kbps in [2.0, 100_000.0] {
        let config = Config {
            wait_for_start: true,
            record: Some("record".into()),
            record_keys: true,
            ..Config::default()
        };
        let lab = Lab::start(kbps, config);
        let (control, mut ends) = (lab.control(Role::Operator), lab.ends("b", "a"));
        sleep(Duration::from_millis(200)).await;
        assert!(ends[0].draw(1000).await.is_empty());
        control.start().await.unwrap();
        sleep(Duration::from_millis(200)).await;
        control.fault(["a", "b"], LinkFault::Cut, None).await.unwrap();

        let mut got = Vec::<u8>::new();
        while control.report().await.unwrap()[0].stored_bytes > 0 {
            let [drawn, fetched] = next_key(&mut ends).await;
            assert_eq!(drawn, fetched);
            got.extend(drawn.expose());
        }
        let (mut generated, mut recorded) = (0, Vec::new());
        for entry in record::read(&lab.file("record")).unwrap().map(Result::unwrap) {
            match entry.event {
                Event::Generated { bytes } if entry.ends == ["a", "b"] => generated += bytes,
                Event::Key { bytes, .. } => recorded.extend(bytes),
                _ => {}
            }
        }
        assert!(generated > 0 && generated == got.len() as u64 && recorded == got);
    }
}

#[tokio::test]
async fn key_is_for_a_links_own_ends_and_control_is_for_operators() {
    let lab = Lab::start(40.0, Config::default());
    let [mut leader, _] = lab.ends("a", "b");
    let id = eventually(async || leader.draw(32).await.pop()).await.id.parse::<uuid::Uuid>().unwrap();
    let status =
        async |role, name, request| lab.endpoint(role, name).send(&request).await.unwrap().status.as_u16();

    assert_eq!(status(Role::Node, "c", Request::enc_keys("a", 1, 8)).await, 401);
    assert_eq!(status(Role::Node, "c", Request::dec_keys("b", &[id])).await, 400);
    assert_eq!(status(Role::Node, "a", Request::dec_keys("b", &[id])).await, 401);
    for role in [Role::Application, Role::Operator] {
        assert_eq!(status(role, "b", Request::dec_keys("a", &[id])).await, 401);
    }
    assert_eq!(status(Role::Node, "b", Request::dec_keys("a", &[id])).await, 200);
    assert_eq!(status(Role::Node, "b", Request::dec_keys("a", &[id])).await, 400);

    for role in [Role::Application, Role::Node] {
        assert!(lab.control(role).fault(["a", "b"], LinkFault::Cut, None).await.is_err());
    }
    let control = lab.control(Role::Operator);
    assert!(control.fault(["a", "c"], LinkFault::Cut, None).await.is_err());
    assert!(control.fault(["a", "b"], LinkFault::Slow(-1.0), None).await.is_err());
    assert!(control.report().await.unwrap().iter().all(|link| link.faults.is_empty()));
}

#[tokio::test]
async fn tampering_shows_at_the_ends_and_passes() {
    let lab = Lab::start(40.0, Config::default());
    let (control, mut ends) = (lab.control(Role::Operator), lab.ends("a", "b"));

    control.fault(["b", "a"], LinkFault::Diverge, None).await.unwrap();
    eventually(async || matches!(next_key(&mut ends).await, [a, b] if a != b).then_some(())).await;
    control.fault(["a", "b"], LinkFault::Eavesdrop, None).await.unwrap();
    let alarm_becomes = async |leader: &mut Device, wanted| {
        eventually(async || {
            leader.draw(u32::MAX).await;
            (leader.state(1).eavesdropping == wanted).then_some(())
        })
        .await
    };
    alarm_becomes(&mut ends[0], true).await;

    control.heal(["a", "b"]).await.unwrap();
    alarm_becomes(&mut ends[0], false).await;
    assert!(matches!(next_key(&mut ends).await, [a, b] if a == b));
}

#[tokio::test]
async fn an_awkward_devices_tiny_store_yields_more_than_it_holds_if_it_is_drawn_as_often_as_it_asks() {
    let lab = Lab::start(40.0, Config { awkward: true, ..Config::default() });
    let [mut leader, mut follower] = lab.ends("a", "b");
    // Its store holds 100 keys, and it makes 156 a second. Each round begins by emptying the store.
    let keys = eventually(async || {
        leader.draw(1 << 20).await;
        let (began, mut keys) = (Instant::now(), Vec::new());
        while began.elapsed() < Duration::from_secs(1) {
            let every = leader.state(5000).draw_every.expect("its store is small");
            assert!(every <= 200_000);
            sleep(Duration::from_micros(every)).await;
            keys.extend(leader.draw(1 << 20).await);
        }
        (keys.len() as f64 > 120.0 * began.elapsed().as_secs_f64()).then_some(keys)
    });
    let keys = keys.await;
    let fetched = follower.fetch(&keys.iter().map(|key| key.id.clone()).collect::<Vec<_>>()).await.unwrap();
    assert!(fetched.expose().chunks(32).eq(keys.iter().map(|key| key.bytes.expose())));
}

#[tokio::test]
async fn links_and_certificates_change_while_it_runs() {
    let mut lab = Lab::start(40.0, Config::default());
    let control = lab.control(Role::Operator);
    let links = vec![link("a", "b", 40.0), link("a", "c", 10.0)];
    assert!(control.set_links(vec![link("a", "b", 1.0), link("b", "a", 1.0)]).await.is_err());
    control.set_links(links.clone()).await.unwrap();
    assert_eq!(Config::load(&lab.file("links.toml")).unwrap().links, links);

    lab.ca = Authority::create("new").unwrap();
    control
        .set_tls(lab.ca.issue(Role::Device, "links", &["127.0.0.1"]).unwrap(), &lab.ca.pem().cert)
        .await
        .unwrap();
    assert!(control.report().await.is_err());
    assert!(matches!(next_key(&mut lab.ends("a", "c")).await, [a, b] if a == b));
    assert_eq!(lab.endpoint(Role::Node, "b").send(&Request::status("c")).await.unwrap().status, 401);
}

#[test]
fn a_mistake_in_the_file_names_its_line() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("links.toml");
    for mistake in ["kbps = -4", "kbps = nan", "kpbs = 4"] {
        std::fs::write(&path, format!("\u{feff}seed = 1\r\n[[link]]\r\nends = ['a', 'b']\r\n{mistake}\r\n"))
            .unwrap();
        let message = Config::load(&path).unwrap_err().to_string();
        assert!(message.contains("links.toml:4"), "{message}");
    }
    std::fs::write(&path, "[[link]]\nends = ['a', 'b', 'c']\nkbps = 4").unwrap();
    assert!(Config::load(&path).unwrap_err().to_string().contains("links.toml:2"));
}
