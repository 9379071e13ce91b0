# An idle agent's cache stayed over its capacity

- **Found by:** The outside record on S3, after uploads of new kinds had joined its load. It broke `no_leak`: an idle agent with `--cache=64KiB` kept 18.1 MB, against an allowance of 16 MiB. The tester was a model.
- **Cause:** The cache was trimmed only before a download, so the last uploads stayed until the next one. No verdict or data was affected. That these were the 18.1 MB is inferred from their sizes.
- **Fix:** An agent that has had no cluster for 3 s trims its cache too. The rule and its allowance are unchanged.
- **Not chosen:** To trim at every look would make a farm fetch an upload that is larger than its cache again for each episode.
