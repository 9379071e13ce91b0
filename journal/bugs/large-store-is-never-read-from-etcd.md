# A large store was never read from etcd

**Found by** a tester of operations, a model.

**How it showed.** After 1,000 ended copies of a cluster with 400 uploads, etcd had 27 MB under `uploads/`. Behind a link of 100 Mbit/s, no term ever loaded again.

**Cause.** A page was 2,000 keys of any size, and the whole request had 1.5 s.

**Fix.** A folder's first page has 64 keys, and later ones are sized for 2 MiB by the page before. A page that fails is asked for again with an eighth of the keys, down to one. Ranges of verdicts are read in pages too.
The 1.5 s now bound only silence, so an answer may take as long as it keeps coming. A request gets a microsecond more for each of its bytes, since the largest commit is 1.9 MB as sent, and each leader must replay it.

**Tests.** `large_records_are_read_in_short_pages_even_after_small_ones` and `an_answer_may_take_long_while_it_keeps_coming`, on a mock of etcd. The tester's script, on a real one, passes too.

**Cost.** Up to three more requests for each large folder. A read of many keys from an etcd that hangs fails after five tries, and not one. A large commit waits up to 1.9 s longer for a silent member. Not measured.

**Limits.** Each copy of a cluster still stores its own list of uploads, of up to 335 kB, which counts against etcd's quota. The largest commit needs a link of about 5 Mbit/s.
