//! What a member's kernel is told of its service as it boots.

use super::World;
use lockstep_device::{
    ToGuest,
    service::{self as device, Addressing, Overrides},
};
use lockstep_episode::{
    Attachment, BRIDGE_NETWORK, Episode, HealthCheck, Hook, Member, Mount, Signal, VOLUMES_FOLDER, member_address,
    plain_path,
};
use std::collections::BTreeSet;

/// `RLIMIT_NOFILE` as Docker leaves it.
const OPEN_FILES: (u32, [u64; 2]) = (7, [1 << 20; 2]);
/// For all of a member's mounts together.
const MAX_PARTS_BYTES: usize = 32 << 10;

impl World {
    /// A service that is killed before its start still has its part in the volumes that it shares. So its kernel is
    /// powered for an instant, in which nothing runs.
    pub(in super::super) fn join_volumes(&mut self, slot: usize, at_ns: u64) {
        let mut boot = Box::new(self.boot_of(slot, at_ns));
        if boot.service.mounts.iter().any(|mount| mount.shared.is_some()) {
            (boot.service.is_held, boot.service.sends_news, boot.follow) = (true, false, Vec::new());
            self.members[slot].inbox.push(at_ns, &ToGuest::PowerOn(boot));
        }
    }

    pub(in super::super) fn service_boot(&self, index: u16) -> device::Service {
        let episode = &self.plan.episode;
        let plain = device::Service {
            addressing: episode.members.iter().any(|it| it.service.is_some()).then(|| addressing(episode, index)),
            sends_news: self.services.are_used(),
            moves: self.moves(),
            ..Default::default()
        };
        let member = &episode.members[usize::from(index)];
        let Some(service) = &member.service else { return plain };
        let mount =
            |Mount { path, volume, subpath, remakes_subpath, options, read_only, copies_image, spared, .. }| {
                let mut volumes = (0..).zip(&self.services.volumes);
                let shared = volumes.find(|(_, (name, _))| Some(name) == volume.as_ref());
                let shared = shared.map(|(volume, (name, sharers))| device::Sharing {
                    volume,
                    is_urgent: episode.is_collected_by_another(name, member),
                    turn: sharers.iter().take_while(|other| **other != index).count() as u16,
                    is_last: sharers.last() == Some(&index),
                });
                let others = episode.members.iter().filter(|other| shared.is_some() && other.name != member.name);
                let others = others.flat_map(Member::mounts).filter(|other| other.volume == volume);
                let others_parts = parts(others, MAX_PARTS_BYTES / service.mounts.len());
                let folder = volume.map(|name| format!("{VOLUMES_FOLDER}/{name}"));
                device::Mount {
                    path,
                    folder,
                    shared,
                    others_parts,
                    subpath,
                    remakes_subpath,
                    options,
                    read_only,
                    copies_image,
                    is_spared: spared,
                }
            };
        let mut mounts = Vec::from_iter(service.mounts.iter().cloned().map(mount));
        // Docker's order. By name, a mount at `/var/run` would follow its link and hide one at `/run/secrets/a`.
        mounts.sort_by_key(|mount| std::path::Path::new(&mount.path).components().count());
        let hook = |Hook { command, user, working_dir, env, is_privileged }| {
            let env = env.iter().map(|(name, value)| format!("{name}={value}")).collect();
            (command, Overrides { user, working_dir, env, is_privileged })
        };
        let limits = service.limits.iter().map(|it| (it.resource, [it.soft, it.hard].map(i64::cast_unsigned)));
        let check @ HealthCheck { interval_ns, timeout_ns, start_period_ns, start_interval_ns, retries, .. } =
            service.health_check.or(&HealthCheck::DEFAULT);
        let health_check = |command| device::HealthCheck {
            command,
            interval_ns,
            timeout_ns,
            start_period_ns,
            start_interval_ns,
            retries,
        };
        device::Service {
            is_container: true,
            hostname: service.hostname.clone(),
            absent: self.absent_for(index),
            mounts,
            owners: service.owners.clone().into_iter().collect(),
            followed_links: self.followed_links(member),
            read_only: service.read_only,
            resolver: service.resolver.iter().map(|line| line.clone() + "\n").collect(),
            sysctls: service.sysctls.iter().map(|(name, value)| (name.replace('.', "/"), value.clone())).collect(),
            dropped_capabilities: service.dropped_capabilities.iter().fold(0, |bits, number| bits | 1 << number),
            no_new_privileges: service.no_new_privileges,
            groups: service.groups.clone(),
            limits: [OPEN_FILES].into_iter().chain(limits).collect(),
            stdin_open: service.stdin_open,
            health_check: check.command().map(health_check),
            post_start: service.post_start.iter().cloned().map(hook).collect(),
            stop_signal: episode.container(index).map(|it| it.stop_signal.unwrap_or(Signal::TERM.number())),
            is_held: !self.life(index).is_running(),
            ..plain
        }
    }
}

/// The parts of a volume that these mounts show. If a boot has no room for them, all of it counts.
fn parts<'a>(mounts: impl Iterator<Item = &'a Mount>, room_bytes: usize) -> Vec<String> {
    let parts = BTreeSet::from_iter(mounts.map(|mount| plain_path(&mount.subpath)));
    let fit = parts.iter().map(String::len).sum::<usize>() <= room_bytes;
    if fit { parts.into_iter().collect() } else { vec!["/".to_owned()] }
}

/// Services reach each other on the networks that they share. A plain member reaches all, and all reach it.
fn addressing(episode: &Episode, index: u16) -> Addressing {
    let own = &episode.members[usize::from(index)];
    let attachments = |(index, member): (u16, &Member)| match &member.service {
        Some(service) => service.networks.clone(),
        None => {
            let (address, names) = (member_address(index), vec![member.name.clone()]);
            vec![Attachment { network: String::new(), address, prefix: 16, names }]
        }
    };
    let all = Vec::from_iter((0..).zip(&episode.members).map(attachments));
    let is_reached = |it: &&Attachment| {
        own.service.is_none() || own.networks().iter().any(|own| it.network.is_empty() || own.network == it.network)
    };
    let names = |member: &Member, attachment: &Attachment| {
        let Some(service) = &own.service else { return attachment.names.clone() };
        let (its, others): (Vec<_>, _) = service.links.iter().partition(|(_, targets)| targets.contains(&member.name));
        let is_known = |name: &&String| {
            attachment.network != BRIDGE_NETWORK && !others.iter().any(|(alias, _)| alias.eq_ignore_ascii_case(name))
        };
        attachment.names.iter().filter(is_known).chain(its.iter().map(|(alias, _)| *alias)).cloned().collect()
    };
    let reached = episode.members.iter().zip(&all).flat_map(|(member, its)| {
        its.iter().filter(is_reached).map(move |it| (it.address, it.network.clone(), names(member, it)))
    });
    let own_lines = all[usize::from(index)].iter().map(|it| format!("{}\t{}", it.address, own.hostname()));
    let lines = own.service.iter().flat_map(|service| service.extra_hosts.clone()).chain(own_lines);
    Addressing {
        members: all.iter().map(|its| its.iter().map(|it| (it.address, it.prefix)).collect()).collect(),
        names: reached.collect(),
        hosts: lines.map(|line| line + "\n").collect(),
    }
}
