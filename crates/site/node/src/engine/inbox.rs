//! The engine's queue of events. Unlike a channel, it can be added to without waking the engine.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

pub(super) fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let shared = Arc::new(Mutex::new(State { events: VecDeque::new(), waker: None, is_closed: false }));
    (Sender(shared.clone()), Receiver(shared))
}

struct State<T> {
    events: VecDeque<T>,
    /// The engine's, unless it is awake.
    waker: Option<Waker>,
    is_closed: bool,
}

fn lock<T>(state: &Mutex<State<T>>) -> MutexGuard<'_, State<T>> {
    state.lock().expect("no holder panics")
}

/// Once the engine has ended, an event is dropped.
pub(super) struct Sender<T>(Arc<Mutex<State<T>>>);

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Sender<T> {
    pub fn send(&self, event: T) {
        if let Some(waker) = self.push(event).and_then(|mut state| state.waker.take()) {
            waker.wake();
        }
    }

    /// It keeps its place in the order, but waits for a turn that has some other cause.
    pub fn send_quietly(&self, event: T) {
        drop(self.push(event));
    }

    fn push(&self, event: T) -> Option<MutexGuard<'_, State<T>>> {
        let mut state = Some(lock(&self.0)).filter(|state| !state.is_closed)?;
        state.events.push_back(event);
        Some(state)
    }
}

pub(super) struct Receiver<T>(Arc<Mutex<State<T>>>);

impl<T> Receiver<T> {
    /// Moves up to `most` into `taken`. If there are none, the next that is sent wakes `context`.
    ///
    /// A busy engine is made to yield in between, so that its runtime's other tasks get their turns.
    pub fn take(&self, context: &mut Context, taken: &mut Vec<T>, most: usize) {
        let Poll::Ready(budget) = tokio::task::coop::poll_proceed(context) else { return };
        let mut state = lock(&self.0);
        let count = state.events.len().min(most);
        state.waker = (count == 0).then(|| context.waker().clone());
        taken.extend(state.events.drain(..count));
        if count > 0 {
            budget.made_progress();
        }
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        let mut state = lock(&self.0);
        state.is_closed = true;
        // Dropping an event may send another.
        let untaken = std::mem::take(&mut state.events);
        drop((state, untaken));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Wakings(AtomicUsize);

    impl Wake for Wakings {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn a_quiet_event_wakes_nobody_and_keeps_its_place() {
        let ((sender, receiver), wakings, mut taken) = (channel(), Arc::<Wakings>::default(), Vec::new());
        let waker = Waker::from(wakings.clone());
        let mut context = Context::from_waker(&waker);
        receiver.take(&mut context, &mut taken, 2);
        sender.send_quietly(1);
        assert_eq!(wakings.0.load(Relaxed), 0);
        [2, 3].into_iter().for_each(|event| sender.send(event));
        assert_eq!(wakings.0.load(Relaxed), 1);
        receiver.take(&mut context, &mut taken, 2);
        assert_eq!(taken, [1, 2]);
        receiver.take(&mut context, &mut taken, 2);
        assert_eq!(taken, [1, 2, 3]);
    }

    #[test]
    fn an_event_that_sends_another_as_it_goes_is_dropped_at_the_end_and_after_it() {
        struct Echo(Option<Sender<Self>>, Arc<()>);
        impl Drop for Echo {
            fn drop(&mut self) {
                self.0.iter().for_each(|sender| sender.send(Self(None, self.1.clone())));
            }
        }
        let ((sender, receiver), alive) = (channel(), Arc::new(()));
        sender.send(Echo(Some(sender.clone()), alive.clone()));
        drop(receiver);
        sender.send(Echo(Some(sender.clone()), alive.clone()));
        assert_eq!(Arc::strong_count(&alive), 1);
    }
}
