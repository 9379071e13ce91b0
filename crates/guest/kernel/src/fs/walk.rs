//! Turns paths into inodes.

use super::{
    access::{self, Credentials},
    context::Context,
    tree::{Body, Inode, Name},
};
use crate::prelude::*;
use linux_raw_sys::general::{
    NAME_MAX, RESOLVE_BENEATH, RESOLVE_IN_ROOT, RESOLVE_NO_MAGICLINKS, RESOLVE_NO_SYMLINKS, RESOLVE_NO_XDEV,
};

/// As many links as Linux follows in one path.
const MAX_LINKS: u32 = 40;

/// One resolution of a path.
pub struct Walk {
    root: Rc<Inode>,
    pub who: Credentials,
    /// The `RESOLVE_` flags of `openat2`.
    limits: u32,
    links: u32,
}

/// A path resolved up to its last component, which may not exist.
pub struct Last {
    pub folder: Rc<Inode>,
    /// Empty for `/`.
    pub name: Name,
    /// The path ended with a slash, so it must name a folder.
    pub slash: bool,
}

impl Last {
    /// Whether the name can be made or removed: it is not `/`, `.` or `..`.
    pub fn is_plain(&self) -> bool {
        !matches!(&*self.name, b"" | b"." | b"..")
    }
}

impl Walk {
    pub fn new(root: Rc<Inode>, who: Credentials) -> Self {
        Self { root, who, limits: 0, links: 0 }
    }

    /// A walk by the calling thread.
    pub fn current() -> Self {
        Self::new(Context::current().root(), Credentials::effective())
    }

    /// Applies the limits of `openat2` to a walk from `start`.
    pub fn limit(&mut self, limits: u32, start: &Rc<Inode>) {
        self.limits = limits;
        if limits & (RESOLVE_BENEATH | RESOLVE_IN_ROOT) != 0 {
            self.root = start.clone();
        }
    }

    pub fn root(&self) -> &Rc<Inode> {
        &self.root
    }

    /// Resolves a whole path. `follow` says what to do if it ends in a link.
    pub fn resolve(&mut self, start: &Rc<Inode>, path: &[u8], follow: bool) -> Result<Rc<Inode>> {
        let (folder, name, slash) = self.approach(start, path)?;
        let mut inode = self.step(&folder, name)?.ok_or(Errno::ENOENT)?;
        if follow || slash {
            inode = self.follow(&folder, inode)?;
        }
        if slash {
            inode.directory()?;
        }
        Ok(inode)
    }

    /// Resolves all but the last component.
    pub fn last(&mut self, start: &Rc<Inode>, path: &[u8]) -> Result<Last> {
        let (folder, name, slash) = self.approach(start, path)?;
        folder.directory()?;
        if !name.is_empty() {
            self.who.require(&folder, access::EXECUTE)?;
        }
        Ok(Last { folder, name: name.into(), slash })
    }

    fn approach<'a>(&mut self, start: &Rc<Inode>, path: &'a [u8]) -> Result<(Rc<Inode>, &'a [u8], bool)> {
        let mut folder = match path.first() {
            None => return Err(Errno::ENOENT),
            Some(b'/') if self.limits & RESOLVE_BENEATH != 0 => return Err(Errno::EXDEV),
            Some(b'/') => self.root.clone(),
            Some(_) => start.clone(),
        };
        let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let last = names.next_back().unwrap_or_default();
        for name in names {
            let inode = self.step(&folder, name)?.ok_or(Errno::ENOENT)?;
            folder = self.follow(&folder, inode)?;
        }
        Ok((folder, last, path.ends_with(b"/")))
    }

    /// Looks up one component, without following it.
    pub fn step(&self, folder: &Rc<Inode>, name: &[u8]) -> Result<Option<Rc<Inode>>> {
        folder.directory()?;
        if name.is_empty() {
            return Ok(Some(folder.clone()));
        }
        self.who.require(folder, access::EXECUTE)?;
        let found = match name {
            b"." => Some(folder.clone()),
            b".." if !folder.is(&self.root) => Some(folder.parent().unwrap_or_else(|| folder.clone())),
            b".." if self.limits & RESOLVE_BENEATH != 0 => return Err(Errno::EXDEV),
            b".." => Some(folder.clone()),
            _ if name.len() > NAME_MAX as usize => return Err(Errno::ENAMETOOLONG),
            _ => folder.find(name)?,
        };
        match found {
            Some(inode) if self.limits & RESOLVE_NO_XDEV != 0 && inode.volume != folder.volume => Err(Errno::EXDEV),
            found => Ok(found),
        }
    }

    /// Where an entry of `folder` leads, which is itself unless it is a link.
    pub fn follow(&mut self, folder: &Rc<Inode>, inode: Rc<Inode>) -> Result<Rc<Inode>> {
        match &inode.body {
            Body::Symlink(target) => {
                self.count_link()?;
                self.resolve(folder, target, true)
            }
            Body::Portal(_) if self.limits & RESOLVE_NO_MAGICLINKS != 0 => Err(Errno::ELOOP),
            Body::Portal(_) if self.limits & (RESOLVE_BENEATH | RESOLVE_IN_ROOT) != 0 => Err(Errno::EXDEV),
            Body::Portal(target) => self.count_link().map(|()| target.clone()),
            _ => Ok(inode),
        }
    }

    pub fn count_link(&mut self) -> Result<()> {
        self.links += 1;
        if self.links > MAX_LINKS || self.limits & RESOLVE_NO_SYMLINKS != 0 { Err(Errno::ELOOP) } else { Ok(()) }
    }
}

/// The path of an inode as seen from `root`, by the name under which it was last linked or looked up.
pub fn path_from(root: &Inode, inode: &Rc<Inode>) -> Vec<u8> {
    let below_root = inode.ancestry().take_while(|inode| !inode.is(root));
    let names: Vec<Name> = below_root.filter_map(|inode| Some(inode.place()?.1)).collect();
    let mut path = Vec::new();
    for name in names.iter().rev() {
        path.push(b'/');
        path.extend_from_slice(name);
    }
    if path.is_empty() {
        path.push(b'/');
    }
    path
}
