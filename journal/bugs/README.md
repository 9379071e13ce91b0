# Bugs

One file for each bug, named after its reproducer: who found it, its cause, the fix, its cost and the attempts that failed. The testers were models.

| bug | what went wrong | state |
|---|---|---|
