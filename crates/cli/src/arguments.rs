//! A command line that cannot be read still gets the `--json` and `--junit` that it asks for.

use crate::{exit::Exit, print::Printer, run::write_junit_error};
use std::{
    ffi::{OsStr, OsString},
    fs::File,
    io::Read,
    os::unix::ffi::OsStrExt,
    path::Path,
};

/// Reads the command line, or ends the process.
pub fn parse<Cli: clap::Parser>() -> Cli {
    let mut command = crate::help::with_headings(Cli::command());
    let matches = command.try_get_matches_from_mut(std::env::args_os());
    let parsed =
        matches.and_then(|matches| Cli::from_arg_matches(&matches).map_err(|error| error.format(&mut command)));
    let error = match parsed {
        Ok(cli) => return cli,
        Err(help) if !help.use_stderr() => help.exit(),
        Err(error) => error,
    };
    let words: Vec<OsString> = std::env::args_os().take_while(|word| word != "--").collect();
    let text = error.to_string();
    let why = text.trim_start_matches("error: ").split("\n\nUsage: ").next().unwrap_or_default().trim_end();
    let why = why.trim_end_matches("For more information, try '--help'.").trim_end();
    if let Some(path) = junit_path(&words).filter(|path| is_report_or_absent(path)) {
        // The bad command line is the news.
        let _ = write_junit_error(path, why);
    }
    if !words.iter().any(|word| word == "--json") {
        error.exit();
    }
    std::process::exit(Exit::BAD_INPUT.because(why).report(Printer { json: true }).0.into())
}

fn junit_path(words: &[OsString]) -> Option<&Path> {
    let joined = words.iter().find_map(|word| word.as_bytes().strip_prefix(b"--junit="));
    let next = || Some(words.get(words.iter().position(|word| word == "--junit")? + 1)?.as_bytes());
    joined.or_else(next).filter(|word| !word.starts_with(b"-")).map(|word| Path::new(OsStr::from_bytes(word)))
}

/// On a bad command line, the word after `--junit` may well be an episode file.
fn is_report_or_absent(path: &Path) -> bool {
    let mut start = [0; 5];
    let is_xml = path.is_file() && File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok();
    path.symlink_metadata().is_err() || is_xml && start == *b"<?xml"
}
