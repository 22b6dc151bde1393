# requests-1: a TLS close did not abandon a write

A model that tested the product found it. asyncio sends its FIN up to 30 s after its closing alert, and its abandoned PUT replaced
a later one.

**Cause.** The commit check examined only the TCP socket.

**Fix.** It also decrypts the records that have arrived, without waiting, and keeps up to 32 KiB of a pipelined request for the
server.

**Test.** `TestGateway/ClosingAlertAbandonsAWrite`.

**Cost.** One system call for each commit over HTTPS.
