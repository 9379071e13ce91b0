//! Members that run on an image. `crates/oci/tests` has the archive formats one by one.

use crate::support::{Farm, Scratch, TWO_HOSTS};
use serde_json::json;
use std::{fs, os::unix::fs::symlink};

/// A folder `root` with a static shell, and `image.tar`, which has that folder and another as its layers.
fn with_images() -> Scratch {
    let scratch = Scratch::new();
    scratch.write("root/srv/old", "").write("root/srv/greeting", "lower").write("root/usr/bin/.keep", "");
    scratch.write("upper/srv/.wh.old", "").write("upper/srv/greeting", "upper");
    fs::copy("/bin/busybox", scratch.path("root/usr/bin/busybox")).unwrap();
    symlink("/usr/bin", scratch.path("root/bin")).unwrap();
    for applet in ["sh", "ls", "cat"] {
        symlink("/bin/busybox", scratch.path("root/usr/bin").join(applet)).unwrap();
    }
    let sums = scratch.shell("for l in root upper; do tar -cf $l.tar -C $l .; sha256sum $l.tar; gzip $l.tar; done");
    let digests: Vec<_> = sums.lines().map(|line| format!("sha256:{}", &line[..64])).collect();
    let settings = json!({"Entrypoint": ["sh", "-c"], "Cmd": ["echo $A $B $PWD $(ls) $(cat greeting)"],
        "Env": ["A=image", "B=image"], "WorkingDir": "/srv"});
    let rootfs = json!({"type": "layers", "diff_ids": digests});
    let config = json!({"architecture": "amd64", "os": "linux", "config": settings, "rootfs": rootfs});
    let manifest = json!([{"Config": "config.json", "Layers": ["root.tar.gz", "upper.tar.gz"]}]);
    scratch.write("config.json", config.to_string()).write("manifest.json", manifest.to_string());
    scratch.shell("tar -cf image.tar manifest.json config.json root.tar.gz upper.tar.gz");
    scratch
}

#[test]
fn a_root_folder_replaces_the_hosts_system() {
    let scratch = with_images();
    let episode = r#"
        [[member]]
        name = "box"
        image = "root"
        command = ["sh", "-c", "echo more >> /srv/greeting; cat /srv/greeting; ls /bin/ > /tmp/list; cat /tmp/list"]
        verdict = true
    "#;
    scratch.run(episode, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "box"), "lowermore\nbusybox\ncat\nls\nsh\n");
    assert_eq!(scratch.read("root/srv/greeting"), "lower");
}

#[test]
fn an_archive_gives_the_files_command_and_environment_on_every_host() {
    let scratch = with_images();
    let episode = "[[member]]\nname = 'box'\ncount = 2\nimage = 'image.tar'\nenv = { B = '{name}' }\nverdict = true";
    scratch.run(episode, TWO_HOSTS).exits(0);
    for member in ["box0", "box1"] {
        assert_eq!(scratch.stdout("episode", member), format!("image {member} /srv greeting upper\n"));
    }
}

#[test]
fn images_from_umoci_and_skopeo_run_in_every_form() {
    let scratch = with_images();
    scratch.write("root/srv/hidden/lower", "").write("inserted/upper", "unpadded");
    scratch.shell(
        "umoci init --layout layout
         umoci new --image layout:box
         edit() { umoci unpack --rootless --image layout:box $1; (cd $1/rootfs; eval $2); umoci repack --image layout:box $1; }
         edit first 'cp -a ../../root/. . && ln srv/greeting srv/twin && ln -s ../../../bin/busybox srv/sh'
         edit second 'rm srv/old srv/greeting'
         umoci insert --rootless --image layout:box --opaque inserted /srv/hidden
         umoci config --image layout:box --config.volume /data/volume --config.workingdir /work \
             --config.cmd /srv/sh --config.cmd -c --config.cmd 'echo $PWD /data/* /srv/* /srv/*/* $(cat /srv/twin /srv/*/*)'
         skopeo --tmpdir . copy oci:layout:box oci-archive:gzip.tar
         skopeo --tmpdir . copy --dest-compress-format zstd oci:layout:box oci-archive:zstd.tar
         skopeo --tmpdir . copy oci:layout:box docker-archive:docker.tar:box:1",
    );
    let forms = [("layout", "layout"), ("gzip", "gzip.tar"), ("zstd", "zstd.tar"), ("docker", "docker.tar")];
    let members =
        forms.map(|(name, image)| format!("[[member]]\nname = '{name}'\nimage = '{image}'\nverdict = true\n"));
    // This farm is sent its files, where a temporary one reads them in place.
    let farm = Farm::up_in(scratch, 1);
    farm.run(&members.concat(), &[]).exits(0);
    for (name, _) in forms {
        let expected = "/work /data/volume /srv/hidden /srv/sh /srv/twin /srv/hidden/upper lowerunpadded\n";
        assert_eq!(farm.stdout("episode", name), expected, "{name}");
    }
}

#[test]
fn an_image_that_cannot_be_used_is_bad_input() {
    let scratch = with_images();
    scratch.shell("head -c 20000 image.tar > short.tar; tar -cPf escaping.tar --transform 's|^|../|' config.json");
    for (keys, complaint) in [
        ("image = 'short.tar'", "damaged"),
        ("image = 'escaping.tar'", "leads outside the image"),
        ("image = 'image.tar'\ncommand = ['python3']", "has no program `python3`"),
        ("image = 'root'", "command"),
    ] {
        let run = scratch.run(&format!("[[member]]\nname = 'box'\nverdict = true\n{keys}"), &[]).exits(2);
        assert!(run.stderr.contains(complaint), "{run:?}");
    }
}
