# The plugin keeps a `TestCase` alive after its test

- **Found by:** A tester of the last changes to the plugin, a model.
- **How it shows:** A false failure, in a suite that need not use Lockstep. `setUp` keeps a listening socket on `self`, and nothing closes it. Plain pytest frees the instance after each test. With the plugin the next `setUp` gets "Address already in use". 1c984cc6 brought it, and 6573d108 kept it; 9b1f49ad is right.
- **Cause:** `_note_end_of_method` stores a closure in the instance, and that holds a method bound to it. Only the collector of cycles frees it.
- **Fix:** The closure is taken out again when the test's call ends. The tester suggested that, and tried it on a copy.
- **Test:** `test_the_plugin_keeps_no_test_case_alive`.
- **Cost:** None.
