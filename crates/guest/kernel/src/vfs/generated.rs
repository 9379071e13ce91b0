//! What file systems use to make up their files and folders.

use super::{
    inotify,
    tree::{Body, Directory, Inode, Name},
};
use crate::{
    file::File,
    prelude::*,
    sched::{Events, WaitQueue},
};
use linux_raw_sys::general::{IN_MODIFY, S_IFCHR, S_IFDIR, S_IFLNK, S_IFREG};

/// Makes up a folder's entries each time that they are wanted.
pub trait Generator: core::any::Any {
    fn names(&self) -> Vec<Name>;
    /// The mode and body of an entry.
    fn make(&self, name: &[u8]) -> Option<(u32, Body)>;
    /// What [`make`](Self::make) gives whoever asks, so that the kernel may look with no thread running.
    fn make_fixed(&self, _name: &[u8]) -> Option<(u32, Body)> {
        None
    }
    /// The user and group that own an entry.
    fn owner(&self, _name: &[u8]) -> (u32, u32) {
        (0, 0)
    }
    /// The folder's own count of links. One means unknown.
    fn links(&self) -> u32 {
        1
    }
    /// The folder's own size.
    fn size(&self) -> u64 {
        PAGE as u64
    }
    /// Whether Linux might have a name that [`make`](Self::make) refused. Processes and the like come and go there too.
    fn lacks(&self, name: &[u8]) -> bool {
        number_in::<u32>(name).is_none() && !self.names().iter().any(|listed| **listed == *name)
    }
    /// `mkdir` of a name that is not taken. The caller may write to the folder.
    fn add_folder(&self, _name: &[u8]) -> Result<()> {
        Err(Errno::ENOENT)
    }
    /// `rmdir` of one of its folders.
    fn remove_folder(&self, _name: &[u8]) -> Result<()> {
        Err(Errno::EPERM)
    }
}

type Open = Box<dyn Fn() -> Result<Rc<dyn File>>>;
/// It hears whether the program is told its result.
type Close = Box<dyn Fn(bool) -> Result<()>>;
type Accept = Box<dyn Fn(&mut Reader) -> Result>;

/// A file whose contents are made when it is read. Its state is whatever its closures hold.
pub struct Text {
    make: Box<dyn Fn() -> Result<Vec<u8>>>,
    accept: Option<Accept>,
    pub(super) close: Option<Close>,
    pub(super) changes: Option<Rc<Changes>>,
    pub is_terminal: bool,
    pub(super) open: Option<Open>,
}

/// Tells those who poll or watch a generated file that it changed. It belongs to the state behind the file.
#[derive(Default)]
pub struct Changes {
    pub(super) count: Cell<u64>,
    pub(super) pollers: WaitQueue,
    watched: RefCell<Vec<Weak<Inode>>>,
    /// A change is reported to one poll, and not until the file is read again.
    pub(super) is_cleared_by_polling: bool,
}

impl Changes {
    pub fn cleared_by_polling() -> Self {
        Self { is_cleared_by_polling: true, ..Self::default() }
    }

    pub fn announce(&self) {
        self.count.update(|count| count + 1);
        self.pollers.notify(Events::IN | Events::PRI | Events::ERR);
        let watched = self.watched.borrow().clone();
        watched.iter().filter_map(Weak::upgrade).for_each(|inode| inotify::own_event(&inode, IN_MODIFY));
    }

    pub(super) fn watch(&self, inode: &Rc<Inode>) {
        let mut watched = self.watched.borrow_mut();
        watched.retain(|inode| inode.strong_count() > 0);
        watched.push(Rc::downgrade(inode));
    }
}

impl Text {
    pub fn new(make: impl Fn() -> Result<Vec<u8>> + 'static) -> Self {
        Self { make: Box::new(make), accept: None, close: None, changes: None, is_terminal: false, open: None }
    }

    /// One that is no text at all: each opening makes a file that behaves in its own way.
    pub fn opened_by(open: impl Fn() -> Result<Rc<dyn File>> + 'static) -> Self {
        Self { open: Some(Box::new(open)), ..Self::new(|| Err(Errno::EINVAL)) }
    }

    /// Each write is one whole request, of a page at most.
    pub fn writable(self, accept: impl Fn(&str) -> Result<()> + 'static) -> Self {
        self.streamed_to(move |from| {
            if from.remaining() > PAGE {
                return Err(Errno::EINVAL);
            }
            let bytes = from.read_vec(PAGE)?;
            accept(str::from_utf8(&bytes).map_err(|_| Errno::EINVAL)?).map(|()| bytes.len())
        })
    }

    pub fn streamed_to(self, accept: impl Fn(&mut Reader) -> Result + 'static) -> Self {
        Self { accept: Some(Box::new(accept)), ..self }
    }

    pub fn closed_by(self, close: impl Fn(bool) -> Result<()> + 'static) -> Self {
        Self { close: Some(Box::new(close)), ..self }
    }

    /// It passes for a terminal, so that C libraries hand over each line at once.
    pub fn like_a_terminal(self) -> Self {
        Self { is_terminal: true, ..self }
    }

    pub fn announced_by(self, changes: &Rc<Changes>) -> Self {
        Self { changes: Some(changes.clone()), ..self }
    }

    /// What [`Generator::make`] gives for it.
    pub fn entry(self) -> (u32, Body) {
        let kind = if self.is_terminal { S_IFCHR } else { S_IFREG };
        (kind | if self.is_writable() { 0o644 } else { 0o444 }, Body::Text(self))
    }

    pub fn read(&self) -> Result<Vec<u8>> {
        (self.make)()
    }

    pub fn is_writable(&self) -> bool {
        self.accept.is_some() || self.open.is_some()
    }

    pub fn write(&self, from: &mut Reader) -> Result {
        self.accept.as_ref().ok_or(Errno::EINVAL)?(from)
    }
}

impl Inode {
    /// What makes up this folder, if that is a `T`.
    pub fn generator<T: Generator>(&self) -> Option<&T> {
        (self.directory().ok()?.generator()? as &dyn core::any::Any).downcast_ref()
    }
}

/// A file that can only be read.
pub fn text(make: impl Fn() -> Result<Vec<u8>> + 'static) -> (u32, Body) {
    Text::new(make).entry()
}

pub fn link(target: &str) -> (u32, Body) {
    (S_IFLNK | 0o777, Body::Symlink(target.as_bytes().into()))
}

pub fn folder(generator: impl Generator + 'static) -> (u32, Body) {
    (S_IFDIR | 0o555, Body::Directory(Directory::generated(generator)))
}

pub fn name_of(number: impl ToString) -> Name {
    number.to_string().as_bytes().into()
}

/// The number that a name spells in the one usual way.
pub fn number_in<T: core::str::FromStr + ToString>(name: &[u8]) -> Option<T> {
    str::from_utf8(name).ok()?.parse().ok().filter(|number: &T| number.to_string().as_bytes() == name)
}

/// One entry of a [`Table`].
pub enum Node {
    Fixed(&'static str),
    Binary(&'static [u8]),
    Number(u64),
    Made(fn() -> String),
    Link(&'static str),
    Folder(&'static [(&'static str, Node)]),
    Entry(fn() -> (u32, Body)),
}

/// A folder whose names are known in advance.
pub struct Table(pub &'static [(&'static str, Node)]);

impl Generator for Table {
    /// The kind of a [`Node::Entry`] is unknown until it is made.
    fn links(&self) -> u32 {
        let count = |is_kind: fn(&Node) -> bool| self.0.iter().filter(|(_, node)| is_kind(node)).count() as u32;
        if count(|node| matches!(node, Node::Entry(_))) > 0 {
            1
        } else {
            2 + count(|node| matches!(node, Node::Folder(_)))
        }
    }

    fn names(&self) -> Vec<Name> {
        self.0.iter().map(|(name, _)| name.as_bytes().into()).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        Some(match self.0.iter().find(|(other, _)| other.as_bytes() == name)?.1 {
            Node::Fixed(contents) => text(move || Ok(contents.into())),
            Node::Binary(contents) => text(move || Ok(contents.into())),
            Node::Number(number) => text(move || Ok(format!("{number}\n").into())),
            Node::Made(make) => text(move || Ok(make().into())),
            Node::Entry(make) => make(),
            Node::Link(target) => link(target),
            Node::Folder(entries) => folder(Table(entries)),
        })
    }

    fn make_fixed(&self, name: &[u8]) -> Option<(u32, Body)> {
        self.0.iter().find(|(other, node)| other.as_bytes() == name && matches!(node, Node::Folder(_)))?;
        self.make(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_has_one_name() {
        assert_eq!(number_in::<u32>(b"12"), Some(12));
        for name in ["012", "+12", "12 ", "", "4294967296"] {
            assert_eq!(number_in::<u32>(name.as_bytes()), None, "{name}");
        }
    }
}
