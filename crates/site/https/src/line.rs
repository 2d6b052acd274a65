//! The line in which connections wait for the server's attention.
//!
//! Left to the runtime, thousands of readable sockets would all be ahead of the program's other tasks, and
//! nobody would know how long a request had waited. So a socket's wake-up joins this line instead, and a
//! few leave it each time that the runtime has done its other work.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::lock;

/// A millisecond or two of work.
const REQUESTS_PER_ROUND: usize = 64;
/// How fast [`Backlog::pressure`] rises for each second of waiting beyond the steady, and the most that it does.
const PRESSURE_GAIN: f32 = 40.0;
const FASTEST_RISE: f32 = 3.0;
/// It falls at this rate while nobody waits.
const FASTEST_FALL: f32 = PRESSURE_GAIN * Backlog::STEADY_WAIT.as_secs_f32();

/// The state of the line when a request was read. One that came just as its connection was being served,
/// and so did not wait, is treated like those that did.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Backlog {
    pub waited: Duration,
    /// From 0 to 1. It rises while the wait is over [`STEADY_WAIT`](Self::STEADY_WAIT), and falls while it is under.
    pub pressure: f32,
}

impl Backlog {
    /// Well short of the 50 ms after which clients ask a node's other machine too.
    pub const STEADY_WAIT: Duration = Duration::from_millis(25);
}

pub(crate) type Pace = dyn Fn() -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync;

pub(crate) struct Line {
    state: Mutex<State>,
    /// The current round's backlog. It is outside the lock, since every request reads it.
    waited_us: AtomicU64,
    /// When the pressure will have gone if nobody waits meanwhile, or 0 if there is none.
    relieved_at_us: AtomicU64,
    epoch: Instant,
    has_joiners: Notify,
    pub pace: OnceLock<Box<Pace>>,
}

#[derive(Default)]
struct State {
    requests: VecDeque<(Instant, Arc<Place>)>,
    /// How many have gone ahead in this round.
    requests_passed: usize,
    round_began: Option<Instant>,
    pressure: f32,
}

impl Line {
    pub fn new() -> Self {
        let (state, waited_us, relieved_at_us, has_joiners, pace) = Default::default();
        Self { state, waited_us, relieved_at_us, epoch: Instant::now(), has_joiners, pace }
    }

    /// Calls those who wait. Nobody gets past a first round unless this is running.
    pub async fn run(self: Arc<Self>) -> Infallible {
        let (mut called, mut unfinished) = (Vec::new(), None);
        loop {
            let Backlog { waited, pressure } = lock(&self.state).begin_round(&mut called);
            self.waited_us.store(waited.as_micros() as u64, Ordering::Relaxed);
            let relieved_at = self.epoch.elapsed() + Duration::from_secs_f32(pressure / FASTEST_FALL);
            self.relieved_at_us
                .store(if pressure > 0.0 { relieved_at.as_micros() as u64 } else { 0 }, Ordering::Relaxed);
            if called.is_empty() {
                self.has_joiners.notified().await;
            } else {
                called.drain(..).for_each(|place| place.call());
                tokio::task::yield_now().await;
                // One round may be unfinished, so that other threads have work meanwhile.
                let this_round = self.pace.get().map(|pace| pace());
                if let Some(last_round) = std::mem::replace(&mut unfinished, this_round) {
                    last_round.await;
                }
            }
        }
    }

    pub fn backlog(&self) -> Option<Backlog> {
        let [waited, relieved_at] = [&self.waited_us, &self.relieved_at_us]
            .map(|us| Duration::from_micros(us.load(Ordering::Relaxed)));
        if waited.is_zero() && relieved_at.is_zero() {
            return None;
        }
        let pressure = relieved_at.saturating_sub(self.epoch.elapsed()).as_secs_f32() * FASTEST_FALL;
        Some(Backlog { waited, pressure })
    }

    pub fn requests(self: &Arc<Self>) -> Ticket {
        let task = Mutex::new(Waker::noop().clone());
        let place = Arc::new(Place { line: self.clone(), task, is_waiting: false.into() });
        Ticket { joins_line: place.clone().into(), place }
    }
}

impl State {
    fn begin_round(&mut self, called: &mut Vec<Arc<Place>>) -> Backlog {
        let now = Instant::now();
        let waited = self.requests.front().map_or(Duration::ZERO, |(at, _)| now - *at);
        let round = now - self.round_began.replace(now).unwrap_or(now);
        let (in_line, empty) = (waited.min(round), round.saturating_sub(waited));
        let rise = (PRESSURE_GAIN * waited.as_secs_f32() - FASTEST_FALL).min(FASTEST_RISE);
        let relieved = (self.pressure - FASTEST_FALL * empty.as_secs_f32()).max(0.0);
        self.pressure = (relieved + rise * in_line.as_secs_f32()).clamp(0.0, 1.0);

        self.requests_passed = self.requests.len().min(REQUESTS_PER_ROUND);
        let requests = self.requests.drain(..self.requests_passed);
        called.extend(requests.map(|(_, place)| place));
        Backlog { waited, pressure: self.pressure }
    }

    /// Returns the place if it need not wait.
    fn join(&mut self, place: Arc<Place>) -> Option<Arc<Place>> {
        if self.requests_passed >= REQUESTS_PER_ROUND {
            self.requests.push_back((Instant::now(), place));
            return None;
        }
        self.requests_passed += 1;
        Some(place)
    }
}

struct Place {
    line: Arc<Line>,
    task: Mutex<Waker>,
    is_waiting: AtomicBool,
}

impl Place {
    fn call(&self) {
        self.is_waiting.store(false, Ordering::SeqCst);
        lock(&self.task).wake_by_ref();
    }
}

impl Wake for Place {
    fn wake(self: Arc<Self>) {
        if self.is_waiting.swap(true, Ordering::SeqCst) {
            return;
        }
        let passed = lock(&self.line.state).join(self.clone());
        match passed {
            Some(place) => place.call(),
            None => self.line.has_joiners.notify_one(),
        }
    }
}

/// One connection's means of joining the line.
pub(crate) struct Ticket {
    place: Arc<Place>,
    joins_line: Waker,
}

impl Ticket {
    /// What wakes this context wakes the task of `cx`, when its turn comes.
    fn context(&self, cx: &Context<'_>) -> Context<'_> {
        lock(&self.place.task).clone_from(cx.waker());
        Context::from_waker(&self.joins_line)
    }

    pub fn take_backlog(&self) -> Option<Backlog> {
        self.place.line.backlog()
    }

    pub fn queue<S>(&self, stream: S) -> Queued<'_, S> {
        Queued { stream, ticket: self }
    }
}

/// A stream whose reader waits in the line. Replies do not.
pub(crate) struct Queued<'a, S> {
    stream: S,
    ticket: &'a Ticket,
}

impl<S: AsyncRead + Unpin> AsyncRead for Queued<'_, S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Queued { stream, ticket } = self.get_mut();
        let mut context = ticket.context(cx);
        match ticket.place.is_waiting.load(Ordering::SeqCst) {
            true => Poll::Pending,
            false => Pin::new(stream).poll_read(&mut context, buf),
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Queued<'_, S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
