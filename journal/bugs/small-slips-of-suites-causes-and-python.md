# Small slips of suites, causes and the Python client

**Found by** models that tested the fixes to findings and clients.

| how it showed | cause and fix | test |
|---|---|---|
| A suite passed without the episodes of a linked folder, with only a notice | Links were skipped for fear of loops. Each folder is now walked once | `inputs::a_linked_folder_gives_its_episodes_once` |
| Ctrl-C left a `farm.run` in a thread running | Its command had a session of its own, and only the main thread passes an interrupt on. Other threads' commands now stay with the terminal | `test_a_terminals_interrupt_reaches_a_run_in_a_thread` |
| A `warning:` line split a cause | It looks like a line of `errx`. Such levels are now left out, unless the line says that something failed: dropping those too merged causes | `a_warning_is_no_part_of_a_cause` |
| A search kept one run for `got status 404` and `got status 500`, and deleted the other's | Causes left out all numbers. A status, code, errno or signal now counts | `failures_that_differ_in_their_test_their_place_or_their_words_stay_apart` |
| A broken history of 40,000 operations took 4.8 s and a sound one 1.9 s, so a search might cut off just the broken | Its first impossible operation was found by 16 whole checks. They now begin where a sweep stops: 1.8 s and 1.5 s, in one run each of a debug build | `it_agrees_with_trying_every_order` checks the answer, and nothing the time |
| A test was told to make a fault optional, and `disk()` could not | Each fault's method takes `optional=` | in `test_unseen_failures.py` |

**Left as it is.** `start` of a file with branches starts their trunk, with a notice. It gives no verdict of the file, and tests fork such clusters themselves, so a refusal would break sound use.
