//! Members that run on an image. `crates/host/oci/tests` has the archive formats one by one.

use crate::support::{
    BINARY, Farm, Finished, Scratch, TWO_HOSTS, eventually,
    members::{member, verdict_member},
};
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
    pack_image(&scratch);
    scratch
}

fn pack_image(scratch: &Scratch) {
    pack_image_as(scratch, "--owner 0 --group 0", "");
}

fn pack_image_as(scratch: &Scratch, owners: &str, user: &str) {
    scratch.shell(&format!("for l in root upper; do tar -cf $l.tar {owners} -C $l .; done"));
    pack_layers(scratch, user);
}

fn pack_layers(scratch: &Scratch, user: &str) {
    let sums = scratch.shell("for l in root upper; do sha256sum $l.tar; gzip -f $l.tar; done");
    let digests: Vec<_> = sums.lines().map(|line| format!("sha256:{}", &line[..64])).collect();
    let settings = json!({"Entrypoint": ["sh", "-c"], "Cmd": ["echo $A $B $PWD $(ls) $(cat greeting)"],
        "Env": ["A=image", "B=image"], "WorkingDir": "/srv", "User": user});
    let rootfs = json!({"type": "layers", "diff_ids": digests});
    let config = json!({"architecture": "amd64", "os": "linux", "config": settings, "rootfs": rootfs});
    let manifest = json!([{"Config": "config.json", "Layers": ["root.tar.gz", "upper.tar.gz"]}]);
    scratch.write("config.json", config.to_string()).write("manifest.json", manifest.to_string());
    scratch.shell("tar -cf image.tar manifest.json config.json root.tar.gz upper.tar.gz");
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
fn a_root_folder_keeps_its_fifos() {
    let scratch = with_images();
    scratch.shell("mkfifo -m 620 root/srv/pipe");
    let script = "cd /srv; busybox stat -c %A pipe; echo through > pipe & cat pipe";
    scratch.run(&(verdict_member("box", &["sh", "-c", script]) + "image = 'root'"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "box"), "prw--w----\nthrough\n");
    scratch.lockstep(&["replay", "out/episode"]).exits(0);
}

#[test]
fn a_folder_in_files_keeps_its_fifos() {
    let scratch = Scratch::new();
    scratch.shell("mkdir given; mkfifo -m 620 given/pipe");
    let script = "cd /srv; stat -c %A pipe; echo through > pipe & cat pipe";
    scratch.run(&(verdict_member("m", &["sh", "-ec", script]) + "files = { '/srv' = 'given' }"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "m"), "prw--w----\nthrough\n");
}

#[test]
fn a_socket_that_is_left_out_of_a_folder_is_named() {
    let scratch = Scratch::new();
    scratch.shell("mkdir given");
    drop(std::os::unix::net::UnixListener::bind(scratch.path("given/socket")).unwrap());
    let episode = verdict_member("m", &["test", "!", "-e", "/srv/socket"]) + "files = { '/srv' = 'given' }";
    let said = scratch.run(&episode, &[]).exits(0).stderr;
    assert!(said.contains("sockets and devices are left out (1, ") && said.contains("given/socket"), "{said}");
}

#[test]
fn a_disk_that_fills_while_an_images_folders_are_made_gives_no_verdict() {
    let scratch = with_images();
    let mut config: serde_json::Value = serde_json::from_str(&scratch.read("config.json")).unwrap();
    config["config"]["Volumes"] = (1000..3000).map(|nth| (format!("/v/{nth}"), json!({}))).collect();
    scratch.write("config.json", config.to_string());
    scratch.shell("tar -cf image.tar manifest.json config.json root.tar.gz upper.tar.gz; mkdir small");
    scratch.write("e.toml", verdict_member("box", &["ls", "/v/2999"]) + "image = 'image.tar'");
    let run = "mount -t tmpfs -o nr_inodes=$1 none small; export TMPDIR=$PWD/small XDG_CACHE_HOME=$PWD/small
               exec unshare --map-user=1000 --map-group=1000 \"$0\" run e.toml";
    let run = |inodes| scratch.other_command("unshare", &["-rm", "sh", "-ec", run, BINARY, inodes]);
    Finished::of(run("9000")).exits(0);
    Finished::of(run("1000")).exits(3);
    let report = scratch.report("e");
    assert!(report["outcome"] == "cluster-failed" && report["attempts"].as_u64() >= Some(2), "{report}");
    for told in [&report["reason"], &report["retries"][0]] {
        assert!(["/v/", "No space left"].iter().all(|words| told.to_string().contains(words)), "{report}");
    }
}

#[test]
fn an_image_or_an_upload_leaves_running_clusters_their_room_on_a_disk() {
    let (images, nodes) = (with_images(), crate::support::nodes::Nodes::new(1));
    // Each would leave 8 MiB or less of the disk's 48.
    images.shell("head -c 38M /dev/zero > upper/large; head -c 40M /dev/zero > large");
    pack_image(&images);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent_on_a_small_disk());
    nodes.write("e.toml", verdict_member("m", &["sh", "-c", "sleep 9; head -c 10M /dev/zero"]));
    let id = nodes.lockstep(&["start", "e.toml", "--until", "1s"]).ok();
    let [image, upload] = ["image.tar", "large"].map(|name| images.path(name));
    for (batch, key) in
        [("image", format!("image = {image:?}")), ("upload", format!("files = {{ '/f' = {upload:?} }}"))]
    {
        nodes.submit(batch, &(verdict_member("m", &["sh", "-c", "true"]) + &key), &[]);
        let report = nodes.collect(batch, 3).remove(0);
        assert!(report["reason"].to_string().contains("MiB for running clusters"), "{report}");
    }
    assert_eq!(nodes.finish(&id)["outcome"], "pass");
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
fn an_image_keeps_its_owners_and_its_user_unless_the_member_names_another() {
    let scratch = with_images();
    scratch.write("root/etc/passwd", "app:x:1001:50::/data:/bin/sh\n").write("upper/data/state", "");
    pack_image_as(&scratch, "--owner 1001 --group 50", "app");
    let script =
        "busybox id -u; echo $HOME; busybox stat -c %u:%g /data/state; echo x > /data/new && echo wrote > /dev/stdout";
    let members = [("own", ""), ("other", "user = '7:7'"), ("absent", "user = 'nobody'")].map(|(name, user)| {
        format!("[[member]]\nname = '{name}'\nimage = 'image.tar'\ncommand = ['sh', '-c', '{script}']\nmay_crash = true\n{user}\n")
    });
    scratch.run(&(members.concat() + &verdict_member("judge", &["sleep", "1"])), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "own"), "1001\n/data\n1001:50\nwrote\n");
    assert_eq!(scratch.stdout("episode", "other"), "7\n/\n1001:50\n");
    assert!(scratch.read("out/episode/absent.stderr").contains("its user `nobody` is not in /etc/passwd"));
}

#[test]
fn an_image_keeps_its_run_folder_at_every_boot_and_can_log_through_process_one() {
    let scratch = with_images();
    scratch.write("root/run/db/.keep", "");
    pack_image_as(&scratch, "--owner 999 --group 999", "999");
    let episode = r#"
        [[member]]
        name = "box"
        image = "image.tar"
        command = ["sh", "-c", "exec >&-; ls /var/run/db > /proc/1/fd/1 && : > /run/db/lock && echo locked > /proc/1/fd/1; busybox sleep 2"]
        verdict = true

        [[fault]]
        at = "1s"
        restart = "box"
    "#;
    scratch.run(episode, &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "box"), "locked\nlocked\n");
}

#[test]
fn an_images_program_keeps_its_capabilities_even_if_their_bytes_hold_a_line_feed() {
    let scratch = with_images();
    scratch.write("pack.py", r#"
import struct, tarfile
with tarfile.open("upper.tar", "w") as layer:
    for name, bits in ("bound/grep", 1 << 10), ("feed/grep", 10), ("plain/grep", None):
        entry = layer.gettarinfo("root/usr/bin/busybox", name)
        if bits:
            entry.pax_headers["SCHILY.xattr.security.capability"] = struct.pack("<5I", 0x02000001, bits, 0, 0, 0).decode()
        layer.addfile(entry, open("root/usr/bin/busybox", "rb"))
"#);
    scratch.shell("tar -cf root.tar -C root .; python3 pack.py");
    pack_layers(&scratch, "999");
    let script = "for name in bound feed plain; do /$name/grep CapEff /proc/self/status; done";
    scratch.run(&(verdict_member("box", &["sh", "-c", script]) + "image = 'image.tar'"), &[]).exits(0);
    assert_eq!(scratch.stdout("episode", "box"), [0x400, 10, 0].map(|bits| format!("CapEff:\t{bits:016x}\n")).concat());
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
    scratch.shell("mkdir piped; touch piped/oci-layout; mkfifo piped/index.json");
    for (keys, complaint) in [
        ("image = 'short.tar'", "damaged"),
        ("image = 'escaping.tar'", "leads outside the image"),
        ("image = 'image.tar'\ncommand = ['python3']", "has no program `python3`"),
        ("image = 'root'", "command"),
        ("image = 'piped'\ncommand = ['sh']", "index.json: it is no file"),
    ] {
        let run = scratch.run(&format!("[[member]]\nname = 'box'\nverdict = true\n{keys}"), &[]).exits(2);
        assert!(run.stderr.contains(complaint), "{run:?}");
    }
}

#[test]
fn a_guest_sees_every_mode_bit_of_its_files_and_image_and_the_host_gets_no_set_id_file() {
    let scratch = with_images();
    // Each is named after its mode. The upper layer makes `1777` a plain sticky folder again.
    let make = "mkdir root/modes; cd root/modes; mkdir 2775 0555 1777; touch 4755 6711 1644 0444 0640 2775/2555
        chmod 2555 2775/2555; for mode in *; do chmod 0$mode $mode; done
        chmod 3777 1777; mkdir -pm 1777 ../../upper/modes/1777";
    scratch.shell(make);
    pack_image(&scratch);
    scratch.shell("chmod 01777 root/modes/1777");
    let look = "cd /modes; for name in * */* /4755; do echo $(busybox stat -c %04a $name) ${name##*/}; done";
    let members = [
        ("files", "files.'/modes' = 'root/modes'\nfiles.'/bin/busybox' = '/bin/busybox'"),
        ("folder", "image = 'root'"),
        ("archive", "image = 'image.tar'"),
    ];
    let episode = members.map(|(name, keys)| {
        format!("{}{keys}\nfiles.'/4755' = 'root/modes/4755'\n", verdict_member(name, &["sh", "-c", look]))
    });
    let check = |run: &Scratch| {
        run.run(&episode.concat(), &[]).exits(0);
        let modes = ["0444", "0555", "0640", "1644", "1777", "2775", "4755", "6711", "2555", "4755"];
        for (member, _) in members {
            let expected = modes.map(|mode| format!("{mode} {mode}\n")).concat();
            assert_eq!(run.stdout("episode", member), expected, "in {member}");
        }
    };
    // A temporary farm reads them in place, and any other has them uploaded.
    check(&scratch);
    let farm = Farm::up_in(scratch, 1);
    check(&farm);
    farm.start(&episode.concat(), &["--until", "1us"]);
    assert_eq!(farm.shell("find farm -name 6711 | wc -l; find farm -perm /6000"), "4\n");
}

#[test]
fn an_image_on_the_shelf_is_unpacked_again_if_a_cleaner_has_taken_from_it() {
    let scratch = with_images();
    scratch.shell("head -c 1100000 /dev/urandom > root/weight");
    pack_image(&scratch);
    let episode = "[[member]]\nname = 'box'\nimage = 'image.tar'\ncommand = ['cat', '/srv/greeting']\nverdict = true";
    scratch.run(episode, &[]).exits(0);
    assert!(!scratch.shell("find .cache -name greeting -print -delete").is_empty());
    scratch.run(episode, &[]).exits(0);
}

/// Its verdict is a fail for as long as it can see `old`.
const FINDS_OLD: &str = "[[member]]\nname = 'box'\nverdict = true\nimage = 'image.tar'\nfiles = { '/given' = 'given' }
    command = ['sh', '-c', 'busybox sleep 200; ! ls /given/old/ /srv/old/ | busybox grep -c kept | busybox grep 2']";

fn farm_with_old_files() -> Farm {
    let scratch = with_images();
    scratch.shell("rm upper/srv/.wh.old root/srv/old");
    scratch.write("given/old/kept", "").write("root/srv/old/kept", "");
    pack_image(&scratch);
    Farm::up_in(scratch, 1)
}

/// As `systemd-tmpfiles` does, it leaves each folder with the date that it had.
fn clean(farm: &Farm, place: &str) {
    let each = "touch -r ${1%/*} date; rm $1; touch -r date ${1%/*}; echo $1";
    assert_ne!(farm.shell(&format!("find farm .cache -path '{place}/kept' -exec sh -c '{each}' - {{}} ';'; true")), "");
}

#[test]
fn what_a_cleaner_takes_from_an_idle_agent_is_fetched_again() {
    let farm = farm_with_old_files();
    farm.run(FINDS_OLD, &[]).exits(1);
    for place in ["*/cache/*/old", "*/srv/old"] {
        clean(&farm, place);
        farm.run(FINDS_OLD, &[]).exits(1);
    }
    farm.shell("cd $(find farm -name work); rm -r *");
    farm.run(FINDS_OLD, &[]).exits(1);
    eventually("the marker", || farm.shell("find farm -name made-by-lockstep-agent").contains("work").then_some(()));
}

#[test]
fn a_cluster_whose_files_a_cleaner_takes_has_no_verdict_and_spoils_no_other() {
    let farm = farm_with_old_files();
    for place in ["*/trees/*/given/old", "*/srv/old"] {
        let id = farm.start(FINDS_OLD, &["--until", "100s"]);
        let copies = farm.fork(&id, &["--paused"]);
        clean(&farm, place);
        farm.run(FINDS_OLD, &[]).exits(1);
        for id in [&id, &copies[0]] {
            farm.lockstep(&["resume", id]);
            assert!(farm.lockstep(&["wait", id, "--json"]).exits(3).stdout.contains("cluster-failed"));
        }
    }
}

#[test]
fn nor_does_it_answer_a_caller_from_what_is_left() {
    let farm = farm_with_old_files();
    let on_a_folder = FINDS_OLD.replace("image.tar", "root");
    for command in ["exec ID box -- ls /", "cp ID:box:/given copy", "fork ID", "resume ID --until 150s"] {
        for (episode, place) in [(FINDS_OLD, "*/trees/*/given/old"), (&on_a_folder, "*/v1/srv/old")] {
            let id = farm.start(episode, &["--until", "100s"]);
            clean(&farm, place);
            farm.lockstep(&Vec::from_iter(command.replace("ID", &id).split(' ')));
            let status = eventually(command, || Some(farm.status(&id)).filter(|status| status["state"] == "failed"));
            assert!(status["report"]["reason"].as_str().unwrap().contains("another program changed"), "{status}");
        }
    }
}

#[test]
fn nor_does_a_member_of_another_host() {
    let scratch = Scratch::new();
    scratch.write("given/old/kept", "");
    let farm = Farm::up_in(scratch, 2);
    let members = member("client", &["sleep", "1d"]) + &member("server", &["sleep", "1d"]);
    let episode = format!("spread = 2\n{members}files = {{ '/given' = 'given' }}");
    for command in ["exec ID client -- true", "cp ID:client:/etc/hostname copy"] {
        let id = farm.start(&episode, &["--until", "1s"]);
        let command = command.replace("ID", &id);
        let ask = || farm.lockstep(&Vec::from_iter(command.split(' ')));
        ask().exits(0);
        clean(&farm, "*/trees/*/given/old");
        assert_ne!(ask().code, Some(0), "{command}");
    }
}

#[test]
fn nor_does_a_hold_end_well_that_the_cluster_ran_for() {
    let nodes = crate::support::nodes::Nodes::new(1);
    let _running = (nodes.controller(0, &["--data", "data"]), nodes.agent("a", 1), nodes.agent("b", 1));
    nodes.write("given/kept", "");
    let members = member("other", &["sleep", "1d"]) + &member("server", &["sleep", "1d"]);
    let id = nodes.start(&format!("warp = 'off'\nspread = 2\n{members}files = {{ '/given' = 'given' }}"));
    let call = |method, path: &str, body| nodes.call(method, &format!("/v1/clusters/{id}{path}"), &body);
    call("POST", "/pause", json!({}));
    for (meanwhile, ends_well) in [("true", true), ("find a b -path '*/trees/*/kept' -print -delete | grep .", false)] {
        let hold = format!(
            "/v1/clusters/{id}/holds/{}",
            call("POST", "/holds", json!({ "lease_ms": 600_000, "run": true }))["id"]
        );
        nodes.shell(meanwhile);
        let reply = nodes.ask(0, "DELETE", &hold).unwrap();
        assert_eq!(reply.contains("clock_ns"), ends_well, "{reply}");
    }
}

#[test]
fn nor_does_a_hold_of_a_running_cluster() {
    let scratch = Scratch::new();
    scratch.write("given/old/kept", "");
    let farm = Farm::up_in(scratch, 2);
    let members = member("client", &["sleep", "1d"]) + &member("server", &["sleep", "1d"]);
    let clean = "find . -path '*/trees/*/given/old/kept' -print -delete | grep -q .";
    for spread in [1, 2, 1, 2] {
        let id =
            farm.start(&format!("warp = 'off'\nspread = {spread}\n{members}files = {{ '/given' = 'given' }}"), &[]);
        farm.lockstep(&["hold", &id, "--", "true"]).exits(0);
        farm.lockstep(&["hold", &id, "--", "sh", "-c", clean]).exits(3);
        farm.lockstep(&["wait", &id]).exits(3);
    }
}

#[test]
fn nor_does_a_command_that_ends_its_episode() {
    let scratch = Scratch::new();
    scratch.write("given/old/kept", "");
    let farm = Farm::up_in(scratch, 2);
    let members = verdict_member("client", &["sh", "-c", "mkfifo /tmp/done; read line < /tmp/done; exit 0"])
        + &member("server", &["sleep", "1d"]);
    let episode = format!("spread = 2\ncomputing = 'free'\n{members}files = {{ '/given' = 'given' }}");
    for is_cleaned in [false, true].repeat(5) {
        let id = farm.start(&episode, &["--until", "1s"]);
        if is_cleaned {
            clean(&farm, "*/trees/*/given/old");
        }
        let code = if is_cleaned { 3 } else { 0 };
        let exec = farm.lockstep(&["exec", &id, "client", "--", "sh", "-c", "exec 3> /tmp/done"]);
        assert_eq!(exec.code == Some(0), !is_cleaned, "{}", exec.stderr);
        // Now and then the cluster has paused again just short of its end.
        farm.lockstep(&["resume", &id]);
        farm.lockstep(&["wait", &id]).exits(code);
    }
}

#[test]
fn one_that_only_runs_fails_too() {
    let farm = farm_with_old_files();
    let id = farm.start(&format!("warp = 'off'\n{}", FINDS_OLD.replace("200", "9999")), &["--until", "1ms"]);
    farm.lockstep(&["resume", &id]).exits(0);
    clean(&farm, "*/trees/*/given/old");
    eventually("it has failed", || (farm.status(&id)["state"] == "failed").then_some(()));
}

#[test]
fn the_shelf_of_82a61bc_is_left_alone() {
    let scratch = with_images();
    scratch.shell("head -c 1100000 /dev/urandom > root/weight");
    let episode = verdict_member("box", &["ls"]) + "image = 'root'";
    scratch.run(&episode, &[]).exits(0);
    scratch.shell("cd .cache/lockstep; [ -d uploads-v1 ] || mv uploads-* uploads-v1");
    scratch.shell("cd .cache/lockstep/uploads-v1/archives/*; : > whole; touch unpacked/in-use");
    scratch.run(&episode, &[]).exits(0);
    scratch.shell("test -e .cache/lockstep/uploads-v1/archives/*/unpacked/in-use");
}
