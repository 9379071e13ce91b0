//! Reads the evidence that was collected as a cluster failed, and says what it shows.
//!
//! | in a result's [`FOLDER`] | contents |
//! |---|---|
//! | `<member>.stdout`, `<member>.stderr` | what its `on_failure` command printed, if anything |
//! | `<member>/` | the files that it left in [`GUEST_FOLDER`]. [`lockstep_node_plan::evidence`] names those of a Kubernetes node |
//!
//! Guests wrote all of it, so a file may hold anything, and what cannot be read shows nothing.

mod cluster;
mod diagnosis;
mod logs;
mod selector;

pub use cluster::Cluster;
pub use logs::{ContainerLog, LogLine};
pub use selector::Selector;

use lockstep_record::{Clue, output::Stream};
use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
    path::Path,
};

pub const FOLDER: &str = "evidence";
/// It is in memory, so any user can write there, and no fault of a disk reaches it.
pub const GUEST_FOLDER: &str = "/dev/shm/evidence";
/// The kind of a clue that only repeats what a command printed.
pub const OUTPUT: &str = "output";

/// Each verdict of a batch holds its clues, so they are few and short.
const MAX_CLUES: usize = 12;
const MAX_LINES: usize = 5;
const MAX_LINE_CHARS: usize = 300;
const TAIL_BYTES: u64 = 64 << 10;

/// What the evidence in a folder of results shows, from the `on_failure` commands of these members.
pub fn clues<'a>(results: &Path, members: impl Iterator<Item = &'a str>) -> Vec<Clue> {
    let printed = |member: &str| {
        let texts = Stream::BOTH.map(|stream| tail(&results.join(FOLDER).join(stream.file_name(member)), TAIL_BYTES));
        let lines = Vec::from_iter(texts.iter().flat_map(|text| text.lines()).map(str::to_owned));
        let text = format!("the `on_failure` of {member} printed");
        (!lines.is_empty()).then(|| Clue { kind: OUTPUT.to_owned(), text, lines })
    };
    let cluster = Cluster::read(results);
    let of_pods = diagnosis::diagnose(&cluster, &|log| Vec::from_iter(log.last_lines().into_iter().map(|it| it.text)));
    abridged(members.filter_map(printed).chain(of_pods).collect())
}

fn abridged(mut clues: Vec<Clue>) -> Vec<Clue> {
    if clues.len() > MAX_CLUES {
        let text = format!("and {} more problems", clues.drain(MAX_CLUES - 1..).count());
        clues.push(Clue { kind: "more".to_owned(), text, lines: Vec::new() });
    }
    for Clue { text, lines, .. } in &mut clues {
        lines.retain(|line| !line.trim().is_empty());
        lines.drain(..lines.len().saturating_sub(MAX_LINES));
        for line in lines.iter_mut().chain([text]) {
            *line = line.chars().take(MAX_LINE_CHARS).map(|it| if it == '\n' { ' ' } else { it }).collect();
        }
    }
    clues
}

/// The end of a file, whose first line may be cut.
fn tail(path: &Path, most_bytes: u64) -> String {
    let mut bytes = Vec::new();
    let _ = File::open(path).and_then(|mut file| {
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(most_bytes)))?;
        file.read_to_end(&mut bytes)
    });
    String::from_utf8_lossy(&bytes).into_owned()
}
