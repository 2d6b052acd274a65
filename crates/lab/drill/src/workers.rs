//! Threads of their own for work that must not wait behind the checker.

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Dropping it ends its tasks.
pub(crate) struct Workers(Option<Runtime>);

impl Workers {
    pub fn new(name: &str, threads: usize) -> std::io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name(name).on_thread_start(keybraid_cluster::take_turns);
        Ok(Self(Some(builder.enable_all().build()?)))
    }

    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.0.as_ref().expect("only drop takes the runtime").spawn(task)
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        // A runtime's own drop blocks, which tokio forbids inside another runtime.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// The cores that this process may use.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
