# Changes of leader spend the log's reserve on a disk with no free inodes (open)

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it shows:** On etcd, with the objects on a tmpfs that has no inodes left, the ninth quick restart of the controller could not lead, and so no batch could be deleted.
- **Cause:** The reserve is 16 files. Each term takes one for its claim, which stays for good, and a short one takes another for an entry that no snapshot has yet replaced.
- **Not mended:** Claims fence leaders that may wake at any time, so none can go. Hard links between them would let a copy over one change all, and tmpfs counts links as inodes.
  A larger reserve only puts it off.
- **Script:** `reproducers/open/changes-of-leader-spend-the-reserve-of-inodes.sh`.
