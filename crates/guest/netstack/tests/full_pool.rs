//! A receiver whose member has no memory left for TCP drops data that its windows had allowed.

mod support;

use fastrand::Rng;
use lockstep_netstack::{Error, SocketId};
use support::*;

const STREAM_BYTES: usize = 200_000;

fn stream() -> Vec<u8> {
    (0..STREAM_BYTES).map(|at| (at % 251) as u8).collect()
}

/// Connections whose windows are together far more than the server may hold, each with a stream written and none read.
fn stalled(seed: u64, user_timeout_ns: u64) -> (Pair, Vec<[SocketId; 2]>) {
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
    pair.run_for(3600 * SECOND);
    assert!(pair.stacks[SERVER].buffered_bytes() < 400_000);
    (pair, ends)
}

/// Reads one stream after the other while the rest keep the pool full. Gives the longest wait for data.
fn drain(pair: &mut Pair, ends: &[[SocketId; 2]]) -> u64 {
    let mut longest_ns = 0;
    for &[_, server] in ends {
        let (mut read, mut read_ns) = (Vec::new(), pair.now_ns);
        while read.len() < STREAM_BYTES {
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
        assert!(read == stream(), "the stream was damaged");
    }
    longest_ns
}

#[test]
fn senders_outlast_a_stalled_reader_and_go_on_as_soon_as_it_reads() {
    let (mut pair, ends) = stalled(1, 0);
    let longest_ns = drain(&mut pair, &ends);
    assert!(longest_ns < 100 * MS, "{longest_ns}");
}

#[test]
fn the_streams_arrive_whole_over_a_bad_link() {
    for seed in 0..20 {
        let ((mut pair, ends), mut random) = (stalled(seed, 0), Rng::with_seed(seed));
        pair.cuts_batches = seed & 1 == 0;
        pair.link = Box::new(move || (0..(random.u8(..40) + 36) / 38).map(|_| random.u64(..5 * MS)).collect());
        drain(&mut pair, &ends);
    }
}

#[test]
fn the_stalled_reader_can_still_write() {
    let (mut pair, ends) = stalled(1, 0);
    for [client, server] in ends {
        for word in [b"one", b"two"] {
            pair.send(SERVER, server, word);
            pair.run_for(100 * MS);
            assert_eq!(pair.read(CLIENT, client, 9).unwrap(), word);
        }
    }
}

#[test]
fn senders_give_up_on_a_silent_peer_or_at_their_own_time_limit() {
    let (mut silent, limited) = (stalled(1, 0), stalled(1, 60 * SECOND));
    silent.0.cut();
    silent.0.run_for(3600 * SECOND);
    for (mut pair, ends) in [silent, limited] {
        ends.iter().for_each(|&[client, _]| assert_eq!(pair.read(CLIENT, client, 1), Err(Error::TimedOut)));
    }
}
