# After a power cut, nodes served with a time that was late

**Who found it.** Our simulator and a model reviewer. A model tester of known bugs showed two cases on real processes.

**How it showed.** A seat was still held 5 s after its hold had ended. A hold that was taken meanwhile would lose that time when it was made up.
It took three slow clocks, one slow clock beside two lost members, fast clocks that were mended during the outage, a lone survivor that had been paused or had missed an accepted jump, or an outage of over a day.

**Cause.** Of two readings of the same clocks, a start took the earlier, since that rings nothing early. It then served, though other clocks contradicted it.

**Fix.** [It waits](../waiting-for-the-time.md). That file has the options that failed, the cost, what is left and the tests.
