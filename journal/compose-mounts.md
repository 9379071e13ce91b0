# Mounts as Docker makes them

**Problem.** Seven bugs were mounts that held something else than under Docker. No engine was run: the rules are from moby's and runc's sources.

**Who fills a shared volume.** Docker copies an image's folder into an empty volume as it makes each container.

| option | verdict |
|---|---|
| Mount when the command is let start | Argued. A service would start before a later one's image had filled the volume. |
| The command line works it out | Argued. It would have to unpack every image. |
| Each member's mounting task waits for those before it | Argued. A frozen member would hold up all. |
| Kernels pass the first turn along, outside any task | Built. The lease's queue begins with one holder, the filling, so mounts wait as for any other. |

The guess that every kernel has booted by then was wrong: a service that is killed at 0 s had not. It is now powered for an instant.

**Owners of a mounted path.** Putting them in uploads would change a stored format, and every upload's digest. Giving all to the service's user would hide a real `EACCES`.
So the service lists the paths whose owners differ from their folders', which is usually one. The list stops at the outermost 256, since a boot's message is bounded, and refusing would break a checkout that containers have written in.

**A start.** Each tmpfs is unmounted with what is mounted inside it, and whatever is then missing is mounted again. Emptying it in place would have kept its root's mode and owner.
It has Docker's `noexec,nosuid,nodev`, and runc's rule that it takes the mode of the folder under it. Both can fail a service that passed, as Docker would.
