//! `link`.

use super::{Action, Kind, Target, either_share};
use crate::{
    Invalid, SweepAction,
    file::{At, Duration, Keys, Names, Problem, Rate},
    limits::{MAX_CAP_BYTES, MAX_DURATION_NS},
    sweep::Draw,
    units::{format_duration, format_rate},
    validate::{check_duration, check_share, require},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// From the least that every IPv4 host takes, to the largest packet.
const MTUS: std::ops::RangeInclusive<u16> = 576..=u16::MAX;
/// Those of IPv6's least, of WireGuard, of VXLAN and of PPPoE.
const DRAWN_MTUS: [u16; 4] = [1280, 1420, 1450, 1492];

/// The conditions of one direction between two members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub from: u16,
    pub to: u16,
    pub latency_ns: u64,
    /// The share of packets that are dropped, from 0 to 1.
    pub loss: f64,
    /// Each packet takes up to this much longer, so packets may pass each other.
    #[serde(default)]
    pub jitter_ns: u64,
    /// The share of packets that arrive twice, from 0 to 1.
    #[serde(default)]
    pub duplicate: f64,
    /// Without it, there is no limit.
    #[serde(default)]
    pub bits_per_second: Option<u64>,
    /// A larger packet is dropped, unless it may be cut into fragments. Its sender gets an ICMP error.
    #[serde(default)]
    pub mtu: Option<u16>,
    /// Its sender gets no such error.
    #[serde(default)]
    pub black_hole: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkTable {
    from: At<String>,
    to: At<String>,
    /// The one-way delay. Default: none.
    latency: Option<Duration>,
    /// The share of packets that are dropped, from 0 to 1.
    #[serde(default)]
    #[schemars(range(min = 0, max = 1))]
    loss: f64,
    /// Each packet takes up to this much longer, so packets may pass each other. Default: none.
    jitter: Option<Duration>,
    /// The share of packets that arrive twice, from 0 to 1.
    #[serde(default)]
    #[schemars(range(min = 0, max = 1))]
    duplicate: f64,
    /// Default: no limit.
    bandwidth: Option<Rate>,
    /// The largest packet, in bytes. The sender of a larger one gets an ICMP error. Default: no limit.
    #[schemars(range(min = 576))]
    mtu: Option<u16>,
    /// With `mtu`, the sender gets no error.
    #[serde(default)]
    black_hole: bool,
}

impl LinkTable {
    pub fn read(&self, names: &Names) -> Result<Vec<Action>, Problem> {
        let [latency_ns, jitter_ns] = [self.latency, self.jitter].map(|time| time.map_or(0, |time| time.0));
        let (loss, duplicate, bits_per_second) = (self.loss, self.duplicate, self.bandwidth.map(|rate| rate.0));
        let (mtu, black_hole) = (self.mtu, self.black_hole);
        let mut links = Vec::new();
        for from in names.many(std::slice::from_ref(&self.from))? {
            let one = |to| {
                Action::Link(Link {
                    from,
                    to,
                    latency_ns,
                    loss,
                    jitter_ns,
                    duplicate,
                    bits_per_second,
                    mtu,
                    black_hole,
                })
            };
            links.extend(names.each(&self.to, one)?);
        }
        // A lone link from a member to itself is a mistake, and stays to be refused.
        if links.len() > 1 {
            links.retain(|link| !matches!(link, Action::Link(link) if link.from == link.to));
        }
        Ok(links)
    }
}

/// Its latency is what it adds to that of the episode.
pub fn draw(mut draw: Draw) -> Action {
    let mut link = Link::sound(draw.member, *draw.one_of(&draw.others()), 0);
    match draw.kind {
        SweepAction::Jitter => link.jitter_ns = draw.delay_ns().max(1000),
        SweepAction::Duplicate => link.duplicate = draw.percent(1, 100),
        SweepAction::Bandwidth => link.bits_per_second = Some(16_000 << draw.below(10)),
        SweepAction::Mtu | SweepAction::BlackHole => {
            (link.mtu, link.black_hole) = (Some(*draw.one_of(&DRAWN_MTUS)), draw.kind == SweepAction::BlackHole)
        }
        _ => (link.latency_ns, link.loss) = (draw.delay_ns().max(1000), draw.percent(0, 50)),
    }
    Action::Link(link)
}

impl Link {
    pub fn sound(from: u16, to: u16, latency_ns: u64) -> Self {
        Self {
            from,
            to,
            latency_ns,
            loss: 0.0,
            jitter_ns: 0,
            duplicate: 0.0,
            bits_per_second: None,
            mtu: None,
            black_hole: false,
        }
    }

    /// Which of its conditions are worse than those of a healthy link with this latency.
    pub(super) fn flaws(&self, latency_ns: u64) -> [bool; 6] {
        let Self { loss, jitter_ns, duplicate, bits_per_second, .. } = *self;
        [
            self.latency_ns > latency_ns,
            loss > 0.0,
            jitter_ns > 0,
            duplicate > 0.0,
            bits_per_second.is_some(),
            self.mtu.is_some(),
        ]
    }

    /// As if packets went through both.
    pub(super) fn plus(self, added: &Self) -> Self {
        let narrow = [&self, added].into_iter().filter(|it| it.mtu.is_some()).min_by_key(|it| (it.mtu, !it.black_hole));
        Self {
            mtu: narrow.and_then(|it| it.mtu),
            black_hole: narrow.is_some_and(|it| it.black_hole),
            latency_ns: (self.latency_ns + added.latency_ns).min(MAX_DURATION_NS),
            loss: either_share(self.loss, added.loss),
            jitter_ns: (self.jitter_ns + added.jitter_ns).min(MAX_DURATION_NS),
            duplicate: either_share(self.duplicate, added.duplicate),
            bits_per_second: self.bits_per_second.into_iter().chain(added.bits_per_second).min(),
            ..self
        }
    }
}

impl Kind for Link {
    fn name(&self) -> &'static str {
        "link"
    }

    fn write(&self, keys: &mut Keys, members: &[String]) {
        keys.set_table("link", |link| {
            link.set_member("from", self.from, members);
            link.set_member("to", self.to, members);
            link.set("latency", format_duration(self.latency_ns));
            link.set("loss", self.loss);
            link.set_if(self.jitter_ns > 0, "jitter", format_duration(self.jitter_ns));
            link.set_if(self.duplicate > 0.0, "duplicate", self.duplicate);
            link.set_some("bandwidth", self.bits_per_second.map(format_rate));
            link.set_some("mtu", self.mtu.map(i64::from));
            link.set_if(self.black_hole, "black_hole", true);
        });
    }

    fn check(&self) -> Result<(), Invalid> {
        let Self { from, to, latency_ns, loss, jitter_ns, duplicate, bits_per_second, mtu, black_hole } = *self;
        require!(mtu.is_none_or(|mtu| MTUS.contains(&mtu)), "link", "`mtu` is too small", "use 576 or more");
        require!(mtu.is_some() || !black_hole, "link", "`black_hole` needs an `mtu`", "add one such as mtu = 1400");
        require!(from != to, "link", "a link joins a member to itself", "name two members in `from` and `to`");
        require!(
            bits_per_second != Some(0),
            "link",
            "`bandwidth` is zero",
            "use loss = 1 to drop all of the link's packets"
        );
        require!(bits_per_second <= Some(MAX_CAP_BYTES), "link", "`bandwidth` is too high", "use up to 1000Gbit/s");
        check_share("link", "loss", loss)?;
        check_share("link", "duplicate", duplicate)?;
        check_duration("link", latency_ns.max(jitter_ns))
    }

    fn target(&self) -> Option<Target> {
        Some(Target::Link(self.from, self.to))
    }

    fn undoing(&self, latency_ns: u64) -> Option<Action> {
        Some(Action::Link(Self::sound(self.from, self.to, latency_ns)))
    }

    fn drawn_as(&self) -> Option<SweepAction> {
        Some(match self {
            Self { black_hole: true, .. } => SweepAction::BlackHole,
            Self { mtu: Some(_), .. } => SweepAction::Mtu,
            Self { jitter_ns: 1.., .. } => SweepAction::Jitter,
            _ if self.duplicate > 0.0 => SweepAction::Duplicate,
            Self { bits_per_second: Some(_), .. } => SweepAction::Bandwidth,
            _ => SweepAction::Link,
        })
    }
}
