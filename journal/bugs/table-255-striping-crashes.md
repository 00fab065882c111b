# Hot ranges in the 255th table made the whole cluster unusable

Found by an independent test of the core, with a campaign of constant layout changes. It took default options and no fault. Appends striped the table's last range, and
one busy timestamp had a part of it striped again. `status` then crashed each coordinator, and an export each gateway. Once the change settled, every coordinator aborted on a
stored entry, also after a restart. Ids are never reused, so a job that replaces a table daily gets there within a year.

## Cause

The end of table 255 is `00 00 01 00`, but the end of the prefix `00 00 00 FF` is the three bytes `00 00 01`. A hot range that ended there left a remainder of the
earlier striping between the two, which has no key and whose lower bound reads as table 256. The layout's own test used table 255, but only its exact bounds.

## Fix

| Where | Change |
|---|---|
| The hot range's bound | Padded to a whole table id |
| A node's split keys | Padded too, also to a whole stripe prefix, whose index carries in the same way between stripes 255 and 256. By reading; no run showed that |
| `Layout::SetStriping` | Leaves no such remainder, so that a log which has the change opens again |
| The gateway's check that an aggregate's parts cover its range | Expects the short bound, which every stored range up to the table's end has. An independent test of that new check found it refusing such ranges |
| Unstriping | Stays within the striping's own range. One that ended at the short bound could never be removed |

Padding the bound in `ChangeLayout` was the first idea. It cannot apply to stored entries, which are the ones that crash. Padding every bound in the layout would
change the replay of logs in which a short bound did no harm. The chosen rule changes only layouts with a remainder, which threw whenever a change of those keys settled.

Tests: `TableIdCarryTest` and `LayoutTest.PartialTableIdLeavesNoStripingWithoutKeys`. The fix costs nothing.
