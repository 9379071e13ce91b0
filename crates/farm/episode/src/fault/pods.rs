//! `pods`.

use super::{Action, Kind, Target};
use crate::{
    Invalid, Portion, SweepAction,
    file::{Duration, Keys},
    sweep::Draw,
    units::format_duration,
    validate::{check_duration, check_share, require},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MAX_TEXT_BYTES: usize = 1024;

/// A fault for some of the running pods that have these labels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Pods {
    pub action: PodAction,
    /// A selector, as for kubectl.
    pub labels: String,
    /// Without it, all namespaces.
    pub namespace: Option<String>,
    pub pick: Portion,
    /// The labels of the other side, in any namespace. Without it, all but the pod's kubelet.
    pub peers: Option<String>,
    /// What a `link` adds to each packet that the pod sends, or how long a `disk` takes for each flush.
    pub latency_ns: u64,
    pub loss: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum PodAction {
    /// Delete the pod, with its grace period.
    Delete,
    /// Ask to evict it, which a disruption budget can refuse.
    Evict,
    /// Kill its containers' processes.
    Kill,
    /// Stop its containers' processes.
    Freeze,
    /// Drop its packets, but for its kubelet's probes.
    Partition,
    /// Delay or lose its packets.
    Link,
    /// Slow the flushes of its persistent volumes.
    Disk,
    /// Fill its persistent volumes.
    Full,
    /// Drain its node.
    Drain,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PodsTable {
    action: PodAction,
    /// A selector, as for kubectl: "app=db,role!=primary".
    labels: String,
    /// Default: all namespaces.
    namespace: Option<String>,
    /// How many of the pods to hit. Default: one.
    #[serde(default)]
    pick: Portion,
    /// With `partition` or `loss`, the labels of the pods on the other side. Default: all but the pod's kubelet.
    peers: Option<String>,
    /// With `link`, the delay of each packet that the pod sends. With `disk`, the time that each flush takes.
    latency: Option<Duration>,
    /// With `link`, the share of packets that are dropped each way, from 0 to 1.
    #[serde(default)]
    #[schemars(range(min = 0, max = 1))]
    loss: f64,
}

impl PodsTable {
    pub fn read(&self) -> Pods {
        let Self { action, pick, latency, loss, .. } = *self;
        let (labels, namespace, peers) = (self.labels.clone(), self.namespace.clone(), self.peers.clone());
        Pods { action, labels, namespace, pick, peers, latency_ns: latency.map_or(0, |it| it.0), loss }
    }
}

/// Each with its name, and what a sweep calls it.
const ACTIONS: [(PodAction, &str, SweepAction); 9] = [
    (PodAction::Delete, "delete", SweepAction::Delete),
    (PodAction::Evict, "evict", SweepAction::Evict),
    (PodAction::Kill, "kill", SweepAction::Kill),
    (PodAction::Freeze, "freeze", SweepAction::Freeze),
    (PodAction::Partition, "partition", SweepAction::Partition),
    (PodAction::Link, "link", SweepAction::Link),
    (PodAction::Disk, "disk", SweepAction::Disk),
    (PodAction::Full, "full", SweepAction::Full),
    (PodAction::Drain, "drain", SweepAction::Drain),
];

impl PodAction {
    pub fn name(self) -> &'static str {
        ACTIONS[self as usize].1
    }

    pub(crate) fn drawn_as(self) -> SweepAction {
        ACTIONS[self as usize].2
    }

    pub(crate) fn drawn_by(kind: SweepAction) -> Option<Self> {
        ACTIONS.iter().find(|(.., its)| *its == kind).map(|(action, ..)| *action)
    }

    pub(super) fn lasts(self) -> bool {
        !matches!(self, Self::Delete | Self::Evict | Self::Kill)
    }
}

pub fn draw(mut draw: Draw, action: PodAction, pick: Portion) -> Pods {
    let aim = &draw.sweep.aim;
    let mut pods = Pods::plain(action, draw.one_of(&aim.pods[..]).as_str(), aim.namespace.clone());
    pods.pick = pick;
    match action {
        PodAction::Partition if draw.below(2) == 0 => {
            let can_be_peers = Vec::from_iter(aim.pods.iter().filter(|it| pick != Portion::All || **it != pods.labels));
            pods.peers = (!can_be_peers.is_empty()).then(|| draw.one_of(&can_be_peers).to_string());
        }
        PodAction::Link => (pods.latency_ns, pods.loss) = (draw.delay_ns().max(1000), draw.percent(0, 50)),
        PodAction::Disk => pods.latency_ns = draw.delay_ns().max(1000),
        _ => {}
    }
    pods
}

impl Pods {
    pub(crate) fn plain(action: PodAction, labels: &str, namespace: Option<String>) -> Self {
        Self { action, labels: labels.into(), namespace, pick: Portion::One, peers: None, latency_ns: 0, loss: 0.0 }
    }
}

impl Kind for Pods {
    fn name(&self) -> &'static str {
        "pods"
    }

    fn target(&self) -> Option<Target> {
        None
    }

    fn undoing(&self, _: u64) -> Option<Action> {
        None
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(self.action.drawn_as())
    }

    fn write(&self, keys: &mut Keys, _: &[String]) {
        keys.set_table("pods", |pods| {
            pods.set("action", self.action.name());
            pods.set("labels", self.labels.as_str());
            pods.set_some("namespace", self.namespace.clone());
            pods.set_if(self.pick != Portion::One, "pick", self.pick.name());
            pods.set_some("peers", self.peers.clone());
            pods.set_if(self.latency_ns > 0, "latency", format_duration(self.latency_ns));
            pods.set_if(self.loss > 0.0, "loss", self.loss);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        let Self { action, ref labels, ref namespace, ref peers, latency_ns, loss, .. } = *self;
        for text in [labels].into_iter().chain(peers) {
            require!(
                !text.trim().is_empty() && text.len() <= MAX_TEXT_BYTES && !text.contains(char::is_control),
                "pods",
                "the labels are empty, over {MAX_TEXT_BYTES} bytes, or not on one line",
                "write them as for kubectl, such as \"app=db\""
            );
        }
        let is_in_names = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
        require!(
            namespace.iter().all(|name| (1..=63).contains(&name.len()) && name.chars().all(is_in_names)),
            "pods",
            "`namespace` is not a valid name for a namespace",
            "use up to 63 small letters, digits and `-`, or leave it out for all namespaces"
        );
        check_share("pods", "loss", loss).and(check_duration("pods", latency_ns))?;
        let (is_right, takes) = match action {
            PodAction::Link if peers.is_some() => (loss > 0.0 && latency_ns == 0, "`peers` only with `loss` alone"),
            PodAction::Link => (loss > 0.0 || latency_ns > 0, "a `latency`, a `loss` or both"),
            PodAction::Disk => {
                (latency_ns > 0 && loss == 0.0 && peers.is_none(), "a `latency`, and no `loss` or `peers`")
            }
            PodAction::Partition => (latency_ns == 0 && loss == 0.0, "no `latency` or `loss`"),
            _ => (latency_ns == 0 && loss == 0.0 && peers.is_none(), "no `latency`, `loss` or `peers`"),
        };
        let name = action.name();
        require!(is_right, "pods", "the keys of this fault do not fit its action", "`{name}` takes {takes}");
        Ok(())
    }
}
