//! Exactly which packets go when, and that no timer stays armed without need.

mod support;

use lockstep_netstack::{Envelope, Error, IpFamily, Options, Protocol, Ready, State};
use support::*;

#[test]
fn a_healthy_exchange_fires_no_timer_and_leaves_none() {
    let mut pair = Pair::new(1);
    let listener = pair.listen(1, |_| {});
    let client = pair.dial(|_| {});
    for side in [CLIENT, SERVER] {
        pair.collect(side, true);
        pair.deliver();
    }
    pair.send(CLIENT, client, b"ping");
    pair.collect(CLIENT, true);
    pair.deliver();
    let server = pair.stacks[SERVER].accept(listener).unwrap();
    assert_eq!(pair.read(SERVER, server, 9).unwrap(), b"ping");
    pair.send(SERVER, server, b"pong!");
    pair.run_for(0);
    pair.expect(&["0 > S", "0 < S.", "0 > .", "0 > . 4", "0 < . 5", "0 > ."]);
    pair.expect_silence();
    assert_eq!(pair.timers_fired, 0);
}

#[test]
fn a_silent_peer_gets_linuxs_syns() {
    let mut pair = Pair::new(1);
    pair.cut();
    let client = pair.dial(|_| {});
    pair.run_for(131 * SECOND - 1);
    assert_eq!(pair.take_trace(), [0, 1, 2, 3, 4, 5, 7, 11, 19, 35, 67].map(|second| format!("{} > S", second * 1000)));
    assert_eq!(pair.stacks[CLIENT].take_error(client), None);
    pair.run_for(1);
    assert_eq!(pair.stacks[CLIENT].take_error(client), Some(Error::TimedOut));
    pair.expect_silence();
}

#[test]
fn a_closed_port_refuses() {
    let mut pair = Pair::new(1);
    let client = pair.dial(|_| {});
    pair.run_for(0);
    pair.expect(&["0 > S", "0 < R."]);
    assert_eq!(pair.stacks[CLIENT].connect(client, pair.now_ns, server_address()), Err(Error::Refused));
    pair.expect_silence();
}

#[test]
fn lost_data_is_probed_for_and_then_backed_off() {
    let mut pair = Pair::new(1);
    let [client, server] = pair.connect(|_| {});
    pair.cut();
    pair.send(CLIENT, client, b"x");
    pair.run_for(2 * SECOND);
    pair.heal();
    pair.run_for(10 * SECOND);
    pair.expect(&["0 > . 1", "204 > . 1", "408 > . 1", "816 > . 1", "1632 > . 1", "3264 > . 1", "3264 < ."]);
    assert_eq!(pair.read(SERVER, server, 9).unwrap(), b"x");
    pair.expect_silence();
}

#[test]
fn a_hole_is_filled_without_a_timeout() {
    let mut pair = Pair::new(1);
    let [client, server] = pair.connect(|options| options.no_delay = true);
    pair.cut();
    pair.send(CLIENT, client, b"ab");
    pair.collect(CLIENT, true);
    pair.heal();
    pair.send(CLIENT, client, b"c");
    pair.run_for(0);
    pair.expect(&["0 > . 2", "0 > . 1", "0 < .", "0 > . 2", "0 < ."]);
    assert_eq!(pair.read(SERVER, server, 9).unwrap(), b"abc");
    pair.expect_silence();
}

#[test]
fn nagle_holds_short_segments_for_one_round_trip() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|_| {});
    pair.link = Box::new(|| vec![10 * MS]);
    (0..3).for_each(|_| pair.send(CLIENT, client, b"x"));
    pair.run_for(SECOND);
    pair.expect(&["0 > . 1", "10 < .", "20 > . 2", "30 < ."]);
}

#[test]
fn one_acknowledgement_answers_a_whole_turn() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|options| options.no_delay = true);
    (0..3).for_each(|_| pair.send(CLIENT, client, b"x"));
    pair.run_for(0);
    pair.expect(&["0 > . 1", "0 > . 1", "0 > . 1", "0 < ."]);
    pair.expect_silence();
}

#[test]
fn a_simultaneous_close_ends_in_time_wait_with_no_timer() {
    let mut pair = Pair::new(1);
    let ends = pair.connect(|_| {});
    for side in [CLIENT, SERVER] {
        pair.stacks[side].close(ends[side], pair.now_ns);
    }
    pair.run_for(0);
    pair.expect(&["0 > F.", "0 < F.", "0 > .", "0 < ."]);
    pair.expect_silence();
    let again = pair.stacks[SERVER].open(IpFamily::V4, Protocol::Tcp);
    let lapse_ns = pair.now_ns + 60 * SECOND;
    assert_eq!(pair.stacks[SERVER].bind(again, lapse_ns - 1, server_address()), Err(Error::AddressInUse));
    assert_eq!(pair.stacks[SERVER].bind(again, lapse_ns, server_address()), Ok(()));
    assert_eq!(pair.stacks[CLIENT].summaries(lapse_ns).count(), 0);
}

#[test]
fn a_restarted_peer_resets_an_old_connection() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|_| {});
    pair.stacks[SERVER] = boot(SERVER, 99);
    pair.send(CLIENT, client, b"x");
    pair.run_for(0);
    pair.expect(&["0 > . 1", "0 < R"]);
    assert_eq!(pair.read(CLIENT, client, 9), Err(Error::Reset));
    assert_eq!(pair.stacks[CLIENT].send(client, pair.now_ns, b"x", false), Err(Error::BrokenPipe));
}

#[test]
fn a_restarted_client_can_reuse_its_port() {
    let mut pair = Pair::new(1);
    let [_, server] = pair.connect(|_| {});
    let listener = pair.listen(1, |options| options.reuse_address = true);
    let local = pair.stacks[SERVER].peer(server).unwrap();
    pair.stacks[CLIENT] = boot(CLIENT, 99);
    let client = pair.stacks[CLIENT].open(IpFamily::V4, Protocol::Tcp);
    pair.stacks[CLIENT].bind(client, pair.now_ns, local).unwrap();
    assert_eq!(pair.stacks[CLIENT].connect(client, pair.now_ns, server_address()), Err(Error::InProgress));
    pair.run_for(SECOND);
    pair.expect(&["0 > S", "0 < .", "0 > R", "1000 > S", "1000 < S.", "1000 > ."]);
    assert_eq!(pair.read(SERVER, server, 9), Err(Error::Reset));
    assert!(pair.stacks[SERVER].accept(listener).is_ok());
}

#[test]
fn keep_alive_probes_and_then_resets() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|_| {});
    pair.set(CLIENT, client, |options| {
        (options.keep_alive, options.keep_count) = (true, 2);
        (options.keep_idle_ns, options.keep_interval_ns) = (10 * SECOND, SECOND);
    });
    pair.run_for(15 * SECOND);
    pair.cut();
    pair.run_for(100 * SECOND);
    pair.expect(&["10000 > .", "10000 < .", "20000 > .", "21000 > .", "22000 > R."]);
    assert_eq!(pair.read(CLIENT, client, 9), Err(Error::TimedOut));
}

#[test]
fn an_orphan_gives_up() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|_| {});
    pair.cut();
    pair.send(CLIENT, client, b"x");
    pair.stacks[CLIENT].close(client, pair.now_ns);
    pair.run_for(100 * SECOND);
    assert!(pair.stacks[CLIENT].deadline_ns().is_some());
    pair.run_for(5 * SECOND);
    assert!(pair.stacks[CLIENT].deadline_ns().is_none());
    pair.expect_silence();
}

#[test]
fn a_full_backlog_ignores_syns_until_there_is_room() {
    let mut pair = Pair::new(1);
    let listener = pair.listen(0, |_| {});
    pair.dial(|_| {});
    pair.run_for(0);
    pair.take_trace();
    let waiting = pair.dial(|_| {});
    pair.run_for(1500 * MS);
    pair.stacks[SERVER].accept(listener).unwrap();
    pair.run_for(SECOND);
    pair.expect(&["0 > S", "1000 > S", "2000 > S", "2000 < S.", "2000 > ."]);
    assert_eq!(pair.stacks[CLIENT].summary(waiting).state, State::Established);
}

#[test]
fn an_acknowledgement_wakes_no_writer_that_had_room() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|_| {});
    while pair.stacks[CLIENT].next_event().is_some() {}
    pair.send(CLIENT, client, b"x");
    pair.run_for(0);
    assert_eq!(pair.stacks[CLIENT].next_event(), None);
}

#[test]
fn a_datagram_to_a_closed_port_is_refused() {
    let mut pair = Pair::new(1);
    let id = pair.stacks[CLIENT].open(IpFamily::V4, Protocol::Udp);
    pair.stacks[CLIENT].connect(id, pair.now_ns, server_address()).unwrap();
    pair.stacks[CLIENT].send_datagram(id, pair.now_ns, Envelope::default(), b"x").unwrap();
    pair.run_for(0);
    pair.expect(&["0 > UDP", "0 < ICMP"]);
    assert_eq!(pair.stacks[CLIENT].next_event(), Some((id, Ready::ERROR)));
    assert_eq!(pair.stacks[CLIENT].receive_datagram(id, false), Err(Error::Refused));
}

#[test]
fn a_cork_holds_a_short_segment_for_one_timeout() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|options| options.corked = true);
    pair.send(CLIENT, client, b"ab");
    pair.send(CLIENT, client, b"cd");
    pair.run_for(SECOND);
    pair.expect(&["204 > . 4", "204 < ."]);
    pair.send(CLIENT, client, b"e");
    pair.set(CLIENT, client, |options| options.corked = false);
    pair.run_for(0);
    pair.expect(&["1000 > . 1", "1000 < ."]);
    pair.expect_silence();
}

#[test]
fn a_corked_writer_with_little_room_never_waits_for_its_cork() {
    let limits: [fn(&mut Options); 2] = [|it| it.send_buffer_bytes = 3000, |it| it.unsent_low_water_bytes = 3000];
    for limit in limits {
        let mut pair = Pair::new(1);
        let [client, server] = pair.connect(|options| options.corked = true);
        pair.set(CLIENT, client, limit);
        let began_ns = pair.now_ns;
        for _ in 0..1000 {
            let mut left = 500;
            while left > 0 {
                match pair.stacks[CLIENT].send(client, pair.now_ns, &[0; 500][..left], false) {
                    Ok(sent) => left -= sent,
                    Err(_) => pair.run_for(MS),
                }
                let _ = pair.read(SERVER, server, usize::MAX);
            }
        }
        assert!(pair.now_ns - began_ns < 200 * MS, "{}", pair.now_ns - began_ns);
    }
}

#[test]
fn a_corked_tail_waits_for_no_window_probe_once_the_window_is_open() {
    for (corked, wait_ns) in [(true, 250 * MS), (false, 0)] {
        let mut pair = Pair::new(1);
        let [client, server] =
            pair.connect(|options| (options.receive_buffer_bytes, options.no_delay) = (32_768, true));
        let mut written = 0;
        while pair.stacks[CLIENT].tcp_info(client).unsent_bytes == 0 {
            pair.send(CLIENT, client, &[0; 100]);
            pair.run_for(50 * MS);
            written += 100;
        }
        pair.set(CLIENT, client, |options| options.corked = corked);
        pair.stacks[CLIENT].send(client, pair.now_ns, b"x", !corked).unwrap();
        pair.run_for(15 * SECOND);
        written -= pair.read(SERVER, server, usize::MAX).unwrap().len();
        pair.run_for(wait_ns);
        assert_eq!(pair.read(SERVER, server, usize::MAX).map(|rest| rest.len()), Ok(written + 1));
    }
}

#[test]
fn a_deferred_accept_waits_for_data_or_for_its_retries() {
    let mut pair = Pair::new(1);
    let listener = pair.listen(2, |options| options.defer_accept_retries = 2);
    let [talker, _] = [(); 2].map(|()| pair.dial(|_| {}));
    pair.run_for(500 * MS);
    assert_eq!(pair.stacks[SERVER].accept(listener), Err(Error::WouldBlock));
    pair.send(CLIENT, talker, b"x");
    for (wait_ns, accepted) in [(0, true), (2500 * MS - 1, false), (1, true)] {
        pair.run_for(wait_ns);
        assert_eq!(pair.stacks[SERVER].accept(listener).is_ok(), accepted);
    }
    pair.expect_silence();
}

#[test]
fn data_that_was_only_late_is_not_all_sent_again() {
    let mut pair = Pair::new(1);
    let [client, _] = pair.connect(|options| options.max_segment_bytes = 1000);
    let mut queued = 0;
    pair.link = Box::new(move || {
        queued += 1;
        vec![queued * 300 * MS]
    });
    pair.send(CLIENT, client, &[0; 10_000]);
    pair.collect(CLIENT, true);
    pair.link = Box::new(|| vec![3 * SECOND]);
    pair.run_for(20 * SECOND);
    let segments = pair.take_trace().iter().filter(|line| line.ends_with(" 1000")).count();
    assert!(segments <= 15, "{segments} segments carried ten");
    pair.expect_silence();
}
