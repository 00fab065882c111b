# A service whose credentials were mounted late stayed down

- **Found by** an independent comparison of the units with systemd's manual.
- **Symptom.** Without its credentials directory a server exited with 2, which the units exclude from restarts. The exit code was observed; no systemd was running.
- **Cause.** The units waited only for the mount of the data directory, and a file that could not be read counted as invalid input.
- **Fix.** The units also wait for the mounts of all credentials. A file that is missing, unreadable or empty gives exit code 1. A directory of the wrong kind,
  and invalid contents, still give 2.
- **Found again by** an independent test of the operator's tools, under systemd: the first fix had left out empty files, as during a copy, and the monitor's client credentials.
- **Left.** A file that is cut off in the middle counts as invalid.
- **Cost.** A mistyped path is tried again every second.
- **Test.** `test_service_outlasts_credentials_that_are_mounted_late` and `test_service_outlasts_credentials_that_are_being_copied`.
