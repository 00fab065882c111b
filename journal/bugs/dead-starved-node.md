# The death of a starved node stopped commits and results

- **Found by** an independent check of the recorded history, in 0.9.0.
- **Symptoms.** A node that had lacked CPU time for 5 s was killed, and no batch committed for 23 s. If its host had the active coordinator, no result arrived for 30 s.
- **Cause.** A starved node is declared down only after 10 timeouts, on the assumption that nothing waits for it. Rounds do wait once it trails by 16. The rule that substitutes a paused node needed open queries, and a report in this term.
- **Fix.** After the usual timeout it is substituted, unless that would repeat queries while nothing waits for it. In one run each, the longest gaps are 0.2 s for commits and 3.4 s for results.
- **Cost.** A starved node that is silent for 3 s after a takeover has its queries repeated.
- **Test.** `TrailingGroupTest.SilentStarvedNodeIsSubstitutedAfterTheUsualTimeout`.
