//! `/proc`, and its folder for each process and thread.

pub mod machine_files;
mod memory_files;
mod namespaces;
mod process_files;
mod process_settings;
mod settings;

pub use namespaces::place_of_namespace;
pub use process_files::memory_of;
pub(super) use settings::{BOOT_ID, HUGE_PAGES, hint};
pub use settings::{has_core_pattern, reboots_at_panic};

use crate::{
    file::{FdTable, OpenFile},
    fs::network::Tables,
    machine,
    ns::{self, PidNamespace},
    prelude::*,
    process::{self, INIT_PID, Process},
    vfs::{
        FileSystem, Path, Storage, Volume,
        generated::{Generator, Node, Table, Text, folder, link, name_of, number_in, text},
        location_of,
        tree::{Body, Name},
    },
};
use linux_raw_sys::general::{O_CLOEXEC, PROC_SUPER_MAGIC, S_IFLNK, SEEK_CUR};
use lockstep_device::Stream;
use memory_files::Addressed;
use process_files::View;

pub static PROC: FileSystem = FileSystem {
    name: "proc",
    magic: PROC_SUPER_MAGIC,
    storage: Storage::Generated,
    mount: |_| {
        let namespace = process::try_current().map(|thread| thread.process.pid_namespace().clone());
        Ok(Volume::generated(&PROC, 0o555, Root(namespace)))
    },
};

/// Shows the PID namespace of whoever mounted it. The boot's mount has none, and shows the initial one.
struct Root(Option<Rc<PidNamespace>>);

/// The folder of process 1 in the initial namespace, which is the kernel.
struct Kernel;

/// The programs of images log to these, as they would to a container's output.
const KERNELS_DESCRIPTORS: Table = Table(&[
    ("0", Node::Link("/dev/null")),
    ("1", Node::Entry(|| portal_to(&machine::open_console(Stream::Stdout)))),
    ("2", Node::Entry(|| portal_to(&machine::open_console(Stream::Stderr)))),
]);

const KERNELS_THREADS: Table = Table(&[("1", Node::Folder(process_files::INIT.0))]);

/// A thread that may have gone since its folder was opened.
#[derive(Clone)]
struct Subject {
    thread: Weak<Thread>,
    view: View,
}

/// The `task` folder.
struct Threads(Subject);

/// The `fd` folder, or with `true` the `fdinfo` folder.
struct Descriptors(Subject, bool);

impl Root {
    fn namespace(&self) -> Rc<PidNamespace> {
        self.0.clone().unwrap_or_else(|| ns::initial().pid.clone())
    }
}

impl Generator for Root {
    fn names(&self) -> Vec<Name> {
        let (links, namespace) = (["self", "thread-self"].map(name_of), self.namespace());
        let processes = namespace.processes().into_iter().map(|process| process.numbers.number_in(&namespace));
        let numbers = namespace.is_initial().then_some(INIT_PID).into_iter().chain(processes).map(name_of);
        machine_files::PROC.names().into_iter().chain(links).chain(numbers).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let namespace = self.namespace();
        let own = || {
            let thread = process::try_current().filter(|thread| namespace.contains(thread.process.pid_namespace()))?;
            Some([&thread.process.numbers, &thread.numbers()].map(|numbers| numbers.number_in(&namespace)))
        };
        match (name, number_in(name)) {
            (_, Some(INIT_PID)) if namespace.is_initial() => Some(folder(Kernel)),
            (_, Some(number)) => {
                let thread = Rc::downgrade(&namespace.find(number).thread()?);
                Some(folder(Subject { thread, view: View { namespace, is_process: true } }))
            }
            (b"self", _) => own().map(|[pid, _]| link(&pid.to_string())),
            (b"thread-self", _) => own().map(|[pid, tid]| link(&format!("{pid}/task/{tid}"))),
            _ => machine_files::PROC.make(name),
        }
    }

    fn owner(&self, name: &[u8]) -> (u32, u32) {
        owner_of(number_in(name).and_then(|number| self.namespace().find(number).thread()))
    }
}

impl Generator for Kernel {
    fn names(&self) -> Vec<Name> {
        process_files::INIT
            .names()
            .into_iter()
            .chain(["cwd", "fd", "mountinfo", "mounts", "net", "ns", "root", "task"].map(name_of))
            .collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let mounts = &ns::initial().mount;
        match name {
            b"fd" => Some(folder(KERNELS_DESCRIPTORS)),
            b"mountinfo" => Some(mounts.info_file(mounts.root()).entry()),
            b"mounts" => Some(mounts.mounts_file(mounts.root()).entry()),
            b"net" => Some(folder(Tables(ns::initial().net.clone()))),
            b"ns" => Some(folder(namespaces::Links(|| Some((ns::initial(), ns::initial().pid.clone()))))),
            b"cwd" | b"root" => Some(portal(mounts.root())),
            b"task" => Some(folder(KERNELS_THREADS)),
            _ => process_files::INIT.make(name),
        }
    }
}

fn portal_to(open: &Rc<OpenFile>) -> (u32, Body) {
    portal(location_of(open).as_last_seen().clone())
}

/// The process whose folder is open.
pub fn process_of_folder(open: &Rc<OpenFile>) -> Result<Rc<Process>> {
    let place = location_of(open).as_last_seen().clone();
    if place.inode().generator::<Kernel>().is_some() {
        return Err(Errno::EPERM);
    }
    let subject = place.inode().generator::<Subject>().filter(|subject| subject.view.is_process).ok_or(Errno::EBADF)?;
    Ok(subject.thread.upgrade().ok_or(Errno::ESRCH)?.process.clone())
}

fn owner_of(thread: Option<Rc<Thread>>) -> (u32, u32) {
    thread.map(|thread| thread.credentials()).map_or((0, 0), |who| (who.uid.effective, who.gid.effective))
}

fn portal(target: Path) -> (u32, Body) {
    (S_IFLNK | 0o777, Body::Portal(target))
}

impl Subject {
    /// A thread that still has its folders and namespaces. A process's first thread may end before the others.
    fn living(&self) -> Option<Rc<Thread>> {
        let thread = self.thread.upgrade()?;
        if self.view.is_process && thread.is_ending() {
            thread.process.threads().first().cloned()
        } else {
            Some(thread)
        }
    }

    fn files(&self) -> Option<Rc<FdTable>> {
        self.thread.upgrade().map(|thread| thread.files())
    }
}

impl Generator for Subject {
    fn names(&self) -> Vec<Name> {
        let others = [
            "attr",
            "cwd",
            "exe",
            "fd",
            "fdinfo",
            "mem",
            "mountinfo",
            "mounts",
            "net",
            "ns",
            "pagemap",
            "root",
            "task",
        ];
        process_files::FILES.iter().map(|(name, _)| *name).chain(others).map(name_of).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let thread = self.thread.upgrade()?;
        Some(match name {
            b"attr" => folder(process_settings::LABELS),
            b"cwd" => portal(self.living()?.fs().working()),
            b"root" => portal(self.living()?.fs().root()),
            b"exe" => portal_to(&thread.process.program()?.file),
            b"fd" => folder(Descriptors(self.clone(), false)),
            b"fdinfo" => folder(Descriptors(self.clone(), true)),
            b"mountinfo" => self.living().map(|it| it.namespaces().mount.info_file(it.fs().root()))?.entry(),
            b"mounts" => self.living().map(|it| it.namespaces().mount.mounts_file(it.fs().root()))?.entry(),
            b"net" => folder(Tables(self.living()?.namespaces().net.clone())),
            b"ns" => {
                let subject = self.clone();
                folder(namespaces::Links(move || {
                    subject.living().map(|it| (it.namespaces(), it.process.pid_namespace().clone()))
                }))
            }
            b"mem" => Addressed::Contents.entry(self.thread.clone()),
            b"pagemap" => Addressed::Pages.entry(self.thread.clone()),
            b"task" if self.view.is_process => folder(Threads(self.clone())),
            _ => {
                let (_, make) = process_files::FILES.iter().find(|(other, _)| other.as_bytes() == name)?;
                let (Self { thread: weak, view }, present) = (self.clone(), self.thread.clone());
                let file = Text::new(move || Ok(make(&*weak.upgrade().ok_or(Errno::ESRCH)?, &view)));
                match process_settings::writer(name) {
                    Some(write) => file.writable(move |text| write(&*present.upgrade().ok_or(Errno::ESRCH)?, text)),
                    None => file,
                }
                .entry()
            }
        })
    }

    fn owner(&self, _: &[u8]) -> (u32, u32) {
        owner_of(self.thread.upgrade())
    }
}

impl Generator for Threads {
    /// Programs count their threads by it.
    fn links(&self) -> u32 {
        2 + self.0.thread.upgrade().map_or(0, |any| any.process.shown_threads()) as u32
    }

    fn names(&self) -> Vec<Name> {
        self.0
            .thread
            .upgrade()
            .iter()
            .flat_map(|any| any.process.ended_leader().into_iter().chain(any.process.threads()))
            .map(|each| name_of(each.numbers().number_in(&self.0.view.namespace)))
            .collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let pid = self.0.thread.upgrade()?.process.pid;
        let thread =
            self.0.view.namespace.find(number_in(name)?).thread().filter(|thread| thread.process.pid == pid)?;
        Some(folder(Subject {
            thread: Rc::downgrade(&thread),
            view: View { is_process: false, ..self.0.view.clone() },
        }))
    }

    fn owner(&self, name: &[u8]) -> (u32, u32) {
        self.0.owner(name)
    }
}

impl Generator for Descriptors {
    fn links(&self) -> u32 {
        2
    }

    /// Programs count their descriptors by that of `fd`.
    fn size(&self) -> u64 {
        self.0.files().filter(|_| !self.1).map_or(0, |files| files.numbers().len() as u64)
    }

    fn names(&self) -> Vec<Name> {
        self.0.files().iter().flat_map(|files| files.numbers()).map(name_of).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let descriptor = self.0.files()?.descriptor(number_in(name)?).ok()?;
        if !self.1 {
            return Some(portal_to(&descriptor.open));
        }
        let position = descriptor.open.file.seek(0, SEEK_CUR).unwrap_or(0);
        let flags = descriptor.open.flags.get() | if descriptor.close_on_exec { O_CLOEXEC } else { 0 };
        let mount = location_of(&descriptor.open).as_last_seen().mount.id;
        let details = descriptor.open.file.details();
        Some(text(move || Ok(format!("pos:\t{position}\nflags:\t0{flags:o}\nmnt_id:\t{mount}\n{details}").into())))
    }

    fn owner(&self, name: &[u8]) -> (u32, u32) {
        self.0.owner(name)
    }
}
