//! Makes a file's times show each later change of its contents.
//!
//! Linux stamps a file at the store that makes a mapped page dirty, and at no other until that page is written back.
//! On `tmpfs` it never is, and a page that was read first is stored to with no stamp at all.

mod seal;

pub use seal::Seal;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use std::fs::File;

/// Linux's `struct fiemap`.
#[repr(C)]
#[derive(Default)]
struct ExtentQuery {
    start: u64,
    length: u64,
    flags: u32,
    found: u32,
    room: u32,
    reserved: u32,
}

const FS_IOC_FIEMAP: Opcode = opcode::read_write::<ExtentQuery>(b'f', 11);
const FIEMAP_FLAG_SYNC: u32 = 1;

/// Writes a file's dirty pages back, and says whether each store from now on will stamp it. Call it after its times are
/// noted and before it is read. If it says no, only the contents can show a change.
///
/// It asks for the file's place on its disk, which fails where there is none, under an overlay too. `fdatasync` would
/// succeed there, and would flush the disk's own cache for each file.
#[allow(unsafe_code)]
pub fn arm(file: &File) -> bool {
    let mut query = ExtentQuery { length: 1, flags: FIEMAP_FLAG_SYNC, ..ExtentQuery::default() };
    // SAFETY: The request takes this type, and with no room for extents it writes nothing after it.
    unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut query)) }.is_ok()
}
