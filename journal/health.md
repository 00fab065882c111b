# What "healthy" means

## The problem

`status` printed `ready, healthy` with results 21 s late against a deadline of 3 s. The page said "Degraded" while every
batch was refused, and "Healthy" while inserts were refused, with one copy, and for 20 s after two coordinators died.
`/metrics` took those 20 s too, so Prometheus timed out and the alert on `buftree_up` flapped.

"Healthy" had been defined for rolling restarts, as "any one host may stop", and was then shown to operators, who read it
as "clients are served". The page had a second definition in JavaScript. The tests compared the page with the status
document, and never with what a client got at that moment.

## The decision

One function, `AssessHealth`, names the worst condition for all three views. `status --wait` and `buftree_healthy` keep
the old meaning: a restart must not wait for a late result, nor for ever with one copy, and existing alerts keep working.
Each test puts a real cluster into one state, and waits until `status`, the metrics and Chromium all name it.

## Late results

| Option | Why not |
|---|---|
| The age of the oldest unanswered round, as before | It lives in the active coordinator's memory, so a takeover reset it. It has no table, and grows without any query |
| The same, timed on standbys too | Lost when all coordinators restart |
| The age of the oldest unconfirmed batch | A client that fetches its results an hour later would make the cluster look late |
| **The time since a stream subscribed** | Chosen. It costs one field per subscription, in cluster time |

A subscription whose rounds are answered waits only for its client, and does not count.

## Table sizes

The control state has each table's committed bytes, but they are uncompressed and never shrink. Nodes now report the
compressed bytes that they answer queries for, by table, so the sum is one copy. The size is null while a shard has no
query node or that node has not reported, because a partial sum would look like lost data.

## The monitor in an outage

Requests used to queue on one mutex behind a call that the gateways retry for 10 s each. A thread now fetches, and a
request waits at most until 7 s after that fetch began. Polling all the time would be simpler, but costs a large
cluster's coordinator a document twice per second with nobody looking. The page also times its own open request, so it
marks its figures as stale after 6 s.

## The demo

It ended with "Sustained no" for two reasons. It offered 40% of the load's rate, but on the benchmark's mix the servers
take several times the CPU time of a load, and one machine reached a third of that offer. And the verdict compares
bytes per record across the run, which rise at any rate in 12 s that start with empty buffers: 120 to 135 in a run that
kept up. The demo now offers 15%, and says that it does not measure sustainability.
