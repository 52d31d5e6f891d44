# A key set with no usable key shut every user out in silence

Found by a model tester, on real processes.

**How it showed.** A coordinate lacked its leading zero, a modulus had padding, or the set was empty. Every user got 401, and `roost status` said nothing.

**Cause.** Keys that could not be read were dropped with no record, and lengths were not checked.

**Fix.** Numbers are rewritten as RFC 7518 has them, and a key of a size that cannot be used is refused. An empty set, and each signing key that is left out, is reported. An empty set still drops all keys, since a service may mean that.

**Cost.** A set that always has a key for another algorithm always has a line in `roost status`.

**Tests.** `numbers_are_taken_with_any_padding` and `a_set_that_has_lost_its_keys_is_reported`.
