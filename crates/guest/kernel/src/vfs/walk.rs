//! Turns the text of a path into a [`Path`].

use super::{
    Path,
    access::{self, Credentials},
    context::Context,
    missing::not_found,
    mount::Flags,
    shared::Guarded,
    tree::{Body, Name},
};
use crate::{fs::lockstep::SdkPath, prelude::*};
use linux_raw_sys::general::{
    RESOLVE_BENEATH, RESOLVE_IN_ROOT, RESOLVE_NO_MAGICLINKS, RESOLVE_NO_SYMLINKS, RESOLVE_NO_XDEV,
};

/// As many links as Linux follows in one path.
const MAX_LINKS: u32 = 40;

/// One resolution of a path.
pub struct Walk {
    root: Path,
    pub who: Credentials,
    /// The `RESOLVE_` flags of `openat2`.
    limits: u32,
    links: u32,
    /// Whether the SDKs' paths may lead out of the tree.
    sees_stand_ins: bool,
    /// The path has ended in a link that has one of the SDKs' names.
    pub(super) has_met_sdks_link: bool,
    /// It has followed a link such as those of `/proc/self/fd`.
    pub(super) has_met_portal: bool,
    /// Otherwise it never waits, and sees shared volumes as they were last seen.
    pub(super) takes_leases: bool,
}

/// A path resolved up to its last component, which may not exist.
pub struct Last {
    pub folder: Path,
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
    pub fn new(root: Path, who: Credentials) -> Self {
        Self {
            root,
            who,
            limits: 0,
            links: 0,
            sees_stand_ins: true,
            has_met_sdks_link: false,
            has_met_portal: false,
            takes_leases: true,
        }
    }

    /// A walk by the calling thread.
    pub fn current() -> Self {
        Self::new(Context::current().root(), Credentials::effective())
    }

    /// One that finds only what the tree has, even at the SDKs' paths.
    pub fn without_stand_ins(&self) -> Self {
        Self { limits: self.limits, sees_stand_ins: false, ..Self::new(self.root.clone(), self.who.clone()) }
    }

    /// Applies the limits of `openat2` to a walk from `start`.
    pub fn limit(&mut self, limits: u32, start: &Path) {
        self.limits = limits;
        if limits & (RESOLVE_BENEATH | RESOLVE_IN_ROOT) != 0 {
            self.root = start.clone();
        }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Resolves a whole path. `follow` says what to do if it ends in a link.
    pub fn resolve(&mut self, start: &Path, path: &[u8], follow: bool) -> Result<Path> {
        let found = self.resolve_in_tree(start, path, follow);
        match self.sdk_path(path) {
            Some(sdk_path) if follow => sdk_path.settle(found),
            _ => found,
        }
    }

    /// A runtime that looks into a container's root from outside sees only what is there.
    pub fn sdk_path(&self, path: &[u8]) -> Option<SdkPath> {
        SdkPath::of(path).filter(|_| self.sees_stand_ins && self.limits == 0)
    }

    fn resolve_in_tree(&mut self, start: &Path, path: &[u8], follow: bool) -> Result<Path> {
        let (folder, name, slash) = self.approach(start, path)?;
        let mut found = self.step(&folder, name)?.ok_or_else(|| not_found(&folder, name))?;
        if follow || slash {
            found = self.follow(&folder, found)?;
        }
        if slash {
            found.inode().directory()?;
        }
        Ok(found)
    }

    /// Resolves all but the last component.
    pub fn last(&mut self, start: &Path, path: &[u8]) -> Result<Last> {
        let (folder, name, slash) = self.approach(start, path)?;
        self.sync(&folder)?;
        folder.inode().directory()?;
        if !name.is_empty() {
            self.who.require(folder.inode(), access::EXECUTE)?;
        }
        Ok(Last { folder, name: name.into(), slash })
    }

    fn approach<'a>(&mut self, start: &Path, path: &'a [u8]) -> Result<(Path, &'a [u8], bool)> {
        let mut folder = match path.first() {
            None => return Err(Errno::ENOENT),
            Some(b'/') if self.limits & RESOLVE_BENEATH != 0 => return Err(Errno::EXDEV),
            Some(b'/') => self.root.clone(),
            Some(_) => start.clone(),
        };
        let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let last = names.next_back().unwrap_or_default();
        let has_met_sdks_link = self.has_met_sdks_link;
        for name in names {
            let rest = || &path[name.as_ptr().addr() - path.as_ptr().addr()..];
            let found = self.step(&folder, name)?.ok_or_else(|| not_found(&folder, rest()))?;
            folder = self.follow(&folder, found)?;
        }
        self.has_met_sdks_link = has_met_sdks_link;
        Ok((folder, last, path.ends_with(b"/")))
    }

    fn sync(&self, path: &Path) -> Result<()> {
        if self.takes_leases { super::shared::sync(path.inode()) } else { Ok(()) }
    }

    /// Looks up one component, without following it.
    pub fn step(&self, folder: &Path, name: &[u8]) -> Result<Option<Path>> {
        self.sync(folder)?;
        folder.inode().directory()?;
        if name.is_empty() {
            return Ok(Some(folder.clone()));
        }
        self.who.require(folder.inode(), access::EXECUTE)?;
        let found = match name {
            b"." => Some(folder.clone()),
            b".." if self.limits & RESOLVE_BENEATH != 0 && folder.is(&self.root) => return Err(Errno::EXDEV),
            b".." => Some(folder.parent(&self.root).unwrap_or_else(|| folder.clone()).topmost()),
            _ => folder.shown_child(name)?,
        };
        match found {
            Some(found) if self.limits & RESOLVE_NO_XDEV != 0 && !Rc::ptr_eq(&found.mount, &folder.mount) => {
                Err(Errno::EXDEV)
            }
            Some(found) => self.sync(&found).map(|()| Some(found)),
            None => Ok(None),
        }
    }

    /// Where an entry of `folder` leads, which is itself unless it is a link.
    pub fn follow(&mut self, folder: &Path, found: Path) -> Result<Path> {
        match &found.inode().body {
            Body::Symlink(target) => {
                self.count_link(&found)?;
                self.resolve(folder, target, true)
            }
            Body::Portal(_) if self.limits & RESOLVE_NO_MAGICLINKS != 0 => Err(Errno::ELOOP),
            Body::Portal(_) if self.limits & (RESOLVE_BENEATH | RESOLVE_IN_ROOT) != 0 => Err(Errno::EXDEV),
            Body::Portal(target) => self.count_link(&found).and_then(|()| Guarded::new(target.clone()).into_current()),
            _ => Ok(found),
        }
    }

    pub fn count_link(&mut self, link: &Path) -> Result<()> {
        self.who.require_may_follow(link)?;
        self.links += 1;
        self.has_met_portal |= matches!(link.inode().body, Body::Portal(_));
        link.note_accessed();
        self.has_met_sdks_link |= super::sdk_files::note_link(self, link);
        let is_forbidden = self.limits & RESOLVE_NO_SYMLINKS != 0 || link.mount.has(Flags::NO_SYMLINKS);
        if self.links > MAX_LINKS || is_forbidden { Err(Errno::ELOOP) } else { Ok(()) }
    }
}
