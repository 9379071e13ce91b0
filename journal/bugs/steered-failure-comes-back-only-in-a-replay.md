# A steered failure comes back only in a replay

- **How it shows:** The `branch.toml` of a failure behind twelve draws was `incomplete` in 3 runs of 3, and `retry` saw it in 0 of 300 runs of the old program, so it said that it could not tell.
- **Cause:** A search steers by forking between two draws, which may be 70 µs apart. A new run is charged other computing, so its draws fall on other sides of those forks, and it may end before them.
- **What was done:** The reason for such an `incomplete` now names the later fork and `replay`. Making it a pass was passed over, since the program still has its bug.
- **Not yet tried:** Placing such a fork by each member's count of draws. That would mend `branch.toml`. `retry` must not rely on it, since one more draw in the new program would pass for a fix.
- **Looked at again, and left:** `get_random()` shares the kernel's one generator, so counting draws is not enough: it needs a generator of its own, or a list of the drawn numbers in `branch.toml`. Either is a new key of episode files and a new message to guests, and neither helps `retry`. No code was tried. No answer here is wrong: the file is `incomplete`, and `retry` says that it cannot tell.
