# An export with a long ticket blocked a gateway's uploads

- **Found by** an independent test of the guards and limits.
- **Symptom:** a read-only token read an export slowly, with a ticket padded to 512 KiB. No upload of
  that gateway was acknowledged meanwhile.
- **Cause:** the stream kept its ticket's reservation, which can be all of the memory for requests.
- **Fix:** it frees the ticket and the reservation before its first message. The reply of
  `GetFlightInfo` kept its reservation too, and now has the short timeout of a holder that delays others.
- **Cost:** none.
- **Test:** `DownloadTest.ExportWithALongTicketDoesNotBlockOtherRequests`.
