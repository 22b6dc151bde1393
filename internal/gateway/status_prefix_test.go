package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStatusPrefixSendsOneByteInEachIntervalAndKeepsTheLast(t *testing.T) {
	for intervalCount := range 2 * len(protocolName) {
		synctest.Test(t, func(t *testing.T) {
			var sent strings.Builder
			prefix := startStatusPrefix(&sent, time.Minute)
			time.Sleep(time.Duration(intervalCount)*time.Minute + time.Second)
			remainder := prefix.stopSending()
			time.Sleep(time.Hour)
			if expectedSize := min(intervalCount, len(protocolName)-1); sent.Len() != expectedSize || sent.String()+remainder != protocolName {
				t.Errorf("sent %q and left %q after %d intervals, expected %d bytes of %s", sent.String(), remainder, intervalCount, expectedSize, protocolName)
			}
		})
	}
}
