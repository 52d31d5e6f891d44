# Deploys, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Releases and trials

A **release** is the app's bundle, its source map and the JavaScript engine, each of 12 MiB at most. It is named by their hash, and `roost rollback RELEASE` can reach the last 20. Those that a rollback went back past are listed as `undone`, and only their names reach them.

  A snapshot read or a watch is no further behind its owner in code than it may be in data. An effect or a route runs with the latest deploy that its own node has.
- **A node that was away catches up.** Until it has, calls to the deployed objects that it leads wait, and after 4 s get the retryable 503 `old_build`.
  It passes snapshot reads to their owners, and its watches stall, so clients take them to another node. Compiled-in classes and other tenants do not wait. `roost status` names an app that a node cannot load.

- An effect runs with its object's release. A class that only one release has runs in that one.
- Routes and `/v1/openapi.json` follow the live release. The command lists what that lacks of the trial. An export has all the data, but only the live release.
- Messages may go from either release to the other. A call with an argument that only the trial has gets 503 `old_build` from the other objects.

The cluster drops a file once no listed release has it and no deploy has used it for an hour.

## Quotas

`--cpu-percent` limits the CPU time of the app's methods, effects and routes at each node, where 100 is one core. A second's share may be used at once. Past it, calls and routes get the retryable 429.
Timers, messages, callbacks, watches and effects are slowed, and none is lost. An effect or a route that has begun runs to its end, and later work waits for that to be earned back.

### A class with a compiled-in name

An app may have a class such as `cart`, though the nodes have one compiled in. For its tenant the name then means the app's class, for good: in messages from compiled-in classes, after a rollback or a `roost retire`, and in a cluster that is restored.

The first such deploy needs an admin's token and every node up, and is refused if the tenant has an object of the compiled-in class, even a retired one. It lists all objects twice to find that out.
During the second listing, calls of that class get the retryable 503. If the command is killed then, the nodes open the class again within 30 s.
None of that is needed for a tenant that was added with every node up and has never been given `--compiled-in yes`.
A new build of the nodes cannot add a class whose name an app has.

## Masking secrets

- A value of four bytes or more is replaced by its name in `console` lines, in panics and in the errors of effects and of failed work. So is one within JSON, or one that was passed to a method. While a node has yet to read the latest secrets, it leaves out the text of methods' lines, panics and kept errors. Nothing finds one that a handler has encoded otherwise, returned, or logged from Rust, or one that has been replaced since.
