//! How long a client waits for the end of a command's output, once the command has exited.
//!
//! A child such as `tee` may still be passing it on, and a daemon may hold it for ever. The member's kernel tells them apart.

use crate::{Answer, ChannelEvent, ChannelOutput, Part, State};
use futures_util::future::OptionFuture;
use lockstep_device::LEFT_TO_DAEMONS;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// For the next output of a cluster that is paused.
const WAIT: Duration = Duration::from_secs(2);
/// For all of it, in cluster time.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// The wait begins anew if the client has kept the children waiting, until they have written this much.
const MOST_BYTES: usize = 32 << 20;
/// How often the cluster's clock is read meanwhile.
const READING_GAP: Duration = Duration::from_millis(50);

/// A channel's output, which is cut if it outlasts its command by too long. Unless it was left to daemons, the command has
/// then not succeeded.
pub struct Lingering {
    part: Part,
    output: ChannelOutput,
    wait: Option<Wait>,
    /// Why it was cut while more may have been on its way.
    cut: Option<String>,
}

struct Wait {
    passed: Duration,
    silent: Duration,
    /// The last part of that, in which the cluster was paused.
    paused: Duration,
    bytes: usize,
    read_at: Instant,
    reading_ns: Option<u64>,
}

impl Lingering {
    pub fn new(part: Part, output: ChannelOutput) -> Self {
        Self { part, output, wait: None, cut: None }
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
                    self.wait = Some(Wait {
                        passed: Duration::ZERO,
                        silent: Duration::ZERO,
                        paused: Duration::ZERO,
                        bytes: 0,
                        read_at: Instant::now(),
                        reading_ns: None,
                    });
                }
                (ChannelEvent::Output { bytes, .. }, Some(wait)) => {
                    (wait.bytes, wait.silent) = (wait.bytes + bytes.len(), Duration::ZERO);
                }
                (ChannelEvent::Cut(why), _) if why != LEFT_TO_DAEMONS => self.cut = Some(why.clone()),
                (ChannelEvent::Closed(Ok(0)), _) if let Some(why) = &self.cut => {
                    return ChannelEvent::Closed(Err(format!(
                        "the command exited with 0, but its output is cut off: {why}\n \
                         help: have it `wait` for a slow child, and start a daemon with `>/dev/null 2>&1 &`"
                    )));
                }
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
        let is_paused = matches!(*self.part.state().borrow(), State::Paused { .. });
        let step = match is_paused {
            true => wait.read_at.elapsed(),
            false => Duration::from_nanos(clock_ns.saturating_sub(wait.reading_ns.unwrap_or(clock_ns))),
        };
        (wait.passed, wait.silent) = (wait.passed + step, wait.silent + step);
        (wait.read_at, wait.reading_ns) = (Instant::now(), Some(clock_ns));
        // A client that was slow to ask has not heard the latest.
        if !self.output.events.is_empty() {
            wait.silent = Duration::ZERO;
        }
        wait.paused = if is_paused { wait.silent.min(wait.paused + step) } else { Duration::ZERO };
        if wait.bytes <= MOST_BYTES && self.output.take_backed_up() {
            (wait.passed, wait.silent) = <_>::default();
        } else if wait.bytes > MOST_BYTES && wait.passed >= WAIT {
            return self.output.close(format!("its children had written over {} MiB more", MOST_BYTES >> 20));
        } else if wait.paused >= WAIT || wait.silent >= LONGEST_WAIT {
            return self.output.close(format!("its children still held it after {} s", wait.silent.as_secs()));
        } else if wait.passed - wait.silent >= LONGEST_WAIT {
            return self.output.close(format!("its children still wrote after {} s", LONGEST_WAIT.as_secs()));
        }
        self.wait = Some(wait);
    }
}
