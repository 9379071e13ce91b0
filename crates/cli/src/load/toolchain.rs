//! Members do not see the user's virtual environment, nor the Python, Node or Java that a version manager has chosen.

use crate::print::Printer;
use itertools::Itertools;
use lockstep_episode::{DEFAULT_PATH, Episode, Member};
use std::path::{Path, PathBuf};

/// Names each program for which members get another file than the user's shell would.
pub fn compare_with_shell(episodes: &[Episode], printer: Printer) {
    let members = episodes.iter().flat_map(|episode| &episode.members);
    let members = members.filter(|member| !member.has_image() && !member.env.contains_key("PATH"));
    for member in members.unique_by(|member| member.command.first()) {
        if let Some([guests, shells]) = differing_programs(member) {
            let (name, guests, shells) = (&member.name, guests.display(), shells.display());
            printer.notice(format_args!(
                "{name} runs {guests}, where your shell would run {shells}. \
                 Write the full path in its `command` if you mean the system's, or give it yours in `files`"
            ));
        }
    }
}

fn differing_programs(member: &Member) -> Option<[PathBuf; 2]> {
    let program = member.command.first().filter(|program| !program.contains('/'))?;
    let found = [which::which_in(program, Some(DEFAULT_PATH), "/").ok()?, which::which(program).ok()?];
    let is_given = |folder| member.files.iter().any(|file| Path::new(folder).join(program).starts_with(&file.path));
    // A virtual environment's program is a link to the system's, and its folder is what gives it other packages.
    let [guests, shells] = found.each_ref().map(|path| path.parent().and_then(|folder| folder.canonicalize().ok()));
    (guests != shells && !DEFAULT_PATH.split(':').any(is_given)).then_some(found)
}
