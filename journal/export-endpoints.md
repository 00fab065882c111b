# Export endpoints by bytes

## Problem

An endpoint was a whole shard, or 16 MiB of every stripe, which is 4.7 GB with 280 stripes (calculated). Writers divided
the endpoints by number, so the largest set the export's duration.

## Options

| Option | Verdict |
|---|---|
| One call per cut, as for stripes before | Rejected on paper: the calls are serial, and ended after 5 s with one large remainder |
| A fixed size, in one call per node | Rejected on paper: 256 MiB gives 30 TB over 100,000 tickets in one reply, and a small table too few |
| Measure on all nodes at once, then divide the large shards | Chosen. The size follows the total. Only the selected keys are measured |

`--share` takes the largest range first, for the share with the fewest bytes. With a plan that has no sizes, that is the
earlier rotation. The benchmark's checker needs consecutive ranges, and cuts at cumulative bytes. The threads of one writer,
also in Python, still claim ranges in key order, so the bound alone levels them.

## Result

`test_export_balance.py` exports 120 MB of ascending keys in four shares, each at most 1.1 times the mean. The duration of an
export was not measured, nor the cost of the shorter reads of a wide striping. A replica that does not answer delays the start by 2 s.

The first version gave no size to the endpoint of an empty selection, which `test_selection.py` found.
