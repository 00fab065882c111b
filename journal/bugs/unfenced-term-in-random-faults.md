# A term stays unfenced after random faults

- **Found** by `simulate`, in seeds 7792 and 7996 of 7000 to 7999. Both have two copies, and end with `is_log_unverified` and unfinished clients.
- **Seed 7996** has three hosts. One is destroyed, and the node of another registers with an empty tree just after a takeover, and stays joining.
- **Seed 7792** has two hosts, with empty or outdated nodes on both after a total power loss. Their registrations are refused, with the advice to recover.
- **Open.** Both look like the [fence's](../term-fence.md) intended refusal while two hosts lack evidence, for which the simulated operator acts only in runs with drains.
  That is not confirmed, and the recovery was not tried on these seeds. Since the clients did not finish, their later results were not checked.
- **Test.** `UnfencedTermTest`, which is expected to fail.
