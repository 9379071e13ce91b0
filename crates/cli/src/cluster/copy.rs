//! Copying a member's files out of a cluster.

use crate::{
    connection::Connection,
    exit::{Failure, Result},
    print::Printer,
};
use lockstep_api::{ClusterId, upload};
use std::{
    fs,
    path::{Path, PathBuf},
};

#[derive(Clone)]
struct GuestPath {
    id: ClusterId,
    member: String,
    path: String,
}

fn parse(text: &str) -> std::result::Result<GuestPath, String> {
    match text.splitn(3, ':').collect::<Vec<_>>()[..] {
        [id, member, path] if path.starts_with('/') => {
            let id = id.parse().map_err(|_| "an id is 16 hex digits")?;
            Ok(GuestPath { id, member: member.to_owned(), path: path.to_owned() })
        }
        _ => Err("write a cluster's id, a member and an absolute path, as in ID:etcd0:/var/lib/etcd".to_owned()),
    }
}

#[derive(clap::Args)]
pub struct Copy {
    /// A file or folder of a member
    #[arg(value_name = "ID:MEMBER:PATH", value_parser = parse)]
    from: GuestPath,
    /// The copy's name, or a folder to put it in
    to: PathBuf,
    #[command(flatten)]
    farm: Connection,
}

impl Copy {
    pub async fn run(self, printer: Printer) -> Result<()> {
        let Self { from: GuestPath { id, member, path }, to, farm } = self;
        let folder = if to.is_dir() { &to } else { to.parent().unwrap_or(&to) };
        // A copy that breaks off leaves nothing behind.
        let scratch = tempfile::tempdir_in(Path::new(".").join(folder)).map_err(Failure::bad_path(&to))?;
        upload::unpack_output(farm.client()?.files(id, &member, &path).await?, scratch.path().to_owned()).await?;
        let top = fs::read_dir(scratch.path())?.next().transpose()?;
        let top = top.ok_or_else(|| Failure::bad_path(Path::new(&path))("it is not a file or a folder"))?;
        let target = if to.is_dir() { to.join(top.file_name()) } else { to };
        fs::rename(top.path(), &target).map_err(Failure::bad_path(&target))?;
        printer.value(&serde_json::json!({ "path": target }), || target.display())
    }
}
