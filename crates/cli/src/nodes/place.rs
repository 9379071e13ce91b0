//! An object store, as a command line names it.

use super::identity::{notes_of_bucket, notes_of_container, notes_of_folder};
use crate::exit::{Failure, Result};
use lockstep_controller::{Notes, Objects, make_folder};
use std::{
    path::{Component, Path, PathBuf},
    str::FromStr,
};

#[derive(Clone)]
pub enum Place {
    Folder(PathBuf),
    Bucket(String),
    /// In Azure Blob Storage.
    Container(String),
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let first = text.split('/').next().unwrap_or_default();
        match text.split_once("://").filter(|(_, rest)| !rest.is_empty() && !rest.starts_with('/')) {
            Some(("s3", bucket)) => Ok(Self::Bucket(bucket.to_owned())),
            Some(("az", container)) => Ok(Self::Container(container.to_owned())),
            _ if first.ends_with(':') || first.to_lowercase().starts_with("s3:") || text.starts_with("s3//") => {
                Err("write s3://BUCKET/PREFIX or a folder; for a folder of this name, begin with ./")
            }
            _ => Ok(Self::Folder(text.into())),
        }
    }
}

/// Where a folder is, or would be made, through any links.
fn resolved(folder: &Path) -> Result<PathBuf> {
    let mut path = PathBuf::new();
    for step in std::path::absolute(folder).map_err(Failure::bad_path(folder))?.components() {
        match step {
            Component::ParentDir => _ = path.pop(),
            step => path.push(step),
        }
        path = path.canonicalize().unwrap_or(path);
    }
    Ok(path)
}

impl Place {
    /// That of a farm that is all in one folder.
    pub fn within(data: &Path) -> Self {
        Self::Folder(data.join("objects"))
    }

    /// Whether either is inside the other. A folder need not exist yet.
    pub fn overlaps(&self, other: &Self) -> Result<bool> {
        let [one, other] = match (self, other) {
            (Self::Folder(one), Self::Folder(other)) => [resolved(one)?, resolved(other)?],
            (Self::Bucket(one), Self::Bucket(other)) | (Self::Container(one), Self::Container(other)) => {
                [one, other].map(PathBuf::from)
            }
            _ => return Ok(false),
        };
        Ok(one.starts_with(&other) || other.starts_with(&one))
    }

    pub fn notes(&self) -> Result<Notes> {
        match self {
            Self::Folder(folder) => notes_of_folder(folder),
            Self::Bucket(bucket) => Ok(notes_of_bucket(bucket)),
            Self::Container(container) => Ok(notes_of_container(container)),
        }
    }

    /// A folder is made if need be.
    pub fn make(&self) -> Result<Objects> {
        Ok(match self {
            Self::Folder(folder) => {
                make_folder(folder, true).map_err(Failure::bad_path(folder))?;
                Objects::in_folder(folder, true)?
            }
            Self::Bucket(bucket) => Objects::in_s3(bucket)?,
            Self::Container(container) => Objects::in_azure(container)?,
        })
    }

    pub fn open(&self) -> Result<Objects> {
        if let Self::Folder(folder) = self {
            folder.read_dir().map_err(Failure::bad_path(folder))?;
        }
        self.make()
    }
}
