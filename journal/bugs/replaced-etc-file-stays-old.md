# Guests kept an old `/etc/passwd` and `ld.so.cache` until the agent restarted

**Found by** the tester of the known issues, a model.

**How it showed.** After a package was installed on a live host, its library and its user were missing in new episodes, even with `--fresh`.

**Cause.** The base binds each file of `/etc` by its inode, and was made once for the agent's life.

**Fix.** The warden lists the borrowed entries at each request, and makes a new base if any differs. A run takes its digests from the tree that it began on, and a trunk on an older tree is retired.

**Test.** `host_files::a_file_of_etc_that_is_replaced_or_added_shows_in_the_next_episode_even_on_a_kept_trunk`.

**Cost.** Three folders are listed twice for each launch. Any such install retires all of a host's trunks that use its folders.
