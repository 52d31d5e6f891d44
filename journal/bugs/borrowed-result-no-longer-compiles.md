# A class whose result borrowed through an alias or a lifetime no longer compiled

Found by a model tester of the fix for [unreadable replies](unreadable-reply-commits-and-never-arrives.md). No release has it.

- **How it showed.** A method that returned `Terms<'static>`, or an alias of `&'static str`, failed with "implementation of `Deserialize` is not general enough".
- **Cause.** The macro let method resolution say whether a result could be read back. That ignores lifetimes, so it chose the check for a type that borrows, whose bound then failed. The macro avoided this only where it saw a `&`.
- **Fix.** That check was undone. The older bug was later fixed in a way that asks nothing of a result's type.
- **Weighed.** Looking for lifetimes as well would miss an alias, since a macro sees only names.
- **Test.** `a_result_may_borrow_with_no_reference_in_its_signature`.
- **Cost.** 0.3.0 has the older bug.
