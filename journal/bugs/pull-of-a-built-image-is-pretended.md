# `docker pull` of an image that the episode builds was pretended

- **Found by:** A tester of suites for kind.
- **How it showed:** It was read from the code. A suite that pulls its last release, and then builds the same tag to test an upgrade, would have had one image twice.
- **Cause:** `pull` succeeded for every name that pods can have.
- **Fix:** It is refused for a name in `build`. An ignored refusal of `docker load`, `import`, `commit` or `buildx bake` now fails the episode, as that of `build` does.
- **Test:** `a_makefile_for_kind_runs_as_it_is_and_an_ignored_refusal_fails`, for `pull`.
