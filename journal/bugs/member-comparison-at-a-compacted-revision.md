# A test compared etcd's members at a compacted revision

- **Found by** `test_damaged_member_is_named_and_rebuilt`, which took over 60 s on a loaded machine.
- **Cause.** It compared the members as of its marker's creation, which is the first of three writes. etcd keeps revisions for 30 s. The later comparisons thus also checked old contents.
- **Fix.** It uses the marker's latest write.
