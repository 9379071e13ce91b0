//! A farm's nodes in the surroundings that real machines give them.

use crate::support::{
    BINARY, Scratch, eventually,
    nodes::{Nodes, napper, spawn},
};
use std::process::Stdio;

#[test]
fn a_controller_reads_etcd_over_tls_with_and_without_a_client_certificate() {
    for client_auth in [false, true] {
        let nodes = Nodes::new(1);
        let address = nodes.address;
        nodes.shell(&format!(
            "make() {{ name=$1; shift; openssl req -x509 -newkey ed25519 -nodes -subj /CN=$name \
                 -keyout $name.key -out $name.crt \"$@\"; }}
             make ca; make other
             signed='-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE'
             make etcd $signed -addext subjectAltName=IP:{address}
             make client $signed -addext extendedKeyUsage=clientAuth
             cat client.crt client.key > client.pem"
        ));
        let (url, peer_url) = (format!("https://{address}:2379"), format!("http://{address}:2380"));
        let mut etcd = nodes.other_command("etcd", &["--cert-file", "etcd.crt", "--key-file", "etcd.key"]);
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url, "--listen-peer-urls", &peer_url]);
        let store = ["--etcd", &url, "--objects", "objects"];
        let (mut right, mut wrong) = (vec!["--etcd-ca", "ca.crt"], (["--etcd-ca", "other.crt"], "UnknownIssuer"));
        if client_auth {
            etcd.args(["--client-cert-auth", "--trusted-ca-file", "ca.crt"]);
            right.extend(["--etcd-identity", "client.pem"]);
            wrong = (["--etcd-ca", "ca.crt"], "received fatal alert");
        }
        etcd.stderr(Stdio::null());
        let _etcd = spawn(etcd);

        let listen = format!("{address}:0");
        let mut refused = nodes.command(&[&["controller", "--listen", &listen], &store[..], &wrong.0].concat());
        refused.stderr(std::fs::File::create(nodes.path("refused.log")).unwrap());
        let refused = spawn(refused);
        eventually("it says what is wrong", || nodes.read("refused.log").contains(wrong.1).then_some(()));
        // Once another has imported the store, no leader needs etcd.
        drop(refused);
        assert!(!nodes.read("refused.log").contains("leading"));

        let (_controller, _agent) = (nodes.controller(0, &[&store[..], &right].concat()), nodes.agent("a", 1));
        nodes.run(&napper("episode", 0.0, 0), &[]).exits(0);
    }
}

#[test]
fn certificates_for_etcd_that_would_do_nothing_are_refused() {
    let nodes = Nodes::new(1);
    nodes.write("empty.pem", "");
    let listen = format!("{}:0", nodes.address);
    for (scheme, flag, cause) in [
        ("http", "--etcd-ca", "is not https"),
        ("https", "--etcd-ca", "has no certificate"),
        ("https", "--etcd-identity", "both a certificate and its key"),
    ] {
        let url = format!("{scheme}://{}:2379", nodes.address);
        let args = ["controller", "--listen", &listen, "--objects", "objects", "--etcd", &url, flag, "empty.pem"];
        let refused = nodes.lockstep(&args).exits(2);
        assert!(refused.stderr.contains(cause), "{refused:?}");
    }
}

#[test]
fn an_agent_joins_though_its_first_controller_has_no_address() {
    let nodes = Nodes::new(1);
    let _controller = nodes.controller(0, &["--data", "data"]);
    // The name is too long for DNS, so no server is asked.
    let servers = format!("https://{}.invalid:7480,http://{}:7480", "x".repeat(70), nodes.address);
    let _agent = spawn(nodes.command(&["agent", "--name", "a", "--data", "a", "--server", &servers]));
    nodes.await_host("a", "state", "up");
}

#[test]
fn a_folder_that_is_mounted_noexec_is_refused_and_gives_no_verdict() {
    let scratch = Scratch::new();
    scratch.write(
        "episode.toml",
        "[[member]]\nname = 'm'\ncommand = ['/a']\nfiles = { '/a' = '/bin/true' }\nverdict = true",
    );
    let run = format!("mount -t tmpfs -o noexec none tmp && TMPDIR=$PWD/tmp \"{BINARY}\" run episode.toml");
    let printed =
        scratch.shell(&format!("mkdir tmp; env -u LOCKSTEP_SERVER unshare -rm sh -c '{run}' 2>&1 || echo $?"));
    assert!(printed.contains("it is mounted noexec") && printed.ends_with("\n3\n"), "{printed}");
}

#[test]
fn a_disk_without_fallocate_is_refused_at_once() {
    let scratch = Scratch::new();
    scratch.write("episode.toml", "[[member]]\nname = 'm'\ncommand = ['true']\nverdict = true");
    let run = format!("mount -t ramfs none tmp && TMPDIR=$PWD/tmp \"{BINARY}\" run episode.toml");
    let printed =
        scratch.shell(&format!("mkdir tmp; env -u LOCKSTEP_SERVER unshare -rm sh -c '{run}' 2>&1 || echo $?"));
    assert!(printed.contains("has no `fallocate`; choose another folder") && printed.ends_with("\n3\n"), "{printed}");
}

/// An ordinary user becomes such a root in a user namespace.
#[test]
fn a_root_with_dockers_capabilities_runs_an_episode_that_reads_its_private_files() {
    let scratch = Scratch::new();
    let member = "[[member]]\nname = 'm'\ncommand = ['cat', '/key']\nfiles = { '/key' = 'key' }\nverdict = true";
    scratch.write("episode.toml", member).write("key", "private");
    let kept =
        "chown dac_override fowner fsetid kill setgid setuid setpcap net_bind_service net_raw sys_chroot mknod setfcap";
    let as_root = if rustix::process::geteuid().is_root() { "" } else { "unshare -r" };
    let limited = format!("{as_root} setpriv --bounding-set -all,+{}", kept.replace(' ', ",+"));
    scratch.shell(&format!("chmod 600 key; env -u LOCKSTEP_SERVER {limited} \"{BINARY}\" run episode.toml"));
    assert_eq!(scratch.stdout("episode", "m"), "private");
}

/// Only the host's root has another user for its guests.
#[test]
fn the_guests_of_a_root_without_sys_admin_read_their_own_private_files_and_none_of_roots() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let scratch = Scratch::new();
    let script = "stat -c %a /own /own/key; cat /own/key /usr/src/public; ! cat /usr/src/secret";
    let member =
        format!("name = 'm'\ncommand = ['sh', '-ec', '{script}']\nfiles = {{ '/own' = 'own' }}\nverdict = true");
    scratch.write("episode.toml", format!("[[member]]\n{member}")).write("own/key", "own\n");
    scratch.shell("chmod 700 own; chmod 600 own/key; head -c 2M /dev/zero > own/large-enough-to-be-cached");
    let run = |dropped: &str| {
        let lend =
            "mount -t tmpfs none /usr/src; echo public > /usr/src/public; umask 77; echo secret > /usr/src/secret";
        let run = format!("{lend}; setpriv --bounding-set {dropped} \"{BINARY}\" run episode.toml");
        scratch.shell(&format!("env -u LOCKSTEP_SERVER unshare -m sh -ec '{run}' 2>&1 && echo 0 || echo $?"))
    };
    for dropped in ["-sys_nice", "-sys_admin,-sys_nice,-sys_ptrace,-dac_read_search,-sys_resource", "-sys_nice"] {
        let printed = run(dropped);
        assert!(printed.ends_with("\n0\n"), "{dropped}: {printed}");
        assert_eq!(scratch.stdout("episode", "m"), "700\n600\nown\npublic\n", "{dropped}");
    }
    let printed = run("-sys_admin,-setuid");
    assert!(printed.contains("as with Docker's --user") && printed.ends_with("\n3\n"), "{printed}");
}

#[test]
fn doctor_names_a_folder_that_is_mounted_noexec() {
    let run = format!("mount -t tmpfs -o noexec none tmp && TMPDIR=$PWD/tmp \"{BINARY}\" doctor");
    let printed = Scratch::new().shell(&format!("mkdir tmp; ! unshare -rm sh -c '{run}'"));
    assert!(printed.contains("set TMPDIR") && !printed.contains("Docker"), "{printed}");
}

#[test]
fn an_agent_that_could_start_no_guest_does_not_join() {
    let agent = format!("\"{BINARY}\" agent --data a --token t --listen 127.0.0.1:0 --server http://127.0.0.1:0");
    let printed = Scratch::new().shell(&format!("timeout 120 prlimit --nofile=200 {agent} 2>&1 || echo $?"));
    assert!(printed.contains("limit on open files") && printed.ends_with("\n3\n"), "{printed}");
}

#[test]
fn a_controller_with_no_certificates_of_authorities_names_their_package() {
    let mut scratch = Scratch::new();
    let (_reserved, endpoint) = crate::support::nodes::reserve_port(std::net::Ipv4Addr::LOCALHOST);
    scratch.write("none/empty.pem", "");
    for (name, value) in [
        ("SSL_CERT_FILE", "none/empty.pem"),
        ("SSL_CERT_DIR", "none"),
        ("AWS_ENDPOINT", &format!("https://{endpoint}")),
        ("AWS_ACCESS_KEY_ID", "id"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("LOCKSTEP_TOKEN", "a-token-that-is-long-enough-for-a-farm"),
    ] {
        scratch.set_env(name, value);
    }
    let refused = scratch.lockstep(&["controller", "--objects", "s3://farm", "--listen", "127.0.0.1:0"]).exits(2);
    assert!(refused.stderr.contains("install ca-certificates"), "{}", refused.stderr);
}
