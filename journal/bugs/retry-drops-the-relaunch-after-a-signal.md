# `retry` dropped the `relaunch` after a signal

**Found by** a model that tested the fixes to verdicts and findings. The server never came back, so a correct program still failed.

**Cause.** It dropped each fault that began after the failure, and a `relaunch` is not paired with a signal.

**Fix.** It drops them with `edits::keep`, as `shrink` does, which keeps what ended each fault.

**Test.** `reproducers/mended/retry-drops-the-relaunch-after-a-signal.sh`, which the tester saw fail three times of three.
