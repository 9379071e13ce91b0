//! How much a sender lets out, and how it comes through losses.

mod support;

use fastrand::Rng;
use lockstep_netstack::{Algorithm, Frames, SocketId};
use support::*;

const SEGMENT: usize = 1448;
const ONE_WAY_NS: u64 = 10 * MS;

/// A connection whose buffers and link hold nothing back.
fn roomy(algorithm: Algorithm) -> (Pair, [SocketId; 2]) {
    let mut pair = Pair::new(1);
    (pair.link, pair.cuts_batches) = (Box::new(|| vec![ONE_WAY_NS]), true);
    let listener = pair.listen(1, |options| options.receive_buffer_bytes = 4 << 20);
    let client = pair.dial(|options| (options.algorithm, options.send_buffer_bytes) = (algorithm, 4 << 20));
    pair.run_for(3 * ONE_WAY_NS);
    let server = pair.stacks[SERVER].accept(listener).unwrap();
    pair.take_trace();
    (pair, [client, server])
}

/// Has the link treat the next packets so, by their number.
fn set_delays(pair: &mut Pair, delays_ns: impl Fn(usize) -> Vec<u64> + 'static) {
    let mut numbers = 0..;
    pair.link = Box::new(move || delays_ns(numbers.next().unwrap()));
}

fn lose(pair: &mut Pair, lost: &'static [usize]) {
    set_delays(pair, |nth| if lost.contains(&nth) { Vec::new() } else { vec![ONE_WAY_NS] });
}

/// Sends segments, and gives the milliseconds until all have arrived.
fn deliver(pair: &mut Pair, [client, server]: [SocketId; 2], segments: usize) -> u64 {
    let (began_ns, mut left) = (pair.now_ns, segments * SEGMENT);
    pair.send(CLIENT, client, &vec![0; left]);
    while left > 0 {
        pair.run_for(MS);
        left -= pair.read(SERVER, server, usize::MAX).map_or(0, |data| data.len());
    }
    let took_ms = (pair.now_ns - began_ns) / MS;
    pair.run_for(100 * MS);
    took_ms
}

#[test]
fn the_window_doubles_from_ten_and_starts_over_after_a_silence() {
    let (mut pair, ends) = roomy(Algorithm::Cubic);
    assert_eq!(deliver(&mut pair, ends, 10 + 20 + 40), 50);
    assert_eq!(deliver(&mut pair, ends, 70), 10);
    pair.run_for(10 * SECOND);
    assert_eq!(deliver(&mut pair, ends, 11), 30);
}

#[test]
fn a_window_that_is_not_used_does_not_grow() {
    let (mut pair, ends) = roomy(Algorithm::Cubic);
    (0..100).for_each(|_| _ = deliver(&mut pair, ends, 2));
    assert_eq!(pair.stacks[CLIENT].tcp_info(ends[CLIENT]).window, 10);
}

#[test]
fn holes_are_repaired_in_one_round_trip_and_each_algorithm_keeps_its_share() {
    for (algorithm, threshold) in [(Algorithm::Cubic, 7), (Algorithm::Reno, 5)] {
        let (mut pair, ends) = roomy(algorithm);
        lose(&mut pair, &[0, 4]);
        assert_eq!(deliver(&mut pair, ends, 10), 30);
        let info = pair.stacks[CLIENT].tcp_info(ends[CLIENT]);
        assert_eq!((info.threshold, info.total_resent_segments), (threshold, 2));
        pair.expect_silence();
    }
}

/// With netem's 10% of loss each way on a round trip of 0.5 ms, Linux 6.1 takes 3.4 to 3.8 s for each megabyte. That is a
/// mean: a few long time-outs put its single transfers of 20 MB between 2.3 and 4.0.
#[test]
fn heavy_loss_on_a_short_path_costs_what_it_does_on_linux() {
    let ms_for_40_mb = |seed| {
        let (mut pair, ends) = roomy(Algorithm::Cubic);
        let mut random = Rng::with_seed(seed);
        pair.link = Box::new(move || if random.u8(..10) == 0 { Vec::new() } else { vec![MS / 4] });
        (0..20).map(|_| deliver(&mut pair, ends, 2_000_000 / SEGMENT)).sum::<u64>()
    };
    let each_ms = (1..=10).map(ms_for_40_mb).sum::<u64>() / 400;
    assert!((3_200..4_200).contains(&each_ms), "{each_ms} ms for each megabyte");
}

#[test]
fn a_lost_tail_is_probed_for_long_before_a_timeout() {
    let (mut pair, ends) = roomy(Algorithm::Cubic);
    lose(&mut pair, &[7, 8, 9]);
    assert!((80..130).contains(&deliver(&mut pair, ends, 10)));
    pair.expect_silence();
}

#[test]
fn a_segment_that_was_only_overtaken_costs_no_window() {
    let (mut pair, ends) = roomy(Algorithm::Cubic);
    set_delays(&mut pair, |nth| vec![ONE_WAY_NS + if nth == 0 { 5 * MS } else { 0 }]);
    deliver(&mut pair, ends, 10);
    let info = pair.stacks[CLIENT].tcp_info(ends[CLIENT]);
    assert!(info.total_resent_segments == 1 && info.window >= 10 && info.threshold > 1000, "{info:?}");
}

#[test]
fn an_interactive_end_delays_its_acknowledgement_until_that_once_fails_to_pay() {
    let mut pair = Pair::new(1);
    let [client, server] = pair.connect(|_| {});
    let mut say = |side: usize, wait_ns| {
        pair.send(side, [client, server][side], b"x");
        pair.run_for(0);
        pair.read(1 - side, [server, client][side], 9).unwrap();
        pair.run_for(wait_ns);
    };
    [(CLIENT, 0), (SERVER, 100 * MS), (CLIENT, 100 * MS), (CLIENT, 0)].into_iter().for_each(|(side, ns)| say(side, ns));
    pair.expect(&["0 > . 1", "0 < .", "0 < . 1", "0 > .", "100 > . 1", "140 < .", "200 > . 1", "200 < ."]);
}

#[test]
fn a_write_that_has_been_read_is_acknowledged_though_it_is_as_long_as_any() {
    for len in [1000, SEGMENT] {
        let mut pair = Pair::new(1);
        let [client, server] = pair.connect(|options| options.no_delay = true);
        // A connection's first acknowledgements are quick anyway.
        for _ in 0..40 {
            pair.send(CLIENT, client, &vec![0; len]);
            pair.run_for(0);
            pair.read(SERVER, server, len).unwrap();
            pair.run_for(0);
            pair.expect(&[&format!("0 > . {len}"), "0 < ."]);
        }
    }
}

#[test]
fn a_batch_is_as_large_as_its_pieces_together() {
    let mut random = Rng::with_seed(1);
    for _ in 0..100 {
        let (mut pair, [client, _]) = roomy(Algorithm::Cubic);
        let len = random.usize(SEGMENT + 1..=10 * SEGMENT);
        pair.send(CLIENT, client, &vec![0; len]);
        let (_, packet) = pair.stacks[CLIENT].next_packet().unwrap();
        let frames = Frames::of(&packet);
        let sizes = Vec::from_iter((0..frames.count()).map(|nth| frames.cut(nth, 1).unwrap().len()));
        assert!(sizes.iter().enumerate().all(|(nth, &size)| size == frames.bytes(nth) && size <= 1500));
        assert_eq!(sizes.iter().sum::<usize>(), len + 52 * len.div_ceil(SEGMENT));
    }
}

/// Linux 6.1 takes 380 ms.
#[test]
fn a_small_send_buffer_still_takes_a_whole_batch() {
    let (mut pair, [client, server]) = roomy(Algorithm::Cubic);
    pair.set(CLIENT, client, |options| (options.send_buffer_bytes, options.fixes_send_buffer) = (8192, true));
    let (began_ns, mut unsent, mut unread) = (pair.now_ns, 1 << 20, 1 << 20);
    while unread > 0 {
        unsent -= pair.stacks[CLIENT].send(client, pair.now_ns, &vec![0; unsent.min(1 << 16)], false).unwrap_or(0);
        assert!(pair.stacks[CLIENT].summary(client).send_queue <= 8192 + (2 << 16));
        pair.run_for(MS);
        unread -= pair.read(SERVER, server, usize::MAX).map_or(0, |data| data.len());
    }
    assert!(pair.now_ns - began_ns < 500 * MS, "{}", pair.now_ns - began_ns);
}
