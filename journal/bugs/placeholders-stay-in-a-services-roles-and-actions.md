# Placeholders stayed in a service's roles and actions

- **Found by:** A tester, which was a model.
- **How it showed:** `{name}` was not filled, so a fault on the followers hit the leader too.
- **Cause:** A `[service]` table's commands were copied, and a member's filled.
- **Fix:** One function fills both. See [the design](../other-tools-input.md).
- **Test:** `a_services_roles_actions_and_last_command_are_filled_as_a_members`.
