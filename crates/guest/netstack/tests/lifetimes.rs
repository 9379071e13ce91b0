//! What a socket or a segment leaves behind does no harm later.

mod support;

use fastrand::Rng;
use lockstep_netstack::{Envelope, Error, Frames, IpFamily, Protocol, State};
use lockstep_routing::cluster::member_v4;
use smoltcp::wire::{Ipv4Packet, TcpPacket};
use std::net::{IpAddr, SocketAddr};
use support::*;

#[test]
fn a_segment_that_is_4_gib_late_is_not_read() {
    read_past_a_late_segment(1000 * SECOND);
}

#[test]
fn nor_is_one_whose_timestamp_has_come_round_too() {
    read_past_a_late_segment((1000 << 32) + SECOND);
}

#[test]
fn the_urgent_pointer_stays_zero_once_timestamps_have_come_round() {
    let mut pair = Pair::new(1);
    pair.run_for(1000 << 32);
    let [client, _] = pair.connect(|_| {});
    pair.send(CLIENT, client, &[0; 3000]);
    let (_, batch) = pair.stacks[CLIENT].next_packet().unwrap();
    for packet in [Frames::of(&batch).cut(1, 1).unwrap(), batch] {
        assert_eq!(TcpPacket::new_checked(Ipv4Packet::new_checked(&packet).unwrap().payload()).unwrap().urgent_at(), 0);
    }
}

fn read_past_a_late_segment(late_ns: u64) {
    let mut pair = Pair::new(1);
    let [client, server] = pair.connect(|options| options.no_delay = true);
    let mut delays_ns = [late_ns].into_iter();
    pair.link = Box::new(move || vec![delays_ns.next().unwrap_or(MS)]);
    pair.send(CLIENT, client, b"old");
    let (block, mut unsent, mut unread) = (vec![0; 1 << 20], (4 << 30) - 3, 4 << 30);
    while unread > 0 {
        while let Ok(len @ 1..) =
            pair.stacks[CLIENT].send(client, pair.now_ns, &block[..block.len().min(unsent)], false)
        {
            unsent -= len;
        }
        pair.run_for(MS);
        let len = pair.stacks[SERVER].peek(server).map_or(0, <[u8]>::len);
        pair.stacks[SERVER].consume(server, pair.now_ns, len);
        unread -= len;
    }
    assert!(pair.now_ns < late_ns);
    pair.run_for(late_ns);
    pair.send(CLIENT, client, b"new");
    pair.run_for(SECOND);
    assert_eq!(pair.read(SERVER, server, 9).unwrap(), b"new");
}

#[test]
fn a_bound_port_takes_over_its_own_time_wait() {
    let mut pair = Pair::new(1);
    let listener = pair.listen(1, |_| {});
    for _ in 0..2 {
        let client = pair.stacks[CLIENT].open(IpFamily::V4, Protocol::Tcp);
        pair.set(CLIENT, client, |options| options.reuse_address = true);
        pair.stacks[CLIENT].bind(client, pair.now_ns, (member_v4(0), 5555).into()).unwrap();
        assert_eq!(pair.stacks[CLIENT].connect(client, pair.now_ns, server_address()), Err(Error::InProgress));
        pair.run_for(0);
        let server = pair.stacks[SERVER].accept(listener).unwrap();
        for (side, id) in [(CLIENT, client), (SERVER, server)] {
            pair.stacks[side].close(id, pair.now_ns);
            pair.run_for(SECOND);
        }
        assert!(pair.stacks[CLIENT].summaries(pair.now_ns).map(|it| it.state).eq([State::TimeWait]));
    }
}

#[test]
fn a_buffer_smaller_than_the_windows_unit_still_takes_data() {
    let mut pair = Pair::new(1);
    pair.stacks[SERVER].sysctls.tcp_rmem[2] = 64 << 20;
    let [client, server] = pair.connect(|_| {});
    pair.set(SERVER, server, |options| (options.receive_buffer_bytes, options.fixes_receive_buffer) = (2304, true));
    let mut read = 0;
    for _ in 0..1000 {
        let _ = pair.stacks[CLIENT].send(client, pair.now_ns, &[0; 1000], false);
        pair.run_for(SECOND);
        read += pair.read(SERVER, server, usize::MAX).map_or(0, |data| data.len());
    }
    assert!(read > 500_000, "{read} bytes came");
}

/// Makes one call, whatever state its socket is in.
fn call_at_random(pair: &mut Pair, side: usize, open: &mut Vec<usize>, random: &mut Rng) {
    let ips = [
        "0.0.0.0",
        "127.0.0.1",
        "10.0.0.1",
        "10.0.0.2",
        "10.0.0.9",
        "10.0.255.255",
        "239.1.1.1",
        "::",
        "::1",
        "fd00::2",
    ];
    let ip: IpAddr = random.choice(ips).unwrap().parse().unwrap();
    let (address, now_ns, stack) = (SocketAddr::new(ip, random.u16(..3)), pair.now_ns, &mut pair.stacks[side]);
    if open.len() < 8 {
        let protocol = random.choice([Protocol::Tcp, Protocol::Tcp, Protocol::Udp, Protocol::Ping, Protocol::RawIcmp]);
        return open.push(stack.open(random.choice([IpFamily::V4, IpFamily::V6]).unwrap(), protocol.unwrap()));
    }
    let (at, first) = (random.usize(..open.len()), random.choice([0, 3, 8, 128]).unwrap());
    let (id, data) = (open[at], [vec![first], vec![0; random.usize(..3000)]].concat());
    match random.u8(..14) {
        0 => stack.close(open.swap_remove(at), now_ns),
        1 | 2 => _ = stack.bind(id, now_ns, address),
        3 | 4 => _ = stack.connect(id, now_ns, address),
        5 => _ = stack.listen(id, now_ns, random.usize(..2)),
        6 => open.extend(stack.accept(id)),
        7 => stack.disconnect(id, now_ns),
        8 => _ = stack.shutdown(id, now_ns, random.bool(), random.bool()),
        9 => _ = stack.send(id, now_ns, &data, random.bool()),
        10 if stack.summary(id).protocol != Protocol::Tcp => {
            let _ = stack.send_datagram(id, now_ns, Envelope { to: Some(address), ..Envelope::default() }, &data);
        }
        11 => _ = (stack.receive_datagram(id, false), stack.take_refused(id), pair.read(side, id, 999)),
        12 => pair.set(side, id, |it| {
            (it.reuse_address, it.reuse_port, it.receive_errors) = (random.bool(), random.bool(), random.bool());
            (it.broadcast, it.defers_port, it.linger_ns) = (random.bool(), random.bool(), random.bool().then_some(0));
        }),
        _ => pair.run_for(SECOND << random.u8(..8) >> 4),
    }
}

#[test]
fn sockets_of_every_kind_leave_nothing_after_calls_at_random() {
    for seed in 0..300 {
        let (mut pair, mut random, mut open) = (Pair::new(seed), Rng::with_seed(seed), [Vec::new(), Vec::new()]);
        for side in [CLIENT, SERVER].repeat(1000) {
            call_at_random(&mut pair, side, &mut open[side], &mut random);
        }
        for (stack, ids) in pair.stacks.iter_mut().zip(open) {
            ids.into_iter().for_each(|id| stack.close(id, pair.now_ns));
        }
        pair.run_for(2000 * SECOND);
        for stack in &mut pair.stacks {
            assert_eq!((stack.summaries(pair.now_ns).count(), stack.buffered_bytes()), (0, 0), "seed {seed}");
        }
    }
}
