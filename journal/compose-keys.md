# One table of Compose's keys, checked against Compose

**Problem.** Files merged by the shapes of their values, where Compose has a rule for each key. Seven bugs were in the reader. CI's one comparison sent both sides through it, so mistakes cancelled.

| option | verdict |
|---|---|
| Run `docker compose config` and read its answer | Argued. Exact, but users would need Compose, and errors would lose their lines. |
| One more exception for each bug | Argued. The next key would again get a rule by accident. |
| A table that gives each key its long form and its way of merging | Built. A service's key that is not in it is refused. |

A test draws projects of four files with overrides, `extends`, `include`, tags and variables, and compares each member with Compose 5.5's JSON. CI draws 60, and 400 agreed, in 78 s.
It found three mistakes in the new code: two in splitting commands, and that a file named by another has `required: true` filled in before it is merged.

**Where we differ.** The drawn projects avoid these, which a later compose-go has partly mended:

- With `extends`, an item that is set to A, to B and to A again ends as B in Compose 5.5. Here the last wins.
- `!reset` of one variable does nothing there if the earlier `environment` is a list, going by its source.
- A bare name on a last line with no newline becomes the value of a variable with no name.

**The YAML parser.**

| option | verdict |
|---|---|
| `saphyr-parser` | Refuses a closing bracket under its key. |
| `libyaml-safer` | Built first, since Compose's parser descends from libyaml. It panicked on 1,229 of a million short random texts, among them any block scalar with no last newline, and refused `{a:, b: c}`, which Compose takes. |
| `libyaml-rs` | Its interface needs `unsafe`, which this crate forbids. |
| `granit-parser` | Chosen. It still refuses a tab inside brackets and `"a"#comment`, so the text is respaced where it stops at those. |
