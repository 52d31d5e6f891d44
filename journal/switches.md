# Switches that are off by default

## The problem

A switch that is off can hide a gain from users, or keep a dead design alive. So a model listed every Cargo feature, environment variable, setting in `node.toml`, simulator knob, client option and command flag, and checked who uses each.

## What it found

None is dead. Only one hides a gain in speed: `by_lane` in the Rust client, which needs to know which gateways make up a site. `--plain-http` also saves work, but sends tokens in the clear.
No environment variable selects a design. Designs that lost a comparison are in the history, and not behind switches.

Three are off for safety, and gain no speed:

| Switch | Why it is off | Turn it on for |
|---|---|---|
| `private_hosts` | A tenant chooses its app's `hosts`, so without the operator's own list it could reach whatever the node can | A private service that effects must call |
| `--instance-keys` | A missing variable would otherwise send a request to the metadata address, and use the machine's role by accident | Machines that have a role for the bucket |
| `cors_origins` | Any page that a user visits could call the cluster from that user's network | Your own pages |

Flags that choose an output, confirm a loss or describe a benchmark's workload select no design, so their help is their only comment.
