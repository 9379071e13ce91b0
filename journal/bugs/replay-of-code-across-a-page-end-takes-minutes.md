# A replay of code across a page's end took minutes

- **Found by:** a tester of replay, a model.
- **Showed as:** A generated loop that read its own code, and lay across the end of a page, ran for 12 ms and had not replayed after 400 s.
- **Cause:** A shadow covered one page. An instruction across its edge had no slot if the next page was writable, so each round trapped, was stepped, and had the whole page compared.
- **Fix:** A shadow covers a range. After 100 traps at an edge, the search goes on in a new shadow that also covers the page beyond, if that has the same protection, up to three pages (`place/shadow.rs`).
  The reproducer's loop now replays in under 3 s at each of eight offsets, as it does in the middle of a page.
- **Test:** `telltales::so_does_one_that_lies_across_the_end_of_a_page`.
- **Cost:** Only replays that need a shadow pay: a second one for each place in such a loop. Stores to the added page trap too. Not measured.
- **A first version** grew only for an instruction across the edge. With the edge between two instructions, each round still trapped once, and 20 ms had not replayed after 45 s.
- **Only argued:** Always covering the neighbours would make a loop trap at each store to data that lies beside its code.
- **Left:** A loop that calls or jumps into another page, or covers over three, still traps in each round, as the docs say.
