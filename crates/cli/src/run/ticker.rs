//! Tells how a long command is going: on one line of a terminal, or else with a line now and then.

use crate::print::{Printer, seconds};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{
    fmt::Display,
    io::Write,
    time::{Duration, Instant},
};

/// Off a terminal, the gaps between lines grow from the first of these to the second.
const LINE_GAPS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(60)];

pub struct Ticker {
    printer: Printer,
    bar: ProgressBar,
    began: Instant,
    next_line: Duration,
}

impl Ticker {
    pub const GAP: Duration = Duration::from_millis(500);

    pub fn new(printer: Printer) -> Self {
        let style = ProgressStyle::with_template("{spinner} {elapsed} {wide_msg}").expect("a fixed template");
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        Self { printer, bar, began: Instant::now(), next_line: LINE_GAPS[0] }
    }

    /// Prints a line that stays.
    pub fn waiting(&self, reason: impl Display) {
        self.bar.suspend(|| self.printer.waiting(reason));
    }

    /// The work has taken `took_s`, which may have begun before this command.
    pub fn show(&mut self, took_s: f64, message: String) {
        let elapsed = self.began.elapsed();
        if self.bar.is_hidden() && !self.printer.json && elapsed >= self.next_line {
            let _ = writeln!(std::io::stderr(), "after {}: {message}", seconds(took_s));
            self.next_line = elapsed + elapsed.min(LINE_GAPS[1]);
        }
        self.bar.set_message(message);
    }
}
