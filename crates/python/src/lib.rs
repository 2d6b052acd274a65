//! The Rust client, for the Python package `keybraid`.
//!
//! A call runs on the client's own thread, which never touches Python, and ends by making a pipe readable. So Python
//! waits in its own way, with signals and cancellation, and the interpreter can end at any time.

use std::collections::VecDeque;
use std::io::{PipeReader, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use keybraid_client::{Error, Key, KeyContainer, Uuid, Want};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::{IntoPyObjectExt, import_exception};
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;

import_exception!(keybraid._errors, BadCredentials);
import_exception!(keybraid._errors, NoAnswer);
import_exception!(keybraid._errors, Refused);
import_exception!(keybraid._errors, Rejected);

/// Past this, the oldest is forgotten.
const MAX_ABANDONED: usize = 4096;

fn raise(error: &Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Credentials(_) => BadCredentials::new_err(message),
        Error::Connection(_) => NoAnswer::new_err((message, error.is_temporary())),
        Error::Rejected(error) => Rejected::new_err((message, error.status.as_u16())),
        Error::Refused(error) => {
            Refused::new_err((message, serde_json::json!(error.reason).as_str().map(str::to_owned)))
        }
    }
}

enum Answer {
    Keys(KeyContainer),
    Json(String),
    Nothing,
}

type Slot = Arc<OnceLock<Result<Answer, Error>>>;
/// The master, and the IDs.
type Collection = (String, Vec<Uuid>);

/// Collections that Python stopped waiting for. One may have ended first, and then it has the only copy of its keys.
#[derive(Default)]
struct Abandoned(Mutex<VecDeque<(Collection, Slot)>>);

impl Abandoned {
    fn add(&self, collection: Collection, slot: Slot) {
        let mut all = self.0.lock().expect("nothing panics under it");
        if all.len() == MAX_ABANDONED {
            all.pop_front();
        }
        all.push_back((collection, slot));
    }

    /// On the client's one thread, where no cancelled call can still be running.
    fn take(&self, collection: &Collection) -> Option<KeyContainer> {
        let mut found = None;
        self.0.lock().expect("nothing panics under it").retain(|(other, slot)| {
            if let Some(Ok(Answer::Keys(keys))) = slot.get().filter(|_| other == collection) {
                found = Some(keys.clone());
            }
            other != collection
        });
        found
    }
}

/// A call in progress.
#[pyclass(frozen)]
struct Call {
    has_ended: Arc<PipeReader>,
    answer: Slot,
    task: AbortHandle,
    collection: Option<(Collection, Arc<Abandoned>)>,
}

#[pymethods]
impl Call {
    fn fileno(&self) -> RawFd {
        self.has_ended.as_raw_fd()
    }

    /// In place of `result`.
    fn cancel(&self) {
        self.task.abort();
        if let Some((collection, abandoned)) = &self.collection {
            abandoned.add(collection.clone(), self.answer.clone());
        }
    }

    fn result(&self, py: Python) -> PyResult<Py<PyAny>> {
        let answer = self.answer.get().ok_or_else(|| PyRuntimeError::new_err("the call has not ended"))?;
        match answer.as_ref().map_err(raise)? {
            Answer::Keys(KeyContainer { keys, extension }) => {
                let fields = keys.iter().map(|Key { id, bytes, single_path, possible_repeat }| {
                    (
                        id.as_u128(),
                        bytes.expose(),
                        *single_path,
                        *possible_repeat,
                        extension.shielded,
                        extension.gateway,
                    )
                });
                fields.collect::<Vec<_>>().into_py_any(py)
            }
            Answer::Json(text) => text.into_py_any(py),
            Answer::Nothing => Ok(py.None()),
        }
    }
}

type Shared = Arc<keybraid_client::Client>;

#[pyclass(frozen)]
struct Client {
    /// Until it is closed.
    client: Mutex<Option<Shared>>,
    abandoned: Arc<Abandoned>,
    runtime: Option<Runtime>,
    process: u32,
}

#[pymethods]
impl Client {
    #[new]
    fn new(url: &str, ca: PathBuf, cert: PathBuf, key: PathBuf, deadline: f64) -> PyResult<Self> {
        let deadline = Duration::try_from_secs_f64(deadline.clamp(0.0, u32::MAX.into()))
            .ok()
            .filter(|time| !time.is_zero());
        let deadline = deadline
            .ok_or_else(|| PyValueError::new_err("the deadline must be a positive number of seconds"))?;
        let client = keybraid_client::Client::open(url, ca, cert, key).map_err(|error| match error {
            Error::Connection(cause) => PyValueError::new_err(cause.to_string()),
            error => raise(&error),
        })?;
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("keybraid").enable_all().build()?;
        let client = Mutex::new(Some(Arc::new(client.with_deadline(deadline))));
        Ok(Self { client, abandoned: Arc::default(), runtime: Some(runtime), process: std::process::id() })
    }

    fn status(&self, slave: String) -> PyResult<Call> {
        let client = self.client()?;
        self.start(
            async move { Ok(Answer::Json(serde_json::json!(client.status(&slave).await?).to_string())) },
        )
    }

    fn new_keys(&self, slave: String, count: u32, bits: u32, shielded: bool) -> PyResult<Call> {
        let client = self.client()?;
        self.start(
            async move { client.new_keys(&slave, Want { count, bits, shielded }).await.map(Answer::Keys) },
        )
    }

    fn collect_keys(&self, master: String, ids: Vec<u128>) -> PyResult<Call> {
        let (client, ids) = (self.client()?, Vec::from_iter(ids.into_iter().map(Uuid::from_u128)));
        let (collection, abandoned) = ((master, ids), self.abandoned.clone());
        let on_cancel = Some((collection.clone(), abandoned.clone()));
        let call = self.start(async move {
            match abandoned.take(&collection) {
                Some(keys) => Ok(Answer::Keys(keys)),
                None => client.collect_keys(&collection.0, &collection.1).await.map(Answer::Keys),
            }
        })?;
        Ok(Call { collection: on_cancel, ..call })
    }

    /// While another call is in progress, it cannot say that every reply has been read.
    fn close(&self, keys_are_safe: bool) -> PyResult<Call> {
        self.runtime()?;
        let client = self.client.lock().expect("nothing panics under it").take();
        self.start(async move {
            if let Some(client) = client.and_then(Arc::into_inner).filter(|_| keys_are_safe) {
                client.close().await;
            }
            Ok(Answer::Nothing)
        })
    }
}

impl Client {
    fn runtime(&self) -> PyResult<&Runtime> {
        let own = self.runtime.as_ref().filter(|_| self.process == std::process::id());
        own.ok_or_else(|| {
            PyRuntimeError::new_err("a client cannot be used after a fork: make one in each process")
        })
    }

    fn client(&self) -> PyResult<Shared> {
        self.runtime()?;
        let client = self.client.lock().expect("nothing panics under it").clone();
        client.ok_or_else(|| PyRuntimeError::new_err("the client is closed"))
    }

    fn start(&self, call: impl Future<Output = Result<Answer, Error>> + Send + 'static) -> PyResult<Call> {
        let ((has_ended, mut signal), answer) = (std::io::pipe()?, Arc::new(OnceLock::new()));
        // While it holds the reader, it can raise no SIGPIPE.
        let has_ended = Arc::new(has_ended);
        let (slot, reader) = (answer.clone(), has_ended.clone());
        let task = self.runtime()?.spawn(async move {
            let _ = slot.set(call.await);
            // A forked process may hold the pipe open.
            let _ = signal.write(&[0]);
            drop(reader);
        });
        Ok(Call { has_ended, answer, task: task.abort_handle(), collection: None })
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if self.process == std::process::id() {
            self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
        } else {
            // Its thread is not in this process, and its sockets are the parent's.
            std::mem::forget((self.runtime.take(), std::mem::take(&mut self.client)));
        }
    }
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Call, Client};
}
