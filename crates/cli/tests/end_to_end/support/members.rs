//! Members for tests, and ways to read what they saw.

use super::{Scratch, repository};
use lockstep_record::Record;

pub const MILLISECOND_NS: u64 = 1_000_000;
pub const SECOND_NS: u64 = 1_000_000_000;
/// A command that sends back each short datagram that comes to port 9.
pub const UDP_ECHO: [&str; 3] = [
    "python3",
    "-c",
    "import socket
own = socket.socket(type=socket.SOCK_DGRAM)
own.bind(('', 9))
while True: own.sendto(*own.recvfrom(9))",
];

/// A `[[member]]` that runs a script of `tests/members`. More keys may follow it.
pub fn script(name: &str, file: &str, arguments: &[&str]) -> String {
    let (source, command) = (repository("crates/cli/tests/members").join(file), ["python3", "/script.py"]);
    format!("{}files = {{ '/script.py' = {source:?} }}\n", member(name, &[&command, arguments].concat()))
}

/// A `[[member]]` with this command. More keys may follow it.
pub fn member(name: &str, command: &[&str]) -> String {
    format!("[[member]]\nname = {name:?}\ncommand = {command:?}\n")
}

/// A verdict member with this command. More keys may follow it.
pub fn verdict_member(name: &str, command: &[&str]) -> String {
    member(name, command) + "verdict = true\n"
}

/// A verdict member that ends the episode after this many seconds.
pub fn judge(seconds: u64) -> String {
    verdict_member("judge", &["sleep", &seconds.to_string()])
}

/// `[[fault]]` tables, from pairs of seconds and an action.
pub fn faults(faults: &[(u64, &str)]) -> String {
    faults.iter().map(|(seconds, action)| format!("[[fault]]\nat = '{seconds}s'\n{action}\n")).collect()
}

/// The numbers on each line that begins with `word`.
pub fn rows(text: &str, word: &str) -> Vec<Vec<u64>> {
    let rests = text.lines().filter_map(|line| line.strip_prefix(word)?.strip_prefix(' '));
    rests.map(|rest| rest.split(' ').map(|number| number.parse().unwrap()).collect()).collect()
}

impl Scratch {
    #[track_caller]
    pub fn record(&self, episode: &str) -> Record {
        let mut file: serde_json::Value =
            serde_json::from_str(&self.read(&format!("out/{episode}/record.json"))).unwrap();
        serde_json::from_value(file["record"].take()).unwrap()
    }

    /// The texts of a report's notices, one to a line.
    #[track_caller]
    pub fn notice_lines(&self, episode: &str) -> String {
        let report = self.report(episode);
        Vec::from_iter(report["notices"].as_array().unwrap().iter().map(|it| it["text"].as_str().unwrap())).join("\n")
    }

    /// [`rows`] of a member's output, with every date turned into cluster time.
    #[track_caller]
    pub fn rows(&self, episode: &str, member: &str, word: &str) -> Vec<Vec<u64>> {
        let epoch_ns = self.record(episode).epoch_ns;
        let mut rows = rows(&self.stdout(episode, member), word);
        rows.iter_mut().flatten().filter(|number| **number >= epoch_ns).for_each(|date_ns| *date_ns -= epoch_ns);
        rows
    }
}

/// Runs an episode that must pass, once on one host and once spread over several, and checks each run.
pub fn on_one_host_and_on(hosts: usize, episode: &str, check: impl Fn(&Scratch)) {
    for hosts in [1, hosts].map(|hosts| hosts.to_string()) {
        eprintln!("on {hosts} hosts");
        let scratch = Scratch::new();
        scratch.run(episode, &["--hosts", &hosts, "--spread", &hosts]).exits(0);
        check(&scratch);
    }
}
