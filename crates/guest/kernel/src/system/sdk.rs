//! The call through which `libvoidstar.so` hands over a line.

use crate::{machine, prelude::*};

pub const CALLS: &[Call] = calls![__NR_tuxcall => report];

fn report(_: &Thread, key: u64, line: Addr, len: usize) -> Result<()> {
    if key != lockstep_voidstar::REPORT_KEY {
        return Err(Errno::ENOSYS);
    }
    machine::report_assertions(&mut Reader::user(line, len))?;
    machine::report_assertions(&mut Reader::kernel(b"\n")).map(drop)
}
