//! The configuration in force, which an operator may replace at any time.

use std::sync::Arc;

use keybraid_config::Loaded;
use tokio::sync::watch;

pub type Current = watch::Receiver<Arc<Loaded>>;
