# A stray quote in CSV absorbed rows

Found by an independent test of file input. In a file written without quoting, `"Corner Cafe` and a
later `Pizza 12" large` made the 8,900 rows between them one value. The batch was acknowledged with
1,100 of 10,000 rows. Backslash escapes and `"Blue" bar` lost their quotes.

**Cause.** Arrow's parser accepts any text after a closing quote, and nothing checked it.

**Fix.** `FindQuotingError` scans each chunk's quotes before it is parsed, and refuses text after a
closing quote. If the second stray quote ends its field, the file is valid RFC 4180. It is then refused
if every line of the value has the header's field count, from 4 lines on (2 with tabs). A lower bound
for commas would refuse multi-line addresses in narrow files, so two stray quotes in one column within
3 lines are still read as RFC 4180 defines them. Random valid files showed that the bound for tabs also
refused stack traces, so lines that start with the delimiter do not count, and a row with further quotes
needs 4 lines. A test of the fix found that it missed CR line ends, trailing delimiters and files of one
column. The check now accepts the lines that the parser does; one column needs 10 lines.

**Cost.** One more pass over the quotes of a chunk; not measured. Files with such quotes are refused.

**Test.** `WholeInputTest.RefusesQuotesThatMayBePartOfUnquotedValues` and `ReadsOrdinaryQuotes`.
