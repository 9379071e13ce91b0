//! `go test` and `cargo test` compile on this machine, so that no fork has to.
//!
//! They run as the user typed them, with a stand-in for what runs each test program. So they read their own flags, and no test runs here.

use crate::{
    Supplier, give, given, outside,
    staging::{self, Times},
    toolchain::is_system,
};
use lockstep_episode::Member;
use lockstep_suite_plan::{Plan, Program, RESULTS_FOLDER, Runner};
use memchr::memmem;
use serde_json::Value;
use std::{
    collections::BTreeMap,
    env, fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

const CARGO_RUNNERS: [&str; 2] =
    ["CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER", "CARGO_TARGET_X86_64_UNKNOWN_LINUX_MUSL_RUNNER"];
const LIBRARY_PATH: &str = "LD_LIBRARY_PATH";
/// A program names its shared libraries within this many bytes.
const HEADER_BYTES: usize = 1 << 20;
const GO_COVERAGE: &str = "-test.coverprofile=";
/// These name files in a folder that `go test` has deleted by now.
const GO_OWN_FLAGS: [&str; 2] = ["-test.testlogfile=", "-test.gocoverdir="];

fn script(folder: &Path, name: &str, text: &str) -> io::Result<PathBuf> {
    let path = folder.join(name);
    fs::write(&path, text).and_then(|()| fs::set_permissions(&path, PermissionsExt::from_mode(0o755))).map(|()| path)
}

/// The variables that the `[env]` tables of a project's Cargo settings give its tests. Those of the user's home may be secrets.
fn configured_names(folder: &Path) -> Vec<String> {
    let homes = [env::home_dir().map(|home| home.join(".cargo")), env::var_os("CARGO_HOME").map(PathBuf::from)];
    let homes = Vec::from_iter(homes.iter().flatten().flat_map(|home| home.canonicalize()));
    let folders = folder.ancestors().flat_map(|folder| folder.join(".cargo").canonicalize());
    let folders = folders.filter(|folder| !homes.contains(folder));
    let files = folders.flat_map(|folder| ["config.toml", "config"].map(|name| folder.join(name)));
    let table = |file| fs::read_to_string(file).ok()?.parse::<toml::Table>().ok()?.remove("env")?.as_table().cloned();
    files.filter_map(table).flatten().map(|(name, _)| name).collect()
}

/// The programs that the stand-in has noted, each with the path of its copy.
fn noted(notes: &Path, configured: &[String]) -> io::Result<Vec<(Program, PathBuf)>> {
    let read = |notes: PathBuf| {
        let text = |name| fs::read(notes.join(name)).map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        let (folder, words, variables) = (text("folder")?, text("words")?, text("env")?);
        let variables = variables.split('\0').filter_map(|variable| variable.split_once('='));
        // Only what Cargo has set is sent, since the shell's own may be secrets.
        let is_cargos = |(name, value): &(&str, &str)| {
            configured.iter().any(|it| it == name)
                || (name.starts_with("CARGO_") && !CARGO_RUNNERS.contains(name)
                    || ["OUT_DIR", LIBRARY_PATH].contains(name))
                    && env::var_os(name).is_none_or(|own| own != *value)
        };
        let program = Program {
            name: String::new(),
            folder: folder.trim_end_matches('\n').into(),
            words: words.split_terminator('\0').map(str::to_owned).collect(),
            env: variables.filter(is_cargos).map(|(name, value)| (name.into(), value.into())).collect(),
        };
        Ok((program, notes.join("program")))
    };
    fs::read_dir(notes)?.flatten().map(|entry| entry.path()).filter(|path| path.is_dir()).map(read).collect()
}

fn relative(path: &str, folder: &Path) -> String {
    match Path::new(path).strip_prefix(folder) {
        Ok(rest) if rest == "" => ".".into(),
        Ok(rest) => format!("./{}", rest.display()),
        Err(_) => path.into(),
    }
}

/// A program's source, and then what tells it from others of that source: its package, kind, name and platform.
fn describe_target(message: &Value, folder: &Path) -> [String; 5] {
    let text = |pointer| message.pointer(pointer).and_then(Value::as_str).unwrap_or_default();
    // It is in PLATFORM/PROFILE/deps.
    let platform = Path::new(text("/executable")).iter().nth_back(3).unwrap_or_default().display().to_string();
    let [source, package] = ["/target/src_path", "/manifest_path"].map(|pointer| relative(text(pointer), folder));
    [source, package, text("/target/kind/0").into(), text("/target/name").into(), platform]
}

impl Supplier<'_> {
    /// Leaves any other command as it is.
    pub(crate) fn compile(
        &self,
        member: &mut Member,
        plan: &mut Plan,
        words: &[String],
        folder: &Path,
    ) -> io::Result<()> {
        let words = Vec::from_iter(words.iter().map(String::as_str));
        let at = words.iter().take(3).position(|word| *word == "test");
        let Some(at) = at.filter(|_| plan.list.is_empty() && !member.has_image()) else {
            return Ok(());
        };
        let runner = match (Path::new(words[0]).file_name().and_then(|name| name.to_str()), at) {
            (Some("go"), 1) => Runner::Go,
            (Some("cargo"), _) if at == 1 || words[1].starts_with('+') => Runner::Cargo,
            _ => return Ok(()),
        };
        let own_flags = words.iter().take_while(|word| !word.ends_with("-args"));
        if runner == Runner::Go
            && own_flags.filter_map(|word| word.split('=').next()).any(|it| ["-exec", "--exec"].contains(&it))
        {
            return Err(io::Error::other("`-exec` would run the tests on this machine\n help: remove it"));
        }
        (self.tell)(&format!("Compiling the tests with {}", words[0]));
        let notes = tempfile::tempdir()?;
        let stand_in = script(notes.path(), "stand-in", include_str!("stand_in.sh"))?;
        // Go wants its `-C FOLDER` first.
        let at = at + 1 + if words.get(at + 1) == Some(&"-C") { 2.min(words.len() - at - 1) } else { 0 };
        let mut command = outside::command(words[0].as_ref(), folder, &words[1..at]);
        let configured = if runner == Runner::Cargo { configured_names(folder) } else { Vec::new() };
        configured.iter().for_each(|name| _ = command.env_remove(name));
        command.envs(member.env.iter().filter(|(name, _)| !["HOME", "PATH", "KUBECONFIG"].contains(&name.as_str())));
        let programs = if runner == Runner::Go {
            outside::ask(command.arg(format!("-exec='{}'", stand_in.display())).args(&words[at..]))?;
            go_programs(notes.path(), folder)?
        } else {
            // A runner for the target's own name wins over this one, which is for all other targets.
            command
                .arg(format!("--config=target.'cfg(all())'.runner=[{}]", Value::from(stand_in.display().to_string())));
            command.envs(CARGO_RUNNERS.map(|name| (name, &stand_in)));
            command.arg("--message-format=json-render-diagnostics").args(&words[at..]);
            self.cargo_programs(command, notes.path(), &configured, member)?
        };
        for (program, copy) in programs {
            give(member, &program.words[0], self.copies.file(&fs::read(copy)?, 0o755)?)?;
            plan.compiled.push(program);
        }
        plan.compiled.sort_by(|one, other| one.name.cmp(&other.name));
        plan.runner.get_or_insert(runner);
        match plan.compiled.is_empty() {
            true => Err(io::Error::other(format!("`{}` has no tests to run", words.join(" ")))),
            false => Ok(()),
        }
    }

    /// Tests know the paths at which Cargo has built their package's other programs, libraries and files, so those go there too.
    fn cargo_programs(
        &self,
        mut command: Command,
        notes: &Path,
        configured: &[String],
        member: &mut Member,
    ) -> io::Result<Vec<(Program, PathBuf)>> {
        let messages = outside::ask(command.env("RUSTDOC", script(notes, "list", include_str!("list_doc_tests.sh"))?))?;
        if fs::read_to_string(notes.join("doc-tests"))
            .is_ok_and(|listed| listed.lines().any(|it| it.ends_with(": test")))
        {
            let help = "add --tests to the command, and run them with `cargo test --doc`";
            return Err(io::Error::other(format!("the documentation's tests cannot be compiled ahead\n help: {help}")));
        }
        let messages = Vec::from_iter(messages.lines().flat_map(serde_json::from_str::<Value>));
        let list = |value: &'_ Value| value.as_array().cloned().unwrap_or_default();
        let is_local = |message: &Value| message["package_id"].as_str().is_some_and(|id| id.contains("path+file:"));
        let mut configured = configured.to_vec();
        for script in messages.iter().filter(|it| it["reason"] == "build-script-executed" && is_local(it)) {
            configured.extend(list(&script["env"]).iter().filter_map(|pair| pair[0].as_str()).map(str::to_owned));
            if let Some(folder) = script["out_dir"].as_str() {
                // The next episode may build it otherwise.
                give(member, folder, staging::stage(folder.as_ref(), false, Times::Fixed, [].into(), &self.copies)?)?;
            }
        }
        let mut programs = noted(notes, &configured)?;
        programs
            .iter_mut()
            .try_for_each(|(program, copy)| self.give_surroundings(member, program, &fs::read(copy)?))?;
        let mut targets = BTreeMap::new();
        for message in &messages {
            let is_loaded = is_local(message) && list(&message["target"]["crate_types"]).contains(&"cdylib".into());
            let libraries = list(&message["filenames"]);
            for path in libraries.iter().filter_map(Value::as_str).filter(|path| is_loaded && path.ends_with(".so")) {
                give(member, path, self.copies.file(&fs::read(path)?, 0o755)?)?;
            }
            let Some(path) = message["executable"].as_str() else { continue };
            match programs.iter().position(|(program, _)| program.words[0] == path) {
                Some(nth) => {
                    _ = targets.insert(nth, describe_target(message, command.get_current_dir().unwrap_or(notes)))
                }
                None if message["target"]["kind"][0] != "bin" && message["target"]["kind"][0] != "example" => {}
                None => give(member, path, self.copies.file(&fs::read(path)?, 0o755)?)?,
            }
        }
        for (nth, [source, own @ ..]) in &targets {
            let namesakes = || targets.values().filter(|other| other[0] == *source);
            let differs = |part: &usize| namesakes().any(|other| other[part + 1] != own[*part]);
            let parts = (0..own.len()).filter(differs).map(|part| &*own[part]);
            programs[*nth].0.name = Vec::from_iter([&**source].into_iter().chain(parts)).join(" ");
        }
        Ok(programs)
    }

    /// An empty `CARGO_TARGET_TMPDIR`, and the shared libraries that Cargo finds for a program, as a macro's tests need Rust's own.
    fn give_surroundings(&self, member: &mut Member, program: &mut Program, contents: &[u8]) -> io::Result<()> {
        let targets = Path::new(&program.words[0]).ancestors().filter(|folder| folder.join("CACHEDIR.TAG").exists());
        for scratch in targets.map(|target| target.join("tmp")).filter(|path| path.is_dir()) {
            if given(member, &scratch).is_none() {
                give(member, scratch, self.copies.get("empty", |folder| fs::create_dir(folder))?)?;
            }
        }
        let (search_path, mut folders) = (program.env.remove(LIBRARY_PATH).unwrap_or_default(), Vec::new());
        let header = &contents[..contents.len().min(HEADER_BYTES)];
        for folder in search_path.split(':').filter(|folder| folder.starts_with('/')) {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let (name, path) = (entry.file_name().display().to_string(), entry.path());
                if name.contains(".so") && memmem::find(header, format!("\0{name}\0").as_bytes()).is_some() {
                    if given(member, &path).is_none() && !is_system(&path) {
                        give(member, &path, self.copies.file(&fs::read(&path)?, 0o755)?)?;
                    }
                    folders.push(folder);
                }
            }
        }
        if !folders.is_empty() {
            folders.extend(member.env.get(LIBRARY_PATH).map(String::as_str));
            program.env.insert(LIBRARY_PATH.into(), folders.join(":"));
        }
        Ok(())
    }
}

fn go_programs(notes: &Path, folder: &Path) -> io::Result<Vec<(Program, PathBuf)>> {
    let mut programs = noted(notes, &[])?;
    for (program, _) in &mut programs {
        program.name = relative(&program.folder, folder);
        let file = Path::new(&program.words[0]).file_name().unwrap_or_default().display();
        program.words[0] = format!("/lockstep/compiled{}/{file}", program.folder);
        program.words.retain(|word| !GO_OWN_FLAGS.iter().any(|flag| word.starts_with(flag)));
        for word in program.words.iter_mut().filter(|word| word.starts_with(GO_COVERAGE)) {
            *word = format!("{GO_COVERAGE}{RESULTS_FOLDER}/cover{}.out", program.name[1..].replace('/', "-"));
        }
        program.env.remove(LIBRARY_PATH);
        program.env.insert("PWD".into(), program.folder.clone());
    }
    Ok(programs)
}
