# A TLS connection never renewed its keys

**Found by** the [audit of the libraries](../library-audit.md), by reading. RFC 8446 allows 2^24.5 full records per AES-GCM
key, which a busy connection between two servers exceeds after about 390 GB.

**Cause.** OpenSSL renews TLS 1.3 keys only when it is told to.

**Fix.** Each side of a connection between servers, and a gateway's side of a Flight connection, sends a `KeyUpdate` after
2^18 records. The keys with which a Flight client sends are its gRPC library's matter, and so are those of the connections to
etcd. TLS 1.2, which only clients may choose, has no such message.

**Cost.** Not measured. The wire format is unchanged, since every TLS 1.3 peer must accept the message.

**Test.** `TlsStreamTest.BothSidesRenewTheirKeys`.
