//! Listing a whole tree of objects.

use super::{Objects, damage::refusal_of, date_s, failed};
use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{ErrorKind, Result};
use object_store::{ObjectMeta, ObjectStore, path::Path};
use std::{collections::HashSet, io, ops::Range};

const OBJECTS_AHEAD: usize = 1024;

fn describe(top: &std::path::Path, entry: &walkdir::DirEntry) -> io::Result<Option<ObjectMeta>> {
    let (file, name) = (entry.path().metadata()?, entry.path().strip_prefix(top).ok().and_then(|name| name.to_str()));
    // A draft's name has a `#`.
    let Some(Ok(location)) = name.filter(|name| file.is_file() && !name.contains('#')).map(Path::parse) else {
        return Ok(None);
    };
    Ok(Some(ObjectMeta {
        location,
        last_modified: file.modified()?.into(),
        size: file.len(),
        e_tag: None,
        version: None,
    }))
}

impl Objects {
    /// The names in a folder under `v1/` whose objects are all from between two dates.
    ///
    /// Few are so old, and it holds no others. It lists twice for that, since not every store lists in order.
    pub(super) async fn names_from(&self, folder: &str, dates_s: &Range<u64>) -> Result<impl Iterator<Item = String>> {
        let mut names = HashSet::new();
        self.each_name(folder, |name, date_s| names.extend(dates_s.contains(&date_s).then(|| name.to_owned()))).await?;
        if !names.is_empty() {
            self.each_name(folder, |name, date_s| _ = !dates_s.contains(&date_s) && names.remove(name)).await?;
        }
        Ok(names.into_iter())
    }

    /// Takes the name and the date of each object that can be read.
    async fn each_name(&self, folder: &str, mut take: impl FnMut(&str, u64)) -> Result<()> {
        let mut objects = self.walk(folder);
        while let Some(object) = objects.next().await {
            let object = match object {
                Err(error) if error.kind == ErrorKind::Damaged => continue,
                object => object?,
            };
            if let Some(name) = object.location.parts().nth(2).filter(|_| object.location.parts().nth(3).is_some()) {
                take(name.as_ref(), date_s(&object));
            }
        }
        Ok(())
    }

    /// It gives an error of the kind `Damaged` for each folder that cannot be read, and goes on. The library's would end.
    pub(super) fn walk(&self, under: &str) -> BoxStream<'static, Result<ObjectMeta>> {
        let Some(folder) = &self.folder else { return self.store.list(Some(&under.into())).map_err(failed).boxed() };
        let (top, entries) = (folder.path.clone(), walkdir::WalkDir::new(folder.path.join(under)).follow_links(true));
        let (sender, mut objects) = tokio::sync::mpsc::channel(OBJECTS_AHEAD);
        let look = move |entry: walkdir::Result<walkdir::DirEntry>| {
            let (path, error) = match entry {
                Ok(entry) => match describe(&top, &entry) {
                    Ok(object) => return object.map(Ok),
                    Err(error) => (entry.into_path(), error),
                },
                Err(error) => (error.path().unwrap_or(&top).to_owned(), error.into_io_error()?),
            };
            (error.kind() != io::ErrorKind::NotFound)
                .then(|| Err(refusal_of(path.strip_prefix(&top).unwrap_or(&path), &error)))
        };
        tokio::task::spawn_blocking(move || {
            entries.into_iter().filter_map(look).all(|object| sender.blocking_send(object).is_ok())
        });
        stream::poll_fn(move |task| objects.poll_recv(task)).boxed()
    }
}
