// Package descriptorlimit reads the number of files and sockets that the process may open.
package descriptorlimit

// fallbackLimit applies where the operating system reports none.
const fallbackLimit = 1024
