# A valid CSV value whose lines end with commas was refused

- **Found by** an independent test of the detection of stray quotes.
- **Symptom.** A file with two columns and a quoted address of four lines, three of which end with a comma, was refused. 0.2.0 read it.
- **Cause.** `src/input/csv_syntax.cc` took `2 High Street,` for a row with an empty last column.
- **Fix.** In a value of up to 9 lines, a line that has enough fields only by its last comma does not count as a row if something
  else speaks against it: the row starts with an integer and the line does not, or the first and the last line have different numbers
  of commas, which no writer of rows produces. Never counting such lines would lose rows of a file with a sparse last column.
- **Cost.** Two stray quotes up to 9 lines apart are read as RFC 4180 defines them if the rows between them have that form. An address
  without either sign, such as one in the first of two columns with one comma on every line, is byte for byte a file with stray quotes. It is
  still refused, with a message that names the cause.
- **Tests.** `WholeInputTest.ReadsAnAddressWhoseLinesEndWithCommas` and `RefusesStrayQuotesAroundRowsThatEndWithCommas`.
