//! Setting a part up, and the life of its thread.

use super::{
    Flow, PartRunner, Past, Slot,
    handle::{Mailbox, PartEndpoint},
    real_ns,
    recorder::Recorder,
    seating::Seating,
    sequel::SeenPaths,
    upkeep::Upkeep,
    world::{Ending, Member, Plan, World},
};
use crate::{
    Host, PartSpec, State, WARPS_FOLDER,
    capture::{Console, Pcap},
    files,
    guest::Guest,
    peer::Peers,
    warp_log::WarpLog,
};
use lockstep_barrier::{Barrier, Config, Position};
use lockstep_device::Mapped;
use lockstep_episode::Warp;
use lockstep_record::Record;
use lockstep_sandbox::SandboxGroup;
use std::{
    io,
    num::NonZero,
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Arc,
};

/// Starts the thread of a part, which `make` builds there.
pub(crate) fn spawn(
    endpoint: PartEndpoint,
    make: impl FnOnce(Arc<Mailbox>) -> Flow<PartRunner> + Send + 'static,
) -> io::Result<()> {
    let life = move || match make(endpoint.mailbox.clone()) {
        Ok(mut runner) => {
            let Err(ending) = runner.run(&endpoint);
            runner.end(ending, &endpoint);
        }
        Err(Ending { outcome, reason, .. }) => {
            endpoint.state.send_replace(State::Ended(Box::new(Record {
                outcome: Some(outcome),
                reason,
                ..Record::default()
            })));
        }
    };
    std::thread::Builder::new().name("cluster".to_owned()).spawn(life).map(drop)
}

impl World {
    fn barrier(&self, host: &Host, start: Position) -> Barrier {
        let config = Config {
            host: self.plan.part.into(),
            hosts: self.plan.hosts.len().max(1),
            warps: self.plan.episode.warp != Warp::Off,
            lookahead_ns: self.switch.lookahead_ns(),
            flush_before_resume: host.0.flush_before_resume,
            start,
        };
        Barrier::new(config, real_ns())
    }
}

impl Plan {
    fn connect(&self, host: &Host, cluster: &str) -> io::Result<Peers> {
        if self.hosts.len() <= 1 {
            return Ok(Peers::none());
        }
        let network = host.0.network.as_ref().ok_or_else(|| io::Error::other("this agent has no link to others"))?;
        Peers::connect(network, cluster, &self.hosts, self.part.into()).map_err(io::Error::other)
    }
}

impl Slot {
    pub(super) fn launch(
        host: &Host,
        group: &SandboxGroup,
        log: &WarpLog,
        core: usize,
        folder: &Path,
        member: &lockstep_episode::Member,
        slot: usize,
    ) -> io::Result<Self> {
        let tree = (!member.files.is_empty()).then(|| host.0.file_trees.get(&member.files)).transpose()?;
        let base = member.image.as_ref().map(files::local).transpose()?;
        let files = tree.as_ref().map(|tree| tree.root());
        let guest = Guest::launch(group, log.page_file().as_fd(), base, files.as_deref(), core, slot)?;
        let console = Console::new(folder, member);
        Ok(Self { guest, console, cores: Default::default(), memory: Default::default(), files: tree })
    }
}

impl PartRunner {
    pub(crate) fn boot(host: Host, spec: PartSpec, mailbox: Arc<Mailbox>) -> Flow<Self> {
        let PartSpec {
            cluster,
            episode,
            submitted,
            replay,
            hosts,
            part,
            placement,
            epoch_ns,
            until_ns,
            steered,
            own_seed,
            folder,
        } = spec;
        let mut plan = Plan { own_seed, ..Plan::new(episode, hosts, part, &placement, epoch_ns, steered) };
        if let Some(replay) = &replay {
            let recorded = (0..placement.len() as u16).map(|index| replay.recording.member(index));
            plan.cpus = recorded.map(|member| member.cpu).collect();
        }
        let mut world = World::new(plan, until_ns);
        let recorder = Recorder::new(&mut world, submitted, replay);
        let record = Record { epoch_ns, seed: world.plan.episode.seed, ..Record::default() };
        let past =
            Past { world, position: Position::default(), record, recorder, seen: SeenPaths::new(own_seed.is_some()) };
        let mut runner = Self::without_guests(host, &cluster, folder, mailbox, past)?;
        let Self { host, world, log, seating, folder, .. } = &runner;
        let sandbox_group = host.0.sandbox.sandbox_group()?;

        // Members that start late are launched now too, so that a host that cannot run them says so at once.
        let launch = |(slot, member): (usize, &Member)| {
            let member = &world.plan.episode.members[usize::from(member.record.index)];
            Slot::launch(host, &sandbox_group, log, seating.home, folder, member, slot)
        };
        runner.slots = world.members.iter().enumerate().map(launch).collect::<io::Result<_>>()?;
        runner.pcap = runner.world.plan.episode.pcap.then(|| Pcap::new(&runner.folder, part));
        Ok(runner)
    }

    /// Gives a new part, or a copy, its own peers, core, clock and folder. Guests write their warps to a page of its log.
    pub(super) fn without_guests(
        host: Host,
        cluster: &str,
        folder: PathBuf,
        mailbox: Arc<Mailbox>,
        past: Past,
    ) -> io::Result<Self> {
        let Past { world, position, record, recorder, seen } = past;
        let peers = world.plan.connect(&host, cluster)?;
        let log = WarpLog::create(&folder.join(WARPS_FOLDER), position, host.0.flush_before_resume)?;
        Ok(Self {
            page: Mapped::new(log.page_file())?,
            barrier: world.barrier(&host, position),
            seating: Seating::new(&host),
            upkeep: Upkeep::new(),
            slots: Vec::new(),
            pcap: None,
            turns: Default::default(),
            stops: Default::default(),
            callers: Default::default(),
            spin_wait: Default::default(),
            world,
            record,
            recorder,
            seen,
            host,
            folder,
            mailbox,
            peers,
            log,
        })
    }

    fn run(&mut self, endpoint: &PartEndpoint) -> Flow<std::convert::Infallible> {
        self.seating.sit()?;
        // While time passes at the stock rate, the default slack of 50 µs would make every guest timer that late.
        rustix::thread::set_current_timer_slack(NonZero::new(1)).map_err(io::Error::from)?;
        // A guest wakes this thread just before it sleeps, and preempting it there would cost a third switch.
        lockstep_sandbox::set_preempting(false)?;
        if self.world.plan.is_spread() {
            lockstep_sandbox::shorten_time_slice()?;
        }
        self.set_running(!self.world.control.paused)?;
        self.ask_next_tick();
        loop {
            self.advance(endpoint)?;
        }
    }
}
