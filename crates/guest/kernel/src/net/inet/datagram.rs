//! Sending and receiving UDP and ICMP, with their control messages.

use super::Inet;
use crate::{
    machine,
    net::{
        address::{self, as_v6, field, octets},
        control::Control,
        interfaces,
        options::check_plain,
        socket::{Incoming, Outgoing},
    },
    prelude::*,
    sched::Events,
};
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use linux_raw_sys::net::*;
use lockstep_netstack::{Datagram, Envelope, MTU, Marks, Refused};
use lockstep_routing::LOOPBACK;

pub const UDP_CORK: u32 = 1;
pub const UDP_SEGMENT: u32 = 103;
pub const UDP_GRO: u32 = 104;
/// Linux's `UDP_MAX_SEGMENTS`.
const MAX_SEGMENTS: usize = 64;

/// A datagram that waits under a cork for more data.
pub struct Unsent {
    envelope: Envelope,
    /// Unless zero, it leaves as several datagrams of this size.
    segment_bytes: usize,
    bytes: Vec<u8>,
}

impl Inet {
    pub(super) fn send_datagram(&self, message: &Outgoing, data: &mut Reader) -> Result<()> {
        let mut unsent = self.unsent.take().map_or_else(|| self.address(message), Ok)?;
        if unsent.bytes.len() + data.remaining() > MTU {
            return Err(Errno::EMSGSIZE);
        }
        let bytes = data.read_vec(MTU)?;
        if data.remaining() > 0 {
            return Err(Errno::EFAULT);
        }
        unsent.bytes = if unsent.bytes.is_empty() { bytes } else { [unsent.bytes, bytes].concat() };
        self.unsent.set(Some(unsent));
        let is_corked = message.flags & MSG_MORE != 0 || self.common.settings.borrow().is_set((SOL_UDP, UDP_CORK));
        if is_corked && self.is_udp() { Ok(()) } else { self.uncork() }
    }

    pub(super) fn uncork(&self) -> Result<()> {
        let Some(Unsent { envelope, segment_bytes, bytes }) = self.unsent.take() else { return Ok(()) };
        let send = |part: &[u8]| {
            let sent = self.act(|stack, id, now_ns| stack.send_datagram(id, now_ns, envelope, part));
            // It has left the socket's buffer, which is an edge for epoll.
            sent.inspect(|()| self.common.queue.notify(Events::OUT))
        };
        match segment_bytes {
            size if size == 0 || bytes.is_empty() => send(&bytes),
            size if bytes.len() > size * MAX_SEGMENTS => Err(Errno::EINVAL),
            size => bytes.chunks(size).try_for_each(send),
        }
    }

    /// Starts a datagram, as the socket's options and the message's own say.
    fn address(&self, message: &Outgoing) -> Result<Unsent> {
        let to = Some(&message.to).filter(|to| !to.is_empty()).map(|to| self.decode_destination(to)).transpose()?;
        let destination = to.or_else(|| self.stack().summary(self.id).peer).ok_or(Errno::EDESTADDRREQ)?;
        let destination = destination.ip().to_canonical();
        let (hops, class) = match (destination.is_ipv4(), destination.is_multicast()) {
            (true, false) => ((SOL_IP, IP_TTL), (SOL_IP, IP_TOS)),
            (true, true) => ((SOL_IP, IP_MULTICAST_TTL), (SOL_IP, IP_TOS)),
            (false, false) => ((SOL_IPV6, IPV6_UNICAST_HOPS), (SOL_IPV6, IPV6_TCLASS)),
            (false, true) => ((SOL_IPV6, IPV6_MULTICAST_HOPS), (SOL_IPV6, IPV6_TCLASS)),
        };
        let settings = self.common.settings.borrow();
        let mut marks = Marks { hop_limit: settings.get(hops) as u8, traffic_class: settings.get(class) as u8 };
        let discovery = if destination.is_ipv4() { (SOL_IP, IP_MTU_DISCOVER) } else { (SOL_IPV6, IPV6_MTU_DISCOVER) };
        let must_fit = matches!(settings.get(discovery) as u32, IP_PMTUDISC_DO..=IP_PMTUDISC_INTERFACE)
            || (destination.is_ipv6() && settings.is_set((SOL_IPV6, IPV6_DONTFRAG)));
        let may_be_cut = matches!(settings.get(discovery) as u32, IP_PMTUDISC_DONT | IP_PMTUDISC_INTERFACE..);
        let mut segment_bytes = settings.get((SOL_UDP, UDP_SEGMENT)) as usize;
        let mut source: IpAddr = match destination {
            // A socket that is bound on `lo` keeps its address, and its datagrams stay there anyway.
            _ if destination.is_multicast() && self.stack().summary(self.id).local.ip().is_loopback() => {
                Ipv4Addr::UNSPECIFIED.into()
            }
            IpAddr::V4(to) if to.is_multicast() => settings.get((SOL_IP, IP_MULTICAST_IF)).to_ne_bytes().into(),
            IpAddr::V6(to) if to.is_multicast() && settings.get((SOL_IPV6, IPV6_MULTICAST_IF)) as u32 == LOOPBACK => {
                Ipv6Addr::LOCALHOST.into()
            }
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        for (name, value) in &message.control.others {
            let byte = |option| match value.len() {
                1 | 4 => check_plain(option, value).map(|value| value as u8),
                _ => Err(Errno::EINVAL),
            };
            match *name {
                (SOL_IP, IP_TTL) | (SOL_IPV6, IPV6_HOPLIMIT) => marks.hop_limit = byte(hops)?,
                (SOL_IP, IP_TOS) | (SOL_IPV6, IPV6_TCLASS) => marks.traffic_class = byte(class)?,
                (SOL_IP, IP_PKTINFO) => source = field::<[u8; 4]>(value, 4)?.into(),
                (SOL_IPV6, IPV6_PKTINFO) => source = IpAddr::from(field::<[u8; 16]>(value, 0)?).to_canonical(),
                (SOL_UDP, UDP_SEGMENT) => segment_bytes = field::<u16>(value, 0)?.into(),
                (level @ (SOL_IP | SOL_IPV6 | SOL_UDP), kind) => {
                    return Err(machine::unsupported(
                        &format!("control message {kind} of level {level}"),
                        Errno::EINVAL,
                    ));
                }
                _ => {}
            }
        }
        let source = Some(source).filter(|source| !source.is_unspecified());
        Ok(Unsent { envelope: Envelope { to, must_fit, may_be_cut, source, marks }, segment_bytes, bytes: Vec::new() })
    }

    pub(super) fn receive_datagram(&self, flags: u32, data: &mut Writer) -> Result<Incoming> {
        let Some(datagram) = self.network.with(|stack| stack.receive_datagram(self.id, flags & MSG_PEEK != 0))? else {
            return Incoming::after_shutdown(flags);
        };
        self.hand_over(&datagram, data)
    }

    /// Reads the error queue, whose every entry is from ICMP.
    pub(super) fn receive_refusal(&self, data: &mut Writer) -> Result<Incoming> {
        let refused = self.network.with(|stack| stack.take_refused(self.id)).ok_or(Errno::EAGAIN)?;
        let Refused { datagram, error, reporter, cause: [kind, code], mtu } = refused;
        let mut message = self.hand_over(&datagram, data)?;
        // The origin, the type and the code of a `sock_extended_err`.
        let cause = [if reporter.is_ipv4() { 2 } else { 3 }, kind, code, 0];
        let info = [mtu.map_or(0, u32::from), 0];
        let offender = self.encode(SocketAddr::new(reporter, 0));
        let name = if self.common.kind.domain == AF_INET { (SOL_IP, IP_RECVERR) } else { (SOL_IPV6, IPV6_RECVERR) };
        message.control.others.push((name, [(error as u32).as_bytes(), &cause, info.as_bytes(), &offender].concat()));
        Ok(message)
    }

    fn hand_over(&self, datagram: &Datagram, data: &mut Writer) -> Result<Incoming> {
        data.write(&datagram.data)?;
        let (from, control) = (self.encode(datagram.from), self.describe(datagram));
        Ok(Incoming { len: datagram.data.len(), from, control, arrived_ns: Some(datagram.arrived_ns) })
    }

    /// The control messages that the program asked for.
    fn describe(&self, Datagram { from, to, marks, .. }: &Datagram) -> Control {
        let (settings, mut control) = (self.common.settings.borrow(), Control::default());
        let mut offer = |level, option, kind, fields: &[&[u8]]| {
            if settings.is_set((level, option)) {
                control.others.push(((level, kind), fields.concat()));
            }
        };
        let own_end = SocketAddr::new(*to, self.stack().summary(self.id).local.port());
        let tables = self.network.tables();
        let holder = |ip| tables.addresses().iter().find(|address| address.net.addr() == ip).map(|it| it.link);
        // A multicast came by the link that leads back to its sender.
        let back = || holder(from.ip()).or(tables.route_to(from.ip()).map(|route| route.link));
        let index = holder(*to).or_else(|| back().filter(|_| !tables.owns(*to))).unwrap_or(LOOPBACK);
        offer(SOL_IPV6, IPV6_RECVPKTINFO, IPV6_PKTINFO, &[&as_v6(*to).octets(), index.as_bytes()]);
        let hop_limit = u32::from(marks.hop_limit);
        if let IpAddr::V4(to) = *to {
            // A reply goes from the second field, so a broadcast's holds the interface's own address.
            let of_link = interfaces::address_v4(&tables, index).ok().filter(|_| !tables.owns(to.into()));
            let own = of_link.map_or(to.into(), |address| address.net.addr());
            offer(SOL_IP, IP_PKTINFO, IP_PKTINFO, &[index.as_bytes(), &octets(own), &to.octets()]);
            offer(SOL_IP, IP_RECVTTL, IP_TTL, &[hop_limit.as_bytes()]);
            offer(SOL_IP, IP_RECVTOS, IP_TOS, &[&[marks.traffic_class]]);
            offer(SOL_IP, IP_RECVORIGDSTADDR, IP_ORIGDSTADDR, &[&address::encode(own_end, AF_INET)]);
        } else {
            offer(SOL_IPV6, IPV6_RECVHOPLIMIT, IPV6_HOPLIMIT, &[hop_limit.as_bytes()]);
            offer(SOL_IPV6, IPV6_RECVTCLASS, IPV6_TCLASS, &[u32::from(marks.traffic_class).as_bytes()]);
            offer(SOL_IPV6, IPV6_RECVORIGDSTADDR, IPV6_ORIGDSTADDR, &[&address::encode(own_end, AF_INET6)]);
        }
        control
    }
}
