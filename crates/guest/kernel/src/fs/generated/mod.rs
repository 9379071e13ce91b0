//! Files and folders that the kernel makes up.

pub mod devices;
pub mod lockstep;
pub mod machine_files;
mod process_files;
pub mod processes;

use super::tree::{Body, Directory, Generator, Name};
use crate::prelude::*;
use linux_raw_sys::general::{S_IFDIR, S_IFLNK, S_IFREG};

type Accept = fn(&str) -> Result<()>;

/// A file whose contents are made when it is read.
pub struct Text {
    make: Box<dyn Fn() -> Result<Vec<u8>>>,
    accept: Option<Accept>,
}

impl Text {
    pub fn read(&self) -> Result<Vec<u8>> {
        (self.make)()
    }

    pub fn is_writable(&self) -> bool {
        self.accept.is_some()
    }

    /// Each write is one whole request, of a page at most.
    pub fn write(&self, from: &mut Reader) -> Result {
        let accept = self.accept.filter(|_| from.remaining() <= PAGE).ok_or(Errno::EINVAL)?;
        let bytes = from.read_vec(PAGE)?;
        accept(str::from_utf8(&bytes).map_err(|_| Errno::EINVAL)?).map(|()| bytes.len())
    }
}

fn text(make: impl Fn() -> Result<Vec<u8>> + 'static, accept: Option<Accept>) -> (u32, Body) {
    (S_IFREG | if accept.is_some() { 0o644 } else { 0o444 }, Body::Text(Text { make: Box::new(make), accept }))
}

fn link(target: &str) -> (u32, Body) {
    (S_IFLNK | 0o777, Body::Symlink(target.as_bytes().into()))
}

fn folder(generator: impl Generator + 'static) -> (u32, Body) {
    (S_IFDIR | 0o555, Body::Directory(Directory::generated(generator)))
}

fn name_of(number: impl ToString) -> Name {
    number.to_string().as_bytes().into()
}

/// The number that a name spells in the one usual way.
fn number_in<T: core::str::FromStr + ToString>(name: &[u8]) -> Option<T> {
    str::from_utf8(name).ok()?.parse().ok().filter(|number: &T| number.to_string().as_bytes() == name)
}

/// One entry of a [`Table`].
pub enum Node {
    Fixed(&'static str),
    Made(fn() -> String),
    /// It can be written too.
    Control(fn() -> String, Accept),
    Link(&'static str),
    Folder(&'static [(&'static str, Node)]),
}

/// A folder whose names are known in advance.
pub struct Table(&'static [(&'static str, Node)]);

impl Generator for Table {
    fn names(&self) -> Vec<Name> {
        self.0.iter().map(|(name, _)| name.as_bytes().into()).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        Some(match self.0.iter().find(|(other, _)| other.as_bytes() == name)?.1 {
            Node::Fixed(contents) => text(move || Ok(contents.into()), None),
            Node::Made(make) => text(move || Ok(make().into()), None),
            Node::Control(make, accept) => text(move || Ok(make().into()), Some(accept)),
            Node::Link(target) => link(target),
            Node::Folder(entries) => folder(Table(entries)),
        })
    }
}
