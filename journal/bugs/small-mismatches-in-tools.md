# Three small mismatches in the `World` and the Rust client

A model tester found these by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A TypeScript test could `succeed` an effect with an output that a cluster refuses or trims | The output went to the callback as it was | It is taken as the effect's `returns`, if a callback awaits it | "a test cannot give an effect an output that a cluster would refuse" |
| A method's refusal named `gateway_busy` made the Rust client hold other calls back | Only the code was compared | The status must be 429 too | `nor_does_a_methods_own_refusal_of_that_name` |
| Rust's `follow` sent `from` twice if the arguments had one | It joined the two texts | It refuses such arguments at once. To drop one start would ignore an input | `a_list_is_not_followed_with_a_second_start_among_its_arguments` |

**Cost.** A test that gave a wrong output, or a caller that gave `from` twice, now gets an error.
