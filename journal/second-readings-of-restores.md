# Second readings of the tests of restores and of `up`

The reader was a model that wrote none of these changes. It ran every test that is named here.

| commit | test | ruling |
|---|---|---|
| b50361f1 | `a_restore_of_a_lost_store_finds_parts_that_have_changed_places` | As strict. It keeps its trigger, and now has both a lost and a whole store. |
| b50361f1 | `a_restore_of_a_lost_store_brings_back_no_deadline_of_a_drain` | As strict with `a_drain_that_only_the_backup_has_goes_on_with_no_deadline`. Alone it no longer shows the deadline, since its cluster fails first. |
| b50361f1 | seven tests of a restored leader that looks for clusters | As strict. Each case that the rule leaves has a test in `farm/tests/restores.rs`, and the two of the search itself have gone with it. |
| b50361f1 | `restore-of-a-backup-taken-in-a-drain-rolls-a-cluster-back.sh` | **Looser.** It asked only for a failure in the end, which the new host brings about as it joins, even after the old copy has woken. It now requires the failure while that host is still away. |
| b50361f1 | `restore-during-a-move-back-hangs-an-episode-for-ever.sh` | **Looser.** Its 15 s became 120 s. They are 15 s again. |
| b50361f1 | `restore-wakes-an-old-copy-while-its-new-host-is-away.sh`, `store-lost-during-a-second-moves-transfer-loses-the-cluster.sh` | **Looser** in time alone: a failure that must be prompt had 120 s, where these scripts had given about 25 s. It has 25 s again. |
| b50361f1 | the two scripts `once-restored-farm-…` | As strict. Only their comments changed. |
| cc8b088a | ten tests that start `up --data` | As strict. They gain only the flag. |
| d521e090 | `up_begins_no_farm_beneath_an_empty_folder_that_is_older_than_the_home_of_its_notes` | Stricter. Each of its four folders must be refused without the flag, and served with it. |
| 6fac7403 | `restoring-an-older-backup-first-undoes-a-drain.sh` | As strict. A test of every ordered pair of three backups replaces it. |
| ecd0c559 | `backup-misses-a-searchs-lost-no-verdict-run.sh` | Stricter. The backup must first succeed, and `collect` must name the loss too. |
