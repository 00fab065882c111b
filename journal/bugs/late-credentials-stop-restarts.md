# A service whose credentials were mounted late stayed down

- **Found by** an independent comparison of the units with systemd's manual.
- **Symptom.** Without its credentials directory a server exited with 2, which the units exclude from restarts. The exit code was observed; no systemd was running.
- **Cause.** The units waited only for the mount of the data directory, and a file that could not be read counted as invalid input.
- **Fix.** The units also wait for the mounts of all credentials. A host's file that is missing or unreadable gives exit code 1. A client's or the authority's directory,
  and invalid contents, still give 2.
- **Left.** The monitor exits with 2 if its host credentials exist and its client credentials, on the same mount, are written only later.
- **Cost.** A mistyped path is tried again every second.
- **Test.** `test_service_outlasts_credentials_that_are_mounted_late`.
