//! Mapping a program and its dynamic linker, and building its first stack.

use super::{Credentials, usage::TICK_NS};
use crate::{
    entropy,
    file::OpenFile,
    mm::{AddressSpace, Mapping, Placement, STACK_TOP, StackLimits, page_ceil},
    prelude::*,
    signal::FRAME_BYTES,
    time::SECOND_NS,
    vfs,
};
use core::ops::Range;
use linux_raw_sys::{auxvec::*, general::*};
use lockstep_elf::Elf;
use lockstep_platform::{UserContext, vdso_address};

/// Where Linux puts a movable program when it does not randomize.
const MOVABLE_BASE: u64 = 0x5555_5555_4000;
/// What every x86-64 CPU has, as `cpuid` leaf 1 gives it in `edx`.
const BASELINE_FEATURES: u64 = 0x078b_fbff;
const HAS_FS_BASE_INSTRUCTIONS: u64 = 2;

/// What a process runs.
pub struct Program {
    pub file: Rc<OpenFile>,
    /// The last part of the path that it was started by.
    pub name: Vec<u8>,
    _running: vfs::Running,
    /// Where its arguments and its environment are in its memory.
    pub args: Range<usize>,
    pub env: Range<usize>,
    pub auxv: Vec<[u64; 2]>,
    pub stack_pointer: usize,
    /// It has a dynamic linker, or glibc, whose `dlopen` works in a static program too.
    pub can_load_libraries: bool,
    pub expected_gaps: super::gaps::ExpectedGaps,
}

pub(super) struct Invocation {
    pub path: Vec<u8>,
    pub args: Vec<Vec<u8>>,
    pub env: Vec<Vec<u8>>,
}

pub(super) struct Executable {
    pub file: Rc<OpenFile>,
    elf: Elf,
}

/// Gives fewer bytes at the end of the file.
fn read_at(file: &OpenFile, offset: u64, len: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; len];
    let len = file.read(Some(offset), &mut Writer::kernel(&mut bytes))?;
    bytes.truncate(len);
    Ok(bytes)
}

/// The start of a file, with a script's first line or all the headers of most programs.
pub(super) fn read_head(file: &OpenFile) -> Result<Vec<u8>> {
    read_at(file, 0, PAGE / 4)
}

impl Executable {
    pub fn parse(file: Rc<OpenFile>, head: &[u8]) -> Result<Self> {
        let read = |offset, len| {
            let in_head = head.get(offset as usize..offset as usize + len).map(<[u8]>::to_vec);
            in_head.or_else(|| read_at(&file, offset, len).ok().filter(|bytes| bytes.len() == len))
        };
        Ok(Self { elf: lockstep_elf::parse(read).ok_or(Errno::ENOEXEC)?, file })
    }

    pub fn can_load_libraries(&self) -> bool {
        self.elf.interpreter.is_some() || self.elf.has_glibc
    }

    pub fn linker(&self) -> Result<Option<Self>> {
        let Some(path) = &self.elf.interpreter else { return Ok(None) };
        let file = vfs::open_executable(AT_FDCWD, path, 0)?;
        read_head(&file).and_then(|head| Self::parse(file, &head)).map(Some).map_err(|_| Errno::ELIBBAD)
    }

    /// Maps the segments, with `bias` added to each linked address.
    fn map(&self, space: &AddressSpace, bias: u64) -> Result<()> {
        for segment in &self.elf.segments {
            let [start, file_end, end] =
                [segment.pages.start, segment.file_end, segment.pages.end].map(|at| at.wrapping_add(bias) as usize);
            let access =
                [(segment.readable, PROT_READ), (segment.writable, PROT_WRITE), (segment.executable, PROT_EXEC)];
            let protection = access.iter().filter(|(given, _)| *given).map(|(_, bit)| bit).sum();
            let pages =
                |range: Range<usize>| Mapping::anonymous(Placement::Replace(range.start), range.len(), protection);
            let zeroes_start = page_ceil(file_end);
            if start < file_end {
                space.map(pages(start..file_end).of_file(&self.file, segment.offset, false)?)?;
                space.close_segment(start);
            }
            if segment.has_zeroes && segment.writable {
                Writer::user(Addr::new(file_end), zeroes_start - file_end)
                    .write_zeroes(PAGE)
                    .or(Err(Errno::ENOEXEC))?;
            }
            if zeroes_start < end {
                space.map(pages(zeroes_start..end))?;
            }
        }
        Ok(())
    }

    /// How far its addresses move if it goes at `start`, or where it must.
    fn bias(&self, start: u64) -> u64 {
        if self.elf.movable { start.wrapping_sub(self.elf.span.start) } else { 0 }
    }
}

/// Fills an empty space, which must be in view.
pub(super) fn load(
    space: &AddressSpace,
    executable: &Executable,
    linker: Option<&Executable>,
    invocation: &Invocation,
    credentials: &Credentials,
    stack_limits: StackLimits,
) -> Result<(Program, UserContext)> {
    let elf = &executable.elf;
    let bias = executable.bias(MOVABLE_BASE.next_multiple_of(elf.alignment));
    let heap_start = elf.span.end.wrapping_add(bias) as usize;
    space.heap.replace(heap_start..heap_start);
    executable.map(space, bias)?;
    let protection = PROT_READ | PROT_WRITE | if elf.executable_stack { PROT_EXEC } else { 0 };
    space.map_stack(stack_limits, protection)?;
    let (mut entry, mut linker_bias) = (elf.entry.wrapping_add(bias), 0);
    if let Some(linker) = linker {
        let span_bytes = (linker.elf.span.end - linker.elf.span.start) as usize;
        let start = space.place(Placement::Near(0), span_bytes)?.start;
        linker_bias = linker.bias(start as u64);
        linker.map(space, linker_bias)?;
        entry = linker.elf.entry.wrapping_add(linker_bias);
    }

    let mut stack = Stack { pointer: STACK_TOP - 8 };
    let path = stack.push_strings(core::slice::from_ref(&invocation.path))?[0];
    let (env_end, env) = (stack.pointer, stack.push_strings(&invocation.env)?);
    let (args_end, args) = (stack.pointer, stack.push_strings(&invocation.args)?);
    let args_start = stack.pointer;
    let Credentials { uid, gid, .. } = credentials;
    let auxv = [
        (AT_SYSINFO_EHDR, vdso_address()),
        (AT_MINSIGSTKSZ, FRAME_BYTES),
        (AT_HWCAP, BASELINE_FEATURES),
        (AT_PAGESZ, PAGE as u64),
        (AT_CLKTCK, SECOND_NS / TICK_NS),
        (AT_PHDR, elf.headers_address.wrapping_add(bias)),
        (AT_PHENT, lockstep_elf::HEADER_BYTES),
        (AT_PHNUM, elf.header_count),
        (AT_BASE, linker_bias),
        (AT_FLAGS, 0),
        (AT_ENTRY, elf.entry.wrapping_add(bias)),
        (AT_UID, uid.real.into()),
        (AT_EUID, uid.effective.into()),
        (AT_GID, gid.real.into()),
        (AT_EGID, gid.effective.into()),
        (AT_SECURE, credentials.is_raised().into()),
        (AT_RANDOM, stack.push(&entropy::random::<[u8; 16]>())?),
        (AT_HWCAP2, HAS_FS_BASE_INSTRUCTIONS),
        (AT_EXECFN, path),
        (AT_PLATFORM, stack.push(b"x86_64\0")?),
        (AT_NULL, 0),
    ]
    .map(|(key, value)| [key.into(), value]);
    let table = [&[args.len() as u64][..], &args, &[0], &env, &[0], auxv.as_flattened()].concat();
    stack.pointer -= (stack.pointer - size_of_val(&*table)) % 16;
    let context = UserContext::new(entry, stack.push(table.as_bytes())?);
    space.note_stack_pointer(stack.pointer);
    let (file, args, env) = (executable.file.clone(), args_start..args_end, args_end..env_end);
    Ok((
        Program {
            name: invocation.path.rsplit(|&byte| byte == b'/').next().unwrap_or_default().to_vec(),
            _running: vfs::Running::new(&file),
            file,
            args,
            env,
            auxv: auxv.to_vec(),
            stack_pointer: stack.pointer,
            can_load_libraries: executable.can_load_libraries(),
            expected_gaps: Default::default(),
        },
        context,
    ))
}

struct Stack {
    pointer: usize,
}

impl Stack {
    fn push(&mut self, bytes: &[u8]) -> Result<u64> {
        self.pointer -= bytes.len();
        Addr::new(self.pointer).write_slice(bytes).or(Err(Errno::E2BIG))?;
        Ok(self.pointer as u64)
    }

    /// Lays C strings end to end, and returns the address of each.
    fn push_strings(&mut self, strings: &[Vec<u8>]) -> Result<Vec<u64>> {
        let block: Vec<u8> = strings.iter().flat_map(|string| string.iter().copied().chain([0])).collect();
        let advance =
            |next: &mut u64, string: &Vec<u8>| Some(core::mem::replace(next, *next + string.len() as u64 + 1));
        Ok(strings.iter().scan(self.push(&block)?, advance).collect())
    }
}
