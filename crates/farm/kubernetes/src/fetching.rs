//! Fetches the `urls` of an episode.

use crate::cache::{Cache, fixed_time};
use lockstep_episode::{limits::MAX_FILES_BYTES, may_hold_credential, units::format_size};
use std::{
    error::Error,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

const PATIENCE: Duration = Duration::from_secs(30);
/// How long a copy serves before its server is asked again.
const FRESH: Duration = Duration::from_hours(24);

/// A copy is fresh only for the list of URLs with which it was fetched, since a new chart needs its repository's new index.
pub async fn fetch(url: &str, list: &[String], cache: &Cache, tell: &dyn Fn(&str)) -> io::Result<PathBuf> {
    let key = format!("url-{}", blake3::hash(url.as_bytes()));
    let stamp = |copy: &Path| copy.with_file_name(format!("fetched-{}", blake3::hash(list.join(" ").as_bytes())));
    let age = |copy: &Path| stamp(copy).metadata().ok()?.modified().ok()?.elapsed().ok();
    let old = match cache.get(&key, |_| Err(io::ErrorKind::NotFound.into())) {
        Ok(copy) if age(&copy).is_some_and(|age| age < FRESH) => return Ok(copy),
        other => other.ok(),
    };
    tell(&format!("Fetching {url}"));
    let contents = match download(url).await {
        Ok(contents) => contents,
        Err(error) => {
            let cause = std::iter::successors(Some(&*error), |cause| (*cause).source()).last().unwrap_or(&*error);
            let failure = format!("cannot fetch {url}: {cause}");
            let old = old.inspect(|_| tell(&format!("{failure}. Its copy from an earlier run is used")));
            return old
                .ok_or_else(|| io::Error::other(format!("{failure}\n help: check it in `urls` of [kubernetes]")));
        }
    };
    let copy = cache.get(&key, |path| write(path, &contents))?;
    if fs::read(&copy)? != contents {
        let draft = tempfile::NamedTempFile::new_in(copy.parent().expect("it is in its entry"))?.into_temp_path();
        fs::set_permissions(&draft, copy.metadata()?.permissions())?;
        write(&draft, &contents).and_then(|()| Ok(draft.persist(&copy)?))?;
    }
    fs::write(stamp(&copy), url).map(|()| copy)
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
