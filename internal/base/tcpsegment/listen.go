// Package tcpsegment limits the TCP segment size of connections that carry calls in both directions at once.
package tcpsegment

import "net"

// NewListenConfig returns the configuration of a listener whose connections have that limit at both ends.
func NewListenConfig() *net.ListenConfig {
	config := &net.ListenConfig{Control: limitSegmentSize}
	config.SetMultipathTCP(false) // Older kernels refuse TCP_MAXSEG on such a socket.
	return config
}
