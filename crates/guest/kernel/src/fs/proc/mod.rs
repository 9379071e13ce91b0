//! `/proc`, and its folder for each process and thread.

pub mod machine_files;
mod process_files;

use crate::{
    file::FdTable,
    prelude::*,
    process::{self, INIT_PID},
    vfs::{
        FileSystem, Path, Storage, Volume,
        generated::{Generator, Text, folder, link, name_of, number_in, text},
        location_of,
        tree::{Body, Name},
    },
};
use linux_raw_sys::general::{O_CLOEXEC, PROC_SUPER_MAGIC, S_IFLNK, SEEK_CUR};

pub static PROC: FileSystem = FileSystem {
    name: "proc",
    magic: PROC_SUPER_MAGIC,
    storage: Storage::Generated,
    mount: |_| Ok(Volume::generated(&PROC, 0o555, Root)),
};

struct Root;

/// A thread that may have gone since its folder was opened.
#[derive(Clone)]
struct Subject {
    thread: Weak<Thread>,
    /// The folder is that of the thread's whole process.
    is_process: bool,
}

/// The `task` folder.
struct Threads(Subject);

/// The `fd` folder, or with `true` the `fdinfo` folder.
struct Descriptors(Subject, bool);

impl Generator for Root {
    fn names(&self) -> Vec<Name> {
        let links = ["self", "thread-self"].map(name_of);
        let processes = process::all().into_iter().map(|process| name_of(process.pid));
        machine_files::PROC.names().into_iter().chain(links).chain([name_of(INIT_PID)]).chain(processes).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        match (name, number_in(name)) {
            (_, Some(INIT_PID)) => Some(folder(process_files::INIT)),
            (_, Some(tid)) => {
                Some(folder(Subject { thread: Rc::downgrade(&process::find_thread(tid)?), is_process: true }))
            }
            (b"self", _) => Some(link(&process::try_current()?.process.pid.to_string())),
            (b"thread-self", _) => {
                process::try_current().map(|thread| link(&format!("{}/task/{}", thread.process.pid, thread.tid())))
            }
            _ => machine_files::PROC.make(name),
        }
    }

    fn owner(&self, name: &[u8]) -> (u32, u32) {
        owner_of(number_in(name).and_then(process::find_thread))
    }
}

fn owner_of(thread: Option<Rc<Thread>>) -> (u32, u32) {
    thread.map(|thread| thread.credentials()).map_or((0, 0), |who| (who.uid.effective, who.gid.effective))
}

fn rename_current(name: &str) -> Result<()> {
    process::current().set_name(name.as_bytes());
    Ok(())
}

fn portal(target: Path) -> (u32, Body) {
    (S_IFLNK | 0o777, Body::Portal(target))
}

impl Subject {
    /// A thread that still has its files and folders. A process's first thread may end before the others.
    fn living(&self) -> Option<Rc<Thread>> {
        let thread = self.thread.upgrade()?;
        if self.is_process && thread.is_ending() { thread.process.threads().first().cloned() } else { Some(thread) }
    }

    fn files(&self) -> Option<Rc<FdTable>> {
        self.living().map(|thread| thread.files())
    }
}

impl Generator for Subject {
    fn names(&self) -> Vec<Name> {
        let others = ["cwd", "exe", "fd", "fdinfo", "mountinfo", "mounts", "net", "root", "task"];
        process_files::FILES.iter().map(|(name, _)| *name).chain(others).map(name_of).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let thread = self.thread.upgrade()?;
        Some(match name {
            b"cwd" => portal(self.living()?.fs().working()),
            b"root" => portal(self.living()?.fs().root()),
            b"exe" => portal(location_of(&thread.process.program()?.file)),
            b"fd" => folder(Descriptors(self.clone(), false)),
            b"fdinfo" => folder(Descriptors(self.clone(), true)),
            b"mountinfo" => self.living().map(|it| it.namespaces().mount.info_file(it.fs().root()))?.entry(),
            b"mounts" => self.living().map(|it| it.namespaces().mount.mounts_file(it.fs().root()))?.entry(),
            b"net" => folder(machine_files::Network),
            b"task" if self.is_process => folder(Threads(self.clone())),
            _ => {
                let (_, make) = process_files::FILES.iter().find(|(other, _)| other.as_bytes() == name)?;
                let Self { thread, is_process } = self.clone();
                let is_own = process::try_current().is_some_and(|caller| thread.as_ptr() == Rc::as_ptr(&caller));
                let file = Text::new(move || Ok(make(&*thread.upgrade().ok_or(Errno::ESRCH)?, is_process)));
                if name == b"comm" && is_own { file.writable(rename_current) } else { file }.entry()
            }
        })
    }

    fn owner(&self, _: &[u8]) -> (u32, u32) {
        owner_of(self.thread.upgrade())
    }
}

impl Generator for Threads {
    fn names(&self) -> Vec<Name> {
        self.0.thread.upgrade().iter().flat_map(|any| any.process.threads()).map(|each| name_of(each.tid())).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let pid = self.0.thread.upgrade()?.process.pid;
        let thread = process::find_thread(number_in(name)?).filter(|thread| thread.process.pid == pid)?;
        Some(folder(Subject { thread: Rc::downgrade(&thread), is_process: false }))
    }

    fn owner(&self, name: &[u8]) -> (u32, u32) {
        self.0.owner(name)
    }
}

impl Generator for Descriptors {
    fn names(&self) -> Vec<Name> {
        self.0.files().iter().flat_map(|files| files.numbers()).map(name_of).collect()
    }

    fn make(&self, name: &[u8]) -> Option<(u32, Body)> {
        let descriptor = self.0.files()?.descriptor(number_in(name)?).ok()?;
        if !self.1 {
            return Some(portal(location_of(&descriptor.open)));
        }
        let position = descriptor.open.file.seek(0, SEEK_CUR).unwrap_or(0);
        let flags = descriptor.open.flags.get() | if descriptor.close_on_exec { O_CLOEXEC } else { 0 };
        let mount = location_of(&descriptor.open).mount.id;
        Some(text(move || Ok(format!("pos:\t{position}\nflags:\t0{flags:o}\nmnt_id:\t{mount}\n").into())))
    }

    fn owner(&self, name: &[u8]) -> (u32, u32) {
        self.0.owner(name)
    }
}
