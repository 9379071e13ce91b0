# Some entries of `files` failed the cluster

**Found by** a model that tested bad input and limits. One at `/etc/mtab`, or under `/proc`, `/sys` or `/run/lockstep`, panicked the kernel,
and so did a `working_dir` there. A file over another entry's folder gave "File exists".

**Cause.** The boot ran generators with no thread and no namespaces. The agent never removed a folder that was in a file's way.

**Fix.** Generated folders are closed to the boot. A path inside one is refused with exit code 2, and what reaches one through a folder or a
link gets a notice. The command's own thread finds its `working_dir`. A file replaces an earlier entry's folder. A link in place of a mount
point, which could also panic a later boot, gives a notice.

**Test.** The tests of `generated_folders.rs`.

**Cost.** A new name directly in `/proc`, `/sys` or `/run/lockstep` used to work by accident, unlisted, and is now refused.
