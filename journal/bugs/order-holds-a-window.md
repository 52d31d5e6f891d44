# A slow placement order holds a window's only place

**Open.** Nothing is lost. A call gets 429, and may be retried.

**Who found it.** Seed 23874111819391 at `e66c9609`.

**How it shows.** Two of five nodes are out, and a third has a slow disk. A new leader says once that it is behind. A write through an almost idle gateway is then never sent, and is refused after 1 s.

**Cause.** The gateway had at most one call in flight, so its window opened with one place. An order to move and confine the object took that place, and had no answer a second later.
A window grows or lifts early only by a verdict, and none came. So the write was held until it was shed.

**Wrong guess.** That the owner's input gate had stranded it, since that too gives up after exactly 1 s.

**Likely fix.** An order waits for a move and not for its shard's thread, so it should take no place. Not built, and there is no story for it yet.
