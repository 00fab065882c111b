# An urgent query of a hot key made no progress

- **Found by** an independent test of the storage engine.
- **Symptom.** A lookup of a key with 40,000 later versions took 19 s at a full core, and delayed the node's other urgent queries.
- **Cause.** A pass ended after 32,768 versions, and the next one started again at the same key's newest version.
- **Fix.** The limit does not apply to the first key of a pass.
- **Cost.** One pass may read all versions of one key. Not measured.
- **Test.** `TreeUrgentHotKeyTest`.
