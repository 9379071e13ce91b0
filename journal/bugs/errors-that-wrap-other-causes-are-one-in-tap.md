# Errors that wrap other causes are one failure in Node.js's TAP

- **Found by:** A model that tested the fix for [wrapped exceptions](wrapped-exceptions-are-one-cause.md).
- **How it shows:** A test throws `new Error("a step failed", { cause })`. A lost write is not `new` after a night with no server.
- **Cause:** The TAP reporter, which is the default of Node.js 20 off a terminal, prints only the outer error.
- **Fix:** None: it is open, and no reading of the output can mend it. With Node.js 20.20.2, two causes from two lines gave the same bytes but for the durations, both as a `cause` and in an `AggregateError`.
  To choose another reporter for a member, through `NODE_OPTIONS`, would change what its own scripts read. With `--test-reporter=spec` the two are told apart.
- **Test:** `reproducers/open/errors-that-wrap-other-causes-are-one-in-tap.sh`, which is expected to fail.
