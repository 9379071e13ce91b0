//! Episodes whose faults and forks count from the moment at which set-up is complete.

use crate::{Episode, Fault};

impl Episode {
    /// The same in cluster time, for a run that is known to complete its set-up then. What would then pass the limit is left out.
    pub fn with_setup_at(mut self, setup_ns: u64) -> Self {
        if !std::mem::take(&mut self.after_setup) {
            return self;
        }
        let limit_ns = self.limit_ns;
        let delay = |faults: &mut Vec<Fault>| {
            faults.iter_mut().for_each(|fault| fault.at_ns += setup_ns);
            faults.retain(|fault| fault.at_ns < limit_ns);
        };
        self.branches.iter_mut().map(|branch| &mut branch.faults).chain([&mut self.faults]).for_each(delay);
        for at_ns in self.as_branch.iter_mut().map(|fork| &mut fork.at_ns).chain(&mut self.fork_at_ns) {
            *at_ns = (*at_ns + setup_ns).min(limit_ns - 1);
        }
        self
    }
}
