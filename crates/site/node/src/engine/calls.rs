//! The requests for keys that the core has yet to answer. It answers each by its deadline, whatever the disk does.

use hashbrown::HashMap;
use keybraid_config::admin_api::WaitHistogram;
use keybraid_core::{Denied, Input, Micros, Refusal, RequestId, RetryToken, Served};
use tokio::sync::oneshot;

use super::handle::{Answer, EngineHandle, Event, KeyRequest};
use super::receipt::Receipt;

const OVERLOADED: Denied = Denied::Refused(Refusal::Overloaded);

struct Waiting {
    since: Micros,
    collects: bool,
    retry: Option<RetryToken>,
    caller: oneshot::Sender<Answer>,
}

#[derive(Default)]
pub struct Calls {
    waiting: HashMap<RequestId, Waiting>,
    started: u64,
    /// Refusals that the core does not know of.
    pub overloaded: u64,
    pub issued_bytes: u64,
    pub enc_waits: WaitHistogram,
    pub dec_waits: WaitHistogram,
}

impl Calls {
    /// Returns the input for the core, unless the call is refused. Slaves meet only a `limit` of 0, which refuses
    /// all: their keys are spent already, and connections bound their calls.
    pub fn start(
        &mut self,
        now: Micros,
        call: KeyRequest,
        caller: oneshot::Sender<Answer>,
        limit: usize,
    ) -> Option<Input> {
        let collects = matches!(call, KeyRequest::Collect(_));
        if limit == 0 || !collects && self.waiting.len() >= limit {
            self.overloaded += 1;
            let _ = caller.send(Err(OVERLOADED));
            return None;
        }
        self.started += 1;
        let id = RequestId(self.started);
        let retry = if let KeyRequest::Collect(request) = &call { request.retry } else { None };
        self.waiting.insert(id, Waiting { since: now, collects, retry, caller });
        Some(match call {
            KeyRequest::Issue(request) => Input::Issue(id, request),
            KeyRequest::Collect(request) => Input::Collect(id, request),
        })
    }

    pub fn answer(
        &mut self,
        now: Micros,
        request: RequestId,
        reply: Result<Served, Denied>,
        engine: &EngineHandle,
        is_finalised: bool,
    ) {
        let Some(Waiting { since, collects, retry, caller }) = self.waiting.remove(&request) else { return };
        let answer = reply.map(|served| {
            let waits = if collects { &mut self.dec_waits } else { &mut self.enc_waits };
            waits.record((now - since) as f64 / 1000.0);
            if !collects {
                self.issued_bytes += served.keys.iter().map(|(_, key)| key.len() as u64).sum::<u64>();
            }
            let events = engine.events.clone();
            let receipt = Receipt::new(&served, collects, retry, is_finalised, move |input| {
                _ = events.send(Event::Input(input))
            });
            (served, Some(receipt))
        });
        // If the caller has gone, dropping the receipt says so.
        let _ = caller.send(answer);
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use keybraid_core::{CollectRequest, IssueRequest, NodeId, Progress};
    use tokio::sync::mpsc;

    use super::*;

    fn collect(calls: &mut Calls, now: Micros) -> (Option<Input>, oneshot::Receiver<Answer>) {
        let request = CollectRequest {
            master: "a".into(),
            slave: "b".into(),
            ids: vec![],
            retry: None,
            ..Default::default()
        };
        let (caller, answer) = oneshot::channel();
        (calls.start(now, KeyRequest::Collect(request), caller, 1), answer)
    }

    fn served() -> Result<Served, Denied> {
        Ok(Served { keys: vec![], single_path: false, possible_repeat: false })
    }

    #[test]
    fn past_the_limit_a_master_is_refused_and_a_slave_is_not() {
        let mut calls = Calls::default();
        let _first = collect(&mut calls, 0);
        let request = IssueRequest::new("a".into(), "b".into(), NodeId(1));
        let (caller, mut second) = oneshot::channel();
        let input = calls.start(0, KeyRequest::Issue(request), caller, 1);
        assert!(input.is_none() && matches!(second.try_recv(), Ok(Err(OVERLOADED))));
        assert!(collect(&mut calls, 0).0.is_some());
    }

    #[test]
    fn keys_for_a_caller_that_left_are_reported_undelivered() {
        let (engine, mut events) = mpsc::unbounded_channel();
        let mut calls = Calls::default();
        drop(collect(&mut calls, 0));
        calls.answer(
            1,
            RequestId(1),
            served(),
            &EngineHandle {
                moves: Default::default(),
                admission: Default::default(),
                events: engine,
                busy_nodes: Default::default(),
                history: Default::default(),
                company: Default::default(),
                first_needed_mask: Default::default(),
            },
            true,
        );
        assert!(matches!(
            events.try_recv(),
            Ok(Event::Input(Input::Replied { progress: Progress::Unsent, .. }))
        ));
    }
}
