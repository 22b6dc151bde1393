package settings

import (
	"fmt"
	"time"
)

// minReplaceAfter exceeds the time that a coordinator needs to reconnect.
const minReplaceAfter = 2 * time.Second

// CoordinatorReplaceAfter is the timeout of automatic replacement, or 0.
var CoordinatorReplaceAfter = define(Definition{
	Name: "coordinator.replace_after", Default: "5m",
	Help: "Other coordinators take over the replicas of one that has been unreachable, or whose disk has hung, for this long, until it returns. 0 turns that off.",
}, func(text string) (time.Duration, error) {
	timeout, err := restrictRange(ParseDuration, 0, maxDuration)(text)
	if err == nil && timeout != 0 && timeout < minReplaceAfter {
		err = fmt.Errorf("expected 0 or at least %s", minReplaceAfter)
	}
	return timeout, err
})
