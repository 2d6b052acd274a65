//! The Rust client, for the Python package `keybraid`.
//!
//! A call runs on the client's own thread, which never touches Python, and ends by making a pipe readable. So Python
//! waits in its own way, with signals and cancellation, and the interpreter can end at any time.

mod unreturned;

use std::io::{PipeReader, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use keybraid_client::{Error, Key, Receipt, Uuid, Want};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::{IntoPyObjectExt, import_exception};
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;
use unreturned::{Collected, Unreturned, unpack};

import_exception!(keybraid._errors, BadCredentials);
import_exception!(keybraid._errors, NoAnswer);
import_exception!(keybraid._errors, Refused);
import_exception!(keybraid._errors, Rejected);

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
    Keys(Vec<Collected>),
    Json(String),
    Nothing,
}

/// A call in progress.
#[pyclass(frozen)]
struct Call {
    has_ended: Arc<PipeReader>,
    answer: Arc<OnceLock<Result<Answer, Error>>>,
    task: AbortHandle,
    collection: Option<Collection>,
}

struct Collection {
    master: String,
    unreturned: Arc<Unreturned>,
    /// What `result` took from there.
    taken: OnceLock<Vec<Collected>>,
    receipts: Mutex<Vec<Receipt>>,
}

impl Collection {
    fn take(&self, keys: &[Collected]) -> &Vec<Collected> {
        self.taken.get_or_init(|| {
            let (keys, receipts) = self.unreturned.take(&self.master, keys);
            *self.receipts.lock().expect("nothing panics under it") = receipts;
            keys
        })
    }

    fn take_receipts(&self) -> Vec<Receipt> {
        std::mem::take(&mut self.receipts.lock().expect("nothing panics under it"))
    }
}

#[pymethods]
impl Call {
    fn fileno(&self) -> RawFd {
        self.has_ended.as_raw_fd()
    }

    /// The application will not get the result, even if `result` has been called.
    fn cancel(&self) {
        self.task.abort();
        if let Some(it @ Collection { master, unreturned, taken, .. }) = &self.collection {
            unreturned.add(master, taken.get().cloned().unwrap_or_default(), it.take_receipts());
        }
    }

    /// The application is getting the result.
    fn confirm(&self) {
        self.collection.iter().flat_map(Collection::take_receipts).for_each(Receipt::confirm);
    }

    fn result(&self, py: Python) -> PyResult<Py<PyAny>> {
        let answer = self.answer.get().ok_or_else(|| PyRuntimeError::new_err("the call has not ended"))?;
        match answer.as_ref().map_err(raise)? {
            Answer::Keys(keys) => {
                let keys = match &self.collection {
                    Some(it) => it.take(keys),
                    None => keys,
                };
                let fields =
                    keys.iter().map(|(Key { id, bytes, single_path, possible_repeat }, extension)| {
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
    unreturned: Arc<Unreturned>,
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
        Ok(Self { client, unreturned: Arc::default(), runtime: Some(runtime), process: std::process::id() })
    }

    fn status(&self, slave: String) -> PyResult<Call> {
        let client = self.client()?;
        self.start(
            async move { Ok(Answer::Json(serde_json::json!(client.status(&slave).await?).to_string())) },
        )
    }

    fn new_keys(&self, slave: String, count: u32, bits: u32, shielded: bool) -> PyResult<Call> {
        let client = self.client()?;
        self.start(async move {
            client.new_keys(&slave, Want { count, bits, shielded }).await.map(unpack).map(Answer::Keys)
        })
    }

    fn collect_keys(&self, master: String, ids: Vec<u128>) -> PyResult<Call> {
        let (client, ids) = (self.client()?, Vec::from_iter(ids.into_iter().map(Uuid::from_u128)));
        let unreturned = self.unreturned.clone();
        let (taken, receipts) = Default::default();
        let collection =
            Collection { master: master.clone(), unreturned: unreturned.clone(), taken, receipts };
        let call =
            self.start(async move { unreturned.collect(&client, &master, &ids).await.map(Answer::Keys) })?;
        Ok(Call { collection: Some(collection), ..call })
    }

    /// While another call is in progress, or has left keys unreturned, it cannot say that every reply has been read.
    fn close(&self, keys_are_safe: bool) -> PyResult<Call> {
        self.runtime()?;
        let client = self.client.lock().expect("nothing panics under it").take();
        let unreturned = self.unreturned.clone();
        self.start(async move {
            if let Some(client) = client.and_then(Arc::into_inner).filter(|_| keys_are_safe) {
                client.close().await;
            }
            unreturned.clear();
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
            std::mem::forget((
                self.runtime.take(),
                std::mem::take(&mut self.client),
                self.unreturned.clone(),
            ));
        }
    }
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Call, Client};
}
