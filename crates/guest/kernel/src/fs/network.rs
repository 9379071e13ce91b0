//! A network namespace's files: `/proc/PID/net`, `/proc/sys/net` and `/sys/class/net`.

use crate::{
    net,
    ns::{self, NetNamespace},
    prelude::*,
    process,
    vfs::{
        generated::{
            Generator,
            Node::{self, Entry, Fixed, Folder},
            Text, folder, name_of, text,
        },
        tree::{Body, Name},
    },
};
use linux_raw_sys::general::CAP_NET_ADMIN;
use lockstep_routing::{Kind, LinkId, Namespace, Topology};

/// `/proc/PID/net`.
pub struct Tables(pub Rc<NetNamespace>);

/// `/sys/class/net`, of the reader's namespace.
pub struct Links;

/// A link's folder there, by its index.
struct LinkFiles(Rc<NetNamespace>, u32);

/// `/proc/sys/net`, of the opener's namespace.
pub const SETTINGS: &[(&str, Node)] = &[
    ("core", Folder(&[("somaxconn", Fixed("4096\n"))])),
    (
        "ipv4",
        Folder(&[
            ("conf", Folder(&[("all", Folder(&[("forwarding", FORWARDS_V4)]))])),
            ("ip_forward", FORWARDS_V4),
            ("ip_local_port_range", Fixed("32768\t60999\n")),
            ("ip_unprivileged_port_start", Entry(first_free_port)),
            ("ping_group_range", Entry(ping_groups)),
        ]),
    ),
    ("ipv6", Folder(&[("conf", Folder(&[("all", Folder(&[("forwarding", FORWARDS_V6)]))]))])),
];

const FORWARDS_V4: Node = Entry(|| switch(|tables| &mut tables.forwards_v4));
const FORWARDS_V6: Node = Entry(|| switch(|tables| &mut tables.forwards_v6));

type Describe = fn(&Topology, LinkId) -> String;

const LINK_FILES: &[(&str, Describe)] = &[
    ("address", |topology, id| topology.link(id).hardware_address.map(|byte| format!("{byte:02x}")).join(":")),
    ("carrier", |topology, id| u8::from(topology.has_carrier(id)).to_string()),
    ("ifindex", |_, (_, index)| index.to_string()),
    ("iflink", |topology, id| if let Kind::Veth(peer) = topology.link(id).kind { peer.1 } else { id.1 }.to_string()),
    ("mtu", |topology, id| topology.link(id).mtu.to_string()),
    ("operstate", |topology, id| topology.state(id).1.into()),
    ("speed", |_, _| "10000".into()),
    ("type", |topology, id| topology.link(id).hardware_kind().to_string()),
];

/// A setting that is some numbers, which `set` may find out of range.
fn setting<const LEN: usize>(
    get: impl Fn(&NetNamespace) -> [u32; LEN] + 'static,
    set: impl Fn(&NetNamespace, [u32; LEN]) -> Option<()> + 'static,
) -> (u32, Body) {
    let [read, written] = [(); 2].map(|()| ns::current().net.clone());
    let file = Text::new(move || Ok((get(&read).map(|number| number.to_string()).join("\t") + "\n").into()));
    let accept = move |text: &str| {
        process::current().credentials().require(CAP_NET_ADMIN).or(Err(Errno::EACCES))?;
        let numbers: Option<Vec<u32>> = text.split_whitespace().map(|word| word.parse().ok()).collect();
        numbers.and_then(|numbers| set(&written, numbers.try_into().ok()?)).ok_or(Errno::EINVAL)
    };
    file.writable(accept).entry()
}

fn switch(field: fn(&mut Namespace) -> &mut bool) -> (u32, Body) {
    setting(
        move |NetNamespace { network, .. }| [(*field(&mut network.topology.borrow_mut()[network.id])).into()],
        move |NetNamespace { network, .. }, [value]| {
            *field(&mut network.topology.borrow_mut()[network.id]) = value != 0;
            Some(())
        },
    )
}

fn first_free_port() -> (u32, Body) {
    const FIRST_EPHEMERAL_PORT: u32 = 32_768;
    setting(
        |namespace| [namespace.first_free_port.get().into()],
        |namespace, [port]| (port <= FIRST_EPHEMERAL_PORT).then(|| namespace.first_free_port.set(port as u16)),
    )
}

fn ping_groups() -> (u32, Body) {
    setting(
        |namespace| namespace.ping_groups.get(),
        |namespace, range| range.iter().all(|&gid| gid <= i32::MAX as u32).then(|| namespace.ping_groups.set(range)),
    )
}

impl Generator for Tables {
    fn names(&self) -> Vec<Name> {
        net::PROC_FILES.iter().map(|(name, _)| name_of(name)).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let ((_, make), namespace) = (net::PROC_FILES.iter().find(|it| it.0.as_bytes() == name)?, self.0.clone());
        Some(text(move || Ok(make(&namespace).into())))
    }
}

impl Generator for Links {
    fn names(&self) -> Vec<Name> {
        ns::current().net.network.tables().links().iter().map(|link| link.name[..].into()).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let namespace = ns::current().net.clone();
        let index = namespace.network.tables().link_named(name).ok()?.index;
        Some(folder(LinkFiles(namespace, index)))
    }
}

impl Generator for LinkFiles {
    fn names(&self) -> Vec<Name> {
        LINK_FILES.iter().map(|(name, _)| name_of(name)).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let (_, describe) = LINK_FILES.iter().find(|it| it.0.as_bytes() == name)?;
        let (network, index) = (self.0.network.clone(), self.1);
        Some(text(move || {
            network.tables().link(index)?;
            Ok((describe(&network.topology.borrow(), (network.id, index)) + "\n").into())
        }))
    }
}
