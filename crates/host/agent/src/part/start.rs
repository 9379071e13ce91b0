//! Setting a shard up, and the life of its thread.

use super::{
    Books, Callers, Flow, PartRunner, Peering, Turns, Upkeep,
    books::Past,
    handle::{Mailbox, PartEndpoint},
};
use crate::{Host, PartSpec, State, base::BaseView};
use lockstep_record::Record;
use lockstep_world::{Ending, Plan, World};
use std::{io, path::PathBuf, sync::Arc, time::Duration};

/// Starts the thread of a shard, which `make` builds there.
pub(crate) fn spawn(
    endpoint: PartEndpoint,
    make: impl FnOnce(Arc<Mailbox>) -> Flow<PartRunner> + Send + 'static,
) -> io::Result<()> {
    let life = move || match make(endpoint.mailbox.clone()) {
        Ok(mut runner) => {
            let Err(ending) = runner.run(&endpoint);
            runner.end(ending, &endpoint);
        }
        Err(Ending { outcome, cause, reason, .. }) => {
            endpoint.state.send_replace(State::Ended(Box::new(Record {
                outcome: Some(outcome),
                cause,
                reason,
                ..Record::default()
            })));
        }
    };
    std::thread::Builder::new().name("cluster".to_owned()).spawn(life).map(drop)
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
        world.tell_all(&host.0.telltales.message());
        // A view may be made just now, and what is made after the run has begun counts as changed.
        let base = host.0.digests.view()?;
        let past = Past::new(&cluster, world, submitted);
        let peering = Peering::connect(&host, &cluster, &past.world.plan, Duration::ZERO)?;
        let mut runner = Self::without_guests(host, peering, &mailbox, past, base, folder)?;
        replay.into_iter().for_each(|replay| runner.books.recorder.follow(&mut runner.books.world, replay, 0));
        let Self { host, books, turns, .. } = &mut runner;
        let (episode, has) = (&books.world.plan.episode, turns.seating.own_cores);
        let asked = episode.cores.filter(|_| has < episode.claimed_cores() && !books.recorder.is_following());
        if let Some((first, asked)) = books.world.members.first_mut().zip(asked) {
            first.add_notice(0, &format!("the episode asks for {asked} cores, and its host has only {has}"));
        }
        let group = host.0.sandbox.sandbox_group_for(books.world.members.len())?;
        // Members that start late are launched now too, so that a host that cannot run them says so at once.
        let launch = |slot| turns.launch(host, &group, books, slot);
        turns.slots = (0..books.world.members.len()).map(launch).collect::<io::Result<_>>()?;
        (0..turns.slots.len()).try_for_each(|slot| turns.take_in_surveys(host, &mut books.world, slot))?;
        Ok(runner)
    }

    /// Gives a new shard, or a copy, its own core, clock and log.
    pub(super) fn without_guests(
        host: Host,
        peering: Peering,
        mailbox: &Arc<Mailbox>,
        past: Past,
        base: BaseView,
        folder: PathBuf,
    ) -> io::Result<Self> {
        let books = Books::new(&host, mailbox, past, base, folder)?;
        let turns = Turns::new(&host, mailbox, &books)?;
        Ok(Self { host, books, turns, peering, upkeep: Upkeep::new(mailbox), callers: Callers::default() })
    }
}
