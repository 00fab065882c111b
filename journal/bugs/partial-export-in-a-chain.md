# A chain of exports with a partial one restored deleted records

`submit TABLE FULL FIRST SECOND` succeeded although `FIRST` had only the changes of one `--range`. The other keys' changes of that
period were missing, so deleted records stayed. The check of a chain compared only tables and sequence numbers. It now also requires
equal selections. No release had the fault.
