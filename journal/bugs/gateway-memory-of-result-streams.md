# Result streams of large records took a gateway beyond `--memory`

- **Found by** an independent test of the promises.
- **Symptom.** With 200 result streams of 1 MB records and paused readers, a gateway of 64 MiB peaked at 350 to 362 MiB. With readers that
  did not pause, it peaked at 128 MiB.
- **Cause.** A stream with an empty queue accepted a whole delivery, however small its share. It held a second one, which nothing counted,
  while it waited for the memory to encode it.
- **Fix.** Deliveries that exceed their stream's share count against their owner's share until they are encoded. Those that arrive for a
  waiting reader count separately from the others, so paused streams cannot use up the limit. The same case now peaks at 63 MiB.
- **Cost.** A node sends a refused delivery again, and may spool it meanwhile. The 200 results took 19 s before and after, including the pause of 15 s.
- **Test.** `test_gateway_with_many_paused_readers_stays_within_memory`.
