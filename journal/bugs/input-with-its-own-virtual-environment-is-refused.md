# An input with a virtual environment of its own is refused

- **Found by:** A tester, a model.
- **How it shows:** A test whose `inputs` name a neighbouring checkout is refused if that checkout has a `.venv` made by a Python outside /usr (pyenv, uv, conda), or any other link that leads outside. The help says "have git ignore the link", which git does already. 38a5cfa4 passes (regression of 532ba5b9).
- **Cause:** Crates/farm/suite/src/lib.rs `supply` now has `mend_links` (links.rs:80) look in every input, and inputs are staged without heeding git.
- **Why it is open:** No fix has been tried yet. The tester suggested this: in an input, pass over a broken link that git ignores or that is below a pyvenv.cfg, or only name it in a notice.
- **Test:** [its reproducer](../../reproducers/open/input-with-its-own-virtual-environment-is-refused.sh).
