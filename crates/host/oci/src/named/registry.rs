//! Pulling an image.

use super::{Cache, Found, logins::logins};
use crate::archive::runnable;
use oci_client::{
    Client, Reference,
    client::{ClientConfig, ClientProtocol},
    errors::{OciDistributionError as PullError, OciErrorCode},
    manifest::{
        IMAGE_MANIFEST_LIST_MEDIA_TYPE, IMAGE_MANIFEST_MEDIA_TYPE, ImageIndexEntry, OCI_IMAGE_INDEX_MEDIA_TYPE,
        OCI_IMAGE_MEDIA_TYPE, OciDescriptor,
    },
    secrets::RegistryAuth,
};
use serde::{Deserialize, Serialize};
use std::{
    error::Error,
    fs,
    io::{self, Read, Seek},
    net::Ipv4Addr,
    time::Duration,
};

const PATIENCE: Option<Duration> = Some(Duration::from_secs(30));
/// Before each further try of a registry that is in trouble.
const PAUSES_MS: [u64; 4] = [250, 1000, 2000, 4000];

pub(super) async fn pull(reference: &Reference, cache: &Cache, name: &str, tell: impl Fn(&str)) -> io::Result<Found> {
    let cached = |digest: &str| {
        let path = cache.place(digest).ok().filter(|path| path.exists())?;
        Some(Found { path, digest: Some(digest.to_owned()) })
    };
    // A digest names the contents, so no registry can say anything new of it.
    if let Some(found) = reference.digest().and_then(cached) {
        return Ok(found);
    }
    let note = cache.place(&format!("name {}", reference.whole()))?.with_file_name("pulled.json");
    if let Some(Pulled { top, chosen }) = fs::read(&note).ok().and_then(|text| serde_json::from_slice(&text).ok())
        && let Some(found) = cached(&chosen)
    {
        // This is a HEAD, which Docker Hub does not count against its limit.
        let ask = async |auth: &RegistryAuth| {
            connect(reference, async |client| client.fetch_manifest_digest(reference, auth).await).await
        };
        match patiently(reference, ask).await {
            Ok((_, now)) if now == top => return Ok(found),
            Ok(_) => {}
            Err(error) if may_pass(&error) || matches!(error, PullError::RequestError(_)) => {
                tell(&format!("notice: `{name}` is taken as it was last pulled, {chosen}: {}", with_cause(&error)));
                return Ok(found);
            }
            Err(error) => return Err(explain(error, reference)),
        }
    }
    let pull = async |auth: &RegistryAuth| try_pull(reference, auth, cache, || tell(&format!("Pulling {name}"))).await;
    let pulled = patiently(reference, pull).await.map_err(|error| explain(error, reference))?;
    // A reader that finds a part of it pulls again.
    fs::write(note, serde_json::to_vec(&pulled)?)?;
    Ok(Found { path: cache.place(&pulled.chosen)?, digest: Some(pulled.chosen) })
}

/// What a name stood for at its last pull: the digest that its registry gives for it, and that of the image.
#[derive(Serialize, Deserialize)]
struct Pulled {
    top: String,
    chosen: String,
}

/// The one that a digest names, and if that is an index, the one that is chosen from it. Both are as the registry has them.
pub(super) async fn pull_manifests(reference: &Reference) -> io::Result<Vec<String>> {
    const KINDS: [&str; 4] =
        [OCI_IMAGE_INDEX_MEDIA_TYPE, OCI_IMAGE_MEDIA_TYPE, IMAGE_MANIFEST_LIST_MEDIA_TYPE, IMAGE_MANIFEST_MEDIA_TYPE];
    let pull = async |auth: &RegistryAuth| {
        let ask = async |client: &Client| client.pull_image_manifest(reference, auth).await;
        let (client, (_, chosen)) = connect(reference, ask).await?;
        let mut manifests = Vec::new();
        for name in [reference, &reference.clone_with_digest(chosen)] {
            manifests.push(String::from_utf8_lossy(&client.pull_manifest_raw(name, auth, &KINDS).await?.0).into());
        }
        Ok(manifests)
    };
    patiently(reference, pull).await.map_err(|error| explain(error, reference))
}

async fn patiently<T>(
    reference: &Reference,
    ask: impl AsyncFn(&RegistryAuth) -> Result<T, PullError>,
) -> Result<T, PullError> {
    // Each is tried twice, since the library reports trouble in getting a token as a refusal.
    let logins = logins(reference);
    let (mut login, mut pauses) = (0, PAUSES_MS.into_iter());
    loop {
        let error = match ask(&logins[login % logins.len()]).await {
            Ok(found) => return Ok(found),
            Err(error @ PullError::IoError(_)) => return Err(error),
            Err(error) => error,
        };
        login += usize::from(!may_pass(&error));
        match pauses.next().filter(|_| login < 2 * logins.len()) {
            Some(pause) => tokio::time::sleep(Duration::from_millis(pause)).await,
            None => return Err(error),
        }
    }
}

/// Whether the registry is there, and in trouble of its own.
fn may_pass(error: &PullError) -> bool {
    match error {
        PullError::ServerError { code, .. } => matches!(code, 408 | 429 | 500..),
        PullError::RegistryError { envelope, .. } => {
            envelope.errors.iter().any(|it| it.code == OciErrorCode::Toomanyrequests)
        }
        PullError::RequestError(error) => !error.is_connect() && !error.is_timeout(),
        _ => false,
    }
}

fn with_cause(error: &PullError) -> String {
    let cause = std::iter::successors(error.source(), |cause| (*cause).source()).last();
    format!("{error}{}", cause.map(|cause| format!(": {cause}")).unwrap_or_default())
}

fn explain(error: PullError, reference: &Reference) -> io::Error {
    if let PullError::IoError(error) = error {
        return error;
    }
    let help = match may_pass(&error) {
        true => "try again later".to_owned(),
        false => format!("check its name, log in with `docker login {}`", reference.registry()),
    };
    io::Error::other(format!("it cannot be pulled: {}\n help: {help}, or give --images DIR", with_cause(&error)))
}

/// By the same rule as from an archive's index.
fn choose_platform(entries: &[ImageIndexEntry]) -> Option<String> {
    let entries =
        Vec::from_iter(entries.iter().flat_map(|it| serde_json::to_value(it).and_then(serde_json::from_value)));
    runnable(&entries).first().map(|entry| entry.digest().to_string())
}

/// Gives a client that has had an answer to `first`, and that answer.
async fn connect<T>(
    reference: &Reference,
    first: impl AsyncFn(&Client) -> Result<T, PullError>,
) -> Result<(Client, T), PullError> {
    let registry = reference.resolve_registry();
    let host = registry.split(':').next().unwrap_or(registry);
    let is_local = host == "localhost" || host.parse().is_ok_and(|address: Ipv4Addr| address.is_loopback());
    let ask = async |protocol| {
        let client = Client::try_from(ClientConfig {
            protocol,
            platform_resolver: Some(Box::new(choose_platform)),
            connect_timeout: PATIENCE,
            read_timeout: PATIENCE,
            ..ClientConfig::default()
        })?;
        first(&client).await.map(|answer| (client, answer))
    };
    // As for Docker, a registry on this machine may do without TLS.
    match ask(ClientProtocol::Https).await {
        Err(PullError::RequestError(_)) if is_local => ask(ClientProtocol::Http).await,
        asked => asked,
    }
}

async fn try_pull(
    reference: &Reference,
    auth: &RegistryAuth,
    cache: &Cache,
    note_pull: impl Fn(),
) -> Result<Pulled, PullError> {
    let ask = async |client: &Client| client.pull_manifest_and_config_and_list_digest(reference, auth).await;
    let (client, (manifest, digest, config, index)) = connect(reference, ask).await?;
    let top = index.unwrap_or(digest.clone());
    let digest = reference.digest().map_or(digest, str::to_owned);
    let path = cache.place(&digest)?;
    if !path.exists() {
        note_pull();
        let mut layers = Vec::new();
        for layer in manifest.layers {
            let mut file = cache.scratch()?;
            // A manifest is not to send this machine to other hosts.
            let layer = OciDescriptor { urls: None, ..layer };
            client.pull_blob(reference, &layer, tokio::fs::File::from_std(file.try_clone()?)).await?;
            let bytes = file.stream_position()?;
            layers.push(file.rewind().map(|()| file.take(bytes))?);
        }
        cache.assemble(&path, config.as_bytes(), layers)?;
    }
    Ok(Pulled { top, chosen: digest })
}
