# The API ignored queries and bodies where it took none

- **Found by:** The tester of clients and connectors, which was a model.
- **How it showed:** `DELETE /batches/b?keep_results=true` deleted.
- **Cause:** Only handlers with such fields looked at them.
- **Fix:** One layer refuses a query or a body wherever the OpenAPI description has none. An empty body, `{}` and `null` pass.
- **Test:** `streams::what_a_request_cannot_carry_or_should_not_have_is_refused_as_bad_input`, end to end.
- **Cost:** A caller that sent such a field now gets 400.
