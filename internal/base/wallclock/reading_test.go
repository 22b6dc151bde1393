package wallclock

import (
	"math"
	"testing"
	"time"
)

func TestCorrectTimeStaysWithinTheAgeOfTheReading(t *testing.T) {
	receivedAt := time.Now()
	localTime := receivedAt.Add(time.Minute)
	for name, test := range map[string]struct{ offset, maxAge, expectedCorrection time.Duration }{
		"right clock":        {offset: -time.Second, maxAge: 2 * time.Second},
		"clock behind":       {offset: time.Hour, maxAge: time.Second, expectedCorrection: time.Hour},
		"clock ahead":        {offset: -time.Hour, maxAge: time.Second, expectedCorrection: time.Second - time.Hour},
		"reading of any age": {offset: -time.Hour, maxAge: math.MaxInt64},
	} {
		reading := Reading{UnixNanos: receivedAt.Add(test.offset).UnixNano(), ReceivedAt: receivedAt, MaxAge: test.maxAge}
		if correction := reading.CorrectTime(localTime).Sub(localTime); correction != test.expectedCorrection {
			t.Errorf("%s: the correction is %s, expected %s", name, correction, test.expectedCorrection)
		}
	}
	if corrected := (Reading{}).CorrectTime(localTime); !corrected.Equal(localTime) {
		t.Errorf("the time without a reading is %s, expected %s", corrected, localTime)
	}
}
