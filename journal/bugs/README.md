# Bugs

One file for each bug, named after its reproducer: who found it, its cause, the fix, its cost and the attempts that failed. The testers were models.

| bug | what went wrong | state |
|---|---|---|
| [agent-keeps-freed-memory](agent-keeps-freed-memory.md) | Idle agents kept 75 to 110 MiB that they had freed | mended |
| [branch-toml-runs-another-command](branch-toml-runs-another-command.md) | `branch.toml` ran another command than its branch | mended |
| [branch-with-many-faults-cannot-be-replayed](branch-with-many-faults-cannot-be-replayed.md) | A branch with many faults could not be replayed | mended |
| [broken-history-within-bound-is-undecided](broken-history-within-bound-is-undecided.md) | A broken history within the stated bound was `incomplete` | mended |
| [check-fails-correct-register-while-threads-run](check-fails-correct-register-while-threads-run.md) | `History.check()` failed a right history while threads still ran | mended |
| [collect-drops-kept-warp-logs](collect-drops-kept-warp-logs.md) | `collect` dropped warp logs that were asked for | mended |
| [collect-exits-0-with-lost-upload](collect-exits-0-with-lost-upload.md) | `collect` exited with 0 though an upload was lost | mended |
| [collect-merges-episodes-of-one-name](collect-merges-episodes-of-one-name.md) | Two episodes of one name shared a folder | mended |
| [correct-history-with-timeouts-is-undecided](correct-history-with-timeouts-is-undecided.md) | A right history with time-outs was `incomplete` | mended |
| [cut-at-the-end-hangs-episode-for-ever](cut-at-the-end-hangs-episode-for-ever.md) | A cut between agents as an episode ended hung it for ever | mended |
| [cut-link-defeats-real-limit-and-cancel](cut-link-defeats-real-limit-and-cancel.md) | While a link between agents was cut, neither `real_limit` nor `cancel` ended an episode | mended |
| [deep-result-folder-fails-the-cluster](deep-result-folder-fails-the-cluster.md) | A long path in the results turned a pass into `cluster-failed` | mended |
| [doctor-fails-without-tmpdir](doctor-fails-without-tmpdir.md) | `doctor` gave no finding if `TMPDIR` was missing | mended |
| [editing-one-result-spoils-the-others](editing-one-result-spoils-the-others.md) | An edit of one folder's upload spoiled all others (narrowed) | open |
| [explain-ranks-a-sleeper-first](explain-ranks-a-sleeper-first.md) | `explain` ranked a sleeping member above the one that cost most | mended |
| [failed-cluster-serves-short-warp-log](failed-cluster-serves-short-warp-log.md) | A failed cluster's warp log lacked warps whose effects were seen | mended |
| [false-assertion-is-dropped-and-episode-passes](false-assertion-is-dropped-and-episode-passes.md) | A false assertion passed if its line was long, split or indented | mended |
| [full-disk-panics-young-cluster](full-disk-panics-young-cluster.md) | A full disk at the first block of warps panicked the agent's thread | mended |
| [guest-output-breaks-junit](guest-output-breaks-junit.md) | A guest's U+FFFF made the JUnit file invalid | mended |
| [history-with-large-integers-passes](history-with-large-integers-passes.md) | A stale read passed if its values were over 64 bits | mended |
| [hold-replies-give-stale-clock](hold-replies-give-stale-clock.md) | A spread cluster's hold replies were seconds behind its clock | mended |
| [image-folder-replaced-by-file-refused](image-folder-replaced-by-file-refused.md) | An image in which a file replaces a folder was refused | mended |
| [image-owner-lost-beside-line-feed](image-owner-lost-beside-line-feed.md) | An image's file lost its owner beside a line feed | mended |
| [image-sparse-file-misread](image-sparse-file-misread.md) | A sparse file in an image was garbled | mended |
| [image-workdir-with-slash-fails](image-workdir-with-slash-fails.md) | An image's `WorkingDir` of `/app/` was `cluster-failed` | mended |
| [image-zstd-layer-with-leading-frame-refused](image-zstd-layer-with-leading-frame-refused.md) | A zstd layer that starts with a skippable frame was refused | mended |
| [interrupt-hides-failure-to-save](interrupt-hides-failure-to-save.md) | After Ctrl-C, a failure to save was not told | mended |
| [interrupted-collect-mixes-runs-results](interrupted-collect-mixes-runs-results.md) | An interrupted `collect` mixed two runs' results | mended |
| [json-flag-gives-text-for-bad-arguments](json-flag-gives-text-for-bad-arguments.md) | With `--json`, a bad argument's error was plain text | mended |
| [junit-is-stale-or-missing](junit-is-stale-or-missing.md) | A failed command left an earlier green JUnit file, or none | mended |
| [kept-trunk-bars-replay-after-edit](kept-trunk-bars-replay-after-edit.md) | An edit while a trunk was kept barred the next run's replay | mended |
| [kept-trunk-flattens-file-times](kept-trunk-flattens-file-times.md) | On a kept trunk, a late member's new files all had one time | mended |
| [kept-trunk-has-an-old-date](kept-trunk-has-an-old-date.md) | A kept trunk's old date made a new certificate not yet valid | mended |
| [link-targets-are-rewritten](link-targets-are-rewritten.md) | A link's target was rewritten on its way into a member | mended |
| [long-branch-name-cannot-be-replayed](long-branch-name-cannot-be-replayed.md) | A branch with a long name could not be replayed, shrunk or run alone | mended |
| [long-guest-fault-is-refused](long-guest-fault-is-refused.md) | A guest's valid fault of over 4,096 bytes was refused | mended |
| [muted-assertion-hides-another](muted-assertion-hides-another.md) | A muted assertion hid one that was not muted | mended |
| [own-death-after-signal-is-excused](own-death-after-signal-is-excused.md) | A command's own death was excused after a `signal` fault | mended |
| [own-voidstar-library-swallows-assertions](own-voidstar-library-swallows-assertions.md) | A member's own `libvoidstar.so` swallowed its assertions | mended |
| [packaged-agent-unit-serves-stale-trunks](packaged-agent-unit-serves-stale-trunks.md) | Under the packaged unit, no host file was ever seen to change | mended |
| [replaced-etc-file-stays-old](replaced-etc-file-stays-old.md) | Guests kept an old `/etc/passwd` and `ld.so.cache` until the agent restarted | mended |
| [replaced-late-member-takes-a-turn](replaced-late-member-takes-a-turn.md) | A kept trunk's dropped guest took its replacement's turn | mended |
| [replay-misses-files-looked-for](replay-misses-files-looked-for.md) | Paths that were only looked for were not recorded | mended |
| [replay-passes-another-failure](replay-passes-another-failure.md) | A replay that broke another assertion counted as exact | mended |
| [replayable-after-host-file-goes](replayable-after-host-file-goes.md) | A run whose host file went or was swapped was called replayable | mended |
| [rerun-deletes-users-files](rerun-deletes-users-files.md) | A later run deleted the user's `.pcap`, `.core` and `.stdout` files | mended |
| [results-hold-edited-image](results-hold-edited-image.md) | An image that was edited in mid-run was saved as edited | mended |
| [results-with-odd-names-overwrite-each-other](results-with-odd-names-overwrite-each-other.md) | Results whose names are not UTF-8 overwrote each other | mended |
| [retry-fixed-before-the-restart](retry-fixed-before-the-restart.md) | `retry` said `fixed` though no run reached the restart | mended |
| [retry-fixed-by-rewording-a-line](retry-fixed-by-rewording-a-line.md) | `retry` said `fixed` though no fault found its line | mended |
| [retry-fixed-though-signal-missed](retry-fixed-though-signal-missed.md) | `retry` said `fixed` though the signal found no process | mended |
| [run-deletes-folders-that-it-did-not-write](run-deletes-folders-that-it-did-not-write.md) | `run -o .` deleted the user's `uploads` and `results` | mended |
| [run-swallows-users-capture-files](run-swallows-users-capture-files.md) | `run` merged a user's `capture-*.pcap` into its own capture | mended |
| [running-branch-toml-deletes-it](running-branch-toml-deletes-it.md) | Running a `branch.toml` deleted it, and the failure's recording | mended |
| [search-drops-branches-with-leader](search-drops-branches-with-leader.md) | A search dropped its running branches with the leader | mended |
| [search-fails-killed-verdict-member](search-fails-killed-verdict-member.md) | A search failed a right program as "killed and not restarted" | mended |
| [search-forgets-branches-of-lost-host](search-forgets-branches-of-lost-host.md) | A search forgot the branches of a lost host | mended |
| [search-forgets-hung-boots](search-forgets-hung-boots.md) | A search exited 0 though boots were still spinning | mended |
| [search-passes-branches-with-no-fault](search-passes-branches-with-no-fault.md) | A search counted branches that met no fault as passed | mended |
| [search-passes-unchecked-history](search-passes-unchecked-history.md) | A search counted unchecked branches as passed | mended |
| [second-collect-destroys-only-good-copy](second-collect-destroys-only-good-copy.md) | A second `collect` destroyed the only good copy | mended |
| [shrink-gives-another-failure](shrink-gives-another-failure.md) | `shrink` exited 0 with another failure | mended |
| [shrinking-many-faults-exhausts-the-controller](shrinking-many-faults-exhausts-the-controller.md) | Shrinking 2,000 faults exhausted the controller | mended |
| [shrunk-fault-before-fork-at](shrunk-fault-before-fork-at.md) | Shrinking moved a fault before `fork_at` | mended |
| [statuses-starve-spread-cluster](statuses-starve-spread-cluster.md) | Eight callers who polled a spread cluster's status stopped it | mended |
| [stepping-slows-every-warp](stepping-slows-every-warp.md) | Each `resume --until` left a stop on the schedule | mended |
| [table-name-takes-in-another-member](table-name-takes-in-another-member.md) | The table `db` took in a separate member `db3` | mended |
| [transit-is-counted-as-short-gaps](transit-is-counted-as-short-gaps.md) | Over half of packets' flights were reported as short gaps | mended |
| [unreadable-false-assertion-passes](unreadable-false-assertion-passes.md) | An unreadable assertion passed if its keys came in another order | mended |
| [unrelated-install-spoils-replay](unrelated-install-spoils-replay.md) | Installing an unused library, user or module lost a replay | mended |
| [variable-1-10-becomes-1-1](variable-1-10-becomes-1-1.md) | `version = 1.10` ran version 1.1 | mended |
| [verdict-ignores-exit-just-before-limit-or-kill](verdict-ignores-exit-just-before-limit-or-kill.md) | An exit just before `limit` or a fault got the wrong outcome | mended |
