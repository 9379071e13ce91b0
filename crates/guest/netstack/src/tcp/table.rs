//! Finds the connection for a segment or a deadline, and files it again after each step.

use super::{
    connection::{Connection, Context, Origin, State},
    input::Stray,
    laps,
    output::bare_segment,
    quiet::says_little,
    receiver::AckDue,
};
use crate::{
    Error, Ready, SocketId, Stack,
    socket::{Claim, Role, Socket},
    wire::{self, IpPacket},
};
use alloc::{
    boxed::Box,
    collections::{BTreeSet, VecDeque},
};
use core::{
    hash::BuildHasher,
    net::{IpAddr, SocketAddr},
};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use lockstep_routing::Reach;
use smoltcp::wire::{TcpControl, TcpRepr, TcpSeqNumber};

/// Linux asks for a neighbour for 3 s before it gives up, which is when a SYN has been sent again this often.
const NEIGHBOUR_TRIES: u32 = 3;

fn ends(local: SocketAddr, remote: SocketAddr) -> [(IpAddr, u16); 2] {
    [local, remote].map(|it| (it.ip(), it.port()))
}

fn hash(local: SocketAddr, remote: SocketAddr) -> u64 {
    FixedState::default().hash_one(ends(local, remote))
}

#[derive(Default)]
pub struct Tables {
    /// Each with the hash of its ends.
    connections: HashTable<(u64, SocketId)>,
    pub(super) listeners: BTreeSet<(u16, SocketId)>,
    deadlines: BTreeSet<(u64, SocketId)>,
    /// Connections that end in silence at these times. An entry may be stale.
    lapsing: BTreeSet<(u64, SocketId)>,
    /// None lapses before this.
    first_lapse_ns: u64,
    /// How many connections would act on an acknowledgement.
    pub(super) awaiting_acks: usize,
    /// Connections that may owe another stack an acknowledgement. It waits for the flush, in case a reply carries it.
    pub(crate) owing: VecDeque<SocketId>,
}

impl Tables {
    pub fn deadline_ns(&self) -> Option<u64> {
        self.deadlines.first().map(|&(at_ns, _)| at_ns)
    }
}

impl Stack {
    pub(super) fn find_connection(&self, local: SocketAddr, remote: SocketAddr) -> Option<SocketId> {
        let wanted = hash(local, remote);
        let is_it = |it: &Connection| ends(it.local, it.remote) == ends(local, remote);
        let alike = self.tcp.connections.iter_hash(wanted).filter(|(its, _)| *its == wanted);
        alike.map(|&(_, id)| id).find(|id| self.connection(*id).is_some_and(is_it))
    }

    /// Sends the acknowledgement that a connection owes. The socket may be gone, or be another by now.
    pub(crate) fn acknowledge(&mut self, id: SocketId, now_ns: u64) {
        if let Some(Socket { options, role: Role::Connection(connection), .. }) = self.sockets.get_mut(id) {
            connection.acknowledge(&mut Context::new(now_ns, options, &self.sysctls, &mut self.link));
        }
    }

    pub(super) fn connection(&self, id: SocketId) -> Option<&Connection> {
        match &self.sockets.get(id)?.role {
            Role::Connection(connection) => Some(connection),
            _ => None,
        }
    }

    /// Makes a socket that has its local address into a connection.
    pub(super) fn add_connection(&mut self, id: SocketId, remote: SocketAddr) {
        let socket = &mut self.sockets[id];
        let origin = Origin(TcpSeqNumber(self.random.i32(..)));
        socket.role = Role::Connection(Box::new(Connection::new(socket.local, remote, origin, self.tcp_pool.share())));
        let own = hash(socket.local, remote);
        self.tcp.connections.insert_unique(own, (own, id), |&(its, _)| its);
    }

    /// Runs one step of a connection, and brings the tables up to date with it.
    pub(crate) fn drive<T>(
        &mut self,
        id: SocketId,
        now_ns: u64,
        step: impl FnOnce(&mut Connection, &mut Context) -> T,
    ) -> T {
        let Socket { options, role: Role::Connection(connection), claim, chose_port, .. } = &mut self.sockets[id]
        else {
            unreachable!("socket {id} is not a connection")
        };
        let (old_state, lapses_ns) = (connection.state, connection.timer.lapses_ns);
        let (had_room, had_bytes) = (connection.has_room(options), connection.buffered_bytes());
        let owed_ack = connection.receive.ack_due == AckDue::Now;
        let mut context = Context::new(now_ns, options, &self.sysctls, &mut self.link);
        let result = step(connection, &mut context);
        self.buffered_bytes = self.buffered_bytes + connection.buffered_bytes() - had_bytes;
        connection.share.set(connection.buffered_bytes());
        if !had_room && connection.has_room(context.options) {
            context.wake |= Ready::WRITE;
        }
        let is_local = context.link.own().owns(connection.remote.ip());
        if is_local {
            connection.acknowledge(&mut context);
        } else if !owed_ack && connection.receive.ack_due == AckDue::Now {
            self.tcp.owing.push_back(id);
        }
        let awaits_ack = !is_local && connection.awaits_ack(context.options);
        self.tcp.awaiting_acks += usize::from(awaits_ack);
        self.tcp.awaiting_acks -= usize::from(core::mem::replace(&mut connection.is_counted, awaits_ack));
        if !context.wake.is_empty() && !connection.orphan {
            self.events.push_back((id, context.wake));
        }
        let deadline_ns =
            connection.deadline_ns(context.options, context.sysctls).map(|at_ns| at_ns.max(context.not_before_ns));
        let filed_ns = core::mem::replace(&mut connection.timer.filed_ns, deadline_ns);
        if filed_ns != deadline_ns {
            filed_ns.map(|at_ns| self.tcp.deadlines.remove(&(at_ns, id)));
            self.tcp.deadlines.extend(deadline_ns.map(|at_ns| (at_ns, id)));
        }
        if connection.timer.lapses_ns != lapses_ns {
            self.tcp.lapsing.extend(connection.timer.lapses_ns.map(|at_ns| (at_ns, id)));
            self.tcp.first_lapse_ns = 0;
        }
        let closed = connection.state == State::Closed;
        if closed
            && old_state != State::Closed
            && let Ok(entry) =
                self.tcp.connections.find_entry(hash(connection.local, connection.remote), |it| it.1 == id)
        {
            entry.remove();
        }
        // A port that is bound after the end is no longer the connection's.
        let frees_port = *claim == Claim::Shared || (old_state != State::Closed && !*chose_port);
        let (orphan, ended_handshake) = (connection.orphan, !connection.in_handshake());
        let parent = connection.parent.take_if(|_| ended_handshake);
        if let Some(parent) = parent {
            self.end_handshake(parent, id, !closed);
        }
        if closed && (orphan || parent.is_some()) {
            self.remove(id);
        } else if closed && frees_port {
            self.release_port(id);
        }
        result
    }

    pub(crate) fn run_tcp_timers(&mut self, now_ns: u64) {
        while let Some(&(_, id)) = self.tcp.deadlines.first().filter(|&&(at_ns, _)| at_ns <= now_ns) {
            self.drive(id, now_ns, Connection::on_deadline);
        }
    }

    /// Ends the connections that have lapsed. It comes before whatever could notice one.
    pub(crate) fn reap(&mut self, now_ns: u64) {
        if now_ns < self.tcp.first_lapse_ns {
            return;
        }
        while let Some(&(at_ns, id)) = self.tcp.lapsing.first().filter(|&&(at_ns, _)| at_ns <= now_ns) {
            self.tcp.lapsing.pop_first();
            if self.connection(id).is_some_and(|connection| connection.timer.lapses_ns == Some(at_ns)) {
                self.drive(id, now_ns, |connection, context| connection.finish(context, None));
            }
        }
        self.tcp.first_lapse_ns = self.tcp.lapsing.first().map_or(u64::MAX, |&(at_ns, _)| at_ns);
    }

    /// A router could not send on a connection's segment. As on Linux, that ends only one that is opening.
    ///
    /// A neighbour is found missing at once, and so that counts only when Linux would have given up asking for it.
    pub(crate) fn report_unreachable(
        &mut self,
        now_ns: u64,
        local: SocketAddr,
        remote: SocketAddr,
        error: Error,
        lacks_neighbour: bool,
    ) {
        let Some(id) = self.find_connection(local, remote) else { return };
        self.drive(id, now_ns, |connection, context| match connection.state {
            _ if error == Error::MessageTooLong => connection.fit_to_path(context),
            State::SynSent if lacks_neighbour && connection.timer.retransmits < NEIGHBOUR_TRIES => {}
            State::SynSent => connection.finish(context, Some(error)),
            _ => connection.soft_error = Some(error),
        });
    }

    /// Resets both ends of each open connection to another stack, or of those with this port. Says how many there were.
    pub fn reset_connections(&mut self, now_ns: u64, port: Option<u16>) -> usize {
        let mut ids = alloc::vec::Vec::from_iter(self.summaries(now_ns).map(|socket| socket.id));
        ids.retain(|id| {
            self.connection(*id).is_some_and(|it| {
                let is_open =
                    matches!(it.state, State::Established | State::CloseWait | State::FinWait1 | State::FinWait2);
                let has_port = port.is_none_or(|port| [it.local.port(), it.remote.port()].contains(&port));
                is_open && !it.orphan && has_port && !self.link.own().owns(it.remote.ip())
            })
        });
        ids.iter().for_each(|id| self.drive(*id, now_ns, |it, context| it.abort(context, Some(Error::Reset))));
        self.loop_back(now_ns);
        ids.len()
    }

    pub(crate) fn receive_tcp(&mut self, now_ns: u64, packet: &IpPacket, back: Reach) {
        let Some(segment) = packet.tcp() else { return };
        let (local, remote) = ((packet.to, segment.dst_port).into(), (packet.from, segment.src_port).into());
        let sent_ns = laps::sent_ns(now_ns, packet, &segment);
        if back != Reach::Local && says_little(&segment, now_ns) {
            let Some(id) = self.find_connection(local, remote) else { return };
            if self.connection(id).is_some_and(|it| !it.is_counted) {
                return self.note_ack(id, now_ns, &segment, sent_ns);
            }
        }
        self.reap(now_ns);
        let opens = segment.control == TcpControl::Syn && segment.ack_number.is_none();
        let mut found = self.find_connection(local, remote);
        if let Some(id) = found.take_if(|&mut id| opens && self.summary(id).state == State::TimeWait) {
            self.drive(id, now_ns, |connection, context| connection.finish(context, None));
        }
        let outcome = match found {
            Some(id) => {
                let may_establish =
                    self.connection(id).and_then(|child| child.parent).is_none_or(|id| !self.is_full(id));
                self.drive(id, now_ns, |connection, context| {
                    connection.input(context, &segment, sent_ns, may_establish)
                })
            }
            None if opens => {
                self.link.forget_old_paths(now_ns);
                self.receive_syn(now_ns, (local, remote), &segment)
            }
            None => Err(Stray),
        };
        if outcome.is_err() && segment.control != TcpControl::Rst {
            self.link.send(back, wire::batch(packet.to, packet.from, &reset_for(&segment), 0, 0));
        }
    }
}

fn reset_for(stray: &TcpRepr) -> TcpRepr<'static> {
    TcpRepr {
        ack_number: stray.ack_number.is_none().then(|| stray.seq_number + stray.segment_len()),
        ..bare_segment((stray.dst_port, stray.src_port), TcpControl::Rst, stray.ack_number.unwrap_or_default())
    }
}

/// What a firewall answers a segment with, unless that is a reset itself.
pub fn reset(packet: &IpPacket) -> Option<alloc::vec::Vec<u8>> {
    let segment =
        packet.tcp().filter(|it| packet.protocol == smoltcp::wire::IpProtocol::Tcp && it.control != TcpControl::Rst)?;
    Some(wire::batch(packet.to, packet.from, &reset_for(&segment), 0, 0))
}
