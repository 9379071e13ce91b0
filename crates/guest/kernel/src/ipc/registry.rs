//! The keys, ids and permissions that all System V objects have.

use crate::{
    prelude::*,
    time::{Clock, SECOND_NS},
    vfs::Credentials,
};
use linux_raw_sys::general::{CAP_IPC_OWNER, CAP_SYS_ADMIN};

pub const IPC_PRIVATE: i32 = 0;
const IPC_CREAT: u32 = 0o1000;
const IPC_EXCL: u32 = 0o2000;
pub const IPC_RMID: u32 = 0;
pub const IPC_SET: u32 = 1;
pub const IPC_STAT: u32 = 2;
pub const IPC_INFO: u32 = 3;
pub const READ: u32 = 4;
pub const WRITE: u32 = 2;

/// Linux's `ipc64_perm`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Permissions {
    pub key: i32,
    uid: u32,
    gid: u32,
    creator_uid: u32,
    creator_gid: u32,
    pub mode: u32,
    unused: [u64; 3],
}

pub struct Object<T> {
    pub permissions: Cell<Permissions>,
    pub changed_at: Cell<u64>,
    pub body: T,
}

pub struct Registry<T> {
    objects: RefCell<BTreeMap<i32, Rc<Object<T>>>>,
    next_id: Cell<i32>,
    /// How many objects it may have.
    pub most: Cell<u64>,
}

/// The date, in the whole seconds that these objects report.
pub fn date() -> u64 {
    Clock::Real.now_ns() / SECOND_NS
}

impl<T> Object<T> {
    pub fn require(&self, rights: u32) -> Result<()> {
        let (who, held) = (Credentials::effective(), self.permissions.get());
        let uid = if who.uid == held.creator_uid { who.uid } else { held.uid };
        let gid = if who.in_group(held.creator_gid) { held.creator_gid } else { held.gid };
        if who.is_granted(held.mode, (uid, gid), rights) || who.can(CAP_IPC_OWNER) {
            Ok(())
        } else {
            Err(Errno::EACCES)
        }
    }

    pub fn require_owner(&self) -> Result<()> {
        let (who, held) = (Credentials::effective(), self.permissions.get());
        if [held.uid, held.creator_uid].contains(&who.uid) || who.can(CAP_SYS_ADMIN) {
            Ok(())
        } else {
            Err(Errno::EPERM)
        }
    }

    /// `IPC_SET`.
    pub fn set_permissions(&self, from: Ptr<Permissions>) -> Result<()> {
        let Permissions { uid, gid, mode, .. } = from.read()?;
        self.require_owner()?;
        self.permissions.update(|held| Permissions { uid, gid, mode: held.mode & !0o777 | mode & 0o777, ..held });
        self.changed_at.set(date());
        Ok(())
    }
}

impl<T> Default for Registry<T> {
    fn default() -> Self {
        Self { objects: RefCell::default(), next_id: Cell::new(0), most: Cell::new(4096) }
    }
}

impl<T> Registry<T> {
    /// The id of the object with this key if it `fits`, or of one from `make` if the flags allow.
    pub fn open(
        &self,
        key: i32,
        flags: u32,
        fits: impl Fn(&T) -> bool,
        make: impl FnOnce() -> Result<T>,
    ) -> Result<i32> {
        let mut objects = self.objects.borrow_mut();
        match objects.iter().find(|(_, object)| key != IPC_PRIVATE && object.permissions.get().key == key) {
            Some(_) if flags & IPC_CREAT != 0 && flags & IPC_EXCL != 0 => Err(Errno::EEXIST),
            Some((_, object)) if !fits(&object.body) => Err(Errno::EINVAL),
            Some((&id, object)) => object.require((flags >> 6 | flags >> 3 | flags) & 7).map(|()| id),
            None if key != IPC_PRIVATE && flags & IPC_CREAT == 0 => Err(Errno::ENOENT),
            None if objects.len() as u64 >= self.most.get() || self.next_id.get() == i32::MAX => Err(Errno::ENOSPC),
            None => {
                let who = Credentials::effective();
                let (uid, gid, mode) = (who.uid, who.gid, flags & 0o777);
                let permissions =
                    Permissions { key, uid, gid, creator_uid: uid, creator_gid: gid, mode, unused: [0; 3] };
                let object =
                    Object { permissions: Cell::new(permissions), changed_at: Cell::new(date()), body: make()? };
                objects.insert(self.next_id.get(), Rc::new(object));
                Ok(self.next_id.replace(self.next_id.get() + 1))
            }
        }
    }

    pub fn get(&self, id: i32) -> Result<Rc<Object<T>>> {
        self.objects.borrow().get(&id).cloned().ok_or(Errno::EINVAL)
    }

    /// An object whose status is wanted. The commands that list objects number them by their ids.
    pub fn get_to_read(&self, id: i32, is_public: bool) -> Result<Rc<Object<T>>> {
        self.get(id).and_then(|object| if is_public { Ok(object) } else { object.require(READ).and(Ok(object)) })
    }

    pub fn highest_id(&self) -> usize {
        self.objects.borrow().last_key_value().map_or(0, |(&id, _)| id as usize)
    }

    /// A file of `/proc/sysvipc`. `figures` gives an object's columns before its owners, and those after them.
    pub fn table(&self, heading: &str, figures: impl Fn(&Object<T>) -> (Vec<u64>, Vec<u64>)) -> String {
        let row = |cells: Vec<String>| cells.iter().map(|cell| format!("{cell:>10} ")).collect::<String>() + "\n";
        let describe = |(id, object): (&i32, &Rc<Object<T>>)| {
            let Permissions { key, uid, gid, creator_uid, creator_gid, mode, .. } = object.permissions.get();
            let (before, after) = figures(object);
            let numbers = before.into_iter().chain([uid, gid, creator_uid, creator_gid].map(u64::from)).chain(after);
            row([key.to_string(), id.to_string(), format!("{mode:o}")]
                .into_iter()
                .chain(numbers.map(|it| it.to_string()))
                .collect())
        };
        row(heading.split(' ').map(String::from).collect())
            + &self.objects.borrow().iter().map(describe).collect::<String>()
    }

    pub fn all(&self) -> Vec<Rc<Object<T>>> {
        self.objects.borrow().values().cloned().collect()
    }

    pub fn retain(&self, keep: impl Fn(&Object<T>) -> bool) {
        self.objects.borrow_mut().retain(|_, object| keep(object));
    }
}
