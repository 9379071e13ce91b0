//! The agent's handles on the warden and on inits.

use crate::{
    Doing, Member, MemoryFile,
    member::identify,
    raw,
    trees::HostBase,
    wire::{self, Answer, ToInit, ToWarden, Tree},
};
use parking_lot::{Mutex, MutexGuard};
use rustix::{
    fs::{self, MemfdFlags, SealFlags},
    net::{self, RecvFlags, SendFlags, Shutdown},
    process::{self, Pid, Resource, Rlimit},
};
use std::{
    collections::HashMap,
    fs::File,
    io::{self, Write},
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::process::CommandExt,
    },
    path::Path,
    process::{Child, Command, Stdio},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

/// Starts families of guests. An agent needs one, and clones share it.
#[derive(Clone)]
pub struct Sandbox {
    kernel: Arc<File>,
    warden: Arc<Mutex<Warden>>,
    /// The last that the warden gave. Each caller checks it on its own thread, since the warden has only one.
    host_base: Arc<Mutex<Option<Arc<HostBase>>>>,
    empty: Arc<OnceLock<OwnedFd>>,
}

struct Warden {
    socket: OwnedFd,
    process: Child,
}

/// A cluster's members on this host, with all their copies. It lasts as long as any of them.
#[derive(Clone)]
pub struct SandboxGroup(Arc<Shared>);

struct Shared {
    sandbox: Sandbox,
    init: OwnedFd,
    init_pid: Pid,
    most_processes: u64,
    trees: Mutex<HashMap<Tree, Arc<OwnedFd>>>,
    census: Mutex<Option<(Instant, Census)>>,
}

/// The host's ids of each process group's processes.
type Census = HashMap<Pid, Vec<Pid>>;

/// What a member starts with.
#[derive(Clone, Copy)]
pub struct Launch<'a> {
    pub memory: &'a MemoryFile,
    pub store: &'a MemoryFile,
    pub warp_page: BorrowedFd<'a>,
    /// An image's root folder, or `None` for the host's system folders.
    pub base: Option<&'a Path>,
    /// A folder that holds the member's `files` at their guest paths.
    pub files: Option<&'a Path>,
    pub cpu: Option<usize>,
}

impl Sandbox {
    /// `kernel` is the static program that every member runs. The warden sets itself up in
    /// the background, so a host that refuses namespaces shows in [`Self::sandbox_group`].
    pub fn start(kernel: &[u8]) -> io::Result<Self> {
        // Each member takes a few of the agent's descriptors, and the usual soft limit is only 1,024.
        let hard = process::getrlimit(Resource::Nofile).maximum;
        process::setrlimit(Resource::Nofile, Rlimit { current: hard, maximum: hard })?;
        // An ignored SIGCHLD is inherited through exec, and would keep the agent and the warden from their children's fates.
        crate::raw::reap_automatically(false);
        let warden = Warden::start()?;
        let mut image = File::from(fs::memfd_create("guest", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        crate::raw::fill_with_huge_pages(&image, kernel.len())?;
        image.write_all(kernel)?;
        fs::fcntl_add_seals(&image, SealFlags::SHRINK | SealFlags::GROW | SealFlags::WRITE | SealFlags::SEAL)?;
        let (host_base, empty) = Default::default();
        Ok(Self { kernel: Arc::new(image), warden: Arc::new(Mutex::new(warden)), host_base, empty })
    }

    /// The root of the host's system folders, as a member that is launched now sees them.
    pub fn host_base(&self) -> io::Result<OwnedFd> {
        let last = self.host_base.lock().clone();
        let base = match last {
            Some(base) if base.is_current()? => return base.root.try_clone(),
            _ => HostBase::of(self.ask_for(Tree::HostBase)?)?,
        };
        self.host_base.lock().insert(Arc::new(base)).root.try_clone()
    }

    fn tree(&self, tree: Tree) -> io::Result<OwnedFd> {
        match (&tree, self.empty.get()) {
            (Tree::HostBase, _) => self.host_base(),
            (Tree::Empty, Some(empty)) => empty.try_clone(),
            (Tree::Empty, None) => self.ask_for(tree).and_then(|empty| self.empty.get_or_init(|| empty).try_clone()),
            (Tree::Folder(_), _) => self.ask_for(tree),
        }
    }

    /// Makes the namespaces for a few members.
    pub fn sandbox_group(&self) -> io::Result<SandboxGroup> {
        self.sandbox_group_for(1)
    }

    /// Makes the namespaces for a new cluster, with a limit on processes that suits its size.
    pub fn sandbox_group_for(&self, members: usize) -> io::Result<SandboxGroup> {
        let most_processes = crate::confine::most_processes(members);
        let (init, init_end) = wire::control_pair()?;
        drop(self.tell(&ToWarden::SandboxGroup, &[self.kernel.as_fd(), init_end.as_fd()])?);
        drop(init_end);
        let (answer, enclosed) = wire::receive::<Answer>(&init, RecvFlags::empty()).doing("starting a sandbox")?;
        answer.map_err(io::Error::other)?;
        let init_pid = enclosed.sender.ok_or_else(|| io::Error::other("the sandbox's init gave no process id"))?;
        let (trees, census) = Default::default();
        Ok(SandboxGroup(Arc::new(Shared { sandbox: self.clone(), init, init_pid, most_processes, trees, census })))
    }

    fn tell(&self, request: &ToWarden, fds: &[BorrowedFd]) -> io::Result<MutexGuard<'_, Warden>> {
        let mut warden = self.warden.lock();
        if warden.process.try_wait()?.is_some() {
            *warden = Warden::start()?;
        }
        wire::send(&warden.socket, request, fds, SendFlags::empty()).doing("reaching the sandbox")?;
        Ok(warden)
    }

    fn ask_for(&self, tree: Tree) -> io::Result<OwnedFd> {
        let warden = self.tell(&ToWarden::Tree(tree), &[])?;
        let (answer, enclosed) =
            wire::receive::<Answer>(&warden.socket, RecvFlags::empty()).doing("reaching the sandbox")?;
        answer.map_err(io::Error::other)?;
        enclosed.exactly().map(|[fd]| fd)
    }
}

impl Warden {
    fn start() -> io::Result<Self> {
        let (socket, warden_end) = wire::pair()?;
        let process = Command::new("/proc/self/exe")
            .arg0(raw::WARDEN_NAME)
            .env_clear()
            .stdin(warden_end)
            .stdout(Stdio::null())
            // Ctrl-C is the agent's to handle.
            .process_group(0)
            .spawn()
            .doing("starting the sandbox")?;
        Ok(Self { socket, process })
    }
}

impl Drop for Warden {
    fn drop(&mut self) {
        let _ = net::shutdown(&self.socket, Shutdown::Both);
        let _ = self.process.wait();
    }
}

impl SandboxGroup {
    /// Starts a member, without waiting for it. If it cannot start, [`Member::death`] says why.
    pub fn launch(&self, launch: Launch) -> io::Result<Member> {
        let base = self.tree(launch.base, Tree::HostBase)?;
        let files = self.tree(launch.files, Tree::Empty)?;
        let (control, guest_end) = wire::control_pair()?;
        let given = [
            control.as_fd(),
            launch.memory.as_fd(),
            launch.warp_page,
            guest_end.as_fd(),
            base.as_fd(),
            files.as_fd(),
            launch.store.as_fd(),
        ];
        let own = identify(&[launch.memory.as_fd(), launch.warp_page, guest_end.as_fd()])?;
        let line = self.admit(&ToInit::Launch { cpu: launch.cpu, most_processes: self.0.most_processes }, &given)?;
        Ok(Member::new(self.clone(), line, control, own))
    }

    fn tree(&self, folder: Option<&Path>, otherwise: Tree) -> io::Result<Arc<OwnedFd>> {
        let tree = folder.map(std::path::absolute).transpose()?.map_or(otherwise, |path| Tree::Folder(path.into()));
        let mut trees = self.0.trees.lock();
        if let Some(open) = trees.get(&tree) {
            return Ok(open.clone());
        }
        let open = Arc::new(self.0.sandbox.tree(tree.clone())?);
        trees.insert(tree, open.clone());
        Ok(open)
    }

    /// Tells the init of a new member, and returns the member's line.
    pub(crate) fn admit(&self, request: &ToInit, fds: &[BorrowedFd]) -> io::Result<OwnedFd> {
        let (line, init_end) = wire::pair()?;
        wire::send(&self.0.init, request, &[&[init_end.as_fd()], fds].concat(), SendFlags::empty())
            .doing("reaching the sandbox")?;
        Ok(line)
    }

    /// One listing covers the whole sandbox group, so members that can bear it share one up to `max_age` old.
    pub(crate) fn processes_in(&self, group: Pid, max_age: Duration) -> io::Result<Vec<Pid>> {
        let mut slot = self.0.census.lock();
        let fresh = slot.take().filter(|(taken, census)| taken.elapsed() < max_age && census.contains_key(&group));
        let (_, census) = slot.insert(match fresh {
            Some(fresh) => fresh,
            None => (Instant::now(), self.take_census()?),
        });
        Ok(census.get(&group).cloned().unwrap_or_default())
    }

    fn take_census(&self) -> io::Result<Census> {
        let init = self.0.init_pid.as_raw_pid();
        let children = std::fs::read_to_string(format!("/proc/{init}/task/{init}/children"))?;
        let mut census = Census::new();
        for pid in children.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)) {
            if let Ok(group) = process::getpgid(Some(pid)) {
                census.entry(group).or_default().push(pid);
            }
        }
        Ok(census)
    }
}
