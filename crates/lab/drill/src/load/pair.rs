//! A master and a slave that rekey on schedule.

use std::sync::Arc;
use std::time::Duration;

use keybraid_check::{Digest, FAILED_MS, Outcome, Rekey};
use keybraid_core::{KeyId, NodeId};
use keybraid_etsi::{ClientError, Request, StatusCode};
use keybraid_model::Pair;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::application::{Application, Fetched};
use super::backlog::Backlog;
use super::{Conduct, Shared};
use crate::clock::Clock;
use crate::journal::Event;

/// The time between one pair's wrong-slave probes.
const PROBE_PERIOD_S: f64 = 15.0;
/// The rekey waits for its probe, so the probe cannot have long.
const PROBE_PATIENCE: Duration = Duration::from_millis(20);
/// Every call has this long, even if its rekey has less. A pair that is behind would otherwise hang up
/// on healthy calls, and its handshakes would keep it behind.
const CALL_PATIENCE: Duration = Duration::from_millis(FAILED_MS as u64);
/// Keeps a closed loop from spinning on a node that is dead or refuses.
const PAUSE_AFTER_TROUBLE: Duration = Duration::from_millis(20);

pub(super) struct PairTask {
    pair: Pair,
    master: Application,
    slave: Application,
    /// Another pair's slave at the same node, which now and then asks for this pair's key.
    wrong_slave: Option<Application>,
    next_probe_s: f64,
    master_name: String,
    enc_keys: Request,
    batch: u32,
    backlog: Option<Backlog>,
    shared: Arc<Shared>,
}

/// Why a rekey did not get its key to the slave.
enum Trouble {
    Refused(String),
    Failed(String),
}

impl PairTask {
    pub fn new(
        pair: Pair,
        batch: u32,
        [master, slave]: [Application; 2],
        wrong_slave: Option<Application>,
        shared: Arc<Shared>,
    ) -> Self {
        let enc_keys = Request::enc_keys(&pair.slave_name(), batch, pair.key_bits);
        let next_probe_s = pair.first_due_s + f64::from(pair.to.0) % PROBE_PERIOD_S;
        Self {
            pair,
            master,
            slave,
            wrong_slave,
            next_probe_s,
            master_name: pair.master_name(),
            enc_keys,
            batch,
            backlog: None,
            shared,
        }
    }

    /// What applications do when they start. A pair that begins later than its first period gives
    /// its node no warning.
    pub async fn connect(&mut self, conduct: Conduct) -> Result<(), ClientError> {
        for application in [&mut self.master, &mut self.slave].into_iter().chain(&mut self.wrong_slave) {
            application.connect().await?;
        }
        if !conduct.cold && self.pair.first_due_s < self.pair.period_s {
            self.master.call(&Request::status(&self.pair.slave_name())).await?.success()?;
        }
        Ok(())
    }

    pub async fn follow_schedule(&mut self, clock: Clock) {
        let pair = self.pair;
        for due_s in (0..).map_while(|rekey| pair.due_s(rekey)) {
            let free_s = clock.now_s().max(due_s);
            clock.reach(due_s).await;
            self.rekey(clock, due_s, free_s).await;
        }
    }

    /// Each rekey falls due as the last one ends.
    pub async fn rekey_until(&mut self, clock: Clock, end_s: f64) {
        clock.reach(self.pair.first_due_s).await;
        while let now_s = clock.now_s()
            && now_s < end_s
        {
            if !self.rekey(clock, now_s, now_s).await {
                sleep(PAUSE_AFTER_TROUBLE).await;
            }
        }
    }

    async fn rekey(&mut self, clock: Clock, due_s: f64, free_s: f64) -> bool {
        let lag_ms = (clock.now_s() - free_s) * 1e3;
        let mut rekey = Rekey::begun(self.pair.index, due_s);
        let exchanged = self.exchange(clock, &mut rekey).await;
        rekey.wait_ms = (clock.now_s() - due_s) * 1e3;
        let cause;
        (rekey.outcome, cause) = match exchanged {
            Ok(()) => (Outcome::of_wait(rekey.wait_ms), None),
            Err(Trouble::Refused(cause)) if rekey.wait_ms <= FAILED_MS => (Outcome::Refused, Some(cause)),
            Err(Trouble::Refused(cause) | Trouble::Failed(cause)) => (Outcome::Failed, Some(cause)),
        };
        self.shared.journal.push(Event::Rekey { rekey, lag_ms, cause });
        rekey.slave.is_some()
    }

    async fn exchange(&mut self, clock: Clock, rekey: &mut Rekey) -> Result<(), Trouble> {
        let sent_s = clock.now_s();
        if (sent_s - rekey.due_s) * 1e3 > FAILED_MS {
            return Err(Trouble::Failed("its second was over before it began".into()));
        }
        let Ok(reply) = timeout(CALL_PATIENCE, self.master.fetch(&self.enc_keys)).await else {
            return Err(self.unanswered(clock, "enc_keys", self.pair.from, sent_s));
        };
        let Fetched { ids, digest, single_path } = reply.map_err(|error| match error {
            ClientError::Api(api) if api.status == StatusCode::SERVICE_UNAVAILABLE => {
                Trouble::Refused(describe("enc_keys", &api.into()))
            }
            _ => Trouble::Failed(describe("enc_keys", &error)),
        })?;
        if ids.len() != self.batch as usize {
            return Err(Trouble::Failed(format!("enc_keys: {} keys, not {}", ids.len(), self.batch)));
        }
        let id = ids[0];
        (rekey.key_id, rekey.master, rekey.single_path) = (Some(id), Some(digest), single_path);

        let request = Request::dec_keys(&self.master_name, &ids);
        if sent_s >= self.next_probe_s {
            self.next_probe_s = sent_s + PROBE_PERIOD_S;
            self.probe(id, &request, sent_s).await;
        }

        rekey.slave = Some(self.collect(clock, id, request).await?);
        Ok(())
    }

    /// If this fails, the key is left with the backlog.
    async fn collect(&mut self, clock: Clock, id: KeyId, request: Request) -> Result<Digest, Trouble> {
        let (sent_s, deadline) = (clock.now_s(), Instant::now() + CALL_PATIENCE);
        let Ok(connected) = timeout_at(deadline, self.slave.connect()).await else {
            self.backlog().add(id, request);
            return Err(self.unanswered(clock, "dec_keys", self.pair.to, sent_s));
        };
        let twin = self.slave.twin();
        let mut slave = std::mem::replace(&mut self.slave, twin);
        let mut call = Box::pin(async move {
            let key = async { connected.map(|()| slave.fetch(&request))?.await }.await;
            (slave, request, key.map(|key| key.digest))
        });
        let Ok((slave, request, digest)) = timeout_at(deadline, &mut call).await else {
            self.backlog().follow(id, call);
            return Err(self.unanswered(clock, "dec_keys", self.pair.to, sent_s));
        };
        self.slave = slave;
        digest.map_err(|error| {
            self.backlog().add(id, request);
            Trouble::Failed(describe("dec_keys", &error))
        })
    }

    fn backlog(&mut self) -> Backlog {
        self.backlog.get_or_insert_with(|| Backlog::start(self.slave.twin(), self.shared.clone())).clone()
    }

    async fn probe(&mut self, id: KeyId, request: &Request, at_s: f64) {
        if let Some(wrong_slave) = &mut self.wrong_slave
            && let Ok(Ok(reply)) = timeout(PROBE_PATIENCE, wrong_slave.call(request)).await
        {
            self.shared.journal.push(Event::WrongSlave { at_s, id, handed_over: reply.status.is_success() });
        }
    }

    fn unanswered(&self, clock: Clock, call: &str, node: NodeId, sent_s: f64) -> Trouble {
        self.shared.journal.push(Event::Unanswered { node, sent_s, gave_up_s: clock.now_s() });
        Trouble::Failed(format!("{call}: no answer"))
    }
}

/// Names no key or application, so that like causes can be counted together.
fn describe(call: &str, error: &ClientError) -> String {
    match error {
        ClientError::Api(api) => {
            let reason = serde_json::to_value(api.reason).unwrap_or_default();
            format!("{call}: {} {}", api.status.as_u16(), reason.as_str().unwrap_or_default())
                .trim_end()
                .into()
        }
        ClientError::Io(io) => format!("{call}: {}", io.kind()),
        _ => format!("{call}: {error}"),
    }
}
