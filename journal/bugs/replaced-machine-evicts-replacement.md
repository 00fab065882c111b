# A replaced machine evicted its replacement

**Symptom.** A lost machine booted again after its node ids had been started elsewhere. The old node registered with its outdated directory, the replacement exited, and all its shards lacked a copy.

**Cause.** The latest registration always won, for gateways too.

**Fix**, for entries of control version 4:

1. A new process whose directory is not the node's current one is refused until the node is down.
2. The outdated or damaged directory of another host is refused even then, so a restart of the replacement is no opportunity.
3. A replacement may have the same host name, where rule 2 cannot apply. So a refused process with a replaced directory calls the registered one, and stops trying if that answers. It does not exit,
   because a service manager would start it again.
4. A gateway is refused while its id is registered on another host and has not expired.

**Rejected.** Exempting a restart at the same address from rule 1. The documented procedure gives the new machine the old one's name, and so its address.

**Cost.** A node that restarts on an empty or damaged directory at once waits for `--node-timeout` and up to 2 s more. A gateway that moves to another host waits for up to 10 node timeouts.

**A regression of rule 1**, found by `simulate --drains --seed 6`. A drained node was erased and restarted, and its drain was cancelled while it waited. Its previous process still counted as up, and
became a complete replica of a shard. Its empty directory was then refused while the other replica's host was down. A drained node has no copies to protect, so it is exempt.

**The same host name.** An old node that started while its replacement was down was admitted and refilled, and the replacement was then refused: it looks like a directory that returns after
a missing mount. Two such gateways evicted each other. A registration now has a hash of `/etc/machine-id`, and rules 2 and 4 compare that too. An id in the data directory would not do,
because the directory under a missing mount has another one as well. Machines without an id, or clones with one id, are left with rule 3.

**What is left for clones.** Two executions end alike. In one, a machine starts a node without its mount, and later with it. In the other, a clone replaces the machine, and later the machine returns. In both, a process with
the same host name, address and machine id registers an outdated former directory while the node is down, and the first must be refilled without an operator.

| Further evidence | Why not |
|---|---|
| The boot id | The repair of a mount often includes a reboot |
| The firmware's UUID | Only root can read it, and the servers do not run as root |
| The hardware address of the network interface | It changes with each start of a container, which would then refuse its own volume |
| Admitting such a directory only once the node's data has been copied elsewhere | Without a spare host that never happens |

A prototype applied rule 2 to every machine. It refused the old node of `OldNodeIsNotAdmittedWhileAReplacementWithItsMachineIdIsDown`, but `DataDirectoryTest.Version1LogWithoutACheckpointIsNotUsed`, in which a node
restarts with unusable files on its own machine and must be refilled, no longer ended. It was reverted.

**Tests.** `ReplacedMachineTest`.
