# Replaying on a host that is installed otherwise

This replaces part of [recording.md](recording.md#the-hosts-own-files).

## The problem

Two machines from one image had built `/etc/ld.so.cache` separately, and two of three replays from one to the other ran and then differed. Python's lists of folders and
`/etc/passwd` did the same. Paths that a run only looked up were not recorded at all, so a file that had appeared since could change a replay with no name given.

## Options

| option | why not, or why |
|---|---|
| Give guests no cache, or one of our own making. | Libraries outside the loader's default folders would be lost, or `ldconfig -p` would be wrong, and it mends one file of several. |
| Log what the kernel reads, as it logs what it measures. | It is exact, but each member would log the same 41 KB. |
| Have the sandbox bind the recorded files. | It cannot hide a name or list one that is gone, short of an overlay. |
| **Carry them once for each part, and give the kernel only what differs.** | Built. A replay on the same host takes the same path as its run. |

The others were only argued.

## Privacy

A guest can print all of these files, but its user may not expect a folder of results to hold them. Libraries' names are little. Accounts name people, so a line with
a person's id, a group's members or a password is kept as a digest, and the replay's host must have the same line. Installing a package or adding a user then spoils nothing,
and a host that lacks one of the run's people refuses by name.

## What went wrong

- **The agent digested the host's path, and guests see a bind mount.** A replaced `ld.so.cache` stays the old one for guests until the agent restarts. We found that by reading. The agent now
  reads through the guests' own tree.
- **Every boot looks for `/etc/passwd`,** to add one if it is missing. That recorded its size and not its lines, so e129582 refused even `true` on a host with one more account. Our test had
  read the file. The checker found it on real machines. Since 0907a6e the size of a carried file counts only once a program has seen it.

## Linux 6.1

Lockstep ran under QEMU's emulation on Debian's 6.1.197, at e129582. Nothing had to be mended. Loops that are preempted, the tests of mappings, processes and signals, an x87 patch and a fork with a restart
all passed, and 9 of 9 replays were exact. Two things were in the way. tmpfs has no extended attributes before 6.6, which the agent says. And QEMU 7.2 faults on an `iretq` in user mode unless SMAP is off.

Eight of those recordings were replayed on Debian's 6.12 under the same emulator, and all were exact. On the real EPYC, six were, and two missed a place. Their reports had said that
they could not be replayed: the emulator has no `cpuid_fault`, so their programs had seen its CPU. Limits on timing were not tried, since emulation cannot meet them.
