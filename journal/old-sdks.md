# Bundles with an old SDK

An app commits its SDK, so `roost deploy` of 0.4.0 shipped that of 0.3.0 without a word, and an `update` that returned nothing [erased an order](bugs/update-in-place-erases-cell.md).
The host patched such bundles as they loaded, by reading the source of their functions. That caught some mistakes, and three tests showed others that it could not.

No node now runs one, and the patch is gone.

| Where | Option | |
|---|---|---|
| Knowing one | A version in the bundle | 0.4.0's have none |
| | Whether it calls `privateFields`, which 0.4.0 added | An app with no class never does, and it takes a compiled engine to see |
| | A message that 0.4.0 added to `link.ts` | Chosen. Reading one file is enough, so a node can tell before it changes anything |
| A rolling upgrade | Refuse at `finish-upgrade` | Until then new nodes would run it, with the patch |
| | Start, and let the app wait | Each upgraded node would stop the objects that it leads |
| | Refuse to start | Chosen. The other nodes serve while the app is deployed again |
| A full stop, or an import | Refuse too | No node would be left to take the deploy |
| | Open the data, and answer 503 | Chosen |

A folder does not show whether its peers run, so the node asks them, and refuses only if an older one answers. It also takes that peer's news, without saving it.
Otherwise the obvious next step, a deploy while the node is down, would have left it refusing for ever.

Our first thought was to treat such a bundle as one that does not load. But a release that does not load counts as having no classes, so its successor could shorten an `expireAfter` with no note of the longer one.
An import also needs its description. So its top-level code still runs, to read what it declares. No method, effect or route does.

A node that lacks the release's files, or reaches no older peer, starts. The app then waits where that node leads, and `roost status` says why.
