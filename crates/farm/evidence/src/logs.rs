//! The logs of containers, as a node's runtime wrote them.

use crate::{TAIL_BYTES, tail};
use lockstep_node_plan::evidence::{LABELS, PODS, STATUS_EXTENSION};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// That of one start of one container.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ContainerLog {
    pub namespace: String,
    pub pod: String,
    pub uid: String,
    pub container: String,
    /// How often the container had been restarted.
    pub restarts: u64,
    pub node: String,
    /// Its exit code and the runtime's reason, if it had ended.
    pub exit: Option<(i64, String)>,
    /// Those that its pod had as it started, if its node's disk told.
    pub(crate) labels: BTreeMap<String, String>,
    pub(crate) path: PathBuf,
}

#[derive(Debug, PartialEq, Eq)]
pub struct LogLine {
    /// By its node's clock, as in RFC 3339.
    pub date: String,
    /// `stdout` or `stderr`.
    pub stream: String,
    pub text: String,
}

impl ContainerLog {
    /// All that a node has left in its folder.
    pub(crate) fn all_in(node: &Path) -> impl Iterator<Item = Self> {
        let name = node.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let files = WalkDir::new(node.join(PODS)).min_depth(3).max_depth(3).into_iter().flatten();
        files.filter_map(move |file| Self::at(file.path(), &name))
    }

    fn at(path: &Path, node: &str) -> Option<Self> {
        let mut names = path.iter().rev().map(|name| name.to_str());
        let (restarts, container) = (names.next()??.strip_suffix(".log")?.parse().ok()?, names.next()??.to_owned());
        let [namespace, pod, uid] = Vec::from_iter(names.next()??.split('_').map(str::to_owned)).try_into().ok()?;
        let status = tail(&path.with_extension(STATUS_EXTENSION), TAIL_BYTES);
        let status: Value = serde_json::from_str(&status).unwrap_or_default();
        let exit = (status["FinishedAt"].as_i64() > Some(0)).then(|| {
            (status["ExitCode"].as_i64().unwrap_or(0), status["Reason"].as_str().unwrap_or_default().to_owned())
        });
        let labels = tail(&path.parent()?.with_file_name(LABELS), TAIL_BYTES);
        let labels = serde_json::from_str(&labels).unwrap_or_default();
        Some(Self {
            namespace,
            pod,
            uid,
            container,
            restarts,
            node: node.to_owned(),
            exit,
            labels,
            path: path.to_owned(),
        })
    }

    pub fn lines(&self) -> Vec<LogLine> {
        parse(&tail(&self.path, u64::MAX))
    }

    pub(crate) fn last_lines(&self) -> Vec<LogLine> {
        parse(&tail(&self.path, TAIL_BYTES))
    }
}

/// Each line is `DATE STREAM TAG TEXT`. The tag `P` says that the stream's next line goes on with it.
pub(crate) fn parse(log: &str) -> Vec<LogLine> {
    let (mut lines, mut begun): (Vec<LogLine>, [Option<usize>; 2]) = Default::default();
    for line in log.split('\n') {
        let mut words = line.splitn(4, ' ');
        let (Some(date), Some(stream @ ("stdout" | "stderr")), Some(tag)) = (words.next(), words.next(), words.next())
        else {
            continue;
        };
        let begun = &mut begun[usize::from(stream == "stderr")];
        let index = begun.take().unwrap_or_else(|| {
            lines.push(LogLine { date: date.to_owned(), stream: stream.to_owned(), text: String::new() });
            lines.len() - 1
        });
        lines[index].text += words.next().unwrap_or_default();
        *begun = tag.starts_with('P').then_some(index);
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..<_>::default() })]

        #[test]
        fn each_streams_text_comes_back_however_it_was_cut(pieces: Vec<(bool, bool, u8)>) {
            let (mut log, mut written) = ("a line that was cut\n".to_owned(), [String::new(), String::new()]);
            let ends = [false, true].map(|is_error| (is_error, false, 0));
            for (is_error, goes_on, word) in pieces.into_iter().chain(ends) {
                let text = ["", " a  b ", "stdout F x", "\r"][usize::from(word % 4)];
                let (stream, tag) = (["stdout", "stderr"][usize::from(is_error)], if goes_on { "P" } else { "F" });
                log += &format!("2027-01-05T12:00:00Z {stream} {tag} {text}\n");
                written[usize::from(is_error)] += &[text, if goes_on { "" } else { "\n" }].concat();
            }
            let read = ["stdout", "stderr"].map(|stream| {
                String::from_iter(parse(&log).into_iter().filter(|it| it.stream == stream).map(|it| it.text + "\n"))
            });
            prop_assert_eq!(read, written);
        }
    }
}
