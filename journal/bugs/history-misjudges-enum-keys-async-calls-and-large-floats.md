# `History` recorded something else than the driver did

- **Found by:** The tester of clients, which was a model.
- **How it showed:** Sound stores failed with enum or bytes keys, `async` functions, or floats above 2**53. A rounding store passed, and so did a write that a `multiprocessing` child made and the store lost.
- **Cause:** Keys went through `str`, a coroutine was taken for a result, a float was written as its shortest text, and a child appended to its own copy of the list.
- **Fix:** Keys give their own text, awaitables are awaited, and whole floats are written as integers. From the first fork on, all processes append to one memfd. A history that a spawned child made by importing the main module fails the episode when it is used. `fault` also leaves out keys that are `None`.
- **Test:** `test_histories.py`.
- **Cost:** After a fork, a write to memory for each change. Not measured.
- **Rejected:** Only to raise in a child. Drivers catch exceptions around operations, so the history would be empty and pass. **Not caught:** a spawned child that makes its history in a module which it imports later.
