//! Keys and keyrings: small secrets that the kernel keeps for threads, sessions and users.

mod calls;

pub use calls::CALLS;

use super::Buffered;
use crate::{ns, prelude::*, sched::NEVER, time::Clock, vfs::Credentials};
use alloc::collections::BTreeSet;

/// The most that one user may own.
pub struct Quota {
    pub keys: usize,
    pub bytes: usize,
}

impl Quota {
    fn of(uid: u32) -> Self {
        let [keys, bytes] = match uid {
            0 => [super::tuned(|it| &it.root_max_keys), super::tuned(|it| &it.root_max_key_bytes)],
            _ => [super::tuned(|it| &it.user_max_keys), super::tuned(|it| &it.user_max_key_bytes)],
        };
        Self { keys: keys as usize, bytes: bytes as usize }
    }
}

/// The rights. A key's permissions have a byte of them each for its possessor, its user, its group and others.
const VIEW: u32 = 1;
const READ: u32 = 2;
const WRITE: u32 = 4;
const SEARCH: u32 = 8;
const LINK: u32 = 16;
const SET_ATTRIBUTES: u32 = 32;
const ALL: u32 = 63;

/// The ids that stand for the caller's own keyrings.
const THREAD: i32 = -1;
const PROCESS: i32 = -2;
const SESSION: i32 = -3;
const USER: i32 = -4;
const USER_SESSION: i32 = -5;

/// That of a user's own keyrings.
const NO_GROUP: u32 = 65_534;

/// About what a key costs beyond its description and payload.
const OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Keyring,
    User,
    /// Its payload cannot be read back.
    Logon,
}

struct Key {
    serial: i32,
    kind: Kind,
    description: Vec<u8>,
    uid: u32,
    gid: Cell<u32>,
    permissions: Cell<u32>,
    payload: RefCell<Vec<u8>>,
    links: RefCell<Vec<Rc<Key>>>,
    is_revoked: Cell<bool>,
    /// A date.
    expires_ns: Cell<u64>,
    buffered: Buffered,
}

/// The machine's keys. One lives for as long as a thread, a user or a keyring holds it.
#[derive(Default)]
pub struct Keys {
    by_serial: RefCell<BTreeMap<i32, Weak<Key>>>,
    last_serial: Cell<i32>,
    /// Each user's keyring, and its default session keyring.
    of_users: RefCell<BTreeMap<u32, [Rc<Key>; 2]>>,
}

/// The keyrings that a thread holds.
#[derive(Clone, Default)]
pub struct Keyrings {
    thread: Option<Rc<Key>>,
    process: Option<Rc<Key>>,
    session: Option<Rc<Key>>,
}

impl Keyrings {
    /// What a new thread of the same process starts with, or else a new process or program.
    pub fn inherited(&self, by_sibling: bool) -> Self {
        Self { thread: None, process: self.process.clone().filter(|_| by_sibling), session: self.session.clone() }
    }
}

impl Keys {
    fn all(&self) -> Vec<Rc<Key>> {
        self.by_serial.borrow_mut().retain(|_, key| key.strong_count() > 0);
        self.by_serial.borrow().values().filter_map(Weak::upgrade).collect()
    }

    fn require_room(&self, uid: u32, more: Quota) -> Result<()> {
        let (mut own, most) = (self.all(), Quota::of(uid));
        own.retain(|key| key.uid == uid);
        let bytes: usize = own.iter().map(|key| key.bytes()).sum();
        if own.len() + more.keys > most.keys || bytes + more.bytes > most.bytes { Err(Errno::EDQUOT) } else { Ok(()) }
    }

    /// An empty key of the caller's. Whoever possesses it has every right, and its user has `rights`.
    fn make(&self, kind: Kind, description: &[u8], rights: u32) -> Result<Rc<Key>> {
        let Credentials { uid, gid, .. } = Credentials::effective();
        self.require_room(uid, Quota { keys: 1, bytes: description.len() + 1 })?;
        let serial = self.last_serial.get().checked_add(1).ok_or(Errno::EDQUOT)?;
        self.last_serial.set(serial);
        let possessors = if kind == Kind::Logon { ALL & !READ } else { ALL };
        let (permissions, (payload, links, is_revoked, buffered)) =
            ((possessors << 24 | rights << 16).into(), Default::default());
        let (description, expires_ns) = (description.to_vec(), NEVER.into());
        let key = Rc::new(Key {
            serial,
            kind,
            description,
            uid,
            gid: gid.into(),
            permissions,
            payload,
            links,
            is_revoked,
            expires_ns,
            buffered,
        });
        key.buffered.set(key.bytes() + OVERHEAD_BYTES);
        self.by_serial.borrow_mut().insert(serial, Rc::downgrade(&key));
        Ok(key)
    }

    fn of_user(&self, uid: u32) -> Result<[Rc<Key>; 2]> {
        if let Some(rings) = self.of_users.borrow().get(&uid) {
            return Ok(rings.clone());
        }
        let make = |name| self.make(Kind::Keyring, format!("{name}.{uid}").as_bytes(), ALL);
        let rings = [make("_uid")?, make("_uid_ses")?];
        for ring in &rings {
            ring.gid.set(NO_GROUP);
            ring.permissions.update(|rights| rights & !(SET_ATTRIBUTES << 24));
        }
        rings[1].link(&rings[0])?;
        self.of_users.borrow_mut().insert(uid, rings.clone());
        Ok(rings)
    }

    /// The key that an id names for a thread. A keyring that the thread lacks is made if `makes` is set.
    fn find(&self, thread: &Thread, id: i32, makes: bool) -> Result<Rc<Key>> {
        let (own, uid) = (&mut *thread.keyrings.borrow_mut(), thread.credentials().uid.real);
        let (slot, name, rights) = match id {
            1.. => return self.by_serial.borrow().get(&id).and_then(Weak::upgrade).ok_or(Errno::ENOKEY),
            USER | USER_SESSION => return Ok(self.of_user(uid)?[usize::from(id == USER_SESSION)].clone()),
            SESSION if own.session.is_none() && !makes => {
                return Ok(own.session.insert(self.of_user(uid)?[1].clone()).clone());
            }
            THREAD => (&mut own.thread, "_tid", VIEW),
            PROCESS => (&mut own.process, "_pid", VIEW),
            SESSION => (&mut own.session, "_ses", VIEW | READ),
            _ => return Err(Errno::EINVAL),
        };
        if slot.is_none() && makes {
            *slot = Some(self.make(Kind::Keyring, name.as_bytes(), rights)?);
        }
        slot.clone().ok_or(Errno::ENOKEY)
    }

    /// What a thread reaches from its own keyrings, in the order in which it searches.
    fn possessed(&self, thread: &Thread) -> Vec<Rc<Key>> {
        let Keyrings { thread: own, process, session } = thread.keyrings.borrow().clone();
        let session = session.or_else(|| Some(self.of_users.borrow().get(&thread.credentials().uid.real)?[1].clone()));
        reach([own, process, session].into_iter().flatten().collect(), |key| key.grants(SEARCH, true))
    }
}

/// These keys and all below them that `admits` lets through, nearest first.
fn reach(tops: Vec<Rc<Key>>, admits: impl Fn(&Key) -> bool) -> Vec<Rc<Key>> {
    let (mut pending, mut seen, mut found) = (VecDeque::from(tops), BTreeSet::new(), Vec::new());
    while let Some(key) = pending.pop_front() {
        if seen.insert(key.serial) && admits(&key) {
            pending.extend(key.links.borrow().iter().filter(|_| key.require_valid().is_ok()).cloned());
            found.push(key);
        }
    }
    found
}

impl Key {
    fn bytes(&self) -> usize {
        self.description.len() + 1 + self.payload.borrow().len()
    }

    fn is(&self, kind: Kind, description: &[u8]) -> bool {
        self.kind == kind && self.description == description
    }

    fn grants(&self, rights: u32, is_possessed: bool) -> bool {
        let (who, [others, group, user, possessor]) = (Credentials::effective(), self.permissions.get().to_le_bytes());
        let own = match () {
            () if who.uid == self.uid => user,
            () if group != 0 && who.in_group(self.gid.get()) => group,
            () => others,
        };
        u32::from(own | if is_possessed { possessor } else { 0 }) & rights == rights
    }

    fn require_valid(&self) -> Result<()> {
        if self.is_revoked.get() {
            return Err(Errno::EKEYREVOKED);
        }
        if Clock::Real.now_ns() >= self.expires_ns.get() { Err(Errno::EKEYEXPIRED) } else { Ok(()) }
    }

    fn require_keyring(&self) -> Result<&RefCell<Vec<Rc<Self>>>> {
        if self.kind == Kind::Keyring { Ok(&self.links) } else { Err(Errno::ENOTDIR) }
    }

    /// It takes the place of a link to a key of the same kind and description.
    fn link(&self, key: &Rc<Self>) -> Result<()> {
        let links = self.require_keyring()?;
        if reach(vec![key.clone()], |_| true).iter().any(|below| below.serial == self.serial) {
            return Err(Errno::EDEADLK);
        }
        links.borrow_mut().retain(|other| !other.is(key.kind, &key.description));
        links.borrow_mut().push(key.clone());
        Ok(())
    }

    fn set_payload(&self, payload: Vec<u8>) -> Result<()> {
        let bytes = payload.len().saturating_sub(self.payload.borrow().len());
        ns::current().user.keys.require_room(self.uid, Quota { keys: 0, bytes })?;
        self.payload.replace(payload);
        self.expires_ns.set(NEVER);
        self.buffered.set(self.bytes() + OVERHEAD_BYTES);
        Ok(())
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        // Keyrings can nest too deep to drop by recursion.
        let mut pending = self.links.take();
        while let Some(key) = pending.pop() {
            pending.extend(Rc::into_inner(key).into_iter().flat_map(|last| last.links.take()));
        }
    }
}
