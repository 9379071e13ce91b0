# Beginning a farm

## The problem

A controller took an empty store for a first start unless something said otherwise. [Notes](farm-identity.md), marks, `fstab` and mount units were added in turn, and testers still lost confirmed batches
with a wrong bucket, with no notes, and at an upgrade. Nothing in an empty store says whether it is new.

## Options

| option | outcome |
|---|---|
| A command that formats a store | It was built first. Run as root, it leaves files that the dynamic user of a systemd unit cannot write. A script must run it once, between making the store and the first start. Its natural name, `init`, is taken, which we learnt when every command panicked. |
| The same, but a controller on loopback that makes its own `--data` needs none | It was built with that, since about a hundred of our reproducers start so. But a folder that does not exist beneath a bare mount point is the very bug, and so is a new `--data` with a wrong bucket. |
| A plain flag | It would be left in a unit, and turn the guard off for good. |
| A flag that is refused once the farm exists | The first crash would then keep the controller down. |
| **A flag with a date** | It is one word or variable, does no harm at a restart, and lapses with nothing stored. |

## The rule

`--new-farm DAY` lets a controller begin a farm until the end of the next day in UTC, which covers every zone's today. A later date is refused. Notes, marks and `fstab` still refuse while it holds,
so they stay. `--forget-farm` of a farm that this controller has noted also begins another, as before.

`up --data` follows the same rule, and at a terminal it asks. With no `--data` it is a farm to throw away, which has nothing to lose, so the first command that a new user types still needs no flag.

Up to 0ff946fc it guessed instead. It began a farm in a missing folder, unless the dates of birth of the folder above and of its notes' home suggested a new container. A mount point that
[was made anew](bugs/up-begins-a-farm-beneath-a-new-mount-point.md) has the same bytes and dates as a new machine, so no such guess can work.

## Costs and limits

Every script that starts a controller on a new store needs the flag. For up to two days a flag that was left gives only the earlier guards, and one that is computed at each start does so for ever.
