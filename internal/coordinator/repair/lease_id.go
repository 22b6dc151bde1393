package repair

import "math/rand/v2"

// leaseRandomBits is the length of the random part of a lease ID. The bits above it are the
// low bits of the cluster incarnation.
const leaseRandomBits = 40

func (service *Service) newLeaseID() uint64 {
	return uint64(service.config.GetIncarnation())<<leaseRandomBits | rand.Uint64N(1<<leaseRandomBits)
}

// isLeaseSuperseded reports whether a restore or an override has followed the lease. The lost history may
// have passed its commit deadline and collected its pieces, although the shard's new time has not.
func (service *Service) isLeaseSuperseded(leaseID uint64) bool {
	incarnation := uint64(service.config.GetIncarnation())
	return incarnation != 0 && leaseID>>leaseRandomBits != incarnation%(1<<(64-leaseRandomBits))
}
