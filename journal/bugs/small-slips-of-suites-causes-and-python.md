# Small slips of suites, causes and the Python client

**Found by** models that tested the fixes to findings and clients.

| how it showed | cause and fix | test |
|---|---|---|
| A suite passed without the episodes of a linked folder, with only a notice | Links were skipped for fear of loops. Each folder is now walked once | `inputs::a_linked_folder_gives_its_episodes_once` |
| Ctrl-C left a `farm.run` in a thread running | Its command had a session of its own, and only the main thread passes an interrupt on. Other threads' commands now stay with the terminal | `test_a_terminals_interrupt_reaches_a_run_in_a_thread` |
| A `warning:` line split a cause, or stood in its place before a farewell | It looks like a line of `errx`, and may say "failed". Such levels are now known | `a_warning_is_no_part_of_a_cause` |
| A test was told to make a fault optional, and `disk()` could not | Each fault's method takes `optional=` | in `test_unseen_failures.py` |

**Left as it is.** `start` of a file with branches starts their trunk, with a notice. It gives no verdict of the file, and tests fork such clusters themselves, so a refusal would break sound use.
