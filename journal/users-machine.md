# The boundary of the user's machine

## The problem

Testers, who were models, found seven ways in which a secret left the user's machine or a stranger's command ran on it.
Each came from code that took a whole folder, or trusted a value, because that was the shortest way to make a suite run.

The rule now is that only the user's episode file can name their files or run a command. Lockstep's own folders are
private and never sent, and `check` runs nothing of the project. `end_to_end/boundary.rs` is the judge. It plants a secret
in each place, and searches the results, the caches and the store for it.

## The options

| question | options | choice |
|---|---|---|
| How are a farm's folders known? | A mark in each, or their contents. | Their contents. The stores and backups of 38a5cfa4 have no mark, and those are the ones that lie in projects today. A mark on `--data .` would also hide the user's tests. |
| How do plans reach the suppliers? | Refuse the variables' names in files, or a field that no format has. | The field, `Member::needs`. A file that Lockstep has spelled out has the node's variable, and anybody can write that file's heading. |
| What may stored results name? | A second type of episode, or a check. | A check in `read_replay`, which all five commands pass through. A second type would repeat `Member` and `Step`. |
| What is sent of a prefix? | All but known secrets, or only known parts. | Only known parts. A virtual or conda environment with a folder of its own gives its usual folders. Any other prefix gives Python's libraries, its programs, and the files that its packages' `RECORD`s name. |
| Who lists a checkout? | The `ignore` crate, git's list of ignored paths, or git's list of wanted ones. | The wanted ones, so that a gap in the answer leaks nothing. They filter a walk, since git also lists deleted files and no empty folders. `--others` refuses `--recurse-submodules`, so each submodule is asked by itself. |
| What if git refuses another user's checkout? | Overrule `safe.directory`, or stop. | Stop. The check is the user's protection, and git's message has the remedy. |
| How private are results? | The whole folder, or what was sent. | What was sent. A CI step of another user must still read reports and logs. |

## What it costs

- A checkout needs git.
- A run whose image was a root folder that could not all be read has no upload of it, and its replay is refused. It was
  reported as not replayable before, but the replay was tried.
- The output of `check --json --images` has no toolchain and no built image.
- A build that copies results or a farm's folder is refused until `.dockerignore` names them.
- A script that somebody put by hand into a shared prefix's `bin` is sent only if it is the command, or `tools` names it.

Outside a repository the `ignore` crate still reads `.gitignore`, since there may be no git to ask.
