# A test ran another program than the shell

**Found by** a tester, a model.

**How it showed.** With `PATH=$PATH:$PWD/bin`, the project's `sort` ran in place of the system's, and a failing suite
passed.

**Cause.** The system's folders were taken out of the user's order and put last.

**Fix.** The order is kept. Each name is then looked up in the member, and one that would lead elsewhere gets a launcher
or a refusal in front.
[The design](../tests-project.md) has the options and the costs.

**Test.** `a_drawn_project_looks_the_same_inside_or_is_refused_and_is_submitted_alike`.
