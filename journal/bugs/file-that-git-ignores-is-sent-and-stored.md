# A file that git ignores was sent and stored

**Found by** a tester, a model.

**How it showed.** A `.env` that was ignored through an included or a repository's own `core.excludesFile` was in the
results.

**Cause.** A library guessed what git ignores, and read only the top of `~/.gitconfig`.

**Fix.** In a repository, git gives the whole list, and is asked again in each submodule.
[The design](../users-machine.md) has the options and the costs.

**Test.** `nothing_that_git_ignores_by_any_setting_is_sent`.
