//! A retry's runs that were cut off for being slow. Until one has passed, only failures say how long a run may take, and
//! those end early. So such a run is made again if others turn out to need as long.

use crate::{Search, retry::Ticket, run::Run};
use lockstep_record::Record;
use std::time::Duration;

pub struct Postponed {
    pub ticket: Ticket,
    pub run: Run,
    pub record: Record,
    /// The patience that it was given.
    pub had: Duration,
}

impl Search {
    /// They have no verdict once no run is left that could show them to need longer.
    pub(crate) fn settle_postponed(&mut self) {
        let Some(retry) = &mut self.retry else { return };
        let is_due = |it: &mut Postponed| self.watch.patience() > Some(2 * it.had);
        self.postponed.extract_if(.., is_due).for_each(|it| retry.give_again(it.ticket));
        if self.under_way.is_empty() {
            self.postponed.drain(..).for_each(|it| retry.hear(it.ticket, it.run, &it.record, Vec::new));
        }
    }
}
