//! The ETSI 014 face of one end of a link.

use keybraid_core::Secret;
use keybraid_etsi::{
    Action, ApiError, ContainerExtension, KeyLimits, KeyRequest, Status, extension, response,
};
use keybraid_https::response::json;
use keybraid_https::{Response, StatusCode};
use uuid::Uuid;

use crate::link::{AWKWARD_KEY_BYTES, DrawnKey, Link};
use crate::{Config, awkward};

/// Small units and large keys, so that one request can take all that a link of any speed has made.
const HELPFUL: KeyLimits = KeyLimits {
    default_bytes: 1,
    min_bytes: 1,
    max_bytes: 1 << 20,
    max_per_request: 16,
    extensions: &[extension::PARTIAL],
};

pub fn limits(config: &Config) -> KeyLimits {
    let (bytes, max_per_request) = match config.devices {
        _ if config.awkward => (AWKWARD_KEY_BYTES, 1),
        Some(sizes) => (sizes.key_bytes(), sizes.max_keys_per_request()),
        None => return HELPFUL,
    };
    KeyLimits { default_bytes: bytes, min_bytes: bytes, max_bytes: bytes, max_per_request, extensions: &[] }
}

pub struct Device<'a> {
    pub link: &'a mut Link,
    pub end: usize,
    pub now_s: f64,
    pub awkward: bool,
    pub limits: &'a KeyLimits,
    /// The request's query, as it was sent.
    pub query: &'a str,
}

impl Device<'_> {
    /// The reply, and the new keys in it.
    pub fn answer(mut self, action: Action) -> (Response, Vec<DrawnKey>) {
        match action {
            Action::Status => (self.status(), Vec::new()),
            Action::DecKeys(ids) => (self.collect(&ids), Vec::new()),
            Action::EncKeys(request) => match self.draw(&request) {
                keys if keys.is_empty() => (self.shortage(), keys),
                keys => (self.container(keys.iter().map(|key| (key.id, &key.bytes))), keys),
            },
        }
    }

    fn status(&self) -> Response {
        let (own, other) = (&self.link.config.ends[self.end], &self.link.config.ends[1 - self.end]);
        let limits = self.limits;
        let keys_in = |bytes: u64| u32::try_from(bytes / u64::from(limits.default_bytes)).unwrap_or(u32::MAX);
        let flags = [
            (extension::EAVESDROPPING, self.link.alarm(self.now_s)),
            (extension::PARTIAL, limits.extensions.contains(&extension::PARTIAL)),
        ];
        let status = Status {
            source_kme_id: format!("{own}-device"),
            target_kme_id: format!("{other}-device"),
            master_sae_id: own.clone(),
            slave_sae_id: other.clone(),
            key_size: limits.default_bytes * 8,
            stored_key_count: keys_in(self.link.stored),
            max_key_count: keys_in(self.link.capacity),
            max_key_per_request: limits.max_per_request,
            max_key_size: limits.max_bytes * 8,
            min_key_size: limits.min_bytes * 8,
            max_sae_id_count: 0,
            status_extension: Some(flags.into_iter().map(|(name, on)| (name.into(), on.into())).collect()),
        };
        if !self.awkward {
            return response::status(status);
        }
        let (stored_key_count, max_key_count, max_key_per_request, max_key_size) = (96_000, 10, 10, 0);
        json(
            StatusCode::OK,
            &Status { stored_key_count, max_key_count, max_key_per_request, max_key_size, ..status },
        )
    }

    fn draw(&mut self, request: &KeyRequest) -> Vec<DrawnKey> {
        let key_bytes = u64::from(request.key_bytes);
        let asked = key_bytes * u64::from(request.count);
        let partial =
            request.optional.iter().chain(&request.mandatory).any(|&name| name == extension::PARTIAL);
        let total = if partial || asked <= self.link.stored { asked.min(self.link.stored) } else { 0 };
        let starts = (0..total).step_by(key_bytes as usize);
        starts.map(|start| self.link.draw(self.end, key_bytes.min(total - start) as usize)).collect()
    }

    fn collect(&mut self, ids: &[Uuid]) -> Response {
        let is_known = |id: &Uuid| {
            self.query.contains(&awkward::id_text(id)) && self.link.age_s(id) >= Some(awkward::LATE_S)
        };
        let collector = |id| self.link.collector(id).filter(|_| !self.awkward || is_known(id));
        match ids.iter().map(collector).find(|&end| end != Some(self.end)) {
            None => {
                let keys: Vec<_> = ids.iter().filter_map(|id| Some((*id, self.link.collect(id)?))).collect();
                self.container(keys.iter().map(|(id, bytes)| (*id, bytes)))
            }
            Some(_) if self.awkward => {
                let codes = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::NOT_FOUND];
                awkward::refusal(self.now_s, &codes, "No such key")
            }
            Some(None) => response::error(ApiError::KEYS_NOT_FOUND),
            Some(Some(_)) => response::error(ApiError::unauthorized("a key is for the other end to collect")),
        }
    }

    fn container<'k>(&self, keys: impl Iterator<Item = (Uuid, &'k Secret)>) -> Response {
        match self.awkward {
            true => awkward::keys(keys),
            false => response::keys(keys, ContainerExtension::default()),
        }
    }

    fn shortage(&self) -> Response {
        let codes =
            [StatusCode::BAD_REQUEST, StatusCode::NOT_FOUND, StatusCode::GATEWAY_TIMEOUT, StatusCode::OK];
        match self.awkward {
            true => awkward::refusal(self.now_s, &codes, "Not enough key material"),
            false => response::error(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "not enough key")),
        }
    }
}
