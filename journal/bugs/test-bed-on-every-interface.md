# A test bed listened on every interface, with no token

Covers K35. A model found it by reading the manual.

**How it showed.** A test bed that was given private addresses also took calls, admin calls and faults on any public interface of its machines.

**Cause.** Founding writes `0.0.0.0` for every node that is not on loopback, whatever the mode.

**Fix.** A node that asks for no token does not bind every interface. It binds the address by which the cluster knows it. That is decided when the node starts, and not at
founding, since a name may resolve otherwise on the operator's machine, and since beds that exist get it too. If that address is not its own, it refuses to start and says what to set.

**Not done.** A bed still asks for no token, which is what it is for.

**Test.** `a_test_bed_listens_only_on_the_address_that_it_was_given`.

**Cost.** A bed behind NAT, or whose own name resolves to loopback on its machine, needs the interface's address in `node.toml`.
