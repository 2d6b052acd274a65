//! Two ends of a channel, talking directly.

use rand::SeedableRng;

use super::*;
use crate::wire::LinkMessage;
use crate::{Config, LinkEnds, Now, Output, SECOND};

/// It waits for no commit, since these ends have no disk.
const AT_ONCE: Message = Message::Link(LinkMessage::AskGossip);

struct End {
    env: Env,
    channel: Channel,
    received: usize,
}

fn end(id: u16) -> End {
    let config = Config {
        own_mask: None,
        id: NodeId(id),
        topology: Default::default(),
        moves: Default::default(),
        revocations: Default::default(),
        witnesses: vec![],
        limits: Default::default(),
    };
    let rng = Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(id.into()));
    let mut env = Env::new(config, rng, Now { micros: 0, unix_ms: 0 });
    let channel = Channel::new(&mut env, ChannelId::Link(LinkEnds::new(NodeId(0), NodeId(1))));
    End { env, channel, received: 0 }
}

fn talk(ends: &mut [End; 2]) {
    for turn in 0..12 {
        let End { env, channel, .. } = &mut ends[turn % 2];
        env.now += SECOND;
        channel.probe(env);
        channel.flush(env, None);
        for output in std::mem::take(&mut env.out) {
            let (Output::Send { bytes, .. }, end) = (output, &mut ends[1 - turn % 2]) else { continue };
            match Packet::decode(&bytes).unwrap().0 {
                Packet::Hello(hello) => end.channel.on_hello(&mut end.env, &hello),
                Packet::Sealed(envelope) => {
                    if let Received::Messages(_, new) =
                        end.channel.on_envelope(&mut end.env, envelope, &bytes)
                    {
                        end.received += new.len();
                    }
                }
                _ => unreachable!(),
            }
        }
    }
}

/// Found by the fault search: the leader heard nothing, so it never sent a new secret.
#[test]
fn a_hello_is_answered_when_no_secret_is_left_to_prove_anything_with() {
    let mut ends = [end(0), end(1)];
    ends.iter_mut().for_each(|end| end.channel.install_secret(&mut end.env, 1, &[1; 16]));
    talk(&mut ends);
    let [leader, End { env, channel, .. }] = &mut ends;
    env.out.clear();
    let hello = Hello {
        channel: channel.id,
        run: leader.channel.run,
        challenge: 0,
        secrets: vec![2],
        is_reply: false,
        asked_at: 0,
    };
    channel.on_hello(env, &hello);
    assert_eq!(env.out.len(), 1);
}

/// Found by the fault search.
#[test]
fn a_session_outlives_the_peer_forgetting_its_secret() {
    let mut ends = [end(0), end(1)];
    let install = |end: &mut End, id| end.channel.install_secret(&mut end.env, id, &[id as u8; 16]);
    ends.iter_mut().for_each(|end| install(end, 1));
    talk(&mut ends);
    ends.iter_mut().for_each(|end| install(end, 2));
    ends[0].channel.adopt_secret(2);
    (3..6).for_each(|late| install(&mut ends[1], late));

    ends[0].channel.send(AT_ONCE);
    talk(&mut ends);
    assert_eq!(ends[1].received, 1);
}

#[test]
fn a_peer_that_never_acknowledges_loses_its_session() {
    let mut ends = [end(0), end(1)];
    ends.iter_mut().for_each(|end| end.channel.install_secret(&mut end.env, 1, &[1; 16]));
    talk(&mut ends);
    let End { env, channel, .. } = &mut ends[0];
    (0..=stream::MAX_UNACKNOWLEDGED).for_each(|_| channel.send(AT_ONCE));
    channel.flush(env, None);
    assert!(!channel.is_open());

    talk(&mut ends);
    ends[0].channel.send(AT_ONCE);
    talk(&mut ends);
    assert_eq!(ends[1].received, 1);
}
