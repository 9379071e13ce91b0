//! Which stages an edit of a project leaves, from its files to their keys.

use super::*;
use lockstep_episode::{Episode, GuestFile, Loader, Programs, SharedPoint, Source};
use lockstep_oci::Images;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    collections::HashSet,
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    time::{Duration, SystemTime},
};

const EPISODE: &str = "[kubernetes]
zone = 'z{0}'
install = [
    { apply = 'crds', namespace = 'n{1}' },
    { helm = 'chart', values = ['values.yaml'], set.a = '{2}' },
    { apply = 'overlay', inputs = ['base'], namespace = 'n{3}' },
    { run = ['seed', '{4}'], inputs = ['seed.sh'] },
]
[test]
command = ['test', '{5}']";
/// Each with the number of stages that come before its first use.
const FILES: [(usize, &str); 8] = [
    (1, "crds/a.yaml"),
    (2, "chart/Chart.yaml"),
    (2, "chart/templates/a.yaml"),
    (2, "values.yaml"),
    (3, "overlay/kustomization.yaml"),
    (3, "base/a.yaml"),
    (4, "seed.sh"),
    (5, "test.sh"),
];

async fn stages(folder: &Path, words: [u32; 6]) -> Vec<SharedPoint> {
    let text = (0..)
        .zip(words)
        .fold(EPISODE.to_owned(), |text, (nth, word)| text.replace(&format!("{{{nth}}}"), &word.to_string()));
    fs::write(folder.join("project/e.toml"), text).unwrap();
    supplied(folder).await.stage_points(0)
}

async fn supplied(folder: &Path) -> Episode {
    let path = folder.join("project/e.toml");
    let mut episode = Loader::new(Programs::OnTheFarm, &[]).with_kubernetes(expand).load(&path).unwrap();
    let (left_out, tell) = (|_: &Path| HashSet::new(), |_: &str| ());
    let mut images = Images::new(Some(folder.join("images")), folder.join("cache"));
    Supplier::new(folder.join("cache"), &left_out, &tell).give_files(&mut episode, &mut images).await.unwrap();
    episode
}

#[tokio::test]
async fn an_edit_of_any_input_leaves_just_the_stages_before_it() {
    let (folder, mut random, mut words) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1), [0; 6]);
    let path = |name: &str| folder.path().join("project").join(name);
    for (_, name) in FILES {
        fs::create_dir_all(path(name).parent().unwrap()).and_then(|()| fs::write(path(name), "name: shop\n")).unwrap();
    }
    let mut before = stages(folder.path(), words).await;
    let mut edits = Vec::from_iter((0..FILES.len()).flat_map(|file| (0..5).map(move |kind| (file, kind))));
    while !edits.is_empty() {
        let (file, kind) = edits.swap_remove(random.random_range(0..edits.len()));
        let (mut left, name) = FILES[file];
        match kind {
            0 => fs::write(path(name), format!("name: shop\n# {}\n", random.random::<u8>())).unwrap(),
            1 => fs::set_permissions(path(name), fs::Permissions::from_mode(0o700)).unwrap(),
            2 => {
                fs::write(path(&format!("{name}.new")), "").unwrap();
                left = if name.contains('/') { left } else { 5 };
            }
            3 => {
                fs::File::open(path(name)).and_then(|it| it.set_modified(SystemTime::UNIX_EPOCH)).unwrap();
                left = 5;
            }
            _ => {
                left = file % words.len();
                words[left] += 1;
            }
        }
        let after = stages(folder.path(), words).await;
        assert_eq!(after.len(), 5);
        assert!(before.iter().filter(|stage| after.contains(stage)).eq(&before[..left]), "{name}, edit {kind}");
        before = after;
    }
}

#[tokio::test]
async fn a_step_has_what_its_links_lead_to_and_notices_an_edit_there() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().canonicalize().unwrap().join("project").join(name);
    let write = |name: &str, text: &str| {
        fs::create_dir_all(path(name).parent().unwrap()).and_then(|()| fs::write(path(name), text)).unwrap();
    };
    let targets = [(1, "common/crd.yaml"), (2, "config/a.yaml"), (2, "deep.yaml"), (4, "hack/seed.sh")];
    let names = FILES.iter().chain(&targets).map(|(_, name)| name);
    names.filter(|name| **name != "seed.sh").for_each(|name| write(name, "name: shop\n"));
    let links = [
        ("crds/b.yaml", "../common/crd.yaml"),
        ("crds/nowhere", "../nothing"),
        ("chart/crds", "../config"),
        ("config/b.yaml", "../deep.yaml"),
        ("config/up", ".."),
        ("seed.sh", "hack/seed.sh"),
    ];
    links.iter().for_each(|(link, text)| std::os::unix::fs::symlink(text, path(link)).unwrap());
    let mut before = stages(folder.path(), [0; 6]).await;
    for (left, name) in targets.into_iter().chain([(5, "test.sh")]) {
        write(name, "edited");
        let after = stages(folder.path(), [0; 6]).await;
        assert!(before.iter().filter(|stage| after.contains(stage)).eq(&before[..left]), "{name}");
        before = after;
    }
    let episode = Loader::new(Programs::OnTheFarm, &[]).with_kubernetes(expand).load(&path("e.toml")).unwrap();
    assert!(episode.members[2].machine(3).files.iter().any(|file| Path::new(&file.path) == path("seed.sh")));
}

/// Whether `make` would build the first file again from the second.
fn is_stale(target: &Path, source: &Path) -> bool {
    let rule = format!("{}: {} ; true", target.display(), source.display());
    let mut make = std::process::Command::new("make");
    !make.args(["--question", "--no-builtin-rules", "--file=/dev/null", "--eval", &rule]).status().unwrap().success()
}

#[tokio::test]
async fn make_finds_the_same_files_stale_in_a_step_and_in_the_test_and_a_later_checkout_keeps_the_stages() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let path = |name: &str| folder.path().canonicalize().unwrap().join("project").join(name);
    let text = "test.command = ['test']\n[kubernetes]\ninstall = [{ run = ['make'], inputs = ['a', 'b'] }]";
    let names = ["a/one", "a/two", "b/three", "b/binary"];
    for (name, contents) in names.into_iter().zip([&b"1"[..], b"2", b"3", b"\xff"]).chain([("e.toml", text.as_bytes())])
    {
        fs::create_dir_all(path(name).parent().unwrap()).and_then(|()| fs::write(path(name), contents)).unwrap();
    }
    let date = |name, ms| {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_700_000_000) + Duration::from_millis(ms);
        fs::File::open(path(name)).and_then(|file| file.set_modified(time)).unwrap();
    };
    for _ in 0..8 {
        // Some are equal, and some are within one second.
        let times_ms = names.map(|_| 400 * random.random_range(0..5));
        names.into_iter().zip(times_ms).for_each(|(name, ms)| date(name, ms));
        let episode = supplied(folder.path()).await;
        for machine in episode.members[2].machines() {
            let copy = |name| {
                let below = |file: &GuestFile| match (&file.source, path(name).strip_prefix(&file.path)) {
                    (Source::Local(copy), Ok(below)) => Some(copy.join(below)),
                    _ => None,
                };
                machine.files.iter().find_map(below).unwrap()
            };
            // An upload keeps only whole seconds.
            assert!(names.iter().all(|name| copy(name).metadata().unwrap().mtime_nsec() == 0));
            for (target, source) in names.iter().flat_map(|target| names.map(|source| (*target, source))) {
                let (here, there) = (is_stale(&path(target), &path(source)), is_stale(&copy(target), &copy(source)));
                assert_eq!(here, there, "{target} from {source}, with {times_ms:?}");
            }
        }
    }

    fs::write(path("b/binary"), "text").unwrap();
    let mut stages = Vec::new();
    for times_ms in [[1, 2, 2, 3], [70_000, 80_000, 80_000, 80_001], [2, 1, 1, 3]] {
        names.into_iter().zip(times_ms).for_each(|(name, ms)| date(name, ms));
        stages.push(supplied(folder.path()).await.stage_points(0));
    }
    assert_eq!(stages[0], stages[1]);
    assert!(stages[0][0] == stages[2][0] && stages[0][1] != stages[2][1]);
}

fn packed(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for (name, contents) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(contents.len() as u64);
        header.set_mode(0o644);
        archive.append_data(&mut header, name, *contents).unwrap();
    }
    archive.into_inner().unwrap()
}

#[tokio::test]
async fn only_a_new_layer_that_may_hold_a_certificate_is_newer_than_a_kept_boot() {
    use sha2::{Digest, Sha256};
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    ["project", "images"].iter().for_each(|name| fs::create_dir(path(name)).unwrap());
    fs::write(path("project/e.toml"), "test.command = ['test']\nkubernetes.images = ['app:1']").unwrap();
    let newest_with = async |top: &[u8]| {
        let layers = [&b"an old one: LS0tLS1CRUdJTi"[..], top].map(|contents| packed(&[("file", contents)]));
        let ids = layers.each_ref().map(|layer| format!("sha256:{:x}", Sha256::digest(layer)));
        let rootfs = serde_json::json!({ "type": "layers", "diff_ids": ids });
        let config = serde_json::json!({ "architecture": "amd64", "os": "linux", "rootfs": rootfs }).to_string();
        let list = br#"[{"Config": "config.json", "RepoTags": ["app:1"], "Layers": ["0", "1"]}]"#;
        let parts =
            [("manifest.json", &list[..]), ("config.json", config.as_bytes()), ("0", &layers[0]), ("1", &layers[1])];
        fs::write(path("images/app.tar"), packed(&parts)).unwrap();
        let episode = supplied(folder.path()).await;
        let registry = episode.members.iter().find(|member| member.name == "registry").unwrap();
        let times = registry.files.iter().filter_map(|file| match &file.source {
            Source::Local(path) => path.metadata().unwrap().modified().ok(),
            _ => None,
        });
        times.max().unwrap()
    };
    let first = newest_with(b"\x7fELF one").await;
    assert_eq!(newest_with(b"\x7fELF another").await, first);
    let before = SystemTime::now();
    let second = newest_with(b"a new one: LS0tLS1CRUdJTi").await;
    assert!(first <= before && before <= second);
    assert_eq!(newest_with(b"a new one: LS0tLS1CRUdJTi").await, second);
}
