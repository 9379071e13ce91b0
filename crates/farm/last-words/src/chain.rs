//! Several exceptions or panics that make one failure. Any of them may be the one that tells it from another.

use super::Complaint;
use crate::wording::{quotes_values, wording};
use itertools::Itertools;

/// Beyond this many that differ, each takes the place of the last whose line has another, or else of the last.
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
        let file = link.place.as_ref().and_then(|place| place.split(':').next());
        let words = wording(&link.message, file.is_some_and(|file| quotes_values(file, &link.message)));
        if let Some(known) = self.0.iter_mut().find(|it| it.said.place == link.place && it.words == words) {
            known.last_ns = at_ns;
        } else {
            if self.0.len() == LINKS_KEPT {
                let has_twin = |nth: &usize| self.0[..*nth].iter().any(|it| it.said.place == self.0[*nth].said.place);
                self.0.remove((0..LINKS_KEPT).rfind(has_twin).unwrap_or(LINKS_KEPT - 1));
            }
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
