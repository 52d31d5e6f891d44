# A write succeeded with a long number rounded

A model listed it from the manual, which described it.

**How it showed.** 0.1234567890123456789012 in a `t.json()` or a `serde_json::Value` was stored as 0.12345678901234568, with a 200.

**Cause.** Both hold numbers as doubles.

**Fix.** One check for both languages follows the argument's shape through a client's text, and refuses the write with 422. It covers a TypeScript route's declared body too. A float type still takes the nearest.
A double that is written with 17 digits passes, since C libraries write 0.1 as 0.10000000000000001. To keep every digit would need another kind of number in the sandbox.

A model tester found two flaws in that. It compared with Rust's two spellings, and so refused JavaScript's own text of a double that lies midway between two, such as 720.1726684570312. Now any text of up to 17 digits passes if it is right to its last digit.
And it passed over a union whose other variant had a number of the same name. Now it follows the tag, in the outer 16 levels of a value.

**What stays.** Bodies with no declared type, attendees' arguments, and what a Rust `Json` gives a `t.json()`. A check of an attendee's would stop the `on_leave` of one who joined under 0.5.0.

**Cost.** A write looks at each of its method's argument types, and its text is scanned once more if one takes any JSON.

**Tests.** `only_a_number_that_any_json_would_round_is_refused`, and "a route's body is refused if `t.json()` would round a number in it".
