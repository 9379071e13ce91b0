//! Copying to and from the current space's memory. A bad address is an error, not a crash.

use crate::{
    HostError,
    host::{Result, private},
    layout,
};
use core::{arch::naked_asm, ptr};

/// Where bytes are to go.
pub enum Sink<'a> {
    User { address: usize, len: usize },
    Kernel(&'a mut [u8]),
}

/// Where bytes come from.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    User { address: usize, len: usize },
    Kernel(&'a [u8]),
}

impl Sink<'_> {
    /// An address and a length that may be written without breaking a reference.
    pub(crate) fn into_raw(self) -> Result<(usize, usize)> {
        match self {
            Sink::User { address, len } => check_range(address, len).map(|()| (address, len)),
            Sink::Kernel(bytes) => Ok((bytes.as_mut_ptr() as usize, bytes.len())),
        }
    }
}

impl Source<'_> {
    pub(crate) fn into_raw(self) -> Result<(usize, usize)> {
        match self {
            Source::User { address, len } => check_range(address, len).map(|()| (address, len)),
            Source::Kernel(bytes) => Ok((bytes.as_ptr() as usize, bytes.len())),
        }
    }
}

#[inline]
pub(crate) fn check_range(address: usize, len: usize) -> Result<()> {
    if address.saturating_add(len) <= layout::GUEST_END { Ok(()) } else { Err(HostError::FAULT) }
}

/// Copies as many bytes as both sides have, and returns that count.
#[inline]
pub fn copy(from: Source, to: Sink) -> Result<usize> {
    let ((from, available), (to, room)) = (from.into_raw()?, to.into_raw()?);
    let len = available.min(room);
    // SAFETY: each side is a borrowed slice or lies in the guest's half, and a fault there is recovered.
    if unsafe { copy_or_fault(to, from, len) } { Ok(len) } else { Err(HostError::FAULT) }
}

/// Has `read` look at a whole page where it lies. It fails if the page cannot be read just now.
///
/// `read` is a plain function, so that it has nothing with which to change the page.
#[inline]
pub fn read_in_place<T>(page: usize, read: fn(&[u8; layout::PAGE]) -> T) -> Result<T> {
    let page = page & !(layout::PAGE - 1);
    copy(Source::User { address: page, len: 8 }, Sink::Kernel(&mut [0; 8]))?;
    // SAFETY: a load from the page has just succeeded, and no program of this member runs while its kernel does.
    Ok(read(unsafe { &*ptr::with_exposed_provenance(page) }))
}

/// If a copy has just failed at an address that is mapped, but for which the host had no page, that address.
pub fn take_missing_page() -> Option<usize> {
    Some(private().missing_page.take()).filter(|&address| address != 0)
}

/// Where to go on after a fault at `at`, if it was in a copy.
pub(crate) fn recovery_for(at: usize) -> Option<usize> {
    let start = copy_or_fault as *const () as usize;
    (start..start + COPY_CODE_BYTES).contains(&at).then_some(copy_failed as *const () as usize)
}

const COPY_CODE_BYTES: usize = 128;

/// Most copies are one small struct or message, for which `rep movsb` is slow to start.
#[unsafe(naked)]
#[unsafe(link_section = ".text.hot")]
unsafe extern "C" fn copy_or_fault(to: usize, from: usize, len: usize) -> bool {
    naked_asm!(
        "2: lea rax, [rdx - 8]; cmp rax, 8; ja 3f",
        "mov rcx, [rsi]; mov rsi, [rsi + rax]; mov [rdi], rcx; mov [rdi + rax], rsi",
        "mov al, 1; ret",
        "3: cmp rdx, 4; jne 4f",
        "mov ecx, [rsi]; mov [rdi], ecx",
        "mov al, 1; ret",
        "4: lea rax, [rdx - 16]; cmp rax, 496; ja 6f",
        "xor ecx, ecx",
        "5: movups xmm0, [rsi + rcx]; movups [rdi + rcx], xmm0; add ecx, 16; cmp ecx, eax; jb 5b",
        "movups xmm0, [rsi + rax]; movups [rdi + rax], xmm0",
        "mov al, 1; ret",
        "6: mov rcx, rdx; rep movsb",
        "mov al, 1; ret",
        ".org 2b + {}, 0xcc",
        const COPY_CODE_BYTES,
    )
}

#[unsafe(naked)]
unsafe extern "C" fn copy_failed() -> bool {
    naked_asm!("xor eax, eax; ret")
}
