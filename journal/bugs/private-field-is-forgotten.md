# A `#private` field passed the guard against forgotten state

Found by a model tester, whose part was TypeScript apps.

**How it showed.** A class kept its sold seats in `#sold = new Set()`. The deploy passed, and a seat was sold twice.

**Cause.** The guard walks `Object.entries`, and JavaScript cannot list `#` fields. It also missed static properties, and those that a method first assigns.

**Fix.** The engine can list them, so the host offers that to the SDK. It is exact, covers base classes, and lets a private function pass, none of which a search of the source would.
Static objects are refused too. The class and its instance are frozen, so any other assignment throws.

**What stays.** It needs a new deploy, since apps that are running must keep running. The host cannot store such a field, which has no type. And to fail a turn that changes one would stop an app that rightly uses it within one turn. A variable outside the class is still forgotten in silence: it cannot be told from a library's cache.

**Cost.** A constant in a `#` field, or a static object, must move out of the class.

**Tests.** The cases for private and static fields in `loading.test.ts`.
