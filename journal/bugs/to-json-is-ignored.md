# A value's `toJSON` was ignored

Seen by a model tester, whose part was TypeScript apps.

**How it showed.** A money class with a `#cents` field was answered as `{}`.

**Cause.** The host reads a value member by member, and never looked for the method.

**Fix.** For `t.json()` and `t.record`, the host takes what `toJSON` gives. `t.object` still reads the members that it lists, since apps may rely on getters. A `Date` is still refused: it would come back as a string.

**Cost.** One more property is read for each such object.

**Test.** "a value with `toJSON` is what that gives, unless its type lists members".
