//! The evidence that a fault may wait for.

use lockstep_device::{Delay, DiskRequest, names::LookupFlaw};
use lockstep_episode::{Action, Disk, Lookup};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// Its member's kernel has found the process or the file.
    Answer,
    /// The members that it names have started while it is in force.
    Start,
    /// It has dropped a packet.
    Packet,
    /// Its member's processes have all ended.
    Stop,
    PowerOff,
    /// A request has met this key.
    Request(DiskKey),
    /// The members that it names have been up together while it is in force.
    Up,
    /// What its member's kernel said that it waits for has come.
    End(Delay),
    /// The answer to a lookup has been changed in this way.
    Lookup(LookupFlaw),
    /// Nothing satisfies it. This key acts on requests that the disk serves, and the same fault stalls them all.
    Unstalled(DiskKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskKey {
    Flush,
    Full,
    Fail,
    Read,
    Write,
    FailReads,
    Stall,
    ReadOnly,
}

impl Need {
    pub fn of_disk(disk: &Disk) -> Vec<Self> {
        use DiskKey::*;
        let Disk { member: _, flush_ns, full, fail, read_ns, write_ns, fail_reads, stall, read_only, path: _ } = *disk;
        let keys = [
            (Flush, flush_ns > 0),
            // A write that always fails never comes to need room.
            (Full, full && fail < 1.0),
            (Fail, fail > 0.0),
            (Read, read_ns > 0),
            (Write, write_ns > 0),
            (FailReads, fail_reads > 0.0),
            (Stall, stall),
            (ReadOnly, read_only),
        ];
        let need = |key| match key {
            Flush | Fail | Read | Write | FailReads if stall => Self::Unstalled(key),
            _ => Self::Request(key),
        };
        keys.into_iter().filter_map(|(key, is_set)| is_set.then_some(key)).map(need).collect()
    }

    pub fn of_lookup(&Lookup { member: _, delay_ns, error, stale }: &Lookup) -> Vec<Self> {
        let flaws =
            [(LookupFlaw::Delay, delay_ns > 0), (LookupFlaw::Error, error.is_some()), (LookupFlaw::Stale, stale)];
        flaws.into_iter().filter_map(|(flaw, is_set)| is_set.then_some(Self::Lookup(flaw))).collect()
    }

    pub(super) fn is_met_by(self, request: DiskRequest) -> bool {
        use DiskRequest::*;
        let Self::Request(key) = self else { return false };
        match key {
            DiskKey::Flush => request == Flush,
            DiskKey::Full => request == Room,
            DiskKey::Fail => matches!(request, Change | Flush),
            DiskKey::Read | DiskKey::FailReads => request == Read,
            DiskKey::Write => matches!(request, Write | Flush),
            DiskKey::Stall => !matches!(request, Room | Modify),
            DiskKey::ReadOnly => request == Modify,
        }
    }

    /// Whether a request on a shared volume might have met it on a disk.
    pub(super) fn is_evaded_by(self, request: DiskRequest) -> bool {
        self.is_met_by(request) || (self, request) == (Self::Request(DiskKey::Full), DiskRequest::Change)
    }

    /// Records store it.
    pub(super) fn name(self) -> String {
        match self {
            Self::Request(key) | Self::Unstalled(key) => lockstep_api::word(key),
            Self::Packet => lockstep_record::UnmetNeed::PACKET.to_owned(),
            Self::End(delay) => format!("{delay:?}").to_lowercase(),
            Self::Lookup(flaw) => format!("{flaw:?}").to_lowercase(),
            other => format!("{other:?}").to_lowercase(),
        }
    }

    /// What became of a fault that went without it, and what to change.
    pub(super) fn lack(self, action: &Action) -> String {
        match self {
            Self::Answer => "got no answer from its member's kernel: run it again".to_owned(),
            Self::Start => "did nothing, since a member had yet to start: move it later".to_owned(),
            Self::Up => "did nothing, since a member was down for as long as it lasted: check its time".to_owned(),
            Self::Packet => match action.plain() {
                Action::Partition(it) if it.port.is_some() => {
                    "did nothing, since no packet of that port crossed it: check the `port`"
                }
                Action::Partition(it) if it.protocol.is_some() => {
                    "did nothing, since no packet of that protocol crossed it: check the `protocol`"
                }
                Action::Partition(_) => "did nothing, since it had no packet to refuse: check its sides and time",
                _ => "did nothing, since no packet was too large for it: check the `mtu` and the direction",
            }
            .to_owned(),
            Self::Lookup(LookupFlaw::Stale) => {
                "did nothing, since no name that the member looked up had changed: make it last over a `readdress`"
                    .to_owned()
            }
            Self::Lookup(_) => {
                "did nothing, since the member got no answer from a name server: make it last longer".to_owned()
            }
            Self::End(Delay::Launch) => {
                "had not started the command again, since a freeze or the disk held it up: end that sooner".to_owned()
            }
            Self::End(Delay::Thaw) => "was never delivered, since the member stayed frozen: thaw it".to_owned(),
            Self::Stop | Self::PowerOff => {
                format!("had not ended its {} by the verdict: lower its `grace`, make the run longer", action.name())
            }
            Self::Unstalled(key) => {
                let key = lockstep_api::word(key);
                format!(
                    "did nothing with its `{key}`, since a stalled disk serves no request: give `stall` a fault of its own"
                )
            }
            Self::Request(key) => {
                let cache = if self.is_met_by(DiskRequest::Read) { "; what is cached is not read from it" } else { "" };
                let key = lockstep_api::word(key);
                let disk = if matches!(action.plain(), Action::Disk(Disk { path: Some(_), .. })) {
                    "that path"
                } else {
                    "the disk"
                };
                format!(
                    "did nothing, since {disk} had no such request as its `{key}` needs{cache}: make it last longer"
                )
            }
        }
    }
}
