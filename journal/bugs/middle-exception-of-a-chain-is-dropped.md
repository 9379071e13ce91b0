# The middle exception of a chain is dropped

- **Found by:** A tester of the latest fixes, a model.
- **How it showed:** Two bugs that differed only there were one cause, and the second was not `new`.
- **Cause:** Under pytest only the first and last are kept, and otherwise the first and the last two. [Counting links with no `from`](wrapped-exceptions-are-one-cause.md) made chains longer.
- **Fix:** None: it is open, with no time for an attempt. Each link could be kept. To undo that change would merge other bugs.
- **Test:** `reproducers/open/middle-exception-of-a-chain-is-dropped.sh`.
