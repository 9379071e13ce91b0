//! A trial's shifts. They do not depend on each other, so they run side by side.

use super::shifts::Shift;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

#[derive(Default, Serialize, Deserialize)]
pub struct Queue {
    /// The next is last.
    #[serde(default, rename = "shifts")]
    waiting: Vec<Shift>,
    /// By their tickets.
    #[serde(default, rename = "shifts_under_way")]
    under_way: Vec<(u32, Shift)>,
    #[serde(default, rename = "shifts_given")]
    given: u32,
}

impl Queue {
    /// The whole plan comes first, and then a survey. The others come in the order in which they leave their recordings,
    /// so that each can start from where the one before left.
    pub fn add(&mut self, shifts: impl IntoIterator<Item = Shift>) {
        self.waiting.extend(shifts);
        let leaves_ns = |shift: &Shift| shift.follow.map_or(0, |ancestor| ancestor.until_ns);
        self.waiting.sort_by_key(|shift| (shift.is_whole, shift.surveys.is_some(), Reverse(leaves_ns(shift))));
    }

    /// None runs beside the whole plan, which may end the trial with a miss that another's failure must not hide behind.
    pub fn next(&mut self) -> Option<(u32, &Shift)> {
        let shift = self.waiting.pop_if(|_| self.under_way.iter().all(|(_, shift)| !shift.is_whole))?;
        self.given += 1;
        self.under_way.push((self.given, shift));
        self.under_way.last().map(|(ticket, shift)| (*ticket, shift))
    }

    /// Takes out one that has ended.
    pub fn take(&mut self, ticket: u32) -> Option<Shift> {
        self.under_way.extract_if(.., |(own, _)| *own == ticket).next().map(|(_, shift)| shift)
    }

    pub fn restart(&mut self) {
        let under_way = std::mem::take(&mut self.under_way);
        self.add(under_way.into_iter().map(|(_, shift)| shift));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Shift> {
        self.waiting.iter().chain(self.under_way.iter().map(|(_, shift)| shift))
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// With those that its survey will add.
    pub fn runs_left(&self) -> usize {
        self.iter().map(Shift::about_how_many_runs).sum()
    }
}
