//! The third layer: serves applications from the stocks.

mod caps;
mod collect;
mod deferred;
mod guesses;
mod issue;
mod replies;

pub(crate) use collect::Slaves;
pub(crate) use issue::Masters;
