//! Fetching packages with the user's own apt and micromamba, and so through the user's mirrors and proxies.

use std::{
    collections::BTreeSet,
    fs, io,
    path::Path,
    process::{Command, Stdio},
};

/// It has etcd 3.5 and containerd 1.7.
const SUITE: &str = "trixie";
const KEYRING: &str = "/usr/share/keyrings/debian-archive-keyring.gpg";
/// For a machine whose apt knows of none, such as one with Ubuntu.
const DEFAULT_MIRROR: &str = "http://deb.debian.org/debian";

fn lacking(what: &str) -> io::Error {
    let help = "install it, or build the image elsewhere with `lockstep node-image` and name that as `node_image`";
    io::Error::new(io::ErrorKind::NotFound, format!("building a node's image needs {what}\n help: {help}"))
}

/// Gives what it has printed.
fn run(command: &mut Command) -> io::Result<String> {
    let name = command.get_program().display().to_string();
    let output = command.stdin(Stdio::null()).output();
    let output =
        output.map_err(|error| if error.kind() == io::ErrorKind::NotFound { lacking(&name) } else { error })?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    match output.status.success() {
        true => Ok(stdout.into()),
        false => Err(io::Error::other(format!("cannot build a node's image: {name} failed:\n{}", stderr.trim_end()))),
    }
}

pub fn from_conda(packages: &BTreeSet<String>, prefix: &Path) -> io::Result<()> {
    if packages.is_empty() {
        return Ok(());
    }
    let mut create = Command::new("micromamba");
    create.args(["create", "--yes", "--override-channels", "--channel", "conda-forge"]);
    // What it downloads goes with the rest of the work.
    run(create.arg("--root-prefix").arg(prefix.with_extension("root")).arg("--prefix").arg(prefix).args(packages))
        .map(drop)
}

fn mirror() -> io::Result<String> {
    let sources = run(Command::new("apt-get").args([
        "indextargets",
        "--format",
        "$(REPO_URI)",
        "Origin: Debian",
        "Label: Debian",
    ]))?;
    Ok(sources.lines().next().unwrap_or(DEFAULT_MIRROR).to_owned())
}

/// Unpacks them, and all that they depend on, in `root`. apt keeps its state in `work`, and the machine's own is not touched.
pub fn from_debian(packages: &[&str], work: &Path, root: &Path) -> io::Result<()> {
    let mirror = mirror()?;
    if !Path::new(KEYRING).exists() {
        return Err(lacking("the package debian-archive-keyring"));
    }
    for folder in ["lists/partial", "archives/partial", "none"] {
        fs::create_dir_all(work.join(folder))?;
    }
    fs::write(work.join("status"), "")?;
    fs::write(work.join("sources.list"), format!("deb [signed-by={KEYRING} target=Packages] {mirror} {SUITE} main\n"))?;
    // The machine's hooks are for its own packages.
    fs::write(
        work.join("apt.conf"),
        "#clear APT::Update;\n#clear DPkg;\n#clear APT::Architectures;\n#clear APT::Default-Release;\n",
    )?;
    let places = [
        ("State", ""),
        ("State::lists", "lists"),
        ("State::status", "status"),
        ("Cache", ""),
        ("Cache::archives", "archives"),
        ("Etc::sourcelist", "sources.list"),
        ("Etc::sourceparts", "none"),
        ("Etc::preferences", "status"),
        ("Etc::preferencesparts", "none"),
    ];
    let apt = |arguments: &[&str]| {
        let mut apt = Command::new("apt-get");
        apt.arg("--config-file").arg(work.join("apt.conf")).args(["--quiet", "--option", "APT::Architecture=amd64"]);
        for (name, place) in places {
            apt.arg("--option").arg(format!("Dir::{name}={}", work.join(place).display()));
        }
        run(apt.args(arguments))
    };
    apt(&["update", "--error-on=any"])?;
    apt(&[&["install", "--yes", "--download-only", "--no-install-recommends"], packages].concat())?;
    let fetched =
        fs::read_dir(work.join("archives"))?.map(|entry| Ok(entry?.path())).collect::<io::Result<BTreeSet<_>>>()?;
    for package in fetched.iter().filter(|path| path.extension() == Some("deb".as_ref())) {
        run(Command::new("dpkg-deb").arg("--extract").arg(package).arg(root))?;
    }
    Ok(())
}
