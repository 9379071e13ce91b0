//! The first report of Go's race detector, of a sanitizer or of Redis's crash handler. Much may be printed after the cause.

use super::{Complaint, traces};

#[derive(Clone, Default)]
pub struct Sanitizers {
    pub first: Option<Complaint>,
    /// While a race's report has yet to name a location, its last line.
    call: Option<String>,
}

impl Sanitizers {
    pub fn add(&mut self, text: &str) {
        if let (Some(call), Some(first)) = (self.call.take(), &mut self.first) {
            first.place = traces::place_of_go_frame(&call, &format!("\t{}", text.trim_start()));
            self.call = (first.place.is_none() && !text.starts_with("===")).then(|| text.trim_start().to_owned());
        } else if self.first.is_none() {
            self.call = (text == "WARNING: DATA RACE").then(String::new);
            if self.call.is_some() || text.starts_with("SUMMARY: ") && text.contains("Sanitizer: ") {
                let place = text.split(' ').find_map(traces::place);
                self.first = Some(Complaint::new(text.to_owned(), place));
            } else if let Some((_, said)) = text.split_once(" # ")
                && (said.starts_with("==> ") && said.ends_with(" is not true")
                    || said.starts_with("Guru Meditation: ")
                    || said.contains(" crashed by signal: "))
            {
                let place = said.split([' ', '#']).find_map(traces::place);
                self.first = Some(Complaint::new(said.to_owned(), place));
            }
        }
    }
}
