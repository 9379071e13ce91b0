//! Whatever the link does, streams arrive whole and everything is cleaned up.

mod support;

use fastrand::Rng;
use lockstep_netstack::{Error, IpFamily, Protocol, Ready, SocketId, Stack};
use proptest::prelude::*;
use support::*;

/// A program that writes its data and reads the peer's. Once blocked, it goes on only after an event.
struct Program {
    id: SocketId,
    data: Vec<u8>,
    written: usize,
    read: Vec<u8>,
    may: Ready,
    /// Some of its writes say that more follows.
    corks: bool,
    shut: bool,
    at_end: bool,
}

impl Program {
    fn step(&mut self, stack: &mut Stack, now_ns: u64, random: &mut Rng) {
        while let Some((id, ready)) = stack.next_event() {
            self.may |= if id == self.id { ready } else { Ready::empty() };
        }
        let size = random.usize(1..=100_000) >> random.u8(..12) | 1;
        if self.may.contains(Ready::WRITE) && random.bool() {
            let rest = &self.data[self.written..];
            match stack.send(self.id, now_ns, &rest[..size.min(rest.len())], self.corks && random.bool()) {
                Err(Error::WouldBlock) => self.may -= Ready::WRITE,
                Err(Error::BrokenPipe) if self.shut => self.may -= Ready::WRITE,
                sent => self.written += sent.unwrap(),
            }
            if self.written == self.data.len() && !std::mem::replace(&mut self.shut, true) {
                stack.shutdown(self.id, now_ns, false, true).unwrap();
            }
        } else if self.may.contains(Ready::READ) {
            match stack.peek(self.id) {
                Err(Error::WouldBlock) => self.may -= Ready::READ,
                Ok([]) => (self.at_end, self.may) = (true, self.may - Ready::READ),
                data => {
                    let data = data.unwrap();
                    let len = size.min(data.len());
                    self.read.extend_from_slice(&data[..len]);
                    stack.consume(self.id, now_ns, len);
                }
            }
        }
    }
}

/// Sends a stream each way, closes, and returns how many timers fired.
fn exchange(
    seed: u64,
    buffer_bytes: usize,
    [no_delay, corks]: [bool; 2],
    link: impl FnMut() -> Vec<u64> + 'static,
) -> usize {
    let (mut pair, mut random) = (Pair::new(seed), Rng::with_seed(seed));
    let ends = pair.connect(|options| {
        (options.send_buffer_bytes, options.receive_buffer_bytes) = (2 * buffer_bytes, buffer_bytes);
        (options.fixes_send_buffer, options.fixes_receive_buffer) = (seed & 4 == 0, seed & 8 == 0);
        options.no_delay = no_delay;
        options.unsent_low_water_bytes = if seed.is_multiple_of(3) { buffer_bytes / 2 } else { 0 };
    });
    (pair.link, pair.cuts_batches) = (Box::new(link), seed & 16 == 0);
    let mut programs = ends.map(|id| {
        let mut data = vec![0; random.usize(..buffer_bytes.min(50_000) * 20)];
        random.fill(&mut data);
        Program { id, data, written: 0, read: Vec::new(), may: Ready::all(), corks, shut: false, at_end: false }
    });
    while !programs.iter().all(|program| program.at_end) {
        for side in [CLIENT, SERVER] {
            programs[side].step(&mut pair.stacks[side], pair.now_ns, &mut random);
        }
        let blocked = programs.iter().all(|program| !program.may.intersects(Ready::READ | Ready::WRITE));
        let wait_ns =
            if blocked { pair.next_ns().map(|next_ns| next_ns - pair.now_ns) } else { Some(random.u64(..50_000)) };
        assert!(wait_ns.is_some() || programs.iter().all(|program| program.at_end), "both ends wait for nothing");
        pair.run_for(wait_ns.unwrap_or(0));
    }
    for side in [CLIENT, SERVER] {
        assert!(programs[side].read == programs[1 - side].data, "the stream was damaged");
        pair.stacks[side].close(ends[side], pair.now_ns);
    }
    pair.run_for(1000 * SECOND);
    pair.expect_silence();
    assert!(pair.stacks.iter_mut().all(|stack| stack.summaries(pair.now_ns).count() == 0));
    assert_eq!(pair.stacks.each_ref().map(Stack::buffered_bytes), [0, 0]);
    pair.timers_fired
}

fn buffer_sizes() -> impl Strategy<Value = usize> {
    prop_oneof![2304..10_000_usize, 10_000..1_000_000_usize]
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn streams_survive_loss_reordering_and_duplicates(
        seed: u64, buffer_bytes in buffer_sizes(), options: [bool; 2], loss in 0.0..0.15, jitter_ns in 1..20 * MS,
    ) {
        let mut random = Rng::with_seed(seed);
        exchange(seed, buffer_bytes, options, move || {
            let copies = if random.f64() < loss { 0 } else { 1 + usize::from(random.f64() < loss) };
            (0..copies).map(|_| random.u64(..jitter_ns)).collect()
        });
    }

    #[test]
    fn a_healthy_link_fires_no_timer(seed: u64, buffer_bytes in buffer_sizes(), no_delay: bool) {
        prop_assert_eq!(exchange(seed, buffer_bytes, [no_delay, false], || vec![0]), 0);
    }

    #[test]
    fn damaged_packets_do_no_harm(seed: u64) {
        let (mut pair, mut random) = (Pair::new(seed), Rng::with_seed(seed));
        let ends = pair.connect(|options| options.no_delay = true);
        pair.listen(1, |options| options.reuse_address = true);
        pair.stacks[SERVER].open(IpFamily::V4, Protocol::RawIcmp);
        for _ in 0..200 {
            let side = random.usize(..2);
            let _ = pair.stacks[side].send(ends[side], pair.now_ns, b"data", false);
            if random.u8(..10) == 0 {
                pair.dial(|_| {});
            }
            while let Some((lockstep_routing::Destination::Member(to), mut packet)) = pair.stacks[side].next_packet() {
                let at = random.usize(..packet.len());
                packet[at] ^= 1 << random.u8(..8);
                pair.stacks[usize::from(to)].receive_packet(pair.now_ns, &packet);
            }
            pair.run_for(random.u64(..100 * MS));
        }
        pair.run_for(10_000 * SECOND);
        pair.expect_silence();
    }
}
