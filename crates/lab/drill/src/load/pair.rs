//! Makes the calls of one pair of applications, on real connections.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::Fuse;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keybraid_check::script::{Answer, CALL_PATIENCE, Call, Script, Step, micros, seconds};
use keybraid_core::{KeyId, Refusal};
use keybraid_etsi::{ClientError, Request, StatusCode};
use keybraid_model::Pair;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::application::{Application, Fetched};
use super::{Conduct, Interface, Shared};
use crate::clock::Clock;
use crate::journal::Event;

/// The time between one pair's wrong-slave probes.
const PROBE_PERIOD_S: f64 = 15.0;
/// The rekey waits for its probe, so the probe cannot have long.
const PROBE_PATIENCE: Duration = Duration::from_millis(20);
/// A hasty slave asks this often for each key that it lacks, however many those are.
const INSIST_EVERY: Duration = Duration::from_millis(250);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// The last try must be answered before the rekey is given up.
const RETRY_FOR: Duration = Duration::from_millis(750);

pub(super) struct PairTask {
    pub pair: Pair,
    conduct: Conduct,
    /// A call borrows it, so that hanging up keeps a handshake that is under way.
    master: Mutex<Application>,
    /// A call takes it away, and leaves a twin in case it never comes back.
    slave: Box<Application>,
    /// Another pair's slave at the same node, which now and then asks for this pair's key.
    wrong_slave: Option<Mutex<Application>>,
    shared: Arc<Shared>,
}

impl PairTask {
    pub fn new(
        pair: Pair,
        conduct: Conduct,
        [master, slave]: [Application; 2],
        wrong_slave: Option<Application>,
        shared: Arc<Shared>,
    ) -> Self {
        Self {
            pair,
            conduct,
            master: master.into(),
            slave: slave.into(),
            wrong_slave: wrong_slave.map(Mutex::new),
            shared,
        }
    }

    /// What applications do when they start. A pair that begins later than its first period gives
    /// its node no warning.
    pub async fn connect(&mut self, conduct: Conduct) -> Result<(), ClientError> {
        let wrong_slave = self.wrong_slave.as_mut().map(Mutex::get_mut);
        for application in [self.master.get_mut(), &mut self.slave].into_iter().chain(wrong_slave) {
            application.connect().await?;
        }
        if !conduct.cold && self.pair.first_due_s < self.pair.period_s {
            self.master.get_mut().call(&Request::status(&self.pair.slave_name())).await?.success()?;
        }
        Ok(())
    }

    /// Returns once the last rekey has ended and the slave has every key.
    pub async fn run(&mut self, clock: Clock, closed_loop_until_s: Option<f64>) {
        let Self { pair, conduct, ref master, ref mut slave, ref wrong_slave, ref shared } = *self;
        let (batch, master_name, mut rekeys) = (conduct.batch.unwrap_or(1), pair.master_name(), 0u64);
        let enc_keys = |bits| conduct.interface.new_keys(&pair.slave_name(), batch, bits);
        let (usual, odd) =
            (enc_keys(pair.key_bits), conduct.odd_bits.filter(|_| pair.index == 0).map(enc_keys));
        // A node remembers an earlier run's names, and would give that run's keys again.
        let run = RandomState::new().hash_one(pair.index);
        let mut script = Script::new(pair, closed_loop_until_s);
        let (mut issuing, mut collecting) = (pin!(Fuse::terminated()), FuturesUnordered::new());
        // By its first ID, each batch that the slave has yet to get.
        let mut batches = HashMap::<KeyId, Vec<KeyId>>::new();
        // A connection apart from the pair's own, so that new rekeys never wait for old ones.
        let mut retrier = Box::new(slave.twin());
        let mut next_probe_s = pair.first_due_s + f64::from(pair.to.0) % PROBE_PERIOD_S;
        let mut reconnect_at_s = conduct.reconnect_at_s.filter(|_| super::reconnects(pair.index));
        while script.is_busy() || script.wake_at().is_some() {
            let wake_at = script.wake_at();
            tokio::select! {
                biased;
                reply = &mut issuing => {
                    let answer = answer(&reply, batch);
                    if let (Answer::Key { id, .. }, Ok(Fetched { ids, .. })) = (&answer, reply) {
                        batches.insert(*id, ids);
                    }
                    script.answered(micros(clock.now_s()), Call::Issue, answer);
                }
                Some((call, caller, answer)) = collecting.next() => {
                    if let (Call::Collect(id) | Call::Retry(id), Answer::Key { .. }) = (call, &answer) {
                        batches.remove(&id);
                    }
                    match call {
                        Call::Collect(_) => *slave = caller,
                        _ if !batches.is_empty() => retrier = caller,
                        _ => {}
                    }
                    script.answered(micros(clock.now_s()), call, answer);
                }
                () = clock.reach(seconds(wake_at.unwrap_or(0))), if wake_at.is_some() => script.wake(micros(clock.now_s())),
                () = clock.reach(reconnect_at_s.unwrap_or(0.0)), if reconnect_at_s.is_some() && !script.is_busy() => {
                    reconnect_at_s = None;
                    master.lock().await.reconnect();
                    slave.reconnect();
                }
            }
            while let Some(step) = script.take_step() {
                match step {
                    Step::Make(Call::Issue) => {
                        rekeys += 1;
                        let request = odd.as_ref().filter(|_| rekeys % 100 == 0).unwrap_or(&usual);
                        let named = conduct
                            .idempotent
                            .then(|| request.clone().with_idempotency_key(&format!("{run:x}-{rekeys}")));
                        issuing.set(
                            async move {
issue(conduct, master, named.as_ref().unwrap_or(request), shared).await
                            }
                            .fuse(),
                        );
                    }
                    Step::Make(call @ (Call::Collect(id) | Call::Retry(id))) => {
                        let mut request = conduct.interface.collect(&master_name, &batches[&id]);
                        if conduct.idempotent {
                            request = request.with_idempotency_key(&id.to_string());
                        }
                        let (now_s, is_first) = (clock.now_s(), call == Call::Collect(id));
                        let prier = wrong_slave.as_ref().filter(|_| is_first && now_s >= next_probe_s);
                        next_probe_s = if prier.is_some() { now_s + PROBE_PERIOD_S } else { next_probe_s };
                        let idle = if is_first { &mut *slave } else { &mut retrier };
                        let twin = Box::new(idle.twin());
                        let mut caller = std::mem::replace(idle, twin);
                        collecting.push(async move {
                            if let Some(prier) = prier
                                && let Ok(Ok(reply)) =
                                    Box::pin(timeout(PROBE_PATIENCE, prier.lock().await.call(&request))).await
                            {
                                let handed_over = reply.status.is_success();
                                shared.journal.push(Event::WrongSlave { at_s: now_s, id, handed_over });
                            }
                            let _timed = shared.calls.begin();
                            let answer = collect(conduct.interface, &mut caller, &request, batch).await;
                            (call, caller, answer)
                        });
                    }
                    Step::HangUp => issuing.set(Fuse::terminated()),
                    Step::Tell(news) => shared.journal.push(Event::Pair(news)),
                }
            }
        }
    }
}

async fn issue(
    conduct: Conduct,
    master: &Mutex<Application>,
    request: &Request,
    shared: &Shared,
) -> Result<Fetched, ClientError> {
    let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
    loop {
        let timed = shared.calls.begin();
        let reply = conduct.interface.fetch(&mut *master.lock().await, request).await;
        drop(timed);
        let is_overloaded =
            matches!(&reply, Err(ClientError::Api(api)) if api.reason == Some(Refusal::Overloaded));
        if !conduct.retries || !is_overloaded || began.elapsed() + pause > RETRY_FOR {
            return reply;
        }
        Box::pin(sleep(pause)).await;
        pause *= 2;
    }
}

/// With the library, only connecting can be given up. A call that has been sent goes on for as long as it takes.
async fn collect(interface: Interface, slave: &mut Application, request: &Request, batch: u32) -> Answer {
    while let Application::Hasty(_) = slave {
        match interface.fetch(slave, request).await {
            Err(ClientError::Api(api)) if api.status != StatusCode::SERVICE_UNAVAILABLE => {
                return answer(&Err(api.into()), batch);
            }
            Err(_) => sleep(INSIST_EVERY).await,
            fetched => return answer(&fetched, batch),
        }
    }
    match timeout(Duration::from_micros(CALL_PATIENCE), slave.connect()).await {
        Ok(Ok(())) => answer(&interface.fetch(slave, request).await, batch),
        Ok(Err(error)) => answer(&Err(error), batch),
        Err(_) => Answer::Silence,
    }
}

fn answer(reply: &Result<Fetched, ClientError>, batch: u32) -> Answer {
    let cause = match reply {
        &Ok(Fetched { ref ids, digest, single_path, possible_repeat }) if ids.len() == batch as usize => {
            return Answer::Key { id: ids[0], digest, single_path, possible_repeat };
        }
        Ok(Fetched { ids, .. }) => format!("{} keys, not {batch}", ids.len()),
        Err(ClientError::Api(api)) if api.status == StatusCode::SERVICE_UNAVAILABLE => {
            return Answer::Refused(api.reason);
        }
        Err(ClientError::Api(api)) => api.status.as_u16().to_string(),
        Err(ClientError::Io(io)) => io.kind().to_string(),
        Err(error) => error.to_string(),
    };
    Answer::Failed(cause.into())
}
