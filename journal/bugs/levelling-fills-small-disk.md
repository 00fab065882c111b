# Adding a smaller disk made the cluster refuse every insert

Found by an independent test of the operator's tools. Three nodes with disks of 1,000 MiB stored 205 MiB each. Within 20 s of adding one with
140 MiB, that disk was at its reserve, and every insert was refused while 2.5 of 3.1 GiB were free. Nothing was lost.

**Cause.** Levelling gave every node an equal share, weighted only by speed. It stopped at the reserve, which is where admission refuses the whole
cluster's inserts, and nothing moved data back. For the same reason, a larger disk added no space.

**Fix.** A node reports the size of its file system, and `LimitCapacitiesByDiskSize` lowers its capacity, which placement, levelling, repair
and the traffic balancer all follow. Nodes divide a file system that they share.

Two alternatives were rejected without a trial. Shares that always follow the sizes would unbalance the sweeps of a nearly empty cluster. Shares that
follow the free space would change with every merge and with the log, and start moves just when equal disks have no space for them.

**Cost.** None for equal disks, or while each has 4 times a node's stored bytes. Otherwise the nodes with larger disks have longer sweeps.
Reports are not stored, so no format changed, and a node that reports no size is not limited.

**Test.** `DiskSpaceTest.LevellingDoesNotFillAnAddedSmallerDisk` and `LevellingTest.DiskSizesMatterOnlyIfTheyDifferAndOneIsNotAmple`.
