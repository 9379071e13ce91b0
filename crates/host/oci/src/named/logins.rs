//! The credentials that `docker login` and `podman login` have stored.

use docker_credential::{DockerCredential, get_credential, get_credential_from_reader};
use oci_client::{Reference, secrets::RegistryAuth};
use std::{env, fs::File, iter::successors, path::PathBuf};

/// Docker's and then Podman's, or else none.
pub(super) fn logins(image: &Reference) -> Vec<RegistryAuth> {
    let registry = image.registry();
    let docker = get_credential(if registry == "docker.io" { "https://index.docker.io/v1/" } else { registry });
    let mut logins = Vec::from_iter(docker.into_iter().chain(podman(image)).map(|credential| match credential {
        DockerCredential::UsernamePassword(user, password) => RegistryAuth::Basic(user, password),
        // Azure's registry, which issues these, takes one as the password of this user.
        DockerCredential::IdentityToken(token) => {
            RegistryAuth::Basic("00000000-0000-0000-0000-000000000000".into(), token)
        }
    }));
    logins.dedup();
    if logins.is_empty() { vec![RegistryAuth::Anonymous] } else { logins }
}

/// As containers-auth.json(5) says: in each file in turn, from the repository's whole path up to the registry's name.
fn podman(image: &Reference) -> Option<DockerCredential> {
    let whole = format!("{}/{}", image.registry(), image.repository());
    podman_files().iter().find_map(|file| {
        let mut scopes = successors(Some(&*whole), |scope| Some(scope.rsplit_once('/')?.0));
        scopes.find_map(|scope| get_credential_from_reader(File::open(file).ok()?, scope).ok())
    })
}

fn podman_files() -> Vec<PathBuf> {
    let path = |variable| env::var_os(variable).filter(|value| !value.is_empty()).map(PathBuf::from);
    let within = |folder: PathBuf| folder.join("containers/auth.json");
    let of_user = || format!("/run/containers/{}/auth.json", rustix::process::getuid().as_raw()).into();
    let first = path("REGISTRY_AUTH_FILE").or(path("XDG_RUNTIME_DIR").map(within)).unwrap_or_else(of_user);
    let lasting = path("XDG_CONFIG_HOME").or(env::home_dir().map(|home| home.join(".config"))).map(within);
    [first].into_iter().chain(lasting.filter(|_| path("REGISTRY_AUTH_FILE").is_none())).collect()
}
