//! Sending and receiving UDP and ICMP, with their control messages.

use super::Inet;
use crate::{
    net::{
        address::{self, as_v6},
        control::Control,
        interfaces,
        options::check_plain,
        socket::{Incoming, Outgoing},
    },
    prelude::*,
    sched::clock,
    time::Timeval,
};
use linux_raw_sys::net::*;
use lockstep_netstack::{Datagram, MTU, Marks};

impl Inet {
    pub(super) fn send_datagram(&self, message: &Outgoing, data: &mut Reader) -> Result<()> {
        if data.remaining() > MTU {
            return Err(Errno::EMSGSIZE);
        }
        let to = Some(&message.to).filter(|to| !to.is_empty()).map(|to| self.decode_destination(to)).transpose()?;
        let marks = self.marks(&message.control)?;
        let bytes = data.read_vec(MTU)?;
        if data.remaining() > 0 {
            return Err(Errno::EFAULT);
        }
        self.act(|stack, id, now_ns| stack.send_datagram(id, now_ns, to, marks, &bytes))
    }

    fn marks(&self, control: &Control) -> Result<Marks> {
        let (hops, class) = match self.common.kind.domain {
            AF_INET => ((SOL_IP, IP_TTL), (SOL_IP, IP_TOS)),
            _ => ((SOL_IPV6, IPV6_UNICAST_HOPS), (SOL_IPV6, IPV6_TCLASS)),
        };
        let settings = self.common.settings.borrow();
        let mut marks = Marks { hop_limit: settings.get(hops) as u8, traffic_class: settings.get(class) as u8 };
        for (name, value) in &control.others {
            let byte = |option| match value.len() {
                1 | 4 => check_plain(option, value).map(|value| value as u8),
                _ => Err(Errno::EINVAL),
            };
            match *name {
                (SOL_IP, IP_TTL) | (SOL_IPV6, IPV6_HOPLIMIT) => marks.hop_limit = byte(hops)?,
                (SOL_IP, IP_TOS) | (SOL_IPV6, IPV6_TCLASS) => marks.traffic_class = byte(class)?,
                // A member has one source address for each destination, so there is none to choose.
                (SOL_IP, IP_PKTINFO) | (SOL_IPV6, IPV6_PKTINFO) => {}
                (SOL_IP | SOL_IPV6 | SOL_UDP, _) => return Err(Errno::EINVAL),
                _ => {}
            }
        }
        Ok(marks)
    }

    pub(super) fn receive_datagram(&self, flags: u32, data: &mut Writer) -> Result<Incoming> {
        let Some(datagram) = self.stack().receive_datagram(self.id, flags & MSG_PEEK != 0)? else {
            return Incoming::after_shutdown(flags);
        };
        data.write(&datagram.data)?;
        Ok(Incoming { len: datagram.data.len(), from: self.encode(datagram.from), control: self.describe(&datagram) })
    }

    /// The control messages that the program asked for.
    fn describe(&self, Datagram { to, marks, .. }: &Datagram) -> Control {
        let (settings, mut control) = (self.common.settings.borrow(), Control::default());
        let mut offer = |level, option, kind, fields: &[&[u8]]| {
            if settings.is_set((level, option)) {
                control.others.push(((level, kind), fields.concat()));
            }
        };
        let stamp = Timeval::from_ns(clock::epoch_ns() + clock::recent());
        offer(SOL_SOCKET, SO_TIMESTAMP_OLD, SO_TIMESTAMP_OLD, &[stamp.as_bytes()]);
        let index = if to.is_loopback() { interfaces::LOOPBACK } else { interfaces::ETHERNET };
        offer(SOL_IPV6, IPV6_RECVPKTINFO, IPV6_PKTINFO, &[&as_v6(*to).octets(), index.as_bytes()]);
        let hop_limit = u32::from(marks.hop_limit);
        if to.is_ipv4() {
            let to = address::octets(*to);
            offer(SOL_IP, IP_PKTINFO, IP_PKTINFO, &[index.as_bytes(), &to, &to]);
            offer(SOL_IP, IP_RECVTTL, IP_TTL, &[hop_limit.as_bytes()]);
            offer(SOL_IP, IP_RECVTOS, IP_TOS, &[&[marks.traffic_class]]);
        } else {
            offer(SOL_IPV6, IPV6_RECVHOPLIMIT, IPV6_HOPLIMIT, &[hop_limit.as_bytes()]);
            offer(SOL_IPV6, IPV6_RECVTCLASS, IPV6_TCLASS, &[u32::from(marks.traffic_class).as_bytes()]);
        }
        control
    }
}
