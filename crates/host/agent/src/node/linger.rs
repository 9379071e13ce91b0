//! How long a caller waits for the end of a command's output, once the command has exited.
//!
//! A child such as `tee` may still be passing it on, and a daemon may hold it for ever. Nothing tells them apart.

use crate::{Answer, ChannelEvent, ChannelOutput, Part, State};
use futures_util::future::OptionFuture;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// In cluster time, or in real time while the cluster is paused.
const WAIT: Duration = Duration::from_secs(2);
/// The wait begins anew if the caller has kept the children waiting, until they have written this much.
const MOST_BYTES: usize = 32 << 20;
/// How often the cluster's clock is read meanwhile.
const READING_GAP: Duration = Duration::from_millis(50);

/// A channel's output, which is cut if it outlasts its command by too long.
pub struct Lingering {
    part: Part,
    output: ChannelOutput,
    wait: Option<Wait>,
}

struct Wait {
    passed: Duration,
    bytes: usize,
    read_at: Instant,
    reading_ns: Option<u64>,
}

impl Lingering {
    pub fn new(part: Part, output: ChannelOutput) -> Self {
        Self { part, output, wait: None }
    }

    pub async fn recv(&mut self) -> ChannelEvent {
        loop {
            let due = OptionFuture::from(self.wait.as_ref().map(|wait| sleep_until(wait.read_at + READING_GAP)));
            let event = tokio::select! {
                biased;
                Some(()) = due => {
                    self.count_time().await;
                    continue;
                }
                event = self.output.recv() => event,
            };
            match (&event, &mut self.wait) {
                (ChannelEvent::Exited(_), _) => {
                    self.output.take_backed_up();
                    self.wait =
                        Some(Wait { passed: Duration::ZERO, bytes: 0, read_at: Instant::now(), reading_ns: None });
                }
                (ChannelEvent::Output { bytes, .. }, Some(wait)) => wait.bytes += bytes.len(),
                _ => {}
            }
            return event;
        }
    }

    async fn count_time(&mut self) {
        // A cluster that has ended has closed the channel itself.
        let (Some(mut wait), Ok(Answer::At { clock_ns })) = (self.wait.take(), self.part.reading().await) else {
            return;
        };
        wait.passed += match *self.part.state().borrow() {
            State::Paused { .. } => wait.read_at.elapsed(),
            _ => Duration::from_nanos(clock_ns.saturating_sub(wait.reading_ns.unwrap_or(clock_ns))),
        };
        (wait.read_at, wait.reading_ns) = (Instant::now(), Some(clock_ns));
        if wait.passed >= WAIT {
            if wait.bytes > MOST_BYTES {
                return self.output.close(format!("its children had written over {} MiB more", MOST_BYTES >> 20));
            }
            if !self.output.take_backed_up() {
                return self.output.close(format!("its children still held it after {} s", WAIT.as_secs()));
            }
            wait.passed = Duration::ZERO;
        }
        self.wait = Some(wait);
    }
}
