//! Setting a part up, and the life of its thread.

use super::{
    Flow, PartRunner, Slot,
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
use lockstep_device::{ClusterPage, Mapped};
use lockstep_episode::Warp;
use lockstep_record::Record;
use lockstep_sandbox::SandboxGroup;
use std::{io, num::NonZero, os::fd::AsFd, path::Path, sync::Arc};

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
    pub(super) fn barrier(&self, host: &Host, start: Position) -> Barrier {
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
    pub(super) fn connect(&self, host: &Host, cluster: &str) -> io::Result<Peers> {
        if self.hosts.len() <= 1 {
            return Ok(Peers::none());
        }
        let network = host.0.network.as_ref().ok_or_else(|| io::Error::other("this agent has no link to others"))?;
        Peers::connect(network, cluster, &self.hosts, self.part.into()).map_err(io::Error::other)
    }
}

/// Makes a part's folder, and in it the warp log, with the page where guests write their own warps.
pub(super) fn create_log(host: &Host, folder: &Path, start: Position) -> io::Result<(WarpLog, Mapped<ClusterPage>)> {
    let log = WarpLog::create(&folder.join(WARPS_FOLDER), start, host.0.flush_before_resume)?;
    let page = Mapped::new(log.page_file())?;
    Ok((log, page))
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
        let (plan, episode) = (&world.plan, &world.plan.episode);
        let peers = plan.connect(&host, &cluster)?;
        let (log, page) = create_log(&host, &folder, Position::default())?;
        let sandbox_group = host.0.sandbox.sandbox_group()?;
        let seating = Seating::new(&host);

        // Members that start late are launched now too, so that a host that cannot run them says so at once.
        let launch = |(slot, member): (usize, &Member)| {
            let member = &episode.members[usize::from(member.record.index)];
            Slot::launch(&host, &sandbox_group, &log, seating.home, &folder, member, slot)
        };
        Ok(Self {
            slots: world.members.iter().enumerate().map(launch).collect::<io::Result<_>>()?,
            barrier: world.barrier(&host, Position::default()),
            pcap: episode.pcap.then(|| Pcap::new(&folder, part)),
            record: Record { epoch_ns, seed: episode.seed, ..Record::default() },
            recorder,
            seen: SeenPaths::new(own_seed.is_some()),
            turns: Default::default(),
            stops: Default::default(),
            callers: Default::default(),
            upkeep: Upkeep::new(),
            seating,
            host,
            world,
            folder,
            mailbox,
            peers,
            spin_wait: Default::default(),
            log,
            page,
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
