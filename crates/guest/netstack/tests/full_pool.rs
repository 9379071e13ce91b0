//! A receiver whose member has no memory left for TCP drops data that its windows had allowed.

mod support;

use fastrand::Rng;
use lockstep_netstack::{Error, SocketId};
use support::*;

const STREAM_BYTES: usize = 200_000;
const HOUR: u64 = 3600 * SECOND;

fn stream() -> Vec<u8> {
    (0..STREAM_BYTES).map(|at| (at % 251) as u8).collect()
}

/// Connections whose windows are together far more than the server may hold, each with a stream written and none read.
fn stalled(seed: u64, stall_ns: u64, user_timeout_ns: u64) -> (Pair, Vec<[SocketId; 2]>) {
    let mut pair = Pair::new(seed);
    pair.stacks[SERVER] = boot(SERVER, !seed).with_memory(1 << 20);
    let connect = |_| {
        pair.connect(|options| {
            (options.send_buffer_bytes, options.user_timeout_ns) = (2 * STREAM_BYTES, user_timeout_ns);
        })
    };
    let ends: Vec<_> = (0..20).map(connect).collect();
    pair.link = Box::new(|| vec![MS / 10]);
    ends.iter().for_each(|&[client, _]| pair.send(CLIENT, client, &stream()));
    pair.run_for(stall_ns);
    assert!(pair.stacks[SERVER].buffered_bytes() < 400_000);
    (pair, ends)
}

/// Reads one stream after the other while the rest keep the pool full. Gives the longest wait for data, and how many
/// senders timed out.
fn drain(pair: &mut Pair, ends: &[[SocketId; 2]]) -> (u64, usize) {
    let (mut longest_ns, mut timed_out) = (0, 0);
    for &[client, server] in ends {
        let (mut read, mut read_ns) = (Vec::new(), pair.now_ns);
        while read.len() < STREAM_BYTES {
            if pair.read(CLIENT, client, 1) == Err(Error::TimedOut) {
                let silence_ns = pair.now_ns - pair.stacks[CLIENT].tcp_info(client).heard_ns;
                assert!(silence_ns > 239 * SECOND, "it gave up {silence_ns} ns after an answer");
                timed_out += 1;
                pair.stacks[SERVER].close(server, pair.now_ns);
                break;
            }
            match pair.read(SERVER, server, usize::MAX) {
                Err(Error::WouldBlock) => {
                    let wait_ns = pair.next_ns().expect("both ends wait for nothing") - pair.now_ns;
                    pair.run_for(wait_ns);
                }
                data => {
                    read.extend(data.unwrap());
                    longest_ns = longest_ns.max(pair.now_ns - std::mem::replace(&mut read_ns, pair.now_ns));
                }
            }
        }
        assert!(stream().starts_with(&read), "the stream was damaged");
    }
    (longest_ns, timed_out)
}

#[test]
fn senders_outlast_a_stalled_reader_and_go_on_as_soon_as_it_reads() {
    let (mut pair, ends) = stalled(1, HOUR, 0);
    let (longest_ns, timed_out) = drain(&mut pair, &ends);
    assert!(longest_ns < 100 * MS && timed_out == 0, "{longest_ns} {timed_out}");
}

/// How many of 400 senders time out if the link turns bad. It delivers at least `least_copies` of each packet.
fn time_outs_on_a_bad_link(least_copies: u8) -> usize {
    let count = |seed| {
        let ((mut pair, ends), mut random) = (stalled(seed, HOUR, 0), Rng::with_seed(seed));
        pair.cuts_batches = seed & 1 == 0;
        pair.link = Box::new(move || {
            (0..least_copies.max((random.u8(..40) + 36) / 38)).map(|_| random.u64(..5 * MS)).collect()
        });
        drain(&mut pair, &ends).1
    };
    (0..20).map(count).sum()
}

#[test]
fn the_streams_arrive_whole_over_a_link_that_reorders() {
    assert_eq!(time_outs_on_a_bad_link(1), 0);
}

/// Probes are two minutes apart by then, and the loss of one ends its connection, as on Linux.
#[test]
fn over_one_that_also_loses_a_few_time_out_and_the_rest_arrive_whole() {
    let timed_out = time_outs_on_a_bad_link(0);
    assert!(timed_out <= 20, "{timed_out}");
}

#[test]
fn the_stalled_reader_can_still_write() {
    let (mut pair, ends) = stalled(1, HOUR, 0);
    for [client, server] in ends {
        for word in [b"one", b"two"] {
            pair.send(SERVER, server, word);
            pair.run_for(100 * MS);
            assert_eq!(pair.read(CLIENT, client, 9).unwrap(), word);
        }
    }
}

/// Linux 7.3 gave up after 333 s if the peer fell silent 2 s into the stall, and after 156 s if at 300 s.
#[test]
fn senders_soon_give_up_on_a_peer_that_took_its_window_back_and_fell_silent() {
    for (stall_s, user_timeout_ns, wait_s) in [(2, 0, 333), (2, 400 * SECOND, 333), (300, 0, 156)] {
        let (mut pair, ends) = stalled(1, stall_s * SECOND, user_timeout_ns);
        pair.cut();
        for (run_s, error) in [(wait_s - 15, Error::WouldBlock), (30, Error::TimedOut)] {
            pair.run_for(run_s * SECOND);
            ends.iter().for_each(|&[client, _]| assert_eq!(pair.read(CLIENT, client, 1), Err(error)));
        }
    }
}

#[test]
fn senders_give_up_on_a_silent_peer_or_at_their_own_time_limit() {
    let (mut silent, limited) = (stalled(1, HOUR, 0), stalled(1, HOUR, 60 * SECOND));
    silent.0.cut();
    silent.0.run_for(HOUR);
    for (mut pair, ends) in [silent, limited] {
        ends.iter().for_each(|&[client, _]| assert_eq!(pair.read(CLIENT, client, 1), Err(Error::TimedOut)));
    }
}
