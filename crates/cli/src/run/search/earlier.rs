//! Moves earlier findings out of the way of new ones. They must neither be lost nor pass for the new.

use crate::{
    exit::{Failure, Result},
    folder::{ResultFolder, draft::take_turn},
};
use std::{
    fs, io,
    path::{Path, PathBuf},
};

const FOLDER: &str = "earlier";

/// Moves the folders of results that `is_earlier` picks by name, with those of the files that are there, and says where to.
///
/// With no such folder the files stay, unless they `tell_of_others`.
pub fn set_aside(
    out: &Path,
    files: &[&str],
    tell_of_others: bool,
    is_earlier: impl Fn(&str, &ResultFolder) -> bool,
) -> Result<Option<PathBuf>> {
    let set_aside = || -> io::Result<_> {
        let mut names = Vec::new();
        for entry in fs::read_dir(out)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            names.extend(ResultFolder::at(out.join(&name)).filter(|folder| is_earlier(&name, folder)).map(|_| name));
        }
        if names.is_empty() && !tell_of_others {
            return Ok(None);
        }
        let mut places = (1..).map(|nth| out.join(FOLDER).join(u32::to_string(&nth)));
        let place = places.find(|place| !place.exists()).expect("the numbers never end");
        fs::create_dir_all(&place)?;
        lockstep_packing::spares::share_with(out, &place)?;
        for name in names.iter().map(String::as_str).chain(files.iter().copied().filter(|file| out.join(file).exists()))
        {
            let _turn = take_turn(&out.join(name))?.ok_or_else(|| io::Error::other(format!("{name} is in use")))?;
            fs::rename(out.join(name), place.join(name))?;
        }
        Ok(Some(place))
    };
    set_aside().map_err(Failure::writing(out))
}
