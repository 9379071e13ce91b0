# Booting once

## The problem

A kubeadm cluster with three control planes spent about 118 of its 150 s before its fork, and every command paid that again, also after
a one-line edit of its driver. A fork takes under a second. So the gain was in keeping what had booted, and the risks were stale answers and
a farm that has one more kind of state to lose.

## Who keeps a trunk

Only the last was built. The first two were argued.

| option | for | against |
|---|---|---|
| The controller, as a third kind of cluster in its store | It knows all, and can promise a trunk to a job. | Takeovers, leases, removal, the sweeper and `hosts` must all learn of it, and a promise can be lost with its host. |
| The agent alone: launches with one key wait there for one boot | No change to placing. | Waiting launches hold cores. If they report none, the whole queue piles onto the first hosts. With 100 branches, the second boot would start only when the first trunk is used up. |
| **The agent keeps them, and the controller has hints** | A launch that finds none just boots, so no hint can be wrong in a way that matters. | Two forks for an episode, where one would do. |

The agent's copy is a *sequel*: a fork that leaves no trace in the run. It swaps the episode, the later faults and the members that have not
started, and gives an ordinary replica, paused at `fork_at`. All that handles replicas, their recordings and their loss is unchanged.

**Who waits.** Eight episodes on one cold host could boot eight times side by side, and end no later than with one boot. We let them wait for
one, in the controller's queue, where they take no core from other batches and no memory. They wait only while the boots under way have room for
their branches, so the fifty-first starts a second boot at once. A prefix that fails would make its episodes fail one after another, so nobody
waits for a key whose last boot left no trunk.

## The key

It is the digest of the episode with the irrelevant parts blanked, and not of a list of the relevant ones. A setting that is added later is then
in the key by default. `cpus` and `follow` came within the hour, and needed no change.

Four things can depend on what the key leaves out, and none can be seen in the file. Each is checked at the fork, and the trunk is not kept:

- a guest has asked for a fault on a late member;
- a packet is in flight to one, and whether it arrives depends on that member's `start`;
- a verdict member is down, and whether that ends the episode depends on later faults;
- a member booted in the last 10 ms, so its skew depends on the next `start`.

**Seeds.** Two files with a branch of the same name would have had the same chance after the fork, if that came from the trunk's seed. So a fork
point can name a seed of its own. With free computing the reported seed must name the whole run, so such an episode shares only if it gives its seed.

## Stale files, and our wrong guesses

A recording lists the host's files that guests *read*. That is too little here: a paused kernel also remembers sizes, listings and names that were
missing. So it reports every path that it has looked up.

**We first asked the replay's cache whether each had changed,** since that ignores a new hard link. The cache compares with the last digest
that it took, for any run. The outside check installed a file, ran, removed it and ran again: the folder's listing was one that the cache had seen before,
so it counted as unchanged, and the guest still saw the file. A review found two relatives: a `chmod` of a file that was only looked at, and a folder
swapped for another with the same names. Now any touch of a folder retires the trunk, and a regular file is forgiven only if its count of links has moved, and
its inode and digest have not. The digest alone would not do: a file can be rewritten in place, looked at, and put back.

**The outside check took kept trunks for leaked processes.** Draining a host now drops them, which a user would want too, and the check drains first.

## What it gave

One run each on a loaded 32-vCPU EPYC, at 9401a28, on a farm that stayed up: the episode with one branch took 146 s, and 37 s after an edit of
its driver. Of those, 32 s were the branch itself and most of the rest was packing its files, which [the shelf](uploads.md) has since removed.
The second result replayed from boot, exactly. [Another entry](earlier-figures.md#booting-once) has the figures for 50 files.

The gain is bounded by the branch. Fifty files on eight cores are one boot and seven waves of branches, against seven waves of both.

## A certificate that is newer than the trunk

A branch has its trunk's date. We issued a certificate two seconds after a boot and gave it to a late member, and `openssl verify` failed where a fresh boot passes.
Only the last of these was built.

| option | why not |
|---|---|
| Bound how far a trunk may be behind. | The certificate is issued seconds before the run. Any bound that keeps the edited driver quick is too long. |
| Step the date at the fork. | Leases and tokens that the trunk holds would run out, as they would not in a fresh run. |
| Boot anew for any late file that is newer than the trunk. | An edited driver is such a file. |
| Run each failure again from a fresh boot. | A rare race would be lost. |
| **Boot anew if such a file, or a late command or variable, looks like a credential.** | It misses a date in any other form, and a file whose time was set back. |

## A late member's double

A sequel first copied every member, and then replaced the late ones. The replaced copy was killed with no wait, and listened at the same door as its successor.
At a load average over 100 it took the turn in 2 of the outside check's batches, and the trunk failed with `its kernel's messages are garbled`. Late members are no longer copied.

The search of files for certificates was later replaced by a rule for all files: [kept-trunk-has-an-old-date](bugs/kept-trunk-has-an-old-date.md).
