# Creating a cluster explicitly

## The problem

Coordinators created a cluster in any empty store. With their directories and those of two nodes
unmounted, a new cluster formed, accepted a table, and kept serving when the old nodes started. An empty
store is now halted until `cluster init` or a recovery. This file covers the commands; `term-fence.md`
covers the servers.

## Who runs the command

| Option | Decision |
|---|---|
| `deploy start` or a unit, if its directories are empty | That is the state after a missing mount |
| A separate `deploy init`, as for `recover` | Every message would name two commands, and servers that were started by hand would have none |
| One `cluster init`, with `--file`, `--coordinators` or `--dir`. Chosen | `deploy start` and `deploy systemd` print it on a machine whose coordinator has no etcd directory |

## An interrupted first `cluster start`

| Rule for running `init` | Decision |
|---|---|
| `cluster.json` did not exist | The first version. A start that timed out left a halted cluster |
| No node directory exists | Also true after the data directories were deleted or not mounted |
| The file `NEEDS_INIT` exists. Chosen | It is written before `cluster.json`, and removed after the creation |

A kill between the creation and the removal leaves the file in an initialized directory. If that cluster
served, a later loss of its coordinators would create a new one. So no node or gateway starts while the file exists.

The request's code came from `recover`, which ignores SIGPIPE and turns off logging for the rest of the
process. A command with a temporary cluster continues afterwards, so both settings are now restored.

## Followers of an empty store

A gateway, or a node with an empty directory, took the cluster id of coordinators that had started without their mounts. The real
coordinators then refused it until it restarted. A state that awaits the creation holds nothing, so a follower now discards it when a request for
entries fails. It sends no position from that state, which would halt the real log.

## No detection of copies

The supervisor inferred a restore from inode numbers, change times and birth times, which it recorded with four
syncs every 5 s. Each fix had left another case: `bugs/restore-in-place.md`, `bugs/chown-counts-as-copy.md`,
`bugs/members-rebuilt-from-a-copy.md`, `bugs/restored-release-directories.md`. A rollback of a file system, or of an external etcd, was never
detected. The fence does not depend on how the log became old, so that code is deleted. Existing `INODE` and
`SENTINEL-` files are ignored.

The periodic write had a side effect: it blocked on a hung disk, which is how `status` noticed one
(`bugs/healthy-with-hung-coordinator-disk.md`). `MemberIsNoVoterWhileItsDiskHangs` now suspends etcd's own `fdatasync` calls
with a seccomp filter, and shows that the member is reported without that write.

The tests of restores used to commit on two of four hosts, and then start the copy with the other two. The fence
refuses that first commit. They now commit on three hosts and empty or roll back the overlapping nodes, or
move all data to other nodes with drains.
