# A filter compared with another value than the user meant

- **Found by** independent tests of the clients and of results.
- **Symptom:** `--filter 'country!=DE and cents>500'` exported every record, and so did `not in [BR,NG]`. In a ticket, the number
  `0.10000000000000000001` matched 0.1. One client refused to resume the other's export with `in`.
- **Cause:** an unquoted value was all remaining text. The JSON parser rounds numbers to doubles. Python sorts the values of `in`,
  and the command line does not.
- **Fix:** an unquoted value is invalid if it has an operator, a bracket, a separator or a keyword beside other words, or is
  `null`. Parsing `and` would have been a new feature, and would have changed the meaning of `name=Rock and Roll` silently.
  Requiring quotes for every space would have refused timestamps and `New York`. The gateway turns a number that a double may not
  hold into a string before it parses a request. Both clients compare the values of `in` as sets.
- **Cost:** such strings need quotes. One more pass over each JSON request; not measured.
- **Tests:** `test_filter_values.py`.
