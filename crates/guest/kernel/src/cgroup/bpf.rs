//! The `bpf` call, as far as it loads device filters and attaches them to groups.

use super::devices::{Context, Mode};
use crate::{
    file::{File, Stat, anonymous_stat, install_anonymous},
    fs, machine,
    prelude::*,
};
use linux_raw_sys::general::{CAP_BPF, CAP_NET_ADMIN, CAP_SYS_ADMIN, O_CLOEXEC};
use lockstep_bpf::{
    MAX_INSTRUCTIONS,
    extended::{Instruction, Program, Refusal},
};

pub const CALLS: &[Call] = calls![__NR_bpf => bpf];

const PROG_LOAD: u32 = 5;
const PROG_ATTACH: u32 = 8;
const PROG_DETACH: u32 = 9;
const PROG_GET_NEXT_ID: u32 = 11;
const PROG_GET_FD_BY_ID: u32 = 13;
const OBJ_GET_INFO_BY_FD: u32 = 15;
const PROG_QUERY: u32 = 16;

/// runc loads one of this type to learn whether filters can be attached. It may read nothing, and cannot be attached.
const PROG_TYPE_CGROUP_SKB: u32 = 8;
const PROG_TYPE_CGROUP_DEVICE: u32 = 15;
const ATTACH_CGROUP_DEVICE: u32 = 6;
const F_REPLACE: u32 = 4;
const F_QUERY_EFFECTIVE: u32 = 1;
/// By the flags that ask for each.
const MODES: [Mode; 3] = [Mode::Sole, Mode::Overridable, Mode::Stacked];

/// The start of Linux's `bpf_attr`, whose fields differ with the command.
type Fields = [u32; 36];

pub(super) struct Filter {
    pub program: Program,
    id: u32,
    kind: u32,
    name: [u32; 4],
}

/// By id, while something holds them.
static LOADED: Global<RefCell<BTreeMap<u32, Weak<Filter>>>> = Global::new(RefCell::new(BTreeMap::new()));

impl File for Filter {
    fn stat(&self) -> Result<Stat> {
        anonymous_stat()
    }

    fn name(&self) -> Vec<u8> {
        b"anon_inode:bpf-prog".to_vec()
    }
}

impl Drop for Filter {
    fn drop(&mut self) {
        LOADED.borrow_mut().remove(&self.id);
    }
}

fn address(fields: &Fields, at: usize) -> Addr {
    Addr::new(fields[at] as usize | (fields[at + 1] as usize) << 32)
}

fn filter_of(thread: &Thread, fd: u32) -> Result<Rc<Filter>> {
    thread.files().get(fd as i32)?.downcast().ok_or(Errno::EINVAL)
}

fn bpf(thread: &Thread, command: u32, attributes: Ptr<u32>, len: u32) -> Result<i32> {
    let mut fields: Fields = [0; _];
    let known = size_of::<Fields>().min(len as usize);
    attributes.cast::<u8>().require_no_extension(known, len as usize)?;
    attributes.cast().read_slice(&mut fields.as_mut_bytes()[..known])?;
    let (first, who) = (fields[0], thread.credentials());
    let require = |capability| who.require(capability).or_else(|_| who.require(CAP_SYS_ADMIN));
    match command {
        PROG_LOAD => require(CAP_BPF).and(require(CAP_NET_ADMIN)).and_then(|()| load(thread, &fields)),
        PROG_ATTACH => attach(thread, &fields).and(Ok(0)),
        PROG_DETACH if fields[2] == ATTACH_CGROUP_DEVICE => {
            let group = fs::cgroup_of(&thread.files().descriptor(first as i32)?.open)?;
            group.devices.detach(filter_of(thread, fields[1]).ok().as_ref()).and(Ok(0))
        }
        PROG_QUERY if fields[1] == ATTACH_CGROUP_DEVICE => {
            require(CAP_NET_ADMIN).and_then(|()| query(thread, &fields, attributes)).and(Ok(0))
        }
        PROG_GET_NEXT_ID => {
            who.require(CAP_SYS_ADMIN)?;
            let next = LOADED.borrow().keys().copied().find(|&id| id > first);
            attributes.at(1).write(&next.ok_or(Errno::ENOENT)?).and(Ok(0))
        }
        PROG_GET_FD_BY_ID => {
            who.require(CAP_SYS_ADMIN)?;
            let filter = LOADED.borrow().get(&first).and_then(Weak::upgrade).ok_or(Errno::ENOENT)?;
            install_anonymous(thread, filter, O_CLOEXEC)
        }
        OBJ_GET_INFO_BY_FD => {
            // Linux's `bpf_prog_info`, up to the name.
            let (filter, mut info) = (filter_of(thread, first)?, [0; 20]);
            (info[0], info[1]) = (filter.kind, filter.id);
            info[16..].copy_from_slice(&filter.name);
            let len = Writer::user(address(&fields, 2), fields[1] as usize).write(info.as_bytes())?;
            attributes.at(1).write(&(len as u32)).and(Ok(0))
        }
        _ => Err(machine::unsupported(&format!("bpf command {command}"), Errno::EINVAL)),
    }
}

fn load(thread: &Thread, fields: &Fields) -> Result<i32> {
    static LAST_ID: Global<Cell<u32>> = Global::new(Cell::new(0));
    let (kind, len, flags) = (fields[0], fields[1] as usize, fields[11]);
    address(fields, 4).read_vec(1)?;
    if len == 0 {
        return Err(Errno::E2BIG);
    }
    let context_bytes = match (kind, flags) {
        (PROG_TYPE_CGROUP_DEVICE, 0) => size_of::<Context>(),
        (PROG_TYPE_CGROUP_SKB, 0) => 0,
        _ => return Err(machine::unsupported("a bpf program that is not a device filter", Errno::EINVAL)),
    };
    let instructions = address(fields, 2).cast::<Instruction>().read_vec(len.min(MAX_INSTRUCTIONS + 1))?;
    let program = Program::new(&instructions, context_bytes).map_err(|refusal| match refusal {
        Refusal::Malformed => Errno::EINVAL,
        Refusal::Unsafe => Errno::EACCES,
        Refusal::Unsupported => {
            machine::unsupported("a bpf program with more than tests and arithmetic", Errno::EINVAL)
        }
    })?;
    LAST_ID.update(|id| id + 1);
    let filter = Rc::new(Filter { program, id: LAST_ID.get(), kind, name: core::array::from_fn(|at| fields[12 + at]) });
    LOADED.borrow_mut().insert(filter.id, Rc::downgrade(&filter));
    install_anonymous(thread, filter, O_CLOEXEC)
}

fn attach(thread: &Thread, &[target, filter, kind, flags, replaced, ..]: &Fields) -> Result<()> {
    if kind != ATTACH_CGROUP_DEVICE {
        return Err(machine::unsupported("attaching a bpf program that is not a device filter", Errno::EINVAL));
    }
    let filter =
        Some(filter_of(thread, filter)?).filter(|it| it.kind == PROG_TYPE_CGROUP_DEVICE).ok_or(Errno::EINVAL)?;
    let group = fs::cgroup_of(&thread.files().descriptor(target as i32)?.open)?;
    let mode = *MODES.get((flags & !F_REPLACE) as usize).ok_or(Errno::EINVAL)?;
    match flags & F_REPLACE {
        0 => group.attach_filter(filter, mode, None),
        _ if mode == Mode::Stacked => group.attach_filter(filter, mode, Some(&filter_of(thread, replaced)?)),
        _ => Err(Errno::EINVAL),
    }
}

fn query(thread: &Thread, fields: &Fields, attributes: Ptr<u32>) -> Result<()> {
    let group = fs::cgroup_of(&thread.files().descriptor(fields[0] as i32)?.open)?;
    let (filters, mode) = match fields[2] {
        0 => (group.devices.attached.borrow().clone(), group.devices.mode.get()),
        F_QUERY_EFFECTIVE => (group.effective_filters(), Mode::Sole),
        _ => return Err(Errno::EINVAL),
    };
    let (to, room) = (address(fields, 4).cast::<u32>(), fields[6] as usize);
    attributes.at(3).write(&(mode as u32))?;
    attributes.at(6).write(&(filters.len() as u32))?;
    if room == 0 || to.is_null() {
        return Ok(());
    }
    to.write_slice(&filters.iter().take(room).map(|filter| filter.id).collect::<Vec<_>>())?;
    if room < filters.len() { Err(Errno::ENOSPC) } else { Ok(()) }
}
