# Lockstep's library lacked functions of the placeholder that it replaced

**Found by** a model that compared the two. It had 10 of 23, and a program that referred to another died with "undefined symbol".

**Fix.** It has them all, and two more that the C++ header names. A first thought was to return 0 from each, but the placeholder's header says that
`fuzz_getchar` and `fuzz_coin_flip` give input and that `fuzz_exit` ends the process, so those do.

The functions of the interface's version 2, such as `notify_coverage_v2`, are left out on purpose. The SDKs look them up as optional, and use
version 1 without them.

**Test.** `the_library_has_all_that_the_published_placeholder_has`.

**Cost.** None.
