# A cleaner of caches changes verdicts

**Found by** the tester of the operator's tools, a model.

- **It shows** when `find DATA -type f -mtime +30 -delete` runs beside an agent. Unpacked files keep their sources' dates, so it takes them from an entry that is seconds old.
  A suite whose failing test had gone then passed. With a whole entry gone, every attempt on that host was lost until the agent restarted.
- **Cause:** An entry of the agent's cache was trusted for ever, and so were members' trees. The shelf and unpacked images were counted only once in each process.
- **Fix:** A *seal* notes the inode and time of change of each folder of an upload, a member's tree or an unpacked image. One that is broken is fetched, laid out or unpacked again before its next use.
  A part checks the seals of all that its members saw when it ends, a fork's copy too, and if one is broken it fails as by its host's fault. So the episode runs again, and its kept trunk is dropped.
  The agent also makes its folders and its marker again, without which the next agent would refuse the data folder.
- **Options:** The shelf's census looks at every file, which is too slow for each member of each branch. Folders' dates of modification are not enough, since `systemd-tmpfiles` sets them back.
- **Tests:** the two with `cleaner` at the end of `images.rs`. The tester's script passes too, with `ALL=1` as well.
- **Cost:** one `lstat` for each such folder, at a part's start and at its end. It was not measured.
- **Not noticed:** a file that is rewritten in place, which no cleaner does, and one that is taken from a member's tree while that is being linked, before the cleaner has come to its upload.
- **A tester of this fix** found [two](seal-breaks-by-itself-on-an-overlay.md) [regressions](clock-step-makes-two-runs-fail-each-other.md), and [three](cleaner-during-a-download-is-sealed-in.md) [holes](exec-in-a-cleaned-cluster-passes.md) [more](kept-trunk-on-a-cleaned-root-folder-passes.md).
