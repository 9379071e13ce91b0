//! Archives as Docker and OCI tools write them, and as they should not be.

use lockstep_episode::{Member, Source};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
};
use tar::EntryType::{self, Directory, Link, Regular, Symlink};
use tempfile::TempDir;

/// Each entry is a kind, a path, and contents or a link's target. The tar crate's own checks on paths are bypassed.
fn tar_of(entries: &[(EntryType, &str, impl AsRef<[u8]>)]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for (kind, path, text) in entries {
        let (mut header, mut contents) = (tar::Header::new_gnu(), text.as_ref());
        header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
        if *kind != Regular {
            header.set_link_name_literal(std::mem::take(&mut contents)).unwrap();
        }
        header.set_entry_type(*kind);
        header.set_mode(0o4511);
        header.set_mtime(1000);
        header.set_size(contents.len() as u64);
        header.set_cksum();
        archive.append(&header, contents).unwrap();
    }
    archive.into_inner().unwrap()
}

fn hex(bytes: &[u8]) -> String {
    format!("{:x}", Sha256::digest(bytes))
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn config(layers: &[Vec<u8>]) -> Vec<u8> {
    let digests: Vec<_> = layers.iter().map(|layer| format!("sha256:{}", hex(layer))).collect();
    let settings = json!({"Entrypoint": ["serve"], "Cmd": ["--fast"], "WorkingDir": "/srv", "Labels": null,
        "Env": ["PATH=/bin", "A=image", "B=replaced", "B=x=y"], "ExposedPorts": {"80/tcp": {}}, "Volumes": null});
    let rootfs = json!({"type": "layers", "diff_ids": digests});
    json!({"architecture": "amd64", "os": "linux", "config": settings, "rootfs": rootfs}).to_string().into()
}

fn tar_of_files(files: &[(String, Vec<u8>)]) -> Vec<u8> {
    tar_of(&files.iter().map(|(path, bytes)| (Regular, path.as_str(), bytes)).collect::<Vec<_>>())
}

fn docker_save(layers: &[Vec<u8>]) -> Vec<u8> {
    docker_save_with(layers, config(layers))
}

fn docker_save_with(layers: &[Vec<u8>], config: Vec<u8>) -> Vec<u8> {
    let mut files: Vec<_> = (0..).zip(layers).map(|(n, layer)| (format!("{n}/layer.tar"), layer.clone())).collect();
    let config_name = format!("{}.json", hex(&config));
    let manifest = json!([{"Config": config_name, "Layers": files.iter().map(|file| &file.0).collect::<Vec<_>>()}]);
    files.extend([(config_name, config), ("manifest.json".to_owned(), manifest.to_string().into())]);
    tar_of_files(&files)
}

/// With an index of two platforms inside the top one, and layers in gzip and zstd by turns.
fn oci(layers: &[Vec<u8>]) -> Vec<u8> {
    oci_with(layers, |_| {}, |_| {})
}

/// Lets a test edit the entries of the inner index, and then those of the top one.
fn oci_with(layers: &[Vec<u8>], edit_inner: fn(&mut Vec<Value>), edit_top: fn(&mut Vec<Value>)) -> Vec<u8> {
    let mut files = Vec::new();
    let mut blob = |kind: &str, bytes: Vec<u8>| {
        let (kind, digest) = (format!("application/vnd.oci.image.{kind}"), hex(&bytes));
        let descriptor = json!({"mediaType": kind, "digest": format!("sha256:{digest}"), "size": bytes.len()});
        files.push((format!("blobs/sha256/{digest}"), bytes));
        descriptor
    };
    let packed: Vec<_> = (0..)
        .zip(layers)
        .map(|(n, layer)| match n % 2 {
            0 => blob("layer.v1.tar+gzip", gzip(layer)),
            _ => blob("layer.v1.tar+zstd", zstd::encode_all(&layer[..], 1).unwrap()),
        })
        .collect();
    let manifest = json!({"schemaVersion": 2, "config": blob("config.v1+json", config(layers)), "layers": packed});
    let platforms = [("arm64", "{}".to_owned()), ("amd64", manifest.to_string())].map(|(architecture, manifest)| {
        let mut descriptor = blob("manifest.v1+json", manifest.into());
        descriptor["platform"] = json!({"architecture": architecture, "os": "linux"});
        descriptor
    });
    let mut platforms = Vec::from(platforms);
    edit_inner(&mut platforms);
    let mut top = vec![blob("index.v1+json", json!({"schemaVersion": 2, "manifests": platforms}).to_string().into())];
    edit_top(&mut top);
    files.push(("index.json".to_owned(), json!({"schemaVersion": 2, "manifests": top}).to_string().into()));
    tar_of_files(&files)
}

struct Host(TempDir);

impl Host {
    fn with(archive: &[u8]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("image.tar"), archive).unwrap();
        Self(folder)
    }

    fn prepare(&self, command: &[&str]) -> io::Result<(Member, PathBuf)> {
        let mut member = Member::new("web", command.iter().copied());
        member.image = Some(Source::Local(self.0.path().join("image.tar")));
        member.env.insert("A".into(), "member".into());
        lockstep_oci::prepare(&mut member, &self.0.path().join("cache"))?;
        let Some(Source::Local(root)) = member.image.clone() else { panic!("the image is gone") };
        Ok((member, root))
    }

    fn refusal(&self, command: &[&str]) -> String {
        let error = self.prepare(command).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{error}");
        error.to_string()
    }
}

fn layers() -> [Vec<u8>; 2] {
    let lower = tar_of(&[
        (Directory, "./", ""),
        (Regular, "usr/bin/old", "old program"),
        (Symlink, "bin", "/usr/bin"),
        (Regular, "etc/gone", ""),
        (Regular, "etc/changed", "before"),
        (Regular, "var/deep/lower", ""),
        (Regular, "var/lower", ""),
        (Regular, "was-a-folder/file", ""),
    ]);
    let upper = tar_of(&[
        (Regular, "bin/serve", "new program"),
        (Link, "bin/again", "usr/bin/old"),
        (Regular, "etc/.wh.gone", ""),
        (Regular, "/etc/changed", "after"),
        (Regular, "var/deep/upper", ""),
        (Regular, "var/.wh..wh..opq", ""),
        (Regular, "was-a-folder", "a file"),
    ]);
    [lower, upper]
}

#[test]
fn layers_whiteouts_and_settings_apply_in_every_format() {
    for archive in [docker_save(&layers()), gzip(&docker_save(&layers())), oci(&layers())] {
        let host = Host::with(&archive);
        let (member, root) = host.prepare(&[]).unwrap();
        assert_eq!(member.command, ["serve", "--fast"]);
        assert_eq!(member.working_dir.as_deref(), Some("/srv"));
        assert_eq!([&member.env["A"], &member.env["B"]], ["member", "x=y"]);
        let read = |path| fs::read_to_string(root.join(path)).ok();
        for (path, text) in [
            ("usr/bin/serve", "new program"),
            ("usr/bin/again", "old program"),
            ("etc/changed", "after"),
            ("var/deep/upper", ""),
            ("was-a-folder", "a file"),
        ] {
            assert_eq!(read(path).as_deref(), Some(text), "{path}");
        }
        for path in ["etc/gone", "etc/.wh.gone", "var/lower", "var/deep/lower", "var/.wh..wh..opq"] {
            assert_eq!(read(path), None, "{path}");
        }
        let program = root.join("usr/bin/serve").metadata().unwrap();
        assert_eq!((program.mode() & 0o6777, program.mtime()), (0o511, 1000));
        assert_eq!(lockstep_modes::get(&root.join("usr/bin/serve")).unwrap(), 0o4511);
        assert_eq!(host.prepare(&["old"]).unwrap().0.command, ["old"]);
        assert_eq!(host.refusal(&["absent"]), "the image of web has no program `absent`");
    }
}

/// A copy of an entry that names a blob which is not there, with one field replaced.
fn decoy(entry: &Value, field: &str, value: Value) -> Value {
    let mut decoy = entry.clone();
    (decoy["digest"], decoy[field]) = (json!(format!("sha256:{}", hex(b"absent"))), value);
    decoy
}

#[test]
fn an_index_gives_its_first_image_that_any_host_runs() {
    let edits: [fn(&mut Vec<Value>); 4] = [
        |all| {
            all.insert(0, decoy(&all[0], "platform", json!({"architecture": "amd64", "os": "linux", "variant": "v2"})))
        },
        |all| all.insert(0, decoy(all.last().unwrap(), "mediaType", json!("application/xml"))),
        |all| all.insert(0, decoy(all.last().unwrap(), "artifactType", json!("application/spdx+json"))),
        |all| all.push(decoy(all.last().unwrap(), "size", json!(1))),
    ];
    for edit in edits {
        for archive in [oci_with(&layers(), edit, |_| {}), oci_with(&layers(), |_| {}, edit)] {
            assert_eq!(Host::with(&archive).prepare(&[]).unwrap().0.command, ["serve", "--fast"]);
        }
    }
}

#[test]
fn a_layout_of_no_image_or_of_two_tagged_ones_is_refused() {
    let two_tags = |all: &mut Vec<Value>| {
        all[0]["annotations"] = json!({"org.opencontainers.image.ref.name": "old"});
        all.push(decoy(&all[0], "annotations", json!({"org.opencontainers.image.ref.name": "new"})));
    };
    assert!(Host::with(&oci_with(&layers(), |_| {}, two_tags)).refusal(&[]).contains("holds 2 linux/amd64 images"));
    assert!(
        Host::with(&oci_with(&layers(), |all| all.truncate(1), |_| {})).refusal(&[]).contains("holds 0 linux/amd64")
    );
}

#[test]
fn an_archive_is_unpacked_once() {
    let host = Host::with(&oci(&layers()));
    let program = || host.prepare(&[]).unwrap().1.join("usr/bin/serve").metadata().unwrap();
    let seen = std::thread::scope(|scope| [(); 8].map(|()| scope.spawn(program)).map(|thread| thread.join().unwrap()));
    assert!(seen.iter().all(|file| (file.ino(), file.ctime_nsec()) == (seen[0].ino(), seen[0].ctime_nsec())));
}

#[test]
fn paths_that_lead_outside_are_refused() {
    let outside = tempfile::tempdir().unwrap();
    let victim = outside.path().join("victim");
    fs::write(&victim, "safe").unwrap();
    let folder = outside.path().to_str().unwrap();
    let upwards = format!("../../../../../../..{folder}");
    let attacks: [&[(EntryType, &str, &str)]; 6] = [
        &[(Regular, &format!("{upwards}/victim"), "x")],
        &[(Symlink, "out", folder), (Regular, "out/victim", "x")],
        &[(Symlink, "out", &upwards), (Regular, "out/victim", "x")],
        &[(Symlink, "out", folder), (Regular, "out/.wh.victim", "")],
        &[(Link, "stolen", &format!("{upwards}/victim"))],
        &[(Regular, ".wh...", "")],
    ];
    for attack in attacks {
        for archive in [tar_of(attack), docker_save(&[tar_of(attack)])] {
            let refusal = Host::with(&archive).refusal(&[]);
            assert!(refusal.contains("leads outside the image"), "{refusal}");
        }
    }
    let replaced = tar_of(&[(Symlink, "link", victim.to_str().unwrap()), (Regular, "link", "x")]);
    Host::with(&docker_save(&[replaced])).prepare(&["/link"]).unwrap();
    assert_eq!(fs::read_to_string(victim).unwrap(), "safe");
}

#[test]
fn damaged_archives_are_refused() {
    let whole = docker_save(&layers());
    for text in ["new program", "--fast"] {
        let mut flipped = whole.clone();
        flipped[whole.windows(text.len()).position(|window| window == text.as_bytes()).unwrap()] ^= 1;
        assert!(Host::with(&flipped).refusal(&[]).contains("do not match its digest"));
    }
    for len in (0..whole.len() - 1536).step_by(397) {
        assert!(Host::with(&whole[..len]).refusal(&[]).starts_with("the image of web cannot be used"));
    }
    assert!(Host::with(&layers()[0]).refusal(&[]).contains("docker save"));
    assert!(Host::with(&[b'?'; 2000]).refusal(&[]).contains("not a tar archive"));
}

#[test]
fn a_rebuilt_archive_of_the_same_size_and_date_is_unpacked_again() {
    let build = |version| docker_save(&[tar_of(&[(Regular, "bin/serve", version)])]);
    let host = Host::with(&build("one"));
    for version in ["one", "two"] {
        // Time stamps are only as fine as the host's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        let mut file = fs::File::create(host.0.path().join("image.tar")).unwrap();
        file.write_all(&build(version)).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_eq!(fs::read_to_string(host.prepare(&[]).unwrap().1.join("bin/serve")).unwrap(), version);
    }
}

#[test]
fn whiteouts_in_a_folder_that_was_replaced_or_never_there_are_done() {
    let lower =
        ["bin/serve", "file/deep/old", "link/kept", "dangling/old", "target/kept"].map(|path| (Regular, path, ""));
    let upper = tar_of(&[
        (Regular, "file", "a file"),
        (Regular, "file/.wh.deep", ""),
        (Regular, "file/deep/.wh.old", ""),
        (Symlink, "link", "target"),
        (Regular, "link/.wh.kept", ""),
        (Symlink, "dangling", "/dev/stdout"),
        (Regular, "dangling/.wh.old", ""),
        (Regular, "absent/.wh.old", ""),
    ]);
    let host = Host::with(&docker_save(&[tar_of(&lower), upper]));
    let root = host.prepare(&[]).unwrap().1;
    assert_eq!(fs::read_to_string(root.join("file")).unwrap(), "a file");
    assert!(root.join("target/kept").exists() && !root.join("absent").exists());
}

#[test]
fn an_archive_in_zstd_may_start_with_a_frame_that_is_skipped() {
    let frames = [b"\x5e\x2a\x4d\x18\x02\0\0\0hi".to_vec(), zstd::encode_all(&oci(&layers())[..], 1).unwrap()];
    assert_eq!(Host::with(&frames.concat()).prepare(&[]).unwrap().0.command, ["serve", "--fast"]);
}

#[test]
fn sparse_files_are_read_in_each_form_that_gnu_tar_writes() {
    let folder = tempfile::tempdir().unwrap();
    let (name, file) = ("long".repeat(40), fs::File::create(folder.path().join("serve")).unwrap());
    (1..80).for_each(|nth| file.write_all_at(format!("part {nth}").as_bytes(), nth << 15).unwrap());
    file.set_len(3 << 20).unwrap();
    fs::rename(folder.path().join("serve"), folder.path().join(&name)).unwrap();
    fs::write(folder.path().join("after"), "after").unwrap();
    for form in ["--format=gnu", "--sparse-version=0.0", "--sparse-version=0.1", "--sparse-version=1.0"] {
        let mut tar = std::process::Command::new("tar");
        let layer = tar.args(["-cS", "--format=posix", form, &name, "after"]).current_dir(&folder).output().unwrap();
        assert!(layer.status.success() && layer.stdout.len() < 1 << 20, "{form}");
        let host = Host::with(&docker_save(&[layer.stdout]));
        let root = host.prepare(&["/after"]).unwrap().1;
        assert!(fs::read(root.join(&name)).unwrap() == fs::read(folder.path().join(&name)).unwrap(), "{form}");
        assert_eq!(fs::read_to_string(root.join("after")).unwrap(), "after");
    }
}

#[test]
fn a_line_feed_in_an_extended_header_hides_none_of_its_records() {
    let target = "far/".repeat(40) + "away";
    let mut layer = tar::Builder::new(Vec::new());
    let records =
        [("SCHILY.xattr.user.note", "a\nb"), ("path", "two\nlines"), ("linkpath", &target), ("mtime", "-1.5")];
    layer.append_pax_extensions(records.map(|(key, value)| (key, value.as_bytes()))).unwrap();
    let layer = [std::mem::take(layer.get_mut()), tar_of(&[(Symlink, "cut", "short")])].concat();
    let host = Host::with(&docker_save(&[tar_of(&[(Regular, "bin/serve", "")]), layer]));
    assert_eq!(fs::read_link(host.prepare(&[]).unwrap().1.join("two\nlines")).unwrap(), PathBuf::from(target));
}

#[test]
fn settings_are_read_as_runtimes_read_them_or_are_the_images_fault() {
    let with = |key: &str, value: Value| {
        let mut edited: Value = serde_json::from_slice(&config(&layers())).unwrap();
        edited["config"][key] = value;
        Host::with(&docker_save_with(&layers(), edited.to_string().into()))
    };
    for (written, meant) in [("/app/", "/app"), ("app", "/app"), ("/a//./b/../c", "/a/c"), ("/..", "/")] {
        let host = with("WorkingDir", json!(written));
        let (member, root) = host.prepare(&[]).unwrap();
        assert!(member.working_dir.as_deref() == Some(meant) && root.join(&meant[1..]).is_dir(), "{written}");
    }
    for (written, meant) in [("5:", Some("5")), (":5", Some("0:5")), ("5:6", Some("5:6")), (":", None)] {
        assert_eq!(with("User", json!(written)).prepare(&[]).unwrap().0.user.as_deref(), meant);
    }
    assert!(with("Env", json!([format!("LONG={}", "x".repeat(1 << 20))])).refusal(&[]).contains("are over"));
}

#[test]
fn only_files_have_contents_whatever_size_a_header_gives() {
    for kind in [b'1', b'2', b'3', b'4', b'5', b'6', 0] {
        let (mut header, is_folder) = (tar::Header::new_ustar(), matches!(kind, b'5' | 0));
        header.set_path(if is_folder { "odd/" } else { "odd" }).unwrap();
        header.set_link_name("bin/serve").unwrap();
        header.as_old_mut().linkflag = [kind];
        header.set_size(1024);
        header.set_cksum();
        let upper = [header.as_bytes(), &tar_of(&[(Regular, "after", "kept")])[..]].concat();
        let host = Host::with(&docker_save(&[tar_of(&[(Regular, "bin/serve", "")]), upper]));
        let root = host.prepare(&[]).unwrap().1;
        assert_eq!(fs::read_to_string(root.join("after")).unwrap(), "kept");
        assert_eq!(root.join("odd").is_dir(), is_folder);
    }
}

#[test]
fn an_opaque_whiteout_alone_makes_its_folder() {
    let lower = tar_of(&["bin/serve", "d/old/file", "d/gone/file"].map(|path| (Regular, path, "")));
    let upper = ["d/new/.wh..wh..opq", "d/old/.wh..wh..opq", "d/.wh..wh..opq"].map(|path| (Regular, path, ""));
    let host = Host::with(&docker_save(&[lower, tar_of(&upper)]));
    let root = host.prepare(&[]).unwrap().1;
    assert_eq!(
        ["d/new", "d/old", "d/old/file", "d/gone"].map(|path| root.join(path).exists()),
        [true, true, false, false]
    );
}
