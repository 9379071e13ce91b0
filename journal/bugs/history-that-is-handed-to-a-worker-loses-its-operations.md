# A history that was handed to a worker lost its operations

- **Found by:** A tester of the clients, a model.
- **How it showed:** A driver gave its history to a spawned process, or to a task of an older pool. The store lost that worker's write, and the episode passed. 9b1f49ad fails both.
- **Cause:** The lock had moved from the object to the module, so a `History` could be pickled. Nobody checked the copy.
- **Fix:** Pickling raises `TypeError` again. `copy.copy` gives the history itself.
- **Test:** Two cases of `test_a_driver_gets_the_verdict_of_what_it_did`.
- **Cost:** None.
