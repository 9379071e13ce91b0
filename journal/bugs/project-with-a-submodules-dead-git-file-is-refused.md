# A copy of a checkout was refused for its submodule's `.git` file

**Found by** a tester, a model.

**How it showed.** A project that was copied without its top `.git` was refused with "not a git repository". It was a
regression of the fix that has git list a checkout.

**Cause.** Any file named `.git` was taken for a checkout.

**Fix.** Outside a repository, a folder whose `.git` file leads nowhere is an ordinary folder. At a project's top such a
file is still refused, since that is a work tree whose tracked files are unknown.
[The design](../users-machine.md) has the options and the costs.

**Test.** `a_copy_of_a_checkout_keeps_the_files_of_its_submodules`.
