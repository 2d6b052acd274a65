//! Two networks, with load in both directions.

use std::collections::HashSet;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use keybraid_etsi::{ClientError, KeepAlive, Key, KeyContainer, Request, StatusCode};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{interval_at, sleep, timeout};

use super::{at_each_machine, machine, operator, replace_disk, start_gateway};
use crate::harness::{App, Net, PATIENCE, claim_ports, until};

pub struct Joined {
    pub nets: [Net; 2],
    /// Of the lines between the gateways.
    pub is_cut: watch::Sender<bool>,
    _ports: UdpSocket,
}

impl Joined {
    pub async fn start(standby: bool) -> Self {
        let (ports, is_cut) = (claim_ports(), watch::Sender::new(false));
        let base = ports.local_addr().unwrap().port();
        let [mut ours, mut theirs] = [operator("alice", "zoe", standby), operator("zoe", "alice", standby)];
        let [near, far] = [base, base + 2].map(|first| Vec::from_iter(first..=first + u16::from(standby)));
        for port in base..base + 4 {
            tokio::spawn(line(
                TcpListener::bind(("127.0.0.1", port)).await.unwrap(),
                port + 4,
                is_cut.subscribe(),
            ));
        }
        start_gateway(&mut ours, (&near, 4), &theirs, &far, "").await;
        start_gateway(&mut theirs, (&far, 4), &ours, &near, "").await;
        Self { nets: [ours, theirs], is_cut, _ports: ports }
    }
}

async fn line(listener: TcpListener, to: u16, is_cut: watch::Receiver<bool>) {
    while let Ok((mut near, _)) = listener.accept().await {
        let mut is_cut = is_cut.clone();
        tokio::spawn(async move {
            let mut far = TcpStream::connect(("127.0.0.1", to)).await?;
            near.set_nodelay(true).and(far.set_nodelay(true))?;
            tokio::select! {
                biased;
                _ = is_cut.wait_for(|is_cut| *is_cut) => Ok((0, 0)),
                ended = tokio::io::copy_bidirectional(&mut near, &mut far) => ended,
            }
        });
    }
}

struct Rekey {
    direction: usize,
    key: Key,
    due: Instant,
    asked: Instant,
    issued: Instant,
    collected: Instant,
}

#[derive(Default)]
struct Record {
    rekeys: Mutex<Vec<Rekey>>,
    /// When each `enc_keys` that gave no key was due.
    failures: Mutex<Vec<Instant>>,
    is_over: AtomicBool,
}

/// An application's connections to its node's machines, the one that it prefers first.
struct Caller(Vec<KeepAlive>);

impl Caller {
    fn new(machines: &[App]) -> Self {
        Self(machines.iter().map(|app| KeepAlive::new(app.endpoint.clone())).collect())
    }

    /// `None` for a refusal or no answer. Any other error is a wrong answer.
    async fn call(&mut self, request: &Request) -> Option<KeyContainer> {
        match timeout(Duration::from_secs(1), async { self.0[0].send(request).await?.keys() }).await {
            Ok(Ok(container)) => {
                assert!(container.extension.gateway);
                return Some(container);
            }
            Ok(Err(ClientError::Api(error))) => {
                assert_eq!(error.status, StatusCode::SERVICE_UNAVAILABLE, "{error}")
            }
            Ok(Err(error)) => assert!(error.is_passing(), "{error}"),
            Err(_) => {}
        }
        self.0.rotate_left(1);
        None
    }
}

struct Load {
    record: Arc<Record>,
    workers: JoinSet<()>,
}

impl Load {
    /// Each direction has this many workers, and each worker a rekey due in every `period`.
    fn start(nets: &[Net; 2], each_way: u32, period: Duration) -> Self {
        let apps = [at_each_machine(&nets[0], "alice"), at_each_machine(&nets[1], "zoe")];
        let (record, mut workers) = (Arc::<Record>::default(), JoinSet::new());
        for (worker, direction) in (0..each_way).flat_map(|worker| [(worker, 0), (worker, 1)]) {
            let [(mut master, own), (mut slave, other)] =
                [direction, 1 - direction].map(|side| (Caller::new(&apps[side]), apps[side][0].name.clone()));
            let (record, mut ticks) =
                (record.clone(), interval_at((Instant::now() + period * worker / each_way).into(), period));
            workers.spawn(async move {
                while !record.is_over.load(Relaxed) {
                    let (due, asked, mut request) =
                        (ticks.tick().await.into_std(), Instant::now(), Request::enc_keys(&other, 1, 256));
                    if worker % 2 == 0 {
                        request = request.with_idempotency_key(&rand::random::<u128>().to_string());
                    }
                    let Some(KeyContainer { mut keys, .. }) = master.call(&request).await else {
                        record.failures.lock().unwrap().push(due);
                        continue;
                    };
                    let (issued, request) = (Instant::now(), Request::dec_keys(&own, &[keys[0].id]));
                    let got = loop {
                        match slave.call(&request).await {
                            Some(got) => break got,
                            None => assert!(issued.elapsed() < PATIENCE, "{other} never got {}", keys[0].id),
                        }
                        sleep(Duration::from_millis(20)).await;
                    };
                    assert_eq!(got.keys, keys);
                    let rekey = Rekey {
                        direction,
                        key: keys.remove(0),
                        due,
                        asked,
                        issued,
                        collected: Instant::now(),
                    };
                    record.rekeys.lock().unwrap().push(rekey);
                }
            });
        }
        Self { record, workers }
    }

    /// Waits for 20 new rekeys in each direction.
    async fn flows(&mut self, after: &str) {
        let since = Instant::now();
        until(after, async || {
            assert!(self.workers.try_join_next().is_none(), "a wrong answer after {after}");
            let rekeys = self.record.rekeys.lock().unwrap();
            (0..2).all(|direction| {
                rekeys.iter().filter(|it| it.direction == direction && it.asked > since).count() >= 20
            })
        })
        .await;
    }

    /// Checks that no key was given twice, and that each ID is above all that had been issued when it was asked for.
    async fn finish(self) -> Arc<Record> {
        self.record.is_over.store(true, Relaxed);
        self.workers.join_all().await;
        let rekeys = self.record.rekeys.lock().unwrap();
        assert_eq!(
            HashSet::<&[u8]>::from_iter(rekeys.iter().map(|it| it.key.bytes.expose())).len(),
            rekeys.len()
        );
        let mut moments =
            Vec::from_iter(rekeys.iter().flat_map(|it| [(it.asked, false, it), (it.issued, true, it)]));
        moments.sort_by_key(|moment| (moment.0, moment.1));
        let mut highest = [uuid::Uuid::nil(); 2];
        for (_, is_issued, Rekey { direction, key, .. }) in moments {
            match is_issued {
                true => highest[*direction] = highest[*direction].max(key.id),
                false => {
                    assert!(key.id > highest[*direction], "{} came after {}", key.id, highest[*direction])
                }
            }
        }
        self.record.clone()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_ends_get_the_same_keys_while_gateways_die_pause_and_are_cut_off() {
    let mut joined = Joined::start(false).await;
    let mut load = Load::start(&joined.nets, 4, Duration::from_millis(40));
    load.flows("the start").await;
    for (side, node) in [(0, "border"), (1, "border"), (1, "city")] {
        let net = &mut joined.nets[side];
        net.restart(node);
        load.flows("a kill").await;
        net.cluster.pause(net.id(node)).unwrap();
        sleep(Duration::from_millis(1200)).await;
        net.cluster.resume(net.id(node)).unwrap();
        load.flows("a pause").await;
    }
    joined.is_cut.send_replace(true);
    sleep(Duration::from_millis(1200)).await;
    joined.is_cut.send_replace(false);
    load.flows("a cut").await;
    for (side, node) in [(0, "border"), (1, "city")] {
        replace_disk(&mut joined.nets[side], node);
        load.flows("a lost disk").await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_cross_while_one_machine_of_each_site_is_dead() {
    let mut joined = Joined::start(true).await;
    let mut load = Load::start(&joined.nets, 4, Duration::from_millis(40));
    load.flows("the start").await;
    for (side, name) in [(0, "border"), (1, "border.standby"), (0, "city.standby"), (1, "city")] {
        let net = &mut joined.nets[side];
        let node = name.trim_end_matches(".standby");
        crate::standbys::covered(&net.cluster.operator().unwrap(), node).await;
        net.cluster.kill(machine(net, name)).unwrap();
        load.flows(name).await;
    }
    load.finish().await;
}

/// With `KEYBRAID_MEASURE` set, it also checks their speed, which needs idle cores.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_callers_rekey_at_once() {
    let joined = Joined::start(false).await;
    let mut load = Load::start(&joined.nets, 20, Duration::from_millis(200));
    load.flows("the start").await;
    load.finish().await;
    if std::env::var_os("KEYBRAID_MEASURE").is_some() {
        a_thousand_rekeys_a_second(&joined).await;
    }
}

async fn a_thousand_rekeys_a_second(joined: &Joined) {
    let load = Load::start(&joined.nets, 100, Duration::from_millis(200));
    let warm = Instant::now() + Duration::from_secs(3)..Instant::now() + Duration::from_secs(23);
    sleep(Duration::from_secs(25)).await;
    let record = load.finish().await;
    let rekeys = record.rekeys.lock().unwrap();
    let mut waits =
        Vec::from_iter(rekeys.iter().filter(|it| warm.contains(&it.due)).map(|it| it.collected - it.due));
    waits.sort();
    let refused = record.failures.lock().unwrap().iter().filter(|due| warm.contains(*due)).count();
    let in_time = waits.partition_point(|wait| *wait <= Duration::from_millis(200));
    let [median, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!(
        "of 20,000 due: {} served, {in_time} in time, {refused} refused; median {median:?}, p99 {p99:?}, worst {worst:?}",
        waits.len()
    );
    assert_eq!(in_time, 20_000);
}
