//! What a machine asks of its node as tokens pass from a master's former homes to its next.

use std::collections::BTreeMap;

use serde_bytes::ByteBuf;

use super::Node;
use crate::journal::{self, Pending, Record};
use crate::stock::Giver;
use crate::wire::{Deed, Place, Reached, TokenLookup, TokenPage};
use crate::{AppName, KeyId, NodeId, Now, encoding};

/// One answer looks at no more pages of facts than this, and ends once it has as many bytes.
const PART: (usize, usize) = (16, 8 << 10);
const DEEDS_PER_PAGE: usize = 64;

/// Where to go on.
#[derive(serde::Serialize, serde::Deserialize)]
enum Cursor {
    Own(ByteBuf),
    Finished(KeyId),
    Inherited(KeyId),
}

/// A commit that began once this many moves were known. When the witnesses have noted it, every member has the deeds of
/// the stays that those ended, and no other run has led since.
pub(super) struct Closing(u64, Pending);

/// The giver's side.
impl Node {
    /// What this node's deeds of these masters cover. `None` while this run cannot say that it has all.
    fn reached(&mut self, masters: &[AppName]) -> Option<Vec<Reached>> {
        let count = self.env.config.moves.count();
        if !self.is_ready() || !self.has_every_deed() {
            return None;
        }
        self.closing.take_if(|Closing(known, _)| *known != count);
        let closing = self.closing.get_or_insert_with(|| Closing(count, self.env.journal.once_witnessed(())));
        if !self.env.journal.is_done(&closing.1) {
            self.progress = true;
            return None;
        }
        let held = |master: &AppName| {
            let (master, stays) = (master.clone(), &self.stocks.common.stays);
            Vec::from_iter(stays.held(&self.env, &master).map(|(node, it)| (master.clone(), node, it)))
        };
        Some(masters.iter().flat_map(held).collect())
    }

    /// The same, unless one of them has this token.
    pub(crate) fn reached_without(
        &mut self,
        TokenLookup { master, call }: &TokenLookup,
    ) -> Option<Vec<Reached>> {
        let common = &self.stocks.common;
        let is_known = common.ledger.last_id_of(*call).is_some()
            || !common.ledger.awaited_by(*call).is_empty()
            || common.estates.of_call(*call).next().is_some();
        self.reached(std::slice::from_ref(master)).filter(|_| !is_known)
    }

    pub(crate) fn page_of_tokens(&mut self, masters: &[AppName], from: &[u8]) -> Option<TokenPage> {
        let (me, mut page) = (
            self.env.me(),
            TokenPage { reached: self.reached(masters)?, is_whole: true, ..Default::default() },
        );
        let left = page.reached.iter().filter(|(_, node, _)| *node == me);
        let left = Vec::from_iter(left.map(|(master, ..)| master.clone()));
        let mut cursor = Some(match from.is_empty() {
            true if left.is_empty() => Cursor::Inherited(Default::default()),
            true => Cursor::Own(ByteBuf::new()),
            false => postcard::from_bytes(from).ok()?,
        });
        for _ in 0..PART.0 {
            cursor = match cursor.take_if(|_| page.bytes() < PART.1) {
                None => break,
                Some(Cursor::Own(from)) => {
                    let (facts, rest) = self.page_of_facts(&from, Some(&left.iter().cloned().collect()))?;
                    page.extend(facts, &left, |place, deed| {
                        match self.stocks.common.ledger.accounts.is_withdrawn(place) {
                            true => deed.ended(),
                            false => deed,
                        }
                    });
                    Some(rest.map_or(Cursor::Finished(Default::default()), Cursor::Own))
                }
                Some(Cursor::Finished(from)) => {
                    let rest = page.take_some(self.stocks.common.ledger.retries.just_finished(from), &left);
                    Some(rest.map_or(Cursor::Inherited(Default::default()), Cursor::Finished))
                }
                Some(Cursor::Inherited(from)) => {
                    let rest = page.take_some(self.stocks.common.estates.deeds_from(from), masters);
                    rest.map(Cursor::Inherited)
                }
            };
        }
        Some(TokenPage { rest: cursor.map(|it| encoding::encode(&it).into()), ..page })
    }
}

/// The asker's side.
impl Node {
    pub(crate) fn config(&self) -> &crate::Config {
        &self.env.config
    }

    pub(crate) fn wanted_tokens(&self) -> BTreeMap<Giver, Vec<AppName>> {
        self.stocks.common.stays.wanted(&self.env)
    }

    pub(crate) fn take_lookups(&mut self) -> Vec<(NodeId, TokenLookup)> {
        self.stocks.common.stays.lookups.take_questions()
    }

    pub(crate) fn on_token_unused(&mut self, home: NodeId, token: TokenLookup, reached: &[Reached]) {
        self.stocks.common.stays.lookups.on_unknown(home, token, reached);
        self.service.news.of_this_node = true;
    }

    pub(crate) fn is_news_of_tokens(&self, (master, node, reach): &Reached) -> bool {
        self.stocks.common.stays.is_news(&self.env, master, *node, *reach)
    }

    /// Each must be from a former home of its master's. This node may lack the token of one of its own keys, if only its
    /// recorder had that when it was lost.
    pub(crate) fn inherit_tokens(
        &mut self,
        now: Now,
        masters: &[AppName],
        page: &TokenPage,
        has_standby: impl Fn(NodeId) -> bool,
    ) {
        self.set_time(now);
        let moves = self.env.config.moves.clone();
        for (name, value) in &page.facts {
            let Some((place @ (stock, untagged), mut deed, name)) = TokenPage::read(name, value, masters)
            else {
                continue;
            };
            let is_master = deed.facts.issued.as_ref().is_some_and(|it| it.master == name);
            let is_former = |it: &crate::History| it.former_homes().any(|home| home == stock.source);
            let ledger = &mut self.stocks.common.ledger;
            if stock.source == self.env.me() {
                let has_token = ledger.get(stock, untagged).is_some_and(|held| held.stored.call().is_some());
                if is_master && !has_token && crate::commit_order::takes_back_deeds() {
                    ledger.recall(&mut self.env, place, deed);
                }
            } else if moves.of(&name).is_some_and(is_former)
                && (is_master || moves.has_fled(&name, stock.source))
            {
                // The deeds of release 0.5.0 do not say so.
                deed.rider.may_be_superseded = has_standby(stock.source)
                    || self.env.config.topology.removed_standbys.contains(&stock.source);
                self.stocks.common.estates.take_token(&mut self.env, place, deed);
            }
        }
    }

    pub(crate) fn on_tokens_given(&mut self, (master, node, reach): &Reached, is_partial: bool) {
        let (stays, env) = (&mut self.stocks.common.stays, &mut self.env);
        match is_partial {
            true => stays.on_given_in_part(env, master, *node, *reach),
            false => stays.on_given(env, master, *node, *reach),
        }
        self.service.news.of_this_node = true;
        self.progress = true;
    }
}

impl TokenPage {
    /// Adds the facts that are deeds with these masters' tokens, as `amend` has them.
    pub(crate) fn extend(
        &mut self,
        facts: Vec<(ByteBuf, ByteBuf)>,
        masters: &[AppName],
        amend: impl Fn(Place, Deed) -> Deed,
    ) {
        for (name, value) in facts {
            if let Some((place @ (stock, id), deed, _)) = Self::read(&name, &value, masters) {
                self.facts.push((
                    Record::Deed(stock, id).key().into(),
                    encoding::encode(&amend(place, deed)).into(),
                ));
            }
        }
    }

    /// The same for the first few of these. Returns the ID of the next.
    fn take_some(
        &mut self,
        mut deeds: impl Iterator<Item = (Place, Deed)>,
        masters: &[AppName],
    ) -> Option<KeyId> {
        let as_fact =
            |((stock, id), deed)| (Record::Deed(stock, id).key().into(), encoding::encode(&deed).into());
        self.extend(deeds.by_ref().take(DEEDS_PER_PAGE).map(as_fact).collect(), masters, |_, deed| deed);
        deeds.next().map(|((_, id), _)| id)
    }

    /// With the application that it is for. A recorder also has the deeds that its node has inherited, whose source may be
    /// gone. A wrapped key that has been read under a token is for its slave too, whose new home may have an earlier deed.
    fn read(name: &[u8], value: &[u8], masters: &[AppName]) -> Option<(Place, Deed, AppName)> {
        let (Record::Deed(stock, id) | Record::Heirloom(stock, id), deed) =
            (journal::decode(name)?, Deed::decode(value)?)
        else {
            return None;
        };
        let (issued, is_closed) = (deed.facts.issued.as_ref()?, !deed.facts.read_under.is_empty());
        let names =
            [issued.retry.map(|_| &issued.master), deed.heir().filter(|_| is_closed).map(|_| &issued.slave)];
        let name = names.into_iter().flatten().find(|it| masters.contains(it))?.clone();
        Some(((stock, id), deed, name))
    }

    /// The master of each of its deeds.
    pub(crate) fn masters(&self, asked: &[AppName]) -> impl Iterator<Item = AppName> {
        self.facts.iter().filter_map(|(name, value)| Some(Self::read(name, value, asked)?.2))
    }

    fn bytes(&self) -> usize {
        self.facts.iter().map(|(name, value)| name.len() + value.len()).sum()
    }
}
