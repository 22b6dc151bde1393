package admin

import "fmt"

// FormatSeconds returns a duration in its two largest units, such as "3 h 20 min".
func FormatSeconds(seconds float64) string {
	const minute, hour, day = 60, 3600, 86400
	switch whole := int64(seconds + 0.5); {
	case whole < minute:
		return fmt.Sprintf("%d s", whole)
	case whole < hour:
		return fmt.Sprintf("%d min %d s", whole/minute, whole%minute)
	case whole < day:
		return fmt.Sprintf("%d h %d min", whole/hour, whole%hour/minute)
	default:
		return fmt.Sprintf("%d d %d h", whole/day, whole%day/hour)
	}
}
