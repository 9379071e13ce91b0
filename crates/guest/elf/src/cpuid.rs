//! Finding a file's `cpuid` instructions.

use crate::{
    functions::{self, Code},
    telltale::{length, suspects_where, whole_function},
};
use alloc::vec::Vec;
use yaxpeax_x86::long_mode::Opcode;

pub const CPUID: [u8; 2] = [0x0f, 0xa2];
/// It is for dynamic linkers, which have less code than this.
const MOST_CODE_BYTES: u64 = 2 << 20;

/// Their offsets, unless a function that may have one does not read as code.
pub fn find(read: impl Fn(u64, usize) -> Option<Vec<u8>>) -> Option<Vec<u64>> {
    let Code { functions, .. } = functions::code(&read)?;
    let (start, end) = (functions.first()?.offsets.start, functions.last()?.offsets.end);
    let all = read(start, Some(end - start).filter(|bytes| *bytes <= MOST_CODE_BYTES)? as usize)?;
    let suspects = suspects_where(&all, |[first, second, _]| (first == CPUID[0]) & (second == CPUID[1]));
    let mut sites = Vec::new();
    for function in &functions {
        let [from, to] = [function.offsets.start, function.offsets.end].map(|at| (at - start) as usize);
        if suspects.get(suspects.partition_point(|at| *at < from)).is_some_and(|at| *at < to) {
            let instructions = whole_function(function, &all[from..to])?.instructions;
            let own = instructions.iter().filter(|(_, it)| it.opcode() == Opcode::CPUID && length(it) == CPUID.len());
            sites.extend(own.map(|(at, _)| function.offsets.start + *at as u64));
        }
    }
    Some(sites)
}

#[cfg(test)]
mod tests {
    extern crate std;
    use super::*;

    #[test]
    fn those_of_glibcs_linker_are_found() {
        let file = std::fs::read("/lib64/ld-linux-x86-64.so.2").unwrap();
        let sites = find(|offset, len| file.get(offset as usize..)?.get(..len).map(<[u8]>::to_vec)).unwrap();
        assert!(sites.len() > 10 && sites.iter().all(|at| file[*at as usize..].starts_with(&CPUID)));
    }
}
