//! Mounts through a power loss and a fork. Linux judges the calls themselves, in `guest/root`.

use crate::support::Scratch;

#[test]
fn a_power_loss_takes_the_mounts_and_keeps_what_was_flushed_through_them() {
    let episode = r#"
        [[member]]
        name = "node"
        verdict = true
        command = ["sh", "-ec", '''
            mount_all() {
                mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work all
                mount --bind real bound
            }
            cd /srv
            if [ ! -e lower ]; then
                mkdir lower upper work all real bound memory
                for name in changed copied removed kept; do echo old > lower/$name; done
                sync
                mount_all
                mount -t tmpfs tmpfs memory
                echo lost > memory/file
                echo new >> all/changed
                rm all/removed
                echo new > bound/file
                sync all/changed bound/file
                echo lost >> all/copied
                rm all/kept
                mount -o remount,bind,ro /
                sleep 100
            fi
            grep -c /srv/ /proc/mounts || touch written
            mount_all
            grep -r '' all bound memory | sort
        ''']

        [[fault]]
        at = "2s"
        restart = "node"
        lose_unsynced = true
    "#;
    let scratch = Scratch::new();
    scratch.run(episode, &[]).exits(0);
    let found = "0\nall/changed:new\nall/changed:old\nall/copied:old\nall/kept:old\nbound/file:new\n";
    assert_eq!(scratch.stdout("episode", "node"), found);
}

#[test]
fn each_branch_has_its_own_mounts() {
    let episode = r#"
        fork_at = "5s"
        branch = [{ name = "left" }, { name = "right" }]

        [[member]]
        name = "node"
        verdict = true
        command = ["unshare", "--mount", "sh", "-ec", '''
            cd /srv
            mkdir lower memory left right
            echo before > lower/file
            mount -t tmpfs tmpfs memory
            mkdir memory/upper memory/work
            for side in left right; do mount --bind lower $side; done
            mount -t overlay overlay -o lowerdir=lower,upperdir=memory/upper,workdir=memory/work /mnt
            echo shared >> /mnt/file
            sleep 10
            umount $(cat /run/lockstep/branch)
            cat /run/lockstep/branch >> /mnt/file
            sleep 10
            cat /mnt/file
            echo */file
        ''']
    "#;
    let scratch = Scratch::new();
    scratch.run(episode, &[]).exits(0);
    assert_eq!(scratch.stdout("episode.left", "node"), "before\nshared\nleft\nlower/file right/file\n");
    assert_eq!(scratch.stdout("episode.right", "node"), "before\nshared\nright\nleft/file lower/file\n");
}

#[test]
fn a_refused_option_is_counted_as_unsupported() {
    let scratch = Scratch::new();
    let script = "! mount -t proc -o hidepid=2 proc /mnt && ! mount -t tmpfs -o huge=always tmpfs /mnt";
    scratch.write("script.sh", script).run(crate::disk::MEMBER, &[]).exits(0);
    let calls = &scratch.report("episode")["unsupported_calls"]["m"];
    assert!(calls["mount with hidepid"] == 1 && calls["mount with huge"] == 1, "{calls}");
}
