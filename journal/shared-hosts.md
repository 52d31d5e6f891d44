# Machines whose hosts withhold time

**Problem.** The dilated full size gave 9 ms where [separate machines](separate-machines.md#the-eighth-time) gave 10 s, and thirty of them 42 to 70 ms. It stole no time, so we had been steering by the easy case.

## The instrument

`scripts/full-size --shared-hosts` takes time from each thread in proportion to its work, and computes a floor on the same hosts. The floor is a small simulation, since it has no code worth running.

Thirty sites at peak, p50 / p99 in ms.

| | The floor | `b0f5fb7a` |
|---|---|---|
| Thirty real machines | 4.5 to 5.0 / 21 to 25 | 10 to 12 / 42 to 70 |
| Slices fall off with their square, and come at random. Two machines always lose two thirds | 5.6 / 33 | 26 / 112 |
| **With their fourth power, and more evenly. One machine in six loses two thirds, in spells** | 5.5 to 5.8 / 22 to 24 | Not yet measured on a quiet machine |
