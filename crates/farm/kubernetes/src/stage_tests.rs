//! Which stages an edit of a project leaves, from its files to their keys.

use super::*;
use lockstep_episode::{Loader, Programs, SharedPoint};
use lockstep_oci::Images;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::HashSet, fs, os::unix::fs::PermissionsExt, path::Path, time::SystemTime};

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
    let path = folder.join("project/e.toml");
    fs::write(&path, text).unwrap();
    let mut episode = Loader::new(Programs::OnTheFarm, &[]).with_kubernetes(expand).load(&path).unwrap();
    let (left_out, tell) = (|_: &Path| HashSet::new(), |_: &str| ());
    let mut images = Images::new(Some(folder.join("images")), folder.join("cache"));
    Supplier::new(folder.join("cache"), &left_out, &tell).give_files(&mut episode, &mut images).await.unwrap();
    episode.stage_points(0)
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
