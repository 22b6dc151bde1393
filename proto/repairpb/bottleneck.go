package repairpb

import "strings"

// GetLabel returns the name that "admin status" and the metrics show, such as "cap".
func (bottleneck Bottleneck) GetLabel() string {
	return strings.ToLower(strings.TrimPrefix(bottleneck.String(), "BOTTLENECK_"))
}
