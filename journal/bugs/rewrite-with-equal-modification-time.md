# A rewrite that kept the size and modification time went unnoticed

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** A file that is rewritten in place during the read, as by `cp -p`, could give rows of both versions.
- **Cause.** The status change time, which no writer can restore, was ignored because a rename or a link also changes it.
- **Fix.** It counts unless the file has left its path or its link count has changed. Still unseen are a rewrite together with such a change, a write in the clock tick of the previous one, and stores through an existing shared mapping. Waiting out the tick was rejected: it delays every fresh file, for a writer that stops within milliseconds.
- **Cost.** `chmod` or `chown` during the read causes a refusal. No further system call while the file is unchanged.
- **Test.** `WholeInputTest.FailsIfARewriteKeepsTheSizeAndTheModificationTime` and `ReadsAFileThatIsMovedOrLinkedDuringTheRead`.
- **Review.** An extended attribute, or a hard link that is created and removed, also causes a refusal. It stays, and the error names that cause: nothing of the file is saved and a repetition succeeds, whereas mixed versions are silent. Telling the two apart needs a checksum of every read; not tried.

## A rename or a link hid the rewrite

- **Fix.** Every read extends a CRC-64 of its range. When a rename or a link has changed the status change time, all ranges are read again, and a difference refuses the file. What was read is then one version.
  Standard input is copied at once, so there every status change is refused.
- **Rejected.** Refusing every rename and link, which an ordinary spool directory or backup causes. `inotify` needs a watch per file, and misses the writes of other machines.
- **What remains.** A write that changes no time, in the tick of the previous one or through a mapping, comes from a writer that has not finished. The file that it leaves between two writes is as mixed, and no reader can tell it from a finished one.
- **Test.** `WholeInputTest.FailsIfAFileIsRewrittenAndMovedOrLinked`.
