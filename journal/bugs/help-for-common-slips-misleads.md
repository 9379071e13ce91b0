# The help for slips in an episode file named Rust types, or pointed the wrong way

**Found by** a model that typed `loss = "5%"`, and was told to "write f64". A flat partition was shown a shell command, and a second `[fault]` was told of straight quotes.

**Cause.** The help went by the parser's message alone, which names a type and no key.

**Fix.** `file/advice.rs` finds the key whose value is open at the mistake, and shows how that key is written. Other keys get their type in plain words. Headings, doubled keys,
a missing `=` and backslashes have help of their own, and straight quotes are named first only if the line has curly ones. A `signal` may be a bare number.

**Not taken.** A serde visitor for each kind of value: it never sees `loss = 0,05` or `latency = 80ms`, which the parser refuses first.

**Test.** Rows of `mistakes_are_refused_with_their_line_and_a_fix`.
