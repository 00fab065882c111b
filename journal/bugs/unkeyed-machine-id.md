# The hash of the machine id had no key

- **Found by** a comparison with machine-id(5).
- **Fix.** Servers send an HMAC-SHA-256 of the former hash. Records of earlier versions are converted when they are compared, so a replaced machine is still recognized across the upgrade.
- **Test.** `ReplacedMachineTest.MachineIdIsRegisteredOnlyAsAKeyedHash`.
