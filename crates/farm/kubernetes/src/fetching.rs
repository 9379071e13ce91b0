//! Fetches the `urls` of an episode.

use crate::cache::{Cache, fixed_time};
use lockstep_episode::{limits::MAX_FILES_BYTES, may_hold_credential, units::format_size};
use std::{
    error::Error,
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

const PATIENCE: Duration = Duration::from_secs(30);

/// Its server is always asked, since only that knows what the URL holds today. The copy is found by its contents.
pub async fn fetch(url: &str, cache: &Cache, tell: &dyn Fn(&str)) -> io::Result<PathBuf> {
    tell(&format!("Fetching {url}"));
    let contents = download(url).await.map_err(|error| {
        let cause = std::iter::successors(Some(&*error), |cause| (*cause).source()).last().unwrap_or(&*error);
        io::Error::other(format!("cannot fetch {url}: {cause}\n help: check it in `urls` of [kubernetes]"))
    })?;
    cache.get(&format!("url-{}", blake3::hash(&contents)), |path| write(path, &contents))
}

async fn download(url: &str) -> Result<Vec<u8>, Box<dyn Error>> {
    let client = reqwest::Client::builder().connect_timeout(PATIENCE).read_timeout(PATIENCE);
    let mut answer = client.user_agent("lockstep").build()?.get(url).send().await?;
    if answer.status() != 200 {
        return Err(format!("its server says {}", answer.status()).into());
    }
    let mut contents = Vec::new();
    while let Some(chunk) = answer.chunk().await? {
        contents.extend(chunk);
        if contents.len() as u64 > MAX_FILES_BYTES {
            return Err(format!("it has over {}", format_size(MAX_FILES_BYTES)).into());
        }
    }
    Ok(contents)
}

/// A certificate in it may be newer than a kept boot, which its time then shows.
fn write(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(contents)?;
    if !may_hold_credential(contents) {
        file.set_modified(fixed_time())?;
    }
    file.sync_all()
}
