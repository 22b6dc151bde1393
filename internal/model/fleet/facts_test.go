package fleet

import "testing"

func TestFactsKeepTheirStoredBits(t *testing.T) {
	for bitIndex, fact := range []Facts{
		Contained, ContainmentOverdue, Offline, OfflineBeyondGrace,
		Exiting, Suspended, Disqualified, Exited,
		Full, Unvetted, Unserving, Outdated,
		Unreachable, PayProtected, OfflineBeyondRetention, OfflineBeyondBackgroundGrace,
		AwaitsSample,
	} {
		if expected := Facts(1) << bitIndex; fact != expected {
			t.Errorf("fact %d has the value %#x, expected %#x", bitIndex, uint32(fact), uint32(expected))
		}
	}
}
