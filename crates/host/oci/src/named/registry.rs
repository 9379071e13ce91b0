//! Pulling an image, with the credentials that Docker or Podman has stored.

use super::{Cache, Found};
use docker_credential::DockerCredential;
use oci_client::{
    Client, Reference,
    client::{ClientConfig, ClientProtocol, linux_amd64_resolver},
    errors::OciDistributionError,
    manifest::OciDescriptor,
    secrets::RegistryAuth,
};
use std::{
    error::Error,
    io::{self, Read, Seek},
    net::Ipv4Addr,
    time::Duration,
};

const PATIENCE: Option<Duration> = Some(Duration::from_secs(30));

pub(super) async fn pull(reference: &Reference, cache: &Cache, note_pull: impl FnOnce()) -> io::Result<Found> {
    let (registry, auth) = (reference.resolve_registry(), credentials(reference));
    let host = registry.split(':').next().unwrap_or(registry);
    let is_local = host == "localhost" || host.parse().is_ok_and(|address: Ipv4Addr| address.is_loopback());
    let failed = |error: OciDistributionError| {
        let cause = std::iter::successors(error.source(), |cause| (*cause).source()).last();
        let cause = cause.map(|cause| format!(": {cause}")).unwrap_or_default();
        let help = format!("check its name, log in with `docker login {}`, or give --images DIR", reference.registry());
        io::Error::other(format!("it cannot be pulled: {error}{cause}\n help: {help}"))
    };
    let ask = async |protocol| {
        let client = Client::try_from(ClientConfig {
            protocol,
            platform_resolver: Some(Box::new(linux_amd64_resolver)),
            connect_timeout: PATIENCE,
            read_timeout: PATIENCE,
            ..ClientConfig::default()
        })?;
        client.pull_manifest_and_config(reference, &auth).await.map(|pulled| (client, pulled))
    };
    // As for Docker, a registry on this machine may do without TLS.
    let asked = match ask(ClientProtocol::Https).await {
        Err(OciDistributionError::RequestError(_)) if is_local => ask(ClientProtocol::Http).await,
        asked => asked,
    };
    let (client, (manifest, digest, config)) = asked.map_err(failed)?;
    let path = cache.place(&digest)?;
    if !path.exists() {
        note_pull();
        let mut layers = Vec::new();
        for layer in manifest.layers {
            let mut file = cache.scratch()?;
            // A manifest is not to send this machine to other hosts.
            let layer = OciDescriptor { urls: None, ..layer };
            client.pull_blob(reference, &layer, tokio::fs::File::from_std(file.try_clone()?)).await.map_err(failed)?;
            let bytes = file.stream_position()?;
            layers.push(file.rewind().map(|()| file.take(bytes))?);
        }
        cache.assemble(&path, config.as_bytes(), layers)?;
    }
    Ok(Found { path, digest: Some(digest) })
}

fn credentials(reference: &Reference) -> RegistryAuth {
    let registry = reference.registry();
    let server = if registry == "docker.io" { "https://index.docker.io/v1/" } else { registry };
    match docker_credential::get_credential(server).or_else(|_| docker_credential::get_podman_credential(registry)) {
        Ok(DockerCredential::UsernamePassword(user, password)) => RegistryAuth::Basic(user, password),
        // Azure's registry, which issues these, takes one as the password of this user.
        Ok(DockerCredential::IdentityToken(token)) => {
            RegistryAuth::Basic("00000000-0000-0000-0000-000000000000".into(), token)
        }
        Err(_) => RegistryAuth::Anonymous,
    }
}
