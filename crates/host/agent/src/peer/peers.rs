//! One shard's streams to the other shards of its cluster.

use super::{
    Network,
    frame::{self, Frame, MAX_FRAME_BYTES, MAX_GREETING_BYTES},
    greeting::{End, Route},
    stream::Stream,
};
use crate::{PeerHost, bell::Bell};
use lockstep_barrier::Message;
use lockstep_world::Lost;
use rustix::event::{PollFd, Timespec, poll};
use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

/// The bound on lag keeps the backlog far below this.
const MAX_BACKLOG_BYTES: usize = 1 << 30;
/// How long [`Peers::close`] waits for peers to take the last messages.
const LINGER: Duration = Duration::from_secs(30);
/// How often it asks whether to wait longer.
const ASKING_GAP: Duration = Duration::from_millis(100);

struct Link {
    host: String,
    /// From here to there.
    route: Route,
    /// None until the peer has dialled.
    stream: Option<Stream>,
    greeted: bool,
    /// The peer has said goodbye. The stream stays open, since it waits to hear whether this shard ends well too.
    departed: bool,
    output: Vec<u8>,
    /// With an injected delay: when each frame at the end of `output` may go, and its length.
    held: VecDeque<(Instant, usize)>,
    held_bytes: usize,
    /// For how long a network partition leaves its stream whole, once that has greeted. It is cleared as the stream is told.
    longest_cut: Option<Duration>,
}

impl Link {
    fn lost(&self, cause: io::Error) -> Lost {
        Lost { host: self.host.clone(), cause }
    }

    /// Takes the peer's stream if it has just come, and returns whether it has.
    fn claim(&mut self, network: &Network) -> bool {
        if self.stream.is_some() {
            return false;
        }
        self.stream = network.claim(&self.route.reversed());
        self.greeted = self.stream.is_some();
        self.greeted
    }

    fn set_longest_cut(&mut self) -> io::Result<()> {
        let due = self.stream.as_ref().zip(self.longest_cut.take_if(|_| self.greeted));
        due.map_or(Ok(()), |(stream, longest_cut)| stream.set_longest_cut(longest_cut))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.set_longest_cut()?;
        while let Some((_, len)) = self.held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            self.held_bytes -= len;
        }
        if let Some(stream) = &mut self.stream {
            let due = self.output.len() - self.held_bytes;
            // After a failed write, the next read tells a crash from a goodbye that is still unread.
            let sent = stream.send(&self.output[..due]).unwrap_or(due);
            self.output.drain(..sent);
        }
        if self.output.len() > MAX_BACKLOG_BYTES {
            Err(io::Error::new(io::ErrorKind::QuotaExceeded, "it has stopped reading"))
        } else {
            Ok(())
        }
    }

    fn read(&mut self, network: &Network, mut deliver: impl FnMut(usize, Message)) -> io::Result<()> {
        let (Some(stream), false) = (&mut self.stream, self.departed) else { return Ok(()) };
        let filled = stream.fill();
        while let Some(frame) = stream.next_frame(if self.greeted { MAX_FRAME_BYTES } else { MAX_GREETING_BYTES })? {
            match frame {
                Frame::Greeting(greeting) if !self.greeted => {
                    self.greeted = network.key().check(greeting) == Some(self.route.reversed());
                    self.greeted.then_some(()).ok_or_else(|| frame::invalid("a wrong greeting"))?;
                }
                Frame::Message(message) if self.greeted => deliver(self.route.to.part.into(), message),
                Frame::Goodbye if self.greeted => {
                    self.departed = true;
                    return Ok(());
                }
                _ => return Err(frame::invalid("a frame out of turn")),
            }
        }
        filled.and_then(|()| self.set_longest_cut())
    }

    /// The stream, for as long as there is something to wait for on it.
    fn awaited(&self) -> Option<&Stream> {
        self.stream.as_ref().filter(|stream| !self.departed || stream.is_blocked())
    }
}

/// Dropping it without [`close`](Self::close) fails the cluster on the other hosts.
#[derive(Default)]
pub struct Peers {
    network: Option<Network>,
    links: Vec<Link>,
    /// Rings when a stream may have come. It is gone once they all have.
    bell: Option<Arc<Bell>>,
}

impl Peers {
    /// For a cluster on one host. No method then makes a system call.
    pub fn none() -> Self {
        Self::default()
    }

    /// Starts to connect, and returns at once. Messages wait until their stream is up. A dial that fails is repeated for `patience`.
    pub fn connect(
        network: &Network,
        cluster: &str,
        hosts: &[PeerHost],
        part: usize,
        patience: Duration,
    ) -> Result<Self, Lost> {
        let end = |part: usize| End { part: part as u16, incarnation: hosts[part].incarnation };
        let mut peers = Self { network: Some(network.clone()), ..Self::default() };
        for (other, host) in hosts.iter().enumerate().filter(|(other, _)| *other != part) {
            let lost = |cause| Lost { host: host.name.clone(), cause };
            let route = Route { cluster: cluster.to_owned(), from: end(part), to: end(other) };
            let stream = (other < part).then(|| network.dial(host.address, patience)).transpose().map_err(lost)?;
            if stream.is_none() && peers.bell.is_none() {
                peers.bell = Some(network.expect(cluster).map_err(lost)?);
            }
            let mut output = Vec::new();
            frame::encode(&Frame::Greeting(network.key().greet(route.clone())), &mut output);
            let (host, held) = (host.name.clone(), VecDeque::new());
            peers.links.push(Link {
                host,
                route,
                stream,
                greeted: false,
                departed: false,
                output,
                held,
                held_bytes: 0,
                longest_cut: None,
            });
        }
        peers.flush()?;
        Ok(peers)
    }

    /// Has the streams outlast a network partition of this length, in place of [`LONGEST_CUT`](super::LONGEST_CUT).
    pub fn outlast(&mut self, longest_cut: Duration) {
        self.links.iter_mut().for_each(|link| link.longest_cut = Some(longest_cut));
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn send(&mut self, part: usize, message: &Message) {
        let link = self.links.iter_mut().find(|link| usize::from(link.route.to.part) == part && !link.departed);
        let (Some(link), Some(network)) = (link, &self.network) else { return };
        let start = link.output.len();
        frame::encode(&Frame::Message(message), &mut link.output);
        if !network.max_delay().is_zero() {
            let len = link.output.len() - start;
            link.held.push_back((Instant::now() + network.max_delay().mul_f64(rand::random()), len));
            link.held_bytes += len;
        }
    }

    /// Sends what can be sent without waiting. Call it after every `receive` too, before sleeping.
    pub fn flush(&mut self) -> Result<(), Lost> {
        self.links.iter_mut().try_for_each(|link| link.flush().map_err(|cause| link.lost(cause)))
    }

    /// Delivers every message that has arrived, with its sender's shard, without waiting.
    pub fn receive(&mut self, mut deliver: impl FnMut(usize, Message)) -> Result<(), Lost> {
        let Some(network) = &self.network else { return Ok(()) };
        let mut fds: Vec<_> = self.poll_fds().collect();
        if fds.is_empty() || poll(&mut fds, Some(&Timespec::default())).unwrap_or(0) == 0 {
            return Ok(());
        }
        let stirred: Vec<_> = fds.iter().map(|fd| !fd.revents().is_empty()).collect();
        let mut stirred = stirred.into_iter();
        let rang = self.bell.as_ref().is_some_and(|bell| {
            stirred.next();
            bell.silence()
        });
        for link in &mut self.links {
            let readable =
                if link.awaited().is_some() { stirred.next() == Some(true) } else { rang && link.claim(network) };
            if readable {
                link.read(network, &mut deliver).map_err(|cause| link.lost(cause))?;
            }
        }
        self.bell.take_if(|_| self.links.iter().all(|link| link.stream.is_some()));
        Ok(())
    }

    /// When one of these is ready, call `receive` and `flush`.
    pub fn poll_fds(&self) -> impl Iterator<Item = PollFd<'_>> {
        let bell = self.bell.iter().map(|bell| bell.poll_fd());
        bell.chain(self.links.iter().filter_map(|link| Some(link.awaited()?.poll_fd())))
    }

    /// With an injected delay, the time after which `flush` has more to send.
    pub fn flush_due_in(&self) -> Option<Duration> {
        let due = self.links.iter().filter_map(|link| Some(link.held.front()?.0)).min()?;
        Some(due.saturating_duration_since(Instant::now()))
    }

    /// Ends the streams after an agreed stop, so that peers get every message and see no fault. Returns whether every
    /// peer said goodbye too, which one that has failed never does.
    ///
    /// It blocks until then, and past [`LINGER`] only while `is_awaited`. Closing sooner could reset a stream with data still
    /// unsent. It waits for peers that have yet to dial too, since a fork's copy can end before any has been heard from.
    pub fn close(mut self, mut is_awaited: impl FnMut() -> bool) -> bool {
        let Some(network) = self.network.take() else { return true };
        for link in &mut self.links {
            link.held.clear();
            link.held_bytes = 0;
            frame::encode(&Frame::Goodbye, &mut link.output);
        }
        let (give_up, mut is_whole) = (Instant::now() + LINGER, true);
        loop {
            let is_last_look = !is_awaited() && Instant::now() >= give_up;
            self.bell.iter().for_each(|bell| _ = bell.silence());
            self.links.retain_mut(|link| {
                link.claim(&network);
                let is_up = link.read(&network, |_, _| ()).and_then(|()| link.flush()).is_ok();
                is_whole &= is_up || link.departed;
                is_up && (!link.departed || link.awaited().is_some())
            });
            if is_last_look || self.links.is_empty() {
                return is_whole && self.links.iter().all(|link| link.departed);
            }
            let _ = poll(&mut self.poll_fds().collect::<Vec<_>>(), Timespec::try_from(ASKING_GAP).ok().as_ref());
        }
    }
}
