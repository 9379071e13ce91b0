# Tracked tests vanished when git refused the checkout

**Found by** a tester, a model.

**How it showed.** In a checkout of another user's, a failing tracked test that `.gitignore` matches was left out, and
the suite passed.

**Cause.** The output of a git that had failed was taken for an empty list.

**Fix.** The episode is refused, with git's own words.
[The design](../users-machine.md) has the options and the costs.

**Test.** `a_checkout_that_git_cannot_list_is_refused`.
