//! What hosts send each other. Each pair needs one ordered, lossless stream.

use crate::{Local, Packet, Stop, Warp, protocol::Shares};
use serde::{Deserialize, Serialize};

/// What one host has for another after a step. Its contents are the barrier's own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    pub(crate) letter: Letter,
    pub(crate) timing: Timing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Letter {
    /// How many rounds its sender has ended. It may overtake those rounds' ballots, which come by other streams.
    pub rounds: u64,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Body {
    /// From the token's holder. It wakes a host, which must answer with a vote.
    Grant(News, Grant),
    Vote(Vote),
    /// The right to decide. It moves only while every vote is in.
    Token(News, Token),
    /// To every host, since any may have the token by now: the sender wants a grant, for this many times in all.
    Wish(u64),
    /// From the holder to every other host: a round begins. If the cluster has come to stops, it is every host's.
    Copy(News, Token, Vec<Stop>),
    /// A vote in a round, to every host.
    Ballot {
        vote: Vote,
        needs_holder: bool,
    },
    /// From the holder: take in the quiet acknowledgements that have arrived, and answer with `Noted`.
    Errand(News, Window),
    /// With the number of the errand's news.
    Noted(u64, Local),
}

impl Body {
    /// Whether the cluster's time may be waiting for it.
    pub fn is_awaited(&self) -> bool {
        !matches!(self, Self::Wish(_) | Self::Errand(..) | Self::Noted(..))
    }

    pub fn news(&self) -> Option<&News> {
        match self {
            Self::Grant(news, _) | Self::Token(news, _) | Self::Copy(news, ..) | Self::Errand(news, _) => Some(news),
            Self::Vote(_) | Self::Wish(_) | Self::Ballot { .. } | Self::Noted(..) => None,
        }
    }
}

/// What a host has missed since its vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct News {
    /// They are taken in order, since the next holder's can overtake an errand.
    pub number: u64,
    pub warps: Vec<Warp>,
    pub now_ns: u64,
    /// Every host has logged the warps up to this one.
    pub common_seq: u64,
    pub packets: Vec<Packet>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub window: Window,
    /// Those that the cluster has just come to.
    pub stops: Vec<Stop>,
}

/// What a host may do: all that is due before `limit_ns`, if it needs no warp to get there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Window {
    pub limit_ns: u64,
    /// No warp is needed to reach this time.
    pub covered_ns: u64,
}

/// A host has done all that its grant allowed. It does nothing more until the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub now_ns: u64,
    /// Of its progress.
    pub shares: Shares,
    pub local: Local,
    pub wishes: u64,
    /// With the host that each is for.
    pub packets: Vec<(usize, Packet)>,
    pub asks: Vec<Stop>,
}

/// All that the holder knows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Token {
    pub hosts: Vec<Standing>,
    /// The stops to come, earliest first.
    pub schedule: Vec<Stop>,
}

/// What the holder knows of one host.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// Its last vote. While it is awake, `due_ns` is the earliest that it can act.
    pub local: Local,
    /// The limit of a grant that it has yet to answer.
    pub granted_ns: Option<u64>,
    /// The last warp that it has been sent.
    pub seq: u64,
    /// The number of the last news that it has been sent.
    pub news: u64,
    /// How many of its wishes its last vote met.
    pub wishes: u64,
    /// It has neither answered its last errand to a holder, nor been called since.
    pub on_errand: bool,
    /// Those that it has yet to be sent, and their size.
    pub packets: Vec<Packet>,
    pub packet_bytes: usize,
    /// Of the packets since its last call, the earliest that calls for another, and whether any do not.
    pub arrival_ns: u64,
    pub has_quiet: bool,
    /// The latest arrival of one that did not.
    pub lands_ns: u64,
}

/// Real times on the sender's clock. They serve measurement, and no promise rests on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Timing {
    pub sent_real_ns: i64,
    /// The least difference seen between arrival and sending, for messages the other way.
    pub least_transit_ns: Option<i64>,
    /// When the sender's members last ran, or something last kept it from warping.
    pub free_since_real_ns: i64,
    /// A warp's pause began then, and no member has run since.
    pub paused_since_real_ns: Option<i64>,
}
