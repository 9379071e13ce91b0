# Folders and lists of episode files

100,000 names do not fit a command line, so `run` and `check` take folders, and `--files-from`.

## Which files are episodes

Our own `examples/` has a `Cargo.toml` and a `containerd.toml` among its episodes, and `out/` fills with `branch.toml`. The danger is a suite that passes because a broken episode was skipped.

| option | why not |
|---|---|
| Every `.toml` must be an episode. | A suite could not keep its programs' settings beside it. |
| Skip what has no `[[member]]`. | `[[members]]`, an empty file or one cut short would pass in silence. |
| A suffix of our own. | Every existing file would need a new name. |
| **Skip only valid TOML that has keys, none of them an episode's or a slip for `member`, and name it.** | Another program's file with a top-level `name` stops the run, and needs a list. |

Links to folders are not followed, as with `find`, since a root folder's may lead anywhere. They are named too.

Subfolders often repeat a file's name, and results need one each. Renaming only on a clash would change a test's name when another is added, so the subfolders always go before it.
A list is the same as the command line, where a clash is refused.

## Time

Single runs on three crowded cores, a debug build, files in memory. `run --detach` took 2.2 s for 25,000 tiny files and 7.5 s for 100,000, or 7.1 s from a list, in 334 MiB.

One thing was quadratic. Each file walked every folder in its `files` to check its size, so episodes that name their own folder cost its square. A command now measures each once.

| `check`, of files with `files = { "/app" = "." }` | 1,000 | 4,000 |
|---|---|---|
| 4f9a60a0, release | 3.0 s | 50 s |
| now, debug | 0.07 s | 0.4 s |

A submission is still one request of at most 256 MiB, which is 2.7 KB each for 100,000 episodes. Suites of larger ones need several batches.
