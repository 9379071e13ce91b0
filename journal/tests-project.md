# The test's project and toolchain

## The problem

The code that copies a project imitated git, the shell, uv and Cargo, and nothing compared it with them. Testers, who were
models, found 17 bugs in it, and eight let a failing suite pass.

The rule now is that the test gets the files that git lists, but for Lockstep's own, and each name and link leads where
it does in the shell. Otherwise Lockstep refuses, and names the difference.
[The boundary of the user's machine](users-machine.md) has the listing itself.

## The judge

`end_to_end/projects.rs` draws 24 projects, with ignore files, a submodule, an untracked checkout, links that lead through
other links, an input that is a link, and a shuffled `PATH`. A probe reads every file and runs three names in the test.
Then `git clean -X` takes away outside what the test must not get, and the probe runs there. The two must print the same,
and a refusal must name a link that is now broken outside. Each project is also submitted twice, with its results inside it.

The judge found a bug in the fix itself: a folder of `PATH` behind a linked input was looked at before that link was made.

## The options

| question | options | choice |
|---|---|---|
| A link leads to a sent file through a link that is not sent. | Refuse, send the missing link, or lead straight to the target. | Straight to the target. A home folder that is a link is ordinary, and an episode cannot lay a link in `/`. |
| A shim must run its real program. | A link, the real folder on `PATH`, or a script. | The real folder, and a script for each name that would still lead elsewhere. A link hides a virtual environment from Python, and the folder alone can hide other programs. |
| Which shims are asked about? | All, or the named ones. | The named ones, since pyenv can have hundreds. Another shim stands for the program of its name in a toolchain that was asked for beside it, or else refuses to run. |
| Which of uv's flags take a value? | A table, or `uv run --help`. | The help. Each value is joined to its flag, so a wrong reading cannot run the suite outside. |
| A Makefile runs uv with unknown flags. | Sync, do not, or refuse if they differ. | Refuse if they differ, since either guess can test the wrong versions. |
| An editable package has ignored modules. | Send all that can be imported, or the generated kinds. | The generated kinds, and the rest are named. `local_settings.py` can be imported too, and is ignored for its secrets. |
| An image's user is not root. | Run as root, read the image on the client, or be set-id. | Set-id. Root would pass tests of permissions, and only the agent unpacks the image. An install step with an image runs as root. |
| Go's cache differs after each run. | Rewrite its entries, or compile only after a change. | Only after a change, which also saves the time. The first stamp was taken before compiling, which itself adds files to the modules' cache, so the second run compiled again. |

## What it costs

- A project is listed and copied once for each state, where it was once for each episode. Builds run again if episodes with
  different builds alternate.
- Every Go module of a project is compiled, unless the command is Python's.
- A folder of `--images` that git does not ignore is uploaded with the project. A rebuilt archive there rules out a kept
  boot, as any new binary file does.
- A mended link has another text, and the folders that lead to results look new to `make`.

## What is left

A project under `/usr` is visible to the test with its ignored files, as all of the host's `/usr` is. They are not sent or
stored. Two machines, or one with an emptied cache, still give different submissions for a Go project in a Makefile.
