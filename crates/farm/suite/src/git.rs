//! What git says of a checkout. If it cannot say, that is an error and never an empty list.

use crate::outside;
use std::{
    collections::HashSet,
    ffi::OsStr,
    fs,
    io::{self, Seek, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

pub const FOLDER: &str = ".git";
/// A hook has these set for its own repository, which need not be the one that is asked about.
const PLACES: [&str; 5] = ["GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_COMMON_DIR", "GIT_CEILING_DIRECTORIES"];
const SUBMODULE_MODE: &[u8] = b"160000";

/// Whether a checkout begins here.
pub fn is_top(folder: &Path) -> bool {
    folder.join(FOLDER).is_file() || folder.join(FOLDER).join("objects").exists()
}

/// The same, unless its `.git` is a file that names a repository which is not there.
pub fn has_repository(folder: &Path) -> bool {
    let is_there =
        |text: String| text.strip_prefix("gitdir: ").is_some_and(|path| folder.join(path.trim_end()).exists());
    is_top(folder) && fs::read_to_string(folder.join(FOLDER)).map_or(true, is_there)
}

/// Gives the names that it prints. With `input`, it may exit with 1 to say that it has none.
fn ask(folder: &Path, arguments: &[&str], input: Option<&[u8]>) -> io::Result<Vec<Vec<u8>>> {
    // With that setting, a repository could have a command run.
    let mut git = outside::command("git".as_ref(), folder, &["-c", "core.fsmonitor="]);
    PLACES.iter().fold(&mut git, |git, name| git.env_remove(name)).env("GIT_DISCOVERY_ACROSS_FILESYSTEM", "1");
    // Editors set it, and `check-ignore` refuses to run with it.
    git.env_remove("GIT_LITERAL_PATHSPECS");
    if let Some(input) = input {
        let mut file = tempfile::tempfile()?;
        file.write_all(input).and_then(|()| file.rewind())?;
        git.stdin(file);
    }
    let refuse = |why: &str| io::Error::other(format!("git must list the files of {}: {why}", folder.display()));
    let output = git.args(arguments).output().map_err(|error| refuse(&format!("{error}\n help: install git")))?;
    if !output.status.success() && (input.is_none() || output.status.code() != Some(1)) {
        return Err(refuse(String::from_utf8_lossy(&output.stderr).trim_end()));
    }
    Ok(output.stdout.split(|byte| *byte == 0).filter(|name| !name.is_empty()).map(<[u8]>::to_vec).collect())
}

fn join(folder: &Path, name: &[u8]) -> PathBuf {
    folder.join(OsStr::from_bytes(name)).components().collect()
}

/// What git tracks or does not ignore in one folder of a checkout.
#[derive(Default)]
pub struct Listed {
    /// The files, and the folders that lead to them.
    pub paths: HashSet<PathBuf>,
    /// The submodules and other checkouts among those, of whose files it says nothing.
    pub checkouts: HashSet<PathBuf>,
}

pub fn list(folder: &Path) -> io::Result<Listed> {
    let mut listed = Listed::default();
    let mut add = |name: &[u8], is_checkout: bool| {
        let path = join(folder, name);
        listed.paths.extend(path.ancestors().take_while(|above| *above != folder).map(Path::to_owned));
        listed.checkouts.extend((is_checkout && path != folder).then_some(path));
    };
    for line in ask(folder, &["ls-files", "-z", "--stage"], None)? {
        add(line.splitn(2, |byte| *byte == b'\t').last().unwrap_or_default(), line.starts_with(SUBMODULE_MODE));
    }
    for name in ask(folder, &["ls-files", "-z", "--others", "--exclude-standard"], None)? {
        add(&name, name.ends_with(b"/"));
    }
    Ok(listed)
}

/// Those of these paths in a folder of a checkout that git ignores.
pub fn ignored(folder: &Path, paths: &[PathBuf]) -> io::Result<HashSet<PathBuf>> {
    if paths.is_empty() {
        return Ok(HashSet::new());
    }
    // Without the dot, git would read a first colon as a keyword's.
    let line =
        |path: &PathBuf| [b"./", path.strip_prefix(folder).unwrap_or(path).as_os_str().as_bytes(), b"\0"].concat();
    let input = Vec::from_iter(paths.iter().flat_map(line));
    let names = ask(folder, &["check-ignore", "-z", "--no-index", "--stdin"], Some(&input))?;
    Ok(names.iter().map(|name| join(folder, name)).collect())
}
