# A refused `docker build` with a flag in front passed

- **Found by:** A tester, which was a model.
- **How it showed:** `docker buildx --builder ci build` was refused, the suite carried on with the old image, and the
  episode passed.
- **Cause:** A list of commands that must not be ignored was compared with the first two words.
- **Fix:** Every refusal fails the episode unless it is listed as harmless. Such builds are also read as builds, inside
  and outside. See [the design](../other-tools-input.md).
- **Test:** `a_refusal_fails_the_episode_unless_it_is_known_to_be_harmless`, and
  `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails`.
