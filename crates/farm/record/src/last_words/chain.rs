//! Several exceptions or panics that make one failure. Any of them may be the one that tells it from another.

use super::Complaint;
use crate::wording::wording;
use itertools::Itertools;

/// Beyond this many that differ, each takes the last one's place.
const LINKS_KEPT: usize = 16;

/// A loop or a pool of threads may raise one any number of times, and it counts once.
#[derive(Clone, Default)]
pub struct Chain(Vec<Link>);

#[derive(Clone)]
struct Link {
    said: Complaint,
    words: String,
    last_ns: u64,
}

impl Chain {
    pub fn add(&mut self, at_ns: u64, link: Complaint) {
        let words = wording(&link.message, false);
        if let Some(known) = self.0.iter_mut().find(|it| it.said.place == link.place && it.words == words) {
            known.last_ns = at_ns;
        } else {
            self.0.truncate(LINKS_KEPT - 1);
            self.0.push(Link { said: link, words, last_ns: at_ns });
        }
    }

    pub fn forget_before(&mut self, first_ns: u64) {
        self.0.retain(|link| link.last_ns >= first_ns);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn links(self) -> impl Iterator<Item = Complaint> {
        self.0.into_iter().map(|link| link.said)
    }

    /// All as one.
    pub fn joined(self) -> Option<Complaint> {
        let links = || self.0.iter().map(|link| &link.said);
        let place =
            Some(links().filter_map(|link| link.place.as_ref()).unique().join(", ")).filter(|it| !it.is_empty());
        (!self.is_empty()).then(|| Complaint::new(links().map(|link| &link.message).join(" ... "), place))
    }
}
