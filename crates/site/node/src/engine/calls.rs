//! The requests for keys that the core has yet to answer.

use std::collections::BTreeMap;

use keybraid_core::{Denied, Input, Micros, Progress, Refusal, RequestId, SECOND, Served};
use tokio::sync::oneshot;

use super::handle::{Answer, EngineHandle, KeyRequest};
use super::receipt::Receipt;
use crate::admin_api::WaitHistogram;

/// The core has shorter deadlines of its own. This one holds even if the disk hangs.
const HARD_DEADLINE: Micros = 2 * SECOND;
const OVERLOADED: Denied = Denied::Refused(Refusal::Overloaded);

struct Waiting {
    since: Micros,
    collects: bool,
    caller: oneshot::Sender<Answer>,
}

#[derive(Default)]
pub struct Calls {
    /// Oldest first.
    waiting: BTreeMap<RequestId, Waiting>,
    /// Refused at the deadline but still in the core, with whether each is a collection.
    abandoned: BTreeMap<RequestId, bool>,
    started: u64,
    /// Refusals that the core does not know of.
    pub overloaded: u64,
    pub enc_waits: WaitHistogram,
    pub dec_waits: WaitHistogram,
}

impl Calls {
    /// Returns the input for the core, unless the call is refused.
    pub fn start(
        &mut self,
        now: Micros,
        call: KeyRequest,
        caller: oneshot::Sender<Answer>,
        limit: usize,
    ) -> Option<Input> {
        if self.waiting.len() + self.abandoned.len() >= limit {
            self.refuse(caller);
            return None;
        }
        self.started += 1;
        let id = RequestId(self.started);
        self.waiting
            .insert(id, Waiting { since: now, collects: matches!(call, KeyRequest::Collect(_)), caller });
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
    ) {
        let Some(Waiting { since, collects, caller }) = self.waiting.remove(&request) else {
            if let (Some(true), Ok(served)) = (self.abandoned.remove(&request), reply) {
                drop(receipt(&served, engine));
            }
            return;
        };
        let answer = reply.map(|served| {
            let waits = if collects { &mut self.dec_waits } else { &mut self.enc_waits };
            waits.record((now - since) as f64 / 1000.0);
            let receipt = collects.then(|| receipt(&served, engine));
            (served, receipt)
        });
        // If the caller has gone, dropping the receipt says so.
        let _ = caller.send(answer);
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn deadline(&self) -> Micros {
        self.waiting.first_key_value().map_or(Micros::MAX, |(_, oldest)| oldest.since + HARD_DEADLINE)
    }

    pub fn refuse_overdue(&mut self, now: Micros) {
        while self.deadline() <= now
            && let Some((id, overdue)) = self.waiting.pop_first()
        {
            self.abandoned.insert(id, overdue.collects);
            self.refuse(overdue.caller);
        }
    }

    fn refuse(&mut self, caller: oneshot::Sender<Answer>) {
        self.overloaded += 1;
        let _ = caller.send(Err(OVERLOADED));
    }
}

fn receipt(served: &Served, engine: &EngineHandle) -> Receipt {
    let (ids, engine): (Vec<_>, _) = (served.keys.iter().map(|(id, _)| *id).collect(), engine.clone());
    Receipt::new(move |progress: Progress| engine.input(Input::Replied { ids: ids.clone(), progress }))
}

#[cfg(test)]
mod tests {
    use keybraid_core::CollectRequest;
    use tokio::sync::mpsc;

    use super::super::handle::Event;
    use super::*;

    fn collect(calls: &mut Calls, now: Micros) -> (Option<Input>, oneshot::Receiver<Answer>) {
        let request = CollectRequest { master: "a".into(), slave: "b".into(), ids: vec![], retry: None };
        let (caller, answer) = oneshot::channel();
        (calls.start(now, KeyRequest::Collect(request), caller, 1), answer)
    }

    fn served() -> Result<Served, Denied> {
        Ok(Served { keys: vec![], single_path: false, possible_repeat: false })
    }

    #[test]
    fn an_overdue_call_is_refused_and_holds_its_place_until_the_core_answers() {
        let (engine, mut events) = mpsc::unbounded_channel();
        let mut calls = Calls::default();
        let (_, mut first) = collect(&mut calls, 0);
        calls.refuse_overdue(HARD_DEADLINE - 1);
        assert!(first.try_recv().is_err());
        calls.refuse_overdue(HARD_DEADLINE);
        assert!(matches!(first.try_recv(), Ok(Err(OVERLOADED))));

        let (input, mut second) = collect(&mut calls, HARD_DEADLINE);
        assert!(input.is_none() && matches!(second.try_recv(), Ok(Err(OVERLOADED))));

        calls.answer(HARD_DEADLINE, RequestId(1), served(), &EngineHandle(engine));
        assert!(matches!(
            events.try_recv(),
            Ok(Event::Input(Input::Replied { progress: Progress::Unsent, .. }))
        ));
        assert!(collect(&mut calls, HARD_DEADLINE).0.is_some());
    }

    #[test]
    fn keys_for_a_caller_that_left_are_reported_undelivered() {
        let (engine, mut events) = mpsc::unbounded_channel();
        let mut calls = Calls::default();
        drop(collect(&mut calls, 0));
        calls.answer(1, RequestId(1), served(), &EngineHandle(engine));
        assert!(matches!(
            events.try_recv(),
            Ok(Event::Input(Input::Replied { progress: Progress::Unsent, .. }))
        ));
    }
}
