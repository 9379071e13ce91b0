//! The files of a build's context that can reach its image. The same code reads them outside and in the test.

use crate::{digest, docker::Recipe};
use globset::{GlobBuilder, GlobMatcher};
use path_clean::PathClean;
use std::{
    collections::BTreeMap,
    fs,
    os::unix::{ffi::OsStrExt, fs::PermissionsExt},
    path::{Path, PathBuf},
};
use walkdir::WalkDir;

/// With their [`fingerprint`]s.
pub type Files = BTreeMap<PathBuf, String>;

/// Only files and links have one. Of a mode it has only whether the file is a program, since the rest depends on the umask.
pub fn fingerprint(path: &Path) -> Option<String> {
    let found = path.symlink_metadata().ok()?;
    if found.is_symlink() {
        return Some(format!("link {}", digest(path.read_link().ok()?.as_os_str().as_bytes())));
    }
    let contents = found.is_file().then(|| fs::read(path).ok())??;
    Some(format!("{:o} {}", found.permissions().mode() & 0o100, digest(&contents)))
}

/// Of a file, or of all the files in a folder, if there is one at this path or behind it.
pub fn fingerprint_of_all(path: &Path) -> Option<String> {
    let top = path.canonicalize().ok()?;
    let walk = WalkDir::new(&top).sort_by_file_name().into_iter().filter_entry(|entry| entry.file_name() != ".git");
    let line = |path: &Path| Some(format!("{:?} {}\n", path.strip_prefix(&top).ok()?, fingerprint(path)?));
    Some(digest(String::from_iter(walk.flatten().filter_map(|entry| line(entry.path()))).as_bytes()))
}

/// As Docker's do, it starts at the top of the context, and takes all that is in a folder.
struct Pattern(GlobMatcher);

impl Pattern {
    fn new(text: &str) -> Option<Self> {
        let text = Path::new("/").join(text).clean();
        let text = Some(text.to_str()?.trim_start_matches('/')).filter(|text| !text.is_empty()).unwrap_or("**");
        // Docker gives these other meanings than the library does.
        let is_odd = text.contains(['{', '!']) || text.split('/').any(|part| part.contains("**") && part != "**");
        let glob = GlobBuilder::new(text).literal_separator(true).build().ok().filter(|_| !is_odd)?;
        Some(Self(glob.compile_matcher()))
    }

    fn takes(&self, below: &Path) -> bool {
        below.ancestors().any(|path| path != "" && self.0.is_match(path))
    }
}

/// The lines of `.dockerignore`, each with whether it ignores. One that cannot be read hides nothing.
pub struct Ignored(Vec<(Pattern, bool)>);

impl Ignored {
    pub fn of(recipe: &Recipe) -> Self {
        let files = [recipe.file.with_added_extension("dockerignore"), recipe.context.join(".dockerignore")];
        let text = files.iter().find_map(|path| fs::read_to_string(path).ok()).unwrap_or_default();
        let rules = meant_lines(&text).filter_map(|line| match line.strip_prefix('!') {
            Some(pattern) => Some((Pattern::new(pattern.trim()).or_else(|| Pattern::new("**"))?, false)),
            None => Some((Pattern::new(line).filter(|_| Path::new(line).clean().file_name().is_some())?, true)),
        });
        Self(rules.collect())
    }

    /// The last line that takes a path decides.
    pub fn has(&self, below: &Path) -> bool {
        self.0.iter().rev().find(|(pattern, _)| pattern.takes(below)).is_some_and(|(_, ignores)| *ignores)
    }

    fn has_all_in(&self, folder: &Path) -> bool {
        self.0.iter().rev().take_while(|(_, ignores)| *ignores).any(|(pattern, _)| pattern.takes(folder))
    }
}

fn meant_lines(text: &str) -> impl Iterator<Item = &str> {
    text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'))
}

/// A Dockerfile with one instruction on each line, or nothing if it continues its lines in a way of its own.
fn instructions(dockerfile: &str) -> Option<String> {
    let has_escape = dockerfile.lines().any(|line| line.starts_with('#') && line.to_lowercase().contains("escape"));
    (!has_escape).then(|| Vec::from_iter(meant_lines(dockerfile)).join("\n").replace("\\\n", " "))
}

/// The `ONBUILD` steps of a Dockerfile's base images, which `steps_of` looks up. If any are unknown, they may copy any file.
pub fn inherited(recipe: &Recipe, steps_of: impl Fn(&str) -> Option<Vec<String>>) -> Vec<String> {
    let known = || {
        let (mut stages, mut steps) = (vec!["scratch".to_owned()], Vec::new());
        for line in instructions(&fs::read_to_string(&recipe.file).ok()?)?.lines() {
            let mut words = line.split_whitespace().filter(|word| !word.starts_with("--"));
            if words.next()?.eq_ignore_ascii_case("FROM") {
                let base = words.next().filter(|base| !base.contains(['$', '"', '\'', '\\']))?;
                if !stages.contains(&base.to_lowercase()) {
                    steps.extend(steps_of(base)?);
                }
                stages.extend(words.nth(1).map(str::to_lowercase));
            }
        }
        Some(steps)
    };
    known().unwrap_or_else(|| vec!["COPY . .".into()])
}

/// What a Dockerfile takes from its context, or nothing if that may be any file.
fn sources(dockerfile: &str) -> Option<Vec<String>> {
    let mut sources = Vec::new();
    for line in instructions(dockerfile)?.lines() {
        let mut words = line.split_whitespace().skip_while(|word| word.eq_ignore_ascii_case("ONBUILD")).peekable();
        let verb = words.next()?.to_uppercase();
        let flags = Vec::from_iter(std::iter::from_fn(|| words.next_if(|word| word.starts_with("--"))));
        let is_elsewhere = |part: &str| {
            part.starts_with("from=") || ["type=cache", "type=tmpfs", "type=secret", "type=ssh"].contains(&part)
        };
        if flags.iter().filter_map(|it| it.strip_prefix("--mount=")).any(|mount| !mount.split(',').any(is_elsewhere)) {
            return None;
        } else if ["COPY", "ADD"].contains(&&*verb) && !flags.iter().any(|flag| flag.starts_with("--from=")) {
            let words = Vec::from_iter(words.map(str::to_owned));
            let mut paths: Vec<String> = serde_json::from_str(&words.join(" ")).unwrap_or(words);
            paths.pop();
            sources.extend(paths);
        }
    }
    sources.iter().all(|path| !path.contains(['$', '"', '\'', '\\', ' '])).then_some(sources)
}

/// The Dockerfile, and the files that it or its [`inherited`] steps copy or mount. The test has no `.git`, so that is left out.
pub fn copied(recipe: &Recipe, inherited: &[String]) -> Files {
    let top = recipe.context.canonicalize().unwrap_or_default();
    let behind_links = |source: &String| {
        let path = top.join(source.trim_start_matches('/')).canonicalize().ok()?;
        Some(path.strip_prefix(&top).ok()?.to_str()?.to_owned())
    };
    let own = fs::read_to_string(&recipe.file).ok().and_then(|text| sources(&text));
    let patterns = own.zip(sources(&inherited.join("\n"))).and_then(|sources| {
        let sources = [sources.0, sources.1].concat();
        let all = sources.iter().filter_map(behind_links).chain(sources.iter().cloned());
        all.map(|source| Pattern::new(&source)).collect::<Option<Vec<_>>>()
    });
    let ignored = Ignored::of(recipe);
    let below = |path: &Path| path.strip_prefix(&recipe.context).unwrap_or(path).to_owned();
    let is_copied = |path: &PathBuf| {
        let below = below(path);
        patterns.as_ref().is_none_or(|all| all.iter().any(|pattern| pattern.takes(&below))) && !ignored.has(&below)
    };
    let walk = WalkDir::new(&recipe.context).min_depth(1).into_iter();
    let walk = walk.filter_entry(|entry| entry.file_name() != ".git" && !ignored.has_all_in(&below(entry.path())));
    let paths = walk.flatten().map(walkdir::DirEntry::into_path).filter(is_copied).chain([recipe.file.clone()]);
    paths.filter_map(|path| Some((path.to_string_lossy().into_owned().into(), fingerprint(&path)?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::docker::Call;

    const ALL: &str = "bin/app go.mod go.sum link src/a.go src/deep/b.txt";

    /// Which of [`ALL`] a build would take.
    fn taken(dockerfile: &str, dockerignore: &str) -> String {
        let folder = tempfile::tempdir().unwrap();
        let files = ALL.split(' ').filter(|name| *name != "link").chain([".git/HEAD"]).map(|name| (name, ""));
        for (name, text) in files.chain([("Dockerfile", dockerfile), (".dockerignore", dockerignore)]) {
            fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
            fs::write(folder.path().join(name), text).unwrap();
        }
        std::os::unix::fs::symlink("bin", folder.path().join("link")).unwrap();
        let Ok(Call::Build(call)) = Call::parse(&["build", "-ta", "."].map(String::from)) else { panic!() };
        let recipe = call.recipe(folder.path(), |_| None).unwrap();
        let steps_of = |base: &str| match base {
            "a" => Some(Vec::new()),
            "onbuild" => Some(vec!["RUN make".into(), "COPY bin /bin".into()]),
            _ => None,
        };
        let found = copied(&recipe, &inherited(&recipe, steps_of));
        let has = |name: &&str| found.contains_key(&folder.path().join(name));
        assert!(has(&"Dockerfile") && !has(&".git/HEAD"));
        Vec::from_iter(ALL.split(' ').filter(has)).join(" ")
    }

    #[test]
    fn a_build_takes_what_its_dockerfile_names_and_all_if_that_is_unclear() {
        for (dockerfile, expected) in [
            ("FROM a\nRUN --mount=type=cache,target=/c make\nCOPY --from=b . .", ""),
            ("copy --chown=1 go.* \\\n# why\n  ./bin/ /to/", "bin/app go.mod go.sum"),
            ("ADD /src /src\nCOPY [\"go.mod\", \"/a b\"]", "go.mod src/a.go src/deep/b.txt"),
            ("COPY link/app /", "bin/app"),
            ("COPY . .", ALL),
            ("COPY bin/$NAME /", ALL),
            ("COPY \"bin/app\" /", ALL),
            ("RUN --mount=target=/c make", ALL),
            ("# escape=`\nCOPY go.mod `\n bin /", ALL),
        ] {
            assert_eq!(taken(dockerfile, ""), expected, "{dockerfile}");
        }
    }

    #[test]
    fn a_build_takes_what_its_base_images_name_and_all_if_one_is_unknown() {
        for (dockerfile, expected) in [
            ("FROM onbuild\nCOPY go.mod /", "bin/app go.mod"),
            ("from --platform=$P onbuild as First\nFROM first\nFROM scratch", "bin/app"),
            ("FROM onbuild AS onbuild", "bin/app"),
            ("FROM a\nFROM unknown", ALL),
            ("ARG BASE=a\nFROM $BASE", ALL),
        ] {
            assert_eq!(taken(dockerfile, ""), expected, "{dockerfile}");
        }
    }

    #[test]
    fn the_last_line_of_dockerignore_that_takes_a_file_or_its_folder_decides() {
        for (dockerignore, expected) in [
            ("**\n!src/", "src/a.go src/deep/b.txt"),
            ("**\n!**/*.go\n!go.*\n/go.sum", "go.mod src/a.go"),
            ("!src/a.go\nsrc\n./bin", "go.mod go.sum link"),
            ("src\n!src/deep\n*.txt", "bin/app go.mod go.sum link src/deep/b.txt"),
            ("go.{mod,sum}\n.\n/", ALL),
            ("*\n!**.go", ALL),
        ] {
            assert_eq!(taken("COPY . .", dockerignore), expected, "{dockerignore}");
        }
    }
}
