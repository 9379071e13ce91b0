//! Members that run on an image. `crates/oci/tests` has the archive formats one by one.

use crate::support::{Scratch, TWO_HOSTS};
use serde_json::json;
use std::{fs, os::unix::fs::symlink, process::Command};

/// Runs a shell script in the scratch folder, and gives what it printed.
fn shell(scratch: &Scratch, script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).current_dir(scratch.path("")).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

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
    let sums = shell(&scratch, "for l in root upper; do tar -cf $l.tar -C $l .; sha256sum $l.tar; gzip $l.tar; done");
    let digests: Vec<_> = sums.lines().map(|line| format!("sha256:{}", &line[..64])).collect();
    let settings = json!({"Entrypoint": ["sh", "-c"], "Cmd": ["echo $A $B $PWD $(ls) $(cat greeting)"],
        "Env": ["A=image", "B=image"], "WorkingDir": "/srv"});
    let rootfs = json!({"type": "layers", "diff_ids": digests});
    let config = json!({"architecture": "amd64", "os": "linux", "config": settings, "rootfs": rootfs});
    let manifest = json!([{"Config": "config.json", "Layers": ["root.tar.gz", "upper.tar.gz"]}]);
    scratch.write("config.json", config.to_string()).write("manifest.json", manifest.to_string());
    shell(&scratch, "tar -cf image.tar manifest.json config.json root.tar.gz upper.tar.gz");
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
fn an_image_that_cannot_be_used_is_bad_input() {
    let scratch = with_images();
    shell(&scratch, "head -c 20000 image.tar > short.tar; tar -cPf escaping.tar --transform 's|^|../|' config.json");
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
