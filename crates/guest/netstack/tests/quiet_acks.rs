//! An acknowledgement that a stack says can wait does nothing that anyone could see before the member wakes.

mod support;

use fastrand::Rng;
use lockstep_netstack::{Stack, is_quiet};
use support::*;

const LATENCY_NS: u64 = MS / 4;

fn flushed(stack: &mut Stack, now_ns: u64) -> Vec<Vec<u8>> {
    stack.flush(now_ns);
    std::iter::from_fn(|| stack.next_packet()).map(|(_, packet)| packet).collect()
}

/// Two programs do whatever comes to mind, and some packets are lost. Returns how many acknowledgements could wait.
fn converse(seed: u64) -> usize {
    let (mut pair, mut random) = (Pair::new(seed), Rng::with_seed(seed));
    let (buffer_bytes, no_delay, keep_alive) = (4096 << random.u8(..8), random.bool(), random.bool());
    let mut ends = pair
        .connect(|options| {
            (options.send_buffer_bytes, options.receive_buffer_bytes) = (buffer_bytes, buffer_bytes);
            (options.fixes_send_buffer, options.fixes_receive_buffer) = (!seed.is_multiple_of(3), seed % 3 == 1);
            (options.no_delay, options.keep_alive, options.keep_idle_ns) = (no_delay, keep_alive, SECOND);
        })
        .map(Some);
    let (mut flying, mut now_ns, mut waited): ([Vec<Vec<u8>>; 2], _, _) = (Default::default(), pair.now_ns, 0);
    for _ in 0..500 {
        let is_silent = flying.iter().all(Vec::is_empty);
        let arriving = std::mem::take(&mut flying);
        now_ns += if is_silent { random.u64(..300 * MS) } else { LATENCY_NS };
        for (side, (stack, packets)) in pair.stacks.iter_mut().zip(arriving).enumerate() {
            let mut sent = Vec::new();
            for packet in packets.iter().filter(|_| random.u8(..50) != 0) {
                sent.extend(flushed(stack, now_ns));
                while stack.next_event().is_some() {}
                let wake_ns = stack.deadline_ns().unwrap_or(u64::MAX) - 1;
                let can_wait = is_quiet(packet, now_ns) && stack.only_notes_acks();
                stack.receive_packet(now_ns, packet);
                if can_wait {
                    waited += 1;
                    assert!(flushed(stack, now_ns).is_empty() && stack.next_event().is_none(), "seed {seed}");
                    assert!(stack.deadline_ns().is_none_or(|at_ns| at_ns > wake_ns), "seed {seed}");
                }
            }
            stack.run_timers(now_ns);
            match (ends[side], random.u16(..1000)) {
                (Some(id), ..300) => {
                    let data = vec![0; random.usize(..200_000) >> random.u8(..16)];
                    let _ = stack.send(id, now_ns, &data, random.u8(..10) == 0);
                }
                (Some(id), 300..800) => {
                    let len = stack.peek(id).map_or(0, <[u8]>::len);
                    stack.consume(id, now_ns, len);
                }
                (Some(id), 800) => _ = stack.shutdown(id, now_ns, false, true),
                (Some(id), 801) => {
                    stack.close(id, now_ns);
                    ends[side] = None;
                }
                (_, 802) => (*stack, ends[side]) = (boot(side, seed), None),
                _ => {}
            }
            sent.extend(flushed(stack, now_ns));
            flying[1 - side] = sent;
        }
    }
    waited
}

#[test]
fn an_acknowledgement_that_can_wait_sends_wakes_and_arms_nothing() {
    let waited: usize = (0..1000).map(converse).sum();
    assert!(waited > 1000, "only {waited} could wait");
}

#[test]
fn a_call_to_a_silent_member_does_not_make_other_acknowledgements_wake_the_caller() {
    let mut pair = Pair::new(1);
    pair.cut();
    pair.dial(|_| {});
    pair.run_for(5 * SECOND);
    assert!(pair.stacks[CLIENT].deadline_ns().is_some() && pair.stacks[CLIENT].only_notes_acks());
}
