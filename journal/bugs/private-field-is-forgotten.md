# A `#private` field passed the guard against forgotten state

Found by a model tester, whose part was TypeScript apps.

**How it showed.** A class kept its sold seats in `#sold = new Set()`. The deploy passed, and a seat was sold twice.

**Cause.** The guard walks `Object.entries`, and JavaScript cannot list `#` fields. It also missed static properties, and those that a method first assigns.

**Fix.** The engine can list them, so the host offers that to the SDK. It is exact, covers base classes, and lets a private function pass, none of which a search of the source would.
Static objects are refused too. The class and its instance are frozen, so any other assignment throws.

**Apps that 0.3.0 deployed** must keep loading, and the host cannot store such a field, which has no type. So it fails each writing method that leaves a `#` field other than it was loaded.
It compares only the field's value, a date's time, and the size of a collection or of an object that began empty. Constants, and reads that fill a cache, go on.

**A fix that failed.** At first it compared up to 4,096 values at any depth after each write, and we took that bound to make constants cheap.
A model tester found that a constant plan of 500 seats cut writes from 3,591 a second to 104, and that one of 60,000 failed them. `Object.keys` lists a whole object, whatever the bound.
To freeze the field instead would fail scratch space and the caches of reads.

**What stays.** A variable outside the class is still forgotten in silence: it cannot be told from a library's cache. So is a static or newly assigned property, or a change inside a `#` field that the comparison misses, until the app is deployed with this SDK.

**Cost.** With this SDK, a constant in a `#` field, or a static object, must move out of the class. With the old one, a write fails if it leaves a cache or scratch space in such a field, and each write of such a class pays for the comparison.

**Tests.** The cases for private and static fields in `loading.test.ts`, `a_write_that_leaves_a_private_field_changed_fails`, `a_write_does_not_walk_a_constant` and `known_bug_a_write_that_changes_the_inside_of_a_private_field_fails`.
