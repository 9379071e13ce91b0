# A misspelt `--set` is ignored for a Compose file

- **Found by:** A tester of other models' work, which was a model.
- **How it shows:** A plain episode refuses a variable that it lacks. A Compose file runs with its defaults, and nothing says so.
- **Attempts:** None yet.
