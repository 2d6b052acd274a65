//! Keeps batches from filling the line to a far recorder, behind which every call of the site would run out of time.

use std::collections::VecDeque;

use crate::env::Env;
use crate::{IssueRequest, MAX_KEYS_PER_REQUEST, Micros, Priority};

/// Those that the recorder has yet to confirm, each with when it was let in.
#[derive(Default)]
pub(super) struct Batches(VecDeque<(Micros, (Priority, u32))>);

impl Batches {
    /// For a call that meets a full line. It gives way to no lower class, and to no larger batch of its own.
    pub fn admit(&mut self, env: &mut Env, request: &IssueRequest) -> bool {
        if request.count == 1 {
            return true;
        }
        while self.0.pop_front_if(|(at, _)| env.tenure.confirm_since(*at)).is_some() {}
        let rank = (request.grade.priority, request.count);
        let ahead = self.0.iter().filter(|(_, other)| *other <= rank).map(|(_, (_, count))| count);
        let has_room = ahead.sum::<u32>() < MAX_KEYS_PER_REQUEST;
        self.0.extend(has_room.then_some((env.now, rank)));
        has_room
    }
}
