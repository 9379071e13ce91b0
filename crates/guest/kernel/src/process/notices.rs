//! Deaths that the report explains.

use super::Process;
use crate::{
    machine,
    mm::{AddressSpace, STACK_TOP},
    prelude::*,
    signal::{Info, SignalName},
    syscall,
};
use linux_raw_sys::general::*;

/// The bits of a page fault's error code.
const ON_WRITE: u64 = 2;
const ON_FETCH: u64 = 16;

impl Process {
    pub fn describe(&self) -> String {
        let name = self.leader().map(|leader| leader.name()).unwrap_or_default();
        format!("{} (process {})", String::from_utf8_lossy(&name), self.pid)
    }
}

/// Reports the running thread's death by a signal that would dump core on Linux.
pub fn report_crash(thread: &Thread, info: &Info) {
    let registers = *thread.context.borrow_mut().registers();
    let (address, error_code) = (info.address(), thread.signals.last_fault().map_or(0, |fault| fault.error_code));
    let access = if error_code & ON_FETCH != 0 {
        "jumped to"
    } else if error_code & ON_WRITE != 0 {
        "wrote to"
    } else {
        "read"
    };
    let cause = match (info.signal, info.code as u32) {
        (SIGABRT, _) if info.sender() == thread.process.own_pid() => "it aborted; its stderr may say why".into(),
        _ if info.code <= 0 && info.sender() == 0 => "a fault sent it".into(),
        _ if info.code <= 0 => format!("process {} sent it", info.sender()),
        (SIGSEGV, SI_KERNEL) => "it used an impossible address, or had no stack left for a signal".into(),
        (SIGSEGV, _) if address.abs_diff(registers.rsp) < 1 << 16 && address < STACK_TOP as u64 => {
            "its stack overflowed".into()
        }
        (SIGSEGV, SEGV_MAPERR) => format!("it {access} {address:#x}, where nothing is mapped"),
        (SIGSEGV, _) => format!("it {access} {address:#x}, which that memory does not allow"),
        (SIGBUS, _) if crate::mm::AddressSpace::current().is_absent(address as usize) => {
            format!("it {access} {address:#x}, in a page that the disk failed to read")
        }
        (SIGBUS, _) => format!("it {access} {address:#x}, past the end of a mapped file"),
        (SIGILL, _) => "it ran an instruction that is invalid, or that this CPU lacks".into(),
        (SIGFPE, FPE_INTDIV) => "it divided by zero".into(),
        (SIGSYS, _) => format!("its seccomp filter forbids {}", syscall::name_of((info.value as u32).into())),
        (SIGXFSZ, _) => "it wrote past its limit on file size".into(),
        _ => "it has no handler for that".into(),
    };
    let (who, signal) = (thread.process.describe(), SignalName(info.signal));
    machine::notice(&format!("{who} crashed with {signal} at {}: {cause}", locate(registers.rip as usize)));
    super::core_dump::dump_crash(thread, info);
}

/// A code address as a file and an offset, if it is in one.
fn locate(address: usize) -> String {
    let in_file = AddressSpace::current().region_at(address).and_then(|region| {
        let offset = region.offset + (address - region.start) as u64;
        Some(format!("{}+{offset:#x}", String::from_utf8_lossy(&region.file?.file.name())))
    });
    in_file.unwrap_or_else(|| format!("{address:#x}"))
}
