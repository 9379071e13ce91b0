# Forked Python workers got each other's verdicts

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** Four workers of `multiprocessing` each waited for one cluster of an inherited `Farm`. Pass, fail, pass, fail came as pass, pass, fail, pass, with no error. Other rounds hung.
- **Cause:** Each child wrote to the same idle keep-alive socket, and took whichever reply came. It also inherited locks that might be held, and a renewer with no thread.
- **Fix:** After a fork, each open connection makes its sockets, locks and renewer anew.
- **Considered:** A new owner for each child. A cluster that a worker makes and hands to its parent would then go 30 s after the worker, where it lasts now. So they share the name, and either may renew it.
- **Test:** `python/tests/test_processes.py`.
- **Cost:** A new HTTP client, with no connection yet, at each `os.fork`. `subprocess` does not pay it.
