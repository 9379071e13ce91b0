//! Builds a node's image by unpacking packages. It runs none of their scripts or programs, and needs no root.

mod pack;
mod packages;

use crate::cache::about;
use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
};

pub const DEFAULT_VERSION: &str = "1.34.3";
/// Raise it with any change to what an image holds.
const RECIPE: u32 = 1;
/// Earlier releases need crictl, and later ones may have dropped kubeadm's v1beta3. Neither has been tried.
const MINORS: std::ops::RangeInclusive<u32> = 31..=34;

const FROM_DEBIAN: [&str; 25] = [
    "base-files",
    "base-passwd",
    "bash",
    "busybox-static",
    "catatonit",
    "conntrack",
    "containerd",
    "containernetworking-plugins",
    "coreutils",
    "dash",
    "etcd-client",
    "etcd-server",
    "findutils",
    "grep",
    "gzip",
    "haproxy",
    "iproute2",
    "iptables",
    "mawk",
    "mount",
    "netbase",
    "nftables",
    "sed",
    "tar",
    "util-linux",
];

/// The programs that conda-forge has, unless the user does.
const FROM_CONDA: [(&str, &str); 9] = [
    ("kubeadm", "kubernetes-node"),
    ("kubelet", "kubernetes-node"),
    ("kube-proxy", "kubernetes-node"),
    ("kube-apiserver", "kubernetes-server"),
    ("kube-controller-manager", "kubernetes-server"),
    ("kube-scheduler", "kubernetes-server"),
    ("kubectl", "kubernetes-client"),
    ("helm", "kubernetes-helm"),
    ("coredns", "coredns"),
];

/// Debian's programs that the user's may replace.
const REPLACEABLE: [&str; 6] = ["etcd", "etcdctl", "containerd", "containerd-shim-runc-v2", "ctr", "runc"];
const CNI_PLUGINS: [&str; 5] = ["host-local", "loopback", "portmap", "ptp", "bridge"];
/// For those who test from a pod of the image.
const APPLETS: [&str; 9] = ["httpd", "killall", "nc", "nslookup", "ping", "ps", "top", "vi", "wget"];
const UNUSED: [&str; 9] = [
    "usr/bin/containerd-shim",
    "usr/bin/containerd-shim-runc-v1",
    "usr/bin/etcdutl",
    "usr/lib/cni",
    "usr/lib/x86_64-linux-gnu/gconv",
    "usr/share/info",
    "usr/share/locale",
    "usr/share/man",
    "usr/share/perl5",
];

/// Without the `v` that it may have been typed with. An error is a message and its help.
pub fn plain_version(typed: &str) -> Result<&str, (String, String)> {
    let version = typed.strip_prefix('v').unwrap_or(typed);
    match Vec::from_iter(version.split('.').map(|number| number.parse::<u32>().ok()))[..] {
        [Some(1), Some(minor), Some(_)] if MINORS.contains(&minor) => Ok(version),
        _ => Err((
            format!("Lockstep has no node for Kubernetes {typed}"),
            format!(
                "give a `version` of three numbers from 1.{} to 1.{}, such as {DEFAULT_VERSION}",
                MINORS.start(),
                MINORS.end()
            ),
        )),
    }
}

fn checked(version: &str) -> io::Result<&str> {
    plain_version(version).map_err(|(message, help)| io::Error::other(format!("{message}\n help: {help}")))
}

/// Names the image in a cache.
pub fn key(version: &str) -> io::Result<String> {
    Ok(format!("node-{RECIPE}-{}", checked(version)?))
}

/// Writes an archive as `docker save` does. `own` is a folder whose programs take the places of the packaged ones.
pub fn build(version: &str, own: Option<&Path>, archive: &Path, tell: &dyn Fn(&str)) -> io::Result<()> {
    let version = checked(version)?;
    let archive = std::path::absolute(archive)?;
    let work = tempfile::tempdir_in(archive.parent().unwrap_or(&archive)).map_err(about(archive.display()))?;
    let (root, conda) = (work.path().join("root"), work.path().join("conda"));
    let own_program = |name: &str| own.map(|folder| folder.join(name)).filter(|path| path.is_file());
    let known = || FROM_CONDA.iter().map(|(name, _)| *name).chain(REPLACEABLE);
    if let Some(folder) = own.filter(|_| known().all(|name| own_program(name).is_none())) {
        return Err(io::Error::other(format!(
            "{} has none of {}",
            folder.display(),
            Vec::from_iter(known()).join(", ")
        )));
    }

    tell(&format!("Building the image of a Kubernetes {version} node, which takes a minute or two"));
    tell("  fetching Kubernetes with micromamba");
    let lacking = FROM_CONDA.iter().filter(|(name, _)| own_program(name).is_none());
    let is_versioned = |package: &str| package.starts_with("kubernetes") && package != "kubernetes-helm";
    let wanted = lacking
        .map(|(_, package)| if is_versioned(package) { format!("{package}=={version}") } else { package.to_string() });
    let help = "conda-forge has only some releases: `micromamba search -c conda-forge kubernetes-server` lists them";
    packages::from_conda(&wanted.collect(), &conda).map_err(|error| {
        if error.kind() == io::ErrorKind::Other { io::Error::other(format!("{error}\n help: {help}")) } else { error }
    })?;
    tell("  fetching Debian's packages with apt");
    packages::from_debian(&FROM_DEBIAN, &work.path().join("apt"), &root)?;

    tell("  packing");
    let programs = root.join("usr/local/bin");
    fs::create_dir_all(&programs)?;
    fs::rename(root.join("usr/bin/etcd"), programs.join("etcd"))?;
    let from_conda = |name| FROM_CONDA.iter().any(|(it, _)| *it == name).then(|| conda.join("bin").join(name));
    for (name, source) in known().filter_map(|name| Some((name, own_program(name).or_else(|| from_conda(name))?))) {
        fs::copy(&source, programs.join(name)).map_err(about(source.display()))?;
        fs::set_permissions(programs.join(name), Permissions::from_mode(0o755))?;
    }
    configure(&root)?;
    let draft = work.path().join("image.tar");
    pack::pack(&root, &format!("{}{version}", crate::NODE_IMAGE), &draft)?;
    fs::rename(draft, &archive).map_err(about(archive.display()))
}

/// Does what the packages' scripts would, and removes what no node needs.
fn configure(root: &Path) -> io::Result<()> {
    fs::create_dir_all(root.join("opt/cni/bin"))?;
    for plugin in CNI_PLUGINS {
        fs::rename(root.join("usr/lib/cni").join(plugin), root.join("opt/cni/bin").join(plugin))?;
    }
    for name in ["passwd", "group"] {
        fs::copy(root.join(format!("usr/share/base-passwd/{name}.master")), root.join("etc").join(name))?;
    }
    let mut links = vec![("usr/bin/awk".to_owned(), "mawk"), ("var/run".to_owned(), "../run")];
    links.extend(APPLETS.map(|applet| (format!("usr/bin/{applet}"), "busybox")));
    for family in ["iptables", "ip6tables"] {
        links.extend(["", "-save", "-restore"].map(|verb| (format!("usr/sbin/{family}{verb}"), "xtables-nft-multi")));
    }
    for path in UNUSED.into_iter().chain(links.iter().map(|(path, _)| &**path)).map(|path| root.join(path)) {
        match path.symlink_metadata() {
            Ok(found) if found.is_dir() => fs::remove_dir_all(path)?,
            Ok(_) => fs::remove_file(path)?,
            Err(_) => {}
        }
    }
    links.iter().try_for_each(|(path, target)| symlink(target, root.join(path)))
}
