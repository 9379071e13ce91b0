# Python's `forward` called a wrong member `unavailable`

**Found by** the tester of the clients, a model.

**How it showed.** `forward("nobody", 7)` raised with the kind `unavailable`, and without the command's message.

**Cause.** The client did not read the errors of a command that serves.

**Fix.** It raises the command's own error and kind. Once the command is ready, a thread passes its errors on.

**Test.** `test_a_forward_that_is_refused_says_why`. **Cost:** a thread for each block. `Farm.local()` still points to standard error, which its nodes share.
