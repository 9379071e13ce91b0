# The middle exception of a chain was dropped

- **Found by:** A tester of the latest fixes, a model.
- **How it showed:** Two bugs that differed only there were one cause, and the second was not `new`.
- **Cause:** Under pytest only the first and last were kept, and otherwise the first and the last two. [Counting links with no `from`](wrapped-exceptions-are-one-cause.md) made chains longer.
  The same went for threads that panic. And of two exceptions from one line, as of a helper that raises, the second was dropped.
- **Fix:** `last_words/chain.rs` keeps each link for all of these. One that comes again from the same line in the same words counts once, so neither a loop's rounds nor a pool's size makes another cause.
- **Test:** `each_exception_of_a_chain_counts`, `one_line_may_raise_two_exceptions_of_a_chain`, `a_chain_is_the_same_however_often_it_went_round`, `each_thread_that_panics_counts` and `a_bug_is_the_same_however_many_threads_meet_it`.
- **Cost:** Such a failure is new once. Threads that fail at several lines, in an order that varies, make more causes than they did. Of more than 16 lines, the first 15 and the last count.
- **What failed:** Links were first compared by their shapes, which have no numbers, so `status 404` after `status 503` was dropped, as a model that tested it found. They now go by the wording that signatures use. The test is `two_exceptions_of_one_line_may_differ_only_in_their_status`.
  The same tester then filled the chain with 15 threads that each quoted a key, which pushed the real panic out. Quoted values now make no link of their own, and a full chain first gives up a link whose line has another, as `a_pool_of_threads_crowds_out_no_other_panic` shows.
