# Does what users have of 4f9a60a0 still work?

A program that followed that release's manual must go on working, but for the changelog's upgrade steps, and all that it stored must open whole.
The tests hold stored samples of its formats. A sample has only what we thought of, so this check used that release's own binary and tree, with builds of 159198b6's code.
The script, the 97 tests and the examples but for the hunts and the profile then ran again at 27ed8cc3, with the same outcomes.

## Stores, queues and results

`benches/upgrade.py` has 4f9a60a0 finish a batch and a search, and start another of each. It kills the controller and the agent, and starts today's with the same flags and folders.

| store | results that were collected again | the 60 queued episodes; the running search |
|---|---|---|
| embedded | all 556 files are the same, but for added fields | one verdict each, and those given before are unchanged; it finds its failure |
| etcd | the same for 559 | the same |

A folder of `lockstep up` opened too, and finished its batch. `logs`, `explain`, `timeline`, `failures` and `retry` take the old folders of results, and an old `branch.toml` fails as it did. `replay` refuses them and names their version.

**Wrong guess:** that collected files would be equal byte for byte. `search.html` and the heading of `branch.toml` are written by the command that collects. So the script leaves pages out, and compares JSON and TOML by their content.

## Examples and Python tests

All 19 episode files that must pass did, unchanged, as did the three tests of `examples/kubernetes`. `unfenced.toml` failed as it must. Five hunts met their fault in a plain sweep, and `etcd-alone` in a search.

Of the 97 Python tests, 93 pass unchanged with today's client.

| tests that fail | why |
|---|---|
| three of `test_unseen_failures.py` | They assert that a crash or an unended fault is only a warning. It now fails the test, which is an upgrade step. |
| `test_the_api_does_what_its_description_says` | It fuzzes every route, and its settings name those that may answer 400. Three new ones do. It passes with today's `schemathesis.toml`. |

The other way round is not promised. Today's client raises a bare `KeyError` from `exec` on a farm of 4f9a60a0.

## Installing

On a fresh clone, `scripts/demo` passed. Outside the checkout, the package's program passed `doctor`, `init` and `run`, and ran an episode for a Python client that pip had installed from a git URL.
`cargo install --git` built 27ed8cc3 from nothing, and that passed the same three commands. Our first try at it proved nothing: it shared the clone's target folder, so Cargo compiled no crate.
