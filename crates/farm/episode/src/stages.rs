//! Members that run steps before their own commands, and the stages of a run that those leave for other episodes.

use crate::{Episode, Invalid, Member, SharedPoint, prefix::Past};
use serde::{Deserialize, Serialize};

const MAX_STEPS: usize = 100;

/// A machine that stands in a member's place until its command has exited with 0. Nothing of it reaches the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// It has the member's name. The member alone says when it starts, and what becomes of its output and its end.
    #[cfg_attr(feature = "openapi", schema(no_recursion))]
    pub machine: Member,
    /// Otherwise every run runs it, and so all that follows.
    pub is_kept: bool,
}

impl Member {
    /// Those of its steps, and then its own.
    pub fn machines(&self) -> impl Iterator<Item = &Self> + Clone {
        self.steps.iter().map(|step| &step.machine).chain([self])
    }

    /// The one that runs after so many steps.
    pub fn machine(&self, steps: usize) -> &Self {
        self.steps.get(steps).map_or(self, |step| &step.machine)
    }

    pub fn machine_mut(&mut self, steps: usize) -> &mut Self {
        if steps < self.steps.len() { &mut self.steps[steps].machine } else { self }
    }
}

impl Episode {
    /// Those of all its members.
    pub fn machines(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().flat_map(Member::machines)
    }

    /// For each of those, its member's index and the number of steps before it.
    pub fn machine_places(&self) -> Vec<(usize, usize)> {
        let places = |(index, member): (usize, &Member)| (0..=member.steps.len()).map(move |steps| (index, steps));
        self.members.iter().enumerate().flat_map(places).collect()
    }

    /// The index of the member whose steps leave stages.
    pub fn staged_member(&self) -> Option<usize> {
        self.members.iter().position(|member| member.has_stages)
    }

    /// The stages of one of its base runs, in order: just before that member's start, and after each step that is kept.
    ///
    /// They come before set-up is complete, and so before all its faults and forks.
    pub fn stage_points(&self, trunk: u16) -> Vec<SharedPoint> {
        // Other hosts could not follow a base run that took its own seed on its way to a later fork.
        let forks_late = !self.branches.is_empty() && self.fork_at_ns != Some(0);
        let is_own = !self.after_setup || forks_late || self.follow.is_some();
        let Some(staged) = self.staged_member().filter(|_| !is_own) else { return Vec::new() };
        let Member { start_ns, ref steps, output_bytes, strace, .. } = self.members[staged];
        let boot = Self {
            after_setup: false,
            fork_at_ns: Some(start_ns),
            faults: Vec::new(),
            branches: Vec::new(),
            as_branch: Vec::new(),
            ..self.outline()
        };
        let Some(past) = Past::of(&boot) else { return Vec::new() };
        let mut others = boot.members;
        others.remove(staged);
        let point = |done: usize| {
            let since_boot = (done > 0).then(|| (&others, &steps[..done], output_bytes, strace));
            let key = past.key(start_ns, ("stage", trunk, staged, since_boot));
            SharedPoint { at_ns: start_ns + done as u64, key, takers: None, steps: Some(done as u16) }
        };
        (usize::from(start_ns == 0)..=steps.iter().take_while(|step| step.is_kept).count()).map(point).collect()
    }

    pub(crate) fn check_steps(&self, member: &Member) -> Result<(), Invalid> {
        let name = &member.name;
        let refuse = |key, message: String, help: &str| Err(Invalid::new(key, message, help));
        let is_plain = |it: &Member| it.name == *name && it.steps.is_empty() && it.service.is_none();
        if member.steps.len() > MAX_STEPS {
            refuse("step", format!("{name} has over {MAX_STEPS} steps"), "join some of them")
        } else if !member.steps.iter().all(|step| is_plain(&step.machine) && member.service.is_none()) {
            refuse("step", format!("a step of {name} is no plain member of that name"), "give it the member's `name`")
        } else if member.has_stages && self.members.iter().filter(|it| it.has_stages).count() > 1 {
            refuse("stages", format!("{name} is not the only member with `stages`"), "keep that key for one")
        } else {
            member.steps.iter().try_for_each(|step| step.machine.check_rules())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Branch, Fault, GuestFile, Source};

    fn episode(change: impl FnOnce(&mut Episode)) -> Episode {
        let step = |word| Step { machine: Member::new("test", [word]), is_kept: true };
        let late = |name| Member { start_ns: 10, ..Member::new(name, [name]) };
        let test = Member { steps: ["one", "two"].map(step).into(), has_stages: true, ..late("test") };
        let mut episode = Episode::new("e", vec![Member::new("node", ["node"]), late("registry"), test]);
        (episode.after_setup, episode.fork_at_ns) = (true, Some(0));
        change(&mut episode);
        episode
    }

    fn file() -> GuestFile {
        GuestFile { path: "/f".into(), source: Source::Stored("digest".into()) }
    }

    #[test]
    fn a_change_leaves_just_the_stages_before_it() {
        type Change = fn(&mut Episode);
        let changes: [(usize, Change); 17] = [
            (0, |it| it.seed = Some(1)),
            (0, |it| it.guest_faults = true),
            (0, |it| it.after_setup = false),
            (0, |it| it.members[0].files.push(file())),
            (0, |it| it.members[2].start_ns += 1),
            (1, |it| it.members[1].files.push(file())),
            (1, |it| it.members[2].strace = true),
            (1, |it| it.members[2].steps.clear()),
            (1, |it| it.members[2].steps[0].is_kept = false),
            (1, |it| it.members[2].steps.swap(0, 1)),
            (2, |it| it.members[2].steps[1].machine.files.push(file())),
            (2, |it| it.members[2].steps[1].machine.cpus += 1),
            (3, |it| it.members[2].steps.extend_from_within(..1)),
            (3, |it| it.members[2].files.push(file())),
            (3, |it| it.limit_ns += 1),
            (3, |it| it.faults.push(Fault::new(0, Action::Heal))),
            (3, |it| it.branches.push(Branch { name: "b".into(), faults: Vec::new(), trunk: 0 })),
        ];
        let before = episode(|_| {}).stage_points(0);
        for (nth, (left, change)) in changes.into_iter().enumerate() {
            let after = episode(change).stage_points(0);
            assert!(before.iter().filter(|point| after.contains(point)).eq(&before[..left]), "change {nth}");
        }
        assert!(episode(|_| {}).stage_points(1).iter().all(|point| !before.contains(point)));
    }
}
