# A listing that was resumed on a new descriptor skipped files

**Found by** a model that tried cases from public bug reports. It left out 246 of 500, when earlier entries were removed meanwhile.

**Cause.** A position was an index into a list that each descriptor makes anew.

**Fix.** A position is a hash of the name before it. The last 65,536 removed names are kept, so that a listing can go on after one of them.
Past that it starts again, and gives names twice. A name that is removed during a listing is no longer given.

**Test.** `fs_resumed.c`.

**Cost.** Those names take up to about 20 MB, and 4 MB if they are short. Speed was not measured.

**Not taken.** Listing in the order of the hashes, as ext4 does, needs no such memory, but the manual promises the order of names.
