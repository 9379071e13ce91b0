//! A shard's state as a snapshot holds it, and whether this host can take it up.

use super::{Past, host_files::HostFiles};
use crate::{
    Error, PartSpec,
    base::{BaseView, as_path},
    replay::{check_cpu, host_register_sets},
    snapshot::unfit,
    stand_ins,
};
use lockstep_device::NEVER;
use lockstep_episode::Member;
use lockstep_record::recording::Piece;
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, sync::Arc};

#[derive(Serialize, Deserialize)]
pub struct Saved {
    past: Past,
    /// Only what the guests have seen of their host's own files.
    host_files: Piece,
    /// Why its own host would no longer have made a continuation of it.
    why_stale: Option<String>,
    /// Its threads' registers are saved in its host's layout.
    register_sets: u32,
}

impl Saved {
    /// The guests see the host through `base`, and a run that began now would see it through `present`.
    pub fn new(mut past: Past, base: &BaseView, present: &BaseView) -> Result<Self, Error> {
        let (mut files, mut host_files) = (HostFiles::new(base.clone(), past.recorded.files), Piece::default());
        files.use_carried();
        let barred = files.fill_in(&mut host_files);
        if let Some(barred) = barred.as_ref().filter(|barred| barred.from_ns < NEVER) {
            return Err(Error::Refused(format!("the cluster cannot be saved, since {}", barred.reason)));
        }
        let why_stale = files.check_same(present, &files.stand_ins).err();
        past.recorded.barred = past.recorded.barred.into_iter().chain(barred).min();
        past.recorded.files = files.seen();
        past.world.plan = Arc::new(past.world.plan.without_host(&past.recorded.submitted));
        Ok(Self { past, host_files, why_stale, register_sets: host_register_sets() })
    }

    pub fn used_host_paths(&self) -> impl Iterator<Item = PathBuf> {
        let fixed = self.host_files.base.iter().filter(|entry| entry.carried.is_none());
        fixed.map(|entry| as_path(&entry.path).to_owned())
    }

    /// The past of the shard that `spec` asks for, on the host that `base` shows.
    pub fn take_up(self, spec: &PartSpec, base: &BaseView, is_continuation: bool) -> Result<Past, Error> {
        let Self { mut past, host_files, why_stale, register_sets } = self;
        let now_ns = past.position.now_ns;
        past.world.plan = Arc::new(spec.place(&past.world.plan).map_err(unfit)?);
        past.check().map_err(|what| unfit(format_args!("no run could have left its {what}")))?;

        let anew = if is_continuation { past.world.late_slots(now_ns) } else { Vec::new() };
        for (slot, member) in past.world.members.iter().enumerate().filter(|(slot, _)| !anew.contains(slot)) {
            let index = usize::from(member.record.index);
            if !is_same_machine(&past.recorded.submitted[index], &spec.submitted[index], past.world.steps_done(slot)) {
                return Err(unfit(format_args!("its {} is not this episode's", member.record.name)));
            }
        }
        past.recorded.members.iter().try_for_each(check_cpu).map_err(unfit)?;
        if register_sets != host_register_sets() {
            return Err(unfit("it was saved on a CPU with other vector registers"));
        }

        let known = past.recorded.files.stand_ins.clone();
        past.recorded.files = past.recorded.files.on_host(&host_files, base)?;
        let new = past.recorded.files.stand_ins.iter().filter(|(path, _)| !known.contains_key(*path));
        new.flat_map(|(path, it)| stand_ins::messages(path, it)).for_each(|message| past.world.tell_all(&message));
        if is_continuation {
            why_stale.map_or_else(|| past.check_continuation(spec, base, base), Err).map_err(unfit)?;
        } else {
            past.check_leads_to(spec.replay.as_deref()).map_err(unfit)?;
            past.recorded.submitted = spec.submitted.clone().into();
            let plan = Arc::make_mut(&mut past.world.plan);
            (plan.episode.members, plan.steered) = (spec.episode.members.clone(), spec.steered);
        }
        Ok(past)
    }
}

fn is_same_machine(saved: &Member, new: &Member, steps: usize) -> bool {
    let traits = |it: &Member| {
        let Member { image, files, .. } = it.machine(steps).clone();
        (it.name.clone(), image, files, it.start_ns, it.strace, it.steps.len() > steps)
    };
    traits(saved) == traits(new)
}
