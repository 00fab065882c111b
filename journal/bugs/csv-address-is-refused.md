# A valid CSV value whose lines end with commas was refused

- **Found by** an independent test of the detection of stray quotes.
- **Symptom.** A file with two columns and a quoted address of four lines, three of which end with a comma, was refused. 0.2.0 read it.
- **Cause.** `src/input/csv_syntax.cc` took `2 High Street,` for a row with an empty last column.
- **Fix.** In a value of up to 9 lines, a line that has enough fields only by its last comma does not count as a row if the first and
  the last line have different numbers of commas, which no writer of rows produces. Never counting such lines would lose rows of a file
  with a sparse last column.
- **Failed attempt.** Such a line also did not count if the row started with an integer and the line did not. An independent test then lost
  8 of 10 rows to two stray quotes in a file with the keys `1000`, `A1001` and so on.
- **Cost.** An address of 4 or more lines that each have the header's number of fields is byte for byte a file with stray quotes. It is
  refused, with a message that names the cause.
- **Tests.** `WholeInputTest.ReadsAnAddressWhoseLinesEndWithCommas`, `RefusesStrayQuotesAroundRowsThatEndWithCommas` and
  `RefusesAQuotedValueWhoseLinesAllHaveTheFieldCountOfTheHeader`.
