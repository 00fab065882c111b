# An export through a cut-off gateway gave wrong rows, or never ended

**Found by** an independent test that followed leads from reading the code.

**Symptom.** A gateway could reach nodes and clients, but no coordinator. After its range had been striped
and unstriped, an export succeeded with no rows, or with later ones. After a mere move it hung.

**Cause.** The gateway read by its outdated control state. An unstriping fills the same stored keys again,
with copies of stamp 0, and `ReadRange` did not say which layout it meant. The exporter also turned every
refusal into an empty chunk, so clients saw a working stream.

**Fix.** A read of unstriped keys names the newest layout change that the gateway knows, and a node that
knows a later one refuses it. After a refusal, a gateway that has had no control entry for 3 s refreshes
its state, or refuses the read, and clients continue through another gateway. It does the same after 60 s
without a refusal, because it could not renew the pin.

**Cost.** One optional field between gateways and nodes. A read that overlaps any layout change may be
repeated after 50 ms; not measured. Without an active coordinator, exports stop after 70 s.

**Test.** `CutOffExportTest` in the simulator.
