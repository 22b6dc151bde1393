# service-4: `cp -r` fails on a very slow downlink

A model that tested the fix of client-3 found it. At 256 kbit/s, 10 and 11 of 16 downloads of 100 kB failed while they resolved
nodes. It ran no control.

**Suspected cause.** Calls to coordinators and handshakes are outside the client's link limit, and each download resolves the same
nodes.

**Open.** There was no time for a fix or a test.
