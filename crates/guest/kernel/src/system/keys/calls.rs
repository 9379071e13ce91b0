//! `add_key`, `request_key` and `keyctl`.

use super::*;
use crate::{machine, time::SECOND_NS};
use linux_raw_sys::general::CAP_SYS_ADMIN;

pub const CALLS: &[Call] = calls![__NR_add_key => add_key, __NR_request_key => request_key, __NR_keyctl => keyctl];

const KEYCTL_GET_KEYRING_ID: u32 = 0;
const KEYCTL_JOIN_SESSION_KEYRING: u32 = 1;
const KEYCTL_UPDATE: u32 = 2;
const KEYCTL_REVOKE: u32 = 3;
const KEYCTL_SETPERM: u32 = 5;
const KEYCTL_DESCRIBE: u32 = 6;
const KEYCTL_CLEAR: u32 = 7;
const KEYCTL_LINK: u32 = 8;
const KEYCTL_UNLINK: u32 = 9;
const KEYCTL_SEARCH: u32 = 10;
const KEYCTL_READ: u32 = 11;
const KEYCTL_SET_TIMEOUT: u32 = 15;
const KEYCTL_INVALIDATE: u32 = 21;

const KINDS: [(Kind, &str); 3] = [(Kind::Keyring, "keyring"), (Kind::User, "user"), (Kind::Logon, "logon")];
const MAX_PAYLOAD_BYTES: usize = 32_767;

/// A thread's dealings with the machine's keys.
struct Caller<'a> {
    thread: &'a Thread,
    user: Rc<ns::UserNamespace>,
}

impl<'a> Caller<'a> {
    fn new(thread: &'a Thread) -> Self {
        Self { thread, user: thread.namespaces().user.clone() }
    }

    fn possesses(&self, id: i32) -> bool {
        id < 0 || self.user.keys.possessed(self.thread).iter().any(|key| key.serial == id)
    }

    /// A key that is valid, and on which the caller has these rights.
    fn get(&self, id: i32, rights: u32, makes: bool) -> Result<Rc<Key>> {
        let key = self.user.keys.find(self.thread, id, makes)?;
        key.require_valid()?;
        if key.grants(rights, self.possesses(id)) { Ok(key) } else { Err(Errno::EACCES) }
    }

    /// The first valid key among these that matches. It is linked into the keyring `into`, unless that is zero.
    fn pick(&self, among: Vec<Rc<Key>>, kind: Kind, description: &[u8], into: i32) -> Result<i32> {
        let ring = (into != 0).then(|| self.get(into, WRITE, true)).transpose()?;
        let matches = among.iter().filter(|key| key.is(kind, description));
        let key = matches.min_by_key(|key| key.require_valid().is_err()).ok_or(Errno::ENOKEY)?;
        key.require_valid()?;
        ring.map_or(Ok(()), |ring| ring.link(&self.get(key.serial, LINK, false)?)).and(Ok(key.serial))
    }

    fn join_session(&self, name: Addr) -> Result<i32> {
        let (keys, name) = (&self.user.keys, (!name.is_null()).then(|| read_text(name, PAGE)).transpose()?);
        let ring = match name {
            None => keys.make(Kind::Keyring, b"_ses", VIEW | READ)?,
            Some(name) => {
                let is_open =
                    |key: &Rc<Key>| key.is(Kind::Keyring, &name) && !key.is_revoked.get() && key.grants(SEARCH, false);
                keys.all()
                    .into_iter()
                    .find(is_open)
                    .map_or_else(|| keys.make(Kind::Keyring, &name, VIEW | READ | LINK), Ok)?
            }
        };
        Ok(self.thread.keyrings.borrow_mut().session.insert(ring).serial)
    }

    fn read(&self, id: i32) -> Result<Vec<u8>> {
        let (key, is_possessed) =
            (self.user.keys.find(self.thread, id, false).or(Err(Errno::ENOKEY))?, self.possesses(id));
        if !is_possessed && !key.grants(READ, false) {
            return Err(Errno::EACCES);
        }
        key.require_valid()?;
        match key.kind {
            Kind::Keyring => Ok(key.links.borrow().iter().flat_map(|link| link.serial.to_ne_bytes()).collect()),
            Kind::User => Ok(key.payload.borrow().clone()),
            Kind::Logon => Err(Errno::EOPNOTSUPP),
        }
    }
}

fn read_text(from: Addr, limit: usize) -> Result<Vec<u8>> {
    from.read_string(limit).map_err(|error| if error == Errno::EFAULT { error } else { Errno::EINVAL })
}

/// A kind that guests lack is `None`.
fn read_kind(from: Addr) -> Result<Option<Kind>> {
    let name = read_text(from, 32)?;
    match name.first() {
        None => Err(Errno::EINVAL),
        Some(b'.') => Err(Errno::EPERM),
        _ => Ok(KINDS.iter().find(|(_, other)| other.as_bytes() == name).map(|&(kind, _)| kind)),
    }
}

fn read_payload(kind: Kind, from: Addr, len: usize) -> Result<Vec<u8>> {
    let lens = if kind == Kind::Keyring { 0..=0 } else { 1..=MAX_PAYLOAD_BYTES };
    if lens.contains(&len) { from.read_vec(len) } else { Err(Errno::EINVAL) }
}

fn add_key(thread: &Thread, kind: Addr, description: Addr, payload: Addr, len: usize, ring: i32) -> Result<i32> {
    let kind = read_kind(kind)?.ok_or_else(|| machine::unsupported("another type of key", Errno::ENODEV))?;
    let description = if description.is_null() { Vec::new() } else { read_text(description, PAGE)? };
    if kind == Kind::Keyring && description.starts_with(b".") {
        return Err(Errno::EPERM);
    }
    let (caller, payload) = (Caller::new(thread), read_payload(kind, payload, len)?);
    if description.is_empty()
        || kind == Kind::Logon && description.iter().position(|&byte| byte == b':').unwrap_or(0) == 0
    {
        return Err(Errno::EINVAL);
    }
    let (is_possessed, ring) = (caller.possesses(ring), caller.get(ring, WRITE, true)?);
    let is_updated = |key: &&Rc<Key>| kind != Kind::Keyring && key.is(kind, &description) && !key.is_revoked.get();
    let existing = ring.require_keyring()?.borrow().iter().find(is_updated).cloned();
    let key = match existing {
        Some(key) if !key.grants(WRITE, is_possessed) => return Err(Errno::EACCES),
        Some(key) => key,
        None => caller.user.keys.make(kind, &description, VIEW)?,
    };
    key.set_payload(payload)?;
    ring.link(&key).and(Ok(key.serial))
}

fn request_key(thread: &Thread, kind: Addr, description: Addr, callout: Addr, into: i32) -> Result<i32> {
    let (caller, kind, description) = (Caller::new(thread), read_kind(kind)?, read_text(description, PAGE)?);
    let callout = (!callout.is_null()).then(|| read_text(callout, PAGE)).transpose()?;
    match caller.pick(caller.user.keys.possessed(thread), kind.ok_or(Errno::ENOKEY)?, &description, into) {
        Err(Errno::ENOKEY) if callout.is_some() => Err(machine::unsupported("a call to request-key", Errno::ENOKEY)),
        outcome => outcome,
    }
}

fn keyctl(thread: &Thread, command: u32, first: usize, second: usize, third: usize, fourth: i32) -> Result<i32> {
    let (caller, id, buffer) = (Caller::new(thread), first as i32, Addr::new(second));
    // The length is given either way, so that the caller can ask again.
    let give = |bytes: Vec<u8>| {
        let fits = !buffer.is_null() && bytes.len() <= third;
        if fits { buffer.write_slice(&bytes) } else { Ok(()) }.and(Ok(bytes.len() as i32))
    };
    match command {
        KEYCTL_GET_KEYRING_ID => return Ok(caller.get(id, SEARCH, second as i32 != 0)?.serial),
        KEYCTL_JOIN_SESSION_KEYRING => return caller.join_session(Addr::new(first)),
        KEYCTL_READ => return give(caller.read(id)?),
        KEYCTL_DESCRIBE => {
            let key = caller.get(id, VIEW, false)?;
            let kind = KINDS.iter().find(|(kind, _)| *kind == key.kind).map_or("", |(_, name)| name);
            let head = format!("{kind};{};{};{:08x};", key.uid, key.gid.get(), key.permissions.get());
            return give([head.as_bytes(), &key.description, b"\0"].concat());
        }
        KEYCTL_SEARCH => {
            let (kind, description) = (read_kind(buffer)?, read_text(Addr::new(third), PAGE)?);
            let (ring, is_possessed) = (caller.get(id, SEARCH, false)?, caller.possesses(id));
            ring.require_keyring()?;
            let below = reach(vec![ring], |key| key.grants(SEARCH, is_possessed));
            return caller.pick(below, kind.ok_or(Errno::ENOKEY)?, &description, fourth);
        }
        KEYCTL_UPDATE => match caller.get(id, WRITE, false)? {
            key if key.kind == Kind::Keyring => return Err(Errno::EOPNOTSUPP),
            key => key.set_payload(read_payload(key.kind, buffer, third)?)?,
        },
        KEYCTL_REVOKE => {
            let key = caller.get(id, WRITE, false).or_else(|_| caller.get(id, SET_ATTRIBUTES, false))?;
            key.is_revoked.set(true);
            key.links.take();
        }
        KEYCTL_SETPERM if second as u32 & !(ALL * 0x0101_0101) != 0 => return Err(Errno::EINVAL),
        KEYCTL_SETPERM => {
            let (key, who) = (caller.get(id, SET_ATTRIBUTES, true)?, Credentials::effective());
            if key.uid != who.uid && !who.can(CAP_SYS_ADMIN) {
                return Err(Errno::EACCES);
            }
            key.permissions.set(second as u32);
        }
        KEYCTL_SET_TIMEOUT => caller.get(id, SET_ATTRIBUTES, true)?.expires_ns.set(match second as u32 {
            0 => NEVER,
            seconds => (Clock::Real.now_ns() / SECOND_NS + u64::from(seconds)).saturating_mul(SECOND_NS),
        }),
        KEYCTL_CLEAR => drop(caller.get(id, WRITE, true)?.require_keyring()?.take()),
        KEYCTL_LINK => caller.get(second as i32, WRITE, true)?.link(&caller.get(id, LINK, true)?)?,
        KEYCTL_UNLINK => {
            let (ring, key) = (caller.get(second as i32, WRITE, false)?, caller.user.keys.find(thread, id, false)?);
            let mut links = ring.require_keyring()?.borrow_mut();
            let place = links.iter().position(|link| Rc::ptr_eq(link, &key)).ok_or(Errno::ENOENT)?;
            links.remove(place);
        }
        KEYCTL_INVALIDATE => {
            let (key, keys) = (caller.get(id, SEARCH, false)?, &caller.user.keys);
            keys.all().iter().for_each(|ring| ring.links.borrow_mut().retain(|link| !Rc::ptr_eq(link, &key)));
            keys.by_serial.borrow_mut().remove(&key.serial);
        }
        _ => return Err(machine::unsupported(&format!("keyctl {command}"), Errno::EOPNOTSUPP)),
    }
    Ok(0)
}
