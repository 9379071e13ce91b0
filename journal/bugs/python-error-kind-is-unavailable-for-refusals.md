# Python called some refusals `unavailable`

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** A refused `exec` or `cp` had the kind that means "try again".
- **Cause:** It guessed the kind from the exit code.
- **Fix:** The command's JSON error has `kind`, and Python asks for JSON everywhere.
- **Test:** `test_a_refusal_has_the_apis_kind` in `python/tests/test_client.py`.
- **Cost:** One more field.
