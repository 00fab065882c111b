# Levelling moves data to nodes that no gateway reaches

**Found by** an independent test of the operator's procedures.

**Symptom.** Two added machines with closed inbound ports register and pull backfills. Exports then fail with
"no replica of an exported range answers it". `status` names the gateways, and counts no unreachable shard.

**Cause.** `NodeLoad::is_target` ignores the gateways' probes, of which a gateway reports only a count.

**Still open.** No fix has been attempted. Gateways would have to report node ids, and a gateway that is itself
partitioned must not stop repairs.
