//! Exceptions that Python and Node.js report as parts of another: its cause, one of its group, or that of a thread.
//!
//! The outer one is often the same whatever went wrong.

/// Python prints one of these between an exception and the next that it led to.
pub const LINKS: [&str; 2] = [
    "The above exception was the direct cause of the following exception:",
    "During handling of the above exception, another exception occurred:",
];

#[derive(Clone, Default)]
pub struct Wrappers {
    is_in_group: bool,
    /// The coming traceback is of a thread or a child process.
    announces_worker: bool,
    /// The last one was.
    was_worker: bool,
    /// The coming line is the first of Node.js's list of errors.
    lists_errors: bool,
}

pub fn begins_group(line: &str) -> bool {
    line.trim_start().starts_with("+ Exception Group Traceback")
}

impl Wrappers {
    /// Gives whether a line shows that the last exception counts beside what follows, and the line as a lone exception would have it.
    pub fn read<'a>(&mut self, line: &'a str) -> (bool, Option<&'a str>) {
        let rest = line.trim_start();
        self.is_in_group = begins_group(line) || self.is_in_group && rest.starts_with(['|', '+']);
        let line = match rest.strip_prefix("| ") {
            _ if !self.is_in_group => line,
            Some(inner) => inner,
            // Such a rule has the number of the next exception. The first one's has another form, and follows the group's own words.
            None => return (rest.starts_with("+--") && rest.contains(char::is_numeric), None),
        };
        let is_listed = std::mem::replace(&mut self.lists_errors, rest == "[errors]: [");
        if let Some(cause) = rest.strip_prefix("[cause]: ").or(is_listed.then_some(rest)) {
            return (true, Some(cause));
        } else if LINKS.contains(&line) {
            return (true, None);
        } else if line.starts_with("Traceback (most") {
            return (std::mem::replace(&mut self.was_worker, std::mem::take(&mut self.announces_worker)), Some(line));
        }
        self.announces_worker =
            line.ends_with(':') && ["Exception in thread ", "Process "].iter().any(|it| line.starts_with(it));
        (false, Some(line))
    }
}
