//! Turns a member's `image` into a root folder, a command and an environment.

mod archive;
mod cache;
mod named;
mod tree;

pub use archive::decompressed;
pub use named::Images;

use lockstep_episode::{DEFAULT_PATH, Member, Mount, Source, plain_path, plain_user};
use std::{collections::BTreeSet, io, path::Path};
use tree::Tree;

/// The most that an archive, or all its layers together, may unpack to.
pub const MAX_IMAGE_BYTES: u64 = 32 << 30;
/// The most files, folders and links in all its layers together.
pub const MAX_IMAGE_ENTRIES: u64 = 2_000_000;
/// The most that may describe one entry of a layer, its map of holes included.
const MAX_HEADER_BYTES: usize = 64 << 20;

/// Gets a member with a local image ready to boot, and leaves any other as it is.
///
/// An archive or an OCI layout is unpacked under `cache`, once, however many threads and processes ask. Its settings are laid
/// under the member's own. An error of kind [`InvalidData`](io::ErrorKind::InvalidData) is the image's fault.
pub fn prepare(member: &mut Member, cache: &Path) -> io::Result<()> {
    prepare_within(member, cache, &|_| Ok(()))
}

/// The same on a disk that others need too.
pub fn prepare_within(member: &mut Member, cache: &Path, check_room: lockstep_archive::CheckRoom) -> io::Result<()> {
    let Some(Source::Local(mut root)) = member.image.clone() else { return Ok(()) };
    if is_packed(&root) {
        let (unpacked, archive::Settings { config: settings, health_check }) =
            cache::unpacked(&root, cache, check_room).map_err(|error| {
                io::Error::new(blame(&error), format!("the image of {} cannot be used: {error}", member.name))
            })?;
        root = unpacked;
        // To Docker, one empty word is none.
        let entrypoint = settings.entrypoint().clone().filter(|words| *words != [""]);
        if let Some(service) = &mut member.service {
            service.health_check = service.health_check.or(&health_check.unwrap_or_default().into());
            if let Some(name) =
                settings.stop_signal().as_ref().filter(|it| !it.is_empty() && service.stop_signal.is_none())
            {
                let unknown =
                    |why| invalid(format!("the `StopSignal` of the image of {} cannot be used: {why}", member.name));
                service.stop_signal = Some(lockstep_episode::Signal::read_stop_signal(name).map_err(unknown)?);
            }
            let entrypoint = entrypoint.filter(|_| !std::mem::replace(&mut service.replaces_entrypoint, true));
            let arguments = Some(member.command.clone()).filter(|own| !own.is_empty()).or(settings.cmd().clone());
            member.command = [entrypoint, arguments].into_iter().flatten().flatten().collect();
            add_volumes(&mut service.mounts, &member.name, settings.volumes().iter().flatten(), &Tree::new(&root));
        } else if member.command.is_empty() {
            member.command = [&entrypoint, settings.cmd()].into_iter().flatten().flatten().cloned().collect();
        }
        for (name, value) in settings.env().iter().flatten().rev().filter_map(|entry| entry.split_once('=')) {
            // An image names that file for runs with no test platform, and it would turn the member's assertions off.
            if name != "ANTITHESIS_SDK_LOCAL_OUTPUT"
                && member.service.as_ref().is_none_or(|service| !service.unset_env.contains(name))
            {
                member.env.entry(name.to_owned()).or_insert_with(|| value.to_owned());
            }
        }
        let working_dir = settings.working_dir().as_deref().filter(|folder| !folder.is_empty()).map(plain_path);
        member.working_dir = member.working_dir.take().or(working_dir);
        member.user = member.user.take().or(settings.user().as_deref().and_then(plain_user));
        let unfit = |rule| invalid(format!("the settings of the image of {} cannot be used: {rule}", member.name));
        member.check_rules().map_err(unfit)?;
    }
    check_program(member, &Tree::new(&root))?;
    member.image = Some(Source::Local(root));
    Ok(())
}

/// Gives a service a volume of its own at each folder that its image declares as one, unless it mounts something there.
fn add_volumes<'a>(mounts: &mut Vec<Mount>, member: &str, declared: impl Iterator<Item = &'a String>, image: &Tree) {
    let place = |path: &str| image.find(path.as_ref()).ok().filter(|found| found.is_dir());
    for (nth, path) in BTreeSet::from_iter(declared.map(|path| plain_path(path))).into_iter().enumerate() {
        // Images declare these so that the host's are mounted there, and a member has its own.
        let is_kernels = path == "/" || ["/proc", "/sys", "/dev"].iter().any(|top| Path::new(&path).starts_with(top));
        let own = place(&path).filter(|_| !is_kernels);
        if own.is_some() && mounts.iter().all(|mount| place(&mount.path) != own) {
            let volume = Some(format!("{member}+image-{nth}"));
            let outer = mounts.partition_point(|mount| mount.path < path);
            mounts.insert(outer, Mount { path, volume, copies_image: true, ..Mount::default() });
        }
    }
}

fn is_packed(image: &Path) -> bool {
    !image.is_dir() || image.join("oci-layout").is_file()
}

/// Where this machine has a path of an image, which is unpacked as by [`prepare`].
pub fn find(image: &Path, cache: &Path, path: &Path) -> io::Result<Option<std::path::PathBuf>> {
    let root = if is_packed(image) { cache::unpacked(image, cache, &|_| Ok(()))?.0 } else { image.to_owned() };
    Ok(Tree::new(&root).find(path).ok())
}

/// An error is the image's unless it says that the host ran out of something, or failed.
fn blame(error: &io::Error) -> io::ErrorKind {
    use io::ErrorKind::*;
    const EIO: i32 = 5;
    match error.kind() {
        kind @ (StorageFull | QuotaExceeded | OutOfMemory | ReadOnlyFilesystem | PermissionDenied | ResourceBusy) => {
            kind
        }
        // EIO and EMFILE share a kind that has no public name.
        kind if kind == io::Error::from_raw_os_error(EIO).kind() => kind,
        _ => InvalidData,
    }
}

fn check_program(member: &Member, image: &Tree) -> io::Result<()> {
    let Some(program) = member.command.first() else {
        return Err(invalid(format!("{} needs a `command`, since its image has no entry point", member.name)));
    };
    let search_path = member.env.get("PATH").map_or(DEFAULT_PATH, String::as_str);
    let working_dir = Path::new(member.working_dir.as_deref().unwrap_or("/"));
    let found = |folder: &str| {
        let path = working_dir.join(folder).join(program);
        let mut given = member.files.iter().map(|file| &file.path).chain(member.mounts().iter().map(|it| &it.path));
        given.any(|given| path.starts_with(given)) || image.find(&path).is_ok()
    };
    if if program.contains('/') { found("") } else { search_path.split(':').any(found) } {
        return Ok(());
    }
    Err(invalid(format!("the image of {} has no program `{program}`", member.name)))
}

fn invalid(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Puts the name of what was being read in front of an error.
fn about(what: impl std::fmt::Display) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{what}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failing_disk_or_a_want_of_descriptors_is_not_blamed_on_the_image() {
        let is_images =
            |errno| blame(&about("a layer")(io::Error::from_raw_os_error(errno))) == io::ErrorKind::InvalidData;
        // EIO, ENFILE and EMFILE, and then ENOENT, ENOTDIR and ELOOP.
        assert_eq!([5, 23, 24, 2, 20, 40].map(is_images), [false, false, false, true, true, true]);
    }
}
