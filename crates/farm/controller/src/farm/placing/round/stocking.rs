//! Planning a batch's shared boots for the whole farm: as many as its episodes need, and before they need them.
//!
//! The other hosts restore the stored base runs. All of this is a hint, since a launch that finds no base run boots.

use super::{Round, queue_of};
use crate::{
    farm::state::{Farm, Supply},
    source::Slot,
};
use itertools::Itertools;
use lockstep_api::{
    ClusterId,
    catalog::{MAX_ALIKE, key_for},
    link::{Prefix, Request, Start},
};
use lockstep_episode::{PrefixKey, limits::BRANCHES_PER_TRUNK};
use std::{collections::HashMap, rc::Rc, time::Instant};

/// Base runs are kept in stock for this many episodes a core, which outlasts a boot. They must all fit in the catalog.
const AHEAD: u32 = 2;
const MOST_AHEAD: u32 = (MAX_ALIKE as u32 - 1) * (BRANCHES_PER_TRUNK - 1);

pub(super) enum Stocked {
    Placed,
    /// It is to wait for a boot or a snapshot that is on its way.
    Coming,
}

/// The open hosts that can restore each other's snapshots.
struct Pool {
    build: String,
    cpu_kind: u64,
    /// With their cores.
    hosts: HashMap<String, u32>,
    cores: u32,
    median_speed: u64,
}

/// What a round has worked out so far.
#[derive(Default)]
pub(super) struct Stocking {
    pools: Option<Rc<[Pool]>>,
    /// One for each pool, by the point and the branches that a job takes of it.
    supplies: HashMap<(PrefixKey, u32), Option<Rc<[Supply]>>>,
}

impl Stocking {
    pub fn cores(&self) -> usize {
        self.pools.iter().flat_map(|pools| &**pools).map(|pool| pool.cores as usize).sum()
    }

    pub fn forget_supplies(&mut self) {
        self.supplies.clear();
    }
}

/// There are none if all agents share one machine's cores.
fn pools(farm: &Farm) -> Rc<[Pool]> {
    let open = || farm.hosts.values().filter(|host| host.is_open());
    if open().map(|host| host.record.agent.machine).all_equal() {
        return Rc::default();
    }
    let alike = open().into_group_map_by(|host| (&host.record.agent.build, host.load.cpu_kind));
    let pools = alike.into_iter().map(|((build, cpu_kind), alike)| {
        let agents = alike.iter().map(|host| &host.record.agent);
        let hosts: HashMap<_, _> = agents.map(|agent| (agent.name.clone(), agent.cores as u32)).collect();
        let median_speed = alike.iter().map(|host| host.load.speed).sorted().nth(alike.len() / 2).unwrap_or(0);
        Pool { build: build.clone(), cpu_kind, cores: hosts.values().sum(), hosts, median_speed }
    });
    pools.collect()
}

impl Round<'_> {
    /// Gives nothing for a job that shares no stored base run with others, or that only lacks room.
    pub(super) fn start_by_stock(&mut self, batch: &str, root: Slot, prefix: &Prefix) -> Option<Stocked> {
        let (key, wanted) = queue_of(self.farm, batch).shared_trunk(prefix)?;
        let pools = self.stocking.pools.get_or_insert_with(|| pools(self.farm)).clone();
        let (warmth, now) = (&self.farm.warmth, Instant::now());
        let supply =
            |pool: &Pool| warmth.supply((prefix, key), &key_for(key, &pool.build, pool.cpu_kind), &pool.hosts, now);
        let supplies = self.stocking.supplies.entry((key, prefix.branches));
        let supplies = supplies.or_insert_with(|| pools.iter().map(supply).collect()).clone()?;
        let (all_cores, booting) = (self.stocking.cores() as u64, self.booting(prefix));
        let is_short = |(pool, supply): &(&Pool, &Supply)| {
            let share = (u64::from(wanted) * u64::from(pool.cores)).div_ceil(all_cores) as u32;
            supply.branches < share.min(AHEAD * pool.cores * prefix.branches).min(MOST_AHEAD)
        };
        let stocks = || pools.iter().zip(&*supplies);
        for (pool, _) in stocks().filter(is_short) {
            // Other cores wait for it, so it has one of the faster hosts if it can.
            let is_free = |host: &str| pool.hosts.contains_key(host) && !booting.contains(host);
            let is_fast = |farm: &Farm, host: &str| farm.hosts[host].load.speed >= pool.median_speed / 20 * 19;
            if self.try_start(batch, root, Start::Boot, false, |farm, host| is_free(host) && is_fast(farm, host))
                || self.try_start(batch, root, Start::Boot, false, |_, host| is_free(host))
                || self.try_start(batch, root, Start::Boot, false, |_, host| pool.hosts.contains_key(host))
            {
                self.send_files_ahead(batch, root, (key, wanted), pool);
                return Some(Stocked::Placed);
            }
        }
        let mut spares = stocks().filter_map(|(pool, supply)| Some((pool, supply.spare?))).peekable();
        let has_spare = spares.peek().is_some();
        // A host's cores all wait for its first base run, so a second would only hold that one up.
        let restores = |(pool, boot): (&Pool, ClusterId), round: &mut Self| {
            round.try_start(batch, root, Start::Stored(boot), false, |farm, host| {
                pool.hosts.contains_key(host) && !farm.warmth.is_restoring(host, key)
            })
        };
        if self.copy_kept_trunk(batch, root, prefix, &booting) || spares.any(|spare| restores(spare, self)) {
            return Some(Stocked::Placed);
        }
        let is_coming = match has_spare {
            true => self.farm.warmth.has_restores() && self.plan.room.has_free_core(),
            false => stocks().any(|(_, supply)| supply.is_growing && supply.branches > 0),
        };
        is_coming.then_some(Stocked::Coming)
    }

    /// Has the hosts that will restore a boot's base run fetch its files meanwhile. One that fails is heard of at its launch.
    fn send_files_ahead(&mut self, batch: &str, root: Slot, (key, wanted): (PrefixKey, u32), pool: &Pool) {
        let queue = self.queue(batch);
        if !queue.sent_ahead.insert(key) {
            return;
        }
        let episode = queue.open(root).expect("it was just placed").job.episode.clone();
        // Among idle hosts, placing also goes by their names.
        let needed = (AHEAD * wanted).div_ceil(pool.cores / pool.hosts.len() as u32) as usize;
        for host in pool.hosts.keys().sorted().take(needed) {
            let fetch = self.farm.call_host(host, ClusterId(0), Request::Fetch(Box::new(episode.outline())));
            self.leader.spawn(async { drop(fetch.await) });
        }
    }
}
