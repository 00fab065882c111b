# A whole-table range with a limit returned the wrong rows

**Found by** an independent test of the control plane.

**How it showed.** A table that grew from small batches was striped as a whole. Once one node answered two
adjacent stripes, after a kill or a drain, `limit=10` returned ids 16 to 25 instead of 0 to 9, without an error.

**Cause.** `ResolveRangeQuery` collected a query's pieces in a `RangeSet`, which joins adjacent ranges. A stripe
of a whole table ends exactly where the next begins, so the tree got one query for both, and used up the limit in the first.

**Fix.** The pieces are a sorted vector, and are never joined. No other code joins them: the tree keeps each piece as
a query of its own, also when it is suspended.

**Cost.** Such a query is one tree query per stripe, as every other range over stripes already was. Not measured.

**Test.** `LayoutTest.LimitOfEachPieceKeepsTheFirstKeysOfAStripedTable`.
