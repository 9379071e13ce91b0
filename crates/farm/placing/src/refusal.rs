//! Why a cluster gets no hosts just now. None of these is a verdict.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Room will come as the queue's own clusters end. Only this keeps room from other batches.
    Full,
    /// It would not fit even then, beside the clusters that clients hold.
    Lacks(Resource),
    /// Other programs hold most of the memory of the hosts that are open to it, and it has run short of the rest.
    Starved,
    /// Fewer hosts than this are open to it, however idle they become.
    TooFewHosts(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Memory,
    Descriptors,
    Processes,
    Cores,
}

impl Resource {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Memory => "memory",
            Self::Descriptors => "open files",
            Self::Processes => "processes",
            Self::Cores => "cores",
        }
    }
}

impl Refusal {
    pub fn describe(self, episode: &str) -> String {
        match self {
            Self::Full => format!("no host has the memory for {episode}"),
            Self::Lacks(resource) => {
                let what = resource.name();
                format!("no host has the {what} for {episode}, beside the clusters that clients have started")
            }
            Self::Starved => format!("{episode} needs memory that other programs, or clients' clusters, hold"),
            Self::TooFewHosts(needed) => format!("{episode} needs {needed} host(s) that are up and have free disk"),
        }
    }
}
