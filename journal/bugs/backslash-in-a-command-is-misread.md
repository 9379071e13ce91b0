# A backslash in a command was misread

**Found by** a model that tested Compose files, images and volumes. A folded `sh -c "tests \ --strict"` gave the program an argument that began with a space, and it passed.

**Cause.** Commands were split by POSIX rules, and Compose uses those of go-shellwords.

**Fix.** `words.rs` has those rules. The first try got three corners wrong, which Compose's own answers showed: `2b>x`, `''>x`, and escapes inside backquotes.

**Test.** `drawn_projects_mean_what_they_mean_to_docker_compose` draws commands from such pieces.

**Cost.** As in Compose, an unquoted `;`, `&`, `|`, `<` or `>` ends the command.
