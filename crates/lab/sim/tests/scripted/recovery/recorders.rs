//! A recovery node waits for no recorder whose facts another has given it.

use super::estates::{retry_within, with_token};
use super::*;

/// S608.
#[test]
fn a_dead_former_recorder_holds_up_no_token_and_no_wrap() {
    let (mut net, _) = guarded_on(&[THREE_PATHS, &[(R1, HEIR), (R2, HEIR)]].concat(), false);
    net.wait(10 * SECOND);
    let (first, former) = (net.ask(&with_token(2)).unwrap(), net.recorder(A).unwrap());
    assert_eq!(former, B);
    net.kill(former, DiskFate::Kept);
    net.within(5 * SECOND, |net| net.recorder(A) != Some(former));
    net.wait(SECOND / 4);
    destroy(&mut net);
    net.wait(5 * SECOND);
    let pair = recovered(&with_token(2));
    retry_within(&mut net, SECOND, &pair, &first);
    net.collect_within(SECOND, &pair, &first);
}

/// S608.
#[test]
fn a_site_that_is_back_answers_for_a_recorder_that_is_down() {
    let (mut net, _) = guarded(false);
    let (first, recorder) = (net.ask(&with_token(2)).unwrap(), net.recorder(A).unwrap());
    let cut = net.begin(Fault::Partition(Partition::of(vec![A])));
    net.wait(5 * SECOND);
    net.end(cut);
    net.wait(5 * SECOND);
    net.kill(recorder, DiskFate::Kept);
    net.wait(5 * SECOND);
    net.restart(&[HEIR], DiskFate::Empty);
    net.wait(SECOND);
    retry_within(&mut net, 20 * SECOND, &recovered(&with_token(2)), &first);
}
