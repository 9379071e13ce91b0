//! The names of Unix sockets: paths on the disk, and abstract ones.

use super::Unix;
use crate::{entropy, net::address, ns::NetNamespace, prelude::*, vfs};
use linux_raw_sys::net::AF_UNIX;

/// The size of `sockaddr_un`.
const MAX_ADDRESS_BYTES: usize = 110;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Inode(u64),
    /// Each kind of socket has its own abstract names.
    Abstract(u32, Vec<u8>),
}

pub type Names = RefCell<BTreeMap<Key, Weak<Unix>>>;

/// The sockets that paths lead to. Abstract names belong to a network namespace.
static PATHS: Global<Names> = Global::new(RefCell::new(BTreeMap::new()));

impl Key {
    fn table<'a>(&self, namespace: &'a NetNamespace) -> &'a Names {
        if matches!(self, Self::Inode(_)) { &PATHS } else { &namespace.abstract_names }
    }
}

/// The name in an address: a path with its NUL, or a NUL and an abstract name. It may be empty.
pub fn parse(address: &[u8]) -> Result<Vec<u8>> {
    if address::domain_of(address)? != AF_UNIX || address.len() > MAX_ADDRESS_BYTES {
        return Err(Errno::EINVAL);
    }
    Ok(match &address[2..] {
        name @ ([] | [0, ..]) => name.to_vec(),
        path => path.iter().copied().take_while(|&byte| byte != 0).chain([0]).collect(),
    })
}

/// Takes a name for a socket. An empty one is replaced by a fresh abstract name.
pub fn claim(socket: &Unix, name: &mut Vec<u8>) -> Result<Key> {
    let key = match &name[..] {
        [] => loop {
            *name = format!("\0{:05x}", entropy::random::<u32>() >> 12).into();
            if let Ok(key) = claim(socket, name) {
                return Ok(key);
            }
        },
        [0, ..] => Key::Abstract(socket.kind(), name.clone()),
        [path @ .., _] => {
            let node = vfs::bind_socket(path)?;
            Key::Inode(socket.node.get_or_init(|| node).inode().number)
        }
    };
    let mut bound = key.table(&socket.common.namespace).borrow_mut();
    if bound.contains_key(&key) {
        return Err(Errno::EADDRINUSE);
    }
    bound.insert(key.clone(), socket.this.clone());
    Ok(key)
}

pub fn release(key: &Key, socket: &Unix) {
    let mut bound = key.table(&socket.common.namespace).borrow_mut();
    if bound.get(key).is_some_and(|holder| holder.ptr_eq(&socket.this)) {
        bound.remove(key);
    }
}

/// The socket of its own kind that an address names for `seeker`.
pub fn find(seeker: &Unix, address: &[u8]) -> Result<Rc<Unix>> {
    let kind = seeker.kind();
    let key = match &parse(address)?[..] {
        [] => return Err(Errno::EINVAL),
        name @ [0, ..] => Key::Abstract(kind, name.to_vec()),
        [path @ .., _] => Key::Inode(vfs::find_socket(path)?.number),
    };
    let socket =
        key.table(&seeker.common.namespace).borrow().get(&key).and_then(Weak::upgrade).ok_or(Errno::ECONNREFUSED)?;
    if socket.kind() == kind { Ok(socket) } else { Err(Errno::EPROTOTYPE) }
}

/// The namespace's sockets that have names.
pub fn all(namespace: &Rc<NetNamespace>) -> Vec<Rc<Unix>> {
    let (paths, others) = (PATHS.borrow(), namespace.abstract_names.borrow());
    let sockets = paths.values().chain(others.values()).filter_map(Weak::upgrade);
    sockets.filter(|socket| Rc::ptr_eq(&socket.common.namespace, namespace)).collect()
}
