# A file lock outlived its process

**Found by** a model that tried cases from public bug reports. One thread closed a descriptor on which another waited in `F_SETLKW`.

**Cause.** The lock was granted with no second look at the descriptor, and only a close releases it.

**Fix.** After the wait, a descriptor that no longer names that file gives `EBADF` and no lock. A stopped waiter also no longer counts
towards `EDEADLK`.

**Test.** `fs_resumed.c`.

**Cost.** None that is known. Speed was not measured.
