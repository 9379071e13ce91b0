//! Which hosts are closed, going by evidence about the hosts. No run's outcome is ever heard of here.
//!
//! A host is closed once most of the farm's hosts have a file that one of its runs looked for in vain, or are over three
//! times as fast, or once its replays are unlike those of all others that are asked. With fewer on their side nobody can know which is right, so the host stays open and its verdicts say so.

#[cfg(test)]
mod tests;

use lockstep_api::{ClusterId, Report};
use lockstep_record::module_folder;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Healthy hosts differ by a factor of two, and one that is five times slower gives wrong verdicts.
const TOO_SLOW: f64 = 3.0;
/// A closed host must do a little better than that, or one at the edge would open and close by turns.
const STILL_TOO_SLOW: f64 = 2.5;
/// The longest that a host's slowness takes to be measured and judged.
const UNNOTICED_S: u64 = 10;
/// For each host.
const MOST_FINDINGS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    Lacks(String),
    Slow,
    /// Its replays of this run were unlike those of all other hosts.
    Miscomputes(ClusterId),
    /// No other host could repeat this run of its. That closes no host.
    Unrepeated(ClusterId),
}

impl Flaw {
    /// A missing file sways only the runs that look for it.
    pub fn sways_every_run(&self) -> bool {
        !matches!(self, Self::Lacks(_))
    }
}

/// A host that is not lost.
pub struct Peer<'a> {
    pub name: &'a str,
    /// Only speeds of one build can be compared.
    pub build: &'a str,
    /// Zero if it is not known.
    pub speed: u64,
}

/// What hosts have said of one path. The others did not answer.
#[derive(Clone, Debug, Default)]
pub struct Census {
    pub have: BTreeSet<String>,
    pub lack: BTreeSet<String>,
}

/// How the farm compares with one of its hosts.
#[derive(Clone, Copy)]
struct Poll {
    /// That one included.
    hosts: usize,
    better: usize,
    /// The others that are known to be no better.
    alike: usize,
}

impl Poll {
    fn condemns(self) -> bool {
        2 * self.better > self.hosts
    }

    /// Hosts that are away open nothing by their absence.
    fn acquits(self) -> bool {
        2 * self.alike > self.hosts - 1
    }

    /// Follows the name of the host.
    fn describe(self, flaw: &Flaw) -> String {
        let Self { hosts, better, .. } = self;
        match flaw {
            Flaw::Lacks(path) if better == hosts => format!("lacked {}, which all hosts have now", shortened(path)),
            Flaw::Lacks(path) => format!("lacks {}, unlike {better} of the {hosts} hosts", shortened(path)),
            Flaw::Slow => format!("has under a third of the speed of {better} of the {hosts} hosts"),
            // Every team reads this, so only the leader's log names the run.
            Flaw::Miscomputes(_) => format!("computes other results than {better} other hosts, in replays of one run"),
            Flaw::Unrepeated(_) => format!("computed something else than {better} other hosts that replayed this run"),
        }
    }
}

/// A guest chose it.
fn shortened(path: &str) -> String {
    path[..path.floor_char_boundary(200)].escape_debug().to_string()
}

/// Why a host is or was closed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub flaw: Flaw,
    /// Follows the name of the host.
    pub why: String,
    pub at_s: u64,
    /// The host's speed, and how many hosts there were.
    speed: u64,
    hosts: usize,
    is_over: bool,
}

impl Finding {
    /// Whether it may have swayed a verdict that the host gave before it.
    fn bears_on(&self, host: &str, report: &Report) -> bool {
        let Some(ended_at_s) = report.ended_at_s.filter(|ended_at_s| *ended_at_s <= self.at_s) else { return false };
        match &self.flaw {
            // Nobody asked for it until a run had imported it.
            Flaw::Lacks(path) if module_folder(path).is_some() => true,
            // Otherwise as many hosts were asked for all that the run lacked.
            Flaw::Lacks(_) => report.compared_hosts < self.hosts || !report.host_notices.is_empty(),
            Flaw::Miscomputes(_) => true,
            Flaw::Unrepeated(run) => report.id == Some(*run),
            Flaw::Slow => {
                ended_at_s + UNNOTICED_S >= self.at_s
                    || report.host_speeds.get(host).is_some_and(|speed| *speed < 2 * self.speed)
            }
        }
    }
}

/// What is wrong with a run's host, in words that follow its name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ruling {
    Sound,
    /// It differs from some hosts, and not from enough of them to be closed.
    Doubted(String),
    Closed(String),
}

#[derive(Default)]
pub struct Health {
    /// For each host, the oldest first. Only the last can be in force.
    findings: BTreeMap<String, Vec<Finding>>,
    /// The open hosts that at least half of the farm is better than.
    doubts: BTreeMap<String, (Flaw, String)>,
    /// The hosts whose findings have changed since that was last asked.
    changed: BTreeSet<String>,
}

impl Health {
    pub fn new(findings: BTreeMap<String, Vec<Finding>>) -> Self {
        Self { findings, ..Self::default() }
    }

    pub fn why_closed(&self, host: &str) -> Option<&Finding> {
        self.findings.get(host)?.last().filter(|finding| !finding.is_over)
    }

    pub fn why_doubted(&self, host: &str) -> Option<&str> {
        self.doubts.get(host).map(|(_, why)| why.as_str())
    }

    /// Each host that is closed or doubted for a file, with that file.
    pub fn lacks(&self) -> Vec<(String, String)> {
        let closed = self.findings.keys().filter_map(|host| Some((host, &self.why_closed(host)?.flaw)));
        let all = closed.chain(self.doubts.iter().map(|(host, (flaw, _))| (host, flaw)));
        let lack = |(host, flaw): (&String, &Flaw)| match flaw {
            Flaw::Lacks(path) => Some((host.clone(), path.clone())),
            _ => None,
        };
        all.filter_map(lack).collect()
    }

    /// With the findings that are to be stored of each.
    pub fn take_changes(&mut self) -> Vec<(String, Vec<Finding>)> {
        let with_findings = |host: String| (host.clone(), self.findings.get(&host).cloned().unwrap_or_default());
        std::mem::take(&mut self.changed).into_iter().map(with_findings).collect()
    }

    /// Judges a host by a file that one of its runs has looked for in vain.
    pub fn judge_file(&mut self, peers: &[Peer], host: &str, path: &str, census: &Census, now_s: u64) -> Ruling {
        let others =
            |said: &BTreeSet<String>| peers.iter().filter(|it| it.name != host && said.contains(it.name)).count();
        let hosts = peers.len();
        let poll = match census.have.contains(host) {
            true => Poll { hosts, better: 0, alike: hosts },
            false => Poll { hosts, better: others(&census.have), alike: others(&census.lack) },
        };
        self.judge(peers, host, Flaw::Lacks(path.to_owned()), poll, now_s)
    }

    /// Judges every host by its speed, and gives those that others are much faster than.
    pub fn judge_speeds(&mut self, peers: &[Peer], now_s: u64) -> BTreeMap<String, Ruling> {
        let mut builds: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
        peers.iter().for_each(|peer| builds.entry(peer.build).or_default().push(peer.speed));
        builds.values_mut().for_each(|speeds| speeds.sort_unstable());
        let mut rulings = BTreeMap::new();
        for &Peer { name, build, speed } in peers.iter().filter(|peer| peer.speed > 0) {
            let (speeds, factor) = (&builds[build], self.why_closed(name).map_or(TOO_SLOW, |_| STILL_TOO_SLOW));
            let unknown = speeds.partition_point(|other| *other == 0);
            let no_better = speeds.partition_point(|other| *other as f64 <= speed as f64 * factor);
            let poll = Poll { hosts: speeds.len(), better: speeds.len() - no_better, alike: no_better - unknown - 1 };
            match self.judge(peers, name, Flaw::Slow, poll, now_s) {
                Ruling::Sound => {}
                ruling => _ = rulings.insert(name.to_owned(), ruling),
            }
        }
        rulings
    }

    fn judge(&mut self, peers: &[Peer], host: &str, flaw: Flaw, poll: Poll, now_s: u64) -> Ruling {
        if let Some(finding) = self.why_closed(host) {
            if finding.flaw != flaw || poll.hosts == 0 || !poll.acquits() {
                return Ruling::Closed(finding.why.clone());
            }
            self.reopen(host);
        }
        if self.doubts.get(host).is_some_and(|(doubted, _)| *doubted == flaw) {
            self.doubts.remove(host);
        }
        let Some(own) = peers.iter().find(|peer| poll.better > 0 && peer.name == host) else { return Ruling::Sound };
        let why = poll.describe(&flaw);
        if !poll.condemns() || !self.may_close_another(peers) {
            if 2 * poll.better >= poll.hosts {
                self.doubts.insert(host.to_owned(), (flaw, why.clone()));
            }
            return Ruling::Doubted(why);
        }
        let (speed, hosts) = (own.speed, peers.len());
        self.add(host, Finding { flaw, why: why.clone(), at_s: now_s, speed, hosts, is_over: false });
        Ruling::Closed(why)
    }

    /// Each host may lack something else, and a farm that has closed them all is of no use.
    fn may_close_another(&self, peers: &[Peer]) -> bool {
        2 * (peers.iter().filter(|peer| self.why_closed(peer.name).is_some()).count() + 1) < peers.len()
    }

    /// Those that close no host come first, and so are the first to go.
    fn add(&mut self, host: &str, finding: Finding) {
        let findings = self.findings.entry(host.to_owned()).or_default();
        if finding.is_over {
            findings.insert(findings.partition_point(|it| matches!(it.flaw, Flaw::Unrepeated(_))), finding);
        } else {
            findings.push(finding);
            self.doubts.remove(host);
        }
        findings.drain(..findings.len().saturating_sub(MOST_FINDINGS));
        self.changed.insert(host.to_owned());
    }

    /// Closes a host whose replays of a run were always unlike those of so many others, and says whether it is closed for that.
    pub fn convict(&mut self, peers: &[Peer], host: &str, run: ClusterId, others: usize, now_s: u64) -> bool {
        let (flaw, hosts) = (Flaw::Miscomputes(run), peers.len());
        let why = Poll { hosts, better: others, alike: 0 }.describe(&flaw);
        match self.why_closed(host) {
            Some(Finding { flaw: Flaw::Miscomputes(_), .. }) => return true,
            // This finding outlasts any other.
            Some(_) => self.reopen(host),
            None if self.may_close_another(peers) => {}
            None => {
                self.doubts.insert(host.to_owned(), (flaw, why));
                return false;
            }
        }
        self.add(host, Finding { flaw, why, at_s: now_s, speed: 0, hosts, is_over: false });
        true
    }

    /// Has a verdict say that so many other hosts could not repeat its run.
    pub fn note_unrepeated(&mut self, host: &str, run: ClusterId, others: usize, now_s: u64) {
        let (flaw, hosts) = (Flaw::Unrepeated(run), others + 1);
        let why = Poll { hosts, better: others, alike: 0 }.describe(&flaw);
        self.add(host, Finding { flaw, why, at_s: now_s, speed: 0, hosts, is_over: true });
    }

    /// Set if most hosts have a file, with what is then said of any host that lacks it.
    pub fn why_needed(peers: &[Peer], path: &str, census: &Census) -> Option<String> {
        let better = peers.iter().filter(|peer| census.have.contains(peer.name)).count();
        let poll = Poll { hosts: peers.len(), better, alike: 0 };
        poll.condemns().then(|| poll.describe(&Flaw::Lacks(path.to_owned())))
    }

    pub fn reopen(&mut self, host: &str) {
        self.doubts.remove(host);
        if let Some(finding) = self.findings.get_mut(host).and_then(|all| all.last_mut()).filter(|it| !it.is_over) {
            finding.is_over = true;
            self.changed.insert(host.to_owned());
        }
    }

    /// Drops all of the hosts that have left the farm, but for the findings that verdicts since this date may need, and
    /// those that only an operator can end.
    pub fn forget(&mut self, is_in_farm: impl Fn(&str) -> bool, before_s: u64) {
        let gone = Vec::from_iter(self.findings.keys().chain(self.doubts.keys()).filter(|it| !is_in_farm(it)).cloned());
        // A host that comes back is soon closed again for any other flaw.
        let miscomputes = |finding: &Finding| matches!(finding.flaw, Flaw::Miscomputes(_));
        for host in gone {
            if !self.why_closed(&host).is_some_and(miscomputes) {
                self.reopen(&host);
            }
        }
        self.findings.retain(|host, findings| {
            if findings.extract_if(.., |finding| finding.is_over && finding.at_s < before_s).count() > 0 {
                self.changed.insert(host.clone());
            }
            !findings.is_empty()
        });
    }

    /// Tells in a report of what was found out about its hosts after its verdict.
    pub fn add_notices(&self, report: &mut Report) {
        let later = |host: &String| {
            let finding = self.findings.get(host)?.iter().filter(|finding| finding.bears_on(host, report));
            let finding = finding.min_by_key(|finding| matches!(finding.flaw, Flaw::Unrepeated(_)))?;
            Some(match finding.flaw {
                Flaw::Unrepeated(_) => {
                    format!("host {host} {}; it may have erred, or the run cannot be replayed", finding.why)
                }
                _ => format!("host {host} was closed after this verdict, since it {}", finding.why),
            })
        };
        let hosts = BTreeSet::from_iter(report.hosts.values().chain(&report.resumed_from));
        let notices = Vec::from_iter(hosts.into_iter().filter_map(later));
        report.host_notices.extend(notices);
    }
}
