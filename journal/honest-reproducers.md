# An open bug's test must show its bug

## The problem

The scripts in `reproducers/open` were a loose `xfail`. A shown bug, a mended one, a time-out and "could not run" were all green, so they asserted nothing.
The reason was that some show only on some machines.

## The choice

Exit code 1 is the only expected failure. Any other code fails the test, and so does a pass, unless the script has a `# Needs luck:` line that says why it may.
Retrying until a bug shows was not tried: it would make CI slowest exactly when a bug is mended.

To learn which need luck, each script ran five times on 15 cores and once on two, on an AMD EPYC at a load of about 60. None failed to run.

| script | showed |
|---|---|
| `host-load-flips-verdict` | 2 of 6 |
| `short-job-after-a-sleep-reads-short` | 2 of 6 |
| `spread-pauses-pass-a-millisecond` | 5 of 6 |
| the 18 others | 6 of 6 |

Those three have the line. So do `file-calls-read-too-long`, which depends on the host's file system, and `short-task-beats-its-time-out`, which depends on the seed.
The next whole run of the tests showed that six runs are too few: `short-race-never-shows` passed, since beside the others Linux itself seldom raced. So we read each script's margin.
That one has the line now, and so do three that the host's speed leaves near their bounds: a wait of 17 ms against 20, 3,309 hand-overs of 4,000, and a count of calls between two stops.
That makes nine of 25. None was run on Intel.

## The lists that every change touches

`CHANGELOG.md`, the journal's indexes and the list of test modules merge by union (`.gitattributes`). Fragments or a generator would each have needed a step before every commit.
A union can keep both the old and the new form of a line, so two tests check that each entry is listed once, and that exactly the open bugs are called open.
In the changelog it also put lines under the wrong heading, and kept one row twice. That has to be put right by reading it before a release.

## Two second opinions

- `checks/farm_rules.py` now allows no late verdict after a cancellation that answered within its 5 s. That only narrows the old rule.
- `images::a_disk_that_fills_while_an_images_folders_are_made_gives_no_verdict` waited for the words "it tries again", on a disk that could never hold its image. It now asks for exit code 3, `cluster-failed`,
  a second attempt and the cause in both. A model that wrote neither read both, and found it as strict.
