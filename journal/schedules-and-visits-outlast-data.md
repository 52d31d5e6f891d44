# Schedules and visits outlast their object's data

Schedules and presence were built from ordinary rows, timers and messages, so that the owner needed to know nothing of them. Model testers found ten bugs there. Most had one cause: a schedule belongs to the app and a visit to a gateway, but both shared the fate of the object's data.

The owner now knows a few names, which are in `roost-api/src/hidden.rs`. The options below were weighed by reading. Only the chosen ones were built.

## A scheduled call

| Option | Against it |
|---|---|
| A message to itself, as before | One that fails holds up all the object's schedules, and they pile up |
| Run the method in the timer's turn | A failure is listed as `~schedule`, and to discard it ends the schedule |
| A second timer for each call | A timer that refuses is tried again, so a call refused on a holiday would run that night. Its caller changes too |
| **A message from a sender of its own** | 0.5.0 would show that sender, so it waits for `finish-upgrade` |

The last keeps all that holds of a message: refusals, blocks, deadlines and the list of failed work.

## Visits that a delete forgets

| Option | Against it |
|---|---|
| Keep the visits through a delete | The object would not be empty, and a put-back would have to merge two sets |
| Delay leaving in the first seconds of every object's presence | It needs no row, but every new room pays |
| Wait 5 s, in which a gateway renews or stalls | A slow gateway or a failover after the delete would bring the bug back, though a lease outlasts both |
| Wait until each forgotten gateway has entered all its visits | Exact, but gateways would have to say when they are done |
| **Wait 15 s, as long as a lease** | A true leave just after a delete is late |

An empty object already stays for 15 s before it retires, so the row never has to go to the registrar.
