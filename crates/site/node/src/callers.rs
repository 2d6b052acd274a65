//! Which CA each caller last came by, so that an operator can see whom a change of CAs would cut off.

use std::collections::HashMap;
use std::sync::Mutex;

use keybraid_config::Loaded;
use keybraid_config::admin_api::CallerRecord;
use keybraid_core::AppName;
use keybraid_https::Server;
use keybraid_tls::{Identity, Role};

/// Since the node started. It holds only those that were let in, so the directory bounds it.
#[derive(Default)]
pub struct Callers(Mutex<HashMap<(Role, AppName), CallerRecord>>);

impl Callers {
    /// For each new connection.
    pub fn note(&self, caller: &Identity, config: &Loaded) {
        if let Some(record) = record(caller, config, false) {
            self.0.lock().expect("never poisoned").insert((record.role, record.name.clone()), record);
        }
    }

    /// Each one's latest connection, and all that are still open.
    pub fn report(&self, server: &Server, config: &Loaded) -> Vec<CallerRecord> {
        let mut all: Vec<_> = self.0.lock().expect("never poisoned").values().cloned().collect();
        // It closes none. They are copied out so that the server is not held up while they are checked.
        let open = std::cell::RefCell::new(Vec::new());
        server.close_where(|caller| {
            open.borrow_mut().push(caller.clone());
            false
        });
        all.extend(open.take().iter().filter_map(|caller| record(caller, config, true)));
        all
    }
}

fn record(caller: &Identity, config: &Loaded, is_connected: bool) -> Option<CallerRecord> {
    let name = match caller.role {
        Role::Application => config.admit_application(caller).ok()?,
        _ => config.admit_reader(caller).ok().map(|()| AppName::new(&caller.name))?,
    };
    Some(CallerRecord {
        role: caller.role,
        name,
        key_id: caller.key_id.clone(),
        ca_key_id: config.trust.authority_of(caller)?.key_id.clone(),
        unix_ms: std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        is_connected,
    })
}
