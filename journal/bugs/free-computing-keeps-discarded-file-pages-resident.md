# With free computing, discarded pages of a file stayed resident

**Found by** the tester of the fixes to guests, a model.

**How it showed.** A writer that gave each piece of a mapping back with `MADV_DONTNEED` seemed to keep all 64 MiB.

**Cause.** They were kept since nothing tells of the next store there, and had just begun to count in `VmRSS`.

**Fix.** They are dropped with any computing.

**Test.** Its script, in `reproducers/mended`.

**Cost.** With free computing, a page that is stored to again after that is counted only in a mapping of 4 MiB or more, [as one that is only read](free-computing-counts-no-page-read-from-a-file.md).

**What failed, or was rejected.** Protecting the range anew was not tried.
