//! What a run needs of its episode before it is forked.

use crate::{Action, Branch, Episode, Fault};
use std::collections::BTreeMap;

impl Action {
    /// The member whose command it may start again.
    pub fn started_member(&self) -> Option<u16> {
        self.member().filter(|_| self.powers_on() || self.boots_anew() || matches!(self, Self::Relaunch { .. }))
    }
}

impl Episode {
    /// A copy whose size does not grow with its branches' faults. A base run needs only their names, and to know which
    /// members they may start again, so the first branch has one such fault for each of those, and no branch has others.
    pub fn outline(&self) -> Self {
        let mut restarts = BTreeMap::new();
        for fault in self.branches.iter().flat_map(|branch| &branch.faults) {
            for member in fault.started_members() {
                restarts.entry(member).or_insert(fault);
            }
        }
        let mut faults: Vec<Fault> = restarts.into_values().cloned().collect();
        faults.dedup();
        faults.sort_by_key(|fault| fault.at_ns);
        let outline =
            |branch: &Branch| Branch { name: branch.name.clone(), faults: std::mem::take(&mut faults), ..*branch };
        Self {
            name: self.name.clone(),
            members: self.members.clone(),
            faults: self.faults.clone(),
            branches: self.branches.iter().map(outline).collect(),
            zones: self.zones.clone(),
            mute: self.mute.clone(),
            sweeps: self.sweeps.clone(),
            as_branch: self.as_branch.clone(),
            follow: self.follow.clone(),
            cues: self.cues.clone(),
            ..*self
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Branch, Episode, Fault, Member};

    #[test]
    fn an_outline_keeps_branches_names_and_one_restart_of_each_member() {
        let mut episode = Episode::new("e", ["a", "b", "c"].map(|name| Member::new(name, ["run"])).into());
        let faults = |faults: &[(u64, &str)]| -> Vec<_> {
            let action = |line| episode.parse_fault(line).unwrap().remove(0);
            faults.iter().map(|&(at_ns, line)| Fault::new(at_ns, action(line))).collect()
        };
        let branch = |name: &str, faults| Branch { name: name.into(), faults, trunk: 0 };
        let outlined = [branch("x", faults(&[(2, "relaunch = 'b'"), (5, "restart = 'a'")])), branch("y", Vec::new())];
        let x = branch("x", faults(&[(1, "kill = 'c'"), (5, "restart = 'a'")]));
        let y = branch("y", faults(&[(2, "relaunch = 'b'"), (3, "restart = 'a'")]));
        (episode.fork_at_ns, episode.branches) = (Some(1), vec![x, y]);
        assert_eq!(episode.outline(), Episode { branches: outlined.into(), ..episode.clone() });
        assert!(episode.outline().validate().is_ok());
    }
}
