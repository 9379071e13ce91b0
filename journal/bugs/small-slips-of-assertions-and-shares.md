# Mending an assertion's details changed its message, and four small slips more

**Found by** the tester of the clients, a model.

**How it showed.** A bare NaN in the details made "x is not NaN" read "x is not null", which a mute hid. A lone surrogate made a true assertion `incomplete`, or dropped `setup_complete`. A relative `ANTITHESIS_OUTPUT_DIR` lost a line. Python's `set_share(weight=3)` lifted the team's cap.

**Cause.** The words were replaced inside strings too, and surrogates were not mended. The folder was known by its text. `set_share` sent both settings always.

**Fix.** `as_json` tells strings from the rest, and gives U+FFFD for a lone surrogate. [Any `sdk.jsonl` is read](broken-assertion-in-sdk-jsonl-passes.md). `set_share` keeps what it is not given.

**Test.** `mending_odd_details_leaves_the_message_as_it_is`.

**Cost.** Only lines that are no JSON take the slower way.
