//! Keeps a neighbour told of every link's state: first all that is known, and then the news.

use super::Link;
use crate::Micros;
use crate::levels::{Levels, News};
use crate::wire::{LinkMessage, LinkReport, Message};

#[derive(Default)]
pub(super) struct Briefing {
    /// The neighbour has been sent everything since the link was last down, so it needs only news.
    pub is_complete: bool,
    /// Reports wait here to share a segment with something else.
    unsent: Vec<LinkReport>,
}

impl Link {
    /// Sends everything that is known, if the neighbour may have missed some of it. Returns whether it did.
    pub fn brief(&mut self, now: Micros, levels: &Levels) -> bool {
        if !self.is_usable(now) {
            self.briefing.is_complete = false;
        } else if !self.briefing.is_complete {
            self.briefing = Briefing { is_complete: true, unsent: levels.all_reports(now) };
            self.channel.send_now();
            return true;
        }
        false
    }

    pub fn tell(&mut self, news: News) {
        if self.briefing.is_complete {
            self.briefing.unsent.push(news.report);
            if news.is_urgent {
                self.channel.send_now();
            }
        }
    }

    pub fn hurry_gossip(&mut self) {
        if !self.briefing.unsent.is_empty() {
            self.channel.send_now();
        }
    }

    pub fn ask_for_gossip(&mut self) {
        self.channel.send(Message::Link(LinkMessage::AskGossip));
    }

    pub(super) fn send_gossip(&mut self) {
        if !self.briefing.unsent.is_empty() {
            let reports = std::mem::take(&mut self.briefing.unsent);
            let (kept, saved) = reports.iter().map(|report| (report.terms.kept, report.terms.saved)).unzip();
            let recovering = (0..).zip(&reports).filter(|(_, report)| report.terms.is_recovering);
            let recovering = recovering.map(|(place, _)| place).collect();
            self.channel.send(Message::Link(LinkMessage::Gossip(reports, kept, saved, recovering)));
        }
    }
}
